package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// No router commits a reservation until every vote of a poll points at it. A registrar keeps its pointer until a router that has
// found that run to be of no use replaces it. Of rival reservations, the one that the best-ranked registrar has leads and revokes the others.
//
// The votes must be proof: a quorum of the key's registrars, and a census if they may have missed its answer. Without that a
// request starts nothing. Only a private key needs none, since a second run of it could reach no second client.

const (
	// claimS is the wait for a poll's votes, if the request can go on without them.
	claimS = 0.2
	// lastLookS is that wait before a refusal, which would be untrue of a repeat and is in no hurry.
	lastLookS = 2.0
	// maxClaims bounds the rounds of one reservation. Each rules out at least one rival.
	maxClaims = 8
	// lookAgainS is the pause before a request that may start no run asks the registrars again.
	lookAgainS = 0.1
	// A new request waits proofS for proof, which is long enough for a new roster to arrive.
	// An accepted one whose client can go to another router waits handBackS.
	proofS, handBackS = 0.2, 1.0
	// Those waits begin only once no registrar says that it is leaving the roster, or leavingS after the request came.
	leavingS = 2.0
	// movingS of the recovery gap are kept for a move, beside the time to read the context again.
	movingS = 0.9
)

const (
	divergedReason = "another request with this idempotency key has got an answer that this one cannot join"
	upgradeReason  = "the site is being upgraded, and nodes of its earlier release may have answered this idempotency key"
	unprovenReason = "too few of the gates that remember this idempotency key answer, so it may have an answer already"
)

// claiming is what a keyed request knows of its key.
type claiming struct {
	runs lineage
	// reader is what the last poll said of the request, and told has the gates that were asked in it.
	reader Reader
	told   []reach.Gate
	// The last votes were proof if proven is set. heldBack is set if one forbade a new run for now, and seal if for good.
	proven, heldBack bool
	seal             *Seal
	// begun is set once any were.
	begun bool
	// won is an upheld seal that it has seen. A repeat must not seal that run anew, for longer than its text is kept.
	won sealed
	// doubtedS is when the votes first were no proof, and divergedS when a run that it cannot join first held it back. Both may be 0.
	doubtedS, divergedS float64
	// sealing is set while it asks for a seal, and sealed once it has one.
	sealing, sealed bool
	// claims counts the present reservation's rounds, and is 0 in a look-up.
	claims int
	// patienceS is the least wait for registrars and gates, if only the original run could serve the client.
	patienceS float64
	// registrars is the registrars' last poll, kept for after a census.
	registrars *Poll
	// paused is the goal to which a request goes back after waiting, and waited is set once it has.
	paused goal
	waited bool
}

// newClaim says what the request knows, and asks for the pointer to be stored unless that is nil.
func (r *Request) newClaim(pointer *Pointer) Claim {
	last := r.runs.last()
	r.reader.Events, r.reader.Returning, r.reader.LeftTurn = r.progress.events(), r.reads(), last.Turn
	if next := r.runs.next(r.Digest); next != nil {
		r.reader.LeftTurn = min(last.Turn, next.Turn-1)
	} else if pointer == nil && (last.Turn > 0 || r.waited) { // others may have left later turns, and must not wait for it
		r.reader.LeftTurn = math.MaxInt32
	}
	return Claim{
		Key: r.Key, Reader: r.reader, Pointer: pointer,
		Replaces: r.runs.useless(), Void: r.runs.void(), LastTurn: last.Turn, Last: last.fate,
		Patient: last.fate == Silent && !last.refused && r.gapLeftS() > movingS,
	}
}

// gapLeftS is what would be left of the recovery gap if the context were read again now.
func (r *Request) gapLeftS() float64 {
	return fleet.RecoveryGapS - r.waitedS() - (r.Class.FirstTokenS(r.PromptTokens+r.progress.Tokens) - r.Class.FirstS)
}

// lookUp asks for the run that serves the request's key.
func (r *Request) lookUp(why goal, waitS float64) {
	r.goal, r.claims = why, 0
	r.poll(r.router.newPoll(r.nowS, r.newClaim(nil), waitS, false))
}

