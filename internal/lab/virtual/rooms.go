package virtual

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/trial"
)

// Gates tell of their room in one of two ways. With ROOM it goes with their reports, and reaches routers with the next plan.
// With DISPATCH they tell one dispatcher after each proposal and at each sweep, and every round of proposals goes by way of that dispatcher.
// The dispatcher is played by the routers' own searches, on one shared list. It never fails, and takes no CPU.

var (
	asksInRounds = trial.On("FAN")
	reportsRoom  = trial.On("ROOM")
	dispatches   = trial.On("DISPATCH")
	// jitter is the standard deviation of the logarithm of a message's delay.
	jitter = trial.Number("JITTER", 0)
)

func (in *instance) slot() plan.Slot { return in.machine.seat.FirstSlot + plan.Slot(in.position) }

func (in *instance) roomTokens() int32 {
	if account, says := in.account.(interface{ RoomTokens(nowS float64) int32 }); says {
		return account.RoomTokens(in.world.nowS)
	}
	return math.MaxInt32
}

// tellRoom sends an instance's room to the one node that keeps the list.
func (in *instance) tellRoom(to *node) {
	w, tokens := in.world, in.roomTokens()
	w.after(w.delayS(&in.machine.node, to), func() { w.rooms[in.slot()] = tokens })
}

func (w *world) startRooms() {
	w.rooms = make([]int32, len(w.instances))
	for slot := range w.rooms {
		w.rooms[slot] = math.MaxInt32 / 2
	}
	if givesNotices {
		w.startNotices()
	}
	if !dispatches {
		return
	}
	w.every(0.01, run.SweepS, func() {
		for _, in := range w.instances {
			const plentyTokens = 8000
			if w.rooms[in.slot()] < plentyTokens && in.machine.running() {
				in.catchUp()
				in.tellRoom(&w.routers[0].node)
				w.probe.messages++
			}
		}
	})
}

// askBy is ask for a proposal, which a dispatcher passes on.
func (r *router) askBy(gate reach.Gate, wait reach.Wait, serve func(*machine), done func(ok bool, found reach.Symptom)) {
	if !dispatches {
		r.ask(gate, wait, serve, done)
		return
	}
	// The dispatcher has already chosen, so the extra hop is charged to the reply.
	w := r.world
	w.probe.messages++
	hopS := min(w.delayS(&r.node, &w.machines[0].node), w.delayS(&r.node, &w.machines[len(w.machines)/2].node))
	r.ask(gate, wait, serve, func(ok bool, found reach.Symptom) { r.later(hopS, func() { done(ok, found) }) })
}

// staleS is how long tokens may lie unread when a gate decides. A real gate reads them at each sweep, and less often under pressure.
var staleS = trial.Number("STALE", 0)

func (in *instance) mayCatchUp() bool { return in.world.nowS-in.caughtUpS >= staleS }
