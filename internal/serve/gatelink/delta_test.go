package gatelink

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// tokenPiece is what a gate sends for one token of a keyed stream.
func tokenPiece(dice *rand.Rand, k int) *Events {
	word := []string{" the", " quick", ",", " information", " a", ".\\n\\n", " of"}[dice.IntN(7)]
	mark := fmt.Sprintf("%d.%d.%08x.c.Y2hhdGNtcGwtM2ZjYTk4IDE3OTk0MTggbGFyZ2UgbGFya3NwdXItbGFyZ2U", k, 5*k, dice.Uint32())
	event := fmt.Sprintf("id: %s\ndata: {\"id\":\"chatcmpl-3fca98d0b7e14a2c9e51\",\"object\":\"chat.completion.chunk\",\"created\":1799418000,"+
		"\"model\":\"larkspur-large\",\"choices\":[{\"index\":0,\"delta\":{\"content\":\"%s\"},\"logprobs\":null,\"finish_reason\":null}]}\n\n", mark, word)
	return &Events{Bytes: []byte(event), Text: []byte(word), Mark: []byte(mark), Tokens: k, PromptTokens: 1200}
}

func TestADeltaGivesItsPieceBack(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	var sender, follower deltas
	for k := range 5000 {
		events := tokenPiece(dice, k)
		switch dice.IntN(10) {
		case 0:
			events.Bytes = []byte(strings.Repeat(string(events.Text), dice.IntN(300)))
		case 1:
			events = &Events{Bytes: make([]byte, dice.IntN(maxDeltaPieceBytes-eventsHeaderBytes+1))}
			for at := range events.Bytes {
				events.Bytes[at] = byte(dice.IntN(1 + k%256))
			}
		}
		delta := sender.pack(nil, events)
		if dice.IntN(5) == 0 { // the stream had no credit for it
			continue
		}
		sender.keep()
		for range 1 + dice.IntN(2) { // its client could not take it at once
			piece, err := follower.unpack(delta)
			require.NoError(t, err)
			require.Equal(t, appendEvents(nil, events), piece)
		}
		follower.keep()
	}
}

func TestADamagedDeltaIsBounded(t *testing.T) {
	dice := rand.New(rand.NewPCG(2, 0))
	var sender, follower deltas
	for k := range 20000 {
		delta := sender.pack(nil, tokenPiece(dice, k))
		sender.keep()
		for range 3 {
			delta[dice.IntN(len(delta))] = byte(dice.IntN(256))
		}
		if piece, err := follower.unpack(delta[:1+dice.IntN(len(delta))]); err == nil {
			require.LessOrEqual(t, len(piece), maxDeltaPieceBytes)
			follower.keep()
		}
	}
	_, err := follower.unpack([]byte{1, 'a', 0xff, 0xff, 0x7f, 1})
	assert.ErrorIs(t, err, errMalformed, "a copy of 2 MB")
}

func BenchmarkDelta(b *testing.B) {
	dice := rand.New(rand.NewPCG(1, 0))
	pieces := make([]*Events, 300)
	for k := range pieces {
		pieces[k] = tokenPiece(dice, k)
	}
	var sender, follower deltas
	var delta []byte
	plain, packed, k := 0, 0, 0
	for ; b.Loop(); k++ {
		delta = sender.pack(delta[:0], pieces[k%len(pieces)])
		piece, _ := follower.unpack(delta)
		plain, packed = plain+len(piece), packed+len(delta)
		sender.keep()
		follower.keep()
	}
	b.ReportMetric(float64(plain)/float64(k), "plain-B/token")
	b.ReportMetric(float64(packed)/float64(k), "delta-B/token")
}
