package command

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// ForeseeLater continues Foresee past the first MaxAhead scheduled commands, in less detail. It plays only the commands
// that matter at each moment, so its work is linear in their number.
func (a *Agenda) ForeseeLater(
	now time.Time, nowS float64, present Baseline, normalKW func(windowS float64) float64,
) (aims []plan.Aim, starts []plan.Start) {
	future, waiting := a.ahead()
	if len(waiting) <= MaxAhead {
		return nil, nil
	}
	from, sight := waiting[MaxAhead].Start.Add(-instant), foresight{now, nowS, waiting[0].ClockScale, present, normalKW}
	lenders := map[string]Command{}
	lend := func(c Command) {
		if _, known := lenders[c.BaselineGroup()]; c.Started() && !known {
			c.Outcome, c.Ahead = Completed, false
			lenders[c.BaselineGroup()] = c
		}
	}
	for _, c := range a.Commands {
		lend(c)
	}
	for at, more := now, true; more; at, more = future.nextTurn(at, now, plan.LaterAgesS[:]) {
		for {
			for _, start := range sight.advance(future, at) {
				c := future.find(start.ID)
				if lend(*c); !at.Before(from) {
					starts = append(starts, sight.start(c))
				}
			}
			future.mergeLateEnds()
			if _, found := future.Next(); found || len(waiting) == 0 {
				break
			}
			future.admit(waiting[0], lenders)
			waiting = waiting[1:]
		}
		if !at.Before(from) {
			aims = append(aims, sight.aim(future, at))
		}
	}
	return aims, starts
}

// admit adds a scheduled command, and the one whose baseline it takes, in place of those that no longer matter.
func (s *State) admit(c Command, lenders map[string]Command) {
	needed := map[string]bool{}
	for _, running := range s.running() {
		needed[running.ID], needed[running.Baseline.InheritedFrom] = true, true
	}
	s.Commands = slices.DeleteFunc(s.Commands, func(other Command) bool { return !needed[other.ID] })
	if lender, found := lenders[c.BaselineOf]; found && s.find(lender.ID) == nil {
		s.Commands = slices.Insert(s.Commands, 0, lender)
	}
	if len(s.Running) > maxPlayedInFull { // Ramps and releases cannot be merged, so it only holds its level.
		c.RampDownKWPerS, c.RampUpKWPerS, c.SiteRampUpKWPerS, c.ReleaseS = 0, 0, 0, new(0.0)
	}
	s.Commands = append(s.Commands, c)
}
