package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A run is of no use only if its gate says so, or is gone. A late reply or a broken connection shows neither.
//
// A client that says it is the answer's reader, and lacks the rest, waits as any stream does: until the link is given up.
// A new run carries on from its text, so it sees one answer. Any other repeat may be of an answer that somebody already has.
// It waits for a silent gate much longer, since a new run would give the key a second answer.

const (
	// goneS is how long a gate must have been silent before a key that it may have answered runs again.
	goneS = 30.0
	// maxRedials connections in a row that break at once show that no gate is behind the address, as when a proxy is in front of it.
	maxRedials = 3
)

// attaching is a request's wait for one run's gate.
type attaching struct {
	askedS  float64
	redials int
}

// reads reports whether the client says that it lacks the answer, or has been reading it from this router.
func (r *Request) reads() bool { return r.Resumed || r.Repeated || r.Recoveries > 0 }

func (r *Request) attach(run Pointer) {
	if r.redials == 0 {
		r.askedS = r.nowS
	}
	r.State, r.Source, r.Gate, r.Revoke = Attaching, run, run.Gate, r.Reserved()
	waitS := reach.SilenceS - max(r.nowS-r.askedS, r.router.Reach.DownS(r.Gate))
	leftS := fleet.RecoveryGapS - r.WaitedS - (r.nowS - r.progressS)
	switch {
	case !r.Keyed(): // the run ended with its link, and the reply only shows whose fault that was
		waitS = 0
	case !r.reads(): // it will ask again, and meanwhile holds back a reader that would move the answer
		waitS /= 2
	case leftS > 0: // most of the recovery gap is kept for running again, and more if the context is long
		readS := r.Class.FirstTokenS(r.PromptTokens+r.progress.Tokens) - r.Class.FirstS
		waitS = min(waitS, (leftS-readS)/2)
	}
	r.Wait = reach.Wait{LeastS: r.patienceS, MostS: r.router.Reach.PatienceS(run.Gate, waitS)}
}

// silentS is how long a Silent run's gate is known to have been so.
func (r *Request) silentS(run *knownRun) float64 {
	return max(r.nowS-run.silentFromS, r.router.Reach.DownS(run.Gate))
}

// Attached takes the gate's word on the run.
func (r *Request) Attached(nowS float64, fate Fate) {
	r.nowS, r.redials = nowS, 0
	switch {
	case r.goal == reattaching && fate == Joined:
		r.State = Streaming
	case r.goal == reattaching: // the gate lives, so only the connection failed
		r.replace(fleet.CauseReservationLost, fate)
	case fate != Joined:
		r.ruleOut(fate)
	case r.Source.Digest != r.Digest:
		r.end(KeyReused, "")
	default:
		r.raise(committed)
		r.dropReservation()
		r.State, r.Resumed, r.ranOn = Streaming, true, nil
	}
}

// giveUp records what became of the request's Source, and reports whether the request can go on.
func (r *Request) giveUp(fate Fate) bool {
	run := r.runs.note(r.Source)
	run.fate = fate
	if fate == Silent && run.silentFromS == 0 {
		run.silentFromS = r.nowS
	}
	if fate == Diverged && r.reader.Shared { // otherwise that run is an earlier try's, which nobody reads
		r.end(Failed, "another request with this idempotency key is getting an answer that this one cannot join")
	}
	return r.State != Ended
}

// ruleOut goes on from a run that is of no use.
func (r *Request) ruleOut(fate Fate) {
	if !r.Reserved() {
		r.raise(committed)
	}
	if r.giveUp(fate) {
		r.heldBack = false // the votes were cast when it had not left that run
		r.tryNext()
	}
}

func (r *Request) attachUnanswered(found reach.Symptom) {
	if found == reach.LinkBroken && r.redials < maxRedials {
		r.redials++
		r.attach(r.Source)
		return
	}
	r.redials = 0
	r.router.Avoid(r.nowS, r.Gate, found)
	switch {
	case r.goal == reattaching && found != reach.NoReply:
		r.brokeDown(fleet.CauseLinkBroken, Lost)
	case r.goal == reattaching:
		r.replace(fleet.CauseLinkSilent, Silent)
	case found != reach.NoReply:
		r.ruleOut(Lost)
	default:
		r.ruleOut(Silent)
	}
}
