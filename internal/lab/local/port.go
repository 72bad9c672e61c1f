package local

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"syscall"
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// ports hands out loopback ports and keeps them for the cluster's life.
//
// Each is held by a socket that is bound but does not listen. Linux lets a node
// listen on such a port, and gives it to nobody who asks for a free one; while
// the node is dead, connections are refused as usual.
type ports struct {
	// byUse remembers each port, so that a cluster comes back where it was.
	byUse   map[string]int
	sockets []int
}

// reserve returns the host:port for a use such as "router-0".
func (p *ports) reserve(use string) (string, error) {
	socket, port, err := bindLoopback(p.byUse[use])
	if err != nil {
		socket, port, err = bindLoopback(0)
	}
	if err != nil {
		return "", fmt.Errorf("reserving a port for %s: %w", use, err)
	}
	p.byUse[use] = port
	p.sockets = append(p.sockets, socket)
	return netip.AddrPortFrom(loopback, uint16(port)).String(), nil
}

// ReserveAddress holds a loopback port for a program outside any cluster, until release is called.
func ReserveAddress() (address string, release func(), err error) {
	p := &ports{byUse: map[string]int{}}
	address, err = p.reserve("a program")
	p.handOver()
	return address, p.release, err
}

// handOver lets the nodes listen, on systems where a held port would stop them.
func (p *ports) handOver() {
	if runtime.GOOS != "linux" {
		p.release()
	}
}

func (p *ports) release() {
	for _, socket := range p.sockets {
		_ = syscall.Close(socket) // nothing was written
	}
	p.sockets = nil
}

func bindLoopback(wanted int) (socket, port int, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return 0, 0, err
	}
	syscall.CloseOnExec(socket)
	share := func() error { return syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) }
	bind := func() error { return syscall.Bind(socket, &syscall.SockaddrInet4{Addr: loopback.As4(), Port: wanted}) }
	if wanted == 0 {
		err = errors.Join(bind(), share()) // a new port is one that nobody else holds
	} else {
		err = errors.Join(share(), bind()) // an old one may still have connections in TIME_WAIT
	}
	address, nameErr := syscall.Getsockname(socket)
	if bound, ok := address.(*syscall.SockaddrInet4); ok && err == nil {
		return socket, bound.Port, nil
	}
	return 0, 0, errors.Join(err, nameErr, syscall.Close(socket))
}
