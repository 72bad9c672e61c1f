package forecast

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

const (
	// mostEntries bounds a drain's size.
	mostEntries = 1024
	// In a pool of over mostForecast instances, each that is forecast stands for its neighbours in rank, which are much alike.
	mostForecast = 4096
	// mostSampled answers of an instance are forecast.
	mostSampled = 24
	// lastShare is the mean share of its instance's answers that the last one to end runs beside.
	lastShare = 0.4
)

// remains is what is left of the present work of some instances at a horizon, if they take no more. All are expected values.
type remains struct {
	// busy counts the instances with any answer, and answers the answers, which add addedS to their steps and hold kvTokens.
	busy, answers, addedS, kvTokens float64
	// watts is their power, and wakeW what a first request would add to those that are empty.
	watts, wakeW float64
	// lingerW is the part of watts that emptied ones draw over idle, and variance that of watts.
	lingerW, variance float64
	// room is that of the instances when packed and empty.
	room Room
}

// setSum makes r the sum of base and a share of other. It copies no whole struct, which would be most of a drain's time.
func (r *remains) setSum(base, other *remains, share float64) {
	r.busy = base.busy + share*other.busy
	r.answers = base.answers + share*other.answers
	r.addedS = base.addedS + share*other.addedS
	r.kvTokens = base.kvTokens + share*other.kvTokens
	r.watts = base.watts + share*other.watts
	r.wakeW = base.wakeW + share*other.wakeW
	r.lingerW = base.lingerW + share*other.lingerW
	r.variance = base.variance + share*other.variance
	r.room = base.room.Plus(other.room.Times(share))
}

// drain has the remains of a pool's first n instances, for any n.
type drain struct {
	horizonS float64
	first    []remains
	// stride is how many instances lie between entries, since a large pool needs no finer.
	stride, count int
}

func (d *drain) of(n int) (r remains) {
	n = min(n, d.count)
	at := n / d.stride
	if n == at*d.stride {
		return d.first[at]
	}
	share := float64(n-at*d.stride) / float64(min(d.stride, d.count-at*d.stride))
	r.setSum(&r, &d.first[at], 1-share)
	r.setSum(&r, &d.first[at+1], share)
	return r
}

// drain remakes drains from a pool's present work, each at its own horizon.
func (f *Forecaster) drain(p *Pool, drains []drain) {
	count := len(p.Instances)
	skip := count/mostForecast + 1
	stride := skip * (count/skip/mostEntries + 1)
	for at := range drains {
		d := &drains[at]
		entries := (count+stride-1)/stride + 1
		d.stride, d.count, d.first = stride, count, slices.Grow(d.first[:0], entries)[:entries]
		d.first[0] = remains{}
	}
	var left remains
	var present work
	for from := 0; from < count; from += skip {
		to := min(from+skip, count)
		i := p.Instances[(from+to)/2]
		f.gather(p, i, &present)
		left.room = p.RoomOf(i, p.PackedS())
		// An entry starts from the one before it.
		entry, before := from/stride+1, (from+stride-1)/stride
		for at := range drains {
			d := &drains[at]
			f.remains(p, i, &present, d.horizonS, &left)
			d.first[entry].setSum(&d.first[before], &left, float64(to-from))
		}
	}
}

// work is what one instance must finish before it is empty.
type work struct {
	// sample has all its answers, or some that each stand for weight.
	sample [mostSampled]running
	count  int
	weight float64
	// addedS is what they add to a step now, and tokensPerS their pace while the instance empties.
	addedS, tokensPerS float64
}

type running struct {
	lengths *lengths.Survival
	// reached is the share of its flow's answers that get as far as its tokens.
	tokens, reached, lengthened float64
}

