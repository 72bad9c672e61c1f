package dialect

import (
	"maps"
	"slices"
)

// The last four events of a Responses stream each repeat the answer, whose logprobs can be hundreds of times as large as its text.
// So those are never copied whole: they go to the client as they are written.

const (
	// spillBytes of a large answer's translation go to the client at a time.
	spillBytes = 64 << 10
	// largeBytes is the size from which an answer counts as large.
	largeBytes = 256 << 10
	// textCopies of an answer's text are live at the end of a stream.
	textCopies = 9
	// WholeCopies of a chat response are live while Whole translates it, with the response itself.
	WholeCopies = 4
)

// Large reports whether so much of the answer is held that one short line may become far more. Then use SpillLines.
func (t *Translator) Large() bool {
	return t.reply.packs || t.reply.keptBytes+t.reply.scoreBytes > largeBytes
}

// PeakBytes is about the most that the Translator will hold if the stream ends here.
func (t *Translator) PeakBytes() int {
	return textCopies*t.reply.keptBytes + t.reply.scoreBytes
}

// ScoreBytes is about the most that a Translator comes to hold for events of so many bytes that have logprobs.
// It keeps a copy of each, which the allocator rounds up, and a list of their entries.
func ScoreBytes(eventBytes int) int { return eventBytes + eventBytes/4 }

// SpillLines is Lines for a caller that can wait. A long translation goes to spill a part at a time, but for its end.
func (t *Translator) SpillLines(out, lines []byte, spill func(part []byte)) []byte {
	t.reply.spill = spill
	defer func() { t.reply.spill = nil }()
	return t.Lines(out, lines)
}

// makeRoom comes before more is written, so that a translation that has spilled never ends empty.
func (r *reply) makeRoom() {
	if r.spill != nil && len(r.out) >= spillBytes {
		r.spill(r.out)
		r.out = r.out[:0]
	}
}

// write adds a value's JSON to out.
func (r *reply) write(value any) {
	if r.scoreBytes == 0 {
		r.out = encode(r.out, value)
		return
	}
	switch value := value.(type) {
	case object:
		writeList(r, "{", slices.Sorted(maps.Keys(value)), "}", func(name string) {
			r.out = appendAll(r.out, quote(name), ":")
			r.write(value[name])
		})
	case []object:
		writeList(r, "[", value, "]", func(item object) { r.write(item) })
	case logprobs:
		writeList(r, "[", value, "]", func(entry string) { r.out = append(r.out, entry...) })
	case keptScores:
		r.writeKept(value)
	default:
		r.out = encode(r.out, value)
	}
}

func writeList[Item any](r *reply, opens string, items []Item, closes string, write func(Item)) {
	r.out = append(r.out, opens...)
	for place, item := range items {
		r.makeRoom()
		if place > 0 {
			r.out = append(r.out, ',')
		}
		write(item)
	}
	r.out = append(r.out, closes...)
}
