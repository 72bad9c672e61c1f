package tierlink

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

// Path is where a Server takes its machines' connections, which upgrade from HTTP to a JSON message a line, both ways.
const Path = "tier"

const (
	protocol = "ebbgate-tier"
	// These are in real time. An end that is not heard for silentAfter is paused or cut off.
	heartbeatPeriod, silentAfter = 300 * time.Millisecond, time.Second
	maxLineBytes                 = 4 << 20
	// mostUnsent messages may wait for an end that does not read. The stream breaks at one more.
	mostUnsent = 4096
)

// message has at most one of its pointers set, or Cancel. With none, it is a heartbeat.
type message struct {
	// ID numbers a machine's loads.
	ID     uint64     `json:"id,omitempty"`
	Load   *tier.Load `json:"load,omitempty"`
	Cancel bool       `json:"cancel,omitempty"`

	Write          *tier.Context   `json:"write,omitempty"`
	NamelessTokens int             `json:"nameless_tokens,omitempty"`
	Set            *tier.Condition `json:"set,omitempty"`

	// Progress is all that a Server sends.
	Progress *tier.Progress `json:"progress,omitempty"`
}

// stream is either end of a machine's connection.
type stream struct {
	conn   io.ReadWriteCloser
	unsent chan message
}

func newStream(conn io.ReadWriteCloser) *stream {
	return &stream{conn: conn, unsent: make(chan message, mostUnsent)}
}

// send never waits, since engines call it in the middle of a step.
func (s *stream) send(m message) {
	select {
	case s.unsent <- m:
	default:
		s.conn.Close()
	}
}

// run carries messages until the connection breaks, take fails or ctx ends. It calls setSilent when the other end
// falls silent and when it is heard again. No two calls of take and setSilent overlap.
func (s *stream) run(ctx context.Context, from io.Reader, take func(*message) error, setSilent func(bool)) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { s.conn.Close() })
	heard := make(chan *message)
	tasks.Go(func() { cancel(s.write(ctx)) })
	tasks.Go(func() { cancel(read(ctx, from, heard)) })

	silence := time.NewTimer(silentAfter)
	defer silence.Stop()
	for silent := false; ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-silence.C:
			silent = true
			setSilent(true)
		case m := <-heard:
			if silence.Reset(silentAfter); silent {
				silent = false
				setSilent(false)
			}
			if err := take(m); err != nil {
				return err
			}
		}
	}
}

func (s *stream) write(ctx context.Context) (err error) {
	heartbeat, lines := time.NewTicker(heartbeatPeriod), json.NewEncoder(s.conn)
	defer heartbeat.Stop()
	for err == nil {
		select {
		case m := <-s.unsent:
			err = lines.Encode(m)
		case <-heartbeat.C:
			err = lines.Encode(message{})
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func read(ctx context.Context, from io.Reader, heard chan<- *message) error {
	lines := bufio.NewScanner(from)
	lines.Buffer(nil, maxLineBytes)
	for lines.Scan() {
		m := &message{}
		if err := json.Unmarshal(lines.Bytes(), m); err != nil {
			return err
		}
		select {
		case heard <- m:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errors.Join(io.ErrUnexpectedEOF, lines.Err())
}

// ServeHTTP serves one machine for as long as it lives. The machine loses its blocks when its connection ends.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Query().Get("machine")
	if name == "" || r.Header.Get("Upgrade") != protocol {
		http.Error(w, "only `ebbgate sim --cache-tier shared` can use this path", http.StatusBadRequest)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	// A connection that has broken fails the stream's first read.
	_ = conn.SetDeadline(time.Time{})
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
	guest := &remoteMachine{port: s.join(name), stream: newStream(conn)}
	defer guest.edit(func() { guest.left = true })
	_ = guest.stream.run(r.Context(), buffered, guest.take, func(silent bool) { guest.edit(func() { guest.silent = silent }) }) // the machine reports it
}

// remoteMachine is the server's end of a stream.
type remoteMachine struct {
	*port
	stream *stream
	// loads has each *tier.Load under way, by its message's ID.
	loads sync.Map
}

func (g *remoteMachine) take(m *message) error {
	switch {
	case m.Load != nil:
		return g.load(m.ID, m.Load)
	case m.Cancel:
		if l, underWay := g.loads.LoadAndDelete(m.ID); underWay {
			g.Cancel(0, l.(*tier.Load))
		}
	case m.Write != nil:
		if err := m.Write.Validate(m.NamelessTokens); err != nil {
			return err
		}
		g.Write(0, *m.Write, m.NamelessTokens)
	case m.Set != nil:
		if err := m.Set.Validate(); err != nil {
			return err
		}
		g.Set(*m.Set)
	}
	return nil
}

func (g *remoteMachine) load(id uint64, l *tier.Load) error {
	if err := l.Context.Validate(l.HaveTokens); err != nil {
		return err
	}
	tell := func(_ float64, progress tier.Progress) {
		if progress.Done {
			g.loads.Delete(id)
		}
		g.stream.send(message{ID: id, Progress: &progress})
	}
	l.Tell = tell
	if g.loads.Store(id, l); !g.Start(0, l) {
		tell(0, tier.Progress{Done: true, Tokens: l.HaveTokens})
	}
	return nil
}
