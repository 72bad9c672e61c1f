package router

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// carriers is how many answers of one stopping gate a router carries at once.
const carriers = 16

// slowestBytesPerS is the least speed at which a gate must receive an answer. One that falls silent loses its link
// sooner.
const slowestBytesPerS = 1 << 20

// collect carries a departing gate's finished answers to other gates, and a worker's unfetched contexts to decoders, until it has no more to give.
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

// carry reports whether it has passed on one answer or context.
func (rt *Router) carry(from reach.Gate) bool {
	rt.errands.Add(1)
	defer rt.errands.Add(-1)
	if rt.drained.Load() {
		return false
	}
	stream, err := rt.links.Open(rt.life, from)
	if err != nil {
		return false
	}
	defer stream.Close()
	stream.Widen()
	// Its size is unknown, so the wait ends only with the link: when the gate falls silent, or exits.
	if stream.Send(&gatelink.Collect{}) != nil {
		return false
	}
	offered, err := stream.Receive()
	if err != nil {
		return false
	}
	switch offered := offered.(type) {
	case *gatelink.KeptAnswer:
		return rt.passOn(offered, from) && stream.Send(&gatelink.Kept{}) == nil
	case *gatelink.Release:
		return rt.release(stream, offered)
	}
	return false
}

// passOn reports whether another gate has taken an answer.
func (rt *Router) passOn(kept *gatelink.KeptAnswer, from reach.Gate) bool {
	var receivers []reach.Gate
	rt.decide(func(float64) { receivers = rt.core.Backups(kept.Key, from) })
	kept.Run.Copies++
	wait := reach.Wait{LeastS: reach.PromptS, MostS: reach.LongestWaitS + float64(kept.Answer.Bytes())/slowestBytesPerS}
	for _, receiver := range receivers {
		stream, err := rt.ask(rt.life, receiver, wait, kept, &gatelink.Kept{})
		if err != nil {
			continue
		}
		stream.Close()
		if !kept.Key.Shared() { // it has no record here, and a repeat asks the backup gates
			return true
		}
		relocate := keytable.Op{
			Verb: keytable.Relocate, Key: keytable.Key(kept.Key), Run: kept.Run.ID, Place: wire.PlaceOf(receiver), Copies: kept.Run.Copies,
		}
		rt.relocate(relocate, kept.LeftS)
		return rt.life.Err() == nil // or nobody would tell the table
	}
	return false
}

// relocate tells the table where an answer has gone, and keeps trying for the leftS that the answer lasts. It returns sooner
// if the table is out of service, so that the gate need not stay for it. Until the table is told, repeats find the answer among its key's backup gates.
func (rt *Router) relocate(op keytable.Op, leftS float64) {
	waitS, untilS := reach.LongestWaitS*max(rt.Clock.Scale(), 1), rt.Clock.NowS()+leftS
	told := func(withinS float64) bool {
		outcome := rt.askTable(rt.life, op, withinS).Outcome
		return outcome != keytable.Unknown && outcome != keytable.Closed
	}
	if rt.untold.Load() == 0 && told(waitS) {
		return
	}
	rt.untold.Add(1)
	go func() {
		defer rt.untold.Add(-1)
		for rt.life.Err() == nil && rt.Clock.NowS() < untilS && !told(untilS-rt.Clock.NowS()) {
			rt.Clock.Sleep(rt.life, waitS)
		}
	}()
}
