package load

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// spareFiles are kept from connections, so that a process whose clients have used up their share can still record that.
const spareFiles = 200

var errOutOfFiles = errors.New("the load generator may open no more files")

// processConnections counts those of every generator in the process.
var processConnections atomic.Int64

// dialer opens a generator's connections, and counts those that it may not.
type dialer struct {
	most   int64
	denied atomic.Int64
}

func newDialer() *dialer {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil || limit.Cur > math.MaxInt32 {
		return &dialer{most: math.MaxInt32}
	}
	return &dialer{most: max(int64(limit.Cur)-spareFiles, int64(limit.Cur)/2)}
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	release := sync.OnceFunc(func() { processConnections.Add(-1) })
	if processConnections.Add(1) > d.most {
		release()
		d.denied.Add(1)
		return nil, &net.OpError{Op: "dial", Net: network, Err: errOutOfFiles}
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	socket, opened := conn.(*net.TCPConn)
	if !opened {
		release()
		return conn, err
	}
	return &countedConn{socket, release}, nil
}

// countedConn still shows its socket, which package resume asks how far an upload has got. That also compares connections,
// so this is used by pointer.
type countedConn struct {
	*net.TCPConn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.TCPConn.Close()
}
