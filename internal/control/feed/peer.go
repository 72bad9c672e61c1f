package feed

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// peer is a gate, a router or another hub that streams to this hub.
type peer struct {
	pki.Peer
	stream
	hub      *Hub
	stale    signal
	declared atomic.Pointer[declared]
	seating  atomic.Pointer[seating]
	ahead    preamble
	heardAtS atomic.Pointer[float64]
	// wantedAtS is when a gate last asked for whole plans, or nil.
	wantedAtS atomic.Pointer[float64]
}

// seating caches a gate's seat in a roster, and whether the roster has its current declaration. Comparing the two is
// costly.
type seating struct {
	roster   *packedRoster
	declared *declared
	seat     plan.Seat
	current  bool
}

func (h *Hub) servePeer(ctx context.Context, queued *queuedConn, config *tls.Config) {
	conn := tls.Server(queued, config)
	ctx, cancel := context.WithCancel(ctx)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { socket.HangUp(conn) })

	guest := lobby.Shared().Enter(conn)
	defer guest.Leave()
	p := &peer{stream: newStream(conn, h.Clock), hub: h, stale: newSignal()}
	err := conn.SetDeadline(time.Now().Add(handshakePatience(h.Clock)))
	err = cmp.Or(err, queued.handshake(ctx, conn))
	if err != nil {
		p.logEnd("turned away a feed stream", err)
		return
	}
	if conn.ConnectionState().NegotiatedProtocol == pki.EnrolProtocol { // it has not shown that it is of this site
		h.Enrol(ctx, conn)
		return
	}
	guest.Leave()
	defer h.Identity.CloseOnRevocation(conn, nil)()
	if state := conn.ConnectionState(); state.NegotiatedProtocol == keygroup.Protocol {
		if pki.PeerOf(state).Role == pki.Router && conn.SetDeadline(time.Time{}) == nil {
			h.Keys(ctx, conn)
		}
		return
	}
	greeted, err := p.greet(conn)
	if err != nil {
		p.logEnd("turned away a feed stream", err)
		return
	}
	p.hear()
	h.peersMu.Lock()
	h.peers[p] = struct{}{}
	h.peersMu.Unlock()
	defer func() {
		h.peersMu.Lock()
		defer h.peersMu.Unlock()
		delete(h.peers, p)
	}()
	writing.Go(func() {
		defer cancel()
		p.writeAll(ctx, greeted)
	})
	if p.isHub() {
		p.wake()
		p.logEnd("dropped a feed stream", p.readAll(maxFrameBytes, p.takeFromHub))
		return
	}
	if p.Role == pki.Router { // a gate is woken by its declaration, so that its seat comes with its first plan
		p.wake()
	}
	p.logEnd("dropped a feed stream", p.readAll(maxNodeFrameBytes, p.takeFromNode))
}

// logEnd logs why a stream ended, unless the peer merely left. A node leaves one hub each time that it compares two.
func (p *peer) logEnd(message string, err error) {
	if _, isNetwork := errors.AsType[*net.OpError](err); isNetwork || errors.Is(err, io.EOF) {
		return
	}
	p.hub.Log.Warn(message, "peer", p.Name, "address", p.conn.RemoteAddr().String(), "error", err)
}

func (p *peer) greet(conn *tls.Conn) (hello, error) {
	p.Peer = pki.PeerOf(conn.ConnectionState())
	if err := p.write(appendFrame(nil, kindHeartbeat, p.hub.heartbeat(p.hub.View(), 0))); err != nil {
		return hello{}, err
	}
	greeted, err := readFirst[hello](p.reader, kindHello)
	if err != nil {
		return greeted, err
	}
	return greeted, checkFormat(greeted.Format, protocol)
}

func (p *peer) isHub() bool { return p.Role == pki.Controller || p.Role == pki.Relay }

func (p *peer) hear() { p.heardAtS.Store(new(p.hub.Clock.NowS())) }

func (p *peer) wake() { p.stale.raise() }

// seatIn is nil until the gate has declared itself.
func (p *peer) seatIn(roster *packedRoster) *seating {
	gate, known := p.declared.Load(), p.seating.Load()
	if gate != nil && (known == nil || known.roster != roster || known.declared != gate) {
		known = &seating{roster: roster, declared: gate}
		known.seat, known.current = roster.seat(&gate.Gate)
		p.seating.Store(known)
	}
	return known
}

func (p *peer) declareIfUnseated() {
	if now := p.seatIn(p.hub.View().confirmedRoster()); !now.current {
		p.hub.batcher.declare(*now.declared)
	}
}

func (p *peer) takeFromNode(k kind, payload []byte) error {
	p.hear()
	switch k {
	case kindReports:
		reports, err := decode[[]envelope](payload)
		if err != nil {
			return err
		}
		return p.hub.reportFrom(p.Peer, reports)
	case kindDeclare:
		gates, err := decode[[]declared](payload)
		if err != nil {
			return err
		}
		if err := checkOwnDeclaration(p.Peer, gates); err != nil {
			return err
		}
		p.declared.Store(&gates[0])
		p.declareIfUnseated()
		p.wake()
	case kindWant:
		p.wantedAtS.Store(new(p.hub.Clock.NowS()))
		p.wake()
	case kindCarriedReport:
		if err := p.hub.takeCarriedReport(payload); err != nil { // its carrier has not read it, and keeps its stream
			p.hub.Log.Warn("ignoring a report that came by way of another node", "by", p.Name, "error", err)
		}
	default: // a frame from a later release
	}
	return nil
}

// reportFrom lets a node speak only for itself, and only in the role of its certificate.
func (h *Hub) reportFrom(author pki.Peer, reports []envelope) error {
	if len(reports) != 1 || reports[0].Name != author.Name || reports[0].Hub || reports[0].Router != (author.Role == pki.Router) {
		return fmt.Errorf("%s sent a report that is not its own", author)
	}
	h.batcher.report(reports)
	return nil
}

func checkOwnDeclaration(author pki.Peer, gates []declared) error {
	if author.Role != pki.Gate || len(gates) != 1 || gates[0].Name != author.Name {
		return fmt.Errorf("%s declared a gate that it is not", author)
	}
	return checkDeclaration(&gates[0].Gate)
}

func (p *peer) takeFromHub(k kind, payload []byte) error {
	p.hear()
	switch k {
	case kindReports:
		reports, err := decode[[]envelope](payload)
		if err == nil {
			p.hub.batcher.report(reports)
		}
		return err
	case kindDeclare:
		gates, err := decode[[]declared](payload)
		if err == nil {
			p.hub.batcher.declare(gates...)
		}
		return err
	case kindHandover:
		if p.Role != pki.Controller {
			return fmt.Errorf("%s sent a leader's memory, which only controllers hold", p.Peer)
		}
		return p.hub.takeHandover(payload)
	default:
		return p.hub.take(k, payload, &p.ahead)
	}
}