// gather fills in an instance's work.
func (e *Estimate) gather(p *Pool, i *Instance, w *work) {
	w.count = 0
	if len(i.Answers) == 0 {
		return
	}
	count := float64(len(i.Answers))
	w.weight = max(count/mostSampled, 1)
	for at := w.weight / 2; at < count; at += w.weight {
		answer := i.Answers[int(at)]
		if id := answer.Flow(); int(id) < len(e.Flows) && e.Flows[id] != nil {
			flow, tokens := e.Flows[id], float64(answer.Tokens())
			w.sample[w.count] = running{flow.Running, tokens, flow.Running.Beyond(tokens), flow.LengthenedShare}
			w.count++
		}
	}
	profile, slowdown := &i.Hardware.Profile, p.SlowdownOf(i)
	w.addedS = slowdown * (profile.DecodeS(count) - profile.DecodeS(0) + profile.ReadKVS(float64(i.KVTokens)))
	w.tokensPerS = 1 / (slowdown*profile.DecodeS(0) + max(lastShare, 1/count)*w.addedS)
}

// outlast returns the chance that any answer outlasts a horizon, and how many do.
func (w *work) outlast(horizonS float64) (busy, answers float64) {
	if w.count == 0 {
		return 0, 0
	}
	moreTokens := max(horizonS, 0) * w.tokensPerS
	lengthenedRun := DeadlineS / max(horizonS, DeadlineS)
	empty := 1.0
	for at := range w.count {
		r := &w.sample[at]
		runs := numeric.Ratio(r.lengths.Beyond(r.tokens+moreTokens), r.reached)
		if least := r.lengthened * lengthenedRun; least > runs { // quicker than max, which orders NaNs and zeros
			runs = least
		}
		empty *= 1 - runs
		answers += runs
	}
	if w.weight > 1 {
		empty = math.Pow(empty, w.weight)
	}
	return 1 - empty, answers * w.weight
}

// Outlasts is the chance that an instance is still busy at a horizon, if it takes no more work.
func (e *Estimate) Outlasts(p *Pool, i *Instance, horizonS float64) float64 {
	var w work
	e.gather(p, i, &w)
	busy, _ := w.outlast(horizonS)
	return busy
}

// Stays is that chance at a cut's deadline, and at the end of its shortest hold.
func (f *Forecaster) Stays(p *Pool, i *Instance) (atDeadline, afterHold float64) {
	f.gather(p, i, &f.work)
	atDeadline, _ = f.work.outlast(DeadlineS)
	afterHold, _ = f.work.outlast(HeldForS)
	return atDeadline, afterHold
}

// remains fills in all of r but its room.
func (f *Forecaster) remains(p *Pool, i *Instance, w *work, horizonS float64, r *remains) {
	*r = remains{room: r.room}
	profile := &i.Hardware.Profile
	idleW := p.IdleGain * profile.IdleW
	wakeW := p.BusyGain*i.Hardware.AloneW - idleW
	if i.Running() == 0 {
		r.watts = p.IdleGain * profile.EmptiedW(f.NowS-i.ChangedAtS+horizonS)
		r.wakeW, r.lingerW = wakeW, r.watts-idleW
		return
	}
	if p.HasContexts {
		horizonS -= float64(i.ReadingS)
	}
	r.busy, r.answers = w.outlast(horizonS)
	if i.Foreign > 0 {
		r.busy, r.answers = 1, r.answers+float64(i.Foreign)
	}
	if profile.LingerS > 0 {
		earlier, _ := w.outlast(horizonS - profile.LingerS)
		r.lingerW = p.IdleGain * profile.LingerW * max(earlier-r.busy, 0)
	}
	left := r.answers / float64(i.Running())
	r.addedS, r.kvTokens = left*w.addedS, left*float64(i.KVTokens)
	r.watts = idleW + r.lingerW + r.busy*(p.BusyGain*profile.DecodeW(numeric.Ratio(r.answers, r.busy))-idleW)
	r.wakeW = (1 - r.busy) * wakeW
	r.variance = r.busy * (1 - r.busy) * wakeW * wakeW
}
