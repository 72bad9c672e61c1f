package chat

import (
	"slices"

	"github.com/tidwall/gjson"
)

// Most chat templates show no ids, so a model pairs tool results with their calls by position. Clients may send them in any order.

const noResultYet = "This tool call has no result yet."

// withResultsInOrder returns the messages with each tool result in the place of its call, and whether that changed them.
func withResultsInOrder(list gjson.Result) (ordered []gjson.Result, changed bool) {
	messages := list.Array()
	ordered = make([]gjson.Result, 0, len(messages))
	for len(messages) > 0 {
		first, rest := messages[0], messages[1:]
		end := slices.IndexFunc(rest, func(message gjson.Result) bool { return message.Get("role").Str == "assistant" })
		if end < 0 {
			end = len(rest)
		}
		following, moved := placeResults(first.Get("tool_calls.#.id").Array(), rest[:end])
		ordered = append(append(ordered, first), following...)
		messages, changed = rest[end:], changed || moved
	}
	return ordered, changed
}

// placeResults orders the messages that follow some calls. A call that has no result gets a note, if a later one has a result.
func placeResults(callIDs, following []gjson.Result) (placed []gjson.Result, moved bool) {
	if len(callIDs) < 2 {
		return following, false
	}
	unanswered := map[string][]int{} // some engines give several calls one id
	for place, id := range callIDs {
		unanswered[id.Str] = append(unanswered[id.Str], place)
	}
	results, seen := make([]gjson.Result, len(callIDs)), 0
	var others []gjson.Result
	for _, message := range following {
		if message.Get("role").Str != "tool" {
			others = append(others, message)
			continue
		}
		id := message.Get("tool_call_id").Str
		if id == "" { // the client goes by position too
			return following, false
		}
		if places := unanswered[id]; len(places) > 0 {
			results[places[0]], unanswered[id] = message, places[1:]
			moved = moved || places[0] != seen
		} else {
			others = append(others, message)
		}
		seen++
	}
	if !moved {
		return following, false
	}
	for !results[len(results)-1].Exists() {
		results = results[:len(results)-1]
	}
	for place, result := range results {
		if !result.Exists() {
			results[place] = gjson.Parse(`{"role":"tool","tool_call_id":` + callIDs[place].Raw + `,"content":"` + noResultYet + `"}`)
		}
	}
	return append(results, others...), true
}
