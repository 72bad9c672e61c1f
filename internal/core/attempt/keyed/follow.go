package keyed

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file decides what a request does about a run that another request of its key has started.
//
// A moved answer goes on from its mover's text, and a client with more text than that cannot join it. So only the holder streams:
// the client whose try the record names. Any other waits, with or without text, for the whole answer or until the holder has gone.
// Routers can only guess that it has, so the run's gate has the last word: it streams to one Reader, and tells the one before.

// A run must have had no reader for graceS before a second client joins it. That outlasts the first client's move to another
// router, and ends before the gate would stop the run. A client that may be the first itself leaves only the time for a Move.
const graceS, shortGraceS = 2.0, 0.1

// takeover says whether a request has decided to take the holder's place, and how sure it is that this harms nobody.
type takeover uint8

const (
	noTakeover takeover = iota
	// sure is for a holder that is the request's own client, or has gone.
	sure
	// presumed is for one that is only guessed to be the request's own client, under another name.
	presumed
	// contested is for one that may as well be a second client that has taken over meanwhile, as one that names no call does at once.
	contested
)

// turn is how a request stands to the other clients of its key.
type turn struct {
	takeover takeover
	// ousted is the holder whose place the request has last decided to take. It means nothing with noTakeover.
	ousted wire.Try
	// taken is the run for which the request has had the table make it the holder, before streaming. It is 0 if there is none.
	taken wire.RunID
	// superseded is set from when a gate has given the run to another reader, until this request takes it back.
	superseded bool
	// yielded is the Yields of the last attach.
	yielded bool
	// keptWaiting is set once a reader has kept the answer for longer than a remnant of this client's last try could.
	keptWaiting bool
	// secondClient is set if the request has waited, with no text and no earlier try, while another client read the answer.
	secondClient bool
	// leadTokens is how much of the answer another client may have had when this one took it over. deferred is set once
	// this one has let that client move first, which it does only once.
	leadTokens int
	deferred   bool
}

// follow goes on from a record that names neither the request's wanted run nor the run that it is confirming.
func (k *Record) follow(record *keytable.Record) Result {
	j := k.job
	k.DropClaim()
	first := k.followed.Run == 0 && len(k.claims.left) == 0 && !k.turn.superseded
	if k.followed = *record; first && j.Resumed && !k.mayBeOvertaken() {
		k.resumeAsHolder()
	}
	switch {
	case record.Digest != j.Digest:
		return ended(wire.End{Outcome: wire.KeyReused})
	case k.turn.taken == record.Run && record.By != j.Try: // another took its turn at the same moment, and needs time to join
		k.turn.taken = 0
		return k.waitFor(graceS / 4 * (1 + j.Site.Random.Float64()))
	case k.mayReplace(record) && k.errand == ReplaceRun && k.consult.Op.Verb == keytable.Lookup: // it shows other clients that it is still there
		return k.ask(k.op(keytable.Renew, record.Run))
	case k.mayReplace(record):
		k.claims.from = record.Run
		return Result{Next: NoRun}
	}
	if j.Try == (wire.Try{}) && (k.yields() || k.turn.takeover != noTakeover) {
		j.Try.Number = j.Site.Random.Uint32() | 1
	}
	k.ending.replays, j.Source = record.Finished && !k.succeeds(), wire.RunOf(record)
	return Result{Next: Join}
}

// resumeAsHolder takes the holder for the client that resumes, even under another name, as when it has come through another proxy.
func (k *Record) resumeAsHolder() {
	inDoubt := k.followed.By != wire.Try{} && k.displaced(&k.followed)
	switch k.oust(); {
	case inDoubt && !k.isSecond() && k.heardSinceLeft():
		k.turn.takeover = contested
	case inDoubt:
		k.turn.takeover = presumed
	}
}

func (k *Record) oust() {
	k.turn.takeover, k.turn.ousted, k.turn.superseded = sure, k.followed.By, false
}

// succeeds reports whether the holder is an earlier try by the request's own client.
func (k *Record) succeeds() bool { return k.job.Try.Replaces(k.followed.By) }

// isSecond reports whether the holder is known to be another client.
func (k *Record) isSecond() bool { return k.turn.keptWaiting || k.job.Try.Call != k.followed.By.Call }

// displaced reports whether another client holds a record. One that names no call takes a random Number if it comes second or
// resumes, so a first client that returns can tell that too.
func (k *Record) displaced(record *keytable.Record) bool {
	own := k.job.Try
	ownCall := record.By == own || own.Call != 0 && own.Call == record.By.Call
	wasOusted := k.turn.takeover != noTakeover && record.By == k.turn.ousted
	return k.turn.superseded || !ownCall && !wasOusted
}

