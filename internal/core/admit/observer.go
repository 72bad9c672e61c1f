package admit

import "github.com/ebbgate/ebbgate/internal/core/model"

const (
	// sampleS is the least busy time behind one measurement of the slowdown, and alarmS behind one of over alarmFactor times the last.
	sampleS, alarmS, alarmFactor = 0.8, 0.25, 1.5
	// Prompts of unknown progress may be at most blurShare of a measurement.
	blurShare = 0.1
	// prefillMemoryS is the time over which the share of prompt work is averaged.
	prefillMemoryS = 1.0
	// An engine that is slower by slowerFactor is believed at once, and any other gradually.
	slowerFactor, slowerWeight, fasterWeight = 1.15, 0.7, 0.3
	// An engine that seems far faster than its profile is serving prompts from
	// its cache, which the next prompt may miss.
	minSlowdown, maxSlowdown = 0.8, 20
	// An accelerator that has been idle for asleepS may have dropped its clock. An H100 is reported to take 0.15 s to wake from that,
	// so usualWakeS is allowed for even where the profile has no wake. One that it has is allowed wakeSlack times over.
	// A delay of under leastWakeS may as well be an error of the profile.
	asleepS, leastWakeS, usualWakeS, wakeSlack = 1.0, 0.1, 0.2, 4.0 / 3
)

// clocks run for each request alike. A request books its part of them when a token shows that it has advanced.
type clocks struct {
	// steps are those that the engine should have made, and profileSteps those that it would have at its profile's speed.
	steps, profileSteps float64
	// busyS is time, and creditS the profile's time for finished prompts, each divided among the running requests.
	busyS, creditS float64
	// decodeS is time divided among those that decode.
	decodeS float64
}

// observer compares an engine's progress with its profile, and integrates the profile's power.
type observer struct {
	profile  *model.Profile
	slowdown float64
	clocks   clocks

	atS, busyAtS      float64
	running, decoding int
	// The engine last got work after an idle spell at wokenS, which is 0 once that work has had a token. It was surely awake by awakeByS.
	// awakeS is the same until that token, and then the earliest that the token's delay bears out.
	wokenS, awakeByS, awakeS float64
	// owedS is the time for which unread prompts hold up the engine. In a group, coveredS more of their work should pass in that time.
	owedS, coveredS float64
	// backlogS is the prompt work that the profile says is left, and prefillShare the recent share of time spent on it.
	backlogS, prefillShare float64
	// w follows from running, and stepS from decoding and KV memory.
	w, stepS float64

	// busyS and modelS are booked since the last measurement, when blurS of prompts were owed.
	busyS, modelS, blurS float64
	// uncreditedS is the covered work that has been done in that time. If it was not covered after all, the engine only seems slow.
	uncreditedS float64
	// sample is the last measurement that was all of recent work, and confirmed the slowdown when one last bore it out.
	sample, sampledAtS, confirmed, confirmedAtS, measuredAtS float64
	needed                                                   neededPrefill
	// promptsS sums all prompt work ever committed.
	promptsS float64
	// loadingS is the time that loads from a tier should still take.
	loadingS float64
	// dueTokens sums the tokens that the engine should have made.
	dueTokens float64

	sinceS, joules, prefillS float64 // since the last report
}

func newObserver(profile *model.Profile) observer {
	return observer{profile: profile, slowdown: 1, w: profile.IdleW, stepS: profile.DecodeS(1)}
}

func (o *observer) mostWakeS() float64 { return max(usualWakeS, wakeSlack*o.profile.WakeMs/1000) }

func (o *observer) slowedStepS() float64 { return o.slowdown * o.stepS }

func (o *observer) advance(nowS float64) {
	if nowS <= o.atS {
		return
	}
	elapsedS := nowS - o.atS
	if o.atS == 0 {
		elapsedS, o.sinceS = 0, nowS
	}
	loadedS := min(o.loadingS, elapsedS)
	o.loadingS -= loadedS
	o.joules += o.w*elapsedS + loadWEach*float64(o.profile.Accelerators)*loadedS
	if o.running == 0 && o.busyAtS > 0 {
		o.joules += o.profile.LingerW * min(max(o.busyAtS+o.profile.LingerS-o.atS, 0), elapsedS)
	}
	o.atS = nowS
	o.backlogS, o.prefillShare = o.promptsAfter(elapsedS)
	if o.running > 0 {
		o.busyAtS = nowS
		o.clocks.busyS += elapsedS / float64(o.running)
		o.clocks.decodeS += elapsedS / float64(max(o.decoding, 1))
		steps := elapsedS / (o.slowedStepS() + o.slowdown*min(o.owedS+o.coveredS, o.profile.PrefillS(float64(o.profile.PrefillTokensPerStep))))
		o.clocks.steps += steps
		o.clocks.profileSteps += steps * o.slowdown
		o.dueTokens += steps * float64(o.decoding)
	}
}

