package feed

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A hub accepts this many callers for each core, at once and then each real second. Their handshakes take
// about a third of its time, and the rest of a crowd waits in the kernel at no cost. With no time to
// spare, plans and Raft's heartbeats would be late, and that would bring more callers.
const acceptBurst, acceptsPerS = 50, 600

// Hub is a controller's end of the feed. It is safe for concurrent use.
type Hub struct {
	*holder
	// Enrol, if set before Serve, answers callers that want a certificate.
	Enrol func(context.Context, *tls.Conn)
	// Keys, if set before Serve, takes the connections of routers that ask for keygroup.Protocol.
	Keys func(context.Context, net.Conn)
	// ToldRevoked, if set before Serve, takes each node's report.About.Revoked while this hub leads. It must be quick.
	ToldRevoked func(atUnixS map[string]int64)
	// Restored, if set before Serve, reports whether this controller's ledger is known to be an old copy. The hub then serves no
	// plan. The one that it holds may lack a cut, and a node that starts would take it for newer than the gates'.
	Restored func() bool

	uplink   *uplink
	batcher  *batcher
	handover atomic.Pointer[handover]

	peersMu sync.Mutex
	peers   map[*peer]struct{}
	wokeAtS atomic.Pointer[float64]

	sentBytes atomic.Uint64
	behind    atomic.Bool
	// restored is what Restored said at the last beat.
	restored atomic.Bool
}

// NewHub returns a hub that relays to and from options.Controllers, if any.
func NewHub(options Options) *Hub {
	h := &Hub{peers: map[*peer]struct{}{}}
	h.holder = newHolder(options, func(*View) { h.wakePeers() })
	h.wakePeers()
	h.uplink = newUplink(h.holder, h.openUplink, h.takeFromAbove)
	h.batcher = newBatcher(h.Clock, h.uplink.send)
	h.loadHandover()
	return h
}

// Follow streams to the leader at address from now on, or to nobody if it is empty.
func (h *Hub) Follow(address string) {
	if address == "" {
		h.uplink.setHubs()
		return
	}
	h.uplink.setHubs(address)
}

// SetBehind says whether this controller's ledger is too old to plan from. Nodes then gather at another controller.
func (h *Hub) SetBehind(behind bool) { h.behind.Store(behind) }

// RecallRoster gives a restored controller that has never had a plan the ledger's roster, by which new routers find the gates.
func (h *Hub) RecallRoster(ledger Ledger) {
	if !h.restored.Load() || h.View().roster != nil {
		return
	}
	if record, _ := ledger.Membership(); record != nil {
		_ = h.takeFirstRoster(packRoster(record.Roster()).bytes) // It has just been packed.
	}
}

// Serve accepts gates, routers and other hubs on a plain TCP listener, which it
// closes, until ctx ends.
func (h *Hub) Serve(ctx context.Context, listener net.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { h.uplink.run(ctx) })
	running.Go(func() { h.batcher.run(ctx) })
	running.Go(func() { h.saveHandovers(ctx) })
	running.Go(func() { h.Clock.Every(ctx, beatS, h.beat) })
	running.Go(func() { h.Clock.Every(ctx, redeclareS, h.redeclare) })
	running.Go(func() { h.tellAbout(ctx) })
	context.AfterFunc(ctx, func() { listener.Close() })
	defer listener.Close()
	config := h.Identity.ServerConfig(pki.Roles...)
	cores := runtime.GOMAXPROCS(0)
	if h.Keys != nil {
		config.NextProtos = append(config.NextProtos, keygroup.Protocol)
	}
	if h.Enrol != nil {
		config = h.Identity.WithEnrolment(config)
	}
	handshakes := newHandshakeLimiter(max(cores/2, 1))
	for pace := rate.NewLimiter(rate.Limit(cores*acceptsPerS), cores*acceptBurst); pace.Wait(ctx) == nil; {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			h.Log.Warn("cannot accept a feed stream", "error", err)
			h.Clock.Sleep(ctx, plan.PeriodS)
			continue
		}
		running.Go(func() { h.servePeer(ctx, &queuedConn{Conn: conn, places: handshakes}, config) })
	}
}

