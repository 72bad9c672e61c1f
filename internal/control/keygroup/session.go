package keygroup

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

// session is the server's end of one client's connection.
//
// Invariant: each request holds a place in unanswered from before it is read until its reply is taken to be written, so a send on replies never blocks.
type session struct {
	conn       net.Conn
	unanswered chan struct{}
	replies    chan reply
	// changed asks for a status now.
	changed chan struct{}
}

type reply struct {
	header
	results []keytable.Result
}

// Serve answers a client until its connection or ctx ends. The caller has checked who the client is.
func (s *Server) Serve(ctx context.Context, conn net.Conn) {
	c := &session{conn: conn, unanswered: make(chan struct{}, window), replies: make(chan reply, window), changed: make(chan struct{}, 1)}
	s.sessionsMu.Lock()
	s.sessions[c] = struct{}{}
	s.sessionsMu.Unlock()
	ctx, end := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { socket.HangUp(conn) })
	var running sync.WaitGroup
	for _, task := range []func(context.Context, *session) error{s.read, s.write} {
		running.Go(func() {
			defer end()
			s.Log.Debug("a client of the key table has left", "error", task(ctx, c))
		})
	}
	running.Wait()
	end()
	s.sessionsMu.Lock()
	defer s.sessionsMu.Unlock()
	delete(s.sessions, c)
}

// announce tells every client whether this member leads.
func (s *Server) announce(l *leader) {
	s.leader.Store(l)
	s.sessionsMu.Lock()
	defer s.sessionsMu.Unlock()
	for c := range s.sessions {
		signal(c.changed)
	}
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

func (s *Server) read(ctx context.Context, c *session) error {
	for from := bufio.NewReader(c.conn); ; {
		select {
		case c.unanswered <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		h, ops, err := readFrame(from, nil)
		if err != nil {
			return err
		}
		r := &request{from: c, id: h.ID, ops: ops}
		if err := keytable.DecodeOps(ops, func(*keytable.Op) { r.count++ }); err != nil || r.count > requestOps {
			return keytable.ErrMalformed
		}
		s.take(r, h.Progress)
	}
}

// take passes a request to the proposers, or replies to it.
func (s *Server) take(r *request, seen progress) {
	answer := reply{header: header{ID: r.id}}
	switch l := s.leader.Load(); {
	case l == nil || l.hearWitness(seen) != nil:
	case r.count == 0 || s.afterRestoreS() > 0 || l.unvouched():
		closed := keytable.Result{Outcome: keytable.Closed, OpensInS: max(l.opensInS(), s.afterRestoreS())}
		answer.Progress, answer.results = l.progress(), slices.Repeat([]keytable.Result{closed}, r.count)
	default:
		select {
		case l.requests <- r:
			return
		case <-l.life.Done():
		}
	}
	r.from.replies <- answer
}

func (s *Server) write(ctx context.Context, c *session) error {
	period := time.NewTicker(statusPeriod)
	defer period.Stop()
	var frame []byte
	for next := (reply{header: header{Progress: s.leader.Load().progress()}}); ; {
		frame = startFrame(frame[:0], next.header)
		for i := range next.results {
			frame = keytable.AppendResult(frame, &next.results[i])
		}
		_ = c.conn.SetWriteDeadline(time.Now().Add(silence)) // It fails only on a closed connection, as the write then does.
		if _, err := c.conn.Write(endFrame(frame)); err != nil {
			return err
		}
		select {
		case next = <-c.replies:
			<-c.unanswered
			continue
		case <-c.changed:
		case <-period.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		next = reply{header: header{Progress: s.leader.Load().progress()}}
	}
}
