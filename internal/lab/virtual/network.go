package virtual

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// hopS is the one-way delay of a healthy link.
	hopS = 0.00025
	// retransmitS is TCP's least retransmission timeout; it doubles at each loss.
	retransmitS = 0.2
)

// node is a process on the network. Faults overlap, so each state is a count.
type node struct {
	id                      int
	killed, paused, stopped int
	// cutOff counts the partitions that part it from all other nodes, and so from other sites too.
	cutOff int
	// silentFromS is when it was paused or cut off, while it is.
	silentFromS float64
	// queueS is the wait, each way, in the link of a capped router.
	queueS float64
}

func (n *node) running() bool { return n.killed == 0 && n.paused == 0 }

// linkFault acts on every link with one end in struck and the other in peers.
type linkFault struct {
	struck, peers     []bool
	cutOut, cutIn     bool
	delayS, lossShare float64
}

func (f *linkFault) joins(a, b *node) bool {
	return f.struck[a.id] && f.peers[b.id] || f.peers[a.id] && f.struck[b.id]
}

type network struct {
	random     *rand.Rand
	nodeCount  int
	linkFaults []*linkFault
	// queued is set while any node may have a queue.
	queued bool
}

func (n *network) addNode() node {
	n.nodeCount++
	return node{id: n.nodeCount - 1}
}

// carries reports whether a message sent now would be read.
func (n *network) carries(from, to *node) bool {
	return from.running() && to.running() && n.passes(from, to)
}

// passes reports whether the network would deliver it.
func (n *network) passes(from, to *node) bool {
	for _, f := range n.linkFaults {
		if f.cutOut && f.struck[from.id] && f.peers[to.id] || f.cutIn && f.peers[from.id] && f.struck[to.id] {
			return false
		}
	}
	return true
}

func (n *network) connected(a, b *node) bool { return n.carries(a, b) && n.carries(b, a) }

// loses draws whether one packet between two nodes is lost.
func (n *network) loses(a, b *node) bool {
	return slices.ContainsFunc(n.linkFaults, func(f *linkFault) bool {
		return f.lossShare > 0 && f.joins(a, b) && n.random.Float64() < f.lossShare
	})
}

// delayS draws the time that one message takes between two nodes.
func (n *network) delayS(a, b *node) float64 {
	delayS := hopS + a.queueS + b.queueS
	for _, f := range n.linkFaults {
		if f.joins(a, b) {
			if delayS += f.delayS; jitter > 0 && f.delayS < 0.1 {
				delayS += f.delayS * (math.Exp(jitter*n.random.NormFloat64()) - 1)
			}
			for waitS := retransmitS; f.lossShare > 0 && n.random.Float64() < f.lossShare; waitS *= 2 {
				delayS += waitS
			}
		}
	}
	return delayS
}