// mayBeOvertaken reports whether a client that resumes has been away for long enough, and since before the holder's last word.
func (k *Record) mayBeOvertaken() bool {
	awayS := fleet.RecoveryGapS // among clients that name no call a second takes over at once, and must not keep the first waiting
	if k.isSecond() {
		awayS = graceS
	}
	return k.job.WaitedS >= awayS && k.heardSinceLeft()
}

// heardSinceLeft reports whether the holder's last word may have come after the last token of a client that resumes.
func (k *Record) heardSinceLeft() bool { return k.job.WaitedS >= float64(k.followed.AgeS)-1 }

// yields reports whether the request should leave a running answer to any client that is reading it.
func (k *Record) yields() bool {
	comesSecond := !k.job.Begun() || k.displaced(&k.followed) || k.followed.By.Replaces(k.job.Try)
	return k.Active() && comesSecond && !k.succeeds()
}

// JoinTerms are for an attach to the job's Source. A request that reconnects was the reader itself, and yields to nobody.
func (k *Record) JoinTerms(reconnects bool) job.JoinTerms {
	k.turn.yielded = !reconnects && k.yields()
	terms := job.JoinTerms{Yields: k.turn.yielded, Reader: k.Reader()}
	switch {
	case !terms.Yields || k.hasTurn():
	case k.isSecond():
		terms.GraceS = graceS
	case k.mustTakeTurn(): // it leaves that time once it has taken its turn
	default:
		terms.GraceS = shortGraceS
	}
	return terms
}

// FollowsFinished reports whether the run that the request follows was whole when its record was read.
func (k *Record) FollowsFinished() bool { return k.followed.Finished }

// Joined takes a gate's offer of the job's Source. Unless reads is true, the request must leave the offer, and go on by the Result.
func (k *Record) Joined(reply *wire.Attached) (result Result, reads bool) {
	switch {
	case k.bindsInVain(reply.Model):
		return k.Missed(wire.Void), false
	case !reply.Extent.Whole && k.mustTakeTurn():
		return k.takeTurn(), false
	}
	if k.turn.takeover >= presumed || k.turn.taken == k.job.Source.Run {
		k.turn.leadTokens = reply.Extent.Tokens
	}
	k.endBackupSearch()
	k.oust()
	return result, true
}

// bindsInVain reports whether joining an unfinished run would bind a client with no text to weights that others have replaced.
func (k *Record) bindsInVain(served wire.Model) bool {
	j := k.job
	unbound := k.turn.yielded && !j.Begun() && !k.followed.Finished
	return unbound && j.Source.Site == "" && j.Site.Replaced(served, j.Adapter)
}

// mustTakeTurn reports whether a request that has found a run with no reader has yet to become its holder.
// A repeat is probably the holder itself, unless it has another name.
func (k *Record) mustTakeTurn() bool {
	isOther := k.turn.yielded && (k.isSecond() || !k.job.Repeated)
	return isOther && !k.followed.Finished && !k.AtBackup() && !k.hasTurn()
}

func (k *Record) hasTurn() bool {
	return k.turn.taken == k.job.Source.Run && k.followed.By == k.job.Try
}

// takeTurn leaves the run again, and tells the table first. The last holder may be about to move the answer, and the text that
// this request streamed would then be of no use. The request joins once a later look has shown that the run is still the key's.
func (k *Record) takeTurn() Result {
	run := k.job.Source.Run
	k.job.Raise(job.Committed)
	k.oust()
	k.turn.taken, k.errand = run, FindRun
	k.claims.left = slices.DeleteFunc(k.claims.left, func(left wire.RunID) bool { return left == run }) // it reads all that the run has before any move
	return k.ask(k.op(keytable.Renew, run))
}

// GiveWay has the request wait behind the one that has taken its place at the run.
func (k *Record) GiveWay() Result {
	k.turn.superseded, k.turn.taken, k.claims.wanted = true, 0, wire.Pointer{}
	return k.Wait()
}

// trails reports whether the client that this one took over from may have more text. A move from here would fail that client.
func (k *Record) trails() bool { return k.job.Progress.Tokens < k.turn.leadTokens && !k.turn.deferred }

// SecondClient reports whether the request has waited for another client's answer, so that its first token has no target.
// The Record may be nil.
func (k *Record) SecondClient() bool { return k != nil && k.turn.secondClient }
