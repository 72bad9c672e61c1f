package loop

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// startsOf gives a router's starts with the plan that they are from, as a gate does.
func startsOf(router report.Router) *report.Unled {
	var unled report.Unled
	if router.Unled != nil {
		unled = *router.Unled
	}
	unled.Starts = router.Starts
	return &unled
}

// hearOfStarts keeps the earliest that any gate tells of for each command.
func (s *spell) hearOfStarts(unled *report.Unled) {
	if unled == nil {
		return
	}
	for _, start := range unled.Starts {
		if unled.Version.Epoch < s.version.Epoch && unled.MadeAtMS != 0 {
			s.toldBeforeMS[start.CommandID] = unled.MadeAtMS
		}
		s.toldMadeAtMS[start.CommandID] = max(s.toldMadeAtMS[start.CommandID], unled.MadeAtMS)
		at := slices.IndexFunc(s.told, func(known plan.Start) bool { return known.CommandID == start.CommandID })
		if at < 0 {
			s.told = append(s.told, start)
		} else if start.AheadS > s.told[at].AheadS {
			s.told[at] = start
		}
	}
}

// advance brings the agenda up to now. What gates or a stand-in have started stands, with its time and its baseline.
func (s *spell) advance(nowS float64, now time.Time, agenda *command.Agenda) {
	started := slices.DeleteFunc(slices.Clone(s.started), func(start command.Start) bool { return start.Recalled })
	s.lost = s.lost.shifted(nowS, 0) // a copy, since the last Account has it
	for _, told := range s.told {
		if !(told.BaselineKW > 0 && told.BaselineKW <= command.MaxKW && told.GivenKW >= 0 && told.GivenKW <= command.MaxKW) {
			continue
		}
		c, err := agenda.Find(told.CommandID)
		lost := LostBaseline{KW: told.BaselineKW, Measured: told.Measured, GivenKW: told.GivenKW, ToldAtS: nowS, PlannedAtMS: s.toldBeforeMS[told.CommandID]}
		if err != nil || lost.recordedSince(c) {
			s.lost[told.CommandID] = lost
		}
		if err != nil {
			continue
		}
		agoS := c.SinceStartS(now) + told.AheadS
		start := command.Start{ID: c.ID, At: c.Start.Add(-c.Real(told.AheadS)), Baseline: command.Baseline{
			RampUpKWPerS: s.rampUpKWPerS(),
			KW:           told.BaselineKW, Measured: told.Measured, Readiness: s.readiness.Over(nowS-agoS, c.WindowS()),
			HeldBackS: new(0.0), // the schedule has allowed for ceilings already
		}}
		if lost.PlannedAtMS != 0 { // A recovery may have revived commands that had ended by then.
			start.Baseline.First, start.Baseline.GivenKW = true, told.GivenKW
		}
		// The planner's memory may be a backup's, and so know nothing of this baseline.
		start.Baseline.Makeup.Lost = lost.PlannedAtMS != 0 || s.plannedUnseen(nowS, now, c)
		at := slices.IndexFunc(started, func(known command.Start) bool { return known.ID == c.ID })
		switch {
		case !(agoS > -command.SkewS) || start.At.Before(c.RecordedAt.Add(-c.Real(command.SkewS))):
		case at < 0:
			started = append(started, start)
		case start.At.Before(started[at].At.Add(-c.Real(command.SkewS))):
			started[at] = start
		}
	}
	started = slices.DeleteFunc(started, func(start command.Start) bool {
		c, err := agenda.Find(start.ID)
		return err != nil || !c.Takes(start)
	})
	slices.SortStableFunc(started, func(a, b command.Start) int { return a.At.Compare(b.At) })
	baseline := func(windowS float64) command.Baseline { return s.baseline(nowS, windowS) }
	added := agenda.Advance(now, started, baseline)
	added = append(added, s.lost.recall(agenda)...)
	s.told, s.started = nil, slices.Concat(started, added, agenda.BeginAhead(now, s.status.PowerKW, baseline, s.leadS, s.firm))
	clear(s.toldBeforeMS)
	clear(s.toldMadeAtMS)
}

// plannedUnseen reports whether nodes started a command from a plan that was made well after the end of this spell's memory.
func (s *spell) plannedUnseen(nowS float64, now time.Time, c command.Command) bool {
	const savedWithinS = 10.0 // Memory that is saved to disk is a few seconds behind the plans.
	madeAtS := nowS - (c.SinceStartS(now) - c.SinceStartS(time.UnixMilli(s.toldMadeAtMS[c.ID])))
	return s.toldMadeAtMS[c.ID] != 0 && madeAtS > s.unseenFromS+savedWithinS && madeAtS < s.unseenToS
}

// withUnrecorded keeps a start in the plan until it is recorded, even if its command is over.
func (s *spell) withUnrecorded(starts []plan.Start, agenda *command.Agenda) []plan.Start {
	for _, start := range slices.Backward(s.started) {
		c, err := agenda.Find(start.ID)
		if err == nil && !slices.ContainsFunc(starts, func(listed plan.Start) bool { return listed.CommandID == c.ID }) {
			starts = slices.Insert(starts, 0, plan.Start{
				CommandID: c.ID, AheadS: -c.SinceStartS(start.At), BaselineKW: start.Baseline.KW, Measured: start.Baseline.Measured,
			})
		}
	}
	return starts
}
