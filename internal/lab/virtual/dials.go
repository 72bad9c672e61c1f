package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// handshakeS is the CPU that a new link takes at both ends together, as measured on real ones.
const handshakeS = 0.0026

// dial is a link that a router of a large site has made on demand. A link that fails is modelled by type link.
type dial struct{ readyS, usedS float64 }

// dialS returns how long a message to a gate must wait for its link, and begins that link if there is none.
func (r *router) dialS(gate reach.Gate) float64 {
	w := r.world
	if !r.dialsOnDemand(gate) {
		return 0
	}
	made, known := r.dials[gate]
	if !known {
		m := w.byName[gate.Name]
		const roundTrips = 2 // TCP's and TLS's
		made.readyS = w.nowS + handshakeS + roundTrips*(w.delayS(&r.node, &m.node)+w.delayS(&m.node, &r.node))
	}
	r.dials[gate] = dial{made.readyS, w.nowS}
	return made.readyS - w.nowS
}

func (r *router) dialsOnDemand(gate reach.Gate) bool {
	return len(r.world.machines) > campus.WindowGates && !r.core.Reach.Watches(gate)
}

func (r *router) Linked(gate reach.Gate) bool {
	if r.dialsOnDemand(gate) {
		made, known := r.dials[gate]
		return known && made.readyS <= r.world.nowS && !r.Lost(gate)
	}
	return !r.Lost(gate)
}

func (w *world) watchDials() {
	if len(w.machines) > campus.WindowGates {
		w.every(0, campus.SweepS, w.sweepDials)
	}
}

// sweepDials counts a link as idle from the start of its last stream, so it closes some sooner than a real router would.
func (w *world) sweepDials() {
	var links []campus.Dialled
	for _, r := range w.routers {
		links = links[:0]
		for gate, made := range r.dials {
			links = append(links, campus.Dialled{Gate: gate, IdleS: w.nowS - made.usedS})
		}
		for _, surplus := range campus.Surplus(links, campus.MostDialled) {
			delete(r.dials, surplus.Gate)
		}
	}
}
