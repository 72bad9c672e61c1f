package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// serveProposal reserves room or refuses, waits for the commit, and sends the answer.
func (g *Gate) serveProposal(stream *gatelink.Stream, proposal *wire.Proposal) {
	if proposal.Notices {
		g.askers.add(stream.Asker())
	}
	r, reply := g.reserve(proposal)
	g.metrics.proposals[reply.Refusal].Inc()
	reply.Loss = stream.Loss()
	err := stream.Send(&reply)
	if r == nil {
		return
	}
	if proposal.Prefill {
		g.servePrefill(stream, r)
		return
	}
	var commit *gatelink.Commit
	if err == nil {
		commit, err = stream.AwaitCommit()
	}
	if err != nil {
		r.revoke()
		return
	}
	if proposal.FirmBytes > smallBytes {
		g.answers.makeRoom(g.memory.freeBytes())
	}
	if holdS := r.startS - g.Clock.NowS(); holdS > 0 {
		g.Clock.Sleep(g.life, holdS)
	}
	rd, work := r.start(stream, commit)
	g.follow(r, rd, work)
}

func (g *Gate) reserve(proposal *wire.Proposal) (*run, wire.Reply) {
	view := g.feed.View()
	if !proposal.Recovery {
		proposal.FirstLeftS -= g.Strain.DelayS()
	}
	var r *run
	reply := wire.Reply{Refusal: fleet.RefusedModel, Load: plan.FullLoad}
	if proposal.Index >= 0 && proposal.Index < len(g.instances) { // the router's roster may be old
		in := g.instances[proposal.Index]
		if !mayBeRolledBack(proposal, view.Held, g.Clock.NowS()) && g.answers.admits(proposal, g.memory.freeBytes()-g.memory.reservation(proposal.FirmBytes)) {
			r, reply = in.propose(proposal, view)
		} else { // The instance still has room for others.
			in.update(func(core.Now) { reply.Refusal, reply.Load = fleet.RefusedBusy, in.account.Load() })
		}
	}
	reply.Draining = g.draining.Load()
	return r, reply
}

// mayBeRolledBack reports whether a caller's key comes from a router that may be using a restored key table, which would let it run again.
// Controllers that were restored with their memory give earlier plans than this gate's, and serve keys until a gate's report reaches them.
// Once they have been gone for as long as a record lasts, any answer that they lack has lapsed.
func mayBeRolledBack(proposal *wire.Proposal, held plan.Held, nowS float64) bool {
	const skewPlans = 5
	return proposal.Key.Shared() && held.Stale(nowS) && nowS < held.MadeAtS+wire.KeepS && proposal.PlanVersion.Lags(held.Version(), skewPlans)
}

// serveAttach sends the rest of an answer that another stream started.
func (g *Gate) serveAttach(stream *gatelink.Stream, attach *wire.Attach) {
	var joined *reader
	reply := wire.Attached{Fate: g.answers.fateOfUnknown(g.Clock.NowS(), attach.Run)}
	r := g.answers.find(attach.Run, attach.Key)
	from, err := chat.ParseProgress(attach.Mark, "")
	switch {
	case r == nil || err != nil:
	case attach.Digest != r.digest:
		reply.Fate = wire.OtherBody
	default:
		joined, reply.Fate = r.attach(stream, attach, from)
		reply.Model, reply.Extent = r.model, r.extent()
	}
	_ = stream.Send(&reply) // follow notices a dead stream
	if joined != nil {
		g.metrics.attaches.Inc()
		g.follow(r, joined, func() { r.send(joined) })
	}
}

func (r *run) extent() wire.Extent {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answer == nil {
		return wire.Extent{}
	}
	return wire.Extent{Tokens: r.answer.Tokens(), Whole: r.ended && r.failure == nil}
}

// follow keeps a reader until the router closes its stream. Waiting for that,
// even after the last event, is how a draining gate knows that it arrived.
// Meanwhile it does work, on the caller's goroutine, since a new one would have to grow as deep a stack again.
func (g *Gate) follow(r *run, rd *reader, work func()) {
	g.readers.Add(1)
	if r.key.Shared() {
		g.answers.countReaders(r, 1)
	}
	var waiting sync.WaitGroup
	defer waiting.Wait()
	waiting.Go(func() {
		defer g.readers.Add(-1)
		rd.stream.Wait()
		r.detach(rd)
		if r.key.Shared() {
			g.answers.prolong(g.Clock.NowS(), r)
			g.answers.countReaders(r, -1)
		}
	})
	work()
}
