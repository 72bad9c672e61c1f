package settlement

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Quality says whether a sample is counted.
type Quality string

// The qualities. Only Good samples are counted.
const (
	Good        Quality = "good"
	Implausible Quality = "implausible" // zero or less, as a meter reads while it starts
	Invalid     Quality = "invalid"     // a code for "no value", or not a number
	Outlier     Quality = "outlier"     // a spike, a step not yet followed, or a wrong scale
	Stuck       Quality = "stuck"       // a repeat of a value that stood for too long
)

var qualityOf = map[metering.State]Quality{
	metering.OK: Good, metering.Frozen: Stuck, metering.Zero: Implausible,
	metering.Invalid: Invalid, metering.Suspect: Outlier, metering.Disagrees: Outlier,
}

// judge goes by the leader's verdicts, which had the accelerators to compare with.
// A sample that no leader saw has only siteKW, which may be 0, and its neighbours.
func (s *series) judge(raw []command.Sample, commandID string, siteKW float64) {
	const around, spikeShare = 7, 0.1
	for i, sample := range raw {
		quality, judged := qualityOf[sample.State]
		if !judged || quality == Good && sample.KW <= 0 {
			reach := min(around, i, len(raw)-1-i) // the same on both sides, so that a ramp is no spike
			aroundKW := medianKW(raw[i-reach : i+reach+1])
			spike := math.Abs(sample.KW/aroundKW-1) > spikeShare
			if spike && sample.KW > aroundKW { // A peak that the next or last sample bears out may be real, and dropping it would add to the cut.
				spike = sample.KW > (1+spikeShare)*max(raw[i-1].KW, raw[i+1].KW)
			}
			switch {
			case sample.KW <= 0:
				quality = Implausible
			case metering.IsSentinel(sample.KW):
				quality = Invalid
			case spike, siteKW > 0 && !sameSite(sample.KW, siteKW):
				quality = Outlier
			default:
				quality = Good
			}
		}
		s.samples[i].Quality, s.samples[i].UnconfirmedKW = quality, sample.UnconfirmedFor(commandID)
	}
	s.carryVerdicts(slices.All(raw))
	s.carryVerdicts(slices.Backward(raw))
	s.markStuck()
}

// carryVerdicts extends a leader's doubts into the spell with no leader next to them.
func (s *series) carryVerdicts(raw iter.Seq2[int, command.Sample]) {
	const alikeShare = 0.02
	var beside Sample
	for i, sample := range raw {
		if sample.State != "" {
			beside = s.samples[i]
			continue
		}
		s.samples[i].UnconfirmedKW = max(s.samples[i].UnconfirmedKW, beside.UnconfirmedKW)
		if beside.Quality == Outlier && math.Abs(sample.KW-beside.KW) < alikeShare*beside.KW {
			s.samples[i].Quality, beside.KW = Outlier, sample.KW
		}
	}
}

// doubtUnjudged takes a cut's whole fall for unconfirmed where no verdict is near. Other load may have gone off and come back there.
// A verdict from before the cut was planned knows nothing of its baseline, which may be an old one, so the first that does speaks for it.
func (s *series) doubtUnjudged(c command.Command, raw []command.Sample) {
	const nearS = 5 // a leader itself takes that long to tell a step in other load
	var judgedS []float64
	plannedS, first := c.SinceStartS(c.StartedAt)+plan.OverdueS, Sample{AtS: math.Inf(1)}
	for i, sample := range raw {
		if sample.State != "" && s.samples[i].AtS >= plannedS {
			if judgedS = append(judgedS, s.samples[i].AtS); len(judgedS) == 1 {
				first = s.samples[i]
			}
		}
	}
	// Other load does make room under a ceiling. Only a command from before vetting can be older than verdicts.
	believed := slices.ContainsFunc(raw, func(sample command.Sample) bool { return sample.State == metering.OK })
	if c.CutKW == nil || !believed && !c.Vetted && c.Baseline.Makeup == (plan.Makeup{}) {
		return
	}
	for i := range s.samples {
		sample := &s.samples[i]
		switch next, _ := slices.BinarySearch(judgedS, sample.AtS-nearS); {
		case s.endS(i) <= 0:
		case next == len(judgedS) || judgedS[next] > s.endS(i)+nearS:
			sample.UnconfirmedKW = max(sample.UnconfirmedKW, cmp.Or(c.Baseline.SiteKW, c.Baseline.KW)-sample.KW)
		case sample.AtS < first.AtS && c.Baseline.InheritedFrom != "":
			sample.UnconfirmedKW = max(sample.UnconfirmedKW, first.UnconfirmedKW)
		}
	}
}

func medianKW(samples []command.Sample) float64 {
	values := make([]float64, len(samples))
	for i, sample := range samples {
		values[i] = sample.KW
	}
	return median(values)
}

// median is 0 for no values. It sorts them.
func median(values []float64) float64 {
	slices.Sort(values)
	if len(values) == 0 {
		return 0
	}
	return values[len(values)/2]
}

// markStuck tells a stuck meter from a slow one, all of whose values stand for about as long.
func (s *series) markStuck() {
	const leastRepeats, stuckS, slowS, slowestS, slowestGuessS = 5, 30, 5, 300, 90
	var runs [][]Sample
	var spansS []float64
	for first, end := 0, 0; first < len(s.samples); first = end {
		for end < len(s.samples) && s.samples[end].KW == s.samples[first].KW {
			end++
		}
		runs = append(runs, s.samples[first:end])
		spansS = append(spansS, s.samples[end-1].AtS-s.samples[first].AtS)
	}
	// The first and last runs are cut short, so they tell only if there is no other.
	if len(runs) > 2 {
		s.refreshS = min(median(slices.Clone(spansS[1:len(runs)-1])), slowestS)
	} else if len(runs) == 2 {
		s.refreshS = min(slices.Max(spansS), slowestGuessS)
	}
	if s.refreshS < slowS {
		s.refreshS = 0
	}
	// One long run may be a freeze, so it takes two to overrule the leader.
	slow := s.refreshS > 0 && slices.Sorted(slices.Values(spansS))[len(runs)-2] >= slowS
	for i, run := range runs {
		stuck := len(run) > leastRepeats && spansS[i] > max(stuckS, 1.5*s.refreshS)
		for j := range run {
			quality := &run[j].Quality
			switch {
			case stuck && j > 0 && *quality == Good:
				*quality = Stuck
			case !stuck && slow && *quality == Stuck && run[0].Quality != Outlier:
				*quality = Good // the leader had yet to learn how slow the meter is
			}
		}
	}
}
