// Package event has all that a shell can tell a request. Each awaited action of package action lists the events that answer it.
package event

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Event is a value of one of this package's event types.
type Event interface{ isEvent() }

// tag makes a struct an Event.
type tag struct{}

func (tag) isEvent() {}

// Progress is how much of its answer a client has. The zero value is none.
type Progress struct {
	// Model is set once the client has any event of the stream, which binds the answer to that model.
	Model  *wire.Model
	Tokens int
	// Handle is that of the client's last event.
	Handle wire.Handle
	// PromptTokens is an engine's count of the prompt, or 0 if this router has had none.
	PromptTokens int
	// CannotContinue is set if no new run could carry on from here, as in the middle of a tool call.
	CannotContinue bool
	// Reasoned is set if the client has text, and the reasoning that came before it.
	Reasoned bool
	// Finished is set if the client lacks only the counts that close a stream.
	Finished bool
}

// Failure is how a run ended short of a whole answer.
type Failure struct {
	Cause fleet.Cause
	// Unstarted says that the engine did no work for the request.
	Unstarted bool
	// Explained says that the engine gave a reason, and PastContext that the reason was the request's length.
	Explained, PastContext bool
	// Worked says that the engine made tokens, though they may have been held back from the client.
	Worked bool
	// AtWorker says that it is the prefill worker's run, or the link to its gate, that has failed.
	AtWorker bool
}

// A request's first event is Arrived or GuestArrived, and its last is Responded.
type (
	// Arrived begins a client's request. The shell has filled in the request's Spec.
	Arrived struct {
		tag
		Progress Progress
	}
	// GuestArrived begins a request that another site has forwarded. The request fills in its own Spec.
	GuestArrived struct {
		tag
		// From is the site that the link's certificate names, never one that the message does.
		From string
		// Class is this site's class of the name in the Forward, or nil.
		Class   *fleet.Class
		Forward *wire.Forward
	}
	// Cancelled answers any action, and may come before Arrived. The client has gone, or the router has stopped.
	Cancelled struct{ tag }
	// Responded says that the client has been sent all that it will get.
	Responded struct{ tag }
)

// These bring the reply of a gate, a peer or the key table.
type (
	// Located has the directory's reply, or the zero Found if none came in time.
	Located struct {
		tag
		Found prefix.Found
	}
	// Replied has a gate's reply to a proposal.
	Replied struct {
		tag
		Proposal action.ProposalID
		Reply    wire.Reply
	}
	// Attached has a gate's word on the run that the request asked to join.
	Attached struct {
		tag
		Reply wire.Attached
	}
	// Forwarded has a peer's verdict.
	Forwarded struct {
		tag
		Verdict wire.Verdict
	}
	// Unanswered says that the gate or the peer gave no reply. Proposal is set if it answers AwaitReplies.
	Unanswered struct {
		tag
		Proposal action.ProposalID
		Symptom  reach.Symptom
	}
	// Consulted has the key table's reply. Its Outcome is Unknown if none came in time.
	Consulted struct {
		tag
		Result keytable.Result
	}
	// Copied says whether the gate has taken a peer's whole answer.
	Copied struct {
		tag
		Taken bool
	}
)

// These say what the shell has found out by itself.
type (
	// Entered says whether the API key had a place under its cap.
	Entered struct {
		tag
		HasPlace bool
	}
	// Woke says that a pause, or a wait for replies, is over.
	Woke struct{ tag }
	// ClientChecked says whether the client gave a sign that it is still there.
	ClientChecked struct {
		tag
		Present bool
	}
	// Withdrawn says whether the client had been sent nothing, and will be sent nothing but a refusal.
	Withdrawn struct {
		tag
		Unsent bool
	}
)

// These come while a request is queued.
type (
	// Called says that Spec.OnTurn has been called. It has what the request's model names now, since a wait may outlast a change of config.
	Called struct {
		tag
		// Class is nil if the site no longer serves the model.
		Class   *fleet.Class
		Adapter string
	}
	// NoSpaceYet says that Spec.OnTurn has been called, but that the shell's memory for the answer is in use.
	NoSpaceYet struct{ tag }
	// NoSpace says that the shell has no memory in which to keep the request waiting.
	NoSpace struct{ tag }
	// StillWaiting comes every few seconds for a caller's key. Another request of that key may have had its turn meanwhile.
	StillWaiting struct{ tag }
	// RecordSeen takes the place of StillWaiting if the shell has seen that the key has a record.
	RecordSeen struct{ tag }
)

// These come while a run is relayed.
type (
	// PromptRead says that the engine has read the prompt, and counted so many tokens in it. The relay goes on.
	PromptRead struct {
		tag
		Tokens int
	}
	// Advanced says that the client has got more of its answer. The relay goes on.
	Advanced struct{ tag }
	// Delivered has the same piece judged against the answer's deadlines. The relay goes on.
	Delivered struct {
		tag
		// Tokens is how many the client has been sent in all, and PromptTokens the best count of the prompt that is known.
		Tokens, PromptTokens int
		// QueueS is the wait in the router's path now, both ways.
		QueueS float64
		// Held is set if the engine may have kept tokens back, which are then due with the last.
		Held bool
	}
	// Metered has what the run's gate says beside a piece or a failure. The relay goes on.
	Metered struct {
		tag
		Usage wire.Usage
	}
	// ClientWaited says that a piece took ForS to send, as when the client reads slowly. The relay goes on.
	ClientWaited struct {
		tag
		ForS float64
	}
	// ReachedHold says that the next piece is one that the relay must hold back.
	ReachedHold struct {
		tag
		Progress Progress
	}
	// Finished says that the client has the whole answer.
	Finished struct{ tag }
	// Failed says that the run, or the link to its gate or its peer, has failed.
	Failed struct {
		tag
		Failure  Failure
		Progress Progress
	}
	// PeerEnded says that the peer has given up the request short of a whole answer.
	PeerEnded struct {
		tag
		// End is that of the peer's own request.
		End      wire.End
		Progress Progress
	}
)
