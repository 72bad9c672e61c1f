//go:build long

package audit

import (
	"bytes"
	"encoding/json"
	"slices"
)

// longestHoleS is the most that may lie between two samples of a meter that gives one a second.
const longestHoleS = 2.5

// checkEvidence compares each settlement record with the one before it, of the same command. One caller reads them all, in turn.
func (c *checker) checkEvidence() {
	latest := map[string]Call{}
	for _, call := range c.Calls {
		if call.Op == Record && call.succeeded() {
			c.checkKept(latest[call.Order.ID], call)
			latest[call.Order.ID] = call
		}
	}
	for id, call := range latest {
		c.checkHoles(id, call.Evidence.Samples)
	}
}

func (c *checker) checkKept(earlier, later Call) {
	for _, sample := range earlier.Evidence.Samples {
		c.Counts["samples read again"]++
		if !slices.Contains(later.Evidence.Samples, sample) {
			c.breach("evidence_lost", "%s had the sample %v at %.2f s, and not at %.2f s", later.Order.ID, sample, earlier.ToS, later.FromS)
			return
		}
	}
	for _, period := range earlier.Evidence.Periods {
		if !slices.ContainsFunc(later.Evidence.Periods, func(other json.RawMessage) bool { return bytes.Equal(other, period) }) {
			c.breach("evidence_lost", "%s had the period %s at %.2f s, and not at %.2f s", later.Order.ID, period, earlier.ToS, later.FromS)
			return
		}
	}
}

// checkHoles allows a hole only if two controllers failed around it, since a new leader fills in what it read itself.
func (c *checker) checkHoles(id string, samples []Sample) {
	for i := 1; i < len(samples); i++ {
		hole := Span{c.fromUnixS(float64(samples[i-1].UnixMS) / 1000), c.fromUnixS(float64(samples[i].UnixMS) / 1000)}
		if overS := hole.ToS - hole.FromS - longestHoleS; overS > 0 && len(c.faultsIn(hole, Controller)) < 2 {
			c.delay(hole, overS, "evidence_hole", "%s has no sample from %.2f to %.2f s; faults %v",
				id, hole.FromS, hole.ToS, faultNames(c.faultsIn(Span{hole.FromS - 30, hole.ToS + 30}, Controller)))
		}
	}
}
