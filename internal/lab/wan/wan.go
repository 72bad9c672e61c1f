// Package wan is the network between the sites of a virtual fleet, and keeps their clocks in step.
//
// Sites run side by side, each on its own goroutine if there are cores enough. A message takes at least its link's one-way time, so a site may run
// ahead of each other site by that much, and no message can reach it in its past. A site takes its messages
// in order of arrival, sender and sending, and after its own events of the same instant. So a run's result
// does not depend on how many cores it has, nor on how they are scheduled.
package wan

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// retransmitS is TCP's least retransmission timeout. It doubles at each loss.
const retransmitS = 0.2

// Network joins a fleet's sites, which it knows by their positions in the scenario.
//
// Site i has run everything before ports[i].clockS, so all that it will yet send leaves at that time or later.
// Everything that it sent earlier is in its receiver's inbox.
type Network struct {
	oneWayS [][]float64
	faults  []scenario.LinkFault

	mu      sync.Mutex // guards each port's clockS and inbox, and each worker's waiting
	ports   []*Port
	workers []*worker
}

// Port is one site's end of the network. Only that site's goroutine may use it.
type Port struct {
	network *Network
	site    int
	random  *rand.Rand
	sent    uint64
	// posted counts the calls of Post here, less those from elsewhere that have been delivered here.
	posted int
	// lastS is when the latest message on the link to each site arrives.
	lastS  []float64
	outbox []message
	// due holds the messages that the site has collected from its inbox, and not yet been given.
	due messages

	clockS float64
	inbox  []message
}

type message struct {
	atS      float64
	from, to int
	order    uint64
	deliver  func()
}

// New returns the network of a fleet, with every site at time 0.
func New(m *scenario.MultiSite) *Network {
	n := &Network{faults: m.Links()}
	for from := range m.Sites {
		oneWayS := make([]float64, len(m.Sites))
		for to := range oneWayS {
			oneWayS[to] = m.RoundTripS(from, to) / 2
		}
		port := &Port{network: n, site: from, random: rand.New(rand.NewPCG(m.Seed, 0x3a9+uint64(from))), lastS: make([]float64, len(m.Sites))}
		n.oneWayS, n.ports = append(n.oneWayS, oneWayS), append(n.ports, port)
	}
	n.formWorkers(runtime.GOMAXPROCS(0))
	return n
}

// Port returns a site's.
func (n *Network) Port(site int) *Port { return n.ports[site] }

// OneWayS is the time that a message takes between two sites, while nothing is wrong.
func (n *Network) OneWayS(from, to int) float64 { return n.oneWayS[from][to] }

// Send has deliver called on another site's goroutine when a message that leaves at nowS gets there. A link is like one
// connection: it keeps its messages in order, and a lost packet holds up those behind it. While a partition lasts,
// what is sent across it is dropped, and the sender is not told.
func (p *Port) Send(nowS float64, to int, deliver func()) {
	atS := nowS + p.network.oneWayS[p.site][to]
	for _, f := range p.network.faults {
		switch {
		case !f.InForce(nowS) || !f.Joins(p.site, to):
		case f.Cuts(p.site):
			return
		default:
			atS += f.DelayMs / 1000
			for waitS := retransmitS; f.Percent > 0 && 100*p.random.Float64() < f.Percent; waitS *= 2 {
				atS += waitS
			}
		}
	}
	p.lastS[to] = max(p.lastS[to], atS)
	p.put(p.lastS[to], to, deliver)
}

// Post is Send for what does not use the links between sites, and so meets none of their faults: a client, or a witness's record.
// It arrives at atS, or after the one-way time if that is later.
func (p *Port) Post(nowS, atS float64, to int, deliver func()) {
	p.posted++
	p.put(max(atS, nowS+p.network.oneWayS[p.site][to]), to, func() {
		p.network.ports[to].posted--
		deliver()
	})
}

func (p *Port) put(atS float64, to int, deliver func()) {
	p.sent++
	p.outbox = append(p.outbox, message{atS, p.site, to, p.sent, deliver})
}

// Advance runs every site up to untilS, and returns when all are there.
// run must do the site's own events up to and at a time, and set its clock to that.
func (n *Network) Advance(untilS float64, run func(site int, toS float64)) {
	var sites sync.WaitGroup
	for _, w := range n.workers {
		sites.Go(func() {
			for p, reachedS := w.await(untilS); p != nil; p, reachedS = w.await(untilS) {
				for len(p.due) > 0 && p.due[0].atS < reachedS {
					next, _ := heap.Pop(&p.due).(message)
					run(p.site, next.atS)
					next.deliver()
				}
				run(p.site, reachedS)
				p.publish(reachedS)
			}
		})
	}
	sites.Wait()
}

// Posted counts what has been given to Post, and not yet delivered. It may be called only between calls of Advance.
func (n *Network) Posted() (count int) {
	for _, p := range n.ports {
		count += p.posted
	}
	return count
}

// horizonS is the earliest that a message which is not yet in the site's inbox could reach it.
func (p *Port) horizonS() float64 {
	horizonS := math.Inf(1)
	for _, other := range p.network.ports {
		if other != p {
			horizonS = min(horizonS, other.clockS+p.network.oneWayS[other.site][p.site])
		}
	}
	return horizonS
}

// publish hands over what the site has sent, and lets the others know how far it has come.
func (p *Port) publish(reachedS float64) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	for _, m := range p.outbox {
		to := p.network.ports[m.to]
		to.inbox = append(to.inbox, m)
	}
	clear(p.outbox)
	p.outbox, p.clockS = p.outbox[:0], reachedS
	for _, w := range p.network.workers {
		w.rouse()
	}
}

// messages is a heap, in the order of delivery.
type messages []message

func (h messages) Len() int      { return len(h) }
func (h messages) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h messages) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].atS, h[j].atS), cmp.Compare(h[i].from, h[j].from), cmp.Compare(h[i].order, h[j].order)) < 0
}

func (h *messages) Push(x any) {
	m, _ := x.(message)
	*h = append(*h, m)
}

func (h *messages) Pop() any {
	last := len(*h) - 1
	m := (*h)[last]
	(*h)[last], *h = message{}, (*h)[:last]
	return m
}
