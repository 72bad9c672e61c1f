package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/keyed"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file passes between package queue and the other parts, for work that can wait.

// mayQueue reports whether the request may be queued. If so, it has a ticket.
func (r *Request) mayQueue() bool {
	if r.record != nil {
		return r.record.MayQueue()
	}
	return r.job.MayWait()
}

// waitsForRoom reports whether a request whose search has failed is queued. A new one learns at once of a dead pool, but a backlog outlasts its restart.
func (r *Request) waitsForRoom() bool {
	passing := r.refusal.Overload() || r.refusal == fleet.RefusedDown && r.job.Waited()
	return passing && r.mayQueue() && r.ticket.HasQueue() && !r.job.Site.Isolated()
}

func (r *Request) enqueue(why queue.Why) {
	r.purpose = job.FirstRun
	switch {
	case r.Router.Leaving:
		r.refuseStopping()
	case r.ticket.Expired():
		r.expire()
	case r.record != nil && r.record.ChecksBeforeQueue():
		r.afterRecord(r.record.LookUp(keyed.BeforeQueue))
	default:
		if r.record != nil {
			r.record.Queued()
		}
		r.sender.ForgetPeers()
		r.job.QueuedAtS = r.job.NowS
		r.ticket.Join(why)
		r.await(queued, action.AwaitTurn{})
	}
}

// takeTurn keeps the wait so far from counting against the request's latency targets.
func (r *Request) takeTurn() {
	j := &r.job
	j.QueuedS, j.ProgressS = j.NowS-j.ArrivedS, j.NowS
	r.deadline.Start(j.NowS)
}

// called starts a request in the class that its model now names, since gates take new work only in the classes that they now have.
func (r *Request) called(class *fleet.Class, adapter string) {
	r.takeTurn()
	if class == nil {
		r.ticket.Refund()
		r.end(r.job.Refusal(wire.Unavailable, fleet.RefusedModel, wire.ModelRemoved, "the site stopped serving this model while the request waited"))
		return
	}
	switch r.Class, r.Adapter = class, adapter; {
	case r.ticket.FollowClass():
		r.enqueue(queue.Paced)
	case r.Router.Leaving:
		r.refuseStopping()
	case r.refusesKeyInDoubt():
	case r.ticket.Expired():
		r.expire()
	default:
		r.start(job.FirstRun)
	}
}

// stillWaiting lets a request with a caller's key leave the queue to look at its record. If the key has no run, the request gets its place back.
func (r *Request) stillWaiting(recordSeen bool) {
	switch {
	case !r.ticket.Queued(): // its turn has just come
	case !recordSeen && r.refusesKeyInDoubt():
	case recordSeen || r.record.LookIsDue():
		r.takeTurn()
		r.ticket.Leave()
		r.afterRecord(r.record.LookUp(keyed.BeforeQueue))
	}
}

// refusesKeyInDoubt ends a request whose key may have had an answer during its wait, and reports whether it has.
func (r *Request) refusesKeyInDoubt() bool {
	end, due := r.record.InDoubt()
	if due {
		r.end(end)
	}
	return due
}

func (r *Request) noSpace() {
	r.end(r.job.Refusal(wire.Busy, fleet.RefusedBacklog, wire.BacklogFull,
		"this API key has no room left among the requests that wait at this router: send fewer at once, or use another router"))
}

// expire ends a wait. A refusal says that no work has started, which a client that has lost a router cannot rule out. So its request starts.
func (r *Request) expire() {
	if r.Repeated {
		r.job.Raise(job.Doubted)
		r.admit()
	} else {
		r.noRoom(fleet.RefusedExpired)
	}
}
