package keyed

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// claims is the request's own runs, as far as the table is concerned.
type claims struct {
	// wanted is the run that the request has room for, and wants to make the key's. Its Run is 0 once it has started or been dropped.
	wanted wire.Pointer
	// told is the last run that the table was asked to record. It is 0 again once the table has released that.
	told wire.RunID
	// left has the runs that the request has claimed or read, and given up. Its next run may take the place of any of them.
	left []wire.RunID
	// from is the one of them that the record is thought to name. If it is 0, the next run claims the key as a new one.
	from wire.RunID
}

// Claim asks for a run that has not started to become the key's. justAsked says that the request comes straight from a reply of the table.
func (k *Record) Claim(run wire.Pointer, errand Errand, justAsked bool) Result {
	k.claims.wanted, k.errand = run, errand
	return k.claim(&k.claims.wanted, justAsked)
}

// Claiming reports whether the request still wants the run of its last Claim. If not, the room for that run must be given up.
func (k *Record) Claiming() bool { return k.claims.wanted.Run != 0 }

// Wanted is that run.
func (k *Record) Wanted() wire.Pointer { return k.claims.wanted }

func (k *Record) claim(run *wire.Pointer, justAsked bool) Result {
	j, from := k.job, k.claims.from
	switch {
	case from == 0:
	case k.trails() && !k.Confirming():
		k.DropClaim()
		k.turn.deferred = true
		return k.GiveWay()
	case !justAsked && j.NowS > max(j.ProgressS, k.hearing.askedS)+shortGraceS/2: // another client may have taken over
		return k.ask(k.op(keytable.Lookup, 0))
	}
	op := k.op(keytable.Claim, run.Run)
	op.Place, op.Digest, op.Tenant = run.Place(), j.Digest, uint64(j.Key.Tenant())
	if from != 0 {
		op.Verb, op.From = keytable.Move, from
	}
	k.claims.told = run.Run
	return k.ask(op)
}

// DropClaim says that the wanted run, if any, will never start.
func (k *Record) DropClaim() {
	if c := &k.claims; k.Claiming() && c.wanted.Run == c.told { // the table may yet record it
		c.left = append(c.left, c.told)
	}
	k.claims.wanted = wire.Pointer{}
}

// Declined is DropClaim for a run at a peer, which the table has recorded. A new request frees its key, since it may yet be queued.
// Declined reports whether it has set the awaited action for that.
func (k *Record) Declined() (asking bool) {
	if !k.Claiming() {
		return false
	}
	k.claims.from = k.claims.told
	k.DropClaim()
	if k.job.Standing() >= job.Committed {
		return false
	}
	k.ask(k.op(keytable.Release, k.claims.told))
	return true
}

// Started says that the request reads a run that it has started itself.
func (k *Record) Started() { k.claims.wanted, k.ending.replays = wire.Pointer{}, false }

// LeaveRun gives up the job's Source.
func (k *Record) LeaveRun() {
	k.claims.wanted = wire.Pointer{}
	k.ending = ending{wholeS: k.ending.wholeS, prolongedS: k.ending.prolongedS}
	if k.Active() {
		k.claims.left, k.claims.from = append(k.claims.left, k.job.Source.Run), k.job.Source.Run
	}
}

// mayReplace reports whether the record names a run that the request has given up, that no other client has
// taken up since, and that the table would let it replace.
func (k *Record) mayReplace(record *keytable.Record) bool {
	return !k.displaced(record) && slices.Contains(k.claims.left, record.Run) && (!record.Finished || k.job.Try.Replaces(record.By))
}
