package loop

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/commitment"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

const (
	// readyAhead is how long before its commitment rises a site prepares for that: instances wake in seconds, but the baseline is a mean.
	readyAhead = 5 * time.Minute
	// underCommitmentMemoryS is the time over which the offer is compared with the commitment.
	underCommitmentMemoryS = 30.0
	// slackS covers the time between forecasts, and steering's gentle arrival.
	slackS = 3.0
	// deepShare of all that notice could bring is what a command beyond reach begins in time for. The rest comes too slowly to be worth it.
	deepShare = 0.9
)

// SetWeek gives the commitment by the hour. With nil, planners keep to the one that they were made with.
func (l *Loop) SetWeek(week *commitment.Week) { l.week = week }

// step makes the planner's part of a Step, under the commitment of the hour.
func (s *spell) step(nowS float64, now time.Time, order *plan.Order, week *commitment.Week) planner.Decision {
	if week != nil {
		s.planner.SetCommitment(max(week.KW(now), week.KW(now.Add(readyAhead))))
	}
	made := s.planner.Step(nowS, order)
	status := &made.Status
	if week != nil {
		status.CommitmentKW = week.KW(now)
	}
	under := 0.0
	if status.Uncut() && status.AvailableKW < status.CommitmentKW {
		under = 1
	}
	numeric.Approach(&s.underShare, under, nowS-s.steppedAtS, underCommitmentMemoryS)
	s.status, s.steppedAtS = *status, nowS
	return made
}

// noticeKW is the largest cut that a site which saves power must get ready for now. Readiness raises a baseline
// that has yet to be measured, so it is of no use for a ceiling, or for a cut whose baseline is given.
func noticeKW(now time.Time, agenda *command.Agenda) (cutKW float64) {
	for i := range agenda.Commands {
		c := &agenda.Commands[i]
		if c.Outcome == command.Scheduled && c.CutKW != nil && c.BaselineKW == 0 && -c.SinceStartS(now) <= readyAhead.Seconds()+c.WindowS() {
			cutKW = max(cutKW, *c.CutKW)
		}
	}
	return cutKW
}

// leadS is how long before its start the site must begin to shed, to be at a level by then.
func (s *spell) leadS(levelKW float64) float64 {
	cutKW := s.status.NextBaselineKW() - levelKW
	if cutKW <= 0 || s.status.State == "" {
		return 0
	}
	preview := s.planner.Preview(cutKW)
	if s.status.GettingReady && !preview.Firm { // to begin now would freeze a baseline that is still rising
		return 0
	}
	leadS := preview.LeadS
	if leadS == nil {
		leadS = s.planner.FallS(deepShare)
	}
	if leadS == nil || *leadS == 0 {
		return 0
	}
	return *leadS + slackS
}

// firm reports whether a call made now would surely bring the site to a level.
func (s *spell) firm(levelKW float64) bool {
	return s.status.State == "" || s.status.NextBaselineKW()-levelKW <= s.status.AvailableKW
}

// Shown is the status to give out. It offers nothing while a call could not be carried out.
// The account keeps the forecast, by which commands for later are still judged.
func (a Account) Shown() planner.Status {
	status := a.Status
	if !a.callable() {
		status.AvailableKW, status.AvailableWithNoticeKW, status.AvailableAfterRackLossKW = 0, 0, 0
		status.AvailableWithoutDowngradeKW, status.AvailableByTime = 0, slices.Clone(status.AvailableByTime)
		for at := range status.AvailableByTime {
			status.AvailableByTime[at].KW = 0
		}
	}
	return status
}

// callable reports whether a new command could be recorded, and would reach the gates.
func (a Account) callable() bool { return !a.OutOfTouch && a.Restored == "" && !a.Leaderless }

// OutOfReach says why a scheduled command looks like too much even with full notice, or is empty.
func (a Account) OutOfReach(r command.Request) string {
	if a.NextBaselineKW() <= 0 {
		return ""
	}
	cutKW := r.CutFromKW(a.NextBaselineKW())
	reachKW := a.ReachKW()
	committedKW := a.CommitmentKW
	if a.Week != nil {
		committedKW = a.Week.KW(r.StartAt)
	}
	// Today's forecast is of a site that is ready for today's commitment.
	switch {
	case cutKW <= committedKW && committedKW > a.CommitmentKW:
		return ""
	case a.BetweenCuts == fleet.Save && r.CutKW != nil && r.BaselineKW == 0 && cutKW <= reachKW+a.SavedKW: // it will get ready
		return ""
	case cutKW > committedKW && committedKW < a.CommitmentKW:
		return fmt.Sprintf("the cut of %.1f kW looks out of reach: the site will be ready only for that hour's commitment of %.1f kW",
			cutKW, committedKW)
	case cutKW > reachKW && cutKW > committedKW && committedKW > 0:
		return fmt.Sprintf("the cut of %.1f kW looks out of reach: the commitment is %.1f kW, "+
			"and present traffic would give %.1f kW with notice", cutKW, committedKW, reachKW)
	case cutKW > reachKW:
		return fmt.Sprintf("the cut of %.1f kW looks out of reach: present traffic would give %.1f kW with notice", cutKW, reachKW)
	default:
		return ""
	}
}
