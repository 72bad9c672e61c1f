// Package netfault breaks the network between processes on one machine, with
// no help from them: it puts a TCP proxy in front of a listener, and tells
// callers apart by the loopback address that each connects from.
//
// It acts on byte streams as a faulty network does on TCP's: bytes are never
// dropped or reordered, only held. A blocked link holds them until it heals,
// and a lost packet costs a retransmission's wait.
package netfault

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Rule impairs what some nodes send to others. It acts one way.
type Rule struct {
	From, To []string
	Block    bool
	Delay    time.Duration
	// Loss is the share of packets that must be sent again.
	Loss float64
	// Queue, if set, is shared by every packet that the rule covers.
	Queue *Queue
}

// longestQueue is where a sender is held back, as TCP's window would hold it, so that its writes share packets.
const longestQueue = 250 * time.Millisecond

// Queue passes packets one at a time. It is safe for concurrent use.
type Queue struct {
	perPacket time.Duration

	mu     sync.Mutex
	freeAt time.Time
}

// NewQueue returns an empty queue.
func NewQueue(perPacket time.Duration) *Queue { return &Queue{perPacket: perPacket} }

// join returns how long a packet that comes now takes to pass.
func (q *Queue) join() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	wait := max(time.Until(q.freeAt), 0) + q.perPacket
	q.freeAt = time.Now().Add(wait)
	return wait
}

// Network holds the rules in force. It is safe for concurrent use.
type Network struct {
	// Subnet, if set before any node joins, keeps its nodes' addresses apart from those of other networks.
	Subnet     int
	retransmit time.Duration

	mu      sync.RWMutex
	sources map[netip.Addr]string
	// stranger is the last address that called and had no name.
	stranger netip.Addr
	rules    []*Rule
	// changed is closed, and replaced, whenever the rules change.
	changed chan struct{}

	diceMu sync.Mutex
	dice   *rand.Rand
}

// Outsider names every caller that has no source address of its own.
const Outsider = "clients"

// New returns a healthy network, in which a lost packet will cost retransmit.
func New(seed uint64, retransmit time.Duration) *Network {
	return &Network{
		retransmit: retransmit,
		sources:    map[netip.Addr]string{},
		changed:    make(chan struct{}),
		dice:       rand.New(rand.NewPCG(seed, 0)),
	}
}

// Join gives a node the loopback address from which it must connect.
func (n *Network) Join(name string) netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	const perByte = 250 // clear of .0 and .255
	i := len(n.sources)
	source := netip.AddrFrom4([4]byte{127, byte(1 + n.Subnet + i/perByte/perByte), byte(i / perByte % perByte), byte(1 + i%perByte)})
	n.sources[source] = name
	return source
}

// Know is Join for a node that has its address from another network.
func (n *Network) Know(name string, source netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sources[source] = name
}

// Apply puts rules in force until heal is called.
func (n *Network) Apply(rules ...*Rule) (heal func()) {
	n.change(func() { n.rules = append(n.rules, rules...) })
	return func() {
		n.change(func() { n.rules = slices.DeleteFunc(n.rules, func(r *Rule) bool { return slices.Contains(rules, r) }) })
	}
}

func (n *Network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *Network) nameOf(source netip.Addr) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if name, known := n.sources[source]; known {
		return name
	}
	n.stranger = source
	return Outsider
}

// Stranger is an address whose call was taken for an Outsider's, if there has been any.
func (n *Network) Stranger() netip.Addr {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.stranger
}

// condition is the sum of the rules on one direction of one link.
type condition struct {
	blocked bool
	delay   time.Duration
	loss    float64
	queue   *Queue
	// stale is closed when the condition may have changed.
	stale <-chan struct{}
}

func (n *Network) between(from, to string) condition {
	n.mu.RLock()
	defer n.mu.RUnlock()
	sum := condition{stale: n.changed}
	for _, rule := range n.rules {
		if from != to && slices.Contains(rule.From, from) && slices.Contains(rule.To, to) {
			sum.blocked = sum.blocked || rule.Block
			sum.queue = cmp.Or(rule.Queue, sum.queue)
			sum.delay += rule.Delay
			sum.loss = 1 - (1-sum.loss)*(1-rule.Loss)
		}
	}
	return sum
}

// transit draws the time that a packet takes. As in TCP, each repeated loss doubles the wait.
func (n *Network) transit(c condition) time.Duration {
	const maxRetransmissions = 8
	total := c.delay
	if c.loss > 0 {
		n.diceMu.Lock()
		defer n.diceMu.Unlock()
		for lost := 0; lost < maxRetransmissions && n.dice.Float64() < c.loss; lost++ {
			total += n.retransmit << lost
		}
	}
	return total
}
