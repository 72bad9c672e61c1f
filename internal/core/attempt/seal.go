package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// No client is sent the end of an answer until a quorum of its key's registrars has sealed that run, and each seals only one.
// So however many runs a key has had, and whatever was taken for dead, only one of them becomes a whole answer.

// goneS is how long a repeat waits for the silent gate of a sealed answer, and refusedS for one that refuses connections.
// That one is probably dead, but a firewall refuses too. One that has left the roster by itself is not waited for.
const goneS, refusedS = 30.0, 10.0

// Seal says that the rest of the answer has come. The client has so much, and may be sent the rest if the request is Streaming once
// it is no longer Sealing.
func (r *Request) Seal(nowS float64, progress Progress) {
	r.nowS, r.progress, r.reservation = nowS, progress, nil
	r.sealing, r.claims, r.doubtedS = true, 0, 0
	r.askToSeal()
}

// Seals reports whether the request must call Seal.
func (r *Request) Seals() bool { return r.Keyed() && !r.Key.Private() }

// Sealing reports whether the answer's end still waits for the registrars.
func (r *Request) Sealing() bool { return r.sealing && r.State != Ended }

func (r *Request) askToSeal() {
	claim := r.readersClaim()
	claim.Verb, claim.SealAgeS = Close, r.sealAgeS()
	r.poll(r.router.newPoll(r.nowS, claim, claimS, false))
}

// sealAgeS is the time since the request's Source won its seal, or 0 if it is not known to have.
func (r *Request) sealAgeS() float64 {
	if !r.won.set || r.won.Run != r.Source.Run {
		return 0
	}
	return r.nowS - r.won.atS
}

// decideSeal acts on the votes for a seal.
func (r *Request) decideSeal(p *Poll) {
	own := func(_ int, vote *Claimed) bool { return vote.Seal != nil && vote.Seal.Run == r.Source.Run }
	rivalled := r.seal != nil && r.seal.Run != r.Source.Run
	switch {
	case rivalled && !r.seal.Upheld && !p.quorum(own) && p.mayYetHaveQuorum(own): // a silent registrar decides
		r.awaitProof()
	case rivalled:
		r.sealing, r.goal = false, finding
		r.giveUp(Diverged)
		r.tryNext()
	case r.sealAgeS() > KeepS: // it was the key's answer when the request came, and the key is now free
		r.sealing, r.sealed, r.State = false, true, Streaming
	case r.proven && p.quorum(own):
		r.sealing, r.sealed, r.State = false, true, Streaming
		r.router.witness(r.nowS, r.Source.Run, p)
	default:
		r.awaitProof()
	}
}

// mayYetHaveQuorum reports whether the votes that count would make one with those that are missing.
func (p *Poll) mayYetHaveQuorum(counts func(at int, vote *Claimed) bool) bool {
	return isQuorum(p.Registrars, func(at int) bool { return p.seats[at].vote == nil || counts(at, p.seats[at].vote) })
}

// upholds reports whether a vote says that a reader has won the seal for a run, and so has taken any census that it needed.
func (p *Poll) upholds(run RunID) bool {
	return slices.ContainsFunc(p.votes(), func(vote *Claimed) bool { return vote.Seal != nil && vote.Seal.Run == run && vote.Seal.Upheld })
}

// learnSeal takes a seal that forbids a new run, if it is one. When sealing, one of another run comes first.
// Otherwise one whose run the client may be able to join comes before one that it cannot, and that may not have won.
func (r *Request) learnSeal(seal *Seal) {
	if seal == nil {
		return
	}
	untried := r.runs.note(seal.Pointer).fate == Untried
	switch {
	case r.Try.replaces(seal.Try):
	case r.seal == nil, r.sealing && seal.Run != r.Source.Run,
		!r.sealing && untried && !r.seal.Upheld && r.runs.note(r.seal.Pointer).fate == Diverged:
		r.seal = seal
	}
}

// learnSeals takes the registrars' seals. One that is upheld, or else one that a quorum has, outweighs another, whose reader has lost.
func (r *Request) learnSeals(p *Poll) {
	var winner *Seal
	for _, vote := range p.votes() {
		seal := vote.Seal
		if seal == nil || r.Try.replaces(seal.Try) {
			continue
		}
		same := func(_ int, other *Claimed) bool { return other.Seal != nil && other.Seal.Run == seal.Run }
		if winner == nil && (seal.Upheld || p.quorum(same)) || winner != nil && seal.overrules(winner) {
			winner = seal
		}
	}
	if winner == nil {
		r.learnEverySeal(p)
	} else {
		r.learnSeal(winner)
	}
}

