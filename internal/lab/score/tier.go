package score

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// onTierOf lists the faults of the cache tier that a run could feel: any of a shared tier's, or else those of its own machine's part.
func (f *faults) onTierOf(run *engineRun) []int {
	return slices.DeleteFunc(slices.Clone(f.onTier), func(index int) bool {
		span := &f.fired[index]
		return span.Site != run.Site || span.tierUsers != nil && !slices.Contains(span.tierUsers, run.Instance)
	})
}

// onLoadOf is onTierOf for a run that may have been waiting for its context when they struck. Any other does not use the tier.
// again is set if it is not the request's first.
func (f *faults) onLoadOf(r *record.Request, run *engineRun, again bool) []int {
	inMemory := 2*(run.cachedTokens-run.loadedTokens) > run.promptTokens
	if run.loadedTokens == 0 && (inMemory || !r.Turn && !again) {
		return nil
	}
	return slices.DeleteFunc(f.onTierOf(run), func(index int) bool {
		return !again && r.Tokens > 0 && r.SentS+r.FirstS < f.fired[index].AtS-faultStampS
	})
}

// slowLoad reports whether a run may have been given up because its load was slow: its tier had been slowed, and it made no token.
// A tier that has gone fails a load at once, and so explains no second run.
func (f *faults) slowLoad(run, next *engineRun) bool {
	return next.promptTokens == run.promptTokens && slices.ContainsFunc(f.onTierOf(run), func(index int) bool {
		return f.fired[index].is(scenario.SlowTier) && f.fired[index].overlaps(run.startS, next.startS)
	})
}

// comingBackS is the least time in which an idle instance could have had the context of a failed run, and made its next token.
//
// The logs do not say what the tier held, so it counts only on what they prove. The next run had whatever it did not read. And if the
// failed run had made a token and its machine's memory outlived the fault, that memory had the run's prompt.
func (m *moves) comingBackS(failed, next *engineRun, failure *FaultSpan) float64 {
	engine, tier := &m.run.Physics[next.Pool], m.run.Tier
	leastS := readingS(engine, 0, next.promptTokens)
	if tier == nil {
		return leastS
	}
	slowdown, lost := m.tierStateFor(failed, next)
	consider := func(tokens int, overLink bool) {
		loadS := tier.HostS(next.Pool, tokens)
		if overLink {
			loadS += tier.LinkS(next.Pool, tokens)
		}
		leastS = min(leastS, slowdown*loadS+readingS(engine, tokens, next.promptTokens))
	}
	consider(next.cachedTokens, tier.Shared)
	if failure.sparesTier && !lost && failed.Site == "" && next.promptTokens > failed.promptTokens {
		if neighbour := m.hasHealthyNeighbour(failed.Instance, next.startS); neighbour || tier.Shared {
			consider(failed.promptTokens, !neighbour)
		}
	}
	return leastS
}

// tierStateFor says how slow the tier was around a move, and whether any of it was lost while the failed run had it.
func (m *moves) tierStateFor(failed, next *engineRun) (slowdown float64, lost bool) {
	slowdown = 1
	for _, index := range m.faults.onTierOf(failed) {
		switch span := &m.faults.fired[index]; {
		case span.is(scenario.LoseTier):
			lost = lost || span.overlaps(failed.startS, next.startS)
		case span.overlaps(next.startS, next.startS+onFailedGapS):
			slowdown *= span.factor
		}
	}
	return slowdown, lost
}

// hasHealthyNeighbour reports whether an instance's machine had another of its pool that was working.
func (m *moves) hasHealthyNeighbour(failed record.Instance, atS float64) bool {
	fleet := m.run.Fleet()
	machine := scenario.Node{Role: scenario.Machine, Index: fleet.MachineOf(failed.Pool, failed.Index)}
	return slices.ContainsFunc(record.InstancesOf(fleet, machine), func(other record.Instance) bool {
		return other.Pool == failed.Pool && other != failed && !m.faults.onInstance(other, atS-rejoinS, atS)
	})
}
