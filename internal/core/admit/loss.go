package admit

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// When a machine fails, the rest of its pool takes over its answers. They need places and memory until they end, and time to
// be read again within the recovery gap. In a large pool that is little for each survivor. In a small one it limits new work
// before anything else does. Each instance assumes that its peers are as loaded as itself, and caps its own load accordingly.

const (
	// CrowdAnswers are so many streams that their silence together shows a hung engine sooner than one stream's can.
	CrowdAnswers = 8
	// noticeS is the longest that a failure goes unnoticed, and crowdNoticeS the same for an instance with a crowd.
	noticeS, crowdNoticeS = 1.6, 1.2
	// readS and crowdReadS are what those leave of the recovery gap.
	readS, crowdReadS = fleet.RecoveryGapS - noticeS - deliveryS, fleet.RecoveryGapS - crowdNoticeS - deliveryS
	// Keeping places and memory never holds an instance under worthShare of them.
	worthShare = 0.6
	// No time for reading is kept if that would leave the instance using under worthUse of a token's spare time.
	worthUse = 1.0 / 3
	// Nor is a client refused for it by an instance that is roomy just now, unless no token has come for stoppedS.
	stoppedS = 0.5
	// While an engine may have hung, an instance that would need bracedShare of readS for its part takes no new work.
	bracedShare = 0.5
	// One router's word of that holds for all routers' requests, for bracedS. The others may not have asked that engine yet.
	bracedS = 0.4
	// The most that an instance has held fades over peakMemoryS.
	peakMemoryS = 30.0
	// An instance that owes under caughtUpS of prompt work has caught up after a failure.
	caughtUpS = 0.25
)

// leastWaitS is about how long a recovery would wait for its next token on this instance if it were empty.
// A context that is too long to be read within the gap is due then, so that it is not put behind other prompts.
func (a *Account) leastWaitS(t *Ticket) float64 {
	const spareS = 0.1 // for the few answers that a lightly loaded instance has
	aloneS := a.profile.DecodeS(1) + a.profile.ReadKVS(float64(t.kvTokens()))
	return pace{account: a, slowdown: slowdownSlack, stepS: slowdownSlack * aloneS, deliveryS: deliveryS}.stallS(t.owed) + spareS
}

// growthInLoss is how many times its load the instance would carry after inheriting its share, in whole answers.
func growthInLoss(candidate *Ticket, answers int) float64 {
	share := float64(candidate.inheritShare)
	if candidate.recovery || share >= 1 { // one machine is half of the pool, or more
		return 1
	}
	const rounding = 1e-3 // a third of three is one
	inherited := share*float64(answers) - rounding
	// Where there is less than an answer for each, only some instances keep a place: twice as many as are needed.
	if float64(candidate.inheritRank) > 2*inherited {
		return 1
	}
	return min(1+math.Ceil(inherited)/float64(answers), 1/worthShare)
}

// brace is an instance's readiness for answers that may be about to move.
type brace struct {
	untilS float64
	// peakTokens is the most that the instance has lately held, as of atS. The engine that stopped is taken to hold
	// as much. The present load would not do: it falls during the wait, and the emptiest heir is the one most needed.
	peakTokens, atS float64
}

func (b *brace) note(nowS float64, braced bool, kvTokens int) {
	b.peakTokens, b.atS = max(b.peakTokens*peakMemoryS/(peakMemoryS+max(nowS-b.atS, 0)), float64(kvTokens)), nowS
	if braced {
		b.untilS = nowS + bracedS
	}
}

func (b *brace) holds(nowS float64) bool { return nowS < b.untilS }

// movedTokens is what other instances would have to read if they took over all of this one's answers.
func (a *Account) movedTokens() int { return max(a.kvTokens-a.commonTokens, 0) }

// inheritance is the work of reading a share of so many tokens.
func (a *Account) inheritance(share, heldTokens float64) prefill {
	tokens := min(share*heldTokens, mostTokens)
	return prefill{int(tokens), a.profile.PrefillS(tokens)}
}

