package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// Hook sees one step of a request: the event, and the actions that it led to. It must not wait, or keep the actions.
type Hook func(r *Request, nowS float64, e event.Event, actions []action.Action)

// Status is what a shell may log of a request.
type Status struct {
	ArrivedS, FirstS, QueuedS       float64
	Accepted, Waited, Resumed, Late bool
	Recoveries                      int
}

// Status touches only its own request.
func (r *Request) Status() Status {
	return Status{r.ArrivedS, r.FirstS, r.QueuedS, r.Accepted(), r.Waited(), r.Resumed, r.Deadlines.Late, r.Recoveries}
}

// stepping is what the shell has been told.
type stepping struct {
	actions        []action.Action
	open           [4]bool
	told, renewing bool
}

// Step takes an event, and returns what the shell is to do.
func (r *Request) Step(nowS float64, e event.Event) []action.Action {
	actions := r.step(nowS, e)
	if r.Router.Hook != nil {
		r.Router.Hook(r, nowS, event.Copy(e), actions)
	}
	return actions
}

func (r *Request) step(nowS float64, e event.Event) []action.Action {
	switch e := e.(type) {
	case event.Advanced:
		r.Advanced(nowS)
		return nil
	case event.Delivered:
		r.Delivered(nowS, e.QueueS, e.Tokens, e.PromptTokens, e.Held)
		return nil
	case event.Responded:
		return r.lastNotices(nowS)
	}
	if r.State == Ended {
		return nil
	}
	wasFinishing := r.finishing
	r.take(nowS, e)
	awaited := r.awaited(wasFinishing && r.finished)
	r.actions = r.actions[:0]
	r.closeStreams(awaited)
	if wasFinishing && !r.Finishing() && r.State != Streaming {
		r.actions = append(r.actions, action.CloseRelay)
	}
	if gate, entry := r.TakeEntry(); entry != nil {
		r.actions = append(r.actions, &action.TellDirectory{Gate: gate, Entry: entry})
	}
	if _, resumes := awaited.(*action.ResumeRelay); r.renewing && !resumes && !r.finishing && r.State != Ended {
		r.actions, r.renewing = append(r.actions, action.StopRenewals{}), false
	}
	if relay, ok := awaited.(*action.Relay); ok {
		r.renewing = relay.Renewal != nil
	}
	if r.Accepted() && r.State != Ended && !r.told {
		r.actions, r.told = append(r.actions, action.Accept{}), true
	}
	if verdict, due := r.TakeVerdict(); due {
		r.actions = append(r.actions, &action.SendVerdict{Verdict: verdict})
	}
	if r.State == Consulting {
		if gate, due := r.Keeper(nowS); due {
			r.actions = append(r.actions, &action.ProlongText{Gate: gate, Run: r.Source.Run})
		}
	}
	r.actions = append(r.actions, awaited)
	return r.actions
}

func (r *Request) closeStreams(awaited action.Awaited) {
	relay, relays := awaited.(*action.Relay)
	kept := [4]bool{
		r.Reserved() && r.reservation.Site == "", r.WorkerReserved(),
		relays && !relay.Commit && relay.Source.Site == "", relays && relay.Source.Site != "",
	}
	for stream, open := range r.open {
		if open && !kept[stream] {
			r.actions = append(r.actions, action.Close(stream))
		}
		r.open[stream] = open && kept[stream] && !relays
	}
	switch a := awaited.(type) {
	case *action.Propose:
		if a.Proposal.Prefill {
			r.open[action.CloseWorkerProposal] = true
		} else {
			r.open[action.CloseProposal] = true
		}
	case *action.Attach:
		r.open[action.CloseAttach] = true
	case *action.Forward:
		r.open[action.CloseForward] = true
	}
}

func (r *Request) lastNotices(nowS float64) []action.Action {
	r.actions = r.actions[:0]
	if r.renewing {
		r.actions, r.renewing = append(r.actions, action.StopRenewals{}), false
	}
	var last action.CloseRecord
	if op, due := r.LateFinish(nowS); due {
		last.LateFinish = &op
	}
	if op, due := r.Farewell(); due {
		last.Farewell = &op
	}
	if last != (action.CloseRecord{}) {
		r.actions = append(r.actions, &last)
	}
	return r.actions
}

