package loop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/commitment"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// wavering is a planner whose offer covers a commitment of 100 kW for one second in five. It notes what it is told to be ready for.
type wavering struct {
	loop.Planner
	readyKW *float64
}

func (w wavering) SetCommitment(kw float64) { *w.readyKW = kw }

func (w wavering) Step(nowS float64, order *plan.Order) planner.Decision {
	made := w.Planner.Step(nowS, order)
	made.Status.AvailableKW = 99
	if int(nowS)%5 == 0 {
		made.Status.AvailableKW = 101
	}
	return made
}

func TestTheCommitmentOfTheHourIsPreparedForAndWatched(t *testing.T) {
	s, readyKW := newSite(t), -1.0
	week, err := commitment.NewWeek(map[string]float64{"2-3": 100}, time.UTC)
	require.NoError(t, err)
	l := loop.New(func() loop.Planner { return wavering{newPlanner(), &readyKW} })
	l.SetWeek(week)
	hourS := time.Date(2001, 9, 9, 2, 0, 0, 0, time.UTC).Sub(s.now()).Seconds() + s.nowS

	s.run(l, leads(2), hourS-310-s.nowS)
	assert.Zero(t, readyKW)
	s.run(l, leads(2), 300)
	assert.Equal(t, []float64{100, 0, 0}, []float64{readyKW, s.account.CommitmentKW, s.account.UnderCommitmentShare})
	s.run(l, leads(2), 50)
	assert.Equal(t, 100.0, s.account.CommitmentKW)
	assert.Greater(t, s.account.UnderCommitmentShare, 0.5)
}

func TestWhatLooksOutOfReach(t *testing.T) {
	week, err := commitment.NewWeek(map[string]float64{commitment.Otherwise: 100, "14-20": 1200, "2-4": 10}, time.UTC)
	require.NoError(t, err)
	account := loop.Account{Week: week}
	account.Status = planner.Status{BaselineKW: 7000, CommitmentKW: 100, AvailableKW: 110, AvailableWithNoticeKW: 300}
	for _, c := range []struct {
		hour  int
		cutKW float64
		want  string
	}{
		{10, 250, "^$"},
		{10, 900, "the commitment is 100.0 kW, and present traffic would give 300.0 kW"},
		{15, 1200, "^$"},
		{15, 1500, "the commitment is 1200.0 kW"},
		{3, 100, "only for that hour's commitment of 10.0 kW"},
	} {
		startAt := time.Date(2027, 1, 5, c.hour, 0, 0, 0, time.UTC)
		for _, r := range []command.Request{{StartAt: startAt, CutKW: &c.cutKW}, {StartAt: startAt, LimitKW: new(7000 - c.cutKW)}} {
			assert.Regexp(t, c.want, account.OutOfReach(r), "%+v", c)
		}
	}
}
