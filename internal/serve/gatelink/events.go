package gatelink

import "encoding/binary"

const (
	eventsHeaderBytes = 17 // flags, tokens, the lengths of the mark and the text, and the prompt's tokens
	flagFinal         = 1
	flagWholeText     = 2
)

// size is that of the piece's payload.
func (e *Events) size() int { return eventsHeaderBytes + len(e.Mark) + len(e.Text) + len(e.Bytes) }

func appendEvents(frame []byte, events *Events) []byte {
	var flags byte
	if events.Final {
		flags |= flagFinal
	}
	if events.WholeText {
		flags |= flagWholeText
	}
	frame = append(frame, flags)
	for _, count := range []int{events.Tokens, len(events.Mark), len(events.Text), events.PromptTokens} {
		frame = binary.LittleEndian.AppendUint32(frame, uint32(count))
	}
	return append(append(append(frame, events.Mark...), events.Text...), events.Bytes...)
}

func parseEvents(payload []byte, events *Events) error {
	if len(payload) < eventsHeaderBytes {
		return errMalformed
	}
	count := func(at int) int64 { return int64(binary.LittleEndian.Uint32(payload[at:])) }
	markEnd := count(5)
	textEnd := markEnd + count(9)
	rest := payload[eventsHeaderBytes:]
	if textEnd > int64(len(rest)) {
		return errMalformed
	}
	*events = Events{
		Final: payload[0]&flagFinal != 0, WholeText: payload[0]&flagWholeText != 0, Tokens: int(count(1)), PromptTokens: int(count(13)),
		Mark: rest[:markEnd], Text: rest[markEnd:textEnd], Bytes: rest[textEnd:],
	}
	return nil
}
