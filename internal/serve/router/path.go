package router

import (
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const (
	// sampledStreams have their sockets read at each tick.
	sampledStreams = 32
	// calmS is how long a router has refused nothing for its network when it says that the trouble is over.
	calmS = 10
)

// ownPath is what the router knows of the delay in its own network. Router.mu guards all but queues.
type ownPath struct {
	clients reach.Clients
	// queues is a copy for the token path, which takes no lock. It is nil while there is none.
	queues atomic.Pointer[queues]
	// worstS is the longest queue of the present spell of congestion, which ends at untilS.
	worstS, untilS float64
}

// queues are in site seconds. Only the peers of the sampled streams are listed.
type queues struct {
	gatesS float64
	peersS map[string]float64
}

func peerOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // without one, all clients are one peer
	return host
}

// queueS is the wait between the gates, the router and one peer.
func (p *ownPath) queueS(peer string) float64 {
	if q := p.queues.Load(); q != nil {
		return max(q.gatesS, q.peersS[peer])
	}
	return 0
}

// trips reads the round trips of some streams' sockets, from a random place in the wheel on.
func (h *heartbeats) trips() (trips []reach.ClientTrip) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, slot := range rand.Perm(len(h.wheel)) {
		watches := h.wheel[slot]
		first := rand.IntN(max(len(watches), 1))
		for i := range watches {
			w := watches[(first+i)%len(watches)]
			c := w.client
			if c == nil || !c.stream {
				continue
			}
			if smoothed, least, ok := socket.RoundTrip(w.conn); ok {
				trips = append(trips, reach.ClientTrip{Peer: c.peer, Conn: c.request.RemoteAddr, SmoothedS: smoothed.Seconds(), LeastS: least.Seconds()})
			}
			if len(trips) == sampledStreams {
				return trips
			}
		}
	}
	return trips
}

// watchPath is due after each tick of the router's Reach. The caller holds mu.
func (rt *Router) watchPath(nowS float64, trips []reach.ClientTrip) {
	p, gates := &rt.path, rt.core.Reach
	p.clients.Tick(trips)
	worst := max(gates.Queue(), p.clients.Worst())
	rt.links.SetPathState(gates.PathState())
	rt.Strain.SetQueued(worst.Pressed())
	rt.metrics.gateQueueS.Set(gates.SiteS(gates.Queue()))
	rt.metrics.clientQueueS.Set(gates.SiteS(p.clients.Worst()))
	var now *queues
	if worst.Pressed() {
		now = &queues{gatesS: gates.SiteS(gates.Queue()), peersS: map[string]float64{}}
		for _, trip := range trips {
			now.peersS[trip.Peer] = gates.SiteS(p.clients.Queue(trip.Peer))
		}
	}
	p.queues.Store(now)

	ms := func(queue reach.Queue) float64 { return math.Round(1000 * gates.SiteS(queue)) }
	switch {
	case worst.RefusedShare() > 0:
		if p.worstS == 0 {
			rt.Log.Warn("this router's network is congested: it refuses new requests, so that accepted ones stay on time",
				"queue_to_gates_ms", ms(gates.Queue()), "queue_to_clients_ms", ms(p.clients.Worst()))
		}
		p.worstS, p.untilS = max(p.worstS, gates.SiteS(worst)), nowS+calmS
	case p.worstS > 0 && nowS > p.untilS:
		rt.Log.Info("this router's network is clear again", "worst_queue_ms", math.Round(1000*p.worstS))
		p.worstS = 0
	}
}

// Advise adds to a response what a client should know when it next chooses a router.
func (rt *Router) Advise(header http.Header, r *http.Request) {
	rt.decide(func(float64) {
		if rt.core.Reach.Distant() || rt.path.clients.Queue(peerOf(r)).Advises() {
			header.Set(chat.HeaderDistant, "1")
		}
	})
}

// servePreferred is /readyz for a balancer that can fall back on the routers which fail it.
func (rt *Router) servePreferred(w http.ResponseWriter, r *http.Request) {
	rt.Advise(w.Header(), r)
	if err := rt.Ready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else if w.Header().Get(chat.HeaderDistant) != "" {
		http.Error(w, "this router is slow or busy: another may be quicker", http.StatusServiceUnavailable)
	}
}
