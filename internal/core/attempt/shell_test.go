package attempt_test

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// state names the action that a request awaits.
type state string

const (
	entering       state = "entering"
	locating       state = "locating"
	proposing      state = "proposing"
	consulting     state = "consulting"
	attaching      state = "attaching"
	streaming      state = "streaming"
	pausing        state = "pausing"
	checkingClient state = "checking the client"
	withdrawing    state = "withdrawing"
	forwarding     state = "forwarding"
	copying        state = "copying"
	queued         state = "queued"
	ended          state = "ended"
)

// request is the tests' shell. It keeps what the latest actions have asked for, and has a method for each event.
type request struct {
	// Spec is given to the machine as it begins, and is then a copy of the machine's.
	attempt.Spec
	machine attempt.Request

	State    state
	Limit    int
	Gate     reach.Gate
	Wait     reach.Wait
	Proposal wire.Proposal
	Op       keytable.Op
	Attach   wire.Attach
	Forward  wire.Forward
	Source   wire.Pointer
	End      wire.End
	Need     gap.Need
	// Relay is the last one. holding is set from its hold until the table has decided.
	Relay   action.Relay
	holding bool

	site string
	// open has the proposals whose streams are open. Gate and Proposal are those of the first that awaits its reply, which has the id asked.
	open      []*proposal
	asked     action.ProposalID
	verdict   *wire.Verdict
	prolonged *action.ProlongText
	steppedS  float64
}

type proposal struct {
	action.Propose
	replied, closed bool
}

func (r *request) step(nowS float64, e event.Event) {
	actions := r.machine.Step(nowS, e)
	for _, a := range actions {
		r.note(a)
	}
	if len(actions) > 0 {
		r.steppedS, r.Spec = nowS, r.machine.Spec
	}
}

func (r *request) note(a action.Action) {
	if _, awaited := a.(action.Awaited); awaited && !r.holding {
		r.site = ""
	}
	switch a := a.(type) {
	case action.Close:
		r.holding = r.holding && a != action.CloseRelay
	case action.CloseProposal:
		at := slices.Index(r.open, r.proposal(action.ProposalID(a)))
		r.open[at].closed = true
		r.open = slices.Delete(r.open, at, at+1)
	case *action.Propose:
		r.open = append(r.open, &proposal{Propose: *a})
	case *action.SendVerdict:
		r.verdict = new(a.Verdict)
	case *action.ProlongText:
		r.prolonged = new(*a)
	case *action.Enter:
		r.State, r.Limit = entering, a.Limit
	case *action.Locate:
		r.State, r.Gate, r.Wait = locating, a.Gate, a.Wait
	case *action.AwaitReplies:
		r.State, r.Wait = proposing, reach.Wait{LeastS: a.ForS}
		r.turnTo(r.unreplied()[0])
	case *action.Attach:
		r.State, r.Gate, r.Wait, r.Attach = attaching, a.Gate, a.Wait, a.Attach
		r.Source = wire.Pointer{Gate: a.Gate, Run: a.Attach.Run}
	case *action.Forward:
		r.State, r.site, r.Wait, r.Forward, r.Need = forwarding, a.Site, reach.Wait{MostS: a.WaitS}, a.Forward, a.Need
	case *action.Consult:
		r.State, r.Op, r.Wait = consulting, a.Op, reach.Wait{MostS: a.WaitS}
	case *action.CopyHome:
		r.State, r.Gate, r.Wait = copying, a.Gate, a.Wait
	case *action.Pause:
		r.State, r.Wait = pausing, reach.Wait{LeastS: a.ForS}
	case *action.CheckClient:
		r.State, r.Wait = checkingClient, reach.Wait{MostS: a.WaitS}
	case action.Withdraw:
		r.State = withdrawing
	case action.AwaitTurn:
		r.State = queued
	case *action.Relay:
		r.State, r.Relay, r.Source, r.Gate, r.site, r.Need = streaming, *a, a.Source, a.Source.Gate, a.Source.Site, a.Need
	case *action.ResumeRelay:
		r.State, r.Relay.Hold, r.holding = streaming, action.HoldNothing, false
	case *action.Respond:
		r.State, r.End = ended, a.End
	}
}

func (r *request) proposal(id action.ProposalID) *proposal {
	return r.open[slices.IndexFunc(r.open, func(p *proposal) bool { return p.ID == id })]
}

func (r *request) unreplied() []*proposal {
	return slices.DeleteFunc(slices.Clone(r.open), func(p *proposal) bool { return p.replied })
}

// turnTo chooses the proposal that Replied and Unanswered are about.
func (r *request) turnTo(p *proposal) { r.asked, r.Gate, r.Proposal = p.ID, p.Gate, p.Proposal }

// reservations counts the open proposals that have had a reply, at workers or at other instances.
func (r *request) reservations(atWorkers bool) (count int) {
	for _, p := range r.open {
		if p.replied && p.Proposal.Prefill == atWorkers {
			count++
		}
	}
	return count
}

