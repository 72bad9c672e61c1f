package sse_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

type event struct{ id, data string }

func readAll(source io.Reader) (events []event, err error) {
	reader := sse.NewReader(source)
	for {
		next, err := reader.Next()
		if errors.Is(err, sse.ErrNotYet) {
			continue
		}
		if err != nil {
			return events, err
		}
		events = append(events, event{string(next.ID), string(next.Data)})
	}
}

// naive is the standard's algorithm on a whole stream.
func naive(stream string) (events []event) {
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(stream, "\ufeff")), "\n")
	var id string
	var data []string
	for _, line := range lines[:len(lines)-1] {
		name, value, _ := strings.Cut(line, ":")
		switch {
		case line == "":
			if data != nil {
				events = append(events, event{id, strings.Join(data, "\n")})
			}
			id, data = "", nil
		case name == "data":
			data = append(data, strings.TrimPrefix(value, " "))
		case name == "id":
			id = strings.TrimPrefix(value, " ")
		}
	}
	return events
}

const awkward = "\ufeffdata: héllo 世界 🙂\r\n\r\n: ping\n\nretry: 5\n\nid: 7\r:\ndata:a\rdata:  b\r\rid: unused\n\nevent: x\ndata\n\n"

func TestEventsSurviveASplitAtEveryByte(t *testing.T) {
	want := []event{{"", "héllo 世界 🙂"}, {"7", "a\n b"}, {"", ""}}
	for cut := range len(awkward) {
		got, err := readAll(&halting{Reader: io.MultiReader(strings.NewReader(awkward[:cut]), strings.NewReader(awkward[cut:]))})
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, want, got, "cut at byte %d", cut)
	}
}

// halting gives ErrNotYet between any two reads.
type halting struct {
	io.Reader
	halts bool
}

func (h *halting) Read(into []byte) (int, error) {
	if h.halts = !h.halts; h.halts {
		return 0, sse.ErrNotYet
	}
	return h.Reader.Read(into)
}

func TestAnEventWithoutItsBlankLineIsNotDelivered(t *testing.T) {
	for _, stream := range []string{"data: a\n\ndata: b", "data: a\n\ndata: b\n"} {
		got, err := readAll(iotest.DataErrReader(strings.NewReader(stream)))
		assert.Equal(t, []event{{"", "a"}}, got)
		assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestEventSizeIsBounded(t *testing.T) {
	megabyte := strings.Repeat("x", 1<<20)
	got, _ := readAll(strings.NewReader("data: " + megabyte + "\n\n"))
	assert.Equal(t, []event{{"", megabyte}}, got)
	for _, stream := range []string{"data: " + strings.Repeat(megabyte, 33), strings.Repeat("data: "+megabyte+"\n", 33)} {
		_, err := readAll(strings.NewReader(stream))
		assert.ErrorIs(t, err, sse.ErrTooLarge)
	}
}

func FuzzReaderMatchesTheStandard(f *testing.F) {
	f.Add(awkward, uint16(9))
	f.Add("data: "+strings.Repeat("y", 1017)+"\r\n\r\ndata: [DONE]\n\n", uint16(1024))
	f.Fuzz(func(t *testing.T, stream string, cut uint16) {
		at := int(cut) % (len(stream) + 1)
		got, _ := readAll(&halting{Reader: io.MultiReader(strings.NewReader(stream[:at]), iotest.OneByteReader(strings.NewReader(stream[at:])))})
		require.Equal(t, naive(stream), got)

		var written []byte
		for _, event := range got {
			written = sse.Append(written, []byte(event.id), []byte(event.data))
		}
		again, _ := readAll(bytes.NewReader(written))
		require.Equal(t, got, again)
	})
}
