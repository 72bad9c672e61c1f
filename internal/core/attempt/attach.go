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
	// lookAgainS is the pause before such a repeat asks the homes again. The run's first reader may have moved it meanwhile.
	lookAgainS = 0.25
	// maxRedials connections in a row that break at once show that no gate is behind the address, as when a proxy is in front of it.
	maxRedials = 3
)

// attaching is a request's wait for one run's gate.
type attaching struct {
	// awaited is the run, and awaitedS when its gate was first asked.
	awaited  RunID
	awaitedS float64
	redials  int
}

// reads reports whether the client says that it lacks the answer, or has been reading it from this router.
func (r *Request) reads() bool { return r.Resumed || r.Repeated || r.Recoveries > 0 }

func (r *Request) attach(run Pointer) {
	if r.awaitedS == 0 || r.awaited != run.Run {
		r.attaching = attaching{awaited: run.Run, awaitedS: r.nowS}
	}
	r.State, r.Source, r.Gate, r.Revoke = Attaching, run, run.Gate, r.Holding()
	waitS := reach.SilenceS - r.silentS()
	leftS := fleet.RecoveryGapS - r.WaitedS - (r.nowS - r.progressS)
	if r.reads() && leftS > 0 { // most of the recovery gap is kept for running again, and more if the context is long
		readS := r.Class.FirstTokenS(r.PromptTokens+r.progress.Tokens) - r.Class.FirstS
		waitS = min(waitS, (leftS-readS)/2)
	}
	if !r.Keyed() { // the run ended with its link, and the reply only shows whose fault that was
		waitS = 0
	}
	r.Wait = reach.Wait{LeastS: r.patienceS, MostS: r.router.Reach.PatienceS(run.Gate, waitS)}
}

// silentS is how long the awaited gate is known to have been silent.
func (r *Request) silentS() float64 { return max(r.nowS-r.awaitedS, r.router.Reach.DownS(r.Gate)) }

// Attached says whether the run can give the client the rest of its answer.
func (r *Request) Attached(nowS float64, ok bool) {
	r.nowS, r.attaching = nowS, attaching{}
	switch {
	case r.goal == reattaching && ok:
		r.State = Streaming
	case r.goal == reattaching: // the gate lives, so only the connection failed
		r.replace(fleet.CauseHoldLost)
	case ok && r.Source.Digest != r.Digest:
		r.end(KeyReused, "")
	case ok:
		r.raise(committed)
		r.State, r.Resumed, r.hold, r.ranOn = Streaming, true, nil, nil
	default:
		r.ruleOut()
	}
}

// ruleOut goes on from a run that is of no use.
func (r *Request) ruleOut() {
	if !r.Holding() {
		r.raise(committed)
	}
	r.dead, r.attaching = append(r.dead, r.Source.Run), attaching{}
	r.attachNext()
}

func (r *Request) attachUnanswered(found reach.Symptom) {
	if found == reach.LinkBroken && r.redials < maxRedials {
		r.redials++
		r.attach(r.Source)
		return
	}
	r.router.Avoid(r.nowS, r.Gate, found)
	switch {
	case r.goal == reattaching && found != reach.NoReply:
		r.brokeDown(fleet.CauseLinkBroken)
	case r.goal == reattaching:
		r.replace(fleet.CauseLinkSilent)
	case found != reach.NoReply || r.reads() || r.silentS() >= goneS:
		r.ruleOut()
	case !r.handBack():
		if r.Holding() {
			r.dead, r.hold = append(r.dead, r.hold.Run), nil
		}
		r.raise(committed)
		r.goal, r.redials = finding, 0
		r.sleep(lookAgainS)
	}
}
