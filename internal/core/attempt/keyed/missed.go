package keyed

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file decides what a request does when it cannot join the run that its key's record names: wait, take the answer over, or end.

const (
	// A client with no text gives the holder wire.TakeOverS to move a lost run. One with text waits half as long, so that
	// it comes before those, and one that knows of another with more text waits trailingS.
	trailingS = wire.TakeOverS * 3 / 4
	// A repeat waits goneS for the gate of a finished answer, or job.RefusedS if that gate seems to have ended.
	goneS = 30.0
)

// misses is the last attaches that have found the same fate for the same run at the same gate.
type misses struct {
	run  wire.Pointer
	fate wire.Fate
	// count says how many there have been, and firstS when the first ended.
	count  int
	firstS float64
	// refused is set if that gate last refused the connection, and was not just silent.
	refused bool
	// cutOffS is when the request last waited for a move at a router that heard no gate.
	cutOffS float64
}

// GateUnreached says why the last attach had no reply. Missed follows, unless the request waits for that gate.
func (k *Record) GateUnreached(found reach.Symptom) {
	if !k.AtBackup() {
		k.misses.refused = found != reach.NoReply
	}
}

// PeerMissed is to a Join at a peer what GateUnreached is to an attach.
func (k *Record) PeerMissed() { k.misses.refused = false }

// Missed goes on from an attach that has not joined the job's Source.
func (k *Record) Missed(fate wire.Fate) Result {
	j, record := k.job, &k.followed
	if !k.AtBackup() {
		k.noteMiss(fate)
	} else if fate == wire.Silent && j.Source.Site != "" {
		k.backups.peerUnasked = true
	}
	if result, asks := k.nextBackup(); asks {
		return result
	}
	switch fate = k.misses.fate; {
	case k.succeeds():
		return k.takeOver()
	case record.By.Replaces(j.Try):
		return ended(wire.Interruption(wire.AnswerTakenOver, "a later try of this call has taken the answer over"))
	case fate == wire.Held:
		return k.awaitReader()
	case record.Finished && k.misses.count == 1: // its gate may have passed it on since the record was read
		return k.Wait()
	case record.Finished:
		return k.missedFinished()
	case k.turn.takeover >= presumed && k.othersReachGate(): // the holder may be reading on
		return k.awaitGate()
	case k.turn.takeover == contested: // the holder may have more text
		return k.awaitMove()
	case j.Begun() && !k.displaced(record), fate == wire.Void && record.Turn == 1: // it loses no client's text
		return k.takeOver()
	}
	return k.awaitMove()
}

func (k *Record) noteMiss(fate wire.Fate) {
	j, m := k.job, &k.misses
	if m.count++; m.run != j.Source || m.fate != fate {
		m.run, m.fate, m.count, m.firstS = j.Source, fate, 1, j.NowS
	}
	k.turn.keptWaiting = k.turn.keptWaiting || fate == wire.Held && j.NowS-m.firstS > fleet.RecoveryGapS
	k.listBackups()
}

// takeOver has the request's next run replace the record's.
func (k *Record) takeOver() Result {
	if k.misses.fate != wire.Void || k.followed.Turn > 1 || k.job.Begun() { // an engine may have worked on it
		k.job.Raise(job.Committed)
	}
	k.LeaveRun()
	k.oust()
	return Result{Next: NoRun}
}

func diverged() Result {
	return ended(wire.Failure(wire.AnswerDiverged, "another request with this idempotency key has got an answer that this one cannot join"))
}

// awaitReader is for a run that another request is reading.
func (k *Record) awaitReader() Result {
	j := k.job
	if j.Begun() && k.turn.keptWaiting && !k.turn.yielded {
		return diverged()
	}
	k.turn.secondClient = !j.Begun() && !j.Repeated
	return k.Wait()
}

// awaitMove is for a client that may not be the holder, and whose key's run is out of reach. The holder may be about to move it.
func (k *Record) awaitMove() Result {
	j := k.job
	ageS := float64(k.followed.AgeS) - 1 // the record's first tick may have come at once
	unheardS := max(min(k.missedForS(), ageS), ageS-keytable.RenewS)
	unheardS = min(unheardS, j.NowS-k.table.troubleS) // nobody could move it while the table was out
	patienceS, probablyHolder := wire.TakeOverS, (j.Repeated || k.turn.takeover == contested) && !k.isSecond()
	switch {
	case probablyHolder:
		patienceS = graceS / 2
	case k.turn.deferred && j.Begun():
		patienceS = trailingS
	case j.Begun():
		patienceS = wire.TakeOverS / 2
	}
	if !probablyHolder && k.missedForS() < goneS { // the holder cannot move it while no gate answers, and its patience lasts that long
		if j.Site.Reach.Position() == reach.CutOff {
			k.misses.cutOffS = j.NowS
		}
		unheardS = min(unheardS, j.NowS-k.misses.cutOffS)
	}
	switch {
	case k.othersReachGate():
		return k.awaitGate()
	case unheardS >= patienceS:
		return k.takeOver()
	}
	return k.Wait()
}

// missedFinished is for a key that has had its answer, which no other can replace.
func (k *Record) missedFinished() Result {
	// The next try of the only call that may have had the answer's end can still make it again.
	mayBeMadeAgain := k.followed.By.Call != 0 && k.followed.AgeS <= wire.TakeOverS
	switch {
	case k.misses.fate == wire.Diverged:
		return diverged()
	case k.backups.peerUnasked && k.job.NowS < k.misses.firstS+goneS:
		return k.Wait()
	case k.misses.fate == wire.Silent && !k.gateHasGone():
		return k.awaitGate()
	case mayBeMadeAgain:
		return k.Wait()
	}
	return ended(wire.Failure(wire.AnswerLost,
		"this idempotency key has had its answer, but the machine that kept the text has lost it: use a new key to ask again"))
}

// gateHasGone reports whether both this router and the controllers have given up the gate of the job's Source.
func (k *Record) gateHasGone() bool {
	site, nowS, gate := k.job.Site, k.job.NowS, k.job.Source.Gate
	seenToEnd := site.ClosedSince(nowS - k.missedForS())
	refusedLong := k.misses.refused && (seenToEnd && k.missedForS() >= job.RefusedS || !site.Reach.Lists(gate))
	silentLong := k.missedForS() >= goneS && nowS >= site.LastIsolatedS()+goneS // the router's own outage says nothing of the gate
	return (refusedLong || silentLong) && site.ReportedDown(nowS, gate)
}

// awaitGate waits for a silent gate, unless the client had better try another router.
func (k *Record) awaitGate() Result {
	mayLeave := k.job.ClientRetries && !k.turn.deferred // its next try would not know that it trails
	silentS := k.missedForS()
	leaves := silentS >= goneS || silentS > job.HandBackS && mayLeave && k.othersReachGate()
	if leaves && !k.AnswerIsLapsing() {
		return ended(wire.Interruption(wire.GateUnreachable, "this router cannot reach the machine that has this idempotency key's answer: repeat the request"))
	}
	return k.Wait()
}

// missedForS is how long the job's Source is known to have been of no use.
func (k *Record) missedForS() float64 {
	return max(k.job.NowS-k.misses.firstS, k.job.Site.Reach.DownS(k.job.Source.Gate))
}

// othersReachGate reports whether the controllers hear from a gate that is silent to this router.
func (k *Record) othersReachGate() bool {
	site := k.job.Site
	return k.misses.fate == wire.Silent && !site.Plan().Stale(k.job.NowS) && site.Vouched(k.job.Source.Gate)
}
