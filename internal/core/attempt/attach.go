package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A client that says it is the answer's reader, and lacks the rest, waits for a run's gate as any stream does: until the link
// is given up. Whether a new run may then take over is for the key's registrars to say.

// maxRedials connections in a row that break at once show that the gate cannot be reached, as when a proxy is in front of it.
const maxRedials = 3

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
	case r.Source.Digest != r.Digest && (fate == Joined || fate == Diverged):
		r.end(KeyReused, "")
	case fate != Joined:
		r.ruleOut(fate)
	default:
		r.raise(committed)
		r.dropReservation()
		r.State, r.Resumed, r.ranOn = Streaming, true, nil
	}
}

// giveUp records what became of the request's Source.
func (r *Request) giveUp(fate Fate) {
	run := r.runs.note(r.Source)
	run.fate = fate
	if fate == Silent && run.silentFromS == 0 {
		run.silentFromS = r.nowS
	}
}

// ruleOut goes on from a run that is of no use.
func (r *Request) ruleOut(fate Fate) {
	if !r.Reserved() {
		r.raise(committed)
	}
	r.giveUp(fate)
	if r.seal != nil { // its gate may have passed the answer on since the votes were cast
		r.lookUp(finding, claimS)
		return
	}
	r.heldBack = false // they were cast when it had not left that run
	r.tryNext()
}

// attachUnanswered takes no run for lost: a firewall or a proxy can refuse one router while its gate serves the others.
func (r *Request) attachUnanswered(found reach.Symptom) {
	if found == reach.LinkBroken && r.redials < maxRedials {
		r.redials++
		r.attach(r.Source)
		return
	}
	r.redials = 0
	r.router.Avoid(r.nowS, r.Gate, found)
	r.runs.note(r.Source).refused = found != reach.NoReply
	switch {
	case r.goal != reattaching:
		r.ruleOut(Silent)
	case found == reach.NoReply:
		r.replace(fleet.CauseLinkSilent, Silent)
	default:
		r.brokeDown(fleet.CauseLinkBroken, Silent)
	}
}
