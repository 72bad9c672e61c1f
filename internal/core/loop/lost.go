package loop

import (
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// After a recovery, nodes may tell of commands that the record has lost. If one is given again, the meter
// shows a site that it has already cut, so it gets the baseline that it first had.

// lostKeptS is how long after nodes last told of a command its id still means that one.
const lostKeptS = 3600.0

// LostBaseline is that of a command which nodes had started, and which the record did not have.
type LostBaseline struct {
	KW       float64
	Measured bool
	GivenKW  float64 `cbor:",omitempty"`
	ToldAtS  float64
	// PlannedAtMS is the site's time of a plan from before the recovery that had it, or 0.
	PlannedAtMS int64 `cbor:",omitempty"`
}

// LostBaselines are by the commands' ids.
type LostBaselines map[string]LostBaseline

// shifted copies those that are still of use at a time, onto a clock that is byS ahead.
func (l LostBaselines) shifted(nowS, byS float64) LostBaselines {
	kept := LostBaselines{}
	for id, lost := range l {
		if nowS-lost.ToldAtS <= lostKeptS {
			lost.ToldAtS += byS
			kept[id] = lost
		}
	}
	return kept
}

// For returns the site's baseline for a request: that of the lost command which it repeats or continues, or else the present one.
func (l LostBaselines) For(request command.Request, present command.Baseline) command.Baseline {
	if lost, found := l.of(request); found {
		present.KW, present.Measured, present.Readiness = lost.KW, lost.Measured, command.Readiness{}
		present.First, present.GivenKW, present.Makeup = true, lost.GivenKW, plan.Makeup{Lost: true}
	}
	return present
}

func (l LostBaselines) of(request command.Request) (LostBaseline, bool) {
	lost, found := l[request.ID]
	if !found {
		lost, found = l[request.BaselineOf]
	}
	if !found && request.Area != "" { // Its call may have been divided again since, and every revision has the same baseline.
		for id, part := range l {
			if command.OfSameCall(id, request.ID) {
				return part, true
			}
		}
	}
	return lost, found
}

// recordedSince reports whether a command was recorded after the plan that had the lost one, and so is given again.
func (l LostBaseline) recordedSince(c command.Command) bool {
	return l.PlannedAtMS != 0 && c.RecordedAt.Add(-c.Real(command.SkewS)).UnixMilli() > l.PlannedAtMS
}

// recall corrects the commands that were given again before nodes had told of them, and returns what the record needs to do the same.
func (l LostBaselines) recall(agenda *command.Agenda) (starts []command.Start) {
	for _, c := range agenda.Commands {
		if lost, found := l.of(c.Request); found && lost.recordedSince(c) {
			start := command.Start{ID: c.ID, At: c.StartedAt, Baseline: l.For(c.Request, command.Baseline{}), Recalled: true}
			if agenda.Rebase(start) {
				starts = append(starts, start)
			}
		}
	}
	return starts
}
