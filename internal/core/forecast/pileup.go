package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Two long prompts cannot share an instance and both be on time. So when several are to be read at once, each wakes an instance
// and holds it at full power. Their number is a Poisson count, and on all but the largest sites its mean is so small that its
// tail is far beyond a normal one's. A minute of past errors seldom has such a pile-up. See journal/long-prompts-together.md.

// AloneS is the expected time for which a prompt needs an instance to itself, if so many of its tokens are not cached.
// Any answer can wait for StallS, and none that has just begun can wait for FirstS.
func (p *Pool) AloneS(prefillTokens float64) float64 {
	readS := p.Profile.PrefillS(prefillTokens)
	return readS * numeric.Clamp((readS-p.StallS())/(p.FirstS-p.StallS()), 0, 1)
}

// LongPromptShare is the pool's long prompts with some moves, over those with none. Positions weigh a prompt by the square of its length.
func (p *Pool) LongPromptShare(moves Moves) float64 {
	if own := p.Present(nil).Positions; own > 0 {
		return p.Present(moves).Positions / own
	}
	return 1
}

// PileUpKW is what the most long prompts that a hold has to read at once would add to an allocation's power.
// The noise has the same prompts in it, so a margin is the greater of the two.
func (f *Forecaster) PileUpKW(a Allocation) (kw float64) {
	for id, p := range f.Pools {
		if len(p.Instances) == 0 {
			continue
		}
		usual := p.LongContexts + p.LongPromptShare(a.Moves)*p.LongPrompts
		extra := max(poissonMost(p.longPromptsAtMost(usual), HoldDeviations)-usual, 0)
		variance := p.prefillVariance(a.Moves)
		if a.Deepest { // only the deepest cut has no open instance with room for a long context
			variance = p.lanedVariance(a.Moves)
		}
		woken := numeric.Clamp(extra-p.burstRoomS(p.Present(a.Moves), variance), 0, float64(max(len(p.Instances)-a.Busy[id], 0)))
		kw = max(kw, (woken*p.WakeW()+extra*p.BusyGain*p.promptW(1))/1000, p.herdW(a)/1000)
	}
	return kw
}

// longPromptsAtMost is an upper confidence bound on a measured mean of long prompts, each of which lasts about FirstS.
// A small site sees so few that a lull halves the mean, and the next pile-up is no smaller for that.
func (p *Pool) longPromptsAtMost(measured float64) float64 {
	bound := func(mean float64) float64 {
		return measured + MomentDeviations*math.Sqrt(numeric.Ratio(max(mean, 0)*p.FirstS, p.LongWindowS))
	}
	// A lull understates the deviation too, so that is taken at a first bound. Iterating further would charge a site that has hardly any.
	return bound(bound(measured))
}

// poissonMost is the count that a Poisson one reaches as seldom as a normal one passes so many standard deviations.
// It runs smoothly between whole numbers, so that the offer has no steps.
func poissonMost(mean, deviations float64) float64 {
	const nearlyNormal = 100
	if mean > nearlyNormal { // Cornish and Fisher's expansion
		return mean + deviations*math.Sqrt(mean) + (deviations*deviations-1)/6 + 0.5
	}
	risk, chance, beyond := math.Erfc(deviations/math.Sqrt2)/2, math.Exp(-mean), -math.Expm1(-mean)
	if beyond <= risk {
		return 0
	}
	for count := 1.0; ; count++ {
		chance *= mean / count
		if beyond-chance <= risk {
			return count + math.Log(beyond/risk)/math.Log(beyond/(beyond-chance))
		}
		beyond -= chance
	}
}
