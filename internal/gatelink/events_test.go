package gatelink

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func eventsFrame(events Events) []byte {
	frame := appendEvents([]byte{byte(kindEvents), 0, 0, 0, 0}, &events)
	binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-headerBytes))
	return frame
}

func TestEventsCutAtAnyByteComeOutUnchanged(t *testing.T) {
	sent := []Events{
		{Bytes: []byte("data: one\n\n"), Text: []byte("one"), Mark: []byte("m1"), Tokens: 1},
		{Bytes: []byte{}, Text: []byte("one"), Mark: []byte{}, WholeText: true, Tokens: 1},
		{Bytes: []byte("data: [DONE]\n\n"), Text: []byte{}, Mark: []byte("m2"), Tokens: 70000, Final: true},
	}
	var stream []byte
	for _, events := range sent {
		stream = append(stream, eventsFrame(events)...)
	}
	for size := 1; size <= len(stream); size++ {
		var got []Events
		f := follower{take: func(events *Events) bool {
			kept := *events
			kept.Bytes, kept.Text, kept.Mark = slices.Clone(kept.Bytes), slices.Clone(kept.Text), slices.Clone(kept.Mark)
			got = append(got, kept)
			return true
		}}
		var err error
		for piece := range slices.Chunk(stream, size) {
			require.NoError(t, err)
			lent := slices.Clone(piece)
			_, err = f.Write(lent)
			clear(lent) // smux reuses its buffers
		}
		require.ErrorIs(t, err, errFollowed)
		require.Equal(t, sent, got, "in pieces of %d bytes", size)
	}
}

func FuzzFollowerNeverPanics(f *testing.F) {
	f.Add(eventsFrame(Events{Bytes: []byte("data"), Text: []byte("t"), Mark: []byte("m")}))
	f.Add([]byte{byte(kindEvents), 13, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 255, 255, 255, 255, 255, 255})
	f.Add([]byte{byte(kindFailure), 1, 0, 0, 0, 0xff})
	f.Add([]byte{byte(kindEvents), 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := follower{take: func(events *Events) bool {
			assert.LessOrEqual(t, len(events.Bytes)+len(events.Text)+len(events.Mark), len(data))
			return true
		}}
		_, _ = reader.Write(data)
	})
}