func (r *Request) claim() {
	r.claims++
	next, last := *r.reservation, r.runs.last().Pointer
	next.Turn = last.Turn + 1
	if last.Turn > 0 {
		next.Prior = &last
	}
	r.reservation = &next // earlier claims may still be on their way with the old one
	r.poll(r.router.newPoll(r.nowS, r.newClaim(r.reservation), claimS, false))
}

// readersClaim says that the request is reading its Source.
func (r *Request) readersClaim() Claim {
	source, reader := r.Source, r.reader
	reader.LeftTurn = source.Turn - 1
	return Claim{Verb: Note, Key: r.Key, Reader: reader, Pointer: &source, Replaces: r.runs.useless(), Void: r.runs.void()}
}

// Reclaim returns the claim which tells the key's registrars that the answer is being read. It is due after firstS, and then each everyS.
func (r *Request) Reclaim() (claim Claim, firstS, everyS float64) {
	everyS = pulseS
	if r.Key.Private() {
		everyS = reclaimS
	}
	if r.Reserved() { // it has just claimed
		firstS = everyS
	}
	return r.readersClaim(), firstS, everyS
}

// Farewell returns the last claim of a request that has ended with so much of its answer sent, and the gates to send it to.
func (r *Request) Farewell(progress Progress) (claim Claim, gates []reach.Gate) {
	if r.sealed { // the run's gate is one more that knows
		claim = r.readersClaim()
		claim.Verb, claim.SealAgeS = Uphold, r.sealAgeS()
		if !slices.Contains(r.told, r.Source.Gate) {
			gates = append(gates, r.Source.Gate)
		}
		return claim, append(gates, r.told...)
	}
	claim = Claim{Verb: Note, Key: r.Key, Reader: r.reader, Void: r.runs.void()}
	claim.Reader.Events = progress.events()
	claim.Reader.Gone = true
	if r.Key.Private() && len(claim.Void) == 0 {
		return claim, nil
	}
	return claim, r.told
}

func (r *Request) poll(p *Poll) {
	r.State, r.Poll = Polling, p
	if len(p.Registrars) == 0 || r.claims == 0 && r.router.Reach.Position() == reach.CutOff {
		r.Polled(r.nowS)
	}
}

// Polled says that the poll has closed.
func (r *Request) Polled(nowS float64) {
	p := r.Poll
	r.nowS, r.Poll = nowS, nil
	r.router.tenure.date(nowS)
	if p.Claim.Verb == Count {
		r.proven = r.router.Counted(nowS, p) || !p.stale && r.router.cleared(r.registrars) || r.router.sparesOne(nowS, p)
		r.proven = r.proven && !r.router.mayHaveLost(nowS, r.registrars, p)
		r.learn(p)
		r.learnEverySeal(p)
		r.decide(r.registrars)
		return
	}
	r.router.tenure.heard(nowS, p)
	if waitS := r.secondWaitS(p); waitS > 0 {
		r.poll(r.router.newPoll(r.nowS, p.Claim, waitS, true))
		return
	}
	r.registrars = p
	r.heldBack, r.seal, r.proven = false, nil, r.Key.Private() || p.quorate() && !r.router.Lapsed(nowS) && !r.upgrading()
	r.learn(p)
	r.learnSeals(p)
	if !r.Key.Private() && p.quorate() && !p.quorum(func(_ int, vote *Claimed) bool { return !vote.Fresh }) {
		r.heldBack = true
	}
	if r.Reserved() || len(r.runs) > 0 {
		r.told = p.Registrars
	}
	if !r.takesCensus(p) {
		r.decide(p)
	}
}

// upgrading is false for a request that has begun its answer, which no refusal could now keep from a router of 0.4.0.
func (r *Request) upgrading() bool { return r.router.Upgrading() && !r.begun }

