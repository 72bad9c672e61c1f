package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// These limits are in real time: they guard against clients, who keep no site clock.
const (
	headerTimeout  = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 64 << 10
	// maxHeaderLines is for HTTP/1, where parsing costs by the line. HTTP/2 counts 32 bytes for each line toward maxHeaderBytes.
	maxHeaderLines = 1100
	// frameBytes is HTTP/2's least. Go's default would let any connection claim a buffer of 1 MiB.
	frameBytes = 16 << 10
	stopGrace  = 3 * time.Second
)

// Serve serves Mux at --listen until ctx ends, then gives open requests a few
// seconds. A role with long requests drains them first, and ends ctx afterwards.
func (n *Node) Serve(ctx context.Context) error {
	listener, err := Listen(ctx, "--listen", n.flags.Listen)
	if err != nil {
		return err
	}
	return n.ServeOn(ctx, listener)
}

// ServeOn is Serve on a listener that the caller opened.
func (n *Node) ServeOn(ctx context.Context, listener net.Listener) error {
	if n.flags.Pprof != "" {
		profiler, err := n.startProfiler(ctx)
		if err != nil {
			listener.Close()
			return err
		}
		defer profiler.Close()
	}
	waiting := clients{socket.Listener{Listener: listener}, lobby.Shared(), &n.conns}
	listener = waiting
	if n.PublicTLS != nil {
		var err error
		if listener, err = secure(waiting, n.PublicTLS); err != nil {
			waiting.Close()
			return err
		}
	}
	server := n.newServer(n.Mux)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	n.Log.Info("serving", "address", listener.Addr().String(), "tls", n.PublicTLS != nil)
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	if n.FinishRequests {
		defer n.AwaitDelivery(context.WithoutCancel(ctx))
		return server.Shutdown(context.WithoutCancel(ctx))
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		return server.Close()
	}
	return nil
}

const freeLoopbackPort = "127.0.0.1:0"

// Listen opens a TCP listener, and names the flag if it cannot. An empty
// address is a free loopback port.
func Listen(ctx context.Context, flag, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.WithoutCancel(ctx), "tcp", cmp.Or(address, freeLoopbackPort))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return listener, nil
}

func (n *Node) newServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           n.noteRequests(handler),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: frameBytes, WriteByteTimeout: WriteTimeout},
		ErrorLog:          slog.NewLogLogger(n.Log.Handler(), slog.LevelWarn),
		ConnContext:       connContext,
		ConnState:         n.noteState,
	}
}

// startProfiler uses a listener of its own, so that profiles are never served to clients.
func (n *Node) startProfiler(ctx context.Context) (*http.Server, error) {
	listener, err := Listen(ctx, "--pprof", n.flags.Pprof)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := n.newServer(mux)
	go func() {
		n.Log.Debug("profiler stopped", "error", server.Serve(clients{listener, lobby.Shared(), new(connSet)}))
	}()
	n.Log.Info("profiler serving", "address", listener.Addr().String())
	return server, nil
}
