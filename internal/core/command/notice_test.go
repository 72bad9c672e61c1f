package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// firmLevelKW is the least power that a call could surely bring a site to.
const firmLevelKW = 6700

// lookAhead records what a leader would begin ahead, on a site that sheds 10 kW a second.
func (s *site) lookAhead(nowS float64) {
	s.order(nowS)
	agenda := s.Agenda()
	started := agenda.BeginAhead(at(nowS), s.powerKW, func(float64) Baseline { return s.baseline() },
		func(levelKW float64) float64 { return max(s.powerKW-levelKW, 0) / 10 }, func(levelKW float64) bool { return levelKW >= firmLevelKW })
	_, err := s.Apply(Entry{At: at(nowS), Started: started})
	require.NoError(s.t, err)
}

func siteAt(t *testing.T, powerKW float64) *site {
	s := newSite(t)
	s.powerKW = powerKW
	return s
}

func TestAScheduledCutBeginsAsLateAsItCan(t *testing.T) {
	for leadS, r := range map[float64]Request{
		100: cut("a", 1000, 50, from(1000)),
		50:  cut("a", 6500, 50, from(1000), ceiling),
		600: cut("a", 1000, 50, from(1000), func(r *Request) { r.RampDownKWPerS = 2 }),
	} {
		s := siteAt(t, 7000)
		s.submit(0, r)
		s.lookAhead(1000 - leadS - 1)
		require.Nil(t, s.order(1000-leadS-1))
		s.lookAhead(1000 - leadS)
		s.meterKW = 6000
		order := s.order(1001)
		assert.Equal(t, []float64{1000 - leadS, 1000, 1050, 7000}, []float64{order.StartS, order.DueS, order.EndS, order.BaselineKW})
		observedFrom, _ := s.find("a").Observed()
		assert.Equal(t, at(1000-leadS-30), observedFrom)
	}
}

func TestACommandThatBeganAheadReplacesNothingUntilItsStart(t *testing.T) {
	s := siteAt(t, 7000)
	s.submit(0, cut("a", 500, 5000))
	s.submit(0, cut("b", 1000, 50, from(1000), replacing("a")))
	s.powerKW = 6500
	s.lookAhead(950)
	assert.Equal(t, "b", s.order(999).CommandID)
	assert.Equal(t, Active, s.outcome("a"))
	s.order(1000.2)
	assert.Equal(t, Replaced, s.outcome("a"))
	assert.Equal(t, at(1000), s.find("a").End)
}

func TestACommandThatBeganAheadIsStillOnlyScheduled(t *testing.T) {
	ahead := func() *site {
		s := siteAt(t, 7000)
		s.submit(0, cut("a", 1000, 50, from(1000)))
		s.lookAhead(900)
		return s
	}
	s := ahead()
	assert.Equal(t, Cancelled, s.release(910, "a").Command.Outcome)
	assert.Nil(t, s.order(911))

	s = ahead()
	s.submit(910, cut("later", 1000, 50, from(5000), replacing("a")))
	assert.Nil(t, s.order(911), "a postponement ends it at once")

	s = ahead()
	s.submit(910, cut("brief", 100, 10))
	s.submit(911, cut("emergency", 2000, 500))
	s.release(920, "emergency")
	assert.Equal(t, "a", s.order(1001).CommandID)
}

func TestACommandDoesNotBeginAheadOfOneThatHoldsItsLevelUntilThen(t *testing.T) {
	for name, c := range map[string]struct {
		firstForS, secondKW float64
		want                Outcome
	}{"as deep": {1000, 500, Scheduled}, "deeper": {1000, 600, Active}, "after a gap": {999.5, 500, Active}} {
		s := siteAt(t, 7000)
		s.submit(0, cut("first", 500, c.firstForS))
		s.submit(0, cut("second", c.secondKW, 50, from(1000)))
		s.lookAhead(999)
		assert.Equal(t, c.want, s.outcome("second"), name)
	}
}

// The later cut's own window would be mostly of the hold, at 6,000 kW.
func TestACutThatNeedsTheBaselineOfAReleaseBeginsBeforeThatEnds(t *testing.T) {
	for name, c := range map[string]struct {
		cutKW, startS float64
		begins        bool
	}{
		"due soon":                     {100, 110, true},
		"firm from the lower baseline": {100, 130, false},
		"due a window later":           {400, 180, false},
	} {
		s := siteAt(t, 7000)
		s.submit(0, cut("a", 1000, 100, func(r *Request) { r.ReleaseS = new(3.0) }))
		s.powerKW = 6000
		s.submit(100.5, cut("b", c.cutKW, 50, from(c.startS)))
		s.meterKW = 6050
		s.lookAhead(100.6)
		require.Equal(t, Scheduled, s.outcome("b"), name)
		s.lookAhead(102)
		require.Equal(t, c.begins, s.outcome("b") == Active, name)
		if c.begins {
			assert.InDelta(t, 7000, s.find("b").Baseline.KW, 0)
		}
	}
}