// learnEverySeal takes each seal that may have won.
func (r *Request) learnEverySeal(p *Poll) {
	for _, vote := range p.votes() {
		if vote.Seal != nil && !r.registrars.refutes(vote.Seal, r.router.tenure.membership.Changed) {
			r.learnSeal(vote.Seal)
		}
	}
}

// trySealed goes to the one run that can serve a key which has its answer.
func (r *Request) trySealed() {
	r.dropReservation()
	if r.seal.Upheld {
		r.won = sealed{Seal: *r.seal, atS: r.nowS - r.seal.AgeS, set: true}
	}
	run := r.runs.note(r.seal.Pointer)
	silentLong := run.fate == Silent && r.silentS(run) >= goneS
	refusedLong := run.refused && (r.silentS(run) >= refusedS || r.router.tenure.excuses(run.Gate))
	// The router's own outage says nothing of the gate.
	gone := (refusedLong || silentLong && r.nowS >= r.router.census.isolatedS+goneS) && r.router.reportedDown(r.nowS, run.Gate)
	switch {
	case run.Digest != r.Digest:
		r.end(KeyReused, "")
	case run.fate == Untried:
		r.attach(run.Pointer)
	case run.fate == Diverged || run.fate == Spent:
		r.end(Failed, divergedReason)
	case r.registrars.stale && !r.registrars.quorate(): // those that know where it was passed give this router no word
		r.awaitProof()
	case run.heirs == nil && (run.fate != Silent || run.refused || gone):
		r.seekHeirs(run)
	case (run.fate != Silent || gone) && (r.registrars.mayMissMove(run.Gate) || r.missesHeir(run)):
		r.end(Interrupted, "this idempotency key has had its answer, but this router cannot reach the machines that may keep it: repeat the request")
	case run.fate != Silent, gone:
		r.end(Failed, "this idempotency key has had its answer, but the machine that kept the text has lost it: use a new key to ask again")
	case silentLong || r.reachedElsewhere(run):
		r.end(Interrupted, "this idempotency key has had its answer, but this router cannot reach the machine that keeps it: repeat the request")
	default:
		r.wait()
	}
}

// mayMissMove reports whether a silent registrar may know where a gate passed an answer as it stopped.
// That gate keeps no record, and those that voted may have been down at the time.
func (p *Poll) mayMissMove(from reach.Gate) bool {
	for at, voter := range p.Registrars {
		if !voter.Arbiter && voter.Name != from.Name && p.seats[at].vote == nil {
			return true
		}
	}
	return !p.quorate()
}

// seekHeirs asks the gates to which a sealed answer may have been passed while its registrars were away.
func (r *Request) seekHeirs(run *knownRun) {
	p := r.router.newCount(r.nowS, r.Key)
	p.Claim.NoList, p.Claim.Seeks, run.heirs = true, run.Run, p
	for _, heir := range r.router.Registrars.Ranked(r.Key[:], spareHeirs) { // others may have joined ahead of it since
		r.router.ask(p, heir, claimS)
	}
	r.poll(p)
}

// missesHeir reports whether a gate that may have been passed an answer is silent, and has not been so for long enough to count as gone.
func (r *Request) missesHeir(run *knownRun) bool {
	for at, heir := range run.heirs.Registrars {
		gone := r.router.Reach.DownS(heir) >= goneS && r.router.reportedDown(r.nowS, heir)
		if heir.Name != run.Gate.Name && run.heirs.seats[at].vote == nil && !gone {
			return true
		}
	}
	return false
}

// reachedElsewhere reports whether the client should go to another router, since this one alone seems unable to reach a run's gate.
func (r *Request) reachedElsewhere(run *knownRun) bool {
	rt := r.router
	return r.retries() && run.fate == Silent && r.silentS(run) > handBackS && !rt.held.Stale(r.nowS) && rt.vouched(run.Gate)
}

// reportedDown reports whether the controllers, too, do without a gate.
func (rt *Router) reportedDown(nowS float64, gate reach.Gate) bool {
	return !rt.Reach.Lists(gate) || !rt.held.Stale(nowS) && !rt.vouched(gate)
}
