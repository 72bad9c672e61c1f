package chat

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// toolCalls tells one choice's calls apart. Clients join pieces by their index and answer a call by its id.
// But some engines give every call the same index or id, or none, and some give each piece a new id, or the name again.
type toolCalls []toolCall

// toolCall is a call, or a piece of one, as the engine labelled it. A call's place in toolCalls is the index that the client gets.
type toolCall struct {
	index     int64
	id, name  string
	arguments []byte
	// sentID is the id that the client gets.
	sentID string
	// namedAgain is set if its name came once more after its end. That opens another call only if arguments follow.
	namedAgain bool
}

func readToolCall(piece gjson.Result) toolCall {
	return toolCall{
		index: piece.Get("index").Int(), id: strings.Clone(piece.Get("id").Str), name: strings.Clone(piece.Get("function.name").Str),
		arguments: []byte(piece.Get("function.arguments").String()), // some engines give an object in place of its text
	}
}

func (c *toolCall) hasArguments() bool { return len(bytes.TrimSpace(c.arguments)) > 0 }

func (c *toolCall) isWhole() bool {
	return bytes.HasSuffix(bytes.TrimSpace(c.arguments), []byte("}")) && gjson.ValidBytes(c.arguments)
}

// find returns the place of the latest call with a piece's labels, or -1.
func (calls toolCalls) find(piece toolCall) int {
	found := -1
	for place := range slices.Backward(calls) {
		if calls[place].index != piece.index {
			continue
		}
		if piece.id == "" || piece.id == calls[place].id {
			return place
		}
		if found < 0 && piece.name == "" { // only its id is new
			found = place
		}
	}
	return found
}

// restOfName returns what a piece adds to the call's name. fits is false if it names another tool.
func (c *toolCall) restOfName(piece toolCall, tools toolOffer) (rest string, fits bool) {
	name, offered := piece.name, tools.names
	begins := func(start string) bool {
		return slices.ContainsFunc(offered, func(tool string) bool { return strings.HasPrefix(tool, start) })
	}
	switch {
	case name == "" || name == c.name:
		return "", true
	case c.name == "":
		return name, true
	case c.hasArguments():
		return "", false
	}
	complete := slices.Contains(offered, c.name) && !tools.needsArguments(c.name)
	sameID := piece.id != "" && piece.id == c.id
	if strings.HasPrefix(name, c.name) && begins(name) && (!complete || sameID) { // all of it so far
		return name[len(c.name):], true
	}
	twoTools := complete && slices.Contains(offered, name)
	return name, !twoTools && begins(c.name+name)
}

// add takes a piece, and returns it as the client should get it: with an id if it needs one, and no part of a name twice.
func (calls *toolCalls) add(piece toolCall, tools toolOffer) (mended toolCall, opens bool) {
	place := calls.find(piece)
	if place < 0 {
		return calls.open(piece), true
	}
	call := &(*calls)[place]
	rest, fits := call.restOfName(piece, tools)
	if !fits {
		return calls.open(piece), true
	}
	call.namedAgain = call.namedAgain || piece.name != "" && call.isWhole()
	if call.namedAgain && bytes.HasPrefix(bytes.TrimSpace(piece.arguments), []byte("{")) {
		piece.name = call.name
		return calls.open(piece), true
	}
	call.name += rest
	call.arguments = append(call.arguments, piece.arguments...)
	piece.index, piece.name = int64(place), rest
	if piece.id != "" {
		piece.id = call.sentID
	}
	return piece, false
}

// open starts a call, and returns its first piece as add does.
func (calls *toolCalls) open(piece toolCall) toolCall {
	piece.sentID = piece.id
	if piece.id == "" || slices.ContainsFunc(*calls, func(other toolCall) bool { return other.id == piece.id }) {
		piece.sentID = "call_" + rand.Text()
	}
	*calls = append(*calls, piece)
	piece.index, piece.id = int64(len(*calls)-1), piece.sentID
	return piece
}
