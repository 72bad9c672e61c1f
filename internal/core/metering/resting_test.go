package metering

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

// rest orders off machines that draw 800 kW when idle. A minute later they save trueKW, and the hook says that they are off.
func (s *site) rest(trueKW float64) {
	s.rests = Draw{SilentAccelerators: 2667, SilentLessW: 800_000, RestingW: 800_000}
	s.run(60)
	s.restedKW = trueKW
	s.run(12)
	s.rests.OffW = 800_000
}

func TestARestCountsAsFarAsTheMeterShowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		trueKW, countedKW float64
		meter             func(float64) (float64, bool)
	}{
		"the machines are off":           {760, 760, healthy},
		"they save less than the config": {500, 500, healthy},
		"the hook lies":                  {0, 0, healthy},
		"no meter shows it":              {760, 0, missing},
	} {
		s := newSite(nil)
		s.command()
		s.run(60)
		s.meter = c.meter
		s.rest(c.trueKW)
		s.run(600)
		assert.InDelta(t, c.countedKW-25, s.RestedKW(), 50, name)
		assert.Less(t, s.overclaimKW, 0.05*cutKW, name)
		if c.countedKW == c.trueKW {
			assert.InDelta(t, s.trueCutKW(), s.proven().OwnKW, 50, name)
			assert.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 30, name)
		}
	}
}

func TestOtherLoadThatGoesOffBesideRestingMachinesIsNoCut(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 500 })
	s.command()
	s.rest(760)
	s.run(300)
	s.otherKW = 0
	s.run(120)
	assert.InDelta(t, s.trueCutKW()-500, s.proven().ProvenKW, 50)
}

func TestMachinesThatWakeAreNoStepInOtherLoad(t *testing.T) {
	s := newSite(nil)
	s.command()
	s.rest(760)
	s.run(300)
	s.rests.OffW = 0
	s.run(10)
	s.restedKW = 0
	s.run(5)
	s.rests = Draw{}
	s.run(30)
	assert.Empty(t, s.warnings())
	assert.Zero(t, s.RestedKW())
	assert.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 30)
}

// restUnseen rests machines while the meter is out, and then gives a command, whose baseline is the model's.
func (s *site) restUnseen() {
	s.meter = missing
	s.rest(760)
	s.run(600)
	makeup := s.Makeup(s.nowS, 30)
	s.command()
	s.cut.Modelled, s.cut.Makeup = true, makeup
	s.Bases = nil
	s.run(60)
}

func TestRestsThatNoMeterShowedBeforeACutAreNoPartOfIt(t *testing.T) {
	s := newSite(nil)
	s.restUnseen()
	assert.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 0.15*cutKW, "while the meter is out")
	s.meter = healthy
	for range 120 {
		s.run(1)
		require.Less(t, s.proven().ProvenKW, s.trueCutKW()+0.05*cutKW)
	}
	assert.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 0.1*cutKW)
	assert.InDelta(t, s.trueCutKW(), s.proven().OwnKW, 0.1*cutKW)
	assert.InDelta(t, s.baselineKW-s.trueBaselineKW, s.Verdict().BaselineOverKW["cut"], 0.1*cutKW, "the report takes them off the baseline")
}

func TestALeaderWithNoMemoryCountsNoRestThatWasUnseenBeforeItsCut(t *testing.T) {
	s := newSite(nil)
	s.restUnseen()
	s.Estimator, s.meter = New(model.DefaultSite()), healthy
	s.run(120)
	assert.Less(t, s.proven().ProvenKW, s.trueCutKW())
	assert.Greater(t, s.proven().ProvenKW, 0.7*s.trueCutKW(), "it errs low, since it must guess how far cooling has followed")
}

// assertNoOldRestCounts gives a command whose baseline is the meter's.
func (s *site) assertNoOldRestCounts(t *testing.T) {
	t.Helper()
	_, measured := s.BaselineKW(s.nowS, 30)
	require.True(t, measured)
	s.command()
	assert.InDelta(t, s.trueBaselineKW-100, s.baselineKW, 150, "it may err low")
	s.run(300)
	assert.Less(t, s.overclaimKW, 0.1*cutKW)
}

func TestARestSinceASlowMetersLastReadingIsNoPartOfTheNextCut(t *testing.T) {
	s := newSite(func(s *site) { s.meter = slow(120, 0) })
	s.run(400)
	s.rest(760)
	s.run(40)
	s.assertNoOldRestCounts(t)
}

func TestARestThatAReturningMeterShowsIsNoPartOfTheNextCut(t *testing.T) {
	s := newSite(nil)
	s.meter = missing
	s.rest(760)
	s.run(20)
	s.meter = healthy
	s.run(17)
	s.assertNoOldRestCounts(t)
}
