package forecast

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// packedPace is the share of the per-token target that the fewest instances run at.
	packedPace = 0.88
	// stallShare of a first token's time is the longest stall that an answer which has just begun can wait for.
	stallShare = 0.5
)

// PackedS is the time a token when work is packed as tightly as latency targets allow.
func (p *Pool) PackedS() float64 { return packedPace * p.PerTokenS }

// StallS is the longest prefill that an answer which has just begun can wait for.
func (p *Pool) StallS() float64 { return stallShare * p.FirstS }

// QuickTokens is the longest answer that a lightly loaded instance ends by a cut's deadline.
func (p *Pool) QuickTokens() float64 { return numeric.Ratio(DeadlineS-actS, p.Profile.DecodeS(2)) }

// RoomAt is a typical instance's room at a time a token.
func (p *Pool) RoomAt(tokenS float64) Room {
	return roomOf(&p.Typical, p.Slowdown, 1, tokenS, p.kvFill())
}

// RoomOf is one instance's.
func (p *Pool) RoomOf(i *Instance, tokenS float64) Room {
	return roomOf(&i.Hardware.Profile, p.SlowdownOf(i), i.Hardware.WorkRatio, tokenS, p.kvFill())
}

// SlowdownOf is an instance's step time over its profile's, or its pool's until it has been busy.
func (p *Pool) SlowdownOf(i *Instance) float64 { return cmp.Or(float64(i.Slowdown), p.Slowdown) }

// InstancesFor is how many typical instances carry a load within a time a token.
func (p *Pool) InstancesFor(l Load, tokenS float64) float64 {
	tokenS = p.PaceWithin(l, tokenS)
	return l.Needs(&p.Typical, tokenS).Over(p.RoomAt(tokenS))
}

// PaceWithin is the time a token of a load that is packed as tightly as tokenS allows. It is faster than that
// if the instances' KV memory or batch is full first, and a slower pace would then only seem to need more of them.
func (p *Pool) PaceWithin(l Load, tokenS float64) float64 {
	if l.Tokens <= 0 || l.KVReads <= 0 {
		return tokenS
	}
	room := p.RoomAt(tokenS)
	// A full instance takes this share of the whole load for each second of a step.
	held := min(room.KVTokens/l.KVReads, room.Running/l.Tokens)
	return min(tokenS, p.Slowdown*(p.Typical.DecodeS(0)+held*l.WorkS(&p.Typical)))
}

// WakeW is what a typical instance's first request costs.
func (p *Pool) WakeW() float64 {
	if len(p.Instances) == 0 {
		return 0
	}
	return p.BusyGain*p.Profile.DecodeW(1) - p.IdleGain*p.Profile.IdleW
}

// OpenW is what an instance would draw on average, if it took work in its present lane or, having none, in a light one.
func (p *Pool) OpenW(i *Instance) float64 {
	if i.Role == plan.Open || i.Role == plan.Heavy || i.Role == plan.Cohort || i.Role == plan.Batch {
		return p.PackedDraw * i.Hardware.AloneW
	}
	return p.LightDraw * i.Hardware.AloneW
}

// Uncapped counts the instances that every feed has power for.
func (p *Pool) Uncapped() int { return len(p.Instances) - p.Capped }

// CapLast moves the capped instances to the end, in the same order.
func (p *Pool) CapLast(capped func(*Instance) bool) {
	var last []*Instance
	first := p.Instances[:0]
	for _, i := range p.Instances {
		if capped(i) {
			last = append(last, i)
		} else {
			first = append(first, i)
		}
	}
	p.Capped = copy(p.Instances[len(first):], last)
}

// promptW is what a busy instance draws beyond its decoding, while prompts hold it up.
func (p *Pool) promptW(running float64) float64 {
	return max(p.Overlap, 1) * p.Profile.PromptW(running)
}

// WorkW is what a load draws on so many busy instances, beyond what each would with one request.
func (p *Pool) WorkW(l Load, busy, running float64) float64 {
	decodeW := p.Profile.DecodeW(numeric.Ratio(running, busy))
	prefillW := min(l.PrefillS(&p.Profile), busy) * p.promptW(numeric.Ratio(running, busy))
	return p.BusyGain * (busy*(decodeW-p.Profile.DecodeW(1)) + prefillW)
}

