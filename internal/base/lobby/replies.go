package lobby

import (
	"context"
	"sync/atomic"
)

// One request with a credential takes its whole connection out of the lobby, and on HTTP/2 hundreds of others may share that.
// Closing it would end accepted answers. So the replies that nobody is charged for have room of their own, in which to wait for their readers.

// Visit is one of a connection's many requests.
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

// MayWait reports whether the request's reply may wait for its reader. A refusal is charged to no key, even if it had one.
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

// End gives back the reply's room.
func (v *Visit) End() {
	if v.held {
		l := v.guest.lobby
		l.mu.Lock()
		defer l.mu.Unlock()
		l.replyBytes -= v.bytes
	}
}
