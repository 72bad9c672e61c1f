package acquire

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A search asks in rounds. The proposals of a round leave together, and the search takes the first in the placer's order that
// is accepted. A round ends when all its gates have replied, or after reach.RoundS. Its silent proposals then stay open beside
// the next round's, so a stalled gate holds nobody up. A proposal starts no work, so any but the one taken can be given up.

const (
	// The first round grows until the chance that all of it is declined is under firstMiss. It asks one gate while there is room to spare.
	firstMiss, firstWidth = 0.25, 3
	// A round that follows a decline is half as wide again as the last, from laterWidth. At most mostOpen proposals are open.
	laterWidth, mostOpen = 2, 12
	// Silence does not show that instances are full, and more messages could lengthen it. So a round that follows only silence is
	// sized as a first round is, and lasts twice as long as the last. It has at least silentWidth once so many gates are silent.
	silentWidth = 2
	// timerSlackS lets a shell's timer be a little early.
	timerSlackS = 1e-5
)

// ask is one open proposal. Its times are on the awake clock, but for sentS, so that a router which stalls does not blame its gates.
type ask struct {
	id                action.ProposalID
	candidate         place.Candidate
	sentS, sentAwakeS float64
	// dueS is the end of its round. The gate counts as silent at mostS, or from leastS if it is hopeless.
	dueS, leastS, mostS float64
	// firstLeftS is what the proposal told the gate.
	firstLeftS float64
	room       reservation
}

// reservation is what a gate's reply says of the room that it holds. It is zero until the gate has accepted.
type reservation struct {
	held, wakes bool
	run         wire.RunID
	model       wire.Model
	handoverS   float64
}

func (a *ask) gate() reach.Gate { return wire.GateOf(a.candidate.Member) }

// round describes a pass's latest round. It is zero before the first.
type round struct {
	width int
	forS  float64
	// declined is set once any gate has declined since it began.
	declined bool
}

// next returns the round that follows while so many proposals are silent, and the least and most proposals that it should have.
func (r round) next(roundS float64, silent int) (next round, leastWidth, mostWidth int) {
	switch {
	case r.declined:
		width := max(r.width+r.width/2, laterWidth)
		return round{forS: roundS}, width, width
	case silent > 0:
		return round{forS: min(max(2*r.forS, roundS), reach.LongestWaitS)}, min(silent, silentWidth), firstWidth
	}
	return round{forS: roundS}, 1, firstWidth
}

// settle takes the best reservation, unless a better instance may still accept within its round. With none, it begins another round.
func (s *Search) settle() Result {
	awakeS := s.job.Site.Senses.AwakeS() + timerSlackS
	for at := range s.open {
		switch a := &s.open[at]; {
		case a.room.held:
			return s.take(at)
		case awakeS < a.dueS:
			return s.awaitReplies(a.dueS)
		}
	}
	return s.nextRound()
}

// nextRound proposes to more candidates, or ends the pass if it has none and awaits none.
func (s *Search) nextRound() Result {
	j := s.job
	switch {
	case j.Site.Reach.Position() == reach.CutOff || s.betterElsewhere():
		return s.endPass()
	case s.ComesTooLate():
		return s.noRoom(fleet.RefusedBusy)
	case s.outOfTime(0):
		return s.noRoom(fleet.RefusedNetwork)
	case s.wants.ClientUnchecked && j.Site.Isolated() && !j.LeavesIsland():
		return s.stop(Result{Next: CheckClient})
	case j.NowS > s.wants.StartByS:
		return s.stop(Result{Next: TooLate})
	case !s.pass.pressed && j.Pressed():
		s.closeOpen()
		return s.beginPass(s.pass.leastWaitS)
	}
	next, leastWidth, mostWidth := s.pass.round.next(j.Site.Reach.RoundS(), len(s.open))
	dueS := j.Site.Senses.AwakeS() + next.forS
	for miss := 1.0; next.width < mostWidth && len(s.open) < mostOpen && (next.width < leastWidth || miss > firstMiss); next.width++ {
		candidate, found := s.draw()
		if !found {
			break
		}
		if j.IsGuest() && candidate.Overloaded { // the site's own requests come first
			return s.noRoom(fleet.RefusedBatch)
		}
		a := s.propose(candidate, dueS)
		if candidate.EndsRound {
			mostWidth = 1
		}
		if s.asksAlone(&candidate) {
			a.dueS, mostWidth = math.Inf(1), 1
		} else if j.Site.Senses.Linked(a.gate()) { // a reply that needs a new link is unlikely to come within the round
			miss *= float64(candidate.DeclineShare)
		}
	}
	if next.width > 0 {
		s.pass.round = next
		s.cost.Rounds, s.cost.Proposals = s.cost.Rounds+1, s.cost.Proposals+next.width
		return s.awaitReplies(s.open[len(s.open)-1].dueS)
	}
	if len(s.open) == 0 {
		return s.endPass()
	}
	return s.awaitReplies(dueS) // the placer may have more once the request is late
}

