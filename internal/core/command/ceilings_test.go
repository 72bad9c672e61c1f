package command

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hourly has a ceiling for each hour from the origin.
func hourly(id string, limitsKW ...float64) Schedule {
	schedule := Schedule{ID: id}
	for hour, kw := range limitsKW {
		schedule.Ceilings = append(schedule.Ceilings, Ceiling{StartAt: at(3600 * float64(hour)), EndAt: at(3600 * float64(hour+1)), LimitKW: &kw})
	}
	return schedule
}

func (s *site) schedule(nowS float64, schedule Schedule) (Result, error) {
	s.order(nowS)
	return s.Apply(Entry{At: at(nowS), By: "ana", ClockScale: 1, Vetted: true, Schedule: &schedule, Baseline: s.baseline()})
}

func (s *site) levelKW(nowS float64) float64 {
	order := s.order(nowS)
	require.NotNil(s.t, order)
	return order.BaselineKW - order.CutKW
}

func TestEachCeilingOfAScheduleBindsInItsHour(t *testing.T) {
	s := newSite(t)
	_, err := s.schedule(4000, hourly("monday", 4000, 6000, 5000, 6500))
	require.NoError(t, err)
	assert.Nil(t, s.find("monday:1"), "its hour had passed")
	for nowS, wantKW := range []float64{1: 6000, 5000, 6500}[1:] {
		assert.InDelta(t, wantKW, s.levelKW(3600*float64(nowS+1)+500), 1e-6)
	}
	assert.EqualValues(t, 1, s.Changes)
}

func TestAScheduleIsSafeToRepeat(t *testing.T) {
	s := newSite(t)
	_, err := s.schedule(-60, hourly("monday", 4000, 6000))
	require.NoError(t, err)

	elsewhere := hourly("monday", 4000, 6000)
	elsewhere.Ceilings[0].StartAt = origin.In(time.FixedZone("", -6*3600))
	result, err := s.schedule(5000, elsewhere)
	require.NoError(t, err)
	assert.True(t, result.Repeat)

	for _, other := range []Schedule{hourly("monday", 4000), hourly("monday", 4000, 6001), hourly("monday", 4000, 6000, 6000)} {
		_, err = s.schedule(5000, other)
		require.ErrorIs(t, err, ErrConflict)
	}
	assert.Len(t, s.Commands, 2)
}

func TestARefusedScheduleChangesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*site, *Schedule)
		want   string
	}{
		"an id is taken": {func(s *site, _ *Schedule) { s.submit(10, cut("new:3", 100, 60, from(9e4))) }, `"new:3"`},
		"too many are open": {func(s *site, _ *Schedule) {
			full := hourly("year", make([]float64, MaxOpen)...)
			full.Ceilings = full.Ceilings[2:]
			_, err := s.schedule(10, full)
			require.NoError(s.t, err)
		}, "already scheduled"},
		"it is for another supply": {func(_ *site, n *Schedule) { n.Feed = "row-a" }, "give the same feed"},
		"two overlap":              {func(_ *site, n *Schedule) { n.Ceilings[1].EndAt = at(7201) }, "ceiling 3 starts at 2027-01-05T14:00:00Z, before ceiling 2 ends"},
		"one has no limit":         {func(_ *site, n *Schedule) { n.Ceilings[2].LimitKW = nil }, "ceiling 3 needs"},
		"one is negative":          {func(_ *site, n *Schedule) { n.Ceilings[2].LimitKW = new(-1.0) }, "(ceiling 3)"},
		"one is a year off":        {func(_ *site, n *Schedule) { n.Ceilings[2] = Ceiling{at(4e7), at(5e7), new(1.0)} }, "more than a year ahead"},
		"all have passed":          {func(_ *site, n *Schedule) { n.Ceilings = []Ceiling{{at(-99), at(-9), new(1.0)}} }, "has passed"},
		"it names nothing":         {func(_ *site, n *Schedule) { n.Replaces = "sunday" }, "no schedule has that id"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			_, err := s.schedule(0, hourly("old", 5000, 5000))
			require.NoError(t, err)
			next := hourly("new", 4000, 6000, 5000)
			next.Replaces = "old"
			test.change(s, &next)
			before, _ := json.Marshal(s.State)
			_, err = s.schedule(10, next)
			require.ErrorContains(t, err, test.want)
			after, _ := json.Marshal(s.State)
			assert.JSONEq(t, string(before), string(after))
		})
	}
}

func TestAScheduleEndsAnotherOnlyByName(t *testing.T) {
	s := newSite(t)
	revised := hourly("revised", 6000, 6000)
	revised.Replaces = "first"
	for _, schedule := range []Schedule{hourly("first", 4000, 4000), hourly("hall", 5000), revised} {
		_, err := s.schedule(10, schedule)
		require.NoError(t, err)
	}
	assert.Equal(t, []Outcome{Released, Cancelled, Active}, []Outcome{s.outcome("first:1"), s.outcome("first:2"), s.outcome("hall:1")})
	assert.InDelta(t, 5000, s.levelKW(500), 1e-6)
	assert.InDelta(t, 6000, s.levelKW(4000), 1e-6)

	for _, wantRepeat := range []bool{false, true} {
		result, err := s.Apply(Entry{At: at(4000), By: "bo", Unschedule: new("revised")})
		require.NoError(t, err)
		assert.Equal(t, wantRepeat, result.Repeat)
	}
	assert.Nil(t, s.order(4100))
}

func TestAScheduleOnAFeed(t *testing.T) {
	s := newSite(t)
	schedule := hourly("ups", 900, 1200)
	schedule.Feed = "a"
	_, err := s.schedule(10, schedule)
	require.NoError(t, err)
	orders := s.FeedOrders(at(10), 10)
	require.Len(t, orders, 2)
	assert.InDelta(t, 3600, orders[1].StartS, 1e-6)
	assert.Empty(t, s.Commands)
}
