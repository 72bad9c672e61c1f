package attempt

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// This file keeps a caller's key's record in step with the request: Claim or Move before a commit, and Finish before the end.

const (
	// tableWaitS is the wait for the table's reply. A new request waits as long as its first token allows, and for at least half of that.
	tableWaitS = 1.0
	// handBackS replaces long waits for a client that can try another router.
	handBackS = 1.0
	// renewEveryS is how often an answer that waits for room shows other clients of its key that it is still there.
	renewEveryS = 0.5
)

// recording is a request's dealings with its key's record.
type recording struct {
	// left has the runs that the request has reserved or read, and given up. Its next run may take the place of any of them.
	left []RunID
	// from is the one of them that the record is thought to name. If it is 0, the next reservation claims the key.
	from RunID
	// claimed is the last reservation that the table was told of. It is 0 again once the table has released that.
	claimed RunID
	// finishing is set from Finish until the table has decided, and finished once it has accepted Source.
	finishing, finished bool
	// repliedS is when the last wait for the table ended.
	repliedS float64
	// seen is the record in the table's last decision, if that had one. The last Op to have any reply was sent at heardS.
	seen   keytable.Record
	heardS float64
	// stalledS is the longest time since then between two pieces. No other client can finish an answer that this one is steadily reading.
	stalledS float64
	// lookupS is what it cost a new request to look its key up before it was placed.
	lookupS float64
	// wholeS is when Finish was called, and keptS when the text's time last began since.
	wholeS, keptS float64
	// consultedS is when the table was last asked. unservedS is when it first failed to serve the request since it last did, or 0.
	consultedS, unservedS float64
}

// recorded reports whether the request's runs must be in the table. A client that lacks only the counts which close
// its stream has had its key's answer, and a run that closes that stream must not become another.
func (r *Request) recorded() bool { return r.Key.Shared() && !r.progress.Finished }

func (r *Request) op(verb keytable.Verb, run RunID) keytable.Op {
	return keytable.Op{Verb: verb, Key: keytable.Key(r.Key), Run: run, Try: r.Try}
}

func (r *Request) consult(op keytable.Op) {
	waitS := tableWaitS * max(r.router.ClockScale, 1)
	if !r.Accepted() && !r.Repeated {
		waitS = min(max(keptShare*r.firstLeftS(), waitS/2), 2*waitS)
	}
	r.State, r.Op, r.Wait, r.consultedS = Consulting, op, reach.Wait{MostS: waitS}, r.nowS
}

// lookUp asks for the key's record.
func (r *Request) lookUp(why goal) {
	r.goal = why
	r.consult(r.op(keytable.Lookup, 0))
}

// claim asks for a run to become the key's.
func (r *Request) claim(run *Pointer) {
	switch {
	case r.from != 0 && r.trails() && !r.finishing:
		r.dropReservation()
		r.deferred = true
		r.giveWay()
		return
	case r.from != 0 && r.nowS > max(r.progressS, r.consultedS)+shortGraceS/2 && r.State != Consulting: // another client may have taken over
		r.consult(r.op(keytable.Lookup, 0))
		return
	}
	op := r.op(keytable.Claim, run.Run)
	op.Place, op.Digest, op.Tenant = run.Place(), r.Digest, uint64(r.Key.Tenant())
	if r.from != 0 {
		op.Verb, op.From = keytable.Move, r.from
	}
	r.claimed = run.Run
	r.consult(op)
}

// Consulted takes the table's reply to Op. Its Outcome is Unknown if none came in time.
func (r *Request) Consulted(nowS float64, result keytable.Result) {
	if r.nowS = nowS; result.Outcome == keytable.Unknown {
		r.BlindS += nowS - r.consultedS + r.lookS
	}
	if r.record.Run != 0 && r.goal == finding && !r.finishing { // it waits behind another, and its router may have been paused
		r.BlindS = max(r.BlindS, nowS-r.repliedS)
	}
	unheardS := min(nowS-r.heardS, max(r.stalledS, nowS-r.progressS))
	if r.repliedS = nowS; result.Outcome != keytable.Unknown {
		r.heardS, r.stalledS = r.consultedS, 0
	}
	if reason := r.router.heardTable(nowS, &result); reason != "" {
		r.unserved(reason)
		return
	}
	record, mayBeAnswered := &result.Record, r.mayHaveMissedAnswer(unheardS, result.RecentS)
	r.unservedS, r.BlindS, r.seen = 0, 0, *record
	if record.Run != 0 && record.By == r.Try { // from here on, the holder that it ousted can only be back by ousting it
		r.ousted = r.Try
	}
	switch {
	case result.Outcome == keytable.Absent && mayBeAnswered:
		r.end(Failed, "this idempotency key may have had its answer, but "+TableReason+" or the machine with the text was out of reach until that lapsed: use a new key to ask again")
	case r.Op.Verb == keytable.Release && result.Outcome != keytable.Held:
		r.from, r.claimed = 0, 0
		r.startAtHome()
	case result.Outcome == keytable.Absent:
		r.noRecord()
	case r.Op.Verb == keytable.Renew && r.goal == finding && result.Outcome == keytable.Done && !record.Finished:
		r.waitFor(shortGraceS) // a Move that was decided before this turn was taken lands meanwhile
	case r.finishing && record.Run == r.Source.Run && r.Op.Verb == keytable.Finish:
		r.State, r.finishing, r.finished = Streaming, false, true
	case r.finishing && record.Run == r.Source.Run:
		r.askToFinish()
	case r.finishing: // another request has moved the answer
		r.leaveSource()
		r.goal = finding
		r.follow(record)
	case r.Reserved() && record.Run == r.reservation.Run:
		r.commit()
	case r.Reserved() && r.mayReplace(record): // as after a Move whose reply was lost
		r.from = record.Run
		r.claim(r.reservation)
	default:
		r.follow(record)
	}
}

