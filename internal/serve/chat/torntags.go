package chat

import (
	"slices"
	"strings"

	"github.com/tidwall/sjson"
)

// callTags open a call for parsers that look for one in the text. Text that lags gives them a tag in parts, and they pass on all but the last.
var callTags = []string{"<tool_call>", "<tool_calls>", "<seed:tool_call>", "<longcat_tool_call>", "[TOOL_CALLS]", "<｜tool▁calls▁begin｜>", "<|tool_calls_section_begin|>"}

func opensWithCallTag(text string) bool {
	return slices.ContainsFunc(callTags, func(tag string) bool { return strings.HasPrefix(strings.TrimSpace(text), tag) })
}

// beforeCallTag returns the length of some text without any start of such a tag at its end.
func beforeCallTag(text string) int {
	start := strings.LastIndexAny(text, "<[")
	if start < 0 || !slices.ContainsFunc(callTags, func(tag string) bool { return strings.HasPrefix(tag, text[start:]) }) {
		return len(text)
	}
	return start
}

// withoutTornTag takes a choice's text in a chunk. It keeps back the start of a tag, and drops that if a call comes next, or swallowed output.
func (a *Answer) withoutTornTag(c *chunk, of *item, text string) string {
	if !a.request.Tools || !a.lags() || a.kind == callIDs {
		return text
	}
	if a.torn == nil {
		a.torn = make([]string, a.request.Choices)
	}
	torn := &a.torn[of.index]
	text = *torn + text
	end := beforeCallTag(text)
	switch *torn = ""; {
	case of.finishes && !of.beyondText && c.stopString(of) != "" && len(text) == end+1: // a lone bracket, which the stop string has followed
		return text
	case of.beyondText, of.finishes && !a.stepShows && !of.cutOff:
	case of.finishes:
		return text
	default:
		*torn = strings.Clone(text[end:])
	}
	return text[:end]
}

// dropOthersTornTags does that for the choices after the first, whose text is not joined to any.
func (a *Answer) dropOthersTornTags(c *chunk) {
	for place := range c.items {
		if of := &c.items[place]; of.index > 0 {
			if text := a.withoutTornTag(c, of, of.content); text != of.content {
				c.setContent(of, text)
			}
		}
	}
}

// dropTagsBetweenCalls takes out of the held events any text between two calls that is only a piece of a call's tag.
func (a *Answer) dropTagsBetweenCalls(w *witness) {
	if !a.lags() {
		return
	}
	var between []*[]byte
	text, opened := "", false
	for _, held := range a.heldOf(w) {
		delta := view(*held).Get("choices.0.delta")
		calls := delta.Get("tool_calls.0").Exists()
		if opened {
			between, text = append(between, held), text+delta.Get("content").Str
		}
		if !calls {
			continue
		}
		piece := strings.TrimSpace(text)
		if piece != "" && slices.ContainsFunc(callTags, func(tag string) bool { return strings.Contains(tag, piece) }) {
			for _, event := range between {
				*event, _ = sjson.DeleteBytes(*event, "choices.0.delta.content") // the path is well formed
			}
		}
		between, text, opened = nil, "", true
	}
}
