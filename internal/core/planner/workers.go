package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// A prefill worker empties within a second, so it has no drain to forecast and needs no lanes. Its power follows its pool's prompts.
// The estimator keeps workers with the unlisted instances, whose power counts but whose work is no traffic of its own.

const (
	// workersS is how long a pool remembers what its workers draw for a token, and how many tokens they take.
	workersS = 10.0
	// Until priorTokens have been seen, decoders are taken to read leastOwnShare of the prompts themselves.
	priorTokens, leastOwnShare = 1000, 0.005
	// In a pool that is saving power, a busy second's prompts take workerFill of the open workers' time.
	workerFill = 0.85
)

// workers is the estimator's record of one pool's prefill workers.
type workers struct {
	// all are in scattered order, and usable are those that may take work.
	all, usable []*instance
	// Of so many prefill tokens of the pool's requests, they have read handedTokens, and drawn joules beyond idle. All three fade.
	tokens, handedTokens, joules float64
}

// findWorkers gives each pool its workers in a new roster.
func (e *estimator) findWorkers() {
	for _, p := range e.pools {
		p.workers.all = nil
	}
	for _, i := range e.poolNamed(unlisted).all {
		if i.serves != nil {
			i.serves.workers.all = append(i.serves.workers.all, i)
		}
	}
}

// servedBy returns the pool for which an instance only reads prompts, or nil.
func (e *estimator) servedBy(spec *plan.Instance) *pool {
	if served := e.poolNamed(spec.Pool.Served()); spec.Pool.Prefills() && served.name != unlisted {
		return served
	}
	return nil
}

// learn takes a decoder's report.
func (w *workers) learn(state *report.Instance) {
	if len(w.all) == 0 {
		return
	}
	w.handedTokens += float64(state.HandedTokens)
	for at := range state.Started {
		started := &state.Started[at]
		w.tokens += float64(started.PromptTokens - min(started.CachedTokens, started.PromptTokens))
	}
}

// ownShare is how much of its prompts' work a pool's decoders do themselves.
func (w *workers) ownShare() float64 {
	if len(w.usable) == 0 {
		return 1
	}
	return max((w.tokens-w.handedTokens)/(w.tokens+priorTokens), leastOwnShare)
}

// describeWorkers gives the forecast what the pool's workers draw.
func (p *pool) describeWorkers(nowS, elapsedS float64) {
	w := &p.workers
	w.usable, p.Workers = w.usable[:0], forecast.Workers{}
	for _, i := range w.all {
		profile := &i.Hardware.Profile
		if !i.silent {
			p.Workers.NowW += i.pool.watts(nowS, i) - i.pool.gains.BusyGain*profile.IdleW
		}
		if i.Role != plan.Out && i.Role != plan.Barred {
			w.usable = append(w.usable, i)
			fullTokens := float64(profile.PrefillTokensPerStep)
			tokensPerS := fullTokens / (profile.PrefillS(fullTokens) + profile.DecodeS(1)) / i.pool.SlowdownOf(&i.Instance)
			p.Workers.TokensPerS += tokensPerS
			p.Workers.CappedTokensPerS += boolShare(i.Role == plan.Capped) * tokensPerS
		}
	}
	w.joules += p.Workers.NowW * elapsedS
	p.Workers.TokenJ = w.joules / (w.tokens + priorTokens)
	keep := numeric.Fade(elapsedS, workersS)
	w.tokens, w.handedTokens, w.joules = keep*w.tokens, keep*w.handedTokens, keep*w.joules
}

// workerGroup has the pool's workers. A worker's step takes as long for one short prompt as for several,
// so a pool that is saving power wants only as many as its prompts need.
func (p *pool) workerGroup(moves forecast.Moves, saving bool) sideGroup {
	wanted := float64(len(p.workers.usable))
	if saving && wanted > 0 {
		wanted = min(math.Ceil(wanted*p.WorkersUse(moves)/workerFill)+1, wanted)
	}
	return sideGroup{p, p.workers.usable, int(wanted)}
}
