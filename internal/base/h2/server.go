// Package h2 serves HTTP/2 to handlers that write many small pieces. In net/http each piece passes through three
// goroutines and takes a write of its own. Here it is put on its connection's queue, and all that is queued leaves together.
//
// Frames and headers are read and checked by golang.org/x/net. There is no server push, no priority and no response trailer.
package h2

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"
)

const (
	maxStreams = 250
	// frameBytes is the largest frame that every peer must accept.
	frameBytes = 16 << 10
	// receiveWindowBytes bounds the bodies that wait for their handlers, on one connection.
	receiveWindowBytes = 1 << 20
	// Streams wait while the write queue holds queueBytes. At twice that, reading stops too, since a frame may need a reply.
	queueBytes = 128 << 10
	// goAwayTimeout is how long a client that was told to leave may stay silent before its connection is closed.
	goAwayTimeout = time.Second
	// discardTimeout is how long a client may go on with a request's body after the response has ended.
	discardTimeout = 5 * time.Second
)

// Configure makes server speak HTTP/2 through this package, with its own limits on headers and idle connections, which must be set.
// A connection that takes nothing for writeTimeout is closed.
func Configure(server *http.Server, writeTimeout time.Duration) {
	stopping, stop := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stop)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(_ *http.Server, secured *tls.Conn, handler http.Handler) {
			ctx := context.Background()
			if based, ok := handler.(interface{ BaseContext() context.Context }); ok { // how net/http passes on its ConnContext
				ctx = based.BaseContext()
			}
			serve(ctx, stopping, secured, settings{server, handler, writeTimeout})
		},
	}
}

type settings struct {
	server       *http.Server
	handler      http.Handler
	writeTimeout time.Duration
}

// serve returns when the connection is of no more use. The caller closes it.
func serve(ctx, stopping context.Context, socket net.Conn, s settings) {
	c := newConn(ctx, socket, s)
	written := make(chan struct{})
	go func() {
		defer close(written)
		c.writeAll()
	}()
	defer context.AfterFunc(stopping, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.goAway(http2.ErrCodeNo)
	})()
	c.end(c.readAll())
	<-written
}
