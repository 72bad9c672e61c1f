// Package grouptest runs the members of a Raft group on a network in memory, for tests under testing/synctest.
package grouptest

import (
	"context"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Network is a set of named listeners. A cut link holds its data back, as TCP
// does, and delivers it when it heals.
type Network struct {
	ctx       context.Context
	mu        sync.Mutex
	listeners map[string]*listener
	cut       map[[2]string]bool
	healed    chan struct{}
}

// NewNetwork returns a network that lasts until ctx ends.
func NewNetwork(ctx context.Context) *Network {
	return &Network{ctx: ctx, listeners: map[string]*listener{}, cut: map[[2]string]bool{}, healed: make(chan struct{})}
}

// CutOneWay holds back what from sends to each of to.
func (n *Network) CutOneWay(from string, to ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range to {
		n.cut[[2]string{from, name}] = true
	}
}

// Cut holds back all traffic between one node and some others.
func (n *Network) Cut(one string, others ...string) {
	for _, other := range others {
		n.CutOneWay(one, other)
		n.CutOneWay(other, one)
	}
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	close(n.healed)
	n.healed = make(chan struct{})
}

func (n *Network) awaitLink(ctx context.Context, from, to string) bool {
	for ctx.Err() == nil && n.ctx.Err() == nil {
		n.mu.Lock()
		cut, healed := n.cut[[2]string{from, to}], n.healed
		n.mu.Unlock()
		if !cut {
			return true
		}
		select {
		case <-healed:
		case <-ctx.Done():
		case <-n.ctx.Done():
		}
	}
	return false
}

// Listen takes over a name.
func (n *Network) Listen(name string) net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &listener{conns: make(chan net.Conn)}
	l.ctx, l.close = context.WithCancel(n.ctx)
	n.listeners[name] = l
	return l
}

// Dialer returns the dial function of the node named from.
func (n *Network) Dialer(from string) func(ctx context.Context, to string) (net.Conn, error) {
	return func(ctx context.Context, to string) (net.Conn, error) {
		if !n.awaitLink(ctx, from, to) || !n.awaitLink(ctx, to, from) {
			return nil, os.ErrDeadlineExceeded
		}
		n.mu.Lock()
		l := n.listeners[to]
		n.mu.Unlock()
		if l == nil {
			return nil, errRefused
		}
		client, nearEnd := net.Pipe()
		farEnd, server := net.Pipe()
		select {
		case l.conns <- server:
		case <-l.ctx.Done():
			return nil, errRefused
		}
		go n.relay(nearEnd, farEnd, from, to)
		go n.relay(farEnd, nearEnd, to, from)
		return client, nil
	}
}

const errRefused = syscall.ECONNREFUSED

func (n *Network) relay(in, out net.Conn, from, to string) {
	const latency = time.Millisecond
	defer out.Close()
	defer context.AfterFunc(n.ctx, func() { _ = in.Close() })()
	buffer := make([]byte, 16<<10)
	for {
		count, err := in.Read(buffer)
		if !n.awaitLink(n.ctx, from, to) || err != nil {
			return
		}
		select {
		case <-time.After(latency):
		case <-n.ctx.Done():
		}
		if _, err := out.Write(buffer[:count]); err != nil {
			return
		}
	}
}

type listener struct {
	ctx   context.Context
	close context.CancelFunc
	conns chan net.Conn
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}

func (*listener) Addr() net.Addr { return &net.UnixAddr{Net: "memory"} }
