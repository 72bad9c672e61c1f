package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A key has one answer because of two rules, and any two polls share a gate that enforces them.
//
//  1. No router commits a reservation until every vote of a poll points at it. A registrar keeps its pointer until a router that has
//     found that run to be of no use replaces it. Of rival reservations, the one that the best-ranked registrar has leads
//     and revokes the others.
//  2. No request reads from a run before it has told the registrars that it may. So they know whom a new run must wait for.

const (
	// claimS is the wait for a poll's votes.
	claimS = 0.2
	// lastLookS is that wait before a refusal, which would be untrue of a repeat and is in no hurry.
	lastLookS = 2.0
	// maxClaims bounds the rounds of one reservation. Each rules out at least one rival.
	maxClaims = 8
	// lookAgainS is the pause before a request that may start no run asks the registrars again.
	lookAgainS = 0.1
)

// claiming is what a keyed request knows of its key.
type claiming struct {
	runs lineage
	// reader is what the last poll said of the request, and told has the gates that were asked in the widest.
	reader Reader
	told   []seat
	// heldBack is set if a vote of the last poll forbade a new run.
	heldBack bool
	// claims counts the present reservation's rounds, and is 0 in a look-up. askedAgain is set in a round's second poll.
	claims     int
	askedAgain bool
	// patienceS is the least wait for registrars and gates, if only the original run could serve the client.
	patienceS float64
	// registrars is the registrars' poll, kept while a census is taken. counted is set once one has been.
	registrars *Poll
	counted    bool
}

// newClaim says what the request knows, and asks for the pointer to be stored unless that is nil.
func (r *Request) newClaim(pointer *Pointer) Claim {
	last := r.runs.last()
	r.reader.Events, r.reader.LeftTurn = r.progress.events(), last.Turn
	if next := r.runs.next(); next != nil {
		r.reader.LeftTurn = min(last.Turn, next.Turn-1)
	} else if pointer == nil && last.Turn > 0 { // others may have left later turns, and must not wait for it
		r.reader.LeftTurn = math.MaxInt32
	}
	claim := Claim{Key: r.Key, Reader: r.reader, Pointer: pointer, Replaces: r.runs.useless(), LastTurn: last.Turn, Last: last.fate}
	if last.fate == Silent && r.silentS(&last) >= goneS {
		claim.Last = Lost
	}
	return claim
}

// lookUp asks for the run that serves the request's key.
func (r *Request) lookUp(why goal, waitS float64) {
	r.goal, r.claims = why, 0
	r.poll(r.router.newPoll(r.newClaim(nil), waitS))
}

func (r *Request) claim() {
	r.claims, r.askedAgain = r.claims+1, false
	next, last := *r.reservation, r.runs.last().Pointer
	next.Turn = last.Turn + 1
	if last.Turn > 0 {
		next.Prior = &last
	}
	r.reservation = &next // earlier claims may still be on their way with the old one
	r.poll(r.router.newPoll(r.newClaim(r.reservation), claimS))
}

// Reclaim returns the claim that keeps the registrars from forgetting the answer that is being streamed. It is due each ReclaimS.
func (r *Request) Reclaim() Claim {
	source, reader := r.Source, r.reader
	reader.LeftTurn = source.Turn - 1
	return Claim{Key: r.Key, Reader: reader, Pointer: &source, Replaces: r.runs.useless()}
}

// Farewell returns the last claim of a request that has ended with so much of its answer sent, and the gates to send it to.
func (r *Request) Farewell(progress Progress) (claim Claim, gates []reach.Gate) {
	claim = Claim{Key: r.Key, Reader: r.reader}
	claim.Reader.Events = progress.events()
	claim.Reader.Gone = true
	claim.Reader.Served = r.End.Outcome == Completed
	for at := range r.told {
		gates = append(gates, r.told[at].gate)
	}
	return claim, gates
}

func (r *Request) poll(p *Poll) {
	// Gates fail together, so after one has, another's silence is no surprise. The client's next token is still due.
	failing := r.timedOut || r.Recoveries > 0 || r.router.Reach.Silent() > 1
	if failing && r.Reserved() && !r.Repeated && !r.askedAgain && !p.Claim.Census {
		r.router.hurry(p)
	}
	r.State, r.Poll = Polling, p
	if len(p.Registrars) == 0 || r.claims == 0 && r.router.Reach.Position() == reach.CutOff {
		r.Polled(r.nowS)
	}
}

// Polled says that the poll has closed.
func (r *Request) Polled(nowS float64) {
	p, rt := r.Poll, r.router
	r.nowS, r.Poll = nowS, nil
	switch {
	case p.Claim.Census:
		r.censusTaken(p)
	case !p.wide && !enough(p.seats):
		r.poll(rt.widen(p, p.waitS-rt.Reach.ShortestWaitS()))
	default:
		r.learn(p)
		// A census comes before a second wait, since it shows which registrars are silent. On a slow network all would seem so.
		if rt.secondWaitS(p) == lastLookS && r.asksAgain(p) {
			return
		}
		if !r.takesCensus(p) && !r.asksAgain(p) {
			r.decide(p)
		}
	}
}

