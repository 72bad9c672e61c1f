package settlement

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func (r *Report) readPeriods(periods []command.Period) {
	var before, during command.Users
	var beforeS, duringS float64
	r.Shortfalls = []Shortfall{}
	for _, p := range periods {
		fromS := r.Command.SinceStartS(time.UnixMilli(p.FromMS))
		toS := r.Command.SinceStartS(time.UnixMilli(p.ToMS))
		middleS := (fromS + toS) / 2
		switch {
		case middleS < r.Command.SinceStartS(r.Command.BaselineTo()):
			before.Add(p.Users)
			beforeS += toS - fromS
		case middleS >= 0 && middleS <= r.HeldS:
			during.Add(p.Users)
			duringS += toS - fromS
		}
		for _, short := range p.Shortfalls() {
			if short.CommandID == r.ID && fromS < r.HeldS {
				r.addShortfall(Shortfall{max(fromS, 0), min(toS, r.HeldS), short.KW, short.Reason})
			}
		}
	}
	r.Before = effectOf(before, beforeS)
	r.During = effectOf(during, duringS)
}

// addShortfall joins adjacent spells, under the reason for the deepest.
func (r *Report) addShortfall(s Shortfall) {
	last := len(r.Shortfalls) - 1
	if last < 0 || s.FromS-r.Shortfalls[last].ToS > 1 {
		r.Shortfalls = append(r.Shortfalls, s)
		return
	}
	spell := &r.Shortfalls[last]
	spell.ToS = s.ToS
	if s.ReportedKW > spell.ReportedKW {
		spell.ReportedKW, spell.Reason = s.ReportedKW, s.Reason
	}
}

func effectOf(u command.Users, observedS float64) Effect {
	mean := func(sum float64, count int) *float64 {
		if count == 0 {
			return nil
		}
		return new(sum / float64(count))
	}
	return Effect{
		ObservedS: observedS, Accepted: u.Accepted, Refused: u.Refused, Late: u.Late, FlexToSmall: mean(float64(u.FlexSmall), u.Flex),
		MeanFirstTokenS: mean(u.FirstTokenS, u.Finished-u.HeldBack), MeanPerTokenS: mean(u.PerTokenS, u.Finished), StartedByPool: u.Started,
	}
}
