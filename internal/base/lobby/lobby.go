// Package lobby bounds the memory and files that a process spends on unauthenticated connections, over all of its ports.
//
// A connection waits in the lobby unless a request with a valid credential is using it. Past the limit, the connection
// that has waited longest is closed. While large connections hold over half of the limit they are closed first, so that a
// few cannot evict all the others.
package lobby

import (
	"container/list"
	"math"
	"net"
	"sync"
	"syscall"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// ConnBytes is about what a connection costs, with TLS.
const ConnBytes = 32 << 10

// largeBytes is more than a handshake and ordinary headers are charged.
const largeBytes = 4 * ConnBytes

// Lobby holds the waiting connections: new ones, idle ones, and those whose request has no valid key.
//
// Invariant: bytes is the sum of the waiting guests' charges, and is at most limitBytes whenever mu is free.
type Lobby struct {
	limitBytes, files int

	mu      sync.Mutex
	waiting list.List
	bytes   int
	// large lists the waiting guests that are charged over largeBytes, and bytesOfLarge is the sum of their charges.
	large        list.List
	bytesOfLarge int
	// served counts the connections that a request with a credential is using.
	served int
	// replyBytes is the memory held by Visits whose replies may wait for their readers.
	replyBytes int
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

// mostWaiting is how many connections may wait. It is never zero, so that a crowded node can still send refusals.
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
	// inQueue is its place in the lobby's list, or nil if it is not waiting. inLarge is the same for the list of large ones.
	inQueue, inLarge *list.Element
	// authenticated counts its open requests that have shown a credential.
	authenticated int
	// bytes is what it is charged while it waits. requestBytes is the part of that for its open requests.
	bytes, requestBytes int
	left                bool
}

// Enter lets a connection wait. The caller must call Leave when it is closed, or has proved who it is for good.
func (l *Lobby) Enter(conn net.Conn) *Guest {
	g := &Guest{lobby: l, conn: conn}
	g.restartWait(0)
	return g
}

// Begin charges a request to the connection until End. If no other request is open, the connection goes to the back of
// the queue, and its earlier charges are dropped. Begin reports false if the connection has been closed; End need not
// follow.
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
	g.record(bytes)
	for l.bytes > l.limitBytes || l.waiting.Len() > l.mostWaiting() {
		queue := &l.waiting
		if l.bytesOfLarge > l.limitBytes/2 {
			queue = &l.large
		}
		oldest := queue.Front().Value.(*Guest)
		oldest.stopWaiting()
		oldest.left = true
		go socket.HangUp(oldest.conn) // it waits for reads, which may wait for mu
	}
}

// record keeps the lobby's sums and its list of large connections in step with the guest's charge.
func (g *Guest) record(bytes int) {
	l := g.lobby
	l.bytes += bytes - g.bytes
	if g.inLarge != nil {
		l.bytesOfLarge -= g.bytes
	}
	g.bytes = bytes
	switch {
	case bytes > largeBytes:
		l.bytesOfLarge += bytes
		if g.inLarge == nil {
			g.inLarge = l.large.PushBack(g)
		}
	case g.inLarge != nil:
		l.large.Remove(g.inLarge)
		g.inLarge = nil
	}
}

func (g *Guest) stopWaiting() {
	if g.inQueue != nil {
		g.lobby.waiting.Remove(g.inQueue)
		g.inQueue = nil
		g.record(0)
	}
}