func (o *observer) promptsAfter(elapsedS float64) (backlogS, prefillShare float64) {
	doneS := min(o.backlogS, elapsedS)
	return o.backlogS - doneS, (o.prefillShare*prefillMemoryS + doneS) / (prefillMemoryS + elapsedS)
}

// owe counts a prompt in if sign is 1, and out if it is -1.
func (o *observer) owe(t *Ticket, sign float64) {
	o.owedS, o.coveredS = o.owedS+sign*t.stallS(), o.coveredS+sign*float64(t.coveredS)
}

func (o *observer) committed(nowS float64, t *Ticket) {
	o.advance(nowS)
	if t.sitsOut() {
		o.loadingS += float64(t.reuse.load.usualS)
	} else {
		if o.running == 0 && nowS > o.busyAtS+asleepS {
			o.wokenS, o.awakeByS, o.awakeS = nowS, nowS+o.mostWakeS(), nowS+o.mostWakeS()
		}
		o.join(t)
	}
	o.owe(t, 1)
	o.promptsS += t.owed.s + float64(t.missS)
	o.backlogS += o.slowdown * t.stallS()
	t.seen = o.clocks
}

// join counts a request in the engine's steps and power. One whose context is being loaded joins at its first token.
func (o *observer) join(t *Ticket) {
	o.addRunning(int(t.sequences))
	o.prefillS += o.slowdown * float64(t.likelyS)
}

func (o *observer) prefilled(nowS float64, t *Ticket) {
	o.advance(nowS)
	if t.sitsOut() {
		o.join(t)
	}
	o.noteAwake(nowS, t)
	o.decoding += int(t.sequences)
	o.owe(t, -1)
	o.uncreditedS += float64(t.coveredS)
	o.clocks.creditS += o.prefillCreditS(nowS, t) / float64(o.running)
	// Prompts are prefilled in order, so the next can only just have begun.
	o.backlogS = max(o.backlogS, o.slowdown*(o.owedS-o.profile.PrefillS(float64(o.profile.PrefillTokensPerStep))))
	o.capBacklog()
}

// noteAwake takes a first token. The time that the engine took to wake is no part of its speed, and so is taken out of its busy time.
func (o *observer) noteAwake(nowS float64, t *Ticket) {
	if o.wokenS == 0 {
		return
	}
	// Only a delay that no prompt work can explain is a wake: the prompt may have missed the cache, and shared its last step with others.
	tokens, perStep := float64(t.promptTokens+t.resumedAt), float64(o.profile.PrefillTokensPerStep)
	workS := o.profile.PrefillSpanS(0, tokens) + min(o.owedS-t.stallS(), o.profile.PrefillS(perStep)) + (1+tokens/perStep)*o.stepS
	wakeS := min(nowS-max(o.wokenS, t.StartS())-o.slowdown*workS, o.mostWakeS())
	if wakeS < leastWakeS {
		wakeS = 0
	}
	o.clocks.busyS -= wakeS / float64(o.running)
	o.wokenS, o.awakeS = 0, o.wokenS+wakeS
}

// prefillCreditS is the profile's time for a prompt, but no more than it can have
// taken. A cache hit must not pass for a fast engine: the next prompt may miss.
func (o *observer) prefillCreditS(nowS float64, t *Ticket) float64 {
	workS := o.needed.share() * t.stallS()
	if o.profile.NoPrefixCache && !o.profile.EnginePicksRank {
		return workS
	}
	const leastSteps = 1 // its own
	// Without the slack, no prompt could ever show that the engine is faster than was thought, and errors would only add up.
	return min(workS, max(slowdownSlack*(nowS-t.StartS())/o.slowdown-leastSteps*o.stepS, 0))
}

// probablyDoneS gives the engine credit for the prompt work that it should have done
// by now, but not all of it: steps also decode, and only a first token proves progress.
func (o *observer) probablyDoneS() float64 {
	const trustedShare = 0.8
	return trustedShare * max(0, o.owedS-o.backlogS/o.slowdown)
}

// capBacklog allows for prompts that were dropped, or that came from the engine's cache.
func (o *observer) capBacklog() {
	o.owedS = max(o.owedS, 0)
	o.backlogS = min(o.backlogS, o.slowdown*o.owedS)
}

