package attempt

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/attempt/acquire"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/guest"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/keyed"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/attempt/retry"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file takes a request from its arrival to the commit of a run, or to what follows if there is no room.

// A request that only says that it was accepted cannot be refused, nor always be disproved. Honest
// ones are at most a cap's worth, beside a cap's worth of others, so this bounds only forgeries.
const claimedRepeatsFactor = 2

// arrived finds the answer of a repeated request, or starts a new one.
func (r *Request) arrived(progress event.Progress) {
	j, rt := &r.job, r.Router
	j.Arrive(progress)
	r.deadline.Start(j.SentS())
	if r.Key.Shared() {
		r.record = keyed.New(j, rt.Keys, rt.Peers)
	}
	if r.Traits.Waits {
		r.ticket = rt.Queues.NewTicket(j, func() { rt.Peers.CountUnserved(j, &r.entry) })
	}
	switch {
	case rt.Stopping:
		r.refuseStopping()
	case !j.MeetHomeContext():
		r.end(j.Refusal(wire.Unavailable, fleet.RefusedContext, wire.ContextTooShort,
			"this site's context is shorter than that of the request's own, and could cut its answer short"))
	case r.Unscoped != nil && r.record.Active():
		r.afterRecord(r.record.Unscoped())
	case r.Key.Private() && j.Resumed:
		r.resume()
	case r.record != nil && (j.ClaimsEarlierTry() || rt.Keys.Failing()): // with no table, a reservation would only keep room from others
		r.afterRecord(r.record.LookUp(keyed.FindRun))
	default:
		r.admit()
	}
}

// guestArrived is the same for a request from another site.
func (r *Request) guestArrived(e event.GuestArrived) {
	j, f := &r.job, e.Forward
	r.guest, r.history = guest.New(j, e), retry.New(j, f.Harm)
	switch refusal, message := r.guest.Admit(r.Router.Peers, e.From, f); {
	case refusal != fleet.Admitted:
		r.end(r.guest.Decline(refusal, message))
	case f.Join != nil:
		r.joinForGuest()
	case f.Moved:
		j.Resumed = f.Begun != nil
		if j.Raise(job.Doubted); f.Owed() {
			j.Raise(job.Committed)
		}
		r.restart(0)
	default:
		r.WaitedS = max(r.Class.FirstTokenS(r.PromptTokens)-f.FirstLeftS, 0)
		r.deadline.Start(j.NowS - r.WaitedS)
		r.start(job.FirstRun)
	}
}

// admit starts a request that has no run, under its API key's cap.
func (r *Request) admit() {
	j := &r.job
	switch needsPlace := r.Cap != 0 && !r.hasPlace; {
	case needsPlace && j.Accepted():
		r.await(entering, &action.Enter{Limit: claimedRepeatsFactor * r.Cap})
	case needsPlace:
		r.await(entering, &action.Enter{Limit: r.Cap})
	case j.Accepted() && r.purpose == job.Undecided && j.Begun() && r.Router.Peers.JustLostAny():
		r.restart(retry.TurnS(j, *j.Progress.Model)) // the answers that a lost site's clients bring overload any pool for a moment
	case j.Accepted():
		r.restart(0)
	case r.mayQueue() && !r.ticket.MayPass():
		r.enqueue(queue.Paced)
	default:
		r.start(job.FirstRun)
	}
}

func (r *Request) entered(hasPlace bool) {
	switch r.hasPlace = hasPlace; {
	case hasPlace:
		r.admit()
	case r.job.Accepted():
		r.end(wire.Interruption(wire.KeyAtCap, "this API key is far past its cap of concurrent requests: repeat this one later"))
	default:
		r.purpose = job.FirstRun
		r.noRoom(fleet.RefusedKeyCap)
	}
}

// start looks for room, here or at a peer, to run the request from what its client has.
func (r *Request) start(purpose job.Purpose) {
	j := &r.job
	r.purpose = purpose
	switch uncommitted := j.Standing() < job.Committed; {
	case j.Progress.CannotContinue:
		r.seekOnlyRun()
	case uncommitted && !j.Screened && j.Site.Senses.Refuses():
		r.noRoom(fleet.RefusedBusy)
	case uncommitted && j.Congested():
		r.noRoom(fleet.RefusedNetwork)
	case r.search.Locate():
		r.phase = searching
	case r.sendTo(r.sender.ByPlan()):
	default:
		r.afterSearch(r.search.Begin(r.wants()))
	}
}

// wants gathers what the other parts ask of a search.
func (r *Request) wants() acquire.Wants {
	wants := acquire.Wants{
		Purpose: r.purpose, Lessons: r.history.Lessons(), StartByS: r.startByS(),
		MayQueue: r.mayQueue() && r.ticket.HasQueue(), FromQueue: r.mayQueue() && r.job.Waited(),
		ClientUnchecked: r.purpose == job.Replacement && !r.history.ClientPresent() && r.guest == nil,
		InSurge:         r.purpose == job.Replacement && r.Router.Peers.JustLostAll(r.job.NowS),
	}
	if r.guest != nil {
		wants.GuestTerms, wants.GuestRun = r.guest.Terms(), r.guest.Run()
	}
	return wants
}

