package score

import (
	"iter"
	"sort"

	"gonum.org/v1/gonum/stat"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// roundingS keeps a sample that is meant to fall on a boundary from slipping across it.
const roundingS = 1e-6

// series is the run's power samples, in order.
type series []record.Power

// between returns the samples from fromS up to, but not at, toS.
func (s series) between(fromS, toS float64) series {
	at := func(atS float64) int {
		return sort.Search(len(s), func(i int) bool { return s[i].AtS >= atS-roundingS })
	}
	return s[at(fromS):at(max(fromS, toS))]
}

// meanKW is mean true power. With no sample in the span it is the last one before.
func (s series) meanKW(fromS, toS float64) float64 {
	if samples := s.between(fromS, toS); len(samples) > 0 {
		return samples.mean(func(p *record.Power) float64 { return p.TrueKW })
	}
	return s.atKW(toS)
}

func (s series) atKW(atS float64) float64 {
	if len(s) == 0 {
		return 0
	}
	return s[max(0, len(s.between(0, atS+2*roundingS))-1)].TrueKW
}

func (s series) mean(of func(*record.Power) float64) float64 {
	if len(s) == 0 {
		return 0
	}
	values := make([]float64, len(s))
	for i := range s {
		values[i] = of(&s[i])
	}
	return stat.Mean(values, nil)
}

// secondMeans has an entry for each whole second of the span.
func (s series) secondMeans(fromS, toS float64) []float64 {
	means := make([]float64, int(max(0, toS-fromS+roundingS)))
	for i := range means {
		means[i] = s.meanKW(fromS+float64(i), fromS+float64(i+1))
	}
	return means
}

// movingMeans yields the start and the mean true power of each 10 s window that starts at a sample and lies within the span.
func (s series) movingMeans(fromS, toS float64) iter.Seq2[float64, float64] {
	const windowS = ceilingWindowS
	return func(yield func(startS, meanKW float64) bool) {
		span := s.between(fromS, toS)
		sumKW, end := 0.0, 0
		for first, p := range span {
			if p.AtS+windowS > toS+roundingS {
				return
			}
			for ; end < len(span) && span[end].AtS < p.AtS+windowS-roundingS; end++ {
				sumKW += span[end].TrueKW
			}
			if !yield(p.AtS, sumKW/float64(end-first)) {
				return
			}
			sumKW -= p.TrueKW
		}
	}
}

func (s series) normal(fromS, toS float64) Normal {
	normal := Normal{TrueKW: s.meanKW(fromS, toS), PoolKW: map[larkspur.Pool]float64{}}
	for _, pool := range larkspur.Pools {
		normal.PoolKW[pool] = s.between(fromS, toS).mean(func(p *record.Power) float64 { return p.PoolKW[pool] })
	}
	return normal
}

// longestHole is the longest stretch of the run with no sample.
func (s series) longestHole(durationS float64) (fromS, toS float64) {
	previousS := 0.0
	widen := func(atS float64) {
		if atS-previousS > toS-fromS {
			fromS, toS = previousS, atS
		}
		previousS = atS
	}
	for _, p := range s.between(0, durationS) {
		widen(p.AtS)
	}
	widen(durationS)
	return fromS, toS
}
