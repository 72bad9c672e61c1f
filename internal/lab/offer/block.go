package offer

import (
	"math"
	"slices"
)

// block is BlockS of traffic, and what the site can do under it.
type block struct {
	requests int
	// workS is the accelerator time that its requests take.
	workS float64
	// lingerS is the accelerator time for which its answers, each alone, would outlast a cut's deadline.
	lingerS float64
	spike   spike
	capacity
}

// capacity is what a drill of the deepest cut shows.
type capacity struct {
	baselineKW float64
	// firmKW is the largest cut that is firm while the traffic stays as it is.
	firmKW float64
	// leastKW is the lowest power at which the traffic can be served.
	leastKW     float64
	readinessKW float64
	overloaded  bool
	// dipKW is the least that the drill's cut was once it was due.
	dipKW float64
}

// add counts another part of the site.
func (r *capacity) add(part capacity) {
	r.baselineKW += part.baselineKW
	r.firmKW += part.firmKW
	r.leastKW += part.leastKW
	r.dipKW += part.dipKW
	r.readinessKW += part.readinessKW
	r.overloaded = r.overloaded || part.overloaded
}

// extremes finds the quietest and the busiest of an hour's blocks.
func extremes(blocks []block) (quiet, busy int) {
	for i := range blocks {
		if blocks[i].workS < blocks[quiet].workS {
			quiet = i
		}
		if blocks[i].workS > blocks[busy].workS {
			busy = i
		}
	}
	return quiet, busy
}

// betweenExtremes is what an hour's extremes say of each of its blocks.
func betweenExtremes(blocks []block) []block {
	quiet, busy := extremes(blocks)
	low := blocks[quiet]
	high := blocks[busy]
	line := slices.Clone(blocks)
	for i := range line {
		share := (line[i].workS - low.workS) / max(high.workS-low.workS, math.SmallestNonzeroFloat64)
		between := func(from, to float64) float64 { return from + share*(to-from) }
		line[i].lingerS = between(low.lingerS, high.lingerS)
		line[i].capacity = capacity{
			baselineKW:  between(low.baselineKW, high.baselineKW),
			firmKW:      between(low.firmKW, high.firmKW),
			leastKW:     between(low.leastKW, high.leastKW),
			readinessKW: between(low.readinessKW, high.readinessKW),
			overloaded:  low.overloaded || high.overloaded && share > 0,
		}
	}
	return line
}

// longSpell finds the block whose long answers most exceed what the hour's extremes say, if that is by more than a bid's margin covers.
func longSpell(blocks []block) (spell int, found bool) {
	const notable = 1.05
	mostS := 0.0
	for i, expected := range betweenExtremes(blocks) {
		excessS := blocks[i].lingerS - expected.lingerS
		if excessS > mostS && blocks[i].lingerS > notable*expected.lingerS {
			spell, mostS = i, excessS
		}
	}
	return spell, mostS > 0
}

// interpolate gives every block a reach. What the drilled spell cost, each pays by its own excess of long answers.
func interpolate(blocks []block) {
	line := betweenExtremes(blocks)
	if at, found := longSpell(blocks); found {
		spell, expected := blocks[at], line[at]
		for i := range line {
			share := min(max(blocks[i].lingerS-line[i].lingerS, 0)/(spell.lingerS-expected.lingerS), 1)
			line[i].firmKW -= share * max(expected.firmKW-spell.firmKW, 0)
			line[i].leastKW += share * max(spell.leastKW-expected.leastKW, 0)
		}
		line[at].capacity = spell.capacity
	}
	for i := range blocks {
		blocks[i].capacity = line[i].capacity
	}
}
