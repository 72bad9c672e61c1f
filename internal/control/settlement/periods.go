package settlement

import (
	"regexp"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func (r *Report) readPeriods(periods []command.Period) {
	var before, during command.Users
	var beforeS, duringS float64
	var parts []Shortfall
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
				parts = append(parts, Shortfall{max(fromS, 0), min(toS, r.HeldS), short.KW, short.Reason})
			}
		}
	}
	r.Shortfalls = spellsOf(parts)
	r.Before = effectOf(before, beforeS)
	r.During = effectOf(during, duringS)
}

// figures are what may change in a reason while its cause stays.
var figures = regexp.MustCompile(`[\d.]+`)

// spellsOf joins adjacent shortfalls, under the reason that held for longest. Of two that held as long, the later is given.
func spellsOf(parts []Shortfall) []Shortfall {
	spells, heldS := []Shortfall{}, map[string]float64{}
	var longestS float64
	for _, part := range parts {
		if len(spells) == 0 || part.FromS-spells[len(spells)-1].ToS > 1 {
			spells, longestS = append(spells, part), 0
			clear(heldS)
		}
		spell, cause := &spells[len(spells)-1], figures.ReplaceAllString(part.Reason, "")
		spell.ToS, spell.ReportedKW = part.ToS, max(spell.ReportedKW, part.ReportedKW)
		if heldS[cause] += part.ToS - part.FromS; heldS[cause] >= longestS {
			spell.Reason, longestS = part.Reason, heldS[cause]
		}
	}
	return spells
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
