package chat

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// reasoningFields are llama.cpp's and SGLang's name for thinking, and vLLM's.
var reasoningFields = []string{"reasoning_content", "reasoning"}

// chunk is one engine event, taken apart. Its strings point into the event.
type chunk struct {
	choices string
	items   []item
	// extra is the top-level members that pass unchanged, each after a comma.
	extra   []byte
	usage   gjson.Result
	timings gjson.Result
	// These are the engine's running totals, if it has counted.
	promptTokens, completionTokens int
	counted                        bool
	// pattern is that of the last event which was parsed in full.
	pattern pattern
}

// item is one choice's part of a chunk.
type item struct {
	place, index       int
	reasoning, content string
	// named says which of reasoningFields hold the reasoning.
	named          [2]bool
	role, finishes bool
	// cutOff is set if it finishes for another reason than the model's own.
	cutOff bool
	// matched is the string that SGLang says it stopped at.
	matched string
	// bare is set for a completion, whose text has no delta around it.
	bare bool
	// message is set if it is a whole message, and not a delta.
	message bool
	// beyondText is whether there is output other than reasoning and content.
	beyondText bool
	// detailed is whether it describes its tokens.
	detailed bool
	// promptIDs is whether it lists the prompt's tokens, as the first chunk of vLLM's completions does.
	promptIDs bool
	// texts counts its values of reasoning and content. The last lies in the event from textFrom to textTo.
	texts, textFrom, textTo int
}

func (i *item) foundText(value gjson.Result) string {
	i.texts, i.textFrom, i.textTo = i.texts+1, value.Index, value.Index+len(value.Raw)
	return value.Str
}

func (i *item) produced() bool { return i.content != "" || i.reasoning != "" || i.beyondText }

func reasoningNames(named [2]bool) (names []string) {
	for which, used := range named {
		if used {
			names = append(names, reasoningFields[which])
		}
	}
	return names
}

// parse fills c from an event's data, reusing its slices.
func (c *chunk) parse(data []byte, choices int) error {
	if c.match(data) {
		return nil
	}
	*c = chunk{extra: c.extra[:0], items: c.items[:0], pattern: pattern{event: c.pattern.event[:0], numbers: c.pattern.numbers[:0]}}
	if err := checkJSON(data); err != nil {
		return fmt.Errorf("the engine sent an unreadable event: %w", err)
	}
	root := view(data)
	if !root.IsObject() {
		return errors.New("the engine sent an event that is not an object")
	}
	var list, progress gjson.Result
	for key, value := range root.ForEach {
		switch key.Str {
		case "id", "created", "model", "data": // the last holds embeddings, which pass whole
		case TransferField:
		case "object":
			if value.Str == "error" {
				return ParseError(0, data)
			}
		case "error": // never passed on: openai-go fails on the key alone, even if it is null
			if given(value) {
				return ParseError(0, data)
			}
		case "choices":
			list = value
		case "usage":
			c.usage = value
		case "timings":
			c.timings = value
		case "prompt_progress":
			progress = value
			fallthrough
		default:
			c.extra = append(append(append(append(c.extra, ','), key.Raw...), ':'), value.Raw...)
		}
	}
	completion := c.readCounts()
	if progress.Exists() { // llama.cpp is still reading the prompt, and its timings count only that part
		c.promptTokens, c.completionTokens, c.counted = tokenCount(progress.Get("total")), 0, false
	}
	if !list.IsArray() {
		return nil
	}
	c.choices = list.Raw
	for _, choice := range list.ForEach {
		c.items = append(c.items, item{place: len(c.items)})
		if err := c.items[len(c.items)-1].parse(choice, choices); err != nil {
			return err
		}
	}
	c.learn(data, list, completion)
	return nil
}

func (i *item) parse(choice gjson.Result, choices int) error {
	reason := ""
	for key, value := range choice.ForEach {
		switch key.Str {
		case "index":
			i.index = int(value.Int())
		case "delta":
			i.parseDelta(value)
		case "message":
			i.message = true
		case "text":
			i.content, i.bare = i.foundText(value), true
		case "finish_reason":
			reason = value.Str
		case "matched_stop":
			i.matched = value.Str
		case "logprobs", "token_ids":
			i.detailed = i.detailed || filled(value)
		case "prompt_token_ids":
			i.promptIDs = filled(value)
		}
	}
	switch {
	case i.index < 0 || i.index >= choices:
		return fmt.Errorf("the engine sent choice %d of %d", i.index, choices)
	case reason == "abort" || reason == "error": // vLLM's words for an answer that it gave up
		return errors.New("the engine aborted the answer")
	}
	i.finishes, i.cutOff = reason != "", CutOff(reason)
	return nil
}

