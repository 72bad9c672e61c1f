package dialect

import (
	"bytes"
	"compress/flate"
	"io"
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
type pack []byte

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
	r.settledBytes += packed.Len()
	r.scoreBytes = r.settledBytes + looseBytes
	clear(b.logprobs[:count])
	b.packs, b.logprobs = append(b.packs, slices.Clone(packed.Bytes())), b.logprobs[count:]
}

func (r *reply) writeKept(kept keptScores) {
	var text bytes.Buffer
	writeList(r, "[", kept.packs, "", func(p pack) {
		text.Reset()
		_, _ = text.ReadFrom(flate.NewReader(bytes.NewReader(p))) // packOldest wrote it
		r.out = append(r.out, text.Bytes()...)
	})
	if len(kept.rest) > 0 {
		r.out = append(r.out, ',')
	}
	writeList(r, "", kept.rest, "]", func(entry string) { r.out = append(r.out, entry...) })
}
