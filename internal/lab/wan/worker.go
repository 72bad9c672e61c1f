package wan

import (
	"container/heap"
	"math"
	"slices"
	"sync"
)

// worker is a goroutine, and the sites that it runs. Each site has its own while there are cores for all. With fewer, the nearest
// share, since they must take turns most often, and a turn between goroutines costs a sleep and the processor's cache.
type worker struct {
	network *Network
	ports   []*Port
	// wake is signalled when the worker is waiting and one of its sites may go on.
	wake    sync.Cond
	waiting bool
}

// formWorkers joins the two nearest workers, and of those the smallest, until there is a core for each.
func (n *Network) formWorkers(cores int) {
	for _, p := range n.ports {
		n.workers = append(n.workers, &worker{network: n, ports: []*Port{p}, wake: sync.Cond{L: &n.mu}})
	}
	for len(n.workers) > cores {
		into, from, least := 0, 0, []float64{math.Inf(1)}
		for b, second := range n.workers {
			for a, first := range n.workers[:b] {
				apart := []float64{n.oneWayS[first.ports[0].site][second.ports[0].site], float64(len(first.ports) + len(second.ports))}
				if slices.Compare(apart, least) < 0 {
					into, from, least = a, b, apart
				}
			}
		}
		n.workers[into].ports = append(n.workers[into].ports, n.workers[from].ports...)
		n.workers = slices.Delete(n.workers, from, from+1)
	}
}

// laggard is the worker's site that is furthest behind. If that one may not go on, the others soon could not either.
func (w *worker) laggard() *Port {
	last := w.ports[0]
	for _, p := range w.ports[1:] {
		if p.clockS < last.clockS {
			last = p
		}
	}
	return last
}

// await returns a site that may go on, with its messages collected, and how far. It returns nil once all have reached untilS.
func (w *worker) await(untilS float64) (next *Port, toS float64) {
	w.network.mu.Lock()
	defer w.network.mu.Unlock()
	p := w.laggard()
	if p.clockS >= untilS {
		return nil, 0
	}
	for p.horizonS() <= p.clockS {
		w.waiting = true
		w.wake.Wait()
	}
	for _, m := range p.inbox {
		heap.Push(&p.due, m)
	}
	clear(p.inbox)
	p.inbox = p.inbox[:0]
	return p, min(p.horizonS(), untilS)
}

// rouse wakes the worker if it is waiting and may go on. The caller holds the network's lock.
func (w *worker) rouse() {
	if !w.waiting {
		return
	}
	if p := w.laggard(); p.horizonS() > p.clockS {
		w.waiting = false
		w.wake.Signal()
	}
}
