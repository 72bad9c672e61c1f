package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// This file decides what a request does about a run that another request of a caller's key has started.
//
// A moved answer goes on from its mover's text, and a client with more text than that cannot join it. So only the client
// that holds the record streams. Any other waits, with or without text: for the whole answer, or until the holder has gone.
// Routers can only guess that it has, so the run's gate has the last word: it streams to one Reader, and tells the one before.

const (
	// The pause before a waiting request reads its key's record again doubles from firstLookS to slowestLookS.
	firstLookS, slowestLookS = 0.02, 0.25
	// A run must have had no reader for graceS before a second client joins it. That outlasts the first client's move to another
	// router, and ends before the gate would stop the run. A client that may be the first itself leaves only the time for a Move.
	graceS, shortGraceS = 2.0, 0.1
	// One that knows of another with more text waits trailingS.
	trailingS = TakeOverS * 3 / 4
	// A repeat waits goneS for the gate of a finished answer, or refusedS if it seems to have ended.
	// Refused connections alone do not show that, since a firewall refuses too.
	goneS, refusedS = 30.0, 10.0
)

const divergedReason = "another request with this idempotency key has got an answer that this one cannot join"

// following is what a request has found of another's run.
type following struct {
	// record is the key's, as last read.
	record keytable.Record
	// missed is the run, and the gate, at which the last attaches found fate. The first of them ended at missedS, and again is set after the second.
	missed  Pointer
	fate    Fate
	missedS float64
	again   bool
	// refused is set if that gate last refused the connection.
	refused bool
	// cutOffS is when the request last waited for a move at a router that heard no gate.
	cutOffS float64
	// lookS is the last pause of a wait.
	lookS float64
	// keptWaiting is set once a reader has kept the answer for longer than a remnant of this client's last try could.
	keptWaiting bool
	// replaying is set if Source had been finished for another client. The request then finishes it before its first piece,
	// so that the answer cannot be replaced, or its record lapse, during a slow replay.
	replaying bool
	// ousted, if ousts is set, is the holder that the request has last decided to take over from.
	ousted Try
	ousts  bool
	// presumes is set while that holder is only guessed to be this request's own client, under another name.
	// contested is set too if it may as well be a second client that has taken over meanwhile, as one that names no call does at once.
	presumes, contested bool
	// superseded is set from when a gate has given the run to another reader, until this request takes it back.
	superseded bool
	// turn is the run for which it has had the table make it the holder, before streaming.
	turn RunID
	// leadTokens is how much of the answer another client may have had when this one took it over. deferred is set once it has
	// let that client move first.
	leadTokens int
	deferred   bool
	// id is its Reader, once it has needed one.
	id uint64
	heirSearch
}

// readerID is 0 for a request that no other can compete with.
func (r *Request) readerID() uint64 {
	if r.id == 0 && r.recorded() {
		r.router.lastReader++
		r.id = r.router.lastReader
	}
	return r.id
}

// giveWay has a request wait behind the one that has taken its place at the run.
func (r *Request) giveWay() {
	if r.guest != nil {
		r.end(Interrupted, "another request has taken the answer over")
		r.End.Superseded = true
		return
	}
	r.superseded, r.turn, r.peer, r.reservation = true, 0, nil, nil
	r.wait()
}

// mustTakeTurn reports whether a request that has found a run with no reader has yet to become its holder.
// A repeat is probably the holder itself, unless it has another name.
func (r *Request) mustTakeTurn() bool {
	return r.Attach.Yields && (r.isSecond() || !r.Repeated) && r.recorded() && !r.record.Finished && !r.atHeir && !r.hasTurn()
}

func (r *Request) hasTurn() bool { return r.turn == r.Source.Run && r.record.By == r.Try }

// takeTurn leaves the run again, and tells the table first. The last holder may be about to move the answer, and the text that
// this request streamed would then be of no use. It joins once a later look has shown that the run is still the key's.
func (r *Request) takeTurn() {
	r.raise(committed)
	r.oust()
	r.turn, r.peer, r.goal = r.Source.Run, nil, finding
	r.left = slices.DeleteFunc(r.left, func(run RunID) bool { return run == r.turn }) // it reads all that the run has before any move
	r.consult(r.op(keytable.Renew, r.turn))
}

// waitFor is wait with a pause of its own.
func (r *Request) waitFor(pauseS float64) {
	if r.wait(); r.State == Pausing {
		r.Wait.LeastS = pauseS
	}
}

// noteLead is for a request that joins a run of so many tokens.
func (r *Request) noteLead(tokens int) {
	if r.presumes || r.turn == r.Source.Run {
		r.leadTokens = tokens
	}
}

// trails reports whether the client that this one took over from may have more text. A move from here would fail that client.
func (r *Request) trails() bool { return r.progress.Tokens < r.leadTokens && !r.deferred }

