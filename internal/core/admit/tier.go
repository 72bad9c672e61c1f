package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// An engine with a cache tier loads a context that is not in its KV memory, and need not stop its other answers for that. No gate is told
// whether there is a tier. Each reports what its engine did not have to read of such contexts, and proposals bring the pool's record.
//
// A load is never sure. Deadlines allow for all that are under way to fail together, as they do when a tier goes.
// journal/one-price-for-a-context.md has the other rules that were tried.

const (
	// A load may take loadMargin times the usual time, since links queue.
	loadMargin = 2
	// Under leastLoadTokens, a difference is the rounding of blocks.
	leastLoadTokens = 2048
	// No engine reads in under quickShare of its profile's time, so a context that comes sooner was loaded.
	quickShare = 0.7
	// loadWEach is what a load is assumed to draw for each accelerator.
	loadWEach = 50
)

// load is a ticket's part in the tier.
type load struct {
	// Of what was read in earlier turns, KV memory is thought to hold warmTokens, and to lack wantedTokens.
	warmTokens, wantedTokens int
	near                     bool
	// offered is set if the pool's tier gives anything. A count of cached tokens then says little of KV memory.
	offered bool
	// keepsSalt is the passage's.
	keepsSalt bool
	// usualS is 0 unless the load is counted on. It may take allowedS, and overdue is set once it has been reported to take longer.
	usualS, allowedS float32
	overdue          bool
	// waitS is how long the wanted tokens took, once a first token has shown it.
	waitS float64
	// quick is set if that was too soon for them to have been read. judged is set once it has been reported whether they were.
	quick, judged bool
}

// supply is how much of a prompt need not be read.
type supply struct {
	countedOn, likely int
	sure              bool
}

// withLoad adds what the tier should give a new ticket to what KV memory will.
func (a *Account) withLoad(t *Ticket, proposal *Proposal, promptTokens int, inMemory supply) supply {
	passage, all := &proposal.Passage, inMemory
	if t.reuse == nil || passage.Resalted {
		return all
	}
	l, share := &t.reuse.load, min(passage.Fetch.Share, 1)
	earlierTokens := min(int(narrow(proposal.Earlier.CountedTokens())), promptTokens)
	l.warmTokens, l.near, l.offered = t.reuse.match.WarmTokens, passage.Near, share > 0
	l.keepsSalt = passage.KeepsSalt
	if wanted := earlierTokens - l.warmTokens; wanted >= leastLoadTokens {
		l.wantedTokens = wanted
		all.likely = max(all.likely, l.warmTokens+int(share*float32(wanted)))
	}
	if !l.offered {
		return all
	}
	queuedTokens := 0
	for other := range a.unread {
		queuedTokens += other.wantedTokens()
	}
	doubtedTokens := earlierTokens - all.countedOn
	usualS := float32(passage.Fetch.LoadS(max(doubtedTokens, leastLoadTokens)))
	l.allowedS = loadMargin*usualS + float32(passage.Fetch.LoadS(queuedTokens))
	if !passage.Fetch.Reliable() || doubtedTokens < leastLoadTokens {
		return all
	}
	l.usualS, t.fetchS, t.spansPause = usualS, l.allowedS, true
	return supply{countedOn: earlierTokens, likely: max(all.likely, earlierTokens)}
}

func (t *Ticket) wantedTokens() int {
	if t.reuse == nil {
		return 0
	}
	return t.reuse.load.wantedTokens
}

// loads reports whether the engine is counted on to load the request's context, should that not be in KV memory.
func (t *Ticket) loads() bool { return t.reuse != nil && t.reuse.load.usualS > 0 }

// sitsOut reports whether the request takes part in hardly any step before its first token.
func (t *Ticket) sitsOut() bool { return t.loads() && t.wantedTokens() > 0 }

// mayLoad reports whether the engine would load the request's context, if that had left its KV memory.
func (t *Ticket) mayLoad() bool { return t.reuse != nil && t.reuse.load.offered }

// loadRiskS is the reading that deadlines allow for, should the request's load fail together with all others.
func (t *Ticket) loadRiskS() float32 {
	if t.loads() {
		return t.riskS
	}
	return 0
}

// chancesLoad reports whether a moved answer can be on time only by its load. Its own deadline then need not survive a failure of that.
func (t *Ticket) chancesLoad() bool {
	return t.recovery && t.loads() && t.proposedS+float64(t.fetchS+t.riskS)+t.owed.s+deliveryS > t.firstDueS
}

// waitedForLoadS is the time since the request's start, less what the rest of its prompt takes to read.
func (a *Account) waitedForLoadS(nowS float64, t *Ticket) float64 {
	l := &t.reuse.load
	fromTokens := float64(l.warmTokens + l.wantedTokens)
	restS := a.profile.PrefillSpanS(fromTokens, max(float64(t.promptTokens+t.resumedAt), fromTokens))
	return max(nowS-t.StartS()-min(restS, float64(t.likelyS))-2*a.observer.slowedStepS(), 0)
}