// secondWaitS is how much longer to wait for registrars that may only be slow, or 0.
func (r *Request) secondWaitS(p *Poll) float64 {
	switch {
	case p.second || !p.missesOneUp():
		return 0
	case r.Key.Private() && r.goal == finding && r.claims == 0 && !p.points(): // one registrar alone may know its run
		return p.waitS
	case p.quorate():
		return 0
	case !r.Key.Private():
		return max(p.waitS, reach.LongestWaitS)
	case len(p.votes()) == 0 && r.router.Reach.WaitS() > reach.PromptS: // its network is slow, so its client may try another router
		return lastLookS
	case r.claims == 0 && r.goal != recovering:
		return max(p.waitS, r.router.Reach.WaitS())
	}
	return 0 // the client's next token is due
}

// learn takes the runs that a poll's votes name.
func (r *Request) learn(p *Poll) {
	for at, s := range p.seats {
		if s.vote == nil {
			continue
		}
		r.heldBack = r.heldBack || s.vote.Wait
		if s.vote.Own != nil {
			own := *s.vote.Own
			own.Gate = p.Registrars[at]
			r.runs.note(own)
		}
		if s.vote.Pointer == nil || r.owns(s.vote) {
			continue
		}
		r.runs.note(*s.vote.Pointer)
		if prior := s.vote.Pointer.Prior; prior != nil { // it is the answer still, if the other never started
			r.runs.note(*prior)
		}
	}
}

func (r *Request) owns(vote *Claimed) bool {
	return r.Reserved() && vote.Pointer != nil && vote.Pointer.Run == r.reservation.Run
}

// takesCensus asks the other gates, if the registrars may have missed the key's answer.
func (r *Request) takesCensus(registrars *Poll) bool {
	rt := r.router
	if r.Key.Private() || !r.proven || r.seal != nil && (!r.sealing || registrars.upholds(r.Source.Run)) {
		return false
	}
	if rt.blindUntilS(r.nowS, registrars, rt.tenure.obeyedS) < r.nowS-KeepS {
		return false
	}
	r.learnEverySeal(registrars) // a quorum of them may have forgotten what one still knows
	r.learnSeal(rt.witnessedSeal(r.nowS, r.Key))
	if rt.jointlyBlindUntilS(r.nowS, registrars, rt.tenure.obeyedS) < r.nowS-KeepS {
		return false
	}
	untilS := min(rt.blindUntilS(r.nowS, registrars, rt.tenure.changedS), rt.jointlyBlindUntilS(r.nowS, registrars, rt.tenure.changedS))
	r.poll(rt.newCensus(r.nowS, untilS, registrars))
	return true
}

// decide acts on the registrars' votes.
func (r *Request) decide(p *Poll) {
	if r.sealing {
		r.decideSeal(p)
		return
	}
	if r.proven {
		r.doubtedS, r.begun = 0, true
	}
	votes, rival := p.votes(), r.runs.next(r.Digest)
	switch {
	case r.claims == 0:
		if r.progress.Model != nil && !p.denies() {
			r.raise(committed) // the client has part of an answer, and the registrars cannot deny it
		}
	case r.seal != nil:
	case !r.proven:
		r.awaitProof()
		return
	case rival == nil && !r.heldBack && !slices.ContainsFunc(votes, func(vote *Claimed) bool { return !r.owns(vote) }):
		r.commit()
		return
	case rival != nil && (rival.Turn > r.reservation.Turn || rival.Turn == r.reservation.Turn && (len(votes) == 0 || !r.owns(votes[0]))):
		r.dropReservation()
	}
	r.tryNext()
}

// tryNext goes through the key's runs for one that can serve the client. A request that still has its reservation leads them.
func (r *Request) tryNext() {
	next := r.runs.next(r.Digest)
	switch {
	case r.progress.Finished && (!r.proven || next == nil || r.runs.last().Turn > 0):
		r.closeWithoutKey()
	case r.seal != nil:
		r.trySealed()
	case next != nil && !r.proven: // another run may have taken over from it
		r.awaitProof()
	case next != nil && next.Turn > r.reader.LeftTurn:
		r.attach(next.Pointer)
	case next == nil && r.heldBack:
		r.awaitReaders()
	case r.Reserved() && r.claims < maxClaims:
		r.claim()
	case next != nil: // it has told the registrars that it had left this turn
		r.dropReservation()
		r.lookUp(r.goal, claimS)
	case r.claims == 0:
		r.noRun()
	default:
		r.noRoom(fleet.RefusedDown)
	}
}

