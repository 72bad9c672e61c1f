package admit

// An engine may work on a request and send nothing: it withholds a tool call until whole, hides
// reasoning, or prepares an image. So a silent request is presumed to advance with the
// engine's steps, and says nothing of the engine's speed. Whether the engine lives is for its gate to find out.

const (
	// A request is silent once it has had no token for quietS, and for quietSteps.
	quietS, quietSteps = 0.3, 12
	// A prompt is overdue after prefillPatience times its expected wait, and quietS.
	prefillPatience = 2
	// presumeS is how often the requests are looked over.
	presumeS = 0.1
	// A gate that has not looked for pausedS has itself stood still, perhaps with its engines. That too is silence, and not slowness.
	pausedS = 1.0
)

// MayWithhold says that a committed request can be silent with its prompt already read.
func (t *Ticket) MayWithhold() { t.outset.withholds = true }

func (a *Account) presume(nowS float64) {
	a.presumeRead(nowS)
	a.observer.advance(nowS)
	if nowS < a.presumedAtS+presumeS {
		return
	}
	unwatchedS := nowS - a.presumedAtS
	a.presumedAtS = nowS
	clocks := a.observer.clocks
	for _, t := range a.tickets {
		if unwatchedS > pausedS && nowS-max(t.lastS, t.proposedS) > pausedS {
			// It will not book its credit for the prompts that were read just before, though others have booked their time.
			t.spansPause, a.observer.busyS, a.observer.modelS = true, 0, 0
			t.prefilledByS += unwatchedS // its engine may have stood still too
		}
		switch {
		case t.stage == prefilling && nowS > t.prefilledByS && a.mayStillBeRead(nowS, t):
			t.doubtful = true
		case t.stage == prefilling && nowS > t.prefilledByS:
			a.beginDecoding(nowS, t)
			t.silent, t.lastS, t.seen.decodeS = true, nowS, clocks.decodeS
			// Its first token would have come by half that time.
			a.advanceTicket(t, 0, (nowS-t.StartS())/prefillPatience/a.observer.slowedStepS())
			t.seen.steps = clocks.steps
		case t.stage == decoding && (t.silent || nowS-t.lastS > quietS && clocks.steps-t.seen.steps > quietSteps):
			a.advanceTicket(t, 0, float64(t.unseenSteps)+clocks.steps-t.seen.steps)
			t.silent, t.seen.steps = true, clocks.steps
		}
	}
}

func (a *Account) advanceTicket(t *Ticket, tokens int, unseenSteps float64) {
	a.kvTokens -= t.kvTokens()
	t.tokens, t.unseenSteps = t.tokens+int32(tokens), float32(max(unseenSteps, 0))
	a.kvTokens += t.kvTokens()
}

// hear takes tokens that have arrived, and reports whether their timing is evidence about the engine.
func (a *Account) hear(nowS float64, t *Ticket, count int) (witness bool) {
	if t.sequences == 1 && !t.silent {
		t.tokens, a.kvTokens = t.tokens+int32(count), a.kvTokens+count
		t.wasSilent, a.flowingAtS = false, nowS
		a.unforeseen.decodedS += float64(count) * a.observer.stepS / float64(max(a.observer.decoding, 1))
		return true
	}
	// Of several choices some may have ended, so their tokens do not count the steps either.
	steps := float64(count) / float64(t.sequences)
	a.advanceTicket(t, count, float64(t.unseenSteps)+a.observer.clocks.steps-t.seen.steps-steps)
	// Tokens that account for their silence were only gathered. Silence after silence, while nothing else flows, is a slow engine.
	witness = t.sequences == 1 && (float64(t.unseenSteps) < steps || t.wasSilent && a.flowingAtS <= t.lastS)
	t.silent, t.wasSilent = false, t.silent
	return witness
}
