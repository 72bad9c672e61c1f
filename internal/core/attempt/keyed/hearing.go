package keyed

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A record lapses 2 minutes after its answer. A request that has not heard from the table for so long may find no record although
// its key has had an answer. This file keeps the times that tell such a request from one whose key is new.

const (
	// showEveryS is how often an answer that waits for room shows other clients of its key that it is still there.
	showEveryS = 0.5
	// A queued request looks its key up each lookAgainS. A finished answer is kept for two such looks, since one may fail.
	lookAgainS = 0.4 * keytable.KeepS
)

// hearing is when a request has heard from the table, and what.
type hearing struct {
	// askedS is when the table was last asked, and repliedS when the last wait for it ended.
	askedS, repliedS float64
	// heardS is when the last operation to have any reply was sent.
	heardS float64
	// stalledS is the longest time since then between two pieces. No other client can finish an answer that this one is steadily reading.
	stalledS float64
	// seen is the record in the table's last decision, if that had one.
	seen keytable.Record
	// blindS is how long the table has not answered, counting the client's earlier tries.
	blindS float64
	// unservedS is when the table first failed to serve the request since it last did, or 0.
	unservedS float64
	// lookupS is what it cost a new request to look its key up before it was placed.
	lookupS float64
	// freeS is when the table last showed a queued request that its key had no answer.
	freeS float64
	// checkedForQueue is set once the table has been asked whether a request that is to be queued is a repeat.
	checkedForQueue bool
}

// hear notes the end of a wait for the table. It returns for how long before that another client could have finished the answer unseen.
func (k *Record) hear(result *keytable.Result) (unheardS float64) {
	h, nowS := &k.hearing, k.job.NowS
	if result.Outcome == keytable.Unknown {
		h.blindS += nowS - h.askedS + k.pauseS
	}
	if k.followed.Run != 0 && k.errand == FindRun && !k.Confirming() { // it waits behind another, and its router may have been paused
		h.blindS = max(h.blindS, nowS-h.repliedS)
	}
	unheardS = min(nowS-h.heardS, max(h.stalledS, nowS-k.job.ProgressS))
	if h.repliedS = nowS; result.Outcome != keytable.Unknown {
		h.heardS, h.stalledS = h.askedS, 0
	}
	return unheardS
}

func (h *hearing) served(record *keytable.Record) { h.unservedS, h.blindS, h.seen = 0, 0, *record }

// Advanced says that the client has got more of its answer, after a wait of stalledS.
func (k *Record) Advanced(stalledS float64) { k.hearing.stalledS = max(k.hearing.stalledS, stalledS) }

// answerIsDue reports whether the last record seen had an answer that the request may not replace.
func (k *Record) answerIsDue() bool {
	return k.hearing.seen.Finished && !k.job.Try.Replaces(k.hearing.seen.By)
}

// mayHaveMissedAnswer reports whether a record that is now gone may have had an answer which was due to this request.
// That is so if the request has missed much of the table's time, which stands still with no quorum.
func (k *Record) mayHaveMissedAnswer(unheardS float64, recentS uint32) bool {
	h := &k.hearing
	if k.answerIsDue() {
		return !k.Confirming() || h.seen.Run != k.job.Source.Run // otherwise the request has that very answer
	}
	return h.blindS > float64(max(recentS, keytable.RecentTicks)) || h.seen.Turn > 0 && unheardS > keytable.KeepS
}

// AnswerIsLapsing reports whether the request has seen its key's answer in that record's last seconds. The Record may be nil.
// The client must not then be told to repeat the request: its next try might find no record, and run anew.
// After long with no table, the BlindS that the client sends tells that try instead.
func (k *Record) AnswerIsLapsing() bool {
	const lastS = 15 // is far more than the time between two tries
	return k != nil && k.answerIsDue() && k.hearing.seen.AgeS >= keytable.KeepS-lastS && k.hearing.blindS < keytable.RecentTicks+lastS
}

// ShowIsDue reports whether an answer that waits for room should look at its record, since another client may have moved it.
func (k *Record) ShowIsDue() bool { return k.Active() && k.job.NowS > k.hearing.askedS+showEveryS }

// HeldUpByTable reports whether the table explains why no gate could read a prompt in time. The request has waited for the table, or
// other requests have just held reservations while they did.
func (k *Record) HeldUpByTable() bool {
	if !k.Active() {
		return false
	}
	troubleS := k.table.troubleS
	return k.hearing.lookupS > k.job.Class.FirstS/10 || troubleS > 0 && k.job.NowS < troubleS+2*tableWaitS
}

// RefusalForLateTable is the End of such a request.
func (k *Record) RefusalForLateTable() wire.End {
	return k.job.Refusal(wire.Unavailable, fleet.RefusedDown, wire.TableUnavailable, wire.TableMessage+" has answered too late for the first token to be on time")
}

// MayQueue reports whether the request may be queued. It may not while the table could hold a claimed run for its key.
func (k *Record) MayQueue() bool { return k.job.MayWait() && k.claims.told == 0 }

// ChecksBeforeQueue reports whether the request must look its key up before it is queued, and counts on it doing so.
// A repeat must get its key's answer, and not wait for another.
func (k *Record) ChecksBeforeQueue() bool {
	due := k.Active() && !k.hearing.checkedForQueue && !k.job.Repeated || k.LookIsDue()
	k.hearing.checkedForQueue = k.hearing.checkedForQueue || due
	return due
}

// Queued says that the request has joined its queue.
func (k *Record) Queued() {
	if k.hearing.unservedS == 0 {
		k.hearing.freeS = k.hearing.askedS
	}
}

// LookIsDue reports whether a queued request should look its key up again. Another request of that key may have had its turn.
func (k *Record) LookIsDue() bool { return k.Active() && k.job.NowS >= k.hearing.askedS+lookAgainS }

// InDoubt returns a refusal if an answer to a queued request's key could have come and lapsed unseen.
func (k *Record) InDoubt() (end wire.End, due bool) {
	if !k.Active() || k.job.NowS <= k.hearing.freeS+keytable.KeepS {
		return end, false
	}
	message := wire.TableMessage + " has not answered for 2 minutes of this request's wait, so its key may have had an answer"
	return k.job.Refusal(wire.Unavailable, fleet.RefusedDown, wire.TableUnavailable, message), true
}
