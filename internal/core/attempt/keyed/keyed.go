// Package keyed is the part of a request that has a caller's idempotency key, which several clients may send at once.
// It keeps the key's record in the key table in step with the request, and decides which client may stream.
//
// Two rules keep a key to one answer:
//
//   - A run is committed, or forwarded, only after the table has made it the key's run, by a Claim or a Move.
//   - A client is sent the end of a run only after the table has accepted that request's own Finish of that run.
//
// The second rule alone is enough. Every judgement of who is alive, in follow.go, only spares clients an error or a wait.
package keyed

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Next is what follows a call on a Record.
type Next uint8

// What follows.
const (
	// Asking says that the Record has set the awaited action.
	Asking Next = iota
	// Claimed says that the table has made the run of the Claim the key's. Only now may it start.
	Claimed
	// Released says that the table has freed the key again.
	Released
	// Confirmed says that the table has made the job's Source the key's answer for good.
	Confirmed
	// NoRun says that the key has no run that could serve the client. The Record's Errand says what to do about that.
	NoRun
	// Join asks for the rest of the job's Source, which the Record has set.
	Join
	// JoinAtBackup is the same at a gate that may have been passed the whole answer.
	JoinAtBackup
	// JoinAtPeer is the same at Result.Peer, on any of its gates.
	JoinAtPeer
	// Pause asks for Woke after Result.PauseS.
	Pause
	// Ended ends the request with Result.End.
	Ended
)

// Result is a Next, with its details.
type Result struct {
	Next   Next
	Peer   *peers.Peer
	PauseS float64
	End    wire.End
}

func ended(end wire.End) Result { return Result{Next: Ended, End: end} }

// Errand is why a request has turned to the table.
type Errand uint8

// The errands.
const (
	// FindRun looks for the run of an earlier request. A request that has waited for another client is on this errand from then on.
	FindRun Errand = iota
	// StartRun claims the key for a request's first run.
	StartRun
	// ReplaceRun moves the record to an accepted request's next run, or looks whether another client has moved it.
	ReplaceRun
	// BeforeRefusal and BeforeQueue make sure that a request is no repeat. A repeat looks like any request until its key is looked up.
	BeforeRefusal
	BeforeQueue
)

// Record is one request's dealings with its key's record.
type Record struct {
	job   *job.Job
	table *Table
	peers *peers.Set

	errand Errand
	// consult is the last operation that was sent.
	consult action.Consult
	claims  claims
	hearing hearing
	ending  ending
	// followed is the record as of the last time that it named a run which was not the request's own.
	followed keytable.Record
	turn     turn
	misses   misses
	backups  backups
	// pauseS is the last pause of a wait for the record to change.
	pauseS float64
	// reader names the request to gates, once it has needed a name.
	reader uint64
}

// New returns the Record of a request that has just arrived.
func New(j *job.Job, table *Table, known *peers.Set) *Record {
	return &Record{job: j, table: table, peers: known, hearing: hearing{blindS: j.BlindS}}
}

// Active reports whether the request's runs must be in the table. The Record may be nil. A client that lacks only the counts
// which close its stream has had its key's answer, and a run that closes that stream must not become another.
func (k *Record) Active() bool { return k != nil && !k.job.Progress.Finished }

// Errand is the last one that the Record was given, or has taken up.
func (k *Record) Errand() Errand { return k.errand }

// Reader is 0 for a request that no other can compete with.
func (k *Record) Reader() uint64 {
	if k.reader == 0 && k.Active() {
		k.table.lastReader++
		k.reader = k.table.lastReader
	}
	return k.reader
}

func (k *Record) op(verb keytable.Verb, run wire.RunID) keytable.Op {
	return keytable.Op{Verb: verb, Key: keytable.Key(k.job.Key), Run: run, Try: k.job.Try}
}

// ask sends an operation. A new request waits for the reply as long as its first token allows, within half and twice the usual wait.
func (k *Record) ask(op keytable.Op) Result {
	j := k.job
	waitS := j.Site.SiteS(tableWaitS)
	if !j.Accepted() && !j.Repeated {
		waitS = min(max(job.KeptShare*j.FirstLeftS(), waitS/2), 2*waitS)
	}
	k.consult, k.hearing.askedS, j.Awaited = action.Consult{Op: op, WaitS: waitS}, j.NowS, &k.consult
	return Result{Next: Asking}
}

// LookUp asks for the key's record.
func (k *Record) LookUp(errand Errand) Result {
	k.errand = errand
	return k.ask(k.op(keytable.Lookup, 0))
}

