package keyed

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// The record of a run at a peer stays in this site's table:
//
//  1. The router chooses the run's id, and claims or moves the record before it forwards the request.
//  2. The verdict names the peer's gate, and the first renewal adds that to the record. A repeat can then join the run there.
//  3. The whole answer is copied to a gate of this site, which Finish names. Later repeats need nothing from the peer.
//
// Only the first step is needed for one answer. If a later one is lost, a repeat finds the run as it would at a dead gate.

const (
	// maxCopyTries is how many gates are offered that copy.
	maxCopyTries = 3
	// awayRenewS is how often the reader of a peer's run renews its record. A second client whose router cannot reach the peer
	// has no other sign of that reader.
	awayRenewS = wire.TakeOverS / 2
)

// stage is how far the table is with making the job's Source the key's answer.
type stage uint8

const (
	unconfirmed stage = iota
	confirming
	confirmed
)

// ending is the end of the job's Source.
type ending struct {
	stage stage
	// replays is set if Source had been finished for another client. The request then confirms it before its first piece,
	// so that the answer cannot be replaced, or its record lapse, during a slow replay.
	replays bool
	// wholeS is when the relay last reached its hold, and prolongedS when a gate was last told to keep the text for longer.
	wholeS, prolongedS float64
	// keeper is a gate of this site that has the whole answer, though the record may not name it. It is zero if there is none.
	// copies goes with it in the record.
	keeper reach.Gate
	copies uint8
	// untried has the gates that have yet to be offered a peer's answer. The first is being asked.
	untried []reach.Gate
}

// Hold is for a relay of the job's Source. The Record may be nil.
func (k *Record) Hold() action.Hold {
	switch {
	case !k.Active() || k.ending.stage == confirmed:
		return action.HoldNothing
	case k.ending.replays:
		return action.HoldFirst
	}
	return action.HoldLast
}

// Renewal is for the same relay. commits says that the relay starts the run.
// A request that has joined a run renews at once, since none of its client's connections may last long. So does one that reads from a peer.
func (k *Record) Renewal(commits bool) *action.Renewal {
	renewal := &action.Renewal{Op: k.aboutSource(keytable.Renew), EveryS: keytable.RenewS}
	switch {
	case k.job.Source.Site != "":
		renewal.EveryS = awayRenewS
	case commits:
		renewal.FirstS = renewal.EveryS
	case k.followed.Finished: // only a slow replay keeps the key from coming free
		renewal.FirstS = max((keytable.KeepS-float64(k.followed.AgeS))/2, k.promptEndS())
	}
	return renewal
}

// promptEndS is how soon after the hold a client has its end, unless it is slow to read.
func (k *Record) promptEndS() float64 { return k.job.Site.SiteS(tableWaitS / 2) }

// aboutSource is an operation on the job's Source that also says where that is, if the record may not have it.
func (k *Record) aboutSource(verb keytable.Verb) keytable.Op {
	source := &k.job.Source
	op := k.op(verb, source.Run)
	if k.ending.keeper != (reach.Gate{}) {
		op.Place, op.Copies = wire.PlaceOf(k.ending.keeper), k.ending.copies
	} else if source.Site != "" {
		op.Place, op.Copies = source.Place(), wire.PeerGateCopies
	}
	return op
}

// Confirming reports whether the table has yet to decide on a relay that has reached its hold. The Record may be nil.
func (k *Record) Confirming() bool { return k != nil && k.ending.stage == confirming }

// Confirm asks the table to make the job's Source the key's answer for good.
func (k *Record) Confirm() Result {
	j := k.job
	k.ending.stage, k.ending.wholeS = confirming, j.NowS
	if j.Source.Site != "" {
		gates := j.Site.Backups(j.Key, reach.Gate{})
		k.ending.untried = gates[:min(len(gates), maxCopyTries)]
	}
	return k.copyHome()
}

// copyHome offers a peer's whole answer to the next gate, and then asks to finish it.
func (k *Record) copyHome() Result {
	if len(k.ending.untried) == 0 {
		return k.askToFinish()
	}
	k.job.Awaited = &action.CopyHome{Gate: k.ending.untried[0], Wait: reach.Wait{LeastS: reach.PromptS, MostS: k.job.Site.Reach.WaitS()}}
	return Result{Next: Asking}
}

// Copied says whether that gate has taken the answer.
func (k *Record) Copied(taken bool) Result {
	if e := &k.ending; taken {
		e.keeper, e.copies, e.untried = e.untried[0], wire.HomeCopies, nil
	} else {
		e.untried = e.untried[1:]
	}
	return k.copyHome()
}

func (k *Record) askToFinish() Result { return k.ask(k.aboutSource(keytable.Finish)) }

// confirmReplied goes on from a reply that has a record. This is the only place that lets a client have the end of a run.
func (k *Record) confirmReplied(record *keytable.Record) Result {
	switch {
	case record.Run != k.job.Source.Run: // another request has moved the answer
		k.LeaveRun()
		k.errand = FindRun
		return k.follow(record)
	case k.consult.Op.Verb != keytable.Finish:
		return k.askToFinish()
	}
	k.ending.stage = confirmed
	return Result{Next: Confirmed}
}

// Uncopied reports whether the confirmed answer is a peer's that no gate of this site has taken. Its finish may have come before the copy.
func (k *Record) Uncopied() bool { return k.job.Source.Site != "" && k.ending.keeper == (reach.Gate{}) }

// AppendNotices has the text prolonged, if the request is asking the table again after a long wait to confirm.
// The text has no reader meanwhile, and would expire before the unfinished record.
func (k *Record) AppendNotices(actions []action.Action) []action.Action {
	j, e, gate := k.job, &k.ending, k.ending.keeper
	if j.Source.Site == "" {
		gate = j.Source.Gate
	}
	asksAgain := k.Confirming() && j.Awaited == &k.consult
	if !asksAgain || gate == (reach.Gate{}) || j.NowS <= max(e.wholeS, e.prolongedS)+keytable.RenewS/2 {
		return actions
	}
	e.prolongedS = j.NowS
	return append(actions, &action.ProlongText{Gate: gate, Run: j.Source.Run})
}

// Close returns what to tell the table once the client has been sent its end, or nil.
func (k *Record) Close(nowS float64, end *wire.End) *action.CloseRecord {
	var last action.CloseRecord
	answered := k.ending.stage == confirmed
	if answered && nowS > k.ending.wholeS+k.promptEndS() { // the record's time counts from when the client had the end
		last.LateFinish = new(k.aboutSource(keytable.Finish))
	}
	if answered && end.Outcome == wire.Completed {
		last.Farewell = new(k.op(keytable.Confirm, k.job.Source.Run))
	} else if k.claims.told != 0 && end.Refused() {
		last.Farewell = new(k.op(keytable.Release, k.claims.told))
	}
	if last == (action.CloseRecord{}) {
		return nil
	}
	return new(last)
}