// tellAbout sends About up to whichever other controller plans.
func (h *Hub) tellAbout(ctx context.Context) {
	cover := envelope{Name: h.Identity.Name, Hub: true, Boot: rand.Uint64()}
	h.Clock.Every(ctx, aboutS, func() {
		cover.Seq++
		if h.About != nil && h.batcher.lead.Load() == nil {
			cover.About = new(h.About())
			cover.About.Revoked = h.knownRevocations()
			h.batcher.report([]envelope{cover})
		}
	})
}

// Stats is what a hub has done, for metrics.
type Stats struct {
	// Streams counts the peers connected now, by role.
	Streams   map[pki.Role]int
	SentBytes uint64
	// Moves counts the streams opened to a controller above.
	Moves uint64
}

// Stats returns the hub's counts.
func (h *Hub) Stats() Stats {
	stats := Stats{
		Streams:   map[pki.Role]int{pki.Gate: 0, pki.Router: 0, pki.Relay: 0, pki.Controller: 0},
		SentBytes: h.sentBytes.Load(), Moves: h.uplink.moves.Load(),
	}
	h.eachPeer(func(p *peer) { stats.Streams[p.Role]++ })
	return stats
}

func (h *Hub) eachPeer(visit func(*peer)) {
	h.peersMu.Lock()
	defer h.peersMu.Unlock()
	for p := range h.peers {
		visit(p)
	}
}

// heartbeat encodes a heartbeat for a peer, which this hub last heard unheardS ago.
func (h *Hub) heartbeat(view *View, unheardS float64) []byte {
	p := heartbeat{Format: protocol, Plan: view.Held.Version(), UnheardS: float32(max(unheardS, h.uplink.current.Load().unheardS()))}
	if lead := h.batcher.lead.Load(); lead != nil {
		p.Leading, p.StandIn = !lead.keepsNodes.Load(), lead.standsIn && !h.behind.Load()
		p.Elected = !lead.standsIn && !h.behind.Load()
	}
	if view.whole != nil {
		p.PlanAgeS = h.Clock.NowS() - view.Held.MadeAtS
		p.Seeking = h.Identity.Role == pki.Relay && h.uplink.current.Load().hubRank() != rankDead
	}
	return encode(p)
}

// beat sends heartbeats, which let peers tell a hub with no plans from a dead one. Hubs get every beat. Nodes are many,
// so they get one only when plans are late.
func (h *Hub) beat() {
	h.restored.Store(h.Restored != nil && h.Restored())
	if h.Restored != nil {
		h.listUnplanned()
	}
	if h.Clock.NowS()-*h.wokeAtS.Load() > 1.25*plan.PeriodS {
		h.wakePeers()
	} else {
		h.wakeHubs()
	}
}

func (h *Hub) wakeHubs() {
	h.eachPeer(func(p *peer) {
		if p.isHub() {
			p.wake()
		}
	})
}

func (h *Hub) wakePeers() {
	h.wokeAtS.Store(new(h.Clock.NowS()))
	h.wakeHubs() // first, since each has a thousand more to tell
	h.eachPeer(func(p *peer) {
		if !p.isHub() {
			p.wake()
		}
	})
}

func (h *Hub) takeFromAbove(k kind, payload []byte, from *link) error {
	if k != kindHandover {
		return h.take(k, payload, &from.ahead)
	}
	return h.takeHandover(payload)
}

// openUplink brings a new parent up to date. It may be a new leader that has
// missed its predecessor's last roster, or that has no roster at all.
func (h *Hub) openUplink(greeting heartbeat) (frames []byte) {
	if view := h.View(); view.confirmedRoster() != nil && view.Held.Version().Compare(greeting.Plan) > 0 {
		frames = appendFrame(frames, kindRoster, view.roster.bytes)
		frames = h.appendWhole(frames, view, nil)
	}
	if left := h.handover.Load(); left != nil {
		frames = h.appendHandover(frames, left)
	}
	h.redeclare()
	h.batcher.replay()
	return frames
}

// redeclareS is how often a declaration goes up until the roster shows it.
const redeclareS = 0.5

// redeclare sends up the declarations of this hub's gates that the roster lacks.
// So a join needs no acknowledgement, and a failover moves no declarations.
func (h *Hub) redeclare() {
	var gates []*peer
	h.eachPeer(func(p *peer) {
		if p.declared.Load() != nil {
			gates = append(gates, p)
		}
	})
	for _, gate := range gates {
		gate.declareIfUnseated()
	}
}
