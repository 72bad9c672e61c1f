package planner

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/model"
)

// endChances gives, for each bin of an answer's age, the chance that it ends within some horizon.
type endChances [lengths.BinCount]float64

// endsWithin tabulates the chances for an instance that takes no new work.
func (p *pool) endsWithin(horizonS, running float64) *endChances {
	var chances endChances
	moreTokens := max(horizonS, 0) / p.profile.DecodeS(running)
	for bin := range chances {
		chances[bin] = p.answers.Ends(lengths.Within(bin, 0.5), moreTokens)
	}
	return &chances
}

// crowded is the batch above which an instance is forecast with the slower table.
const crowded = 8

// drain forecasts which instances will be empty at one horizon.
type drain struct {
	light, heavy *endChances
}

func (p *pool) drainWithin(horizonS float64) drain {
	return drain{light: p.endsWithin(horizonS, 2), heavy: p.endsWithin(horizonS, 2*crowded)}
}

// work is what an instance must finish before it is empty.
type work struct {
	// ageBins has the length so far of each answer.
	ageBins []uint8
	foreign bool
}

// empties is the chance that every answer on the instance ends in time.
func (d drain) empties(w *work) float64 {
	if w.foreign {
		return 0
	}
	chances, chance := d.light, 1.0
	if len(w.ageBins) > crowded {
		chances = d.heavy
	}
	// The youngest answers come last, and settle the matter soonest.
	for _, bin := range slices.Backward(w.ageBins) {
		if chance *= chances[bin]; chance < 1e-3 {
			return 0
		}
	}
	return chance
}

// rank orders the usable instances by how unlikely they are to empty within a
// mean answer's time. Any number of them from the front is the best set to keep awake.
// Equals stay in the pool's own order.
func (p *pool) rank() {
	if p.ranked || len(p.usable) == 0 {
		return
	}
	p.ranked = true
	p.gatherWork()
	backlogs := p.endsWithin(p.answers.MeanTokens*p.profile.DecodeS(1), 1)
	for bin, chance := range backlogs {
		backlogs[bin] = 1e-3 - math.Log(max(chance, 1e-3))
	}
	// Sorting plain integers is several times quicker: each is a backlog's bits, inverted, above a position.
	keys := make([]uint64, 0, len(p.usable))
	var empty []*instance
	for at, i := range p.usable {
		if backlog := i.backlog(backlogs); backlog > 0 {
			keys = append(keys, uint64(^math.Float32bits(float32(backlog)))<<32|uint64(at))
		} else {
			empty = append(empty, i)
		}
	}
	slices.Sort(keys)
	ranked := make([]*instance, 0, len(keys))
	for _, key := range keys {
		ranked = append(ranked, p.usable[uint32(key)])
	}
	copy(p.usable, ranked)
	copy(p.usable[len(ranked):], empty)
	for _, i := range p.usable {
		p.work = append(p.work, i.work)
	}
}

// gatherWork gathers the ages of all running answers in one small array, which every forecast of this step reads.
func (p *pool) gatherWork() {
	p.ageBins = p.ageBins[:0]
	for _, i := range p.usable {
		from := len(p.ageBins)
		for _, tokens := range i.generated {
			p.ageBins = append(p.ageBins, uint8(lengths.Bin(tokens)))
		}
		i.work = work{ageBins: p.ageBins[from:], foreign: i.foreign > 0}
	}
}

// backlog is minus the logarithm of the chance of emptying, given each answer's part of that by its age.
func (i *instance) backlog(byAge *endChances) float64 {
	const (
		onDuty = 1e4 // an instance just given a lane is still empty, but not for long
		shared = 1e6
	)
	backlog := 0.0
	for _, bin := range i.work.ageBins {
		backlog += byAge[bin]
	}
	if i.duty == anchor || i.duty == filling {
		backlog += onDuty
	}
	if i.work.foreign {
		backlog += shared
	}
	return backlog
}

// emptyCounts has, for each horizon and at n, how many of the first n ranked
// instances would be empty by then with no new work.
func (p *pool) emptyCounts(horizonsS ...float64) [][]float64 {
	p.rank()
	counts, drains := make([][]float64, len(horizonsS)), make([]drain, len(horizonsS))
	for h, horizonS := range horizonsS {
		if counts[h] = make([]float64, len(p.usable)+1); len(p.usable) > 0 {
			drains[h] = p.drainWithin(horizonS)
		}
	}
	for n := range p.work {
		for h, d := range drains {
			counts[h][n+1] = counts[h][n] + d.empties(&p.work[n])
		}
	}
	return counts
}

// stillBusy is how many instances beyond the first awake have not emptied by the horizon of emptyCounts.
func stillBusy(emptyCounts []float64, awake int) float64 {
	total := len(emptyCounts) - 1
	return float64(total-awake) - (emptyCounts[total] - emptyCounts[awake])
}

// busyAt is the expected number of busy instances at the horizon of emptyCounts,
// when the first awake of them share the traffic.
func (p *pool) busyAt(emptyCounts []float64, awake int, t model.Traffic, horizonS float64) float64 {
	total := len(emptyCounts) - 1
	busy := float64(total) - emptyCounts[total]
	if awake == 0 {
		return busy
	}
	if p.Lanes.Prepared {
		// Empty instances get first call on requests, until as many are busy as spreading would keep.
		wanted := p.profile.Settle(t.Over(float64(awake))).BusyShare * float64(awake)
		missing := max(wanted-(float64(awake)-emptyCounts[awake]), 0)
		return busy + min(missing, t.PerS*horizonS) - p.Lanes.vacancies(awake)
	}
	idle := float64(max(awake-p.busy, 0))
	emptying := max(emptyCounts[awake]-idle, 0)
	// Two choices give an idle instance up to twice its share, and a busy one less than its share.
	idleShare, requests := idle/float64(awake), t.PerS/float64(awake)*horizonS
	return busy + idle*(1-math.Exp(-requests*(2-idleShare))) + emptying*(1-math.Exp(-requests*(1.3-idleShare)))
}
