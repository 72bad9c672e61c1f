package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Workers describes a pool's prefill workers. They are not among its Instances. It is zero for a pool with none.
type Workers struct {
	// TokensPerS is how many prompt tokens those at work could read. CappedTokensPerS is the part of that which feeds' ceilings keep out of use.
	TokensPerS, CappedTokensPerS float64
	// NowW is what they draw beyond idle, and TokenJ what they have lately drawn for each prefill token of the pool's requests.
	NowW, TokenJ float64
}

// HasWorkers reports whether any prefill worker is at work for the pool.
func (p *Pool) HasWorkers() bool { return p.Workers.TokensPerS > 0 }

// workersTokens is how many prefill tokens come each second. Workers also read the prompts of canaries.
func (p *Pool) workersTokens(moves Moves) float64 {
	return numeric.Ratio(p.Present(moves).PrefillTokens, 1-p.CanaryShare)
}

// workersW is what the workers draw beyond idle under an allocation. They follow it within any horizon.
func (p *Pool) workersW(a Allocation) float64 {
	if !p.HasWorkers() {
		return 0
	}
	return p.Workers.TokenJ * p.workersTokens(a.Moves) * (1 + a.Growth)
}

// workersBurstW is the standard deviation of their power, as prompts come unevenly.
func (p *Pool) workersBurstW(moves Moves) float64 {
	if p.Workers.TokenJ == 0 { // most pools have none, and need not sum their flows
		return 0
	}
	return p.Workers.TokenJ * math.Sqrt(p.prefillVariance(moves))
}

// WorkersUse is the share of its workers' time that the pool's prompts take in a busy second.
func (p *Pool) WorkersUse(moves Moves) float64 {
	return numeric.Ratio(p.workersTokens(moves)+burstDeviations*math.Sqrt(p.prefillVariance(moves)), p.Workers.TokensPerS)
}
