package admit

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// A prompt's length is a guess until its engine counts it, and an image or a cache miss can make it many times the guess.
// Such work must not make others late, and must not pass for a slow engine.

const (
	// surpriseTokens is how far past its estimate a doubtful prompt may be. It is the most that vision models commonly make of one image.
	surpriseTokens = 16384
	// Room is kept for a surprise only while doubtful prompts are rare: at most rareDoubts in about doubtMemoryS.
	// Where they are common, it would cost much of the instance, and the controller soon learns their sizes.
	rareDoubts, doubtMemoryS = 3, 30.0
	// Text has at most a token for each byte, which is densestFactor times its estimate.
	densestFactor = 4
	// excessS of unforeseen work is enough to spoil a measurement of the engine's speed.
	excessS = blurShare * sampleS
	// paceS is long enough for tokens that lay unread to be a small part of it.
	paceS = 1.0
)

// unforeseen keeps track of prompt work beyond what admission expected. Times of work are the profile's.
type unforeseen struct {
	// totalS sums what finished prompts may have needed beyond their estimates.
	totalS float64
	// readS is when a prompt last gave its first token, and readFromS the latest commit of such a prompt.
	readS, readFromS float64
	// At gaugeAtS the engine's own gauge showed gaugeTokens in KV memory. That is -1 if it has no such gauge.
	gaugeTokens, gaugeAtS float64
	// freedTokens sums the memory of the requests that have left, and takenTokens all that the engine had ever taken by gaugeAtS.
	freedTokens, takenTokens float64
	// decodedS sums the profile's time for the steps that streams have shown. It was decodedAtReadS at readS.
	decodedS, decodedAtReadS float64
	// doubts is a fading count, as of doubtedAtS, of the doubtful prompts admitted since one last proved past its bound.
	doubts, doubtedAtS float64
}

func (u *unforeseen) doubtsAt(nowS float64) float64 {
	return u.doubts * math.Exp((u.doubtedAtS-nowS)/doubtMemoryS)
}

// doubtful reports whether room should be kept for the prompt to be far longer than its estimate.
func (u *unforeseen) doubtful(nowS float64, proposal *Proposal) bool {
	if proposal.Recovery || !proposal.Media && !proposal.Expect.Profile.SizeUnsure() {
		return false
	}
	_, likely, most := proposal.Expect.Profile.PromptTokens(proposal.PromptTokens)
	mostDoubts := float64(rareDoubts)
	if proposal.Expect.Profile.Mean > estimate.DenseFactor { // its usual prompt is larger than any text, so surprises are not rare
		mostDoubts *= 2
	}
	return most-likely < surpriseTokens && u.doubtsAt(nowS) < mostDoubts
}

func (u *unforeseen) admit(nowS float64, t *Ticket) {
	if t.doubtful {
		u.doubts, u.doubtedAtS = u.doubtsAt(nowS)+1, nowS
	}
}

// withdraw is for a reservation that was never committed, as when its router had asked several gates. It must not make doubts seem common.
func (u *unforeseen) withdraw(t *Ticket) {
	if t.doubtful {
		u.doubts = max(u.doubts-1, 0)
	}
}

// surprises returns the work that the waiting prompts may need beyond their estimates, and the same for the candidate's.
func (a *Account) surprises(candidate *Ticket) (ahead, own prefill) {
	tokens := min(surpriseTokens, a.profile.ContextTokens)
	if candidate.started.Overflow && !candidate.recovery {
		tokens = min(tokens, a.densestInBurst(candidate))
	}
	if a.profile.Ranks > 1 { // a busy group never has that much slack, so each such prompt would wake a whole group
		tokens = min(tokens, a.densestDoubtful(candidate))
	}
	surprise := prefillOf(&a.profile, 0, tokens)
	for t := range a.unread {
		if t.doubtful {
			return surprise, own
		}
	}
	if candidate.doubtful {
		own = surprise
	}
	return ahead, own
}

// densestInBurst is the most that a waiting prompt can be, if the instance has only text from the candidate's sender.
// With room for an image kept, each request of a new sender's burst would wake an instance of its own.
func (a *Account) densestInBurst(candidate *Ticket) int {
	stranger := func(t *Ticket) bool { return t.media || !t.lineage.SameSender(candidate.lineage) }
	if candidate.media || slices.ContainsFunc(a.tickets, stranger) {
		return surpriseTokens
	}
	longest := candidate.estimatedTokens
	for t := range a.unread {
		longest = max(longest, t.estimatedTokens)
	}
	return densestFactor * int(longest)
}

// densestDoubtful is the most that any doubtful prompt can be, if none has media.
func (a *Account) densestDoubtful(candidate *Ticket) (tokens int) {
	note := func(t *Ticket) bool {
		if t.doubtful && t.media {
			tokens = max(tokens, surpriseTokens)
		} else if t.doubtful {
			tokens = max(tokens, densestFactor*int(t.estimatedTokens))
		}
		return true
	}
	note(candidate)
	a.unread(note)
	return tokens
}

// unread yields the requests that have had no first token, the latest first.
func (a *Account) unread(yield func(*Ticket) bool) {
	for at, left := len(a.tickets)-1, a.unprefilled; left > 0; at-- {
		t := a.tickets[at]
		if t.stage == decoding {
			continue
		}
		if !yield(t) {
			return
		}
		left--
	}
}

