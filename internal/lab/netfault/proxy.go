package netfault

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const (
	packetBytes = 8 << 10
	// windowPackets bounds what one direction of a slow link holds.
	windowPackets = 512
)

// Proxy carries each connection made to listener on to the named node at
// target, under the network's rules, until ctx ends.
func (n *Network) Proxy(ctx context.Context, listener net.Listener, name, target string) {
	n.ProxyFor(ctx, listener, "", name, target)
}

// ProxyFor is Proxy for a listener that only the node callerName uses, whatever its address.
func (n *Network) ProxyFor(ctx context.Context, listener net.Listener, callerName, name, target string) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		connections.Go(func() { n.carry(ctx, caller, callerName, name, target) })
	}
}

func (n *Network) carry(ctx context.Context, caller net.Conn, callerName, name, target string) {
	defer caller.Close()
	if address, ok := caller.RemoteAddr().(*net.TCPAddr); ok && callerName == "" {
		callerName = n.nameOf(address.AddrPort().Addr().Unmap())
	}
	out := n.direction(callerName, name)
	back := n.direction(name, callerName)
	early, ok := handshake(ctx, caller, out, back)
	if !ok {
		return
	}
	callee, err := socket.Dial(ctx, "tcp", target)
	if err != nil {
		return
	}
	// When the end of either direction has crossed the link, the connection is over.
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() {
		caller.Close()
		callee.Close()
	})
	go func() {
		defer hangUp()
		out.pump(ctx, io.MultiReader(early, caller), callee)
	}()
	back.pump(ctx, callee, caller)
}

// handshake waits until both directions are open, and returns what the caller
// sent meanwhile. A caller that gives up first never reaches the other end.
func handshake(ctx context.Context, caller net.Conn, out, back *direction) (early *bytes.Buffer, ok bool) {
	early = new(bytes.Buffer)
	if !out.now().blocked && !back.now().blocked {
		return early, true
	}
	waiting, giveUp := context.WithCancel(ctx)
	go func() {
		defer giveUp()
		_, _ = early.ReadFrom(caller) // until the caller hangs up, or the deadline below
	}()
	ok = out.waitOpen(waiting) && back.waitOpen(waiting)
	_ = caller.SetReadDeadline(time.Now())
	<-waiting.Done()
	return early, ok && ctx.Err() == nil && caller.SetReadDeadline(time.Time{}) == nil
}

// direction is one way along one link. One goroutine uses it at a time.
type direction struct {
	network  *Network
	from, to string
	known    condition
}

func (n *Network) direction(from, to string) *direction {
	return &direction{network: n, from: from, to: to, known: n.between(from, to)}
}

func (d *direction) now() condition {
	select {
	case <-d.known.stale:
		d.known = d.network.between(d.from, d.to)
	default:
	}
	return d.known
}

func (d *direction) waitOpen(ctx context.Context) bool {
	for d.now().blocked {
		select {
		case <-d.known.stale:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// pump copies directly while the link has never been slow, which costs least.
func (d *direction) pump(ctx context.Context, source io.Reader, sink io.Writer) {
	buffer := make([]byte, packetBytes)
	for {
		size, err := source.Read(buffer)
		if !d.waitOpen(ctx) || err != nil {
			return
		}
		if d.known.delay > 0 || d.known.loss > 0 || d.known.queue != nil {
			d.pumpDelayed(ctx, source, sink, buffer, size)
			return
		}
		if _, err := sink.Write(buffer[:size]); err != nil {
			return
		}
	}
}

type packet struct {
	bytes []byte
	due   time.Time
}

// pumpDelayed goes on reading while earlier packets are in flight, so that
// delay does not limit throughput. buffer already holds size bytes.
func (d *direction) pumpDelayed(ctx context.Context, source io.Reader, sink io.Writer, buffer []byte, size int) {
	inFlight := make(chan packet, windowPackets)
	go func() {
		defer close(inFlight)
		for err := error(nil); err == nil && d.waitOpen(ctx); size, err = source.Read(buffer) {
			var queued time.Duration
			if d.known.queue != nil {
				queued = d.known.queue.join()
			}
			select {
			case inFlight <- packet{bytes: slices.Clone(buffer[:size]), due: time.Now().Add(queued + d.network.transit(d.known))}:
			case <-ctx.Done():
			}
			time.Sleep(queued - longestQueue)
		}
		d.waitOpen(ctx)
	}()
	for next := range inFlight {
		select {
		case <-time.After(time.Until(next.due)):
		case <-ctx.Done():
			return
		}
		if _, err := sink.Write(next.bytes); err != nil {
			return
		}
	}
}
