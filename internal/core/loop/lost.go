package loop

import (
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// After a recovery, nodes may tell of commands that the record has lost. If one is given again, the meter
// shows a site that it has already cut, so it gets the baseline that it first had.

// lostKeptS is how long after nodes last told of a command its id still means that one.
const lostKeptS = 3600.0

// LostBaseline is that of a command which nodes had started, and which is not in the agenda.
type LostBaseline struct {
	KW       float64
	Measured bool
	ToldAtS  float64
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
	for _, id := range []string{request.ID, request.BaselineOf} {
		if lost, found := l[id]; found {
			present.KW, present.Measured, present.Readiness = lost.KW, lost.Measured, command.Readiness{}
			break
		}
	}
	return present
}
