package raftgroup

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/lobby"
)

// peerTimeout bounds one exchange between members. It only frees resources:
// failover does not wait for it.
const peerTimeout = 2 * time.Second

// The receiver of a snapshot waits snapshotSilence for its next bytes, and can neither vote nor follow meanwhile. The sender
// waits for the receiver's disk, and so for up to hungWrite.
const snapshotSilence = 2 * peerTimeout

// kind is what a connection between members is for.
type kind uint8

const (
	kindRaft kind = iota + 1
	kindPosition
	kindCommit // a position, after committing an entry
	kindCall
	kindProbe  // a position, after timing a write
	kindShared // another group's: see SharePort
	kindFacts  // see compare.go
	kindTail   // see tail.go
)

// answerTime bounds the wait for a position.
func (k kind) answerTime() time.Duration {
	if k == kindProbe {
		return hungWrite
	}
	return peerTimeout
}

// greeting opens each connection.
type greeting struct {
	Kind       kind
	Generation uint64
}

// peers is a member's network. It carries every kind of connection on one port.
type peers struct {
	ctx       context.Context
	cfg       settings
	answer    func(ctx context.Context, asked kind) position
	tellFacts func(net.Conn)
	tellTail  func(net.Conn)
	calls     *inbox
	shared    atomic.Pointer[inbox]
	// positions has each member's last answer, as a heard.
	positions sync.Map
	// raft is nil until the member has joined, so until then it answers no Raft message.
	raft atomic.Pointer[stream]
}

func newPeers(ctx context.Context, cfg settings, answer func(context.Context, kind) position) *peers {
	return &peers{ctx: ctx, cfg: cfg, answer: answer, calls: newInbox(ctx, cfg.Name)}
}

func (p *peers) serve() {
	var serving sync.WaitGroup
	defer serving.Wait()
	context.AfterFunc(p.ctx, func() { _ = p.cfg.Listener.Close() })
	for {
		conn, err := p.cfg.Listener.Accept()
		if err == nil {
			guest := lobby.Shared().Enter(conn)
			serving.Go(func() { p.dispatch(p.own(conn), guest) })
		} else if !clock.Wait(p.ctx, p.cfg.Patience()) {
			_ = p.cfg.Listener.Close()
			return
		}
	}
}

func (p *peers) dispatch(conn net.Conn, guest *lobby.Guest) {
	var hello greeting
	_ = conn.SetDeadline(time.Now().Add(peerTimeout))
	err := binary.Read(conn, binary.BigEndian, &hello)
	guest.Leave()
	stream, shared := p.raft.Load(), p.shared.Load()
	switch {
	case err != nil:
	case hello.Kind == kindCall:
		p.calls.deliver(conn)
		return
	case hello.Kind == kindShared && shared != nil:
		shared.deliver(conn)
		return
	case hello.Kind == kindRaft && stream != nil && hello.Generation == stream.generation:
		stream.deliver(conn)
		return
	case hello.Kind == kindFacts:
		p.tellFacts(conn)
	case hello.Kind == kindTail:
		p.tellTail(conn)
	case hello.Kind == kindPosition || hello.Kind == kindCommit || hello.Kind == kindProbe:
		_ = conn.SetDeadline(time.Now().Add(hello.Kind.answerTime()))
		_ = json.NewEncoder(conn).Encode(p.answer(p.ctx, hello.Kind)) // The other end asks again.
	}
	_ = conn.Close()
}

func (p *peers) dial(ctx context.Context, name string, k kind) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	raw, err := p.cfg.Dial(ctx, name)
	if err != nil {
		return nil, err
	}
	conn, hello := p.own(raw), greeting{Kind: k}
	if stream := p.raft.Load(); stream != nil {
		hello.Generation = stream.generation
	}
	_ = conn.SetDeadline(time.Now().Add(peerTimeout))
	if err := binary.Write(conn, binary.BigEndian, hello); err != nil {
		_ = conn.Close()
		return nil, err
	}
	_ = conn.SetDeadline(time.Time{})
	return conn, nil
}

func (p *peers) ask(ctx context.Context, name string, k kind) (answer position, err error) {
	const maxAnswerBytes = 1 << 16
	conn, err := p.dial(ctx, name, k)
	if err != nil {
		return answer, err
	}
	defer func() { _ = conn.Close() }()
	askedAt := time.Now()
	_ = conn.SetDeadline(askedAt.Add(k.answerTime()))
	err = json.NewDecoder(io.LimitReader(conn, maxAnswerBytes)).Decode(&answer)
	if err != nil {
		return answer, err
	}
	p.positions.Store(name, heard{answer, askedAt})
	if p.cfg.Heard != nil {
		p.cfg.Heard(name, Clocks{Wall: answer.Wall, Site: answer.Site, Leading: answer.Leading, AskedAt: askedAt})
	}
	return answer, nil
}