// follow goes on from a record that names neither the request's reservation nor the run that it is finishing.
func (r *Request) follow(record *keytable.Record) {
	r.dropReservation()
	first := r.record.Run == 0 && len(r.left) == 0 && !r.superseded
	if r.record = *record; first && r.Resumed && !r.mayBeOvertaken() {
		inDoubt := record.By != Try{} && r.displaced(record)
		r.oust()
		r.presumes, r.contested = inDoubt, inDoubt && !r.isSecond() && r.heardSinceLeft()
	}
	switch {
	case record.Digest != r.Digest:
		r.end(KeyReused, "")
	case r.turn == record.Run && record.By != r.Try: // another took its turn at the same moment, and needs time to join
		r.turn = 0
		r.waitFor(graceS / 4 * (1 + r.router.random.Float64()))
	case r.mayReplace(record) && r.goal == recovering && r.Op.Verb == keytable.Lookup: // it shows other clients that it is still there
		r.consult(r.op(keytable.Renew, record.Run))
	case r.mayReplace(record):
		r.from = record.Run
		r.noRun()
	default:
		if r.Try == (Try{}) && (r.yieldsToReader() || r.ousts) {
			r.Try.Number = r.router.random.Uint32() | 1
		}
		r.replaying = record.Finished && !r.succeeds()
		r.attach(RunOf(record))
	}
}

// succeeds reports whether the record is that of an earlier try by the request's own client.
func (r *Request) succeeds() bool { return r.Try.Replaces(r.record.By) }

// isSecond reports whether the record is known to be another client's.
func (r *Request) isSecond() bool { return r.keptWaiting || r.Try.Call != r.record.By.Call }

// displaced reports whether another client holds a record. One that names no call takes a random Number if it comes second or
// resumes, so a first client that returns can tell that too.
func (r *Request) displaced(record *keytable.Record) bool {
	return r.superseded || record.By != r.Try && (!r.ousts || record.By != r.ousted) && (r.Try.Call == 0 || r.Try.Call != record.By.Call)
}

// mayBeOvertaken reports whether a client that resumes has been away for long enough, and since before the holder's last word.
// If not, the holder is taken for that client under another name, as when it has come through another proxy.
func (r *Request) mayBeOvertaken() bool {
	awayS := fleet.RecoveryGapS // among clients that name no call a second takes over at once, and must not keep the first waiting
	if r.isSecond() {
		awayS = graceS
	}
	return r.WaitedS >= awayS && r.heardSinceLeft()
}

// heardSinceLeft reports whether the holder's last word may have come after the last token of a client that resumes.
func (r *Request) heardSinceLeft() bool { return r.WaitedS >= float64(r.record.AgeS)-1 }

func (r *Request) oust() {
	r.ousted, r.ousts, r.presumes, r.contested, r.superseded = r.record.By, true, false, false, false
}

// yieldsToReader reports whether the request should leave a running answer to any client that is reading it.
func (r *Request) yieldsToReader() bool {
	comesSecond := r.progress.Model == nil || r.displaced(&r.record) || r.record.By.Replaces(r.Try)
	return r.recorded() && r.goal != reattaching && comesSecond && !r.succeeds()
}

// bindsInVain reports whether joining an unfinished run would bind a client with no text to weights that others have replaced.
func (r *Request) bindsInVain(model Model) bool {
	if !r.Attach.Yields || r.progress.Model != nil || r.record.Finished || r.guest != nil || r.Source.Site != "" {
		return false
	}
	rt, same, replaced := r.router, Proposal{Only: &model, Adapter: r.Adapter}, false
	for i := range rt.members {
		member := &rt.members[i]
		for index := range member.Instances {
			if !rt.atWork(member.FirstSlot + plan.Slot(index)) {
				continue
			}
			if same.Suits(&member.Instances[index]) {
				return false
			}
			replaced = replaced || member.Instances[index].Pool == model.Pool
		}
	}
	return replaced
}

// missedRecorded goes on from an attach that has not joined the record's run.
func (r *Request) missedRecorded(fate Fate) {
	if !r.atHeir {
		r.noteMiss(fate)
	} else if fate == Silent && r.Source.Site != "" {
		r.makerAway = true
	}
	switch fate = r.fate; {
	case r.askHeir():
	case r.succeeds():
		r.takeOver()
	case r.record.By.Replaces(r.Try):
		r.end(Interrupted, "a later try of this call has taken the answer over")
	case fate == Held:
		r.awaitReader()
	case r.record.Finished && !r.again: // its gate may have passed it on since the record was read
		r.wait()
	case r.record.Finished:
		r.missedFinished()
	case r.presumes && r.othersReachGate(): // the holder may be reading on
		r.awaitGate()
	case r.contested: // the holder may have more text
		r.awaitMove()
	case r.progress.Model != nil && !r.displaced(&r.record), fate == Void && r.record.Turn == 1: // it loses no client's text
		r.takeOver()
	default:
		r.awaitMove()
	}
}

