package upstream

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// markup matches a stop string that may be in a tag around reasoning or a tool call. llama.cpp takes those out of the text that it sends.
var markup = regexp.MustCompile(`(?i)[<\[]/?$|<[|｜]|[|｜]>|` + markupWord + `[\w ]*[>\]]|[<\[][\w/: ]*` + markupWord)

const markupWord = `(think|thought|reason|tool|function|call|invoke|param|\barg|response)`

// inEnginesTerms returns a request as this engine must get it, and what finds its stop strings if the engine is not to.
func (e *Engine) inEnginesTerms(body []byte) (_ []byte, stops *stopFinder) {
	namesStop := bytes.Contains(body, []byte(chat.NameStopField)) && gjson.GetBytes(body, chat.NameStopField).Bool()
	if namesStop {
		body, _ = sjson.DeleteBytes(body, chat.NameStopField) // the paths are well formed
	}
	if !e.madeBy(llamaCpp) {
		return body, nil
	}
	body, _ = sjson.SetBytes(chat.WithPlainToolChoice(body), "timings_per_token", true) // its only way to give running token counts
	if !namesStop {
		return body, nil
	}
	request := gjson.ParseBytes(body)
	if !request.Get("stream").Bool() || request.Get("n").Int() > 1 || request.Get("logprobs").Bool() {
		return body, nil
	}
	stops = newStopFinder(request)
	if unseen := slices.DeleteFunc(slices.Clone(stops.stops), func(stop string) bool { return !markup.MatchString(stop) }); len(unseen) > 0 {
		body, _ = sjson.SetBytes(body, "stop", unseen)
	} else {
		body, _ = sjson.DeleteBytes(body, "stop")
	}
	return body, stops
}

// stopFinder ends an answer at a stop string in llama.cpp's place, which would not say that it had met one, or which.
type stopFinder struct {
	stops []string
	// prefill is the start of the answer, which some builds send again before their first token.
	prefill string
	// reasoning and content are held back while they end in the start of a stop string.
	reasoning, content string
	found              string
}

func newStopFinder(request gjson.Result) *stopFinder {
	f := &stopFinder{}
	for _, stop := range request.Get("stop").Array() {
		if stop.Str != "" {
			f.stops = append(f.stops, stop.Str)
		}
	}
	if last := request.Get("messages.@reverse.0"); last.Get("role").Str == "assistant" {
		f.prefill = strings.TrimRightFunc(last.Get("content").Str, unicode.IsSpace)
	}
	return f
}

// rewrite returns an event with only the text that is known to come before any stop string. It names one as vLLM does.
func (f *stopFinder) rewrite(data []byte) []byte {
	choice := gjson.GetBytes(data, "choices.0")
	reasoning, content := choice.Get("delta.reasoning_content").Str, choice.Get("delta.content").Str
	textEnds := choice.Get("finish_reason").Str != "" || choice.Get("delta.tool_calls.0").Exists()
	set := func(path string, value string) { data, _ = sjson.SetBytes(data, "choices.0."+path, value) } // the paths are well formed

	if passed := f.pass(&f.reasoning, reasoning, textEnds || content != ""); passed != reasoning {
		set("delta.reasoning_content", passed)
	}
	passed := ""
	if f.found == "" {
		echo := f.takeEcho(content)
		passed = echo + f.pass(&f.content, content[len(echo):], textEnds)
	}
	if passed != content {
		set("delta.content", passed)
	}
	if f.found != "" {
		data, _ = sjson.DeleteBytes(data, "choices.0.delta.tool_calls")
		set("finish_reason", "stop")
		set("stop_reason", f.found)
	}
	return data
}

// takeEcho returns the part of the first text that only repeats the prefill.
func (f *stopFinder) takeEcho(content string) (echo string) {
	if len(content) > len(f.prefill) && strings.HasPrefix(content, f.prefill) {
		echo = f.prefill
	}
	if content != "" {
		f.prefill = ""
	}
	return echo
}

// pass adds to some held text, and returns what may be sent. It is all or none, so that an event's count of tokens is that of the text sent.
func (f *stopFinder) pass(held *string, more string, ends bool) string {
	text := *held + more
	*held = ""
	end := len(text)
	for _, stop := range f.stops {
		if at := strings.Index(text, stop); at >= 0 && at < end {
			end, f.found = at, stop
		}
	}
	begun := func(stop string) bool { return endsInStartOf(text, stop) }
	if f.found == "" && !ends && slices.ContainsFunc(f.stops, begun) {
		*held = text
		return ""
	}
	return text[:end]
}

func endsInStartOf(text, stop string) bool {
	for length := min(len(text), len(stop)-1); length > 0; length-- {
		if strings.HasSuffix(text, stop[:length]) {
			return true
		}
	}
	return false
}
