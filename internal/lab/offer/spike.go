package offer

import (
	"context"
	"math"
)

// A spike is the spikeS of a block that bring most work, if that is over leastSpikeShare beyond
// the usual, and spikeDeviations beyond chance. A block's totals hide it, but a cut must hold through it.
const (
	spikeS                           = 10
	leastSpikeShare, spikeDeviations = 0.25, 5
	// spikeAtS is when a drill plays a spike: as the cut falls due. By laterSpikeAtS, steering has given back what the cut did not need.
	spikeAtS      = callAtS + deadlineS - 2
	laterSpikeAtS = spikeAtS + 15
)

type spike struct {
	// intoS is when it begins in its block. Chance may add chanceS to its workS.
	intoS, workS, chanceS float64
	// excessS is its work beyond the usual, or 0 if it is no spike.
	excessS float64
	// lostShare of its block's firm cut would not hold through it.
	lostShare float64
}

// workBySecond has a block's work, and that of the seconds into which a spike may run on.
type workBySecond struct {
	workS [BlockS + spikeS]float64
	// variance is that of the block's work, if its requests come independently.
	variance float64
}

func (w *workBySecond) add(intoS, workS float64) {
	w.workS[min(max(int(intoS), 0), len(w.workS)-1)] += workS
	if intoS < BlockS {
		w.variance += workS * workS
	}
}

// peak is the block's busiest spikeS, which may prove to be no spike.
func (w *workBySecond) peak() spike {
	found := spike{chanceS: spikeDeviations * math.Sqrt(w.variance*spikeS/BlockS)}
	for from := range int(BlockS) {
		sumS := 0.0
		for _, workS := range w.workS[from : from+spikeS] {
			sumS += workS
		}
		if sumS > found.workS {
			found.intoS, found.workS = float64(from), sumS
		}
	}
	return found
}

// findSpikes sets each block's peak beside the blocks around it, so that a lasting rise is no spike.
func findSpikes(blocks []block) {
	for i := range blocks {
		s, usualS := &blocks[i].spike, 0.0
		for _, near := range blocks[max(i-1, 0):min(i+2, len(blocks))] {
			usualS = max(usualS, near.workS*spikeS/BlockS)
		}
		if s.workS-usualS > max(leastSpikeShare*usualS, s.chanceS) {
			s.excessS = s.workS - usualS
		}
	}
}

// worstSpike finds the block with the largest spike.
func worstSpike(blocks []block) (worst int, found bool) {
	for i := range blocks {
		if blocks[i].spike.excessS > blocks[worst].spike.excessS {
			worst = i
		}
	}
	return worst, blocks[worst].spike.excessS > 0
}

// drillSpike finds how much of a block's firm cut its spike takes away. A spike adds to whatever level
// is held, so the deepest cut says little of a shallower one, and each is tried in turn.
func (d *day) drillSpike(ctx context.Context, source Traffic, site Site, index int) (lostShare float64, err error) {
	b := &d.blocks[index]
	if b.firmKW <= 0 {
		return 1, nil
	}
	for _, lostShare := range []float64{0, 0.25, 0.5, 0.75} {
		if held, err := d.holdsThrough(ctx, source, site, d.atS(index)+b.spike.intoS, (1-lostShare)*b.firmKW); err != nil || held {
			return lostShare, err
		}
	}
	return 1, nil
}

// holdsThrough reports whether a cut bears the spike at spikeFromS, both as it falls due and once it has settled.
func (d *day) holdsThrough(ctx context.Context, source Traffic, site Site, spikeFromS, cutKW float64) (bool, error) {
	// A drill can be lucky, so a cut must keep half of what it may dip by.
	const keptShare = 0.95
	for _, atS := range []float64{spikeAtS, laterSpikeAtS} {
		found, err := d.probe(ctx, source, site, spikeFromS+leadInS-atS, asked{cutKW: cutKW})
		if err != nil || found.dipKW < keptShare*cutKW || found.overloaded {
			return false, err
		}
	}
	return true, nil
}

// allowForSpikes drills each hour's worst spike. What that one cost, each of the others pays by its own size.
func (d *day) allowForSpikes(ctx context.Context, source Traffic, site Site, options Options) error {
	var spiky [][2]int
	for first, end := range d.hours {
		if _, found := worstSpike(d.blocks[first:end]); found {
			spiky = append(spiky, [2]int{first, end})
		}
	}
	if len(spiky) == 0 {
		return nil
	}
	return options.each(ctx, Spiking, len(spiky), func(ctx context.Context, i int) error {
		first, blocks := spiky[i][0], d.blocks[spiky[i][0]:spiky[i][1]]
		worst, _ := worstSpike(blocks)
		lostShare, err := d.drillSpike(ctx, source, site, first+worst)
		for at := range blocks {
			blocks[at].spike.lostShare = lostShare * blocks[at].spike.excessS / blocks[worst].spike.excessS
		}
		return err
	})
}