// closeWithoutKey has any gate close a stream from its client's own mark. That run has no text, and must not become the key's answer.
func (r *Request) closeWithoutKey() {
	r.dropReservation()
	r.Key, r.claiming = Key{}, claiming{}
	r.raise(committed)
	r.admit()
}

// awaitReaders waits for the key's other readers to finish the answer, move it or go.
func (r *Request) awaitReaders() {
	last := r.runs.last()
	if last.fate == Diverged && r.divergedS == 0 {
		r.divergedS = r.nowS
	}
	switch {
	case last.Turn > 0 && last.Digest != r.Digest && slices.ContainsFunc(r.registrars.votes(), func(vote *Claimed) bool { return vote.Wait }):
		r.end(KeyReused, "")
	case last.fate == Diverged && r.nowS > r.divergedS+2*liveS: // that run's reader is alive
		r.end(Failed, divergedReason)
	case r.reachedElsewhere(&last):
		r.end(Interrupted, "this router cannot reach the machine on which others are reading this answer: repeat the request at another")
	default:
		r.wait()
	}
}

// retries reports whether the client has shown that it repeats a request which a router gives up.
func (r *Request) retries() bool { return r.Resumed || r.Repeated || r.Try.Call != 0 }

// awaitProof goes on from votes that do not show whether the key has an answer.
func (r *Request) awaitProof() {
	if r.doubtedS == 0 || r.registrars.leaving && r.nowS < r.ArrivedS+leavingS {
		r.doubtedS = r.nowS
	}
	limitS, reason := giveUpS, unprovenReason
	if r.upgrading() {
		reason = upgradeReason
	}
	if r.retries() {
		limitS = handBackS
	}
	switch waitedS := r.nowS - r.doubtedS; {
	case r.Accepted() && waitedS > limitS:
		r.dropReservation()
		r.end(Interrupted, reason+": repeat the request")
	case r.Accepted():
		r.wait()
	case waitedS < proofS:
		r.pauseClaim()
	default:
		r.dropReservation()
		r.router.unprovenS = r.nowS
		r.refuseWith(End{Outcome: Unavailable, Refusal: fleet.RefusedDown, Reason: reason, RetryAfterS: r.retryAfterS()})
	}
}

// RefusesKeys reports whether the router has lately refused a key for want of proof, and some gate, its memory or the leader is still away.
func (rt *Router) RefusesKeys(nowS float64) bool {
	const latelyS = 10.0
	return rt.unprovenS != 0 && nowS < rt.unprovenS+latelyS && (rt.Upgrading() || rt.Reach.Down() > 0 || rt.tenure.awaitsGone() || rt.Lapsed(nowS) || rt.MayHaveLostSeals(nowS))
}

// wait pauses an accepted request until it is time to lookAgain.
func (r *Request) wait() {
	r.dropReservation()
	if !r.handBack() {
		r.raise(committed)
		r.pauseClaim()
	}
}

func (r *Request) pauseClaim() {
	r.paused, r.goal, r.waited = r.goal, waiting, true
	r.sleep(lookAgainS)
}

// lookAgain asks whether the answer has moved meanwhile, and goes back to a run whose gate has woken.
func (r *Request) lookAgain() {
	r.goal = r.paused
	for at := range r.runs {
		if run := &r.runs[at]; run.fate == Silent && !r.router.Reach.IsDown(run.Gate) {
			run.fate = Untried
		}
	}
	switch {
	case r.sealing:
		r.askToSeal()
	case r.Reserved():
		r.claim()
	default:
		r.lookUp(finding, claimS)
	}
}

func (r *Request) dropReservation() {
	if r.Reserved() {
		r.runs.note(*r.reservation).fate = Void
		r.reservation = nil
	}
}
