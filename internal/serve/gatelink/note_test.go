package gatelink

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAGateSendsANoteUnaskedAndIsAnswered(t *testing.T) {
	near, far := net.Pipe()
	answers := make(chan []byte, 1)
	router := newLink(near, nil, func(from io.Writer, note []byte) { _, _ = from.Write(append(note, '!')) })
	gate := newLink(far, func(*Stream) {}, func(_ io.Writer, note []byte) { answers <- note })
	var all links
	for _, l := range []*link{gate, router} {
		require.NoError(t, all.add(l))
		go l.read()
		defer l.close()
	}
	long := bytes.Repeat([]byte("x"), 10*readBufferBytes)
	_, err := all.neighbours()[0].Write(long)
	require.NoError(t, err)
	assert.Equal(t, append(long, '!'), <-answers)
	_, err = noteWriter{gate}.Write(make([]byte, maxNoteBytes+1))
	assert.ErrorIs(t, err, errNoteDropped)
}

func TestNotesDoNotPileUpOnALinkThatNobodyReads(t *testing.T) {
	near, _ := net.Pipe()
	l := newLink(near, nil, nil)
	defer l.close()
	taken := 0
	for range 10 {
		if _, err := (noteWriter{l}).Write(make([]byte, maxNoteBytes/2)); err == nil {
			taken++
		} else {
			assert.ErrorIs(t, err, errNoteDropped)
		}
	}
	assert.LessOrEqual(t, taken, 4, "two in the write that hangs, whenever that begins, and two in the queue")
}
