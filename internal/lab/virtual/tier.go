package virtual

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/trial"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

// cacheTier is the site's tier, which the agenda moves through time.
type cacheTier struct {
	*tier.Store
	agenda *agenda
	// wakeS is when the agenda next advances the store.
	wakeS float64
}

// newCacheTier returns nil for a site that has none.
func (w *world) newCacheTier() *cacheTier {
	if w.run.Tier == nil {
		return nil
	}
	return &cacheTier{Store: tier.NewStore(*w.run.Tier, w.scenario.Fleet.Machines), agenda: &w.agenda, wakeS: math.Inf(1)}
}

// Start implements tier.Service.
func (t *cacheTier) Start(nowS float64, l *tier.Load) bool {
	defer t.watch()
	return t.Store.Start(nowS, l)
}

// Cancel implements tier.Service.
func (t *cacheTier) Cancel(nowS float64, l *tier.Load) {
	t.Store.Cancel(nowS, l)
	t.watch()
}

// watch makes sure that the store is woken for its next change.
func (t *cacheTier) watch() {
	if changeS := t.NextChangeS(); changeS < t.wakeS {
		t.wakeS = changeS
		t.agenda.at(changeS, t.wake)
	}
}

func (t *cacheTier) wake() {
	if t.wakeS <= t.agenda.nowS {
		t.AdvanceTo(t.agenda.nowS)
		t.wakeS = math.Inf(1)
		t.watch()
	}
}

// connectToTier gives each of an instance's ranks its way to the tier, if the site has one.
func (in *instance) connectToTier() {
	w := in.world
	if w.tier == nil {
		return
	}
	for rank, e := range in.ranks {
		e.Connect(&tier.Connector{
			Service: w.tier, Engine: e, Change: func(change func()) { change(); in.watch() },
			Machine: in.machine.index, Instance: in.position*scenario.MaxGroup + rank, Pool: in.Pool, LoadW: w.run.Tier.MovingW(in.Pool),
		})
	}
}

// settleTier puts a machine's part of the tier in the state that the faults now in force call for.
func (w *world) settleTier(m *machine) {
	if w.tier == nil {
		return
	}
	condition := tier.Condition{Gone: m.killed > 0, CutOff: m.paused > 0 || m.cutOff > 0}
	for _, f := range w.faults {
		if f.strikes(scenario.Node{Role: scenario.Machine, Index: m.index}) {
			condition = f.OnTier(condition)
		}
	}
	w.tier.Set(w.nowS, m.index, condition)
	w.tier.watch()
}

var toldOfTier = trial.On("TOLD", false)

// tellOfTier is for a rival design, whose gates know exactly what the tier holds of each prompt, as its events might at best tell them.
func (in *instance) tellOfTier(r *request, proposal *attempt.Proposal) {
	if !toldOfTier || in.world.tier == nil || proposal.Resalted || proposal.Earlier.Fetch.Share == 0 {
		return
	}
	names, blockTokens := r.blocks()
	for at := range names {
		names[at] += proposal.Salt
	}
	_, tokens := in.world.tier.Holds(in.machine.index, tier.NewContext(in.Pool, names[:min(len(names), r.PromptTokens/blockTokens)], blockTokens))
	density := float32(r.PromptTokens) / float32(r.arrival.EstimatedTokens())
	proposal.Earlier.Read, proposal.Earlier.Fetch.Share = prefix.Read{Tokens: int(float32(tokens) / density), Density: density}, 1
}
