package acquire

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// maxDownProposals go to instances that the controllers count as down. They
// may be back, but a dead pool must not cost a full search for each request.
const maxDownProposals = 2

// pass is one walk through the placer's candidates. A search begins another when what it asks for changes.
type pass struct {
	candidates local.Search
	// leastWaitS is set in a second pass, after gates timed out in the first.
	leastWaitS float64
	// timedOut is set once a gate has given no reply in time.
	timedOut bool
	// roomKept is set once a gate has said that it keeps its next room for the request.
	roomKept bool
	// waitsForHome is set if the pass may end at the instance that caches the prompt, though that has no room yet.
	waitsForHome bool
	// pressed is set if the pass went straight to the emptiest instances.
	pressed       bool
	downProposals int
	overdue       overdueCounts
}

func (s *Search) beginPass(leastWaitS float64) Result {
	j := s.job
	request, proposal := s.describe()
	placer := j.Placer
	if placer == nil {
		placer = j.Site.Placer
	}
	s.pass = pass{candidates: placer.Begin(j.NowS, request), leastWaitS: leastWaitS, waitsForHome: request.WaitsForHome, pressed: j.Pressed()}
	s.propose.Proposal = wire.Proposal{Proposal: proposal, Adapter: j.Adapter, Reasoned: j.Progress.Reasoned}
	if s.phase != seekingWorker { // nobody comes back to a worker's run
		s.propose.Proposal.Key, s.propose.Proposal.Digest, s.propose.Proposal.Run = j.Key, j.Digest, s.wants.GuestRun
	}
	return s.proposeNext()
}

func (s *Search) proposeNext() Result {
	j := s.job
	for j.Site.Reach.Position() != reach.CutOff && !s.betterElsewhere() {
		switch {
		case s.outOfTime(0):
			return s.noRoom(fleet.RefusedNetwork)
		case s.wants.ClientUnchecked && j.Site.Isolated() && !j.LeavesIsland():
			return s.stop(Result{Next: CheckClient})
		case j.NowS > s.wants.StartByS:
			return s.stop(Result{Next: TooLate})
		case !s.pass.pressed && j.Pressed():
			return s.beginPass(s.pass.leastWaitS)
		}
		candidate, ok := s.pass.candidates.Next(j.NowS)
		switch {
		case !ok:
			return s.endPass()
		case j.IsGuest() && candidate.Overloaded: // the site's own requests come first
			return s.noRoom(fleet.RefusedBatch)
		case !s.skips(&candidate):
			return s.proposeTo(candidate)
		}
	}
	return s.endPass()
}

// betterElsewhere reports whether the search should give way to the client's trying another router, while there is time for that.
func (s *Search) betterElsewhere() bool {
	j := s.job
	if !j.Site.Isolated() {
		return false
	}
	leaves, tookLong := j.LeavesIsland(), j.NowS-s.beganS > reach.PromptS && j.NowS-j.ProgressS > fleet.RecoveryGapS/2
	return leaves && s.wants.Recoveries > 0 || (leaves || !j.Accepted()) && tookLong
}

// skips reports whether a candidate is not worth a proposal.
func (s *Search) skips(candidate *place.Candidate) bool {
	site := s.job.Site
	// A silent gate may cost a whole wait, which is worth it only once, and only if no other gate is up. A worker never is: a decoder can stand in.
	worthless := s.phase == seekingWorker || candidate.Avoided && (s.pass.timedOut || s.pass.candidates.Refusal().Overload())
	if worthless && site.Reach.IsSilent(wire.GateOf(candidate.Member)) {
		return true
	}
	if site.PlannedOut(s.job.NowS, candidate.Slot) {
		s.pass.downProposals++
		if s.pass.downProposals > maxDownProposals {
			return true
		}
	}
	instance := &candidate.Member.Instances[candidate.Index]
	barsGuest := s.wants.GuestTerms != nil && !s.wants.GuestTerms.MetBy(instance)
	return instance == s.wants.Avoid || slices.Contains(s.wants.Full, instance) || barsGuest
}

