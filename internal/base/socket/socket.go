// Package socket makes the small reads and writes of a token stream cheaper, and reaches beneath TLS.
//
// Go treats each system call as one that may block: it wakes its monitor thread, which then polls
// every 20 µs, and hands the processor to another thread if the call is slow. A socket's calls never
// block, so on Linux they are made without telling the scheduler. Waiting is still the runtime's.
package socket

import (
	"context"
	"net"
	"time"
)

// PartBytes is the most that may be written to a Spooler between two times at which it is empty.
const PartBytes = 64 << 10

// Spooler is what Quick adds to a connection. It lets a goroutine that must not wait
// write through TLS and net/http, since nothing beneath them does.
type Spooler interface {
	// Spool turns spooling on or off. While it is on, Write never waits: what the socket cannot take is sent in the
	// background, under the write deadline. A writer must Drain after PartBytes, and before it turns spooling off.
	Spool(on bool)
	// Spooled reports whether anything waits to be sent, or has failed to be.
	Spooled() bool
	// Drain waits until all has been sent.
	Drain() error
}

// Poller is the other thing that Quick adds. It lets one goroutine read many connections in turn, and sleep between its rounds.
type Poller interface {
	// Mute turns off, or back on, the wake-up that the process gets when a little data arrives.
	// Much data, or the connection's end, still wakes it. While muted, use only ReadNow.
	Mute(on bool)
	// ReadNow is a Read that never waits. It returns 0 and nil if nothing has arrived.
	ReadNow(into []byte) (int, error)
	// Watch calls look at once and after each wake-up, until it is done, the read deadline passes or the connection
	// is closed. No wake-up comes for what look leaves unread. It must not close the connection.
	Watch(look func() (done bool)) error
}

// Listener gives Quick connections.
type Listener struct{ net.Listener }

// Accept waits for the next connection.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Quick(conn), err
}

// Dial opens a Quick connection. It fits http.Transport's DialContext.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := DialFunc(new(net.Dialer).DialContext).unlessReplaced(ctx, network, address)
	return Quick(conn), err
}

// Dialer opens connections. A node has a *net.Dialer, and a test on fake time has one from package sockettest.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// DialFunc opens a connection.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// DialWithin returns a DialFunc that gives up after timeout.
func DialWithin(dialer Dialer, timeout time.Duration) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return dialer.DialContext(ctx, network, address)
	}
}

type dialKey struct{}

// WithDial makes Dial and PollingTransport open their connections with dial. Tests in virtual time need it, since that time cannot
// pass while a real socket is being read.
func WithDial(ctx context.Context, dial DialFunc) context.Context {
	return context.WithValue(ctx, dialKey{}, dial)
}

func (dial DialFunc) unlessReplaced(ctx context.Context, network, address string) (net.Conn, error) {
	if other, replaced := ctx.Value(dialKey{}).(DialFunc); replaced {
		dial = other
	}
	return dial(ctx, network, address)
}
