package feed

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// QuietS is how long a stream may go without a plan before its node looks for a better hub.
	QuietS = 3.5 * plan.PeriodS
	// muteS is how long a hub may send nothing before its node moves to any other hub. It is short enough for the node to
	// report through the new hub before the planner counts the node as silent.
	muteS = 2.5 * plan.PeriodS
	// A relay hears a heartbeat each beatS, and waits only relayMuteS. So it has moved before most of its nodes take detours.
	beatS, relayMuteS = plan.PeriodS / 4, plan.PeriodS
	// deadS is how long a stream may carry nothing, or a write may take, before it is closed.
	deadS = plan.StaleS
	// minPatience keeps a fast simulated clock from timing out real handshakes.
	minPatience = 2 * time.Second
	// queuedWrites is how much may wait for a slow hub. Beyond it reports are dropped.
	queuedWrites = 64
)

var errStalled = errors.New("the stream stalled, so what it still holds is of unknown age")

// stream is one connection, at either end.
type stream struct {
	conn     net.Conn
	reader   *bufio.Reader
	patience time.Duration
}

func patience(c clock.Clock) time.Duration { return max(c.Real(deadS), minPatience) }

// handshakePatience is long, since giving up on a slow handshake wastes its work and brings another.
func handshakePatience(c clock.Clock) time.Duration { return 5 * patience(c) }

func newStream(conn net.Conn, c clock.Clock) stream {
	return stream{conn: conn, reader: bufio.NewReader(conn), patience: patience(c)}
}

func (s stream) write(frames []byte) error {
	if err := s.conn.SetWriteDeadline(time.Now().Add(s.patience)); err != nil {
		return err
	}
	_, err := s.conn.Write(frames)
	return err
}

// readAll hands frames to handle until the stream fails. A process that wakes from a pause finds frames whose stated ages
// are too low, so it drops them with the stream.
func (s stream) readAll(limitBytes int, handle func(kind, []byte) error) error {
	deadline := time.Now().Add(s.patience)
	for {
		if err := s.conn.SetReadDeadline(deadline); err != nil {
			return err
		}
		k, payload, err := readFrame(s.reader, limitBytes)
		if err != nil {
			return err
		}
		now := time.Now()
		if now.After(deadline) {
			return errStalled
		}
		deadline = now.Add(s.patience)
		if err := handle(k, payload); err != nil {
			return err
		}
	}
}

// hubRank says how useful a hub is to the nodes below it. Higher is better.
type hubRank int

const (
	rankDead     hubRank = iota
	rankNoPlans          // answers, but gets no plans
	rankLeading          // fed, but its failure would cost reports as well as plans
	rankRelaying         // fed by another
)

// link is a stream to a hub.
type link struct {
	stream
	address string
	clock   clock.Clock
	byRelay bool
	outbox  chan []byte
	ahead   preamble
	last    atomic.Pointer[lastHeartbeat]
	closed  atomic.Bool
}

type lastHeartbeat struct {
	heartbeat
	atS float64
}

// dial connects to a hub and reads its greeting.
func dial(ctx context.Context, h *holder, address string) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakePatience(h.Clock))
	defer cancel()
	through := *cmp.Or(h.Dialer, &net.Dialer{})
	through.Timeout = patience(h.Clock) // TCP waits ever longer to try again, and would be slow to find a network healed
	conn, err := h.trust.dial(ctx, &through, address)
	if err != nil {
		return nil, err
	}
	l := &link{stream: newStream(conn, h.Clock), address: address, clock: h.Clock, outbox: make(chan []byte, queuedWrites)}
	l.byRelay = h.Identity.Role == pki.Relay
	keep := context.AfterFunc(ctx, l.close)
	greeting, err := readFirst[heartbeat](l.reader, kindHeartbeat)
	if err == nil {
		err = checkFormat(greeting.Format, protocol)
	}
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		l.close()
		return nil, err
	}
	l.hear(greeting)
	return l, nil
}

func (l *link) hear(p heartbeat) { l.last.Store(&lastHeartbeat{heartbeat: p, atS: l.clock.NowS()}) }

func (l *link) open() bool { return l != nil && !l.closed.Load() }

// unheardS is the hub's last heartbeat.UnheardS: how long reports have failed to pass some link toward the leader.
func (l *link) unheardS() float64 {
	if !l.open() {
		return 0
	}
	return float64(l.last.Load().UnheardS)
}

func (l *link) hubRank() hubRank {
	if !l.open() {
		return rankDead
	}
	last := l.last.Load()
	sinceS := l.clock.NowS() - last.atS
	switch {
	case sinceS > muteS, sinceS > relayMuteS && l.byRelay:
		return rankDead
	case last.Plan == plan.Version{} || last.PlanAgeS+sinceS > QuietS:
		return rankNoPlans
	case last.Leading:
		return rankLeading
	default:
		return rankRelaying
	}
}

// interim reports whether the hub's last plan is a stand-in's.
func (l *link) interim() bool { return l.last.Load().Plan.Interim > 0 }

// supersedes reports whether other follows a stand-in, and l has a leader that came later. A leader is preferred, since
// only it takes commands.
func (l *link) supersedes(other *link) bool {
	own, others := l.last.Load(), other.last.Load()
	switch {
	case l.hubRank() == rankDead || other.hubRank() == rankDead || !other.interim() || others.Elected:
		return false
	case own.Elected:
		return own.Plan.Epoch >= others.Plan.Epoch
	default:
		return l.hubRank() > rankNoPlans && !l.interim() && own.Plan.Compare(others.Plan) > 0
	}
}

// betterThan prefers a later leader or epoch, and then the higher rank. Every node breaks a tie between hubs with no
// plans in the same way, so that the fleet gathers at one of the controllers that could stand in.
func (l *link) betterThan(other *link) bool {
	if later, earlier := l.supersedes(other), other.supersedes(l); later || earlier {
		return later
	}
	own, others := l.hubRank(), other.hubRank()
	if own > rankNoPlans && others > rankNoPlans {
		if epoch, held := l.last.Load().Plan.Epoch, other.last.Load().Plan.Epoch; epoch != held {
			return epoch > held
		}
	}
	if own != rankNoPlans || others != rankNoPlans {
		return own > others
	}
	heard := other.last.Load()
	return l.last.Load().StandIn && !heard.Seeking && (!heard.StandIn || l.address < other.address)
}

// send never blocks. It drops the frames if there is no link or it is backed up.
func (l *link) send(frames []byte) {
	if l == nil {
		return
	}
	select {
	case l.outbox <- frames:
	default:
	}
}

// run serves the link until it fails or is closed.
func (l *link) run(handle func(kind, []byte, *link) error) error {
	done := make(chan struct{})
	defer close(done)
	defer l.close()
	go l.writeAll(done)
	return l.readAll(maxFrameBytes, func(k kind, payload []byte) error {
		if k != kindHeartbeat {
			return handle(k, payload, l)
		}
		p, err := decode[heartbeat](payload)
		l.hear(p)
		return err
	})
}

func (l *link) writeAll(done <-chan struct{}) {
	for {
		select {
		case frames := <-l.outbox:
			if l.write(frames) != nil {
				l.close()
				return
			}
		case <-done:
			return
		}
	}
}

func (l *link) close() {
	if l != nil && !l.closed.Swap(true) {
		socket.HangUp(l.conn)
	}
}
