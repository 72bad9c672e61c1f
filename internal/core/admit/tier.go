package admit

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

// An engine with a cache tier loads a context that is not in its KV memory, while its other answers go on. No gate is told whether
// there is a tier. Each reports what its engine did not have to read of such contexts, and the planner tells routers the pool's record.

const (
	// A load is counted on once the tier has lately given reliableShare of what was wanted.
	reliableShare = 0.85
	// A load may take loadMargin times the usual time, since links queue.
	loadMargin = 2
	// Under leastLoadTokens, a difference is the rounding of blocks.
	leastLoadTokens = 2048
)

// trustsTier keeps only the time to notice a failed load, in place of the time to read its context.
var trustsTier = trial.On("TRUST", false)

// Earlier is what a directory knows of a prompt's earlier turns, wherever they ran.
type Earlier struct {
	prefix.Read
	// Near is set if that was on this machine. Fetch is the pool's record for such contexts.
	Near  bool
	Fetch plan.Fetch
}

// load is a ticket's part in the tier.
type load struct {
	// The engine's KV memory is thought to hold warmTokens of the context, and to lack wantedTokens. The tier should give likelyTokens of those.
	warmTokens, wantedTokens, likelyTokens int
	near                                   bool
	waitS                                  float64
	usualS                                 float32
	overdue                                bool
}

// planLoad adds what the tier should supply to what the prefix cache will, and reports whether that is counted on.
func (a *Account) planLoad(t *Ticket, proposal *Proposal, size promptSize, cached, likelyCached *int) (counted bool) {
	earlier := &proposal.Earlier
	if t.reuse == nil || proposal.Resalted {
		return false
	}
	earlierTokens, warmTokens := min(int(earlier.Density*float32(earlier.Tokens)), size.likely), t.reuse.match.WarmTokens
	if wanted := earlierTokens - warmTokens; wanted >= leastLoadTokens {
		t.reuse.load = load{warmTokens: warmTokens, wantedTokens: wanted, near: earlier.Near, likelyTokens: int(earlier.Fetch.Share * float32(wanted))}
		*likelyCached = max(*likelyCached, warmTokens+t.reuse.load.likelyTokens)
	}
	if earlier.Fetch.Share < reliableShare || earlierTokens-*cached < leastLoadTokens {
		return false
	}
	t.fetchS, t.spansPause = loadMargin*earlier.Fetch.TokenS*float32(earlierTokens-*cached), true
	t.reuse.load.usualS = t.fetchS / loadMargin
	for other := range a.unread { // it queues behind the instance's other loads
		t.fetchS += earlier.Fetch.TokenS * float32(other.wantedTokens())
	}
	*cached, *likelyCached = earlierTokens, max(*likelyCached, earlierTokens)
	return true
}

func (t *Ticket) wantedTokens() int {
	if t.reuse == nil {
		return 0
	}
	return t.reuse.load.wantedTokens
}

// loads reports whether the engine is expected to load the request's context, and to read later prompts meanwhile.
func (t *Ticket) loads() bool { return t.fetchS > 0 && !t.handed }

// sitsOut reports whether the request takes part in hardly any step before its first token.
func (t *Ticket) sitsOut() bool { return t.loads() && t.wantedTokens() > 0 && sitsOut }

var (
	// watchesLoads moves a prompt whose load seems to have failed. Time cannot tell that from a queue on a link.
	watchesLoads = trial.On("WATCH", false)
	// allowsForAll makes deadlines survive the failure of every load that is under way, and not only the longest.
	allowsForAll = trial.On("ALL_FAIL", true)
)

var sitsOut = trial.On("SITS_OUT", true)

// learnLoad takes the engine's count of the prompt's tokens that it did not read.
func (a *Account) learnLoad(t *Ticket, cachedTokens int) {
	if l := &t.reuse.load; l.wantedTokens > 0 && t.counted {
		wanted := min(l.wantedTokens, int(t.promptTokens)-l.warmTokens)
		if wanted >= leastLoadTokens {
			a.prefixes.fetched = append(a.prefixes.fetched, report.Fetched{
				Near: l.near, WantedTokens: uint32(wanted), FoundTokens: uint32(min(max(cachedTokens-l.warmTokens, 0), wanted)), Counted: true,
			})
		}
	}
}

// Debug describes what admission expected of the prompt.
func (t *Ticket) Debug() string {
	return fmt.Sprintf("from %.2f due %.2f likely %d/%d owed %.2f miss %.2f risk %.2f fetch %.2f home %v over %v slow %.2f", t.proposedS, t.firstDueS, t.started.CachedTokens,
		t.started.PromptTokens, t.owed.s, t.missS, t.riskS, t.fetchS, t.started.Home, t.started.Overflow, t.outset.slowdown)
}

// loadRiskS is the reading that deadlines allow for, should the request's load fail together with all others.
func (t *Ticket) loadRiskS() float32 {
	if t.loads() && allowsForAll {
		return t.riskS
	}
	return 0
}

// loadingS is how long the instance's loads should still take, one after another.
func (a *Account) loadingS(nowS float64) (leftS float64) {
	for t := range a.unread {
		if t.loads() && !t.reuse.load.near {
			leftS += float64(t.reuse.load.usualS)
		}
	}
	return leftS
}

// tiered reports whether the engine would load the request's context, if that has left its KV memory.
func (t *Ticket) tiered() bool { return t.reuse != nil && t.reuse.tiered }

// loadWEach is what a load draws for each accelerator. It is assumed here, and calibration should measure it.
const loadWEach = 50

func (a *Account) timeLoad(t *Ticket, waitS float64) {
	if l := &t.reuse.load; l.wantedTokens > 0 {
		a.prefixes.fetched = append(a.prefixes.fetched, report.Fetched{Near: l.near, WantedTokens: uint32(l.wantedTokens), WaitS: float32(waitS)})
	}
}

// timeOverdueLoads tells of each load that has passed its allowance, since one from a tier that has slowed may not end for a long time.
func (a *Account) timeOverdueLoads(nowS float64) {
	for t := range a.unread {
		if waitS := nowS - t.StartS(); t.loads() && t.stage == prefilling && !t.reuse.load.overdue && waitS > float64(t.fetchS)+a.owed.s {
			t.reuse.load.overdue = true
			a.timeLoad(t, waitS)
		}
	}
}
