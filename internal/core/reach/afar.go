package reach

import "slices"

// At a large site a router also uses gates that it does not watch: see package campus. It remembers that such a gate has failed, and
// pings it until it is back. But those are no sample of the site, so they do not decide whether the router is on an island.
// Their replies may have waited for a handshake, so they say nothing of its path either.

// mostAfar bounds the failures that are remembered, and so the dials that they cause. The oldest goes first.
const mostAfar = 256

// Watches reports whether a gate is one of those that SetGates listed.
func (r *Reach) Watches(gate Gate) bool { return r.listed[gate] }

func (r *Reach) isAfar(gate Gate) bool { return r.Afar != nil && !r.listed[gate] && r.Afar(gate) }

// noteAfar makes room for the failure of a gate that is afar.
func (r *Reach) noteAfar(gate Gate) {
	if len(r.downAfar) == mostAfar {
		r.forget(r.downAfar[0])
	}
	r.downAfar = append(r.downAfar, gate)
}

// forget counts a gate as up.
func (r *Reach) forget(gate Gate) {
	delete(r.down, gate)
	if at := slices.Index(r.downAfar, gate); at >= 0 {
		r.downAfar = slices.Delete(r.downAfar, at, at+1)
	}
}

// upCount counts the watched gates that are not down.
func (r *Reach) upCount() int { return len(r.gates) - len(r.down) + len(r.downAfar) }
