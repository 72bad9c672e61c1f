package socket

import (
	"context"
	"net"
	"time"
)

// kernelTick is the longest tick in which the kernel times a silence.
const kernelTick = 10 * time.Millisecond

// ProbePeer has the kernel probe a TCP connection in each second that it is idle, from now on.
func ProbePeer(conn net.Conn) {
	// About as long in all as Go's default.
	const probes = 127
	tcp, ok := Beneath(conn).(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	})
	if ok {
		// A shorter idle time can send a probe at once, and the next then waits for the interval that is in force. So the interval is
		// set first, where package net would set it second. These calls fail only once the connection is closed.
		const unchanged = -1
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: unchanged, Interval: time.Second, Count: probes})
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: unchanged, Count: unchanged})
	}
}

// HeardSince reports whether a TCP connection's peer has acknowledged anything since then. Where the kernel cannot tell, it has.
func HeardSince(conn net.Conn, since time.Time) bool {
	return silence(conn) <= time.Since(since)+kernelTick
}

// AwaitPeer probes a connection's peer, and reports whether it is heard from between since and the end of ctx.
func AwaitPeer(ctx context.Context, conn net.Conn, since time.Time) bool {
	const step = 10 * time.Millisecond
	ProbePeer(conn)
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	for !HeardSince(conn, since) {
		select {
		case <-ctx.Done():
			return false
		case <-ticker.C:
		}
	}
	return true
}

// PacketCounts are of the data segments that a TCP connection has sent, that it has sent again, and that its peer then had twice. All wrap around.
type PacketCounts struct{ Sent, Resent, Needless uint32 }
