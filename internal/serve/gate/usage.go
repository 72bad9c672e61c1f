package gate

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/joules"
)

// A run's energy goes to a router with its pieces, each joule once, and is counted there. The gate counts what no router is told.

const (
	// mostEnergySeries is low, since a site has thousands of gates, and they seldom count for a key.
	mostEnergySeries = 50
	// A stream that its client leaves has been told all but its last trifleS, which is not worth a series for its key.
	trifleS = 1.0
)

// untold is what a run has yet to tell a reader. The run's mutex guards it.
type untold struct {
	wire.Usage
	// takenS is when it was last brought up to date, and toldS when a reader last had it.
	takenS, toldS float64
}

// takeUsage brings that up to date. The caller holds the run's mutex and its instance's.
func (r *run) takeUsage(nowS float64) {
	account := r.in.account
	r.untold.takenS = nowS
	r.untold.Add(wire.Usage{
		Joules: float32(r.state.Ticket.TakeJoules(nowS)), Slowdown: float32(account.Slowdown()), Running: uint16(min(account.Len(), math.MaxUint16)),
	})
}

// usageFor is what a reader's next message would carry. Once that is sure to be sent, told is due.
func (r *run) usageFor(rd *reader) wire.Usage {
	if rd.wantsUsage {
		return r.untold.Usage
	}
	return wire.Usage{}
}

func (r *run) told(rd *reader) {
	if rd.wantsUsage {
		r.untold.Usage, r.untold.toldS = wire.Usage{}, r.untold.takenS
	}
}

// countUntold is due once a run has ended and has no reader.
func (r *run) countUntold() {
	if r.untold.Joules <= 0 {
		return
	}
	key := cmp.Or(r.origin.apiKey, joules.Unclaimed)
	if r.untold.takenS < r.untold.toldS+trifleS {
		key = joules.Unclaimed
	}
	r.in.gate.energy.Add(r.in.gate.Machine.Engines[r.in.index].DeclaredPool(), key, float64(r.untold.Joules))
	r.untold.Joules = 0
}

// countRest gives the meter what a report says, and counts the energy that is no run's.
func (in *instance) countRest(nowS float64, state *report.Instance) {
	in.mu.Lock()
	in.meter.Observe(nowS, float64(state.MeasuredW), state.Foreign)
	idleJ, foreignJ := in.meter.TakeRest(nowS)
	pool := in.spec.Pool
	in.mu.Unlock()
	in.gate.energy.Add(pool, joules.Idle, idleJ)
	in.gate.energy.Add(pool, joules.Unclaimed, foreignJ)
}