// teachesTier reports whether what becomes of the request's context says anything of the tier. A moved answer's may have gone with its machine.
func (t *Ticket) teachesTier() bool { return t.wantedTokens() > 0 && !t.recovery }

// timeLoad takes a first token.
func (a *Account) timeLoad(nowS float64, t *Ticket) {
	if !t.teachesTier() {
		return
	}
	l := &t.reuse.load
	l.waitS = a.waitedForLoadS(nowS, t)
	if l.quick = l.waitS < quickShare*a.profile.PrefillS(float64(l.wantedTokens)); l.quick {
		a.tellWait(l)
	}
}

// WaitsForTier reports whether the engine may be loading the request's context, and will show when it has.
func (t *Ticket) WaitsForTier() bool {
	return t.stage == prefilling && !t.unstreamed && t.reuse != nil && t.reuse.load.allowedS > 0
}

// hasWaited reports whether a request has waited for its context for a share of its allowance, beyond all the reading that is owed.
func (a *Account) hasWaited(nowS float64, t *Ticket, share float64) bool {
	return t.WaitsForTier() && a.waitedForLoadS(nowS, t) > share*float64(t.reuse.load.allowedS)+a.owed.s
}

// tellOverdueLoads reports each once, since a load from a tier that has slowed may not end for a long time.
func (a *Account) tellOverdueLoads(nowS float64) {
	for t := range a.unread {
		if t.teachesTier() && !t.reuse.load.overdue && a.hasWaited(nowS, t, 1) {
			t.reuse.load.overdue = true
			a.prefixes.fetched = append(a.prefixes.fetched, report.Fetched{Near: t.reuse.load.near, Overdue: true})
		}
	}
}

// OutOfTimeToLoad reports whether a load has had its usual time, and the time that is left is needed to have the prompt read elsewhere, under a new salt.
func (a *Account) OutOfTimeToLoad(nowS float64, t *Ticket) bool {
	return a.hasWaited(nowS, t, 1.0/loadMargin) && !t.reuse.load.keepsSalt && nowS > a.lastLeavingS(t)
}

// lastLeavingS is the latest time at which a request can leave, and be read on time beside other answers.
func (a *Account) lastLeavingS(t *Ticket) float64 {
	busy := pace{account: a, slowdown: slowdownSlack, stepS: t.perTokenS}
	readS := busy.stallS(prefillOf(&a.profile, 0, int(t.promptTokens+t.resumedAt)))
	return t.firstDueS - readS - takeoverShare*a.classes[t.flow.Class()].FirstS
}

// risksSlowTier reports whether a candidate would wait for a tier that is slow, with no time to give that up.
func (a *Account) risksSlowTier(nowS float64, candidate *Ticket, current plan.Held) bool {
	if !current.SlowTier() || candidate.wantedTokens() == 0 || !candidate.mayLoad() || candidate.reuse.load.keepsSalt {
		return false
	}
	return nowS+float64(candidate.reuse.load.allowedS)/loadMargin+a.owed.s > a.lastLeavingS(candidate)
}

func (a *Account) tellWait(l *load) {
	a.prefixes.fetched = append(a.prefixes.fetched, report.Fetched{Near: l.near, WantedTokens: uint32(l.wantedTokens), WaitS: float32(l.waitS), Overdue: l.overdue})
}

// judgeLoad takes the engine's count of the prompt's tokens that it did not read.
func (a *Account) judgeLoad(t *Ticket, cachedTokens int) {
	if !t.teachesTier() || t.reuse.load.judged {
		return
	}
	l := &t.reuse.load
	l.judged = true
	wanted := min(l.wantedTokens, int(t.promptTokens)-l.warmTokens)
	if wanted < leastLoadTokens {
		return
	}
	found := min(max(cachedTokens-l.warmTokens, 0), wanted)
	if !l.quick && l.waitS > 0 && 2*found > wanted { // only now is it known that the time was a load's
		a.tellWait(l)
	}
	a.prefixes.fetched = append(a.prefixes.fetched, report.Fetched{Near: l.near, WantedTokens: uint32(wanted), Counted: true, FoundTokens: uint32(found)})
}

// judgeLoadByTime is for an answer that has ended with no such count. vLLM gives one only if it is asked to, and then leaves out a count of 0.
func (a *Account) judgeLoadByTime(t *Ticket) {
	switch {
	case !t.teachesTier():
	case t.reuse.load.quick:
		a.judgeLoad(t, t.reuse.load.warmTokens+t.reuse.load.wantedTokens)
	case t.reuse.load.waitS > 0 || a.prefixes.warmTokens > 0:
		a.judgeLoad(t, 0)
	}
}
