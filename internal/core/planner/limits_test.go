package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestOtherLoadCountsFromEachCutsOwnBaseline(t *testing.T) {
	s := newRecorded(t)
	s.otherKW = 20
	s.run(60)
	s.cut("older", 10)
	s.run(2)
	s.otherKW = 0
	s.run(60)
	beforeKW := s.trueKW()
	s.submit(command.Request{ID: "newer", CutKW: new(30.0), ForS: 600, Alongside: true, FreshBaseline: true})
	s.run(40)
	knownbug.Expect(t, "C2", func(t knownbug.T) {
		assert.InDelta(t, 30, beforeKW-s.trueKW(), 4)
		assert.InDelta(t, beforeKW-s.trueKW(), s.last.Status.DeliveredKW, 4)
	})
}
