package acquire

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// maxDownProposals go to instances that the controllers count as down. They
// may be back, but a dead pool must not cost a full search for each request.
const maxDownProposals = 2

// pass is one walk through the placer's candidates. A search begins another when what it asks for changes.
type pass struct {
	candidates local.Search
	// proposal has what all of the pass's proposals say.
	proposal wire.Proposal
	round    round
	// putOff, if set, is a candidate that had to wait for the open proposals.
	putOff *place.Candidate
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
}

func (s *Search) beginPass(leastWaitS float64) Result {
	j := s.job
	request, proposal := s.describe()
	placer := j.Placer
	if placer == nil {
		placer = j.Site.Placer
	}
	s.pass = pass{candidates: placer.Begin(j.NowS, request), leastWaitS: leastWaitS, waitsForHome: request.WaitsForHome, pressed: j.Pressed()}
	if s.cost.Declines > 0 && !s.committed { // it knows that room is scarce, so its first round is a later one
		s.pass.round = round{width: firstWidth, declined: true}
	}
	s.pass.proposal = wire.Proposal{Proposal: proposal, Adapter: j.Adapter, Reasoned: j.Progress.Reasoned}
	if s.phase != seekingWorker { // nobody comes back to a worker's run
		s.pass.proposal.Key, s.pass.proposal.Digest, s.pass.proposal.Run = j.Key, j.Digest, s.wants.GuestRun
	}
	return s.nextRound()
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
		return s.stop(Result{Next: TryAgain, PauseS: max(awaitedPauseS, awaitedPauseShare*s.job.FirstLeftS())})
	case refusal == fleet.RefusedPrefill && s.awaitsSlack():
		return s.stop(Result{Next: TryAgain, PauseS: slackPauseS})
	case soughtWorker:
		s.workersFull = true
		return s.beginPass(s.pass.leastWaitS)
	}
	return s.noRoom(refusal)
}

// Replied takes a gate's reply to an open proposal.
func (s *Search) Replied(id action.ProposalID, reply *wire.Reply) Result {
	at := s.find(id)
	a := &s.open[at]
	if passedOver := s.hear(a, reply); passedOver || reply.Refusal != fleet.Admitted {
		s.close(at)
	} else {
		a.room = reservation{held: true, wakes: reply.Wakes, run: reply.Run, model: reply.Model, handoverS: reply.HandoverS}
	}
	if reply.Refusal != fleet.Admitted {
		s.pass.round.declined = true
		s.cost.Declines++
	}
	return s.settle()
}

// hear tells the router and the placer what a reply shows. It reports whether to pass over any room that the reply offers.
func (s *Search) hear(a *ask, reply *wire.Reply) (passOver bool) {
	site, nowS, gate := s.job.Site, s.job.NowS, a.gate()
	site.Reach.Answered(gate, nowS-a.sentS)
	s.pass.roomKept = s.pass.roomKept || reply.Awaited
	lags := site.Reach.Lags(site.Senses.AwakeS() - a.sentAwakeS) // this router's own stall is no fault of the gate's
	if lags {
		site.Placer.Suspect(nowS, gate.Name)
	}
	site.Placer.SetRoom(nowS, prefix.Place{Gate: gate.Name, Index: a.candidate.Index}, reply.RoomTokens, reply.Notice)
	if reply.Refusal != fleet.Admitted { // an admission has no count
		site.Overdue.Note(nowS, &a.candidate, reply.Overdue)
	}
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
	// A long context would lose far more by leaving its home.
	worse, stays := site.Reach.Told(gate, reply.Loss) || lags, a.candidate.Home && a.candidate.Keep
	if passOver = worse && !stays && reply.Refusal == fleet.Admitted && !s.job.Accepted() && s.lossy.passOver(); passOver {
		heard = fleet.RefusedBusy
	}
	s.pass.candidates.Heard(nowS, a.candidate, heard, reply.Load)
	return passOver
}

// Unanswered says that an open proposal can get no reply.
func (s *Search) Unanswered(id action.ProposalID, found reach.Symptom) Result {
	at := s.find(id)
	if a := &s.open[at]; found == reach.LinkBroken && s.redialed != a.gate() { // a new connection shows whether the gate has failed
		s.redialed, s.closing = a.gate(), append(s.closing, a.id)
		s.send(a)
		s.cost.Proposals++
		return s.awaitReplies(a.dueS)
	}
	s.giveUp(at, found)
	return s.settle()
}

// giveUp closes a proposal whose gate has failed, or is too short of CPU to reply.
func (s *Search) giveUp(at int, found reach.Symptom) {
	j, a, heard := s.job, &s.open[at], fleet.RefusedBusy
	if j.Site.Reach.Fail(a.gate(), found) {
		heard, s.pass.timedOut = fleet.RefusedDown, s.pass.timedOut || found == reach.NoReply
	}
	s.pass.candidates.Heard(j.NowS, a.candidate, heard, plan.FullLoad)
	s.close(at)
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
