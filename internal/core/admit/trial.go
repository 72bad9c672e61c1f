package admit

// Only work shows an engine's speed, so a request admitted while that is in doubt is on trial. If it
// shows the engine to have slowed, it leaves while another can still keep it on time. Any other leaves only if its first token is overdue.

const (
	// trustedS is how long a measurement that confirmed the slowdown is relied on.
	trustedS = 2.0
	// takeoverShare of a first token's fixed time is kept for finding another engine, beside its prefill.
	takeoverShare = 0.5
)

// outset is how things stood when a request was committed. Times of work are the profile's.
type outset struct {
	atS float64
	// aheadS is the prompt work up to and including its own. promptsS and unforeseenS are the running totals of such work.
	aheadS, promptsS, unforeseenS float64
	// decodedS is the running total of the steps that streams have shown.
	decodedS float64
	// takenTokens is the running total of the memory that the engine has taken.
	takenTokens float64
	// slowdown is the engine's. One past slowFrom is one that its admission did not allow for.
	slowdown, slowFrom float32
	trial              bool
	// withholds is set if its engine may keep its output back from the start.
	withholds bool
}

func (a *Account) noteOutset(nowS float64, t *Ticket) {
	o := &a.observer
	t.outset = outset{
		atS: nowS, aheadS: a.owed.s + float64(t.missS+t.fetchS), promptsS: o.promptsS, unforeseenS: a.unforeseen.totalS,
		takenTokens: a.unforeseen.takenTokens, decodedS: a.unforeseen.decodedS, slowdown: float32(o.slowdown),
		slowFrom: float32(min(alarmFactor*max(o.confirmed, 1), max(t.perTokenS/a.profile.DecodeS(1), alarmFactor))),
		trial:    o.running == int(t.sequences) || nowS > o.confirmedAtS+trustedS,
	}
}

// shown is the least slowdown that explains how far a request has got, if its engine also did so much unforeseen work.
//
// A wake is allowed for only if it leaves the engine at a healthy speed. An engine that is slow even then has no such excuse,
// since the allowance would use up the time in which its request can still leave.
func (a *Account) shown(nowS float64, t *Ticket, unforeseenS float64) float64 {
	aheadS := t.outset.aheadS + unforeseenS
	steps := float64(t.tokens+1) + aheadS/a.fullStepS()
	workS := aheadS + a.laterS(t) + (steps+1)*a.observer.stepS
	if t.handed && t.tokens > 0 { // the wait for its first token may have been all for its fetch
		return (nowS - t.firstS) / workS
	}
	healthy := slowerFactor * min(float64(t.outset.slowdown), alarmFactor)
	if ifWoken := (nowS - max(t.outset.atS, a.observer.awakeS)) / workS; ifWoken <= healthy {
		return ifWoken
	}
	return (nowS - t.outset.atS) / workS
}

// laterS is what later prompts can have added to a request's time: no more than a full prefill in each of its steps.
func (a *Account) laterS(t *Ticket) float64 {
	if t.loads() && t.tokens == 0 { // they pass it while it loads
		return a.observer.promptsS - t.outset.promptsS
	}
	return min(a.observer.promptsS-t.outset.promptsS, float64(t.tokens+1)*a.fullStepS())
}

func (a *Account) fullStepS() float64 {
	return a.profile.PrefillS(float64(a.profile.PrefillTokensPerStep))
}

// unforeseenSince is the most unforeseen work that the engine can have done since a request was committed.
func (a *Account) unforeseenSince(nowS float64, t *Ticket) float64 {
	return a.unforeseen.totalS - t.outset.unforeseenS + a.uncountedS(nowS, t)
}

// Lags reports whether a request is about to be late, and further behind than the work that was foreseen explains.
func (a *Account) Lags(nowS float64, t *Ticket) bool {
	if t.stage == reserved || t.stage == gone || t.tokens > 0 && !t.outset.trial || t.loads() {
		return false
	}
	takeoverS := 0.0
	if t.outset.trial {
		takeoverS = a.profile.PrefillSpanS(0, float64(t.promptTokens+t.resumedAt+t.tokens)) + takeoverShare*a.classes[t.flow.Class()].FirstS
	}
	if t.firstDueS+float64(t.tokens)*t.perTokenS-nowS > takeoverS {
		return false
	}
	return a.shown(nowS, t, 0) > float64(t.outset.slowFrom) || a.sampledSlow(t)
}

// sampledSlow reports whether the engine has been measured as too slow since a request was committed.
func (a *Account) sampledSlow(t *Ticket) bool {
	return a.observer.sampledAtS > t.outset.atS && a.observer.sample > float64(t.outset.slowFrom)
}

// TooSlowFor reports whether a request that Lags should go on elsewhere, because no unforeseen work can explain that.
// The caller must know that its engine hides no output.
func (a *Account) TooSlowFor(nowS float64, t *Ticket) bool {
	if a.foreign.requests > 0 {
		return false
	}
	if a.shown(nowS, t, a.unforeseenSince(nowS, t)) > float64(t.outset.slowFrom) {
		return true
	}
	for waiting := range a.unread {
		if waiting.stage == prefilling && waiting.outset.atS < a.observer.sampledAtS {
			return false
		}
	}
	return a.sampledSlow(t) && a.unforeseen.totalS-t.outset.unforeseenS < excessS
}

// Slowed takes the evidence of a request that is about to leave for that reason.
// One that may still be waiting for its fetch does well to leave, but says nothing of the engine.
func (a *Account) Slowed(nowS float64, t *Ticket) {
	if t.handed && t.tokens == 0 {
		return
	}
	o := &a.observer
	shown := min(a.shown(nowS, t, a.unforeseen.totalS-t.outset.unforeseenS), maxSlowdown)
	if shown > float64(t.outset.slowFrom) {
		o.slowdown = max(o.slowdown, shown)
		o.sample = shown
		o.sampledAtS = nowS
	}
}
