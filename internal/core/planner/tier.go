package planner

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Nobody is told that engines have a cache tier. Gates report what their engines did not have to read of the contexts that were not
// in their KV memory, and routers price a context's move by the pool's record of that.

const (
	// The record fades by count and not by time, so that a tier that is seldom used is not forgotten.
	rememberedFetches = 100
	// It says nothing until leastWantedTokens have been wanted.
	leastWantedTokens = 200_000
	// Up to chanceShare is found with no tier at all, since a gate's picture of KV memory is sometimes too low.
	chanceShare = 0.2
	// A tier is taken to be shared once other machines have found sharedShare.
	sharedShare = 0.5
	// A tier is slow from when over slowShare of about the last watchedLoads are overdue, until under mendedShare are.
	// That takes ten in a row. The record of times would take ten times as many, and the first of them would be late by then.
	watchedLoads, slowShare, mendedShare = 8, 0.7, 0.3
	// Links are jammed, and not slow, while they have brought jammedFactor times as much a second over recentLoadsS as over usualLoadsS.
	jammedFactor, recentLoadsS, usualLoadsS = 1.1, 3.0, 60.0
	// Few prompts can wait for a tier that takes over usefulShare of the time to read them, so nothing might ever correct such a record.
	// It falls back to that share, with a time constant of retryS.
	usefulShare, retryS = 0.5, 120.0
)

// tierRecord is what a pool's engines have got from a tier. A successor gets it, however old its memory is.
type tierRecord struct {
	Near, Far fetchRecord
	// Shared is plan.Plan's SharedTier. It is never unset: a tier that is lost may come back with all that it had.
	Shared bool
}

// tierWatch notices within a few loads that the site's tier has slowed, and that it has mended.
type tierWatch struct {
	overdueShare float64
	shared, slow bool
	// recent and usual count the tokens that loads have brought.
	recent, usual deliveries
}

// deliveries is a fading sum of tokens, and of the time in which they came.
type deliveries struct{ tokens, spanS float64 }

func (d *deliveries) age(elapsedS, memoryS float64) {
	keep := numeric.Fade(elapsedS, memoryS)
	d.tokens, d.spanS = keep*d.tokens, keep*d.spanS+elapsedS
}

func (d *deliveries) perS() float64 { return numeric.Ratio(d.tokens, d.spanS) }

func (w *tierWatch) age(elapsedS float64) {
	w.recent.age(elapsedS, recentLoadsS)
	w.usual.age(elapsedS, usualLoadsS)
}

// jammed reports whether the tier gives more than it usually does. Loads that are overdue then wait only for each other, as when many
// agents' tool calls return together. That queue soon ends, and to give them up would run their prompts twice.
func (w *tierWatch) jammed() bool { return w.recent.perS() > jammedFactor*w.usual.perS() }

// learn goes by the loads over links, if there are any. The others can be quick though the links are not.
func (w *tierWatch) learn(state *report.Instance, shared bool) {
	w.shared = w.shared || shared
	for _, fetched := range state.Fetched {
		if fetched.Counted || fetched.Near == w.shared {
			continue
		}
		w.recent.tokens += float64(fetched.WantedTokens)
		w.usual.tokens += float64(fetched.WantedTokens)
		switch {
		case !fetched.Overdue:
			w.overdueShare -= w.overdueShare / watchedLoads
		case fetched.WantedTokens == 0 && !w.jammed():
			w.overdueShare += (1 - w.overdueShare) / watchedLoads
		}
	}
	w.slow = w.overdueShare > slowShare || w.slow && w.overdueShare > mendedShare
}

// linkUse is plan.Plan's LinkUse. A load takes two links, for as long as it takes beyond one from a machine's own memory.
func (e *estimator) linkUse() float64 {
	if !e.tierWatch.shared {
		return 0
	}
	var tokenS float32
	for _, p := range e.pools {
		tokenS = max(tokenS, p.Far.TokenS-p.Near.TokenS)
	}
	return min(numeric.Ratio(2*float64(tokenS)*e.tierWatch.usual.perS(), float64(len(e.machines))), 1)
}

// fetchRecord has fading sums of report.Fetched.
type fetchRecord struct{ WantedTokens, FoundTokens, TimedTokens, WaitS float64 }

func (t *tierRecord) learn(state *report.Instance) {
	for at := range state.Fetched {
		fetched, record := &state.Fetched[at], &t.Far
		if fetched.Near {
			record = &t.Near
		}
		record.add(fetched)
		t.Shared = t.Shared || t.Far.fetch().Share > sharedShare
	}
}

// age lets time pass. While the tier is slow its times are kept useful at once, or a load that tries it would never be overdue.
func (t *tierRecord) age(elapsedS float64, profile *model.Profile, slow bool) {
	keep := numeric.Fade(elapsedS, retryS)
	if slow {
		keep = 0
	}
	for _, r := range []*fetchRecord{&t.Near, &t.Far} {
		r.WaitS = max(keep*r.WaitS, min(r.WaitS, usefulShare*profile.PrefillS(r.TimedTokens)))
	}
}

// fetches are plan.Prices'.
func (t *tierRecord) fetches() (near, far plan.Fetch) {
	near, far = t.Near.fetch(), t.Far.fetch()
	if near.Share < far.Share { // a machine's own memory is the first that a shared tier looks in
		near = plan.Fetch{Share: far.Share, TokenS: cmp.Or(near.TokenS, far.TokenS)}
	}
	return near, far
}

func (r *fetchRecord) add(f *report.Fetched) {
	const keep = 1 - 1.0/rememberedFetches
	if f.Counted {
		r.WantedTokens = keep*r.WantedTokens + float64(f.WantedTokens)
		r.FoundTokens = keep*r.FoundTokens + float64(min(f.FoundTokens, f.WantedTokens))
	} else if f.WantedTokens > 0 && f.WaitS >= 0 {
		r.TimedTokens, r.WaitS = keep*r.TimedTokens+float64(f.WantedTokens), keep*r.WaitS+float64(f.WaitS)
	}
}

func (r *fetchRecord) fetch() plan.Fetch {
	share := numeric.Ratio(r.FoundTokens, r.WantedTokens)
	if share < chanceShare || r.WantedTokens < leastWantedTokens {
		return plan.Fetch{}
	}
	return plan.Fetch{Share: float32(share), TokenS: float32(numeric.Ratio(r.WaitS, r.TimedTokens))}
}
