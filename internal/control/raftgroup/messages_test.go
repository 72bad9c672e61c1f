package raftgroup

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"
)

// messageKind begins with the library's own numbers.
type messageKind byte

const (
	appendMessage messageKind = iota
	voteMessage
	snapshotMessage
	timeoutMessage
	preVoteMessage
	heartbeatMessage
	messageKinds
)

// message is one of Raft's requests, or the reply to it.
type message struct {
	asker, asked string
	kind         messageKind
	isReply      bool

	// These are the request's.
	Term, PrevLogEntry, LeaderCommitIndex uint64
	Entries                               []*raft.Log
}

func (m message) receiver() string {
	if m.isReply {
		return m.asker
	}
	return m.asked
}

// wire decides the fate of each of Raft's messages.
type wire struct {
	fate atomic.Pointer[func(message) bool]
}

// intercept has each message wait for passes, and drops it with its connection if that returns false.
func (w *wire) intercept(passes func(message) bool) { w.fate.Store(&passes) }

func (w *wire) passAll() { w.fate.Store(nil) }

func (w *wire) passes(m message) bool {
	fate := w.fate.Load()
	return fate == nil || (*fate)(m)
}

type dialFunc = func(ctx context.Context, name string) (net.Conn, error)

func (w *wire) tap(from string, dial dialFunc) dialFunc {
	return func(ctx context.Context, to string) (net.Conn, error) {
		conn, err := dial(ctx, to)
		if err != nil {
			return nil, err
		}
		return &tappedConn{Conn: conn, wire: w, from: from, to: to}, nil
	}
}

// tappedConn relies on the transport's writing each small message whole.
type tappedConn struct {
	net.Conn
	wire     *wire
	from, to string
	kind     kind
	awaited  *message
}

func (c *tappedConn) Write(data []byte) (int, error) {
	if c.kind == 0 {
		c.kind = kind(data[0])
	} else if c.kind == kindRaft && c.awaited == nil {
		m := message{asker: c.from, asked: c.to, kind: messageKind(data[0])}
		if err := codec.NewDecoderBytes(data[1:], &codec.MsgpackHandle{}).Decode(&m); err != nil {
			return 0, err
		}
		if m.kind == appendMessage && m.PrevLogEntry == 0 && len(m.Entries) == 0 {
			m.kind = heartbeatMessage
		}
		if !c.wire.passes(m) {
			return 0, net.ErrClosed
		}
		m.isReply = true
		c.awaited = &m
	}
	return c.Conn.Write(data)
}

func (c *tappedConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if m := c.awaited; m != nil && err == nil {
		if c.awaited = nil; !c.wire.passes(*m) {
			return 0, net.ErrClosed
		}
	}
	return n, err
}
