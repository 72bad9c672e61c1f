package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/forward"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/attempt/retry"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file passes between package forward and the other parts, for a request whose run is at a peer or may be.

// sendTo reports whether there is a chosen peer, and if so forwards the request, once any record of its key names the run that this would start.
func (r *Request) sendTo(chosen *peers.Peer) bool {
	switch {
	case chosen == nil:
		return false
	case r.record.Active():
		r.claim(wire.Pointer{Site: chosen.Site, Run: wire.RunID(r.job.Site.Random.Uint64() | 1)})
	default:
		r.sender.Start(chosen, r.baggage(0, 0))
		r.phase = forwarding
	}
	return true
}

func (r *Request) baggage(run wire.RunID, reader uint64) forward.Baggage {
	return forward.Baggage{Run: run, Reader: reader, Harm: r.history.Harm(), Silences: r.history.Silences(), Overloaded: r.search.Overloaded()}
}

// overflows reports whether a request that would be refused goes to a peer.
func (r *Request) overflows() bool {
	if !r.sender.MayOverflow(r.refusal) {
		return false
	}
	r.Router.Peers.CountUnserved(&r.job, &r.entry)
	return r.sendTo(r.sender.ForOverflow())
}

// forwardClaimed is commit for a run at a peer.
func (r *Request) forwardClaimed(run wire.Pointer) {
	chosen := r.Router.Peers.Find(run.Site)
	if !chosen.MayRun(&r.job) { // the claim may have waited long for the table
		r.afterForward(forward.Declined)
		return
	}
	r.job.Source = run
	r.sender.Start(chosen, r.baggage(run.Run, r.reader()))
	r.phase = forwarding
}

func (r *Request) forwarded(verdict *wire.Verdict) {
	if r.phase == forwarding {
		r.afterForward(r.sender.Started(verdict))
	} else if fate, decided := r.sender.Joined(verdict, r.baggage(0, r.reader())); decided {
		r.peerAnsweredJoin(&wire.Attached{Fate: fate, Model: verdict.Model, Extent: verdict.Extent})
	}
}

func (r *Request) afterForward(answer forward.Answer) {
	switch j := &r.job; {
	case answer == forward.Taken:
		r.started()
		r.history.RunBegan(retry.Run{})
		r.relaySource(action.Relay{})
	case answer == forward.InDoubt: // the request can no longer be refused
		if j.Standing() < job.Committed {
			j.Site.Tally.Accepted++
		}
		r.history.PeerSilent()
		r.moveFromPeer()
	case r.record != nil && r.record.Declined():
		r.phase = consulting
	default:
		r.startAtHome()
	}
}

// startAtHome goes on once a peer has declined a request. One whose wait has run out still has no power here.
func (r *Request) startAtHome() {
	if r.refusal == fleet.RefusedExpired && !r.job.Accepted() {
		r.noRoom(fleet.RefusedExpired)
	} else {
		r.start(r.purpose)
	}
}

func (r *Request) peerEnded(end *wire.End, progress event.Progress) {
	recorded, failedBefore := r.record.Active(), r.failedBefore()
	r.job.Progress = progress
	switch {
	case end.Outcome == wire.Failed: // it has brought down engines there, and must not go round the fleet
		r.end(wire.Failure(end.Reason, end.Message))
	case end.Superseded && recorded:
		r.giveWay()
	case failedBefore:
		r.failedAgain()
	default:
		r.history.PeerGaveUp(end.Harm)
		r.sender.PeerGaveUp(end.Outcome)
		r.moveFromPeer()
	}
}

// moveFromPeer replaces a run that a peer may have worked on.
func (r *Request) moveFromPeer() {
	r.leaveRun()
	r.job.Raise(job.Worked)
	r.history.LeftPeer()
	r.restart(0)
}

// joinRecorded asks for the run of the key's record, which is the request's Source.
func (r *Request) joinRecorded() {
	source := r.job.Source
	if source.Site == "" {
		r.attach(joining, false)
		return
	}
	r.phase = followingAway
	terms := r.record.JoinTerms(false)
	switch p := r.Router.Peers.Find(source.Site); {
	case p == nil || source.Gate.Name == "":
		r.missedAway(wire.Lost)
	case !p.Up():
		r.missedAway(wire.Silent)
	default:
		r.joinAtPeer(followingAway, p, source.Run, &wire.Join{
			Gate: source.Gate.Name, Yields: terms.Yields, GraceS: terms.GraceS, Finished: r.record.FollowsFinished(),
		})
	}
}

// seekOnlyRun is for an answer that no new run could carry on. The run that could finish it may be alive at a peer, or beyond this router's reach.
func (r *Request) seekOnlyRun() {
	j, handle := &r.job, r.job.Progress.Handle
	if !r.history.RanHere() {
		switch p, later := r.sender.Seek(); {
		case p != nil:
			r.joinAtPeer(seekingAway, p, handle.Run(), &wire.Join{Gate: j.Source.Gate.Name, Handle: handle})
			return
		case later:
			r.searchAfter(job.AskAgainS)
			return
		}
	}
	if end, due := j.Interruption(); due {
		r.end(end)
	} else {
		r.end(wire.End{Outcome: wire.CannotContinue})
	}
}

// joinAtPeer asks a peer for the rest of a run. as is followingAway or seekingAway.
func (r *Request) joinAtPeer(as phase, p *peers.Peer, run wire.RunID, asked *wire.Join) {
	r.sender.Join(p, asked, r.baggage(run, r.reader()))
	r.phase = as
}

func (r *Request) peerAnsweredJoin(reply *wire.Attached) {
	switch {
	case r.phase == followingAway && reply.Fate == wire.Joined:
		r.joinAnswered(reply)
	case r.phase == followingAway:
		r.missedAway(reply.Fate)
	case reply.Fate == wire.Joined:
		r.sender.Sought(reply.Fate, reply.Model)
		r.relayJoined()
	default:
		r.sender.Sought(reply.Fate, reply.Model)
		r.start(r.purpose)
	}
}

// missedAway is missed for the run of a key's record at a peer. A client that only this run can serve waits a little for that peer.
func (r *Request) missedAway(fate wire.Fate) {
	j := &r.job
	r.record.PeerMissed()
	if mayReturn := fate == wire.Silent || fate == wire.Lost; mayReturn && j.Progress.CannotContinue && j.NowS < j.ProgressS+job.OnlyRunWaitS {
		r.afterRecord(r.record.Wait())
	} else {
		r.missed(fate)
	}
}
