// Package action has all that a request can ask of its shell.
//
// A step returns notices, which the shell carries out at once and in order, and then one awaited action. The shell answers
// that with one of the events that its comment lists, or with Cancelled. An action that is a pointer is valid until the next step.
package action

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Action is a notice or an Awaited.
type Action interface{ isAction() }

// Awaited is an action that the shell must answer with an event.
type Awaited interface {
	Action
	isAwaited()
}

type (
	notice  struct{}
	awaited struct{ notice }
)

func (notice) isAction()   {}
func (awaited) isAwaited() {}

// These send a message, and wait for its reply. The stream of an Attach or a Forward stays open until a Close or a Relay names it.
type (
	// Locate asks a conversation's directory where its prompt was last sent. Located answers.
	Locate struct {
		awaited
		Gate  reach.Gate
		Wait  reach.Wait
		Query prefix.Query
	}
	// AwaitReplies waits for news of any open proposal. Replied or Unanswered answers, or Woke if there is none within ForS.
	AwaitReplies struct {
		awaited
		ForS float64
	}
	// Attach asks a gate for the rest of a run that another stream started. Attached or Unanswered answers.
	Attach struct {
		awaited
		Gate   reach.Gate
		Wait   reach.Wait
		Attach wire.Attach
	}
	// Forward sends the request, with its body, to a peer. Forwarded or Unanswered answers.
	Forward struct {
		awaited
		Site    string
		WaitS   float64
		Forward wire.Forward
		// Need says how long to bear a silent link. Silences is as in Relay.
		Need     gap.Need
		Silences int
	}
	// Consult sends an operation to the key table. Consulted answers.
	Consult struct {
		awaited
		Op    keytable.Op
		WaitS float64
	}
	// CopyHome gives a gate of this site the whole answer that a peer has sent. Copied answers.
	CopyHome struct {
		awaited
		Gate reach.Gate
		Wait reach.Wait
	}
)

// ProposalID tells a request's proposals apart. It is never 0.
type ProposalID uint32

// Propose is a notice to ask a gate for a reservation: a second one, at a prefill worker, if the proposal has Prefill set.
// Several may be open. The shell reports on each at most once, in answer to AwaitReplies, and sets it no time limit.
// The proposal's stream stays open until a CloseProposal or a Relay names it.
type Propose struct {
	notice
	ID       ProposalID
	Gate     reach.Gate
	Proposal wire.Proposal
}

// CloseProposal is a notice to give up a proposal and any reservation of it, so that it can never start work. The shell reports no more on it.
type CloseProposal ProposalID

func (CloseProposal) isAction() {}

func (c CloseProposal) String() string { return fmt.Sprint("CloseProposal ", uint32(c)) }

// These concern only the router and the client.
type (
	// Enter takes a place under the API key's cap, if fewer than Limit are taken. Entered answers.
	Enter struct {
		awaited
		Limit int
	}
	// Pause waits. Woke answers.
	Pause struct {
		awaited
		ForS float64
	}
	// CheckClient waits for a sign that the client is still there. ClientChecked answers.
	CheckClient struct {
		awaited
		WaitS float64
	}
	// Withdraw makes sure that the client has been sent nothing, not even a heartbeat. Withdrawn answers.
	Withdraw struct{ awaited }
	// AwaitTurn finds memory for a queued request, and waits for Spec.OnTurn. Called, NoSpaceYet, NoSpace, StillWaiting or RecordSeen answers.
	AwaitTurn struct{ awaited }
	// Respond tells the client how its request has ended. Responded answers, and has only notices in return.
	Respond struct {
		awaited
		End wire.End
	}
)

// Relay passes a run's pieces to the client. It takes over the run's open streams, and closes them when the run ends.
//
// The shell reports each piece by Advanced and Delivered. ReachedHold, Finished, Failed or PeerEnded answers.
// It also fails a stream that has had no token, as a broken link, once the gate is Beyond the router's island:
// the commit was probably lost, which the link could take 2 s to show.
type Relay struct {
	awaited
	// Source has a Site if the run comes over the stream of a Forward. Otherwise it comes over that of a Propose if Commit is set, or of an Attach.
	Source wire.Pointer
	// Commit asks the shell to start the run first, on the stream of the proposal Reserved.
	Commit   bool
	Reserved ProposalID
	// Worker, if set, has the second reservation. The shell commits only to Source, passes the prompt from there to the worker,
	// and passes the worker's reply back. The failure of either run ends the relay.
	Worker         *wire.Pointer
	WorkerReserved ProposalID
	// Silences goes in a commit. It counts the request's runs whose engine fell silent.
	Silences int
	// Need says how long to bear a silent link.
	Need gap.Need
	Hold Hold
	// Renewal is set for a caller's key.
	Renewal *Renewal
}

// Hold says which piece of a run may not reach the client until the key table has made that run the key's answer.
type Hold uint8

// The holds.
const (
	HoldNothing Hold = iota
	// HoldLast is for the piece that makes the answer whole.
	HoldLast
	HoldFirst
)

// Holds reports whether the shell must keep a piece back, and answer with ReachedHold. last says that the piece makes the answer whole.
func (h Hold) Holds(last bool) bool { return h == HoldFirst || h == HoldLast && last }

// Renewal keeps a key's record from lapsing. The shell sends Op after FirstS, and then each EveryS, until StopRenewals.
// Whenever a reply other than an immediate first shows that the run is finished, it prolongs the record and the text too.
type Renewal struct {
	Op             keytable.Op
	FirstS, EveryS float64
}

// ResumeRelay goes on with the Relay that reached its hold, and holds nothing more. The same events answer.
// The shell keeps that relay's streams, and the held piece, until this or CloseRelay comes.
type ResumeRelay struct {
	awaited
	// Uncopied is set if the run is a peer's, and no gate of this site has taken its answer. The shell gives one the answer once that has come.
	Uncopied bool
}

// Close is a notice to close one of the request's streams, if that is still open.
type Close uint8

// The streams.
const (
	CloseAttach Close = iota
	CloseForward
	// CloseRelay is for a relay that has reached its hold. Its run is not the key's answer, and the client must never get the held piece.
	CloseRelay
)

func (Close) isAction() {}

func (c Close) String() string {
	return [...]string{"CloseAttach", "CloseForward", "CloseRelay"}[c]
}

// The other notices.
type (
	// Accept says that the request can no longer be refused. The shell starts the client's heartbeats.
	Accept struct{ notice }
	// TellDirectory says where a conversation's prompt has gone, or that it has been read. Nothing waits for it.
	TellDirectory struct {
		notice
		Gate  reach.Gate
		Entry *prefix.Entry
	}
	// SendVerdict answers a guest's Forward. It comes once, before anything of the answer.
	SendVerdict struct {
		notice
		Verdict wire.Verdict
	}
	// ProlongText has a gate keep a whole answer for longer, while its request waits for the key table.
	ProlongText struct {
		notice
		Gate reach.Gate
		Run  wire.RunID
	}
	// StopRenewals ends the last Relay's Renewal.
	StopRenewals struct{ notice }
	// CloseRecord tells the key table how the request has ended. Either operation may be nil, and the loss of either costs no answer.
	CloseRecord struct {
		notice
		// LateFinish goes first. It restarts the record's time, and the shell has the text prolonged to match.
		LateFinish *keytable.Op
		Farewell   *keytable.Op
	}
)
