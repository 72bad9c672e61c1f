package planner

import (
	"cmp"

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
)

// tierRecord is what a pool's engines have got from a tier. A successor gets it, however old its memory is.
type tierRecord struct {
	Near, Far fetchRecord
	// Shared is plan.Plan's SharedTier. It is never unset: a tier that is lost may come back with all that it had.
	Shared bool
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
	} else if f.WaitS >= 0 {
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
