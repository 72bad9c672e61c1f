package score

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// The limits on normal operation, as multiples of spreading's.
const (
	powerLimit  = 1.01
	medianLimit = 1.10
	tailLimit   = 1.50
	// movedSlack is by how much the share of flexible requests that moved may pass what is allowed: about its sampling error.
	movedSlack = 0.01
)

// spreadPolicy is the name of the policy that runs are compared with.
const spreadPolicy = "spread"

// Padding is a run's normal operation as a multiple of plain spreading's, by pool.
type Padding struct {
	Power       map[larkspur.Pool]float64 `json:"power"`
	PerTokenP50 map[larkspur.Pool]float64 `json:"per_token_p50"`
	PerTokenP99 map[larkspur.Pool]float64 `json:"per_token_p99"`
	// LongPerTokenP50 is for answers of over 500 tokens.
	LongPerTokenP50 map[larkspur.Pool]float64 `json:"long_per_token_p50"`
	// SitePower is for the whole facility.
	SitePower float64 `json:"site_power"`
}

// CompareBaseline checks that preparing for a cut did not pad the baseline or slow answers, against two-choice spreading.
// If the run has a flex_ahead_share, spread must come from a Scorer or from Replay, since Read has no single requests.
func (r *Report) CompareBaseline(spread *Report) bool {
	held := true
	ratio := func(whose, what string, ours, theirs, limit float64) float64 {
		if theirs <= 0 {
			return 0
		}
		if ours/theirs > limit {
			held = false
			r.miss(PaddedBaseline, "the %s's %s is %.3f times spreading's; the limit is %.3f", whose, what, ours/theirs, limit)
		}
		return ours / theirs
	}
	ours, theirs := r.Latency.Before, spread.Latency.Before
	allowed := *cmp.Or(r.Run.Allowances, &record.Allowances{Median: medianLimit, Long: tailLimit, Tail: tailLimit})
	siteLimit := math.Inf(1)
	movedKW := 0.0
	if !r.Run.Reference {
		allowed.Long, allowed.Tail = math.Inf(1), math.Inf(1)
	}
	if r.Run.FlexAheadShare > 0 {
		ours, theirs = unmoved(r.paces, spread.paces)
		siteLimit, movedKW = powerLimit, max(0, r.Normal.MovedKW-spread.Normal.MovedKW)
	}
	if len(theirs) == 0 && len(spread.Latency.Before) > 0 {
		held = false
		r.miss(PaddedBaseline, "no request can be compared with itself under spreading")
	}
	if moved := r.Normal.FlexMovedShare; moved > r.Run.FlexAheadShare+spread.Normal.FlexMovedShare+movedSlack {
		held = false
		r.miss(PaddedBaseline, "%.1f%% of flexible requests moved with no command, where %.1f%% may", 100*moved, 100*r.Run.FlexAheadShare)
	}

	byPool := func() map[larkspur.Pool]float64 { return map[larkspur.Pool]float64{} }
	p := &Padding{Power: byPool(), PerTokenP50: byPool(), PerTokenP99: byPool(), LongPerTokenP50: byPool()}
	p.SitePower = ratio("site", "power", r.Normal.TrueKW, spread.Normal.TrueKW, siteLimit)
	for _, pool := range larkspur.Pools {
		whose := pool.String() + " pool"
		spreadKW := spread.Normal.PoolKW[pool]
		limit := powerLimit
		if pool == larkspur.Small && spreadKW > 0 {
			limit += movedKW / spreadKW
		}
		a, b := ours[pool], theirs[pool]
		p.Power[pool] = ratio(whose, "power", r.Normal.PoolKW[pool], spreadKW, limit)
		p.PerTokenP50[pool] = ratio(whose, "median time a token", a.PerTokenS.P50, b.PerTokenS.P50, allowed.Median)
		p.PerTokenP99[pool] = ratio(whose, "p99 time a token", a.PerTokenS.P99, b.PerTokenS.P99, allowed.Tail)
		p.LongPerTokenP50[pool] = ratio(whose, "median time a token of long answers", a.LongPerTokenS.P50, b.LongPerTokenS.P50, allowed.Long)
	}
	r.Padding = p
	return held
}

func comparedByRequest(run *record.Run) bool {
	return run.FlexAheadShare > 0 || run.Policy == spreadPolicy
}

// unmoved returns each run's latency on the requests that both served in the same pool.
func unmoved(ours, theirs []pace) (ourLatency, theirLatency map[larkspur.Pool]Latency) {
	byID := func(a, b pace) int { return cmp.Compare(a.id, b.id) }
	theirs = slices.SortedFunc(slices.Values(theirs), byID)
	ourPhase, theirPhase := new(phase), new(phase)
	for _, one := range ours {
		if at, found := slices.BinarySearchFunc(theirs, one, byID); found && theirs[at].pool == one.pool {
			ourPhase.addPace(one)
			theirPhase.addPace(theirs[at])
		}
	}
	return ourPhase.latency(), theirPhase.latency()
}

// flexAhead sums up the flexible requests of normal operation.
type flexAhead struct {
	served, moved int
	movedJ        float64
}

func (f *flexAhead) add(r *record.Request, engine *physics.Engine) {
	f.served++
	if r.Pool == r.Class.Home() {
		return
	}
	f.moved++
	decodeS := float64(r.Tokens) * engine.DecodeMs(1, r.PromptTokens+r.Tokens/2) / 1000
	f.movedJ += (engine.PrefillW-engine.IdleW)*engine.PrefillMs(0, r.PromptTokens)/1000 + (engine.StepW(1, 0)-engine.IdleW)*decodeS
}

func (f *flexAhead) describe(normal *Normal, forS float64) {
	if forS > 0 {
		normal.FlexMovedShare, normal.MovedKW = share(f.moved, f.served), f.movedJ/forS/1000
	}
}