// mayHaveMissedAnswer reports whether a record that is now gone may have had an answer which was due to this request.
// That is so if it has missed much of the table's time, which stands still with no quorum.
// One that is finishing the run that it saw finished has that very answer.
func (r *Request) mayHaveMissedAnswer(unheardS float64, recentS uint32) bool {
	hasIt := r.finishing && r.seen.Run == r.Source.Run
	if r.seen.Finished && !r.Try.Replaces(r.seen.By) {
		return !hasIt
	}
	return r.BlindS > float64(max(recentS, keytable.RecentTicks)) || r.seen.Turn > 0 && unheardS > keytable.KeepS
}

// answerIsLapsing reports whether the request has seen its key's answer in that record's last seconds. Its client must not then be
// told to repeat it: the next try might find no record, and run anew. After long with no table, BlindS tells that try instead.
func (r *Request) answerIsLapsing() bool {
	const lastS = 15 // is far more than the time between two tries
	due := r.seen.Finished && !r.Try.Replaces(r.seen.By)
	return due && r.seen.AgeS >= keytable.KeepS-lastS && r.BlindS < keytable.RecentTicks+lastS
}

// mayReplace reports whether the record names a run that the request has given up, that no other client has
// taken up since, and that the table would let it replace.
func (r *Request) mayReplace(record *keytable.Record) bool {
	return !r.displaced(record) && slices.Contains(r.left, record.Run) && (!record.Finished || r.Try.Replaces(record.By))
}

// noRecord goes on from a key that is new, or whose record has lapsed.
func (r *Request) noRecord() {
	if r.from = 0; r.goal == finding {
		r.lookupS = r.nowS - r.consultedS
	}
	switch {
	case r.finishing:
		r.claim(&r.Source)
	case r.Reserved():
		r.claim(r.reservation)
	case r.goal == finding && !r.Accepted() && !r.Resumed && !r.Repeated && !r.canWait() && r.nowS-r.consultedS > r.Class.FirstS/2:
		r.refuseForTable(lateTableReason)
	default:
		r.noRun()
	}
}

// unserved goes on from an Op that the table has not served. The key may have an answer, so the request starts and ends nothing.
// One that has been accepted waits for as long as its client does: here, or at whichever router that client tries next.
func (r *Request) unserved(reason string) {
	r.dropReservation()
	if r.unservedS == 0 {
		r.unservedS = r.nowS
	}
	switch {
	case r.progress.Finished, r.goal == checking && !r.Accepted(), r.goal == queuing && r.Waited() && r.canWait():
		r.noRun()
	case !r.Accepted() && !r.Resumed:
		r.refuseForTable(reason)
	case r.retries && r.nowS-r.unservedS > handBackS && !r.answerIsLapsing():
		r.end(Interrupted, reason+": repeat the request")
	default:
		r.wait()
	}
}

// heldUpByTable reports whether the table explains why no gate could read a prompt in time. The request has waited for it, or
// other requests have just held reservations while they did.
func (r *Request) heldUpByTable() bool {
	troubleS := r.router.table.troubleS
	return r.recorded() && (r.lookupS > r.Class.FirstS/10 || troubleS > 0 && r.nowS < troubleS+2*tableWaitS)
}

func (r *Request) refuseForTable(reason string) {
	r.refuseWith(End{Outcome: Unavailable, Refusal: fleet.RefusedDown, Reason: reason, RetryAfterS: r.retryAfterS()})
}

// unscoped ends a request whose key may be known to the table by another name.
func (r *Request) unscoped() {
	const held = TableReason + " has this secret's keys under an API key that is now another's, and takes no more until those lapse, within 3 minutes"
	if reason := cmp.Or(r.router.heardTable(r.nowS, r.Unscoped), held); r.Resumed {
		r.end(Interrupted, reason+": repeat the request")
	} else {
		r.unserved(reason)
	}
}

// MustFinish reports whether Finish must come before the client is sent a piece of Source. last says that the piece makes the answer whole.
// It touches only its own request.
func (r *Request) MustFinish(last bool) bool {
	return (last || r.replaying) && r.recorded() && !r.finished
}

