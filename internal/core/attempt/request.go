package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/acquire"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/deadline"
	"github.com/ebbgate/ebbgate/internal/core/attempt/forward"
	"github.com/ebbgate/ebbgate/internal/core/attempt/guest"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/join"
	"github.com/ebbgate/ebbgate/internal/core/attempt/keyed"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/attempt/retry"
	"github.com/ebbgate/ebbgate/internal/core/attempt/trail"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// phase says which part has set the awaited action, and so what the event that answers it means.
type phase uint8

const (
	arriving phase = iota
	entering
	queued
	// searching is package acquire's.
	searching
	// consulting and awaitingRecord, which is a pause, are package keyed's.
	consulting
	awaitingRecord
	// forwarding asks a peer for a new run. followingAway asks one for the run of the key's record, and seekingAway for that of the client's handle.
	forwarding
	followingAway
	seekingAway
	// joining asks a gate for the run of an earlier request, and reconnecting for the run whose stream has just broken.
	joining
	reconnecting
	relaying
	checkingClient
	withdrawing
	// These are pauses, which Router.pausing counts.
	pausedToSearch
	pausedToJoin
	pausedToReconnect
	ended
)

// Spec is what a router knows of a request as it arrives.
type Spec = job.Spec

// Request is one request at one router. The shell fills in Spec and Router, and then only calls Step. It must not be copied after that.
type Request struct {
	Spec
	Router *Router

	phase   phase
	purpose job.Purpose
	// refusal is why the last try found no room.
	refusal fleet.Refusal
	// hasPlace is set once the request has a place under its API key's cap.
	hasPlace bool
	// renewing is set while the shell renews the key's record.
	renewing bool
	// holders have yet to be asked for the run of a private key's handle.
	holders []reach.Gate

	job      job.Job
	search   acquire.Search
	dialer   join.Dialer
	history  retry.History
	sender   forward.Sender
	entry    peers.Entry
	deadline deadline.Judge
	trail    trail.Trail
	// record is nil but for a caller's key, ticket but for work that can wait, and guest but for a request from another site.
	record *keyed.Record
	ticket *queue.Ticket
	guest  *guest.Guest

	// The rest is the memory of the actions that a step returns, so that a plain request allocates none.
	actions [4]action.Action
	relay   action.Relay
	pause   action.Pause
	respond action.Respond
}

// Status is what a shell may log of a request.
type Status struct {
	// ArrivedS is when the request came, and FirstS, if not 0, when its client first got any of the answer.
	// QueuedS is how long after its arrival it last had its turn, if it has Waited.
	ArrivedS, FirstS, QueuedS float64
	// Accepted is set once it can no longer be refused, Resumed if its answer began under an earlier request, and Late once a token has missed its target.
	Accepted, Waited, Resumed, Late bool
	// Recoveries counts the runs that have failed under it.
	Recoveries int
	// Search counts up to its first commit.
	Search acquire.Cost
}

// Status touches only its own request.
func (r *Request) Status() Status {
	j := &r.job
	return Status{
		ArrivedS: j.ArrivedS, FirstS: j.FirstS, QueuedS: j.QueuedS, Accepted: j.Accepted(), Waited: j.Waited(), Resumed: j.Resumed,
		Late: r.deadline.Late(), Recoveries: r.history.Recoveries(), Search: r.trail.Placing,
	}
}