func (r *Request) noteMiss(fate Fate) {
	if r.again = r.missed == r.Source && r.fate == fate; !r.again {
		r.missed, r.fate, r.missedS = r.Source, fate, r.nowS
	}
	r.keptWaiting = r.keptWaiting || fate == Held && r.nowS-r.missedS > fleet.RecoveryGapS
	r.listHeirs()
}

// takeOver has the request's next run replace the record's.
func (r *Request) takeOver() {
	if r.fate != Void || r.record.Turn > 1 || r.progress.Model != nil { // an engine may have worked on it
		r.raise(committed)
	}
	r.leaveSource()
	r.oust()
	r.noRun()
}

// awaitReader is for a run that another request is reading.
func (r *Request) awaitReader() {
	if r.progress.Model != nil && r.keptWaiting && !r.Attach.Yields {
		r.end(Failed, divergedReason)
	} else {
		r.Deadlines.secondClient = r.progress.Model == nil && !r.Repeated
		r.wait()
	}
}

// awaitMove is for a client that may not be the holder, and whose key's run is out of reach. The holder may be about to move it.
func (r *Request) awaitMove() {
	ageS := float64(r.record.AgeS) - 1 // its first tick may have come at once
	unheardS := max(min(r.missedForS(), ageS), ageS-keytable.RenewS)
	unheardS = min(unheardS, r.nowS-r.router.table.troubleS) // nobody could move it while the table was out
	patienceS, probablyHolder := TakeOverS, (r.Repeated || r.contested) && !r.isSecond()
	switch {
	case probablyHolder:
		patienceS = graceS / 2
	case r.deferred && r.progress.Model != nil:
		patienceS = trailingS
	case r.progress.Model != nil:
		patienceS = TakeOverS / 2
	}
	if !probablyHolder && r.missedForS() < goneS { // the holder cannot move it while no gate answers, and its patience lasts that long
		if r.router.Reach.Position() == reach.CutOff {
			r.cutOffS = r.nowS
		}
		unheardS = min(unheardS, r.nowS-r.cutOffS)
	}
	switch {
	case r.othersReachGate():
		r.awaitGate()
	case unheardS >= patienceS:
		r.takeOver()
	default:
		r.wait()
	}
}

// missedFinished is for a key that has had its answer, which no other can replace.
func (r *Request) missedFinished() {
	rt, gate := r.router, r.Source.Gate
	ended := rt.closedSince(r.nowS - r.missedForS())
	refusedLong := r.refused && (ended && r.missedForS() >= refusedS || !rt.Reach.Lists(gate))
	mayBeMadeAgain := r.record.By.Call != 0 && r.record.AgeS <= TakeOverS // by the next try of the only call that may have had its end
	silentLong := r.missedForS() >= goneS && r.nowS >= rt.isolatedS+goneS // the router's own outage says nothing of the gate
	gone := (refusedLong || silentLong) && rt.reportedDown(r.nowS, gate)
	switch {
	case r.fate == Diverged:
		r.end(Failed, divergedReason)
	case r.makerAway && r.nowS < r.missedS+goneS:
		r.wait()
	case r.fate == Silent && !gone:
		r.awaitGate()
	case mayBeMadeAgain:
		r.wait()
	default:
		r.end(Failed, "this idempotency key has had its answer, but the machine that kept the text has lost it: use a new key to ask again")
	}
}

// awaitGate waits for a silent gate, unless the client had better try another router.
func (r *Request) awaitGate() {
	mayLeave := r.retries && !r.deferred // its next try would not know that it trails
	silentS := r.missedForS()
	if (silentS >= goneS || silentS > handBackS && mayLeave && r.othersReachGate()) && !r.answerIsLapsing() {
		r.end(Interrupted, "this router cannot reach the machine that has this idempotency key's answer: repeat the request")
	} else {
		r.wait()
	}
}

// missedForS is how long Source is known to have been of no use.
func (r *Request) missedForS() float64 {
	return max(r.nowS-r.missedS, r.router.Reach.DownS(r.Source.Gate))
}

// othersReachGate reports whether the controllers hear from a gate that is silent to this router.
func (r *Request) othersReachGate() bool {
	return r.fate == Silent && !r.router.held.Stale(r.nowS) && r.router.vouched(r.Source.Gate)
}

// reportedDown reports whether the controllers, too, do without a gate.
func (rt *Router) reportedDown(nowS float64, gate reach.Gate) bool {
	return !rt.Reach.Lists(gate) || !rt.held.Stale(nowS) && !rt.vouched(gate)
}

// wait pauses until it is time to ask the table again. The request can no longer be refused.
func (r *Request) wait() {
	if !r.handBack() {
		r.raise(committed)
		r.lookS = min(max(2*r.lookS, firstLookS), slowestLookS)
		r.State, r.Wait, r.goal = Pausing, reach.Wait{LeastS: r.lookS}, waiting
	}
}

func (r *Request) lookAgain() {
	r.goal = finding
	if r.finishing {
		r.askToFinish()
	} else {
		r.lookUp(finding)
	}
}
