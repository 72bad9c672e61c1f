package chat

import (
	"slices"
	"strings"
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

// withoutTornTag takes the first choice's text in a chunk. It keeps back the start of a tag, and drops that if a call comes next, or swallowed output.
func (a *Answer) withoutTornTag(first *item, text string) string {
	if !a.request.Tools || !a.lags() || a.kind == callIDs {
		return text
	}
	text = a.torn + text
	end := beforeCallTag(text)
	switch a.torn = ""; {
	case first.beyondText, first.finishes && !a.stepShows && !first.cutOff:
	case first.finishes:
		return text
	default:
		a.torn = strings.Clone(text[end:])
	}
	return text[:end]
}