func (i *item) parseDelta(delta gjson.Result) {
	for key, value := range delta.ForEach {
		which := slices.Index(reasoningFields, key.Str)
		switch {
		case !filled(value):
		case key.Str == "role":
			i.role = true
		case key.Str == "content" && value.Type == gjson.String:
			i.content += i.foundText(value)
		case which >= 0 && value.Type == gjson.String: // some engines send the same under both names
			i.reasoning, i.named[which] = i.foundText(value), true
		default:
			i.beyondText = true
		}
	}
}

// first returns the first choice's part, or nil.
func (c *chunk) first() *item {
	if place := slices.IndexFunc(c.items, func(i item) bool { return i.index == 0 }); place >= 0 {
		return &c.items[place]
	}
	return nil
}

// size is about how much the chunk adds to an answer that is not streamed.
func (c *chunk) size() (bytes int) {
	for _, item := range c.items {
		if item.beyondText || item.detailed {
			return len(c.choices)
		}
		bytes += len(item.content) + len(item.reasoning)
	}
	return bytes
}

func (c *chunk) drop(from *item, member string) {
	c.choices, _ = sjson.Delete(c.choices, strconv.Itoa(from.place)+".delta."+member) // the path is well formed
}

// dropOpening removes what an engine says only at the start of a choice.
func (c *chunk) dropOpening(from *item) {
	if from.role {
		c.drop(from, "role")
	}
	if from.promptIDs {
		c.choices, _ = sjson.Delete(c.choices, strconv.Itoa(from.place)+".prompt_token_ids") // the path is well formed
	}
}

func (c *chunk) dropReasoning(from *item) {
	for _, name := range reasoningNames(from.named) {
		c.drop(from, name)
	}
	from.reasoning, from.named = "", [2]bool{}
}

func (c *chunk) setReasoning(of *item, reasoning string) {
	if of.reasoning = reasoning; reasoning == "" {
		c.dropReasoning(of)
	}
	for _, name := range reasoningNames(of.named) {
		c.choices, _ = sjson.Set(c.choices, strconv.Itoa(of.place)+".delta."+name, reasoning) // the path is well formed
	}
}

// hideReasoning drops all reasoning, and reports whether that was all that the chunk had.
func (c *chunk) hideReasoning() (emptied bool) {
	emptied = true
	for place := range c.items {
		item := &c.items[place]
		thought := item.reasoning != ""
		c.dropReasoning(item)
		emptied = emptied && thought && !item.produced() && !item.role && !item.finishes
	}
	return emptied
}

func (c *chunk) setFinish(of *item, reason string) {
	c.choices, _ = sjson.Set(c.choices, strconv.Itoa(of.place)+".finish_reason", reason) // the path is well formed
}

// stopString returns the one that the engine says has ended a choice, if any.
func (c *chunk) stopString(of *item) string {
	return cmp.Or(gjson.Get(c.choices, strconv.Itoa(of.place)+".stop_reason").Str, of.matched)
}

// finishMembers returns the engine's reasons for ending a choice.
func (c *chunk) finishMembers(of *item) string {
	object := gjson.Get(c.choices, strconv.Itoa(of.place)+".{finish_reason,stop_reason,matched_stop}").Raw
	return object[1 : len(object)-1]
}

// dropFinish takes away the engine's reasons for ending a choice.
func (c *chunk) dropFinish(of *item) {
	choice := strconv.Itoa(of.place)
	of.finishes = false
	c.choices, _ = sjson.Set(c.choices, choice+".finish_reason", nil) // the paths are well formed
	c.choices, _ = sjson.Delete(c.choices, choice+".stop_reason")
	c.choices, _ = sjson.Delete(c.choices, choice+".matched_stop")
}

func (c *chunk) setContent(of *item, content string) {
	of.content = content
	path := ".delta.content"
	if of.bare {
		path = ".text"
	}
	c.choices, _ = sjson.Set(c.choices, strconv.Itoa(of.place)+path, content) // the path is well formed
}

// readCounts takes the running totals from vLLM's usage or llama.cpp's timings. It returns the member that has the answer's length.
func (c *chunk) readCounts() (completion gjson.Result) {
	for key, value := range c.usage.ForEach {
		switch key.Str {
		case "prompt_tokens":
			c.promptTokens = int(value.Num)
		case "completion_tokens":
			completion = value
		}
	}
	if !completion.Exists() && c.timings.IsObject() {
		c.promptTokens, completion = int(c.timings.Get("prompt_n").Int()+c.timings.Get("cache_n").Int()), c.timings.Get("predicted_n")
	}
	c.completionTokens, c.counted = int(completion.Num), completion.Exists()
	return completion
}