// Consulted takes the table's reply.
func (k *Record) Consulted(result *keytable.Result) Result {
	unheardS := k.hear(result)
	if trouble := k.table.hear(k.job.NowS, result); trouble.reason != "" {
		return k.unserved(trouble)
	}
	record, verb := &result.Record, k.consult.Op.Verb
	mayBeAnswered := k.mayHaveMissedAnswer(unheardS, result.RecentS)
	k.hearing.served(record)
	if record.Run != 0 && record.By == k.job.Try { // from here on, the holder that it ousted can only be back by ousting it
		k.turn.ousted = k.job.Try
	}
	switch {
	case result.Outcome == keytable.Absent && mayBeAnswered:
		return ended(wire.Failure(wire.AnswerMayHaveLapsed, "this idempotency key may have had its answer, but "+wire.TableMessage+
			" or the machine with the text was out of reach until that lapsed: use a new key to ask again"))
	case verb == keytable.Release && result.Outcome != keytable.Held:
		k.claims.from, k.claims.told = 0, 0
		return Result{Next: Released}
	case result.Outcome == keytable.Absent:
		return k.noRecord()
	case verb == keytable.Renew && k.errand == FindRun && result.Outcome == keytable.Done && !record.Finished:
		return k.waitFor(shortGraceS) // a Move that was decided before this turn was taken lands meanwhile
	case k.Confirming():
		return k.confirmReplied(record)
	case k.Claiming() && record.Run == k.claims.wanted.Run:
		return Result{Next: Claimed}
	case k.Claiming() && k.mayReplace(record): // as after a Move whose reply was lost
		k.claims.from = record.Run
		return k.claim(&k.claims.wanted, true)
	}
	return k.follow(record)
}

// noRecord goes on from a key that is new, or whose record has lapsed.
func (k *Record) noRecord() Result {
	j, tookS := k.job, k.job.NowS-k.hearing.askedS
	if k.claims.from = 0; k.errand == FindRun {
		k.hearing.lookupS = tookS
	}
	isNew := k.errand == FindRun && !j.Accepted() && !j.ClaimsEarlierTry()
	switch {
	case k.Confirming():
		return k.claim(&j.Source, true)
	case k.Claiming():
		return k.claim(&k.claims.wanted, true)
	case isNew && !k.MayQueue() && tookS > j.Class.FirstS/2:
		return ended(k.RefusalForLateTable())
	}
	return Result{Next: NoRun}
}

// unserved goes on from an operation that the table has not served. The key may have an answer, so the request starts and ends nothing.
// One that has been accepted waits for as long as its client does: here, or at whichever router that client tries next.
func (k *Record) unserved(why trouble) Result {
	j := k.job
	k.DropClaim()
	k.hearing.unservedS = cmp.Or(k.hearing.unservedS, j.NowS)
	switch {
	case !k.Active(), k.errand == BeforeRefusal && !j.Accepted(), k.errand == BeforeQueue && j.Waited() && k.MayQueue():
		return Result{Next: NoRun}
	case !j.Accepted() && !j.Resumed:
		return ended(j.Refusal(wire.Unavailable, fleet.RefusedDown, why.reason, why.message))
	case j.ClientRetries && j.NowS-k.hearing.unservedS > job.HandBackS && !k.AnswerIsLapsing():
		return ended(why.interruption())
	}
	return k.Wait()
}

// Unscoped goes on from a request whose key may be known to the table by another name.
func (k *Record) Unscoped() Result {
	why := cmp.Or(k.table.hear(k.job.NowS, k.job.Unscoped), trouble{
		wire.TableUnavailable,
		wire.TableMessage + " has this secret's keys under an API key that is now another's, and takes no more until those lapse, within 3 minutes",
	})
	if k.job.Resumed {
		return ended(why.interruption())
	}
	return k.unserved(why)
}

// The pause before a waiting request reads its key's record again doubles from firstPauseS to longestPauseS.
const firstPauseS, longestPauseS = 0.02, 0.25

// Wait pauses until it is time to ask the table again, unless the client had better try another router. The request can no longer be refused.
func (k *Record) Wait() Result {
	if end, due := k.job.HandBack(); due && !k.AnswerIsLapsing() {
		return ended(end)
	}
	k.job.Raise(job.Committed)
	k.pauseS = min(max(2*k.pauseS, firstPauseS), longestPauseS)
	return Result{Next: Pause, PauseS: k.pauseS}
}

// waitFor is Wait with a pause of its own.
func (k *Record) waitFor(pauseS float64) Result {
	result := k.Wait()
	result.PauseS = pauseS
	return result
}

// Woke says that such a pause is over.
func (k *Record) Woke() Result {
	if k.errand = FindRun; k.Confirming() {
		return k.askToFinish()
	}
	return k.LookUp(FindRun)
}
