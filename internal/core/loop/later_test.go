package loop_test

import (
	"bytes"
	"compress/flate"
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestEveryScheduledCommandStartsWithNoController(t *testing.T) {
	const commands = 48 // a day of half hours
	s := newSite(t)
	firstS := s.nowS + 100
	for i := range commands {
		start := s.now().Add(time.Duration(100+1800*i) * time.Second)
		s.apply(command.Entry{ClockScale: 1, Submit: &command.Request{ID: fmt.Sprint("c", i), CutKW: new(1.0), ForS: 600, StartAt: start}})
	}
	s.run(newLoop(), leads(2), 1)
	for i := range commands {
		startS := firstS + 1800*float64(i)
		assert.Empty(t, s.held.CommandID(startS-1))
		assert.Equal(t, fmt.Sprint("c", i), s.held.CommandID(startS+1))
		assert.Equal(t, fmt.Sprint("c", i), s.held.CommandID(startS+599))
	}

	s.nowS = firstS + 1800*commands
	s.run(newLoop(), leads(3), 1)
	for _, c := range s.record.Commands {
		assert.Equal(t, command.Completed, c.Outcome, c.ID)
		assert.Equal(t, c.Start, c.StartedAt, c.ID)
	}
}

func TestAPlanWithTheLongestTimetableStaysSmall(t *testing.T) {
	s := newSite(t)
	for i := range command.MaxOpen - 1 {
		start := s.now().Add(time.Duration(100+1800*i) * time.Second)
		id := fmt.Sprintf("oadr.event.%010x-%d.1", i%40*99991777, start.UnixMilli())
		s.apply(command.Entry{ClockScale: 1, Submit: &command.Request{ID: id, CutKW: new(1 + float64(i%40)/10), ForS: 1800, StartAt: start, Alongside: true}})
	}
	s.run(newLoop(), leads(2), 1)
	var packed bytes.Buffer
	deflater, err := flate.NewWriter(&packed, flate.BestSpeed)
	require.NoError(t, err)
	require.NoError(t, cbor.NewEncoder(deflater).Encode(s.held.Plan))
	require.NoError(t, deflater.Close())
	t.Log(packed.Len(), "bytes")
	assert.Less(t, packed.Len(), 16<<10)
}
