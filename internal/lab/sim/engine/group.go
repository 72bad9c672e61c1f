package engine

import "math"

// NewGroup returns idle engines that are the ranks of one group, and so run in lockstep. Each has its own requests,
// KV memory and prefix cache. A step takes as long as the slowest rank's, and while any rank has a request each draws
// as if it had at least one.
//
// Advancing, pausing, resuming or killing any rank does that to all. They all have the same planned run of steps, and so the
// same NextChangeS. An engine alone is a group of one.
func NewGroup(nowS float64, configs ...Config) []*Engine {
	ranks := make([]*Engine, len(configs))
	for i, config := range configs {
		ranks[i] = New(nowS, config)
		ranks[i].ranks = ranks
	}
	return ranks
}

// pace is what a rank's next steps would be if it ran alone.
type pace struct {
	// steps is how many are alike. The first takes stepS, of which prefillShare goes on prompts, and each growthS more than the last.
	steps                        int
	stepS, growthS, prefillShare float64
	idle                         bool
}

// lockstep is the pace of the slowest rank, for as long as that rank stays the slowest and no rank's batch changes.
func lockstep(ranks []*Engine) pace {
	slowest := ranks[0].pace
	for _, rank := range ranks[1:] {
		if own := rank.pace; own.stepS > slowest.stepS {
			slowest.stepS, slowest.growthS = own.stepS, own.growthS
		}
	}
	for _, rank := range ranks {
		own := &rank.pace
		slowest.steps, slowest.idle = min(slowest.steps, own.steps), slowest.idle && own.idle
		if own.growthS > slowest.growthS {
			behindSteps := math.Floor((slowest.stepS-own.stepS)/(own.growthS-slowest.growthS)) + 1
			slowest.steps = int(min(float64(slowest.steps), behindSteps))
		}
	}
	return slowest
}
