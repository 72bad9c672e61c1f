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
	overdue := map[string]int{} // counts the earlier turns' calls that have no result
	for len(messages) > 0 {
		turn := leading(messages, true)
		following := leading(messages[len(turn):], false)
		messages = messages[len(turn)+len(following):]
		var callIDs []gjson.Result
		for _, message := range turn {
			callIDs = append(callIDs, message.Get("tool_calls.#.id").Array()...)
		}
		placed, moved := placeResults(callIDs, following, overdue)
		ordered, changed = append(append(ordered, turn...), placed...), changed || moved
		countOverdue(overdue, callIDs, following)
	}
	return ordered, changed
}

// leading returns the first messages that are the assistant's, or that are not.
func leading(messages []gjson.Result, assistants bool) []gjson.Result {
	end := slices.IndexFunc(messages, func(message gjson.Result) bool { return (message.Get("role").Str == "assistant") != assistants })
	if end < 0 {
		return messages
	}
	return messages[:end]
}

func countOverdue(overdue map[string]int, callIDs, following []gjson.Result) {
	for _, id := range callIDs {
		overdue[id.Str]++
	}
	for _, message := range following {
		id := message.Get("tool_call_id").Str
		overdue[id]--
		if overdue[id] <= 0 {
			delete(overdue, id)
		}
	}
}

// placeResults orders the messages that follow some calls. A call that has no result gets a note, if a later one has a result.
// The results of overdue calls come first, as those calls did.
func placeResults(callIDs, following []gjson.Result, overdue map[string]int) (placed []gjson.Result, moved bool) {
	if len(callIDs) < 2 {
		return following, false
	}
	unanswered := map[string][]int{} // some engines give several calls one id
	for place, id := range callIDs {
		unanswered[id.Str] = append(unanswered[id.Str], place)
	}
	results, seen := make([]gjson.Result, len(callIDs)), 0
	var late, others []gjson.Result
	for _, message := range following {
		if message.Get("role").Str != "tool" {
			others = append(others, message)
			continue
		}
		id := message.Get("tool_call_id").Str
		if id == "" { // the client goes by position too
			return following, false
		}
		switch places := unanswered[id]; {
		case len(places) > 0:
			results[places[0]], unanswered[id] = message, places[1:]
			moved = moved || places[0] != seen
			seen++
		case overdue[id] > 0:
			late = append(late, message)
		default:
			others = append(others, message)
			seen++
		}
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
	return slices.Concat(late, results, others), true
}
