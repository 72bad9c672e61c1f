package chat

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// With a stop string, vLLM's text lags behind its tokens, and its parsers read both. They then lose text, miss calls, and give markup as text,
// each as the chunks happen to fall.
// It keeps nothing back if the stop string is to be part of the output. So a stream that a parser may read asks for that,
// and the gate takes the string out.

const keepStopField = "include_stop_str_in_output"

// mostTrimmedBytes of stop strings bound the work for each event.
const mostTrimmedBytes = 2048

// innerCallTags are those at which qwen3_coder gives arguments. vLLM 0.10.2 fails if it does so in an answer's last step.
var innerCallTags = []string{"</function>", "</parameter>"}

// turnEnds are tokens that end an answer by themselves, and that clients often name as stop strings too.
var turnEnds = []string{"<|im_end|>", "<|endoftext|>", "<|eot_id|>", "</s>"}

// canTrimStops reports whether the gate can take out all that keepStopField adds. That includes the text of the token which ends the answer.
func (a *Answer) canTrimStops() bool {
	r, tags := a.request, a.settings.Tokenizer.Tags
	parsed := r.Tools || r.Endpoint == Chat && a.settings.Tokenizer.Close.Text != ""
	if !r.Stream || !parsed || !a.lags() || r.RequiresCall() || len(tags) == 0 {
		return false
	}
	stops, isNoTag := r.stops(), func(id gjson.Result) bool { return tags[id.Int()] == "" }
	if len(strings.Join(stops, " ")) > mostTrimmedBytes || slices.ContainsFunc(r.field("stop_token_ids").Array(), isNoTag) {
		return false
	}
	// With that field, vLLM also looks for stop strings in the token that ends the answer, which may be any tag.
	endings := slices.Collect(maps.Values(tags))
	if r.Tools {
		endings = append(endings, innerCallTags...)
	}
	for _, tag := range endings {
		for _, stop := range stops {
			if mayEndAt(stop, tag) && (stop != tag || !slices.Contains(turnEnds, tag)) {
				return false
			}
		}
	}
	return true
}

// mayEndAt reports whether a stop string may be met in a step that writes some of a tag. Such a step can have line breaks after the tag.
func mayEndAt(stop, tag string) bool {
	stop = strings.TrimRight(stop, "\n")
	for size := 1; size < len(tag); size++ {
		if strings.HasSuffix(stop, tag[:size]) {
			return true
		}
	}
	return stop != "" && strings.Contains(tag, stop) || strings.Contains(stop, tag)
}

// StopTrimmer returns what the present call's events must pass through before Feed, or nil if they need nothing.
func (a *Answer) StopTrimmer() *StopTrimmer {
	if !a.trimsStops || a.LooksUp() {
		return nil
	}
	return &StopTrimmer{stops: a.request.stops(), tags: a.settings.Tokenizer.Tags, choices: map[int64]*trimmedChoice{}}
}

// StopTrimmer takes the stop string out of one stream. An event that may have a part of one waits whole, so that its text keeps its tokens.
type StopTrimmer struct {
	stops   []string
	tags    map[int64]string
	choices map[int64]*trimmedChoice
	ready   [][]byte
}

type trimmedChoice struct {
	held []heldStep
	// tokens is the engine's count at the last event.
	tokens int64
	// swallowed is set if that event only named the tokens of a step that a parser swallowed, as releases after 0.10.2 do.
	swallowed, called bool
}

// heldStep is one event. Its text is that of all its members at paths.
type heldStep struct {
	data  []byte
	paths []string
	text  string
	// afterGap is set if a parser may have swallowed the start of a stop string just before it.
	afterGap bool
}

// Next returns the next event, which it gets from read. If the stream ends with no finish, the events that wait are left out.
func (t *StopTrimmer) Next(read func() ([]byte, error)) ([]byte, error) {
	for len(t.ready) == 0 {
		data, err := read()
		if err != nil {
			return nil, err
		}
		choice := view(data).Get("choices.0")
		if !choice.Exists() {
			return data, nil
		}
		t.take(slices.Clone(data), choice)
	}
	data := t.ready[0]
	t.ready = t.ready[1:]
	return data, nil
}

