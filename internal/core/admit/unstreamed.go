package admit

import (
	"math"
	"slices"
)

// An engine shows nothing of a request that is not streamed until its reply. The account follows such a request by the
// profile: its prompt is read in its turn, and it then gains a token at each step. An engine's own count of its tokens,
// or of each answer's, corrects that at each scrape, and shows the engine's speed. On an engine with neither, the time that a reply
// took shows the speed. The reply gives the request's length, and says whether it was late.

// witnessTokens are enough for the time of a reply to be mostly steps, and not the work of the engine's server.
const witnessTokens = 32

// Unstreamed says that a request which has just been committed will give all its tokens at once, at its end.
func (a *Account) Unstreamed(nowS float64, t *Ticket) {
	t.unstreamed, t.speedUnknown = true, a.speedUnknown(nowS)
	t.MayWithhold()
	if t.doubtful || t.media { // the profile does not say how long its prompt takes, so it is treated as any silent request
		return
	}
	o := &a.observer
	readS := o.backlogS + o.slowdown*(t.owed.s-float64(t.likelyS)+float64(t.riskS))
	t.prefilledByS = nowS + float64(t.fetchS) + readS + (1+readS/o.slowdown/a.fullStepS())*o.slowedStepS()
	if n := len(a.unstreamed); n > 0 {
		t.prefilledByS = max(t.prefilledByS, a.unstreamed[n-1].prefilledByS)
	}
	a.unstreamed = append(a.unstreamed, t)
}

// Decodes reports whether the request's prompt has been read, or is presumed to have been.
func (t *Ticket) Decodes() bool { return t.stage == decoding }

// presumeRead takes the prompts that are due by nowS to have been read. It must come before the observer is advanced
// to nowS, since steps are counted as slower for as long as a prompt is owed.
func (a *Account) presumeRead(nowS float64) {
	for len(a.unstreamed) > 0 && a.unstreamed[0].prefilledByS <= nowS {
		t := a.unstreamed[0]
		a.unstreamed = a.unstreamed[1:]
		if t.stage == prefilling {
			a.presumeFirstToken(t.prefilledByS, t)
		}
	}
}

func (a *Account) presumeFirstToken(atS float64, t *Ticket) {
	a.beginDecoding(atS, t)
	t.silent, t.firstS, t.lastS = true, atS, atS
	t.firstStep, t.seen.decodeS, t.seen.profileSteps = a.observer.clocks.steps, a.observer.clocks.decodeS, a.observer.clocks.profileSteps
	a.advanceTicket(t, 0, 1)
}

// speedUnknown reports whether only replies can show the engine's speed, and they have not lately borne it out.
// They come long after the admissions that they should have stopped, so meanwhile the engine is given only what a slow one could serve.
func (a *Account) speedUnknown(nowS float64) bool {
	const borneOutS = 30 // replies make a measurement every few seconds, and not each bears it out
	return !a.count.given && nowS > a.observer.confirmedAtS+borneOutS
}

// plannedSlowdown is the slowdown that admission allows for.
func (a *Account) plannedSlowdown(nowS float64) float64 {
	if a.speedUnknown(nowS) && a.followsUnstreamed() {
		return max(a.observer.slowdown, alarmFactor)
	}
	return a.observer.slowdown
}

func (a *Account) followsUnstreamed() bool {
	return slices.ContainsFunc(a.tickets, func(t *Ticket) bool { return t.unstreamed })
}

// engineCount is the engine's count of the tokens that it has made, and how the observer stood when that was read.
type engineCount struct {
	tokens         int
	atS, dueTokens float64
	clocks         clocks
	// usedS is when a count last corrected the account.
	usedS float64
	// given is set once the engine has given any count of all its tokens.
	given bool
	// advanced sums what each answer has gained, on an engine that shows only that.
	advanced int
}

// RestartCount says that the engine's count so far cannot be compared with what was due. The next count only begins a new span.
func (a *Account) RestartCount() { a.count.atS = math.Inf(-1) }

// Advanced takes the tokens that each running answer has gained since the last scrape. 0 says that the engine does not show it.
func (a *Account) Advanced(nowS float64, tokens int) {
	if tokens == 0 { // the next gain counts from now
		a.RestartCount()
	}
	a.count.advanced += tokens
	a.correctUnstreamed(nowS, a.count.advanced, true)
}

// Generated takes the engine's running count of all its tokens.
func (a *Account) Generated(nowS float64, tokens int) {
	a.count.given = true
	a.correctUnstreamed(nowS, tokens, false)
}

// correctUnstreamed sets the presumed steps right by a running count, of all tokens or of each answer's.
func (a *Account) correctUnstreamed(nowS float64, tokens int, ofEach bool) {
	const leastS, mostS = 0.5, 3.0 // a step is little of the first, and the second spans a failed scrape
	o, last := &a.observer, a.count
	if nowS < last.atS+leastS || !a.followsUnstreamed() {
		return
	}
	a.presume(nowS)
	a.count.tokens, a.count.atS, a.count.dueTokens, a.count.clocks = tokens, nowS, o.dueTokens, o.clocks
	made, due := float64(tokens-last.tokens), o.dueTokens-last.dueTokens
	// The count would also have others' tokens, and lack those of a choice that has ended.
	blurred := a.foreign.requests > 0 || a.sequences > len(a.tickets)
	if blurred || nowS > last.atS+mostS || made < 0 || due < witnessTokens {
		return
	}
	a.count.usedS = nowS
	if ofEach {
		due = o.clocks.steps - last.clocks.steps
	}
	pace := min(made/due, o.slowdown/minSlowdown)
	for _, t := range a.tickets {
		if !t.unstreamed || t.stage != decoding {
			continue
		}
		steps := o.clocks.steps - max(last.clocks.steps, t.firstStep)
		a.advanceTicket(t, 0, float64(t.unseenSteps)+(pace-1)*steps)
		t.countedSteps = min(t.countedSteps+float32(pace*steps), t.unseenSteps)
		if pace > 0 { // an engine that has stopped is not slow
			busyS := o.clocks.busyS - max(last.clocks.busyS, t.seen.busyS)
			o.busyS, o.modelS = o.busyS+busyS, o.modelS+busyS*pace/o.slowdown
		}
	}
}

// replied takes all the tokens of a request that was not streamed.
func (a *Account) replied(nowS float64, t *Ticket, count int) {
	o := &a.observer
	if t.stage == prefilling { // it was quicker than the profile, or its prompt was in doubt
		a.presumeFirstToken(max(nowS-float64(count/int(t.sequences))*o.slowedStepS(), t.outset.atS), t)
	} else if count >= witnessTokens && t.sequences == 1 && t.firstS > 0 && !t.spansPause && a.count.usedS < t.firstS {
		// The batch has changed since its first token, so the present step's time would not do.
		busyS := o.clocks.busyS - t.seen.busyS
		o.busyS, o.modelS = o.busyS+busyS, o.modelS+busyS*float64(count)/(1+o.clocks.profileSteps-t.seen.profileSteps)
	}
	if t.firstS == 0 {
		t.firstS = t.lastS
	}
	a.advanceTicket(t, count, 0)
	t.unstreamed, t.silent, t.overS, t.countedSteps = false, false, 0, 0
	t.lastS, t.seen = nowS, o.clocks
	t.late = nowS > t.firstDueS+float64(t.tokens/t.sequences)*t.perTokenS
}