// LoadOf is the load of so many requests a second as a sampled one stands for.
func (p *Pool) LoadOf(job *Sampled) Load {
	prompt := float64(job.PromptTokens)
	prefill := float64(job.PrefillTokens)
	sequences := 1 + float64(job.ExtraSequences)
	tokens := sequences * float64(job.Answer.Tokens)
	return Load{
		Requests: 1, PrefillTokens: prefill, Positions: prefill * (prompt - prefill/2),
		StallTokens: max(prefill-p.StallS()/p.Typical.PrefillS(1), 0),
		Tokens:      tokens, KVReads: tokens * (prompt/sequences + float64(job.Answer.AgeTokens)),
	}.Times(float64(job.Weight))
}

// Present is the load of the answers that are running now, on the pool that the moves would give them.
func (p *Pool) Present(moves Moves) (total Load) {
	for _, f := range p.Flows {
		total.Add(&f.Arriving, p.Share(f, moves))
	}
	return total
}

// Coming is the load that new requests bring while their answers have had the time to make withinTokens.
func (p *Pool) Coming(moves Moves, withinTokens float64) (total Load) {
	for _, f := range p.Flows {
		if share := p.Share(f, moves); share > 0 {
			f.addComing(&total, withinTokens, share)
		}
	}
	return total
}

// SteadyLoad is the load that they bring in the end.
func (p *Pool) SteadyLoad(moves Moves) Load { return p.Coming(moves, math.Inf(1)) }

// Load is what the flow's new requests bring while their answers have had the time to make withinTokens.
func (f *Flow) Load(withinTokens float64) (load Load) {
	f.addComing(&load, withinTokens, 1)
	return load
}

// Steady is what they bring in the end.
func (f *Flow) Steady() Load { return f.Load(math.Inf(1)) }

// sequences is how many begin each second. PromptTokens is the sum of their prompts.
func (f *Flow) sequences() float64 { return f.Arriving.Requests + f.ExtraSequences }

func (f *Flow) addComing(total *Load, withinTokens, share float64) {
	load := f.Arriving
	load.Tokens = f.sequences() * min(f.Coming.Lived(withinTokens), f.Coming.MeanTokens)
	load.KVReads = load.Tokens * (numeric.Ratio(f.PromptTokens, f.sequences()) + min(f.Coming.MeanAgeTokens, withinTokens/2))
	total.Add(&load, share)
}

// AnswerS is how long the pool's running answers last, on lightly loaded instances.
func (p *Pool) AnswerS() float64 {
	var tokens, ages float64
	for _, f := range p.Flows {
		made := p.Share(f, nil) * f.sequences() * f.Coming.MeanTokens
		tokens, ages = tokens+made, ages+made*f.Coming.MeanAgeTokens
	}
	return 2 * numeric.Ratio(ages, tokens) * p.Profile.DecodeS(1)
}

// prefillVariance is that of the prefill tokens that the pool gets in one second.
func (p *Pool) prefillVariance(moves Moves) (variance float64) {
	for _, f := range p.Flows {
		variance += p.Share(f, moves) * f.PrefillVariance
	}
	return variance
}

// Burstiness is the standard deviation of a second's prefill over what it would be if requests came independently.
func (p *Pool) Burstiness() float64 {
	return math.Sqrt(numeric.Ratio(p.prefillVariance(nil), 2*p.Present(nil).Positions))
}

// rehomed is the prefill that conversations add when only so many instances stay awake, and their other homes close.
func (p *Pool) rehomed(moves Moves, awake float64) (load Load) {
	if p.Priced { // a context moves only if that costs less than staying
		return load
	}
	for _, f := range p.Flows {
		load.PrefillTokens += p.Share(f, moves) * (f.HomeTokens - f.TiedTokens)
	}
	return load.Times(numeric.Ratio(max(float64(p.Busy)-awake, 0), float64(p.Busy)))
}