// asksAlone reports whether a candidate has a round to itself, for the whole of its wait. No other instance would do as well as a home,
// and a gate that has just failed is asked only because nothing else is left.
func (s *Search) asksAlone(candidate *place.Candidate) bool {
	return candidate.Home || candidate.Avoided || s.phase == seekingWorker
}

// draw returns the next candidate that is worth a proposal, and that may be asked beside those that are open.
func (s *Search) draw() (candidate place.Candidate, found bool) {
	for {
		switch candidates := s.pass.candidates; {
		case s.pass.putOff != nil:
			candidate, found, s.pass.putOff = *s.pass.putOff, true, nil
		case len(s.open) == 0:
			candidate, found = candidates.Next(s.job.NowS)
		default:
			candidate, found = candidates.Also(s.job.NowS)
		}
		switch {
		case found && s.mustWait(&candidate):
			s.pass.putOff = new(candidate)
			return candidate, false
		case !found, s.job.IsGuest() && candidate.Overloaded, !s.skips(&candidate):
			return candidate, found
		}
	}
}

// mustWait reports whether a candidate has to wait for the outcome of the open proposals.
func (s *Search) mustWait(candidate *place.Candidate) bool {
	j := s.job
	switch {
	case len(s.open) == 0:
		return false
	case s.pass.downProposals >= maxDownProposals && j.Site.PlannedOut(j.NowS, candidate.Slot): // a reply may show that the plan is wrong
		return true
	case j.IsGuest(): // A gate files runs by their ids, and all of a guest's proposals may name the same one. An overloaded pool ends its search.
		return candidate.Overloaded || slices.ContainsFunc(s.open, func(a ask) bool { return a.candidate.Member.Name == candidate.Member.Name })
	}
	return false
}

// awaitReplies waits for the next reply until untilS, or until a gate may have to be given up.
func (s *Search) awaitReplies(untilS float64) Result {
	awakeS := s.job.Site.Senses.AwakeS()
	for at := range s.open {
		switch a := &s.open[at]; {
		case a.room.held:
		case awakeS+timerSlackS < a.leastS:
			untilS = min(untilS, a.leastS)
		default:
			untilS = min(untilS, a.mostS, awakeS+reach.TickS)
		}
	}
	s.await.ForS = max(untilS-awakeS, 0)
	s.job.Awaited = &s.await
	return Result{Next: Asking}
}

// Woke says that no reply has come for as long as the search asked to wait.
func (s *Search) Woke() Result {
	site := s.job.Site
	awakeS := site.Senses.AwakeS() + timerSlackS
	for at := 0; at < len(s.open); {
		if a := &s.open[at]; !a.room.held && (awakeS >= a.mostS || awakeS >= a.leastS && site.Reach.Hopeless(a.gate())) {
			s.giveUp(at, reach.NoReply)
		} else {
			at++
		}
	}
	return s.settle()
}

// take goes on with the reservation of an open proposal, and gives up all the others.
func (s *Search) take(at int) Result {
	j, taken := s.job, s.open[at]
	s.open = slices.Delete(s.open, at, at+1)
	s.closeOpen()
	s.keep(&taken)
	// The gate counted on the time that it was told of. The proposal's own round trip is behind us.
	if s.outOfTime(job.KeptShare*taken.firstLeftS - j.Site.Reach.RoundTripS()) {
		return s.noRoom(fleet.RefusedNetwork)
	}
	if s.phase == seekingWorker {
		return s.beginPass(s.pass.leastWaitS)
	}
	s.pass.candidates = nil
	return Result{Next: Granted}
}

// find returns the place of an open proposal. A shell reports only on those.
func (s *Search) find(id action.ProposalID) int {
	return slices.IndexFunc(s.open, func(a ask) bool { return a.id == id })
}

func (s *Search) close(at int) {
	s.closing = append(s.closing, s.open[at].id)
	s.open = slices.Delete(s.open, at, at+1)
}

// closeOpen gives up every open proposal. Only a ping can then show whether a gate that was silent for its round has failed.
func (s *Search) closeOpen() {
	for at := range s.open {
		a, site := &s.open[at], s.job.Site
		if !a.room.held && site.Senses.AwakeS()+timerSlackS >= a.dueS {
			site.Reach.Doubt(a.gate())
			s.pass.candidates.Unheard(s.job.NowS, a.candidate)
		}
		s.closing = append(s.closing, a.id)
	}
	s.open = s.open[:0]
}

// appendProposals adds the present step's notices: first the proposals to close, and then those to send.
func (s *Search) appendProposals(actions []action.Action) []action.Action {
	for _, id := range s.closing {
		actions = append(actions, action.CloseProposal(id))
	}
	for at := range s.sending {
		actions = append(actions, &s.sending[at])
	}
	s.closing, s.sending = s.closing[:0], s.sending[:0]
	return actions
}