// asksAgain gives the registrars one more wait, if a claim would go on without any and they may only be slow.
func (r *Request) asksAgain(p *Poll) bool {
	waitS := r.router.secondWaitS(p)
	if r.claims == 0 || r.askedAgain || waitS == 0 {
		return false
	}
	r.askedAgain = true
	r.poll(r.router.widen(p, waitS))
	return true
}

// learn takes what a poll's votes say of the key.
func (r *Request) learn(p *Poll) {
	r.heldBack = false
	for _, vote := range votesOf(p.seats) {
		r.heldBack, r.reader.Shared = r.heldBack || vote.Wait, r.reader.Shared || vote.Shared
		if vote.Pointer == nil || r.owns(vote) {
			continue
		}
		r.runs.note(*vote.Pointer)
		if prior := vote.Pointer.Prior; prior != nil { // it is the answer still, if the other never started
			r.runs.note(*prior)
		}
	}
	if len(p.seats) > len(r.told) && (r.Reserved() || len(r.runs) > 0) {
		r.told = p.seats
	}
}

func (r *Request) owns(vote *Claimed) bool {
	return r.Reserved() && vote.Pointer != nil && vote.Pointer.Run == r.reservation.Run
}

// takesCensus asks the other gates, if the registrars know of no run but may have missed one.
func (r *Request) takesCensus(registrars *Poll) bool {
	if r.counted || slices.ContainsFunc(r.runs, func(run knownRun) bool { return run.fate != Void }) {
		return false
	}
	census := r.router.newCensus(r.nowS, registrars)
	if census == nil {
		return false
	}
	r.registrars, r.counted = registrars, true
	r.poll(census)
	return true
}

// censusTaken tells the registrars of a run that the census has found, in place of the request's own reservation.
func (r *Request) censusTaken(census *Poll) {
	found := r.router.counted(census)
	if len(found) == 0 {
		if !r.asksAgain(r.registrars) {
			r.decide(r.registrars)
		}
		return
	}
	for _, run := range found {
		r.runs.note(run)
	}
	r.dropReservation()
	r.claims = 0
	r.poll(r.router.newPoll(r.newClaim(&found[0]), claimS))
}

// decide acts on the registrars' votes.
func (r *Request) decide(p *Poll) {
	votes, rival := votesOf(p.seats), r.runs.next()
	switch {
	case r.claims == 0:
		if r.progress.Model != nil && !p.denies() {
			r.raise(committed) // the client has part of an answer, and the registrars cannot deny it
		}
	case rival == nil && !r.mustWait() && !slices.ContainsFunc(votes, func(vote *Claimed) bool { return !r.owns(vote) }):
		r.router.owe(r.nowS, p)
		r.commit() // even with no vote at all, since then no repeat can be told from a new request
		return
	case rival != nil && (rival.Turn > r.reservation.Turn || rival.Turn == r.reservation.Turn && (len(votes) == 0 || !r.owns(votes[0]))):
		r.dropReservation()
	}
	rival = r.runs.next()
	if rival != nil && rival.Digest != r.Digest && !r.Reserved() {
		r.end(KeyReused, "")
	} else {
		r.tryNext()
	}
}

// tryNext goes through the key's runs for one that can serve the client. A request that still has its reservation leads them.
func (r *Request) tryNext() {
	next := r.runs.next()
	switch {
	case next != nil && next.Turn > r.reader.LeftTurn:
		r.attach(next.Pointer)
	case next == nil && r.mustWait():
		r.wait()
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

// mustWait reports whether a new run could give the key a second answer.
func (r *Request) mustWait() bool {
	last := r.runs.last()
	return r.heldBack || last.fate == Silent && !r.reads() && r.silentS(&last) < goneS
}

// wait pauses until it is time to lookAgain.
func (r *Request) wait() {
	if r.handBack() {
		return
	}
	r.dropReservation()
	r.raise(committed)
	r.goal = waiting
	r.sleep(lookAgainS)
}

// lookAgain asks whether the answer has moved meanwhile, and goes back to a run whose gate has woken.
func (r *Request) lookAgain() {
	for at := range r.runs {
		if run := &r.runs[at]; run.fate == Silent && !r.router.Reach.IsDown(run.Gate) && r.silentS(run) < goneS {
			run.fate = Untried
		}
	}
	r.lookUp(finding, claimS)
}

func (r *Request) dropReservation() {
	if r.Reserved() {
		r.runs.note(*r.reservation).fate = Void
		r.reservation = nil
	}
}