// book credits each token with its share of a step, against the request's share of the time since its last.
func (o *observer) book(t *Ticket, tokens int) {
	share := 1 / float64(o.decoding)
	if t.lastS > 0 && o.atS > t.lastS {
		share = (o.clocks.decodeS - t.seen.decodeS) / (o.atS - t.lastS)
	}
	busyS := o.clocks.busyS - t.seen.busyS
	modelS := o.clocks.creditS - t.seen.creditS + float64(tokens)*o.stepS*share
	o.busyS, o.modelS = o.busyS+busyS, o.modelS+modelS
	if t.lastS == 0 {
		return
	}
	t.overS = float32(busyS - o.slowdown*modelS)
	if t.lastS > t.firstS && o.atS-t.lastS > 2*o.slowedStepS() { // the reading before was on average half a step after its token
		t.overS += float32(share * o.slowedStepS() / 2)
	}
}

// finished takes back what a request's last tokens took beyond the expected: they may have lain unread, with the engine done.
func (o *observer) finished(t *Ticket) {
	if o.sampledAtS < t.lastS {
		o.busyS = max(o.busyS-max(float64(t.overS), 0), 0)
	}
}

func (o *observer) setStep(kvTokens int, skewS float64) {
	o.stepS = o.profile.DecodeS(float64(max(o.decoding, 1))) + o.profile.ReadKVS(float64(kvTokens)) + skewS
}

func (o *observer) addRunning(sequences int) {
	o.running += sequences
	o.w = o.profile.IdleW
	if o.running > 0 {
		o.w = o.profile.DecodeW(float64(o.running))
	}
}

func (o *observer) left(nowS float64, t *Ticket) {
	o.advance(nowS)
	switch t.stage {
	case prefilling:
		if !t.sitsOut() {
			o.addRunning(-int(t.sequences))
		}
		o.owe(t, -1)
		o.busyS, o.modelS = 0, 0 // how much of its prompt was done is unknown
	case decoding:
		o.addRunning(-int(t.sequences))
		o.decoding -= int(t.sequences)
	case reserved, gone:
	}
	o.capBacklog()
}

// meanW returns the profile's mean power since the last call.
func (o *observer) meanW(nowS float64, foreignRequests int) float64 {
	o.advance(nowS)
	spanS, joules := nowS-o.sinceS, o.joules
	o.sinceS, o.joules = nowS, 0
	running := float64(o.running + foreignRequests)
	switch {
	case running > 0 && (spanS <= 0 || foreignRequests > 0):
		return o.profile.DecodeW(running)
	case spanS <= 0:
		return o.profile.IdleW
	}
	if o.prefillS == 0 {
		return joules / spanS
	}
	prefillS := min(o.prefillS, spanS*float64(o.profile.RankCount()))
	o.prefillS -= prefillS
	if o.running == 0 {
		o.prefillS = 0
	}
	return (joules + prefillS*o.profile.PromptW(running)) / spanS
}

// addUnbooked adds to workS the credit for finished prompts that the requests at one stage have yet to book.
func (o *observer) addUnbooked(workS float64, tickets []*Ticket, at stage) float64 {
	for _, t := range tickets {
		if t.stage == at && t.sequences == 1 && !t.silent {
			workS += o.clocks.creditS - t.seen.creditS
		}
	}
	return workS
}

// measure folds a sample into the slowdown, unless prompts of unknown progress would blur it.
// So do finished ones, until the other requests' tokens have been read and have booked their part of the credit.
func (o *observer) measure(nowS float64, tickets []*Ticket) {
	o.advance(nowS)
	if o.busyS <= alarmS {
		return
	}
	owedS := o.addUnbooked(o.owedS+o.coveredS, tickets, decoding)
	alarming := o.busyS > alarmFactor*o.slowdown*(o.modelS+owedS+o.uncreditedS)
	if !alarming && o.busyS < sampleS || max(owedS, o.blurS) > blurShare*o.busyS {
		return
	}
	sample := min(max(o.busyS/(o.modelS+owedS/2), minSlowdown), maxSlowdown)
	slower := sample > slowerFactor*o.slowdown
	// Waiting prompts hold credit too. A measurement that can move an answer waits for their first tokens, which are near.
	if slower && o.addUnbooked(owedS, tickets, prefilling) > blurShare*o.busyS {
		return
	}
	recent := o.atS < o.measuredAtS+trustedS
	if recent {
		o.sample, o.sampledAtS = sample/(1+sample*o.uncreditedS/o.busyS), o.atS
	}
	o.measuredAtS = o.atS
	if slower {
		o.slowdown += slowerWeight * (sample - o.slowdown)
	} else {
		o.slowdown += fasterWeight * (sample - o.slowdown)
		o.confirmed = o.slowdown
		if recent { // work from before an idle spell says nothing of the engine now
			o.confirmedAtS = o.atS
		}
	}
	o.busyS, o.modelS, o.blurS, o.uncreditedS = 0, 0, owedS, 0
}
