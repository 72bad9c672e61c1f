package planner

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/profiles"
)

func plannerOfAgents() (*Planner, *pool) {
	p := New(Settings{Classes: fleet.DefaultClasses(), Prepare: true})
	large := p.pools[0]
	large.Typical = profiles.Larkspur(fleet.Large)
	large.Profile = large.Typical
	return p, large
}

// startTurns reports requests that are all alike, of which so many of ten have a context that is likely to return.
func (p *pool) startTurns(keptOfTen int, forS float64) {
	var state report.Instance
	for at := range 10 {
		state.Started = append(state.Started, report.Started{PromptTokens: 50_000, Answer: estimate.Means{Tokens: 300}, Kept: at < keptOfTen})
	}
	for range int(forS / plan.PeriodS) {
		p.mix.learn(&state)
		p.followContexts(plan.PeriodS)
	}
}

func TestAPoolIsPricedByTheShareOfItsWorkThatIsLongContexts(t *testing.T) {
	_, large := plannerOfAgents()
	for _, step := range []struct {
		keptOfTen           int
		hasContexts, priced bool
	}{{0, false, false}, {1, true, false}, {3, true, true}, {1, true, false}, {0, false, false}} {
		large.startTurns(step.keptOfTen, 5*mixS)
		assert.Equal(t, []bool{step.hasContexts, step.priced}, []bool{large.HasContexts, large.Priced}, "%d of ten", step.keptOfTen)
	}
}

func TestASuccessorKnowsOfTheContextsAndTheTier(t *testing.T) {
	leader, large := plannerOfAgents()
	large.tier.learn(&report.Instance{Fetched: []report.Fetched{
		{WantedTokens: 300_000, WaitS: 4.5}, {WantedTokens: 300_000, Counted: true, FoundTokens: 290_000},
	}})
	large.startTurns(9, mixS)
	large.Tied.Exposure = 0.4
	require.Greater(t, large.Far.Share, float32(0.9))
	sent, err := cbor.Marshal(leader.Memory())
	require.NoError(t, err)
	var memory Memory
	require.NoError(t, cbor.Unmarshal(sent, &memory))

	successor, pool := plannerOfAgents()
	successor.Restore(0, memory)
	pool.followContexts(0)
	assert.True(t, pool.Priced && pool.tier.Shared)
	assert.Equal(t, large.Far, pool.Far)
	assert.InDelta(t, 0.4, pool.Tied.Exposure, 1e-9)

	restarted, pool := plannerOfAgents()
	restarted.RestoreOld(memory)
	assert.True(t, pool.tier.Shared, "or short prompts would wait for links again")
}

func TestAnInstanceThatOnlyLoadsIsNotTakenToDecode(t *testing.T) {
	profile := profiles.Larkspur(fleet.Large)
	i := &instance{}
	i.Hardware = &forecast.Hardware{Profile: profile}
	(&machine{instances: []*instance{i}}).store([]report.Instance{{Running: []report.Answer{0}, ModelW: 686, LoadingS: 0.5}})
	assert.InDelta(t, 686, i.profileW(0), 1)
}

func TestTurnsThatATierHasMovedWouldHaveGoneHomeWithAnotherRouter(t *testing.T) {
	_, large := plannerOfAgents()
	large.Gathers = true
	moved := &report.Started{PromptTokens: 50_000, CachedTokens: 49_000, Kept: true}
	large.traffic.learnStart(moved, report.Context{}, 1, &large.Pool, plan.Quick)
	assert.InDelta(t, 49_000, large.traffic.flow(moved.Flow).HomeTokens, 0)
}

func TestAHerdOfAgentsIsRememberedButNotAtAnySize(t *testing.T) {
	for times, want := range map[float64]float64{1: 0, 2: 55, 50: 100} {
		_, large := plannerOfAgents()
		large.Gathers = true
		read := func(instances, forS float64) {
			for range int(forS / plan.PeriodS) {
				large.traffic.AgeS += plan.PeriodS
				large.long.keptS = instances * plan.PeriodS
				large.followLongPrompts(plan.PeriodS)
			}
		}
		read(100, 300)
		read(100*times, 5)
		read(100, 300)
		assert.InDelta(t, want, large.Herd, 10, "%v times", times)
	}
}

func TestTheBurstsOfLongContextsAreKeptApartFromOtherPrompts(t *testing.T) {
	leader, large := plannerOfAgents()
	for second := range 120 {
		large.traffic.learnStart(&report.Started{PromptTokens: 1000 + 2000*uint32(second%2)}, report.Context{}, 1, &large.Pool, plan.Open)
		if second%10 == 0 {
			large.traffic.learnStart(&report.Started{PromptTokens: 60_000, Kept: true}, report.Context{}, 1, &large.Pool, plan.Quick)
		}
		large.traffic.advance(1, leader.quickTokens)
	}
	restOf := func(memory Memory) (variance, share float64) {
		successor, pool := plannerOfAgents()
		successor.Restore(0, memory)
		f := pool.Flows[0]
		return f.PrefillVariance - f.ContextsVariance, 1 - f.ContextsVariance/f.PrefillVariance
	}
	memory := leader.Memory()
	variance, share := restOf(memory)
	assert.InDelta(t, 1.3e6, variance, 0.3e6)
	assert.Less(t, share, 0.01)

	withPeer, pool := plannerOfAgents()
	withPeer.SetPeers(fleet.Location{Site: "here"}, []fleet.Location{{Site: "there"}})
	withPeer.Restore(0, memory)
	withPeer.describePeers(0)
	knownbug.Expect(t, "X10810", func(t knownbug.T) {
		assert.Positive(t, pool.Flows[0].ContextsVariance, "a site with peers needs no room for them either")
	})

	memory.Traffic.Bursts[0].Rest = unevenness{}
	_, share = restOf(memory)
	assert.InDelta(t, 1, share, 0, "a leader that did not keep them apart leaves room for all")
}

func TestANewLeaderTakesTheSpeedsOfIdleInstancesFromTheirGates(t *testing.T) {
	m := &machine{instances: []*instance{{}, {}}}
	m.store([]report.Instance{{Slowdown: 1.04}, {Slowdown: 1}})
	assert.InDelta(t, 1.04, m.instances[0].Slowdown, 1e-6)
	assert.Zero(t, m.instances[1].Slowdown, "its gate has measured nothing")
}
