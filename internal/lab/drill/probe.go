package drill

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

// mostProbed other hosts are pinged in turn. With several, one that stalls does not move the median of the hosts that ping it.
const mostProbed = 8

// probe times datagrams to other hosts' drills and back. No node of Ebbgate's has a part in it.
type probe struct {
	mu      sync.Mutex
	tripsMs []float64
}

// probed spreads a host's peers evenly over the others.
func (p *Plan) probed(by int) (addresses []string) {
	others := len(p.Hosts) - 1
	count := min(others, mostProbed)
	for i := range count {
		addresses = append(addresses, p.Hosts[(by+1+i*others/count)%len(p.Hosts)].Echo)
	}
	return addresses
}

// run pings until ctx ends.
func (p *probe) run(ctx context.Context, addresses []string) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	var conns []net.Conn
	start := time.Now()
	for _, address := range addresses {
		conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
		if err != nil {
			return err
		}
		defer conn.Close()
		conns = append(conns, conn)
		readers.Go(func() { p.read(conn, start) })
	}
	for i := 0; ctx.Err() == nil && len(conns) > 0; i++ {
		_, _ = conns[i%len(conns)].Write(binary.BigEndian.AppendUint64(nil, uint64(time.Since(start)))) // a host that is down shows no stall
		time.Sleep(pingPeriod)
	}
	return nil
}

func (p *probe) read(conn net.Conn, start time.Time) {
	for reply := make([]byte, pingBytes); ; {
		n, err := conn.Read(reply)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if n == pingBytes {
			trip := time.Since(start) - time.Duration(binary.BigEndian.Uint64(reply))
			p.mu.Lock()
			p.tripsMs = append(p.tripsMs, 1000*trip.Seconds())
			p.mu.Unlock()
		}
	}
}

// takeMedianMs is that of the echoes that have come since the last call, or 0. A lost one counts for nothing, so that a partition is no stall.
func (p *probe) takeMedianMs() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	trips := p.tripsMs
	if p.tripsMs = nil; len(trips) == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[len(trips)/2]
}
