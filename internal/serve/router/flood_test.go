package router_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/strain/straintest"
)

// narrowPath is a host's network that carries so many packets a second, of all its connections and both ways, in the order of their sending.
type narrowPath struct {
	// ended lets all packets through, once the test is over.
	ended <-chan struct{}

	mu        sync.Mutex
	perPacket time.Duration
	freeAt    time.Time
}

// narrow lets no packet through for a while, and then packetsPerS.
func (p *narrowPath) narrow(stall time.Duration, packetsPerS int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freeAt, p.perPacket = time.Now().Add(stall), time.Second/time.Duration(packetsPerS)
}

// enqueue returns when a packet will have passed.
func (p *narrowPath) enqueue() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freeAt = time.Now().Add(max(time.Until(p.freeAt), 0) + p.perPacket)
	return p.freeAt
}

// carry takes each read for one packet.
func (p *narrowPath) carry(to, from net.Conn) {
	type packet struct {
		data []byte
		at   time.Time
	}
	sent := make(chan packet, 256)
	go func() {
		defer close(sent)
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			sent <- packet{slices.Clone(buffer[:n]), p.enqueue()}
			if err != nil {
				return
			}
		}
	}()
	for next := range sent {
		select {
		case <-time.After(time.Until(next.at)):
		case <-p.ended:
		}
		_, _ = to.Write(next.data) // the other direction's reader sees the failure
	}
	to.Close()
}

// addRouterBehind adds a router whose gates lie behind a path, and answer only pings.
func (s *site) addRouterBehind(path *narrowPath, count int) *front {
	server := &gatelink.Server{Clock: s.clock, Strain: straintest.New(s.t, s.clock).Monitor, Handle: func(stream *gatelink.Stream) {
		if ping, err := stream.Receive(); err == nil {
			_ = stream.Send(ping) // the router has stopped waiting
		}
	}}
	go server.Watch(s.ctx)
	gates := make([]plan.Gate, count)
	for at := range gates {
		listener := s.listen("")
		gates[at] = s.machines[0].gate.Declaration()
		gates[at].Name, gates[at].Address = fmt.Sprint("gate-", at), listener.Addr().String()
		config := s.pki.Identity(pki.Gate, gates[at].Name).ServerConfig(pki.Router)
		config.NextProtos = []string{gatelink.Protocol}
		go func() {
			for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
				near, far := net.Pipe()
				go path.carry(near, outer)
				go path.carry(outer, near)
				go server.Adopt(tls.Server(far, config))
			}
		}()
	}
	roster := plan.Roster{Numbering: 1}.Join(gates...)
	s.addRouter("narrow", &roster)
	f := s.routers[len(s.routers)-1]
	s.await("the router to link to every gate", func() bool { return total(f.metrics, "ebbgate_router_links") == float64(count) })
	return f
}

func TestARoutersPingsDoNotFloodANarrowPathAfterAStall(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const gates = 200
		s, path := newSite(t, layout{machines: 1, clockScale: 1}), &narrowPath{ended: t.Context().Done()}
		f := s.addRouterBehind(path, gates)
		s.clock.Sleep(s.ctx, 1)
		path.narrow(time.Second, 2*gates)
		s.clock.Sleep(s.ctx, 2)
		require.EqualValues(t, gates, total(f.metrics, "ebbgate_router_unreachable_gates"))
		s.clock.Sleep(s.ctx, 13)
		assert.Zero(t, total(f.metrics, "ebbgate_router_unreachable_gates"))
		assert.Less(t, time.Until(path.enqueue()), 100*time.Millisecond, "the path's queue")
	})
}
