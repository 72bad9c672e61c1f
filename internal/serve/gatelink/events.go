package gatelink

import (
	"encoding/binary"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	eventsHeaderBytes = 17 // flags, tokens, the lengths of the mark and the text, and the prompt's tokens
	flagFinal         = 1
	flagWholeText     = 2
	// flagUsage says that usageBytes follow the header: joules as a float, the slowdown in hundredths, and the running requests.
	flagUsage, usageBytes = 4, 8
)

// size is that of the piece's payload.
func (e *Events) size() int {
	size := eventsHeaderBytes + len(e.Mark) + len(e.Text) + len(e.Bytes)
	if e.hasUsage() {
		size += usageBytes
	}
	return size
}

func (e *Events) hasUsage() bool { return e.Usage != wire.Usage{} }

func appendEvents(frame []byte, events *Events) []byte {
	var flags byte
	if events.Final {
		flags |= flagFinal
	}
	if events.WholeText {
		flags |= flagWholeText
	}
	if events.hasUsage() {
		flags |= flagUsage
	}
	frame = append(frame, flags)
	for _, count := range []int{events.Tokens, len(events.Mark), len(events.Text), events.PromptTokens} {
		frame = binary.LittleEndian.AppendUint32(frame, uint32(count))
	}
	if usage := &events.Usage; events.hasUsage() {
		frame = binary.LittleEndian.AppendUint32(frame, math.Float32bits(usage.Joules))
		frame = binary.LittleEndian.AppendUint16(frame, uint16(min(100*usage.Slowdown+0.5, math.MaxUint16)))
		frame = binary.LittleEndian.AppendUint16(frame, usage.Running)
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
	var usage wire.Usage
	if payload[0]&flagUsage != 0 {
		if len(rest) < usageBytes {
			return errMalformed
		}
		usage.Joules = math.Float32frombits(binary.LittleEndian.Uint32(rest))
		usage.Slowdown, usage.Running = float32(binary.LittleEndian.Uint16(rest[4:]))/100, binary.LittleEndian.Uint16(rest[6:])
		rest = rest[usageBytes:]
	}
	if textEnd > int64(len(rest)) {
		return errMalformed
	}
	*events = Events{
		Final: payload[0]&flagFinal != 0, WholeText: payload[0]&flagWholeText != 0, Tokens: int(count(1)), PromptTokens: int(count(13)),
		Mark: rest[:markEnd], Text: rest[markEnd:textEnd], Bytes: rest[textEnd:], Usage: usage,
	}
	return nil
}
