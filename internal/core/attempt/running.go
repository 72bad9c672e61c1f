package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A lease has room for a share of the new requests that may use it, and so for that share of the answers that they keep running.
// New requests stay within it by their draws. Moved answers come in one burst, so they are held to it by counting what runs at the peer.
// One that finds every lease full is still offered to a peer, but with no claim there: it goes before nobody, and takes no reserve.

// leaseScope names a pool's leases in the site's own area, or those in the others.
type leaseScope struct {
	pool   fleet.Pool
	nearby bool
}

// counted says which of its router's counts a request is in. An Ended one is in none.
type counted struct {
	own, resumable bool
	at             *peer
}

// mayUseScope reports whether the request's key lets it use a pool's leases in the site's own area, or those in the others.
func (r *Request) mayUseScope(nearby bool) bool {
	return r.movable() || nearby && r.MayRunIn == fleet.InArea
}

// countOwn enters a new request among those that leases are shares of, or takes it out. No lease was sized for a resumed answer.
func (r *Request) countOwn(own bool) {
	if own == r.counted.own {
		return
	}
	r.counted.own = own
	for _, nearby := range []bool{false, true} {
		switch scope := (leaseScope{r.Class.Pools[0], nearby}); {
		case !r.mayUseScope(nearby):
		case own:
			r.router.running[scope]++
		default:
			r.router.running[scope]--
		}
	}
}

// setPeer changes the peer that has the request. It is nil for none.
func (r *Request) setPeer(p *peer) {
	r.peer = p
	r.countAt(p)
}

func (r *Request) countAt(p *peer) {
	if was := r.counted.at; was != nil {
		was.running[r.Class.Pools[0]]--
	}
	if r.counted.at = p; p != nil {
		p.running[r.Class.Pools[0]]++
	}
}

func (r *Request) uncount() {
	r.countOwn(false)
	r.countResumable(false)
	r.countAt(nil)
}

// leaseIsFull reports whether a peer runs all that its lease has room for.
func (r *Request) leaseIsFull(p *peer, lease *plan.Lease) bool {
	rt, pool := r.router, r.Class.Pools[0]
	own := rt.running[leaseScope{pool, fleet.InArea.Permits(rt.here, p.Location)}]
	return float64(p.running[pool]) >= max(float64(lease.Share)*float64(own), 1)
}
