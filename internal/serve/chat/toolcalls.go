package chat

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// toolCalls tells one choice's calls apart. Clients join pieces by their index and answer a call by its id.
// But some engines give every call the same index or id, or none, and some give each piece a new id.
type toolCalls []toolCall

// toolCall is a call, or a piece of one, as the engine labelled it. A call's place in toolCalls is the index that the client gets.
type toolCall struct {
	index     int64
	id, name  string
	arguments []byte
	// sentID is the id that the client gets.
	sentID string
}

func readToolCall(piece gjson.Result) toolCall {
	return toolCall{
		index: piece.Get("index").Int(), id: strings.Clone(piece.Get("id").Str),
		name: strings.Clone(piece.Get("function.name").Str), arguments: []byte(piece.Get("function.arguments").Str),
	}
}

// find returns the place of the call that a piece adds to, or -1 if it starts one.
func (calls toolCalls) find(piece toolCall) int {
	found := -1
	for place := range slices.Backward(calls) {
		if calls[place].index != piece.index {
			continue
		}
		if piece.id == "" || piece.id == calls[place].id {
			found = place
			break
		}
		if found < 0 && piece.name == "" { // only its id is new
			found = place
		}
	}
	if found >= 0 && calls[found].isFollowedBy(piece) {
		return -1
	}
	return found
}

// isFollowedBy reports whether the call is whole, and a piece with its labels opens another. Some engines repeat the name in every piece.
func (c *toolCall) isFollowedBy(piece toolCall) bool {
	opens := piece.name != "" && (piece.id == "" || piece.name != c.name || len(bytes.TrimSpace(piece.arguments)) > 0)
	return opens && bytes.HasSuffix(bytes.TrimSpace(c.arguments), []byte("}")) && gjson.ValidBytes(c.arguments)
}

// number returns the index and the id that a piece should have. The id is empty if it needs none.
func (calls *toolCalls) number(piece toolCall) (index int, id string) {
	index = calls.find(piece)
	if index >= 0 {
		call := &(*calls)[index]
		call.arguments = append(call.arguments, piece.arguments...)
		if piece.id == "" {
			return index, ""
		}
		return index, call.sentID
	}
	piece.sentID = piece.id
	if piece.id == "" || slices.ContainsFunc(*calls, func(other toolCall) bool { return other.id == piece.id }) {
		piece.sentID = "call_" + rand.Text()
	}
	*calls = append(*calls, piece)
	return len(*calls) - 1, piece.sentID
}

// mendToolCalls rewrites a chunk where its engine has mislabelled a call, or the end of one.
func (a *Answer) mendToolCalls(c *chunk) {
	for _, item := range c.items {
		if item.beyondText {
			a.numberToolCalls(c, item)
		}
		// vLLM may give the reason tool_calls for any answer that has a call, even if the cap cut it short.
		if item.finishes && a.toolCalls != nil && a.choices == 1 && a.Tokens() == a.request.MaxTokens && a.toolCalls[item.index].endsMidway() {
			c.choices, _ = sjson.Set(c.choices, strconv.Itoa(item.place)+".finish_reason", "length") // the path is well formed
		}
	}
}

func (calls toolCalls) endsMidway() bool {
	return len(calls) > 0 && !gjson.ValidBytes(calls[len(calls)-1].arguments)
}

// numberToolCalls gives each call in a choice's part of a chunk an index and an id of its own.
func (a *Answer) numberToolCalls(c *chunk, from item) {
	if a.toolCalls == nil {
		a.toolCalls = make([]toolCalls, a.request.Choices)
	}
	list := strconv.Itoa(from.place) + ".delta.tool_calls"
	for place, piece := range gjson.Get(c.choices, list).Array() {
		path := list + "." + strconv.Itoa(place)
		index, id := a.toolCalls[from.index].number(readToolCall(piece))
		if piece.Get("index").Raw != strconv.Itoa(index) {
			c.choices, _ = sjson.Set(c.choices, path+".index", index) // the path is well formed
		}
		if piece.Get("id").Str != id {
			c.choices, _ = sjson.Set(c.choices, path+".id", id)
		}
	}
}
