package router

import (
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// carriers bequests of one stopping gate are on their way at once.
const carriers = 16

// otherHeirsWait is real time.
const otherHeirsWait = 30 * time.Millisecond

// slowestBytesPerS is the least speed that an heir is allowed. One that falls silent loses its link sooner.
const slowestBytesPerS = 1 << 20

// heirWait is for a gate that is sent a bequest.
func heirWait(bequest *gatelink.Bequest) reach.Wait {
	wait := reach.Wait{LeastS: reach.PromptS, MostS: reach.LongestWaitS}
	if bequest.Answer != nil {
		wait.MostS += float64(bequest.Answer.Bytes()) / slowestBytesPerS
	}
	return wait
}

// collect carries what a departing gate knows of idempotency keys to other gates, until it has no more to give.
func (rt *Router) collect(from reach.Gate) {
	if _, busy := rt.collecting.LoadOrStore(from, true); busy {
		return
	}
	defer rt.collecting.Delete(from)
	var running sync.WaitGroup
	for range carriers {
		running.Go(func() {
			for more := true; more; {
				more = rt.carry(from)
			}
		})
	}
	running.Wait()
}

// carry reports whether it has passed on one bequest.
func (rt *Router) carry(from reach.Gate) bool {
	stream, err := rt.links.Open(rt.life, from)
	if err != nil {
		return false
	}
	defer stream.Close()
	stream.Widen()
	// Its size is unknown, so the wait ends only with the link: when the gate falls silent, or exits.
	var bequest gatelink.Bequest
	if stream.Send(&gatelink.Collect{}) != nil || stream.Expect(&bequest) != nil {
		return false
	}
	if bequest.Answer != nil {
		bequest.Pointer.Moves++
		keepers := rt.passOn(&bequest, from, 1)
		if len(keepers) == 0 {
			return false
		}
		bequest.Answer, bequest.Pointer.Gate = nil, keepers[0]
	}
	var inherited gatelink.Inherited
	takers := rt.passOn(&bequest, from, attempt.RegistrarCount)
	if len(takers) == 1 {
		inherited.Sole = takers[0].Name
	}
	return len(takers) > 0 && stream.Send(&inherited) == nil
}

// passOn returns the few gates that have taken a stopping one's bequest.
func (rt *Router) passOn(bequest *gatelink.Bequest, from reach.Gate, count int) []reach.Gate {
	var heirs []reach.Gate
	rt.decide(func(float64) { heirs, bequest.Membership = rt.core.Heirs(bequest.Key, from), rt.core.Membership() })
	if takers := rt.bequeath(bequest, heirs, count); len(takers) > 0 {
		return takers
	}
	rt.decide(func(float64) { heirs = rt.core.SpareHeirs(bequest.Key, from, heirs) })
	return rt.bequeath(bequest, heirs, count)
}

// bequeath offers a bequest to a few heirs at once, and to the next ones in place of those that do not take it.
// It returns those that have done so within otherHeirsWait of the first. The others still may, but a slow disk holds up no carrier.
func (rt *Router) bequeath(bequest *gatelink.Bequest, heirs []reach.Gate, count int) (takers []reach.Gate) {
	unasked, taken := make(chan reach.Gate, len(heirs)), make(chan *reach.Gate, count)
	for _, heir := range heirs {
		unasked <- heir
	}
	close(unasked)
	wait := heirWait(bequest)
	for range count {
		go func() {
			for heir := range unasked {
				if stream, err := rt.ask(rt.life, heir, wait, bequest, &gatelink.Inherited{}); err == nil {
					stream.Close()
					taken <- &heir
					return
				}
			}
			taken <- nil
		}()
	}
	var late <-chan time.Time
	for range count {
		select {
		case heir := <-taken:
			if heir == nil {
				continue
			}
			if takers = append(takers, *heir); late == nil {
				late = time.After(otherHeirsWait)
			}
		case <-late:
			return takers
		}
	}
	return takers
}