// outwait lets no gate reply, and returns how long the request keeps its first proposal open.
func (r *request) outwait(nowS *float64) float64 {
	fromS := *nowS
	for first := r.unreplied()[0]; !first.closed; r.Woke(*nowS) {
		*nowS += r.Wait.LeastS
	}
	return *nowS - fromS
}

// endRelay is step for an event that ends a relay, which has the reservations' streams.
func (r *request) endRelay(nowS float64, e event.Event) {
	if r.State == streaming {
		r.open = nil
	}
	r.step(nowS, e)
}

func (r *request) Status() attempt.Status { return r.machine.Status() }
func (r *request) Accepted() bool         { return r.Status().Accepted }
func (r *request) Reserved() bool         { return r.reservations(false) > 0 }
func (r *request) WorkerReserved() bool   { return r.reservations(true) > 0 }
func (r *request) Finishing() bool        { return r.holding }

// Site is the peer that the request is forwarding to, or streaming from.
func (r *request) Site() string { return r.site }

// TakeVerdict returns a guest's verdict, if one has been sent since the last call.
func (r *request) TakeVerdict() (verdict wire.Verdict, due bool) {
	if due = r.verdict != nil; due {
		verdict, r.verdict = *r.verdict, nil
	}
	return verdict, due
}

// Farewell says that the client has its end, and returns what the table is then told.
func (r *request) Farewell() (op keytable.Op, due bool) {
	for _, a := range r.machine.Step(r.steppedS, event.Responded{}) {
		if last, ok := a.(*action.CloseRecord); ok && last.Farewell != nil {
			return *last.Farewell, true
		}
	}
	return op, false
}

func (r *request) Begin(nowS float64, router *attempt.Router, progress event.Progress) {
	r.machine.Router, r.machine.Spec = router, r.Spec
	r.step(nowS, event.Arrived{Progress: progress})
}

func (r *request) BeginGuest(nowS float64, router *attempt.Router, from string, class *fleet.Class, f *wire.Forward) {
	r.machine.Router = router
	r.step(nowS, event.GuestArrived{From: from, Class: class, Forward: f})
}

func (r *request) Replied(nowS float64, reply *wire.Reply) {
	r.proposal(r.asked).replied = true
	r.step(nowS, event.Replied{Proposal: r.asked, Reply: *reply})
}

func (r *request) Finish(nowS float64, progress event.Progress) {
	r.holding = true
	r.endRelay(nowS, event.ReachedHold{Progress: progress})
}

func (r *request) Failed(nowS float64, failure event.Failure, progress event.Progress) {
	r.endRelay(nowS, event.Failed{Failure: failure, Progress: progress})
}

func (r *request) PeerEnded(nowS float64, end wire.End, progress event.Progress) {
	r.endRelay(nowS, event.PeerEnded{End: end, Progress: progress})
}

func (r *request) Delivered(nowS, queueS float64, tokens, promptTokens int, held bool) {
	r.step(nowS, event.Delivered{QueueS: queueS, Tokens: tokens, PromptTokens: promptTokens, Held: held})
}

func (r *request) CalledAs(nowS float64, class *fleet.Class, adapter string) {
	r.step(nowS, event.Called{Class: class, Adapter: adapter})
}

func (r *request) Called(nowS float64)       { r.CalledAs(nowS, r.machine.Class, r.machine.Adapter) }
func (r *request) Cancel()                   { r.endRelay(r.steppedS, event.Cancelled{}) }
func (r *request) Finished()                 { r.endRelay(r.steppedS, event.Finished{}) }
func (r *request) Advanced(nowS float64)     { r.step(nowS, event.Advanced{}) }
func (r *request) Woke(nowS float64)         { r.step(nowS, event.Woke{}) }
func (r *request) StillWaiting(nowS float64) { r.step(nowS, event.StillWaiting{}) }
func (r *request) NoSpace(nowS float64)      { r.step(nowS, event.NoSpace{}) }
func (r *request) NoSpaceYet(nowS float64)   { r.step(nowS, event.NoSpaceYet{}) }

func (r *request) Entered(nowS float64, ok bool) { r.step(nowS, event.Entered{HasPlace: ok}) }
func (r *request) Copied(nowS float64, ok bool)  { r.step(nowS, event.Copied{Taken: ok}) }
func (r *request) ClientChecked(nowS float64, ok bool) {
	r.step(nowS, event.ClientChecked{Present: ok})
}
func (r *request) Withdrawn(nowS float64, ok bool) { r.step(nowS, event.Withdrawn{Unsent: ok}) }

func (r *request) Unanswered(nowS float64, s reach.Symptom) {
	e := event.Unanswered{Symptom: s}
	if r.State == proposing {
		e.Proposal = r.asked
	}
	r.step(nowS, e)
}
func (r *request) Attached(nowS float64, a wire.Attached) { r.step(nowS, event.Attached{Reply: a}) }
func (r *request) Forwarded(nowS float64, v wire.Verdict) { r.step(nowS, event.Forwarded{Verdict: v}) }
func (r *request) Consulted(nowS float64, got keytable.Result) {
	r.step(nowS, event.Consulted{Result: got})
}