func (r *Request) take(nowS float64, e event.Event) {
	switch e := e.(type) {
	case event.Arrived:
		r.Begin(nowS, r.Router, e.Progress)
	case event.GuestArrived:
		r.BeginGuest(nowS, r.Router, e.From, e.Class, e.Forward)
	case event.Cancelled:
		r.Cancel()
	case event.Located:
		r.Located(nowS, e.Found)
	case event.Replied:
		r.Replied(nowS, &e.Reply)
	case event.Attached:
		r.Attached(nowS, e.Reply)
	case event.Forwarded:
		r.Forwarded(nowS, e.Verdict)
	case event.Unanswered:
		r.Unanswered(nowS, e.Symptom)
	case event.Consulted:
		r.Consulted(nowS, e.Result)
	case event.Copied:
		r.Copied(nowS, e.Taken)
	case event.Entered:
		r.Entered(nowS, e.HasPlace)
	case event.Woke:
		r.Woke(nowS)
	case event.ClientChecked:
		r.Hailed(nowS, e.Present)
	case event.Withdrawn:
		r.Withdrawn(nowS, e.Unsent)
	case event.Called:
		r.CalledAs(nowS, e.Class, e.Adapter)
	case event.NoSpaceYet:
		r.NoSpaceYet(nowS)
	case event.NoSpace:
		r.NoSpace(nowS)
	case event.StillWaiting:
		r.StillWaiting(nowS)
	case event.RecordSeen:
		r.LookUpKey(nowS)
	case event.ReachedHold:
		r.Finish(nowS, e.Progress)
	case event.Finished:
		r.Finished()
	case event.Failed:
		r.Failed(nowS, e.Failure, e.Progress)
	case event.PeerEnded:
		r.PeerEnded(nowS, e.End, e.Progress)
	}
}

func (r *Request) awaited(resumes bool) action.Awaited {
	switch r.State {
	case Entering:
		return &action.Enter{Limit: r.Limit}
	case Locating:
		return &action.Locate{Gate: r.Gate, Wait: r.Wait, Query: prefix.Query{Conversation: r.Conversation, Chain: r.Chain}}
	case Proposing:
		return &action.Propose{Gate: r.Gate, Wait: r.Wait, Proposal: r.Proposal}
	case Consulting:
		return &action.Consult{Op: r.Op, WaitS: r.Wait.MostS}
	case Attaching:
		return &action.Attach{Gate: r.Gate, Wait: r.Wait, Attach: r.Attach}
	case Pausing:
		return &action.Pause{ForS: r.Wait.LeastS}
	case Hailing:
		return &action.CheckClient{WaitS: r.Wait.MostS}
	case Withdrawing:
		return action.Withdraw{}
	case Forwarding:
		return &action.Forward{Site: r.Site(), WaitS: r.Wait.MostS, Forward: r.Forward, Need: r.Need(), Silences: r.Silences}
	case Copying:
		return &action.CopyHome{Gate: r.Gate, Wait: r.Wait}
	case Queued:
		return action.AwaitTurn{}
	case Ended:
		return &action.Respond{End: r.End}
	}
	if resumes {
		return &action.ResumeRelay{Uncopied: r.Uncopied()}
	}
	relay := &action.Relay{Source: r.Source, Commit: r.Reserved(), Silences: r.Silences, Need: r.Need()}
	if r.WorkerReserved() {
		relay.Worker = r.worker
	}
	if r.MustFinish(false) {
		relay.Hold = action.HoldFirst
	} else if r.MustFinish(true) {
		relay.Hold = action.HoldLast
	}
	if r.Key.Shared() {
		op, firstS, everyS := r.Renewal()
		relay.Renewal = &action.Renewal{Op: op, FirstS: firstS, EveryS: everyS}
	}
	return relay
}
