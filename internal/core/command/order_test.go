package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARampThatIsLateReplacesNoDeeperCut(t *testing.T) {
	for rampKWPerS, want := range map[float64]Outcome{1: Active, 20: Replaced} {
		s := siteAt(t, 7000)
		s.submit(0, cut("evening", 1000, 900, from(60), func(r *Request) { r.RampDownKWPerS = rampKWPerS }))
		site := s.baseline()
		site.HeldBackS = new(0.0)
		_, err := s.Apply(Entry{At: at(0), Started: []Start{{ID: "evening", At: at(0), Baseline: site}}})
		require.NoError(t, err)
		s.submit(5, cut("urgent", 500, 300))
		s.order(61)
		assert.Equal(t, want, s.outcome("urgent"), "at %g kW/s", rampKWPerS)
	}
}

func TestASlowRampGivenForNowLeavesAnUrgentCutInForce(t *testing.T) {
	s := siteAt(t, 7000)
	s.submit(0, cut("urgent", 500, 300))
	site := s.baseline()
	site.HeldBackS = new(1.0)
	evening := cut("evening", 600, 3600, func(r *Request) { r.RampDownKWPerS = 0.5 })
	_, err := s.Apply(Entry{At: at(1), ClockScale: 1, Vetted: true, Submit: &evening, Baseline: site})
	require.NoError(t, err)
	assert.Equal(t, "urgent", s.order(10).CommandID)
	assert.Equal(t, "evening", s.order(301).CommandID)
}

func TestNodesAloneLetPowerRiseFromACeilingThatTrafficHadReached(t *testing.T) {
	s := newSite(t)
	s.meterKW = 5000
	s.submit(0, cut("c", 6000, 3600, ceiling, func(r *Request) { r.RampUpKWPerS, r.Margin = 1, new(0.0) }))
	_, err := s.Apply(Entry{At: at(100), Release: new("c"), Baseline: Baseline{PowerKW: 6000, UncutKW: 7000}})
	require.NoError(t, err)
	assert.Equal(t, at(1100), s.find("c").ReleasedAt())
	assert.InDelta(t, 6500, s.aim(at(600), 600, 600).KW, 1)
}

func TestACutIsComparedWithAStandingCeilingByItsOwnBaseline(t *testing.T) {
	s := siteAt(t, 7000)
	s.submit(0, cut("standing", 6000, 3600, ceiling))
	night := cut("night", 100, 3600)
	result, err := s.Apply(Entry{At: at(1800), ClockScale: 1, Vetted: true, Submit: &night, Baseline: Baseline{KW: 4000, HeldBackS: new(0.0)}})
	require.NoError(t, err)
	assert.Equal(t, 4000.0, result.Command.Baseline.KW)
}
