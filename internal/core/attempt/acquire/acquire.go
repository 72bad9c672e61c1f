// Package acquire finds room for one run at the router's own site. It asks the conversation's directory, then proposes to gates
// in rounds, and ends with a Grant or a reason why there is none.
//
// It owns the actions Locate, Propose and AwaitReplies, their streams, and the events that answer them. It knows nothing of keys, queues,
// peers or earlier runs beyond the Wants that it is given.
package acquire

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Wants is what a search must allow for. None of it changes while the search lasts.
type Wants struct {
	Purpose job.Purpose
	job.Lessons
	// MayQueue says that the request will be queued if it finds no room. FromQueue says that it has come from that queue.
	MayQueue, FromQueue bool
	// ClientUnchecked says that an isolated router must hear from the client before it starts a run.
	ClientUnchecked bool
	// InSurge is place.Recovery's.
	InSurge bool
	// StartByS is the last moment at which the run may start.
	StartByS float64
	// GuestTerms is nil but for a guest. GuestRun, if set, is the id that the guest's own site has recorded for the run.
	GuestTerms *lease.Terms
	GuestRun   wire.RunID
}

// Next is what follows a call on a Search.
type Next uint8

// After any but Asking and Granted, the search is over and holds nothing.
const (
	// Asking says that the search has set the awaited action.
	Asking Next = iota
	// Granted says that it holds a Grant, until Commit or Release.
	Granted
	// NoRoom comes with the Refusal that best says why.
	NoRoom
	// TryAgain says that room is likely after PauseS.
	TryAgain
	// CheckClient says that the router is isolated, and that the client is unchecked.
	CheckClient
	// TooLate says that StartByS has passed.
	TooLate
)

// Result is a Next, with its details.
type Result struct {
	Next    Next
	Refusal fleet.Refusal
	PauseS  float64
}

// Grant is room for one run.
type Grant struct {
	Run      wire.Pointer
	Proposal action.ProposalID
	// Place is the instance that has the room. It is valid until the next search.
	Place *place.Candidate
	// Worker is nil if that instance reads the prompt itself.
	Worker *Worker
}

// Worker is a second reservation, at a prefill worker.
type Worker struct {
	Run      wire.Pointer
	Proposal action.ProposalID
	Place    place.Candidate
}

// Cost is what finding room has cost a request at this router.
type Cost struct {
	// Rounds counts the times that proposals left together, and Proposals the gates asked. Declines of those said no.
	Rounds, Proposals, Declines int
	// Woke is set if the last Grant was of an instance that the plan had closed, and that had no other work.
	Woke bool
}

// phase says which reservations a search holds.
type phase uint8

const (
	holdsNothing phase = iota
	// seekingWorker holds the decoder's.
	seekingWorker
	granted
)

// Search is a request's way to find room. It serves all of the request's runs in turn.
type Search struct {
	job   *job.Job
	wants Wants
	phase phase
	// beganS is when Begin was last called.
	beganS float64
	pass   pass
	// open has the proposals that await a reply or a decision, the most preferred first. The latest of all had lastID.
	open   []ask
	lastID action.ProposalID
	// sending and closing are the notices of the present step.
	sending []action.Propose
	closing []action.ProposalID
	await   action.AwaitReplies
	// candidate is the last to be asked. Once there is a Grant, it is the Grant's Place.
	candidate place.Candidate
	grant     Grant
	// decoder is set while the phase is seekingWorker.
	decoder *decoder
	// workersFull is set for the rest of a search in which no worker had room.
	workersFull bool
	// redialed is the last gate to be asked again because its link broke.
	redialed  reach.Gate
	lossy     lossyGates
	directory directory
	cost      Cost
	// committed is set from the request's first commit.
	committed bool

	// These begin open and sending, so that a request which asks one gate allocates neither.
	firstOpen [1]ask
	firstSent [1]action.Propose
}

// New returns a request's Search.
func New(j *job.Job) Search { return Search{job: j} }

// Begin looks for room to run the request from what its client has.
func (s *Search) Begin(wants Wants) Result {
	s.wants, s.workersFull, s.beganS = wants, false, s.job.NowS
	if s.open == nil {
		s.open, s.sending = s.firstOpen[:0], s.firstSent[:0]
	}
	return s.beginPass(0)
}

// Grant is valid after Granted.
func (s *Search) Grant() Grant { return s.grant }

// Commit says that the Grant is to be used.
func (s *Search) Commit() {
	s.phase, s.committed = holdsNothing, true
	s.notePlace()
}

// Cost sums all of the request's searches.
func (s *Search) Cost() Cost { return s.cost }

// Release gives up whatever the search holds or has asked for.
func (s *Search) Release() {
	s.closeOpen()
	if s.phase != holdsNothing {
		s.closing = append(s.closing, s.grant.Proposal)
		if worker := s.grant.Worker; worker != nil {
			s.closing = append(s.closing, worker.Proposal)
		}
	}
	s.phase, s.decoder = holdsNothing, nil
}

// Overloaded reports whether the last instance to be asked was in a pool that had no room within its targets.
func (s *Search) Overloaded() bool { return s.candidate.Overloaded }

func (s *Search) stop(result Result) Result {
	s.Release()
	s.pass.candidates = nil
	return result
}

func (s *Search) noRoom(refusal fleet.Refusal) Result {
	return s.stop(Result{Next: NoRoom, Refusal: refusal})
}
