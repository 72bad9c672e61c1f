package dialect

import (
	"bytes"
	"compress/flate"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
)

// A stream whose logprobs outgrow the room set aside for them would wait for memory that others hold. Compressed, they seldom do.

// packBytes of logprobs are compressed together. An event packs at most that, so that none is held up for long.
const packBytes = 128 << 10

var packers = sync.Pool{New: func() any {
	packer, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	return packer
}}

// pack is a run of logprobs, joined by commas and compressed.
// It is in memory only if no file could take it.
type pack struct {
	*io.SectionReader
}

// store moves a pack to the reply's file, which has no name, and returns the bytes that it still takes in memory.
func (r *reply) store(packed []byte) (_ pack, heldBytes int) {
	if r.file == nil {
		if r.file, _ = os.CreateTemp("", "scores"); r.file != nil {
			_ = os.Remove(r.file.Name())
		}
	}
	if _, err := r.file.WriteAt(packed, r.fileBytes); err != nil {
		return pack{io.NewSectionReader(bytes.NewReader(slices.Clone(packed)), 0, int64(len(packed)))}, len(packed)
	}
	r.fileBytes += int64(len(packed))
	return pack{io.NewSectionReader(r.file, r.fileBytes-int64(len(packed)), int64(len(packed)))}, 64
}

// keptScores is all the logprobs of a block, if some are packed.
type keptScores struct {
	packs []pack
	rest  logprobs
}

// PackPast has a stream's logprobs compressed from when they take so many bytes.
func (t *Translator) PackPast(bytes int) { t.reply.packPastBytes = max(bytes, largeBytes) }

// scores returns the block's logprobs, for reply.write.
func (b *block) scores() any {
	if len(b.packs) == 0 {
		return b.logprobs
	}
	return keptScores{b.packs, b.logprobs}
}

// packOldest compresses the first packBytes of the open block's logprobs, if it has so many.
func (r *reply) packOldest() {
	b := r.opened
	if r.packs = r.packs || r.packPastBytes > 0 && r.scoreBytes > r.packPastBytes; !r.packs || b == nil {
		return
	}
	size := 0
	count := 1 + slices.IndexFunc(b.logprobs, func(entry string) bool { size += len(entry); return size >= packBytes })
	if count == 0 {
		return
	}
	var packed bytes.Buffer
	packer := packers.Get().(*flate.Writer)
	defer packers.Put(packer)
	packer.Reset(&packed)
	_, _ = io.WriteString(packer, strings.Join(b.logprobs[:count], ",")) // a buffer cannot fail
	_ = packer.Close()

	looseBytes := (r.scoreBytes - r.settledBytes) * (len(b.logprobs) - count) / len(b.logprobs)
	kept, heldBytes := r.store(packed.Bytes())
	r.settledBytes += heldBytes
	r.scoreBytes = r.settledBytes + looseBytes
	clear(b.logprobs[:count])
	b.packs, b.logprobs = append(b.packs, kept), b.logprobs[count:]
}

func (r *reply) writeKept(kept keptScores) {
	var text bytes.Buffer
	writeList(r, "[", kept.packs, "", func(p pack) {
		text.Reset()
		_, _ = text.ReadFrom(flate.NewReader(io.NewSectionReader(p, 0, p.Size()))) // packOldest wrote it
		r.out = append(r.out, text.Bytes()...)
	})
	if len(kept.rest) > 0 {
		r.out = append(r.out, ',')
	}
	writeList(r, "", kept.rest, "]", func(entry string) { r.out = append(r.out, entry...) })
}
