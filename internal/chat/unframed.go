package chat

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

type connKey struct{}

// WithConn is the http.Server ConnContext that GuardEnd needs.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// GuardEnd keeps this process's death from looking like the end of a response.
// HTTP/1.0, which nginx speaks by default, marks that end only by a close, and the
// kernel closes a dead process's sockets cleanly. Until release is called, it resets this one.
func GuardEnd(r *http.Request) (release func()) {
	conn := r.Context().Value(connKey{})
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, ok := conn.(*net.TCPConn)
	if !ok || r.ProtoAtLeast(1, 1) {
		return func() {}
	}
	// These fail only on a socket that is already closed.
	_ = socket.SetLinger(0)
	return func() { _ = socket.SetLinger(-1) }
}
