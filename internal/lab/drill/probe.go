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
	mu sync.Mutex
	// aheadMs has how far this host's clock was ahead of the other, if each way took half of the trip.
	tripsMs, aheadMs []float64
}

// probed spreads a host's peers evenly over the others of its site, since the way to another site is slow with no stall.
func (p *Plan) probed(by int) (addresses []string) {
	others := slices.DeleteFunc(slices.Concat(p.Hosts[by+1:], p.Hosts[:by]), func(host PlannedHost) bool { return host.Site != p.Hosts[by].Site })
	count := min(len(others), mostProbed)
	for i := range count {
		addresses = append(addresses, others[i*len(others)/count].Echo)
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
	for reply := make([]byte, 2*pingBytes); ; {
		n, err := conn.Read(reply)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if n == len(reply) {
			trip := time.Since(start) - time.Duration(binary.BigEndian.Uint64(reply))
			ahead := time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(reply[pingBytes:])))) - trip/2
			p.mu.Lock()
			p.tripsMs, p.aheadMs = append(p.tripsMs, 1000*trip.Seconds()), append(p.aheadMs, 1000*ahead.Seconds())
			p.mu.Unlock()
		}
	}
}

// takeMediansMs describes the echoes that have come since the last call, or gives 0. A lost one counts for nothing, so that a partition is no stall.
func (p *probe) takeMediansMs() (tripMs, aheadMs float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	trips, ahead := p.tripsMs, p.aheadMs
	if p.tripsMs, p.aheadMs = nil, nil; len(trips) == 0 {
		return 0, 0
	}
	slices.Sort(trips)
	slices.Sort(ahead)
	return trips[len(trips)/2], ahead[len(ahead)/2]
}
