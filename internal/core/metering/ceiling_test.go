package metering

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// follow runs under an order, and steers by its baseline as the planner does.
func (s *site) follow(order *plan.Order, forS float64) {
	for range int(forS / tickS) {
		s.give(order)
		s.baselineKW = order.BaselineKW + s.BaselineLacksKW(order.CommandID)
		s.run(tickS)
	}
}

func TestOtherLoadThatGoesOffMakesRoomUnderACeiling(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 600 })
	s.command()
	ceiling := &plan.Order{CommandID: "ceiling", BaselineKW: s.baselineKW, FreshBaseline: true, Ceiling: true}
	s.follow(ceiling, 30)
	s.otherKW = 0
	s.follow(ceiling, 40)
	assert.InDelta(t, ceiling.BaselineKW-cutKW, s.trueKW(), 50)
	assert.Less(t, s.Verdict().UnconfirmedFor("ceiling"), 30.0)
	assert.Less(t, s.Status().UncertaintyKW, 50.0)
	assert.InDelta(t, 600, s.UncountedKW(ceiling.BaselineKW), 30, "the offer must not count it")

	s.follow(&plan.Order{CommandID: "heir", BaselineKW: ceiling.BaselineKW, Others: []*plan.Order{ceiling}}, 40)
	assert.InDelta(t, ceiling.BaselineKW-600-cutKW, s.trueKW(), 50, "a cut still does not count it")
}

func TestACeilingIsKeptThoughTheMeterReadsLessThanTheFleetDraws(t *testing.T) {
	for name, first := range map[string]func(float64) (float64, bool){"it steps": healthy, "it is first heard": missing} {
		s := newSite(func(s *site) { s.meter = first })
		s.command()
		ceiling := &plan.Order{CommandID: "ceiling", BaselineKW: s.baselineKW, FreshBaseline: true, Ceiling: true, Modelled: name != "it steps"}
		s.follow(ceiling, 30)
		s.meter = times(1, -400)
		s.follow(ceiling, 60)
		assert.Less(t, s.trueKW(), ceiling.BaselineKW-cutKW+50, name)
	}
}

func TestACutThatKeepsACeilingsGuessedBaselineKeepsItsCorrection(t *testing.T) {
	for _, c := range []struct{ configuredKW, otherKW, movedKW float64 }{{3000, 1000, 0}, {0, 2000, 0}, {0, 2000, 0.1}} {
		config := model.DefaultSite()
		config.OtherLoadKW = c.configuredKW
		s := newSite(func(s *site) { s.Estimator, s.meter, s.otherKW = New(config), missing, c.otherKW })
		s.command()
		frozenKW := s.baselineKW
		ceiling := &plan.Order{CommandID: "ceiling", BaselineKW: frozenKW + c.movedKW, MovedKW: c.movedKW, FreshBaseline: true, Modelled: true, Ceiling: true}
		s.follow(ceiling, 10)
		s.meter = healthy
		s.follow(ceiling, 20)
		assert.InDelta(t, 0, s.BaselineLacksKW("ceiling"), 1)
		assert.InDelta(t, c.otherKW-c.configuredKW, s.NextBaselineLacksKW(frozenKW), 100)

		s.follow(&plan.Order{CommandID: "cut", BaselineKW: frozenKW, Modelled: true, Others: []*plan.Order{ceiling}}, 40)
		assert.InDelta(t, cutKW, s.trueCutKW(), 0.1*cutKW, c)
		assert.InDelta(t, max(c.configuredKW-c.otherKW, 0), s.Verdict().BaselineOverKW["cut"], 100)
	}
}

func TestOtherLoadThatComesBackCountsAgainstACeilingFromItsFirstReading(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 600 })
	s.command()
	ceiling := &plan.Order{CommandID: "ceiling", BaselineKW: s.baselineKW, FreshBaseline: true, Ceiling: true}
	s.follow(ceiling, 30)
	s.otherKW = 0
	s.follow(ceiling, 40)
	s.otherKW = 600
	s.follow(ceiling, 3.5)
	for range 20 {
		s.follow(ceiling, 2*tickS)
		assert.Less(t, s.Cut("ceiling", ceiling.BaselineKW).ProvenKW, ceiling.BaselineKW-s.trueKW()+100)
	}
}

// firstMetered has a meter first show, under an order, that the site has 2 MW less of other load than its config says.
func firstMetered(order *plan.Order) *site {
	config := model.DefaultSite()
	config.OtherLoadKW = 3000
	s := newSite(func(s *site) { s.Estimator, s.meter, s.otherKW = New(config), missing, 1000 })
	s.command()
	order.BaselineKW, order.FreshBaseline, order.Modelled = s.baselineKW, true, true
	s.follow(order, 10)
	s.meter = healthy
	s.follow(order, 10)
	return s
}

func TestABaselineThatTheRecordCorrectsIsNotCorrectedAgain(t *testing.T) {
	cut := &plan.Order{CommandID: "cut"}
	s := firstMetered(cut)
	assert.InDelta(t, -2000, s.BaselineLacksKW("cut"), 100)
	cut.BaselineKW = s.trueBaselineKW
	s.follow(cut, 1)
	assert.InDelta(t, 0, s.BaselineLacksKW("cut"), 30)
}

func TestACeilingsCorrectionOutlastsItsBinding(t *testing.T) {
	ceiling := &plan.Order{CommandID: "ceiling", Ceiling: true}
	s := firstMetered(ceiling)
	for _, s.commanded = range []bool{false, true} {
		s.follow(ceiling, 10)
		assert.InDelta(t, 2000, s.Verdict().BaselineOverKW["ceiling"], 100, s.commanded)
	}
}

func TestADroppedGuessOutlastsACeilingsBinding(t *testing.T) {
	s := newSite(func(s *site) { s.meter = missing })
	for at := range s.history {
		s.history[at].AbsentKW = 500
	}
	s.command()
	ceiling := &plan.Order{CommandID: "ceiling", BaselineKW: s.baselineKW, FreshBaseline: true, Modelled: true, Ceiling: true}
	s.follow(ceiling, 5)
	assert.InDelta(t, -500, s.BaselineMissedKW("ceiling"), 20, "status must not give it as delivered")
	s.meter = healthy
	for _, s.commanded = range []bool{true, false, true} {
		s.follow(ceiling, 40)
		assert.InDelta(t, 500, s.Verdict().BaselineOverKW["ceiling"], 80, s.commanded)
	}
}

func TestAGuessAtAbsentMachinesReachesASuccessorAndTheReport(t *testing.T) {
	s := newSite(func(s *site) { s.meter = missing })
	for at := range s.history {
		s.history[at].AbsentKW = 500
	}
	var memory Memory
	sent, err := cbor.Marshal(s.Memory())
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(sent, &memory))
	s.Estimator = New(model.DefaultSite())
	s.Restore(0, memory)
	s.run(tickS)
	s.command()
	s.meter = healthy
	s.follow(&plan.Order{CommandID: "cut", BaselineKW: s.baselineKW, FreshBaseline: true, Modelled: true}, 10)
	assert.InDelta(t, 500, s.Verdict().BaselineOverKW["cut"], 80)
}
