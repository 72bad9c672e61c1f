// Package lobby bounds what a process spends on connections that have shown no credential, on all of its ports together.
// Past the limit, the one that has waited longest is closed.
package lobby

import (
	"container/list"
	"context"
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// ConnBytes is about what a connection costs, with TLS.
const ConnBytes = 32 << 10

// turnPeriod lets 4 KiB reads come at 2 MB/s, which take about a tenth of a core to parse at worst.
const turnPeriod = 2 * time.Millisecond

// UnpacedLines of headers are read at once from a connection that has shown no credential. Parsing costs by the line.
const UnpacedLines = 400

// Lobby holds the connections that wait: new ones, those kept alive, and those whose request has no valid key.
type Lobby struct {
	limitBytes, files int

	mu      sync.Mutex
	waiting list.List
	bytes   int
	// served counts the connections that a request with a credential is using.
	served int
	// replyBytes is what the Visits hold whose replies may wait.
	replyBytes int
	// turns are shared by the connections that AwaitTurn.
	turns *time.Ticker
}

// New returns a lobby that may use limitBytes, in a process that may open so many files.
func New(limitBytes, files int) *Lobby { return &Lobby{limitBytes: limitBytes, files: files} }

// Shared is the process's own lobby, which has a quarter of its memory.
var Shared = sync.OnceValue(func() *Lobby {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // without it, only memory is bounded
	return New(budget.MemoryBytes()/4, int(min(limit.Cur, math.MaxInt32)))
})

// clientFiles leaves a quarter of the files for links, engines and the disk.
func (l *Lobby) clientFiles() int { return l.files - l.files/4 }

// Files is how many files the process may open.
func (l *Lobby) Files() int { return l.files }

// mostWaiting is how many connections may wait. Some always may, so that a crowded node can say that it is.
func (l *Lobby) mostWaiting() int { return max(min(l.files/2, l.clientFiles()-l.served), l.files/16) }

// Crowded reports whether requests with a credential hold all the files that clients may have.
func (l *Lobby) Crowded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.served > l.clientFiles()
}

// Guest is one connection. Its lobby's mutex guards it.
type Guest struct {
	lobby *Lobby
	conn  net.Conn
	// inQueue is its place in the lobby's list, or nil if it is not waiting.
	inQueue *list.Element
	// authenticated counts its open requests that have shown a credential.
	authenticated int
	// bytes is what it is charged while it waits. requestBytes is the part of that for its open requests.
	bytes, requestBytes int
	left                bool
	// lines is how many it has sent since it began to wait.
	lines int
	// stopped, if set, is closed when it stops waiting.
	stopped chan struct{}
}

// Enter lets a connection wait. The caller must call Leave when it is closed, or has proved who it is for good.
func (l *Lobby) Enter(conn net.Conn) *Guest {
	g := &Guest{lobby: l, conn: conn}
	g.restartWait(0)
	return g
}

// Begin charges a request until End. If no other is open, the wait counts from now, and what was read is forgotten.
// It reports false, and End need not follow, if the connection has been closed.
func (g *Guest) Begin(bytes int) (open bool) {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	if g.requestBytes == 0 {
		g.requeue()
	}
	g.chargeRequest(bytes)
	return !g.left
}

// End gives back what Begin charged.
func (g *Guest) End(bytes int) {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.chargeRequest(-bytes)
}

func (g *Guest) chargeRequest(bytes int) {
	g.requestBytes += bytes
	if g.inQueue != nil {
		g.setBytes(g.bytes + bytes)
	}
}

// Leave may be called more than once.
func (g *Guest) Leave() {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.stopWaiting()
	g.left = true
}

// CountLines notes what a waiting connection has sent, for AwaitTurn. It reports what Charge does.
func (g *Guest) CountLines(lines int) (open bool) {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	if g.inQueue != nil {
		g.lines += lines
	}
	return !g.left
}

// Charge adds to the memory that a waiting connection is taken to hold, up to mostBytes beside its requests.
// It reports false if the connection has been closed, or is about to be.
func (g *Guest) Charge(bytes, mostBytes int) (open bool) {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	if g.inQueue != nil {
		g.setBytes(min(g.bytes+bytes, mostBytes+g.requestBytes))
	}
	return !g.left
}

// AwaitTurn holds back a waiting connection that has sent over UnpacedLines since its last request. All of those
// together get one turn in each turnPeriod, which bounds the CPU that they take. It gives up after most.
func (g *Guest) AwaitTurn(most time.Duration) (waited time.Duration) {
	l := g.lobby
	l.mu.Lock()
	if g.inQueue == nil || g.lines <= UnpacedLines {
		l.mu.Unlock()
		return 0
	}
	if l.turns == nil {
		l.turns = time.NewTicker(turnPeriod)
	}
	if g.stopped == nil {
		g.stopped = make(chan struct{})
	}
	turns, stopped := l.turns.C, g.stopped
	l.mu.Unlock()
	begun := time.Now()
	select {
	case <-turns:
	case <-stopped:
	case <-time.After(most):
	}
	return time.Since(begun)
}

// restartWait adds to the count of authenticated requests. With none left, the connection goes to the back of the queue.
func (g *Guest) restartWait(change int) {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.authenticated > 0 {
		l.served--
	}
	g.authenticated += change
	if g.authenticated > 0 {
		l.served++
	}
	g.requeue()
}

func (g *Guest) requeue() {
	g.stopWaiting()
	if g.authenticated == 0 && !g.left {
		g.inQueue = g.lobby.waiting.PushBack(g)
		g.setBytes(ConnBytes + g.requestBytes)
	}
}

func (g *Guest) setBytes(bytes int) {
	l := g.lobby
	l.bytes += bytes - g.bytes
	g.bytes = bytes
	for l.bytes > l.limitBytes || l.waiting.Len() > l.mostWaiting() {
		oldest := l.waiting.Front().Value.(*Guest)
		oldest.stopWaiting()
		oldest.left = true
		go socket.HangUp(oldest.conn) // it waits for reads, which may wait for mu
	}
}

func (g *Guest) stopWaiting() {
	if g.inQueue != nil {
		g.lobby.waiting.Remove(g.inQueue)
		g.lobby.bytes -= g.bytes
		g.inQueue, g.bytes, g.lines = nil, 0, 0
	}
	if g.stopped != nil {
		close(g.stopped)
		g.stopped = nil
	}
}

type guestKey struct{}

// Context returns ctx for the requests on the guest's connection.
func (g *Guest) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, guestKey{}, g)
}

// Pace follows a block of headers that may have had over UnpacedLines. It awaits a turn, if their connection is in a lobby.
func Pace(conn context.Context, most time.Duration) {
	if g, found := conn.Value(guestKey{}).(*Guest); found {
		g.CountLines(UnpacedLines + 1)
		g.AwaitTurn(most)
	}
}

// Vouch keeps a request's connection open until the request ends. It does nothing if that is in no lobby.
func Vouch(request context.Context) {
	if v, found := request.Value(visitKey{}).(*Visit); found {
		v.vouched.Store(true)
	}
	g, found := request.Value(guestKey{}).(*Guest)
	if found {
		g.restartWait(1)
		context.AfterFunc(request, func() { g.restartWait(-1) })
	}
}