// Finish asks the table to make Source the key's answer for good. The client has so much of it.
func (r *Request) Finish(nowS float64, progress event.Progress) {
	r.nowS, r.wholeS, r.progress, r.reservation, r.finishing = nowS, nowS, progress, nil, true
	if r.peer != nil {
		heirs := r.router.Heirs(r.Key, reach.Gate{})
		r.untried = heirs[:min(len(heirs), maxCopyTries)]
	}
	r.copyHome()
}

func (r *Request) askToFinish() { r.consult(r.aboutSource(keytable.Finish)) }

// Keeper returns the gate that is due to be told to prolong the text, of a request that has waited long to finish.
// The text has no reader meanwhile, and would expire before the unfinished record. Keeper touches only its own request.
func (r *Request) Keeper(nowS float64) (gate reach.Gate, due bool) {
	if gate = r.keeper; r.Source.Site == "" {
		gate = r.Source.Gate
	}
	if due = r.finishing && gate != (reach.Gate{}) && nowS > max(r.wholeS, r.keptS)+keytable.RenewS/2; due {
		r.keptS = nowS
	}
	return gate, due
}

// Finishing reports whether the table has yet to decide on that.
func (r *Request) Finishing() bool { return r.finishing && r.State != Ended }

// Renewal keeps the record of a long answer from lapsing. It is due after firstS of a stream, and then each everyS.
// A request that has joined a run renews at once, since none of its client's connections may last that long. So does one that reads from a peer.
func (r *Request) Renewal() (op keytable.Op, firstS, everyS float64) {
	everyS = keytable.RenewS
	switch {
	case r.peer != nil:
		everyS = awayRenewS
	case r.Reserved():
		firstS = everyS
	case r.record.Finished: // only a slow replay keeps the key from coming free
		firstS = max((keytable.KeepS-float64(r.record.AgeS))/2, r.promptEndS())
	}
	return r.aboutSource(keytable.Renew), firstS, everyS
}

func (r *Request) promptEndS() float64 { return tableWaitS / 2 * max(r.router.ClockScale, 1) }

// LateFinish is due before the Farewell if the client has got its end well after the answer was whole, since KeepS counts from then.
func (r *Request) LateFinish(nowS float64) (op keytable.Op, due bool) {
	return r.aboutSource(keytable.Finish), r.finished && nowS > r.wholeS+r.promptEndS()
}

// Farewell returns what to tell the table of a request that has Ended, if anything. Its loss costs no answer.
func (r *Request) Farewell() (op keytable.Op, due bool) {
	if r.End.Outcome == Completed {
		return r.op(keytable.Confirm, r.Source.Run), r.finished
	}
	return r.op(keytable.Release, r.claimed), r.claimed != 0 && r.End.Refused()
}

// leaveSource gives up the run that the request was reading.
func (r *Request) leaveSource() {
	r.finishing, r.finished, r.replaying = false, false, false
	r.peer = nil
	r.copying = copying{}
	if r.recorded() {
		r.left, r.from = append(r.left, r.Source.Run), r.Source.Run
	}
}

func (r *Request) dropReservation() {
	if r.Reserved() && r.reservation.Run == r.claimed { // the table may yet record it
		r.left = append(r.left, r.claimed)
	}
	r.reservation, r.worker, r.handoverS = nil, nil, 0
}

// TableReason begins all that a router says when the key table has not served a request.
const TableReason = "the table of idempotency keys"

// SilentTableReason begins that if the table gave no reply.
const SilentTableReason = TableReason + " does not answer"

const lateTableReason = TableReason + " has answered too late for the first token to be on time"

// tableHealth is what a router's requests have last found of the key table.
type tableHealth struct {
	// trouble says why the last Op was not served, and is empty if it was. troubleS is when one last was not.
	trouble  string
	troubleS float64
}

// heardTable returns why the table has not served an Op, or "" if it has.
func (rt *Router) heardTable(nowS float64, result *keytable.Result) (reason string) {
	switch result.Outcome {
	case keytable.Done, keytable.Held, keytable.Absent:
	case keytable.Full: // perhaps only for one API key
		return TableReason + " has no room for more of this API key's"
	case keytable.Closed:
		reason = TableReason + " is closed for 2 minutes after a start of the whole site, a loss of its data or an upgrade from 0.5.0, " +
			"since it may lack keys that have had an answer"
		if result.OpensInS > 0 {
			reason += fmt.Sprintf(" (%d s are left)", result.OpensInS)
		}
	default:
		reason = SilentTableReason + ": it needs most of the controllers"
	}
	if rt.table.trouble = reason; reason != "" {
		rt.table.troubleS = nowS
	}
	return reason
}

// KeysTrouble says why the router has lately been unable to serve callers' keys, or is empty.
func (rt *Router) KeysTrouble(nowS float64) string {
	const latelyS = 10.0
	if nowS > rt.table.troubleS+latelyS {
		return ""
	}
	return rt.table.trouble
}
