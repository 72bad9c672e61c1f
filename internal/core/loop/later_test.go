package loop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