// mayStillBeRead reports whether an overdue prompt may simply be longer than its estimate.
// Engines read prompts in order, so one that was overtaken, takes no memory or leaves answers most of the time is waiting for something else.
func (a *Account) mayStillBeRead(nowS float64, t *Ticket) bool {
	longestTokens := a.profile.ContextTokens
	if a.unforeseen.gaugeTokens < 0 && t.outset.withholds && !t.media { // neither a gauge nor a token will end the doubt
		longestTokens = min(longestTokens, densestFactor*int(t.promptTokens+t.resumedAt))
	}
	longestS := a.profile.PrefillSpanS(0, float64(longestTokens))
	overtaken := a.unforeseen.readFromS > t.outset.atS
	waitedS := nowS - t.outset.atS
	gaugedIdle := a.uncountedS(nowS, t) < waitedS/2
	keepsPace := a.unforeseen.gaugeTokens < 0 && !t.media && waitedS > paceS &&
		float64(t.outset.slowdown)*(a.unforeseen.decodedS-t.outset.decodedS) > waitedS/2
	return !overtaken && !gaugedIdle && !keepsPace && nowS < t.prefilledByS+longestS
}

// Overtake records that the engine has read a prompt that was sent at sentS, and has no ticket.
func (a *Account) Overtake(sentS float64) {
	a.unforeseen.readFromS = max(a.unforeseen.readFromS, sentS)
}

// noteRead takes a prompt's first token. If the prompt proved long, the engine was not as slow as it has seemed meanwhile.
func (a *Account) noteRead(nowS float64, t *Ticket) {
	u, o := &a.unforeseen, &a.observer
	countedS := t.owed.s + float64(t.missS)
	if t.counted {
		countedS = a.profile.PrefillSpanS(0, float64(t.promptTokens+t.resumedAt))
	}
	mostS := nowS - t.outset.atS
	if !t.media && (t.counted || !t.doubtful) { // no count covers the encoding of an image
		mostS = min(mostS, countedS)
	}
	u.totalS += max(mostS-t.owed.s, 0)

	// Its last step may have read the prompts behind it too. That is no sign of a miss.
	sharedS := numeric.Clamp(o.owedS-float64(t.likelyS), 0, a.profile.PrefillS(float64(a.profile.PrefillTokensPerStep)))
	tookS := nowS - max(t.outset.atS, u.readS) - 2*o.slowedStepS() - sharedS
	if min(tookS, countedS)-float64(t.likelyS) > excessS {
		o.slowdown, o.sample = min(o.slowdown, float64(t.outset.slowdown)), 0
		o.busyS, o.modelS = 0, 0
		t.seen = o.clocks
	}
	u.readS, u.readFromS, u.decodedAtReadS = nowS, max(u.readFromS, t.outset.atS), u.decodedS
}

// SetKVGauge records the share of KV memory that the engine's own gauge showed at atS. known is false if it has no gauge that is current.
func (a *Account) SetKVGauge(atS, kvShare float64, known bool) {
	u := &a.unforeseen
	u.gaugeTokens, u.gaugeAtS = -1, atS
	if known {
		u.gaugeTokens = kvShare * float64(a.profile.KVTokens)
		if a.profile.EnginePicksRank { // that is one rank's memory, and each of the others may hold as much
			u.gaugeTokens *= float64(a.profile.Ranks)
		}
		u.takenTokens = max(u.takenTokens, u.gaugeTokens+u.freedTokens)
	}
}

// GaugedPromptS is the time needed to read what the engine holds in KV memory beside its answers.
func (a *Account) GaugedPromptS() float64 {
	tokens := a.unforeseen.gaugeTokens - float64(a.kvTokens)
	for t := range a.unread {
		tokens += float64(t.kvTokens())
	}
	return a.observer.slowdown * a.profile.PrefillSpanS(0, max(tokens, 0))
}

// uncountedS is the most unforeseen work that the engine can have done, during a request, on prompts that it has yet to count.
// It could be all the time since the first of them came, unless the engine's memory shows that it has read less.
func (a *Account) uncountedS(nowS float64, during *Ticket) float64 {
	u := &a.unforeseen
	// A full engine evicts requests and reads them again, in the same memory.
	gauged := u.gaugeTokens >= 0 && u.gaugeTokens < newWorkShare*float64(a.profile.KVTokens)
	waitedS, takenBefore := 0.0, during.outset.takenTokens
	for t := range a.unread {
		if t.stage == prefilling {
			waitedS, takenBefore = nowS-t.outset.atS, min(takenBefore, t.outset.takenTokens)
			gauged = gauged && !t.media
		}
	}
	if !gauged {
		return waitedS
	}
	// A gauge is set at the end of a step, so it misses the step in progress.
	readTokens := min(u.gaugeTokens, u.takenTokens-takenBefore) + float64(a.profile.PrefillTokensPerStep)
	beyondS := a.profile.PrefillSpanS(0, readTokens) - during.outset.aheadS - a.laterS(during)
	return min(waitedS, max(beyondS+nowS-u.gaugeAtS, 0))
}
