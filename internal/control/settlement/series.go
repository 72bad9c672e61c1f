package settlement

import (
	"cmp"
	"sort"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// longestHoldS is the most time that one sample can speak for, however rare samples are.
const longestHoldS = 90

// Sample is a raw reading of the meter.
type Sample struct {
	At      time.Time `json:"at"`
	AtS     float64   `json:"at_s"`
	KW      float64   `json:"kw"`
	Quality Quality   `json:"quality"`
	// UnconfirmedKW is how much of its fall since the command began the accelerators do not bear out.
	UnconfirmedKW float64 `json:"unconfirmed_kw,omitempty"`
}

// series is the meter as a step function: a good sample stands until the next, or for holdS.
type series struct {
	samples []Sample
	holdS   float64
	// refreshS is how long a slow meter's values stand, or 0.
	refreshS float64
}

// MeanKW is the mean of the good samples between two times, and the share of that time which they cover.
// siteKW is about what the site draws, or 0. It checks the samples that no leader judged.
func MeanKW(raw []command.Sample, from, to time.Time, clockScale, siteKW float64) (kw, coverage float64) {
	timeline := command.Command{Start: from, ClockScale: clockScale, Baseline: command.Frozen{KW: siteKW}}
	kw, _, coverage = newSeries(timeline, raw).mean(0, timeline.SinceStartS(to))
	return kw, coverage
}

func newSeries(c command.Command, raw []command.Sample) series {
	s := series{samples: make([]Sample, len(raw))}
	var spacingsS []float64
	for i, sample := range raw {
		at := time.UnixMilli(sample.AtMS).UTC()
		s.samples[i] = Sample{At: at, AtS: c.SinceStartS(at), KW: sample.KW}
		if i > 0 {
			spacingsS = append(spacingsS, s.samples[i].AtS-s.samples[i-1].AtS)
		}
	}
	const jitter = 1.5
	s.holdS = min(max(jitter*median(spacingsS), 1), longestHoldS)
	s.judge(raw, c.ID, cmp.Or(c.Baseline.SiteKW, c.Baseline.KW))
	s.doubtUnjudged(c, raw)
	return s
}

func (s series) count(quality Quality) int {
	count := 0
	for _, sample := range s.samples {
		if sample.Quality == quality {
			count++
		}
	}
	return count
}

func (s series) endS(i int) float64 {
	endS := s.samples[i].AtS + s.holdS
	if i+1 < len(s.samples) {
		return min(endS, s.samples[i+1].AtS)
	}
	return endS
}

// mean is over the good samples between two times, which cover that share of it.
func (s series) mean(fromS, toS float64) (kw, unconfirmedKW, coverage float64) {
	meteredS := 0.0
	first := sort.Search(len(s.samples), func(i int) bool { return s.endS(i) > fromS })
	for i := first; i < len(s.samples) && s.samples[i].AtS < toS; i++ {
		if sample := s.samples[i]; sample.Quality == Good {
			spanS := min(s.endS(i), toS) - max(sample.AtS, fromS)
			kw += sample.KW * spanS
			unconfirmedKW += sample.UnconfirmedKW * spanS
			meteredS += spanS
		}
	}
	if meteredS <= 0 {
		return 0, 0, 0
	}
	return kw / meteredS, unconfirmedKW / meteredS, min(meteredS/(toS-fromS), 1)
}

// staysUnderFromS is the time of the first sample from which all good ones up to endS are at most their levelKW.
func (s series) staysUnderFromS(levelKW func(at time.Time) float64, endS float64) (fromS *float64) {
	for _, sample := range s.samples {
		switch {
		case sample.Quality != Good || sample.AtS < 0 || sample.AtS > endS:
		case sample.KW+sample.UnconfirmedKW > levelKW(sample.At):
			fromS = nil
		case fromS == nil:
			fromS = new(sample.AtS)
		}
	}
	return fromS
}