func (t *StopTrimmer) take(data []byte, choice gjson.Result) {
	index := choice.Get("index").Int()
	if t.choices[index] == nil {
		t.choices[index] = &trimmedChoice{}
	}
	c, ids := t.choices[index], choice.Get("token_ids").Array()
	tokens := view(data).Get("usage.completion_tokens").Int()
	finish, stop, lastTag := choice.Get("finish_reason").Str, choice.Get("stop_reason").Str, ""
	if len(ids) > 0 {
		lastTag = t.tags[ids[len(ids)-1].Int()]
	}
	if stop != "" && stop == lastTag { // it is one of turnEnds, which vLLM would not have taken for a stop string
		stop = ""
		data, _ = sjson.SetBytes(data, "choices.0.stop_reason", nil) // the path is well formed
	}
	step := readStep(data)
	step.afterGap = c.called || tokens > c.tokens+int64(len(ids)) || c.swallowed
	c.swallowed = choice.Get("delta").Raw == "{}"
	c.held, c.tokens, c.called = append(c.held, step), tokens, c.called || choice.Get("delta.tool_calls.0").Exists()

	waiting := 0
	switch {
	case finish == "":
		for _, stop := range t.stops {
			steps, _ := c.partOf(stop)
			waiting = max(waiting, steps)
		}
	case stop != "":
		c.cutStop(stop)
	case !CutOff(finish) && strings.HasSuffix(step.text, lastTag):
		c.cut(len(lastTag), 0)
	}
	for ; len(c.held) > waiting; c.held = c.held[1:] {
		t.ready = append(t.ready, c.held[0].data)
	}
}

func readStep(data []byte) heldStep {
	step, root := heldStep{data: data}, view(data)
	paths := []string{"delta.reasoning_content", "delta.content", "text"}
	if root.Get("choices.0.delta.reasoning").Str != "" { // any reasoning_content is then a copy
		paths[0] = "delta.reasoning"
	}
	for place := range root.Get("choices.0.delta.tool_calls").Array() {
		paths = append(paths, "delta.tool_calls."+strconv.Itoa(place)+".function.arguments")
	}
	for _, path := range paths {
		if text := root.Get("choices.0." + path).Str; text != "" {
			step.paths, step.text = append(step.paths, "choices.0."+path), step.text+text
		}
	}
	return step
}

// partOf returns how many of the last steps may have a part of a stop string, and how many bytes at the end of their text that is.
func (c *trimmedChoice) partOf(stop string) (steps, bytes int) {
	text := ""
	for place, step := range slices.Backward(c.held) {
		later := len(text)
		if later >= len(stop) {
			break
		}
		text = step.text + text
		for size := min(len(text), len(stop)); size > later; size-- {
			if strings.HasSuffix(text, stop[:size]) || size == len(text) && step.afterGap && strings.Contains(stop, text) {
				steps, bytes = len(c.held)-place, size
				break
			}
		}
	}
	return steps, bytes
}

// cutStop takes out the stop string that has ended the choice. A parser may have closed a call's JSON after it, or swallowed some of it.
func (c *trimmedChoice) cutStop(stop string) {
	var text strings.Builder
	for _, step := range c.held {
		text.WriteString(step.text)
	}
	if at := strings.LastIndex(text.String(), stop); at >= 0 {
		c.cut(len(stop), text.Len()-at-len(stop))
		return
	}
	_, bytes := c.partOf(stop)
	c.cut(bytes, 0)
}

// cut takes out so many bytes, which end spareBytes before the held text does.
func (c *trimmedChoice) cut(bytes, spareBytes int) {
	last := &c.held[len(c.held)-1]
	for place := range slices.Backward(c.held) {
		step := &c.held[place]
		for _, path := range slices.Backward(step.paths) {
			text := gjson.GetBytes(step.data, path).Str
			to := max(len(text)-spareBytes, 0)
			from := max(to-bytes, 0)
			bytes, spareBytes = bytes-(to-from), spareBytes-(len(text)-to)
			switch kept := text[:from] + text[to:]; {
			case from == to:
			case step == last || kept == "" || c.called:
				step.set(path, kept)
			default: // it ends inside a token, where no other engine could go on, so it comes with the finish
				step.set(path, "")
				last.set(path, kept+gjson.GetBytes(last.data, path).Str)
			}
		}
	}
}

func (s *heldStep) set(path, text string) {
	s.data, _ = sjson.SetRawBytes(s.data, path, quote(text)) // the paths are well formed
	if copied := path + "_content"; view(s.data).Get(copied).Exists() {
		s.data, _ = sjson.SetRawBytes(s.data, copied, quote(text))
	}
}
