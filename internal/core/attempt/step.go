package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/acquire"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/forward"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/join"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/attempt/retry"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Step takes an event, and returns what the shell is to do: notices, and then the action that the request awaits.
// The result is valid until the request's next step.
//
// Steps must not overlap with any other call on the router or its requests, except for Advanced, Delivered, Metered, ClientWaited,
// PromptRead and Responded, which touch only their own request. The first four return nothing, and so does any event but Responded once the request has ended.
func (r *Request) Step(nowS float64, e event.Event) (actions []action.Action) {
	r.trail.Note(nowS, e)
	switch e := e.(type) {
	case event.Metered, event.ClientWaited: // they decide nothing
	case event.Advanced:
		r.advanced(nowS)
	case event.Delivered:
		r.delivered(nowS, e)
	case event.PromptRead:
		actions = r.promptRead(e.Tokens)
	case event.Responded:
		actions = r.responded(nowS)
	default:
		actions = r.decide(nowS, e)
	}
	if hook := r.Router.Hook; hook != nil {
		hook(r, nowS, event.Copy(e), actions)
	}
	return actions
}

func (r *Request) decide(nowS float64, e event.Event) []action.Action {
	j := &r.job
	switch r.phase {
	case ended:
		return nil
	case arriving:
		*j = job.Job{Spec: &r.Spec, Site: r.Router.Site}
		r.search, r.dialer, r.history, r.sender = acquire.New(j), join.New(j), retry.New(j, wire.Harm{}), forward.New(j, r.Router.Peers)
	case pausedToSearch, pausedToJoin, pausedToReconnect:
		r.Router.pausing[r.Class.Name]--
	}
	wasAccepted, sinceS := j.Accepted(), nowS-j.NowS
	j.NowS = nowS
	j.Close(action.CloseAttach) // unless the event leads straight to a relay, which takes the stream over
	j.Close(action.CloseForward)

	r.dispatch(e, sinceS)
	r.markTrail()

	r.Router.Peers.Enrol(j, &r.entry, r.phase != ended)
	return append(r.notices(wasAccepted), j.Awaited)
}

// dispatch gives an event to the part that awaits it. Every path from here ends by setting the phase and the awaited action.
// sinceS is the time since the last such event.
func (r *Request) dispatch(e event.Event, sinceS float64) {
	switch e := e.(type) {
	case event.Arrived:
		r.arrived(e.Progress)
	case event.GuestArrived:
		r.guestArrived(e)
	case event.Entered:
		r.entered(e.HasPlace)
	case event.Cancelled:
		r.end(wire.End{Outcome: wire.Cancelled})
	case event.Unanswered:
		r.unanswered(e)
	case event.Woke:
		r.woke()

	case event.Located:
		r.search.Located(e.Found)
		r.start(r.purpose)
	case event.Replied:
		r.afterSearch(r.search.Replied(e.Proposal, &e.Reply))
	case event.ClientChecked:
		r.clientChecked(e.Present)
	case event.Withdrawn:
		r.withdrawn(e.Unsent)

	case event.Consulted:
		r.afterRecord(r.record.Consulted(&e.Result))
	case event.Copied:
		r.afterRecord(r.record.Copied(e.Taken))
	case event.Attached:
		r.attached(&e.Reply)
	case event.Forwarded:
		r.forwarded(&e.Verdict)

	case event.Called:
		r.called(e.Class, e.Adapter)
	case event.NoSpaceYet:
		r.takeTurn()
		r.enqueue(queue.NoSpace)
	case event.NoSpace:
		r.noSpace()
	case event.StillWaiting:
		r.stillWaiting(false)
	case event.RecordSeen:
		r.stillWaiting(true)

	case event.ReachedHold:
		r.reachedHold(e.Progress)
	case event.Finished:
		r.end(wire.End{Outcome: wire.Completed})
	case event.Failed:
		r.failed(e.Failure, e.Progress, sinceS)
	case event.PeerEnded:
		r.peerEnded(&e.End, e.Progress)
	}
}

func (r *Request) unanswered(e event.Unanswered) {
	switch r.phase {
	case searching:
		r.afterSearch(r.search.Unanswered(e.Proposal, e.Symptom))
	case forwarding:
		r.afterForward(r.sender.StartUnanswered())
	case followingAway, seekingAway:
		r.peerAnsweredJoin(&wire.Attached{Fate: wire.Silent})
	default:
		r.attachUnanswered(e.Symptom)
	}
}

func (r *Request) woke() {
	switch r.phase {
	case searching:
		r.afterSearch(r.search.Woke())
	case awaitingRecord:
		r.afterRecord(r.record.Woke())
	case pausedToJoin:
		r.attach(joining, false)
	case pausedToReconnect:
		r.attach(reconnecting, false)
	default:
		r.searchAgain()
	}
}

// await sets an action that no part owns.
func (r *Request) await(next phase, awaited action.Awaited) { r.phase, r.job.Awaited = next, awaited }

func (r *Request) sleep(next phase, forS float64) {
	if next != awaitingRecord {
		r.Router.pausing[r.Class.Name]++
	}
	r.pause.ForS = forS
	r.await(next, &r.pause)
}

// notices are the shell's duties that follow from a step. They are written here once, for every shell.
func (r *Request) notices(wasAccepted bool) []action.Action {
	j := &r.job
	if !r.record.Confirming() {
		j.Close(action.CloseRelay)
	}
	actions := r.search.AppendNotices(j.AppendCloses(r.actions[:0]))
	// Renewals outlast the end of a request, since its client may be slow to read the rest.
	if leftRun := r.phase != relaying && r.phase != ended && !r.record.Confirming(); r.renewing && leftRun {
		actions, r.renewing = append(actions, action.StopRenewals{}), false
	}
	if j.Accepted() && !wasAccepted && r.phase != ended {
		actions = append(actions, action.Accept{})
	}
	if r.guest != nil {
		actions = r.guest.AppendNotices(actions)
	}
	if r.record != nil {
		actions = r.record.AppendNotices(actions)
	}
	return actions
}