// keepsForLoss reports whether a new request would take the time that is kept for reading a lost machine's answers again,
// with so many more answers beside it like those that are running.
func (a *Account) keepsForLoss(nowS float64, candidate *Ticket, places int32) bool {
	share := float64(candidate.inheritShare)
	returns := candidate.started.Home && candidate.started.Kept // turning it away would have its whole context read elsewhere
	if candidate.recovery || returns || share <= 0 || a.spentReserve(nowS) {
		return false
	}
	growth := 1 + float64(places)/float64(max(a.sequences, 1))
	inherited := a.inheritance(share, growth*float64(a.movedTokens()+candidate.kvTokens()-candidate.reuse.common()))
	pace := pace{account: a, slowdown: a.observer.slowdown, stepS: a.observer.slowedStepS()}
	needS := pace.stallS(inherited)
	if a.brace.holds(nowS) && pace.stallS(a.inheritance(share, a.brace.peakTokens)) > bracedShare*readS {
		return true
	}
	// Prompts ahead count for no more than that: the less there is to inherit, the more easily it goes round a long one.
	// They do not count against a turn at its home, which adds little to them here and would add much elsewhere.
	var ahead prefill
	if !candidate.started.Home {
		ahead = a.owed.plus(candidate.owed)
	}
	queued := inherited.plus(prefill{min(ahead.tokens, inherited.tokens), min(ahead.s, inherited.s)})
	if restS := a.timeToReadS() - pace.stallS(queued); restS >= 0 && pace.affords(nowS, queued, restS) {
		return false
	}
	if places == 0 && a.takesLeftPlace(candidate) { // with one priority, the instance would hold as much already
		return false
	}
	return !a.roomy(nowS, growth) && (needS <= readS || a.steadyUse(readS/needS) >= worthUse)
}

// timeToReadS is how long other instances would have to read this one's answers, once its failure had been noticed.
func (a *Account) timeToReadS() float64 {
	streams := 0
	for _, t := range a.tickets {
		if t.stage == decoding && !t.unstreamed && !t.outset.withholds {
			streams++
		}
		if streams == CrowdAnswers {
			return crowdReadS
		}
	}
	return readS
}

// lossRefusal names what an instance that keeps that time is short of. With few prompts to read, only the end of an answer gives it more.
func (a *Account) lossRefusal(nowS float64) fleet.Refusal {
	if a.promptLoad() < noisyShare && !a.brace.holds(nowS) {
		return fleet.RefusedMemory
	}
	return fleet.RefusedPrefill
}

// spentReserve reports whether the instance has just read what it inherited. It then seems fuller than it is, so it must not
// turn clients away for the sake of the next failure.
func (a *Account) spentReserve(nowS float64) bool {
	justRead := func(t *Ticket) bool {
		return t.recovery && t.stage == decoding && nowS < t.proposedS+fleet.RecoveryGapS
	}
	return a.owed.s < caughtUpS && slices.ContainsFunc(a.tickets, justRead)
}

// affords reports whether the running answers stay on time through the work, if they may first get ahead for restS.
func (p pace) affords(nowS float64, work prefill, restS float64) bool {
	endS := nowS + restS + p.stallS(work) + deliveryS
	steps := p.steps(work) + restS/p.stepS
	for _, t := range p.account.tickets {
		if t.stage == decoding && endS > t.nextDueS()+steps*t.perTokenS {
			return false
		}
	}
	return true
}

// roomy reports whether the instance would be far from full with growth times its answers. An engine that has hung looks emptier by the second.
func (a *Account) roomy(nowS, growth float64) bool {
	load := max(growth*float64(a.Load())/float64(plan.FullLoad), a.promptLoad())
	working := nowS < a.flowingAtS+stoppedS || a.unprefilled == len(a.tickets)
	return a.sequences == 0 || load < busyPromptLoad && working
}

// steadyUse is how much of a token's spare time the instance would use if it held a share of its requests, and replaced each as it ended.
func (a *Account) steadyUse(share float64) float64 {
	promptsS, ages := 0.0, 1
	for _, t := range a.tickets {
		promptsS, ages = promptsS+float64(t.likelyS), ages+t.generated()
	}
	// Answers are on average half done. A prediction would not do: an unknown kind's is far too long.
	promptsS *= share * float64(len(a.tickets)) / float64(2*ages) // in each step
	emptyS := a.profile.DecodeS(0)
	stepS := a.profile.DecodeS(share*float64(a.sequences)) + a.profile.ReadKVS(share*float64(a.kvTokens))
	return (stepS + promptsS - emptyS) / (a.home.PerTokenS() - emptyS)
}