// keepAsking keeps a member's last position fresh until ctx ends.
func (p *peers) keepAsking(ctx context.Context, name string) {
	for clock.Wait(ctx, time.Second) {
		_, _ = p.ask(ctx, name, kindPosition) // The last answer stands.
	}
}

// heard is a member's answer, with the time at which it was asked.
type heard struct {
	position
	askedAt time.Time
}

// lastPosition is zero for a member that has never answered.
func (p *peers) lastPosition(name string) heard {
	stored, _ := p.positions.Load(name)
	last, _ := stored.(heard)
	return last
}

// heardLately reports whether a member has answered any of the last few times that it was asked.
func (p *peers) heardLately(name string) bool {
	const silence = 2500 * time.Millisecond
	return time.Since(p.lastPosition(name).askedAt) < silence
}

// unheard names the other members that have not been heard lately.
func (p *peers) unheard() []string { return slices.DeleteFunc(p.cfg.others(), p.heardLately) }

// transport starts to accept Raft's connections, from members of one generation only.
func (p *peers) transport(generation uint64) *raft.NetworkTransport {
	s := &stream{inbox: newInbox(p.ctx, p.cfg.Name), peers: p, generation: generation}
	p.raft.Store(s)
	return raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: s, Logger: raftLogger(p.cfg.Log), Timeout: peerTimeout,
		MaxPool:                 2, // For heartbeats and for entries. Each holds 256 KB at both ends.
		MaxRPCsInFlight:         1, // A pipeline would go around the guard.
		MsgpackUseNewTimeFormat: true,
	})
}

// bulkTransport only sends, and limits each wait in place of the whole exchange.
func (p *peers) bulkTransport() *raft.NetworkTransport {
	return raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: bulkStream{&stream{inbox: newInbox(p.ctx, p.cfg.Name), peers: p}}, Logger: raftLogger(p.cfg.Log), MsgpackUseNewTimeFormat: true,
	})
}

type bulkStream struct{ *stream }

func (s bulkStream) Dial(name raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	conn, err := s.stream.Dial(name, timeout)
	if err != nil {
		return nil, err
	}
	return patientConn{conn, hungWrite}, nil
}

// patientConn gives each read and write a deadline of its own.
type patientConn struct {
	net.Conn
	patience time.Duration
}

func (c patientConn) Read(data []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.patience))
	n, err := c.Conn.Read(data)
	if err != nil {
		_ = c.Close() // Raft reads on after an error, and would wait again.
	}
	return n, err
}

func (c patientConn) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(c.patience))
	return c.Conn.Write(data)
}

// own wraps a connection so that it closes when the member stops. Stopping then waits for no peer.
func (p *peers) own(conn net.Conn) net.Conn {
	return ownedConn{conn, context.AfterFunc(p.ctx, func() { _ = conn.Close() })}
}

type ownedConn struct {
	net.Conn
	disown func() bool
}

func (c ownedConn) Close() error {
	c.disown()
	return c.Conn.Close()
}

// stream is Raft's view of the network. Its addresses are members' names, so
// that a controller can move without a change to the log.
type stream struct {
	*inbox
	peers      *peers
	generation uint64
}

func (s *stream) Dial(name raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	return s.peers.dial(s.peers.ctx, string(name), kindRaft)
}

// inbox is a net.Listener for connections that were accepted elsewhere.
type inbox struct {
	name  memberAddr
	conns chan net.Conn
	done  <-chan struct{}
	close context.CancelFunc
}

func newInbox(ctx context.Context, name string) *inbox {
	ctx, cancel := context.WithCancel(ctx)
	return &inbox{name: memberAddr(name), conns: make(chan net.Conn), done: ctx.Done(), close: cancel}
}

func (b *inbox) deliver(conn net.Conn) {
	_ = conn.SetDeadline(time.Time{})
	select {
	case b.conns <- conn:
	case <-b.done:
		_ = conn.Close()
	}
}

func (b *inbox) Accept() (net.Conn, error) {
	select {
	case conn := <-b.conns:
		return conn, nil
	case <-b.done:
		return nil, net.ErrClosed
	}
}

func (b *inbox) Close() error {
	b.close()
	return nil
}

func (b *inbox) Addr() net.Addr { return b.name }

type memberAddr string

func (memberAddr) Network() string  { return "controller" }
func (a memberAddr) String() string { return string(a) }

// raftLogger puts Raft's own lines at debug level: it logs an error at every
// failed heartbeat. The member reports what an operator can act on.
func raftLogger(log *slog.Logger) hclog.Logger {
	level := hclog.Off
	if log.Enabled(context.Background(), slog.LevelDebug) {
		level = hclog.Info
	}
	return hclog.New(&hclog.LoggerOptions{Name: "raft", Level: level, DisableTime: true, Output: debugWriter{log}})
}

type debugWriter struct{ log *slog.Logger }

func (w debugWriter) Write(line []byte) (int, error) {
	w.log.Debug(strings.TrimSpace(string(line)))
	return len(line), nil
}
