package socket

import (
	"context"
	"net"
	"time"
)

// kernelTick is the longest tick in which the kernel times a silence.
const kernelTick = 10 * time.Millisecond

// AwaitPeer reports whether a TCP connection's peer is heard from between since and the end of ctx. It has the kernel probe
// an idle connection each second from now on. Where the kernel cannot tell, the peer counts as heard.
func AwaitPeer(ctx context.Context, conn net.Conn, since time.Time) bool {
	const (
		step = 10 * time.Millisecond
		// About as long in all as Go's default.
		probes = 127
	)
	tcp, ok := Beneath(conn).(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	})
	if ok {
		// It fails only once the connection is closed.
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: probes})
	}
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	for silence(conn) > time.Since(since)+kernelTick {
		select {
		case <-ctx.Done():
			return false
		case <-ticker.C:
		}
	}
	return true
}
