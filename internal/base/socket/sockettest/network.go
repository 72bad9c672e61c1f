// Package sockettest is a network in memory, on which real nodes meet under testing/synctest.
//
// Fake time cannot pass while a goroutine waits on a real socket. These connections behave as loopback TCP does, with bounded buffers,
// half-closes and resets. They have none of the kernel's figures, such as the round trip, so tests of those need real sockets.
package sockettest

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
)

// firstPort is past TCP's last. If code takes one of these addresses to the real network by mistake, the dial fails before it reaches anything.
const firstPort = 100_000

// Network is safe for concurrent use. The zero value is ready.
type Network struct {
	mu        sync.Mutex
	ports     int
	listeners map[string]*listener
	conns     map[*conn]struct{}
}

// NewAddress returns an address that nothing has used.
func (n *Network) NewAddress() string { return n.newAddr(nil).String() }

func (n *Network) newAddr(ip net.IP) *net.TCPAddr {
	n.mu.Lock()
	defer n.mu.Unlock()
	if ip == nil {
		ip = net.IPv4(127, 0, 0, 1)
	}
	n.ports++
	return &net.TCPAddr{IP: ip, Port: firstPort + n.ports}
}

// Listen takes connections to an address from NewAddress.
func (n *Network) Listen(address string) (net.Listener, error) {
	addr := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}
	if _, err := fmt.Sscanf(address, "127.0.0.1:%d", &addr.Port); err != nil || addr.Port < firstPort {
		return nil, fmt.Errorf("the address %q did not come from NewAddress", address)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: addr, Err: os.NewSyscallError("bind", syscall.EADDRINUSE)}
	}
	if n.listeners == nil {
		n.listeners, n.conns = map[string]*listener{}, map[*conn]struct{}{}
	}
	l := &listener{network: n, addr: addr}
	l.changed.L = &n.mu
	n.listeners[address] = l
	return l, nil
}

// Close closes every listener and connection, so that no goroutine is left waiting on one.
func (n *Network) Close() {
	n.mu.Lock()
	var open []interface{ Close() error }
	for _, l := range n.listeners {
		open = append(open, l)
	}
	for c := range n.conns {
		open = append(open, c)
	}
	n.mu.Unlock()
	for _, each := range open {
		_ = each.Close() // its owner may have been first
	}
}

func (n *Network) forget(c *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.conns, c)
}

// Dialer is a socket.Dialer.
type Dialer struct {
	Network *Network
	// Source is the address that listeners see. By default it is 127.0.0.1.
	Source net.IP
}

// DialContext never waits: as with TCP's backlog, a connection is open before it is accepted.
func (d Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	n := d.Network
	source := n.newAddr(d.Source)
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	switch {
	case ctx.Err() != nil:
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	case l == nil:
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	}
	near, far := newPair(n, source, l.addr)
	n.conns[near], n.conns[far] = struct{}{}, struct{}{}
	l.backlog = append(l.backlog, far)
	l.changed.Broadcast()
	return near, nil
}

// listener is guarded by its network's mutex.
type listener struct {
	network *Network
	addr    *net.TCPAddr
	changed sync.Cond
	backlog []*conn
	closed  bool
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.backlog) == 0 && !l.closed {
		l.changed.Wait()
	}
	if l.closed {
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.addr, Err: net.ErrClosed}
	}
	next := l.backlog[0]
	l.backlog = l.backlog[1:]
	return next, nil
}

// Close resets the connections that were not accepted.
func (l *listener) Close() error {
	l.network.mu.Lock()
	if l.closed {
		l.network.mu.Unlock()
		return &net.OpError{Op: "close", Net: "tcp", Addr: l.addr, Err: net.ErrClosed}
	}
	unaccepted := l.backlog
	l.closed, l.backlog = true, nil
	delete(l.network.listeners, l.addr.String())
	l.changed.Broadcast()
	l.network.mu.Unlock()
	for _, c := range unaccepted {
		_ = c.SetLinger(0) // it cannot fail
		_ = c.Close()      // the network may have been first
	}
	return nil
}
