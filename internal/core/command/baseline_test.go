package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func given(kw float64) func(*Request) { return func(r *Request) { r.BaselineKW = kw } }

func TestAGivenBaselineIsCheckedAgainstTheSite(t *testing.T) {
	for _, kw := range []float64{7, 700, 70_000} {
		_, err := newSite(t).try(0, cut("a", 500, 100, given(kw)))
		assert.ErrorContains(t, err, "far from the 7000.0 kW")
	}
	for givenKW, c := range map[float64]struct {
		heldToKW float64
		disputed bool
	}{6000: {6000, false}, 7400: {7400, false}, 7800: {7000, true}, 70_000: {7000, true}, 4000: {4000, true}} {
		s := newSite(t)
		s.submit(0, cut("a", 500, 100, given(givenKW), from(10)))
		assert.Equal(t, c.heldToKW, s.order(10).BaselineKW, givenKW)
		assert.Equal(t, c.disputed, s.find("a").Dispute() != "", givenKW)
	}
}

func TestOnlyABaselineThatDescribesTheSiteIsInherited(t *testing.T) {
	own := Frozen{KW: 7000, Source: FromMeter, InheritedFrom: "a"}

	s := newSite(t)
	s.submit(0, cut("a", 500, 100, given(7400)))
	assert.Equal(t, 7400.0, s.submit(10, cut("b", 600, 100)).Baseline.KW, "a contract's stays while its command does")
	assert.Equal(t, own, s.submit(120, cut("c", 600, 100)).Baseline, "but not into the release")

	s = newSite(t)
	s.submit(0, cut("a", 500, 100, given(9000)))
	assert.Equal(t, own, s.submit(10, cut("b", 600, 100)).Baseline)

	s = newSite(t)
	s.submit(0, cut("a", 500, 1e5))
	s.meterKW = 4000
	assert.InDelta(t, 4500, s.submit(5e4, cut("b", 600, 1e5)).Baseline.KW, 20, "the traffic has gone since")
}

func TestReadinessIsAMeanOverWhatWasSeenOfTheWindow(t *testing.T) {
	var log ReadinessLog
	for s := 0.0; s <= 2000; s++ {
		if s <= 1980 {
			log.Add(s, 10, 100)
		} else if s >= 1990 {
			log.Add(s, 40, 200)
		}
	}
	assert.Equal(t, Readiness{KW: 25, CommitmentKW: 200, ObservedS: 20}, log.Over(2000, 30))
	assert.Equal(t, Readiness{KW: 10, CommitmentKW: 100, ObservedS: 30}, log.Shifted(-2000).Over(-100, 30))
	assert.Zero(t, log.Over(1000, 30), "it is forgotten")
}

func TestReadinessStaysWithABaselineThatIsGivenOrInherited(t *testing.T) {
	s, readiness := newSite(t), Readiness{KW: 85, ObservedS: 30}
	_, err := s.Apply(Entry{At: at(0), ClockScale: 1, Vetted: true, Submit: new(cut("a", 500, 100, given(7400))), Baseline: Baseline{KW: 7000, Readiness: readiness}})
	assert.NoError(t, err)
	assert.Equal(t, readiness, s.find("a").Baseline.Readiness)
	assert.Equal(t, readiness, s.submit(10, cut("b", 600, 100)).Baseline.Readiness)
	assert.Equal(t, readiness, s.submit(120, cut("c", 600, 100)).Baseline.Readiness)
}

func TestAnEntryThatWasNotVettedReplaysAsItRan(t *testing.T) {
	s := newSite(t)
	s.vetting = false
	s.submit(0, cut("a", 500, 100, given(70_000)))
	assert.Equal(t, Frozen{KW: 70_000, Source: FromContract, InheritedFrom: "a"}, s.submit(10, cut("b", 600, 100)).Baseline)
	s.vetting = true
	assert.InDelta(t, 7600, s.submit(120, cut("c", 600, 100)).Baseline.KW, 20)
}

func TestACommandThatWaitedKeepsTheBaselineOfOneThatRanAtItsFirstTry(t *testing.T) {
	for triedS, wantKW := range map[float64]float64{190: 7000, 250: 7000, 261: 5000} {
		s := newSite(t)
		s.submit(0, cut("a", 2000, 200))
		s.meterKW = 5000
		require.Nil(t, s.order(265))
		result, err := s.Apply(Entry{
			At: at(270), TriedAt: at(triedS), ClockScale: 1, Vetted: true, Submit: new(cut("b", 2000, 100)), Baseline: s.baseline(),
		})
		require.NoError(t, err)
		assert.Equal(t, wantKW, result.Command.Baseline.KW, triedS)
	}
}
