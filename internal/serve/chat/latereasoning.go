package chat

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// AppendText adds an Output to the text that a client had at a mark. The result is ParseProgress's text for the Output's Mark.
// That has all reasoning before the content, so reasoning that follows content is not in the Output's Text, and is read from its events.
func AppendText(text, mark []byte, out Output) []byte {
	text = append(text, out.Text...)
	to := sizesAt(out.Mark)
	if to.TextBytes == 0 || to.ReasoningBytes == 0 || len(text) < to.TextBytes {
		return text
	}
	from := sizesAt(mark)
	lateBytes := to.ReasoningBytes - from.ReasoningBytes + to.TextBytes - from.TextBytes - len(out.Text)
	if lateBytes <= 0 {
		return text
	}
	var received Received
	events := sse.NewReader(bytes.NewReader(out.Bytes))
	for event, err := events.Next(); err == nil; event, err = events.Next() {
		received.Add(event.Data)
	}
	late := received.reasoning[max(len(received.reasoning)-lateBytes, 0):]
	return slices.Insert(text, len(text)-to.TextBytes, late...)
}

// sizesAt reads only the lengths of text and reasoning from a mark, since it is called for every piece of a stream.
func sizesAt(mark []byte) (at Position) {
	const textField, reasoningField = 2, 5
	for field := 0; field <= reasoningField && len(mark) > 0; field++ {
		var digits []byte
		switch digits, mark, _ = bytes.Cut(mark, []byte(".")); field {
		case textField:
			at.TextBytes, _ = strconv.Atoi(string(digits))
		case reasoningField:
			at.ReasoningBytes, _ = strconv.Atoi(string(digits))
		}
	}
	at.TextBytes = max(at.TextBytes, 0) // a peer wrote the mark
	return at
}
