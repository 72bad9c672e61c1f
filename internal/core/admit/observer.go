package admit

import "github.com/ebbgate/ebbgate/internal/core/model"

const (
	// sampleS is the least busy time behind one measurement of the slowdown.
	sampleS = 0.8
	// prefillMemoryS is the time over which the share of prompt work is averaged.
	prefillMemoryS = 1.0
	// A slower engine is believed at once, and a faster one gradually.
	slowerWeight, fasterWeight = 0.7, 0.3
	// An engine that seems far faster than its profile is serving prompts from
	// its cache, which the next prompt may miss.
	minSlowdown, maxSlowdown = 0.8, 20
)

// observer compares an engine's progress with its profile, and integrates the profile's power.
type observer struct {
	profile  *model.Profile
	slowdown float64

	atS, busyAtS      float64
	running, decoding int
	owedTokens        int
	// backlogS is the prompt work that the profile says is left, and prefillShare the recent share of time spent on it.
	backlogS, prefillShare float64
	// w and tokenShareS follow from running and decoding.
	w, tokenShareS float64

	busyS, modelS float64 // since the last measurement

	sinceS, joules, prefillS float64 // since the last report
}

func newObserver(profile *model.Profile) observer {
	return observer{profile: profile, slowdown: 1, w: profile.IdleW}
}

func (o *observer) advance(nowS float64) {
	elapsedS := max(nowS-o.atS, 0)
	if o.atS == 0 {
		elapsedS, o.sinceS = 0, nowS
	}
	o.atS = max(nowS, o.atS)
	o.joules += o.w * elapsedS
	o.prefillShare /= 1 + elapsedS/prefillMemoryS
	doneS := min(o.backlogS, elapsedS)
	o.backlogS -= doneS
	o.prefillShare += doneS / (prefillMemoryS + elapsedS)
	if o.running > 0 {
		o.busyS, o.busyAtS = o.busyS+elapsedS, o.atS
	}
}

func (o *observer) committed(nowS float64, t *Ticket) {
	o.advance(nowS)
	o.addRunning(int(t.sequences))
	o.owedTokens += t.prefillTokens()
	workS := o.slowdown * o.profile.PrefillS(float64(t.prefillTokens()))
	o.prefillS, o.backlogS = o.prefillS+workS, o.backlogS+workS
}

func (o *observer) prefilled(nowS float64, t *Ticket) {
	o.advance(nowS)
	o.addDecoding(int(t.sequences))
	o.owedTokens -= t.prefillTokens()
	o.modelS += o.prefillCreditS(nowS, t)
	o.capBacklog()
}

// prefillCreditS is the profile's time for a prompt, but no more than it can have
// taken. A cache hit must not pass for a fast engine: the next prompt may miss.
func (o *observer) prefillCreditS(nowS float64, t *Ticket) float64 {
	workS := o.profile.PrefillS(float64(t.prefillTokens()))
	if o.profile.NoPrefixCache {
		return workS
	}
	const leastSteps = 2 // the one under way, and one of its own
	return min(workS, max((nowS-t.offeredS)/o.slowdown-leastSteps*o.profile.DecodeS(float64(o.decoding)), 0))
}

// probablyDoneTokens gives the engine credit for the prompt work that it should have done
// by now, but not all of it: steps also decode, and only a first token proves progress.
func (o *observer) probablyDoneTokens() int {
	const trustedShare = 0.7
	backlogTokens := o.backlogS / (o.slowdown * o.profile.PrefillS(1))
	return int(trustedShare * max(0, float64(o.owedTokens)-backlogTokens))
}

// capBacklog allows for prompts that were dropped, or that came from the engine's cache.
func (o *observer) capBacklog() {
	o.backlogS = min(o.backlogS, o.slowdown*o.profile.PrefillS(float64(o.owedTokens)))
}

// decoded credits each token with its share of a step.
func (o *observer) decoded(tokens int) {
	o.modelS += float64(tokens) * o.tokenShareS
}

func (o *observer) addDecoding(sequences int) {
	o.decoding += sequences
	o.tokenShareS = o.profile.DecodeS(float64(o.decoding)) / float64(max(o.decoding, 1))
}

func (o *observer) addRunning(sequences int) {
	o.running += sequences
	if o.w = o.profile.IdleW; o.running > 0 {
		o.w = o.profile.DecodeW(float64(o.running))
	}
}

func (o *observer) left(nowS float64, t *Ticket) {
	o.advance(nowS)
	switch t.stage {
	case prefilling:
		o.addRunning(-int(t.sequences))
		o.owedTokens -= t.prefillTokens()
		o.busyS, o.modelS = 0, 0 // how much of its prompt was done is unknown
	case decoding:
		o.addRunning(-int(t.sequences))
		o.addDecoding(-int(t.sequences))
	case held, gone:
	}
	o.capBacklog()
}

// meanW returns the profile's mean power since the last call.
func (o *observer) meanW(nowS float64, foreignRequests int) float64 {
	o.advance(nowS)
	o.measure()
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
	prefillS := min(o.prefillS, spanS)
	o.prefillS -= prefillS
	if o.running == 0 {
		o.prefillS = 0
	}
	return (joules + prefillS*(o.profile.PrefillW-o.profile.DecodeW(running))) / spanS
}

// measure folds a sample into the slowdown, unless prompts of unknown progress would blur it.
func (o *observer) measure() {
	if o.busyS < sampleS {
		return
	}
	unknownS := o.profile.PrefillS(float64(o.owedTokens))
	if unknownS > 0.15*o.busyS {
		return
	}
	sample := min(max(o.busyS/(o.modelS+unknownS/2), minSlowdown), maxSlowdown)
	weight := fasterWeight
	if sample > 1.15*o.slowdown {
		weight = slowerWeight
	}
	o.slowdown += weight * (sample - o.slowdown)
	o.busyS, o.modelS = 0, -unknownS/2
}
