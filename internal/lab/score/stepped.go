package score

import (
	"math"
	"slices"
)

// A fleet is called in steps, each deeper than the one that it replaces.
// stepsDueS is when each is due, after the first was sent. None is due sooner than deadlineS after its own sending.
var stepsDueS = []float64{deadlineS, 60, 300}

// Step is the score of one step of a call. It is judged from when it is due until the next is, or the call ends.
type Step struct {
	AtS        float64 `json:"at_s"`
	DueS       float64 `json:"due_s"`
	ToS        float64 `json:"to_s"`
	CutKW      float64 `json:"cut_kw"`
	BaselineKW float64 `json:"baseline_kw"`
	// First is set for the step that opens a call. It must be firm.
	First bool `json:"first"`
	// Revises is set for a site's new part of the step before. It is due when that one was, or in 10 s.
	Revises bool `json:"revises,omitempty"`
	// AtDueKW is the cut when the step was due. MeanKW is its mean from then on or, in a first step, from 30 s on.
	// LeastKW is its least 10 s mean or, in a first step, its least sample.
	AtDueKW float64 `json:"at_due_kw"`
	MeanKW  float64 `json:"mean_kw"`
	LeastKW float64 `json:"least_kw"`
	// SupportedKW is the largest step that this same power curve would have met.
	SupportedKW float64 `json:"supported_kw"`
	// Met is false too for a step that ended too soon to be judged.
	Met bool `json:"met"`
}

// scheduleSteps takes commands in order, each with ToS at its own end and DueS only if it was given one, and sets those as Step has them.
func scheduleSteps(steps []Step) {
	first, later := 0, 0
	for i := range steps {
		step := &steps[i]
		step.First = i == 0 || !step.Revises && (step.AtS > steps[i-1].ToS+roundingS || step.CutKW <= steps[i-1].CutKW)
		switch {
		case step.First:
			first, later, step.DueS = i, 0, 0
		case step.Revises:
			step.DueS = steps[i-1].DueS
		default:
			later++
		}
		if step.DueS == 0 {
			step.DueS = steps[first].AtS + stepsDueS[min(later, len(stepsDueS)-1)]
		}
		step.DueS = max(step.DueS, step.AtS+deadlineS)
	}
	endS := 0.0
	for i := range slices.Backward(steps) {
		if i == len(steps)-1 || steps[i+1].First || steps[i+1].CutKW < steps[i].CutKW {
			endS = steps[i].ToS
		} else {
			steps[i].ToS = min(endS, steps[i+1].DueS)
		}
	}
}

// judge scores a scheduled step on the power of its site or area, and adds to misses if it was not met.
func (s *Step) judge(power series, whose string, misses *[]Finding) {
	meanFromS, leastShare, kind := s.DueS, 1-steadyUnder, StepMissed
	if s.First {
		meanFromS, leastShare, kind = s.AtS+holdFromS, reachedShare, NotFirm
	}
	if s.ToS <= meanFromS+roundingS || s.ToS+roundingS < s.DueS+ceilingWindowS {
		return
	}
	highestKW := math.Inf(-1)
	if s.First {
		for _, p := range power.between(s.DueS, s.ToS) {
			highestKW = max(highestKW, p.TrueKW)
		}
	} else {
		for _, meanKW := range power.movingMeans(s.DueS, s.ToS) {
			highestKW = max(highestKW, meanKW)
		}
	}
	if math.IsInf(highestKW, -1) {
		return // no power was recorded, which makes the run invalid
	}
	s.AtDueKW, s.MeanKW, s.LeastKW = s.BaselineKW-power.atKW(s.DueS), s.BaselineKW-power.meanKW(meanFromS, s.ToS), s.BaselineKW-highestKW
	s.SupportedKW = max(0, min(s.MeanKW, s.LeastKW/leastShare))
	s.Met = s.MeanKW >= s.CutKW && s.LeastKW >= min(leastShare*s.CutKW, s.CutKW)
	if !s.Met {
		(*findings)(misses).add(kind, "%s step of %.0f kW was due at %.0f s: until %.0f s its mean was %.1f kW, and its least %.1f",
			whose, s.CutKW, s.DueS, s.ToS, s.MeanKW, s.LeastKW)
	}
}

// judgeSteps scores the commands of a site in a fleet as steps. A later step may be short until it is due, so the
// misses of a command alone, in being firm and steady, count only where the call has no other step.
func (s *Scorer) judgeSteps(r *Report, orders []*order) {
	for _, o := range orders {
		c := s.newCut(o, o.SentS)
		r.Steps = append(r.Steps, Step{
			AtS: c.atS, DueS: o.DueS, ToS: min(o.endS, s.run.DurationS), CutKW: c.targetKW, BaselineKW: c.baselineKW, Revises: o.Revises,
		})
	}
	scheduleSteps(r.Steps)
	for i, o := range orders {
		step := &r.Steps[i]
		if step.First && (i == len(orders)-1 || r.Steps[i+1].First) {
			step.judge(s.power, "", new([]Finding))
			r.Commands = append(r.Commands, s.judgeCommand(r, o))
			continue
		}
		step.judge(s.power, "the site's", &r.Misses)
		alone := &Report{}
		command := s.judgeCommand(alone, o)
		if step.First {
			command.Firm = step.Met
		}
		r.Commands = append(r.Commands, command)
		if judged := step.MeanKW != 0; step.First && judged && !step.Met && step.CutKW <= command.AvailableKW {
			r.miss(FalseOffer, "command %s for %.1f kW was not firm, though %.1f was on offer", o.CommandID, step.CutKW, command.AvailableKW)
		}
		if at := slices.IndexFunc(alone.Misses, func(f Finding) bool { return f.Kind == TooDeep }); at >= 0 {
			r.miss(TooDeep, "%s", alone.Misses[at].Examples[0])
		}
	}
}