// startByS is the last moment at which a run may start. Only a guest has one.
func (r *Request) startByS() float64 {
	if r.guest == nil {
		return math.Inf(1)
	}
	return r.guest.StartByS(r.history.Setbacks())
}

func (r *Request) afterSearch(result acquire.Result) {
	switch result.Next {
	case acquire.Asking:
		r.phase = searching
	case acquire.Granted:
		if r.record.Active() {
			r.claim(r.search.Grant().Run)
		} else {
			r.commit()
		}
	case acquire.NoRoom:
		r.noRoom(result.Refusal)
	case acquire.TryAgain:
		r.searchAfter(result.PauseS)
	case acquire.CheckClient:
		r.checkClient()
	case acquire.TooLate:
		r.end(r.guest.Decline(fleet.RefusedPrefill, ""))
	}
}

// commit starts the run of the search's grant. The key table, if it has a part, has made that the key's run.
func (r *Request) commit() {
	j, grant := &r.job, r.search.Grant()
	switch served := grant.Run.Model; {
	case r.guest != nil && !r.guest.Terms().Accepts(served.Pool, served.Weights()): // the roster lags behind the gate
		r.noRoom(fleet.RefusedModel)
		return
	case j.Site.Reach.Beyond(grant.Run.Gate): // found out since the proposal: a commit would only wait for the link to time out
		r.noRoom(fleet.RefusedDown)
		return
	case j.NowS > r.startByS():
		r.end(r.guest.Decline(fleet.RefusedPrefill, ""))
		return
	}
	if r.guest != nil {
		r.guest.Started(grant.Run)
	}
	if j.Standing() < job.Committed && r.ticket != nil {
		r.ticket.Started()
	}
	if j.Standing() >= job.Committed {
		r.Router.Queues.ChargeMove(j.NowS, grant.Run.Model.Pool, j.PromptTokens+j.Progress.Tokens)
	}
	j.Source = grant.Run
	r.started()
	r.search.Commit()
	run, relay := retry.Run{Place: grant.Place}, action.Relay{Commit: true, Reserved: grant.Proposal}
	if worker := grant.Worker; worker != nil {
		run.Worker, relay.Worker, relay.WorkerReserved = &worker.Place, &worker.Run, worker.Proposal
	}
	r.history.RunBegan(run)
	r.relaySource(relay)
}

// started is for a run that the request has started itself, here or at a peer, and that is now its Source.
func (r *Request) started() {
	j := &r.job
	if j.Standing() < job.Committed {
		j.Site.Tally.Accepted++
		r.Router.Peers.CountArrival(j, j.Source.Site != "")
	}
	j.Raise(job.Committed)
	if r.record != nil {
		r.record.Started()
	}
}

// noRoom goes on from a try that has started no run.
func (r *Request) noRoom(refusal fleet.Refusal) {
	j := &r.job
	r.refusal = refusal
	r.search.Release()
	if r.record != nil {
		r.record.DropClaim()
	}
	r.history.SearchFailed()
	if r.waitsForRoom() {
		r.enqueue(queue.NoRoom)
		return
	}
	if r.Repeated && (refusal.Overload() || r.sender.OnlyPeerServes(refusal)) {
		j.Raise(job.Doubted)
	}
	switch {
	case r.guest != nil:
		r.end(r.guest.Decline(refusal, ""))
	case r.history.Withdraws(r.purpose, refusal):
		r.await(withdrawing, action.Withdraw{})
	case r.purpose == job.Replacement && r.record.ShowIsDue() && !j.LeavesIsland():
		r.afterRecord(r.record.LookUp(keyed.ReplaceRun))
	case r.purpose == job.Replacement:
		r.waitForRoom()
	case j.Accepted():
		r.admit()
	case r.overflows():
	case r.record.Active() && !j.ClaimsEarlierTry(): // a repeat must not be refused
		r.afterRecord(r.record.LookUp(keyed.BeforeRefusal))
	default:
		r.refuse()
	}
}

// noRun goes on from a search for an earlier run that has found none to serve the client.
func (r *Request) noRun(errand keyed.Errand) {
	j := &r.job
	if j.Progress.Finished { // any gate can close the stream, with no work
		j.Raise(job.Committed)
	}
	switch {
	case errand == keyed.ReplaceRun:
		r.waitForRoom()
	case errand == keyed.BeforeQueue && r.mayQueue():
		r.enqueue(queue.Paced)
	case errand == keyed.BeforeRefusal && !j.Accepted():
		r.refuse()
	case errand == keyed.FindRun:
		r.purpose = job.Undecided
		r.admit()
	default:
		r.admit()
	}
}