// endPass goes on from a pass that has found no room.
func (s *Search) endPass() Result {
	refusal, soughtWorker := s.pass.candidates.Refusal(), s.phase == seekingWorker
	s.Release()
	switch {
	case s.lossy.settle():
		return s.beginPass(s.pass.leastWaitS)
	case refusal == fleet.RefusedDown && s.pass.timedOut && s.pass.leastWaitS == 0 && !soughtWorker:
		return s.beginPass(s.job.Site.PatientWaitS())
	case s.pass.roomKept && s.awaitsKeptRoom():
		return s.stop(Result{Next: TryAgain, PauseS: awaitedPauseS})
	case refusal == fleet.RefusedPrefill && s.awaitsSlack():
		return s.stop(Result{Next: TryAgain, PauseS: slackPauseS})
	case soughtWorker:
		s.workersFull = true
		return s.beginPass(s.pass.leastWaitS)
	}
	return s.noRoom(refusal)
}

// Replied takes a gate's reply to the proposal.
func (s *Search) Replied(reply *wire.Reply) Result {
	j := s.job
	passedOver := s.hear(reply)
	if passedOver || reply.Refusal != fleet.Admitted {
		j.Close(s.stream())
		return s.proposeNext()
	}
	// The gate counted on the time that it was told of. The proposal's own round trip is behind us.
	if s.outOfTime(job.KeptShare*s.propose.Proposal.FirstLeftS - j.Site.Reach.RoundTripS()) {
		return s.noRoom(fleet.RefusedNetwork)
	}
	if s.keep(reply); s.phase == seekingWorker {
		return s.beginPass(s.pass.leastWaitS)
	}
	s.pass.candidates = nil
	return Result{Next: Granted}
}

// hear tells the router and the placer what a reply shows. It reports whether to pass over any room that the reply offers.
func (s *Search) hear(reply *wire.Reply) (passOver bool) {
	site, nowS, gate := s.job.Site, s.job.NowS, s.propose.Gate
	site.Reach.Answered(gate, nowS-s.proposedS)
	s.pass.roomKept = s.pass.roomKept || reply.Awaited
	if site.Reach.Lags(nowS - s.proposedS) {
		site.Placer.Suspect(nowS, gate.Name)
	}
	s.pass.overdue.note(&s.candidate, reply.Overdue)
	if reply.Stopped {
		site.Placer.Brace(nowS, reply.Model.Pool)
	}
	heard := reply.Refusal
	if reply.Draining {
		heard = fleet.RefusedDown
	} else if heard == fleet.RefusedDown { // only the engine is down, and the placer would avoid its whole gate
		heard = fleet.RefusedModel
	}
	if heard.Overload() {
		s.pass.downProposals = 0 // the instance works, so the controllers may be the ones that are cut off
	}
	// A commit or a token that is lost twice is late, and so is one on a path that is much slower than admission allowed for.
	worse := site.Reach.Told(gate, reply.Loss) || site.Reach.Lags(nowS-s.proposedS)
	if passOver = worse && reply.Refusal == fleet.Admitted && !s.job.Accepted() && s.lossy.passOver(); passOver {
		heard = fleet.RefusedBusy
	}
	s.pass.candidates.Heard(nowS, s.candidate, heard, reply.Load)
	return passOver
}

// Unanswered says that the gate gave no reply.
func (s *Search) Unanswered(found reach.Symptom) Result {
	j, gate := s.job, s.propose.Gate
	j.Close(s.stream())
	if found == reach.LinkBroken && s.redialed != gate { // a new connection shows whether the gate has failed
		s.redialed = gate
		return s.proposeTo(s.candidate)
	}
	heard := fleet.RefusedBusy
	if j.Site.Reach.Fail(gate, found) {
		heard, s.pass.timedOut = fleet.RefusedDown, s.pass.timedOut || found == reach.NoReply
	}
	s.pass.candidates.Heard(j.NowS, s.candidate, heard, plan.FullLoad)
	return s.proposeNext()
}

// outOfTime reports whether a slow path has left a new request less than leastS for its first token.
func (s *Search) outOfTime(leastS float64) bool {
	j := s.job
	return !j.Accepted() && !j.Repeated && j.SlowPath() && j.FirstLeftS() < leastS
}

// maxLossyGates are passed over by one request, as each costs a round trip.
const maxLossyGates = 3

// lossyGates counts the gates whose room a request has passed over, because they lose packets or are slow to reach.
type lossyGates struct {
	passed int
	// settled is set once the request has found no other room. It then passes over no more.
	settled bool
}

// passOver reports whether the request may pass over one more, and counts that one.
func (l *lossyGates) passOver() bool {
	if l.settled || l.passed == maxLossyGates {
		return false
	}
	l.passed++
	return true
}

// settle is for a pass that found no other room. It reports whether to pass again, and take theirs.
func (l *lossyGates) settle() bool {
	again := l.passed > 0 && !l.settled
	l.settled = l.settled || again
	return again
}
