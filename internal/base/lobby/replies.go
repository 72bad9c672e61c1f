package lobby

import (
	"context"
	"sync/atomic"
)

// One authenticated request takes its whole connection out of the lobby. On HTTP/2, hundreds of unauthenticated requests
// may share that connection, and closing it would end accepted answers. So their replies, which no key is charged for,
// have a bounded space of their own in which to wait for their readers.

// Visit is one request on a connection.
type Visit struct {
	guest   *Guest
	bytes   int
	vouched atomic.Bool
	held    bool
}

type visitKey struct{}

// Visit returns a request that holds so many bytes, and the context by which Vouch finds it. End must follow.
func (g *Guest) Visit(ctx context.Context, bytes int) (*Visit, context.Context) {
	v := &Visit{guest: g, bytes: bytes}
	return v, context.WithValue(ctx, visitKey{}, v)
}

// Vouch marks a request as authenticated, which takes its connection out of the lobby until the request ends. It does
// nothing for a connection that is in no lobby.
func Vouch(request context.Context) {
	if v, found := request.Value(visitKey{}).(*Visit); found && !v.vouched.Swap(true) {
		v.guest.restartWait(1)
	}
}

// MayWait reports whether a reply on HTTP/2 may wait for its reader. A refusal is charged to no key, even if it had one.
func (v *Visit) MayWait(refused bool) bool {
	if v.held || v.vouched.Load() && !refused {
		return true
	}
	l := v.guest.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	mostBytes := l.limitBytes / 4
	if v.guest.inQueue != nil { // its connection is charged for it, though perhaps not for long
		mostBytes = l.limitBytes
	}
	v.held = l.replyBytes+v.bytes <= mostBytes
	if v.held {
		l.replyBytes += v.bytes
	}
	return v.held
}

// End gives back the reply's room, and lets the connection wait again.
func (v *Visit) End() {
	if v.vouched.Swap(true) { // so that a late Vouch does nothing
		v.guest.restartWait(-1)
	}
	if v.held {
		l := v.guest.lobby
		l.mu.Lock()
		defer l.mu.Unlock()
		l.replyBytes -= v.bytes
	}
}
