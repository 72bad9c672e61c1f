package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

const (
	// maxRedials connections in a row that break at once show that the gate cannot be reached, as when a proxy is in front of it.
	maxRedials = 3
	// strandedWaitS is the least wait for a gate if only its run could serve the client.
	strandedWaitS = 2.0
)

// attaching is a request's wait for one run's gate.
type attaching struct {
	askedS  float64
	redials int
	// rejoins is set during a pause after which that gate is asked again.
	rejoins bool
}

// resume finds the run of a private key by its handle. With no gate to ask, as at another site, the answer goes on from the client's text.
func (r *Request) resume() {
	r.goal = finding
	if gate, found := r.router.Gates.find(r.progress.Handle); found {
		r.attach(Pointer{Gate: gate, Run: r.progress.Handle.Run()})
	} else if r.router.hadGates || !r.handBack() {
		r.missedRun(Void)
	}
}

// attach asks a gate for the rest of a run.
func (r *Request) attach(run Pointer) {
	if r.redials == 0 {
		r.askedS = r.nowS
	}
	r.State, r.Source, r.Gate = Attaching, run, run.Gate
	r.Attach = Attach{Run: run.Run, Key: r.Key, Digest: r.Digest, Yields: r.yieldsToReader(), Reader: r.readerID()}
	r.Attach.Again = r.goal == reattaching && r.Attach.Reader != 0
	switch {
	case !r.Attach.Yields || r.hasTurn():
	case r.isSecond():
		r.Attach.GraceS = graceS
	case r.mustTakeTurn(): // it leaves that time once it has taken its turn
	default:
		r.Attach.GraceS = shortGraceS
	}
	if run.Site != "" {
		r.joinAway()
		return
	}
	if g := r.guest; g != nil && g.verdict == nil {
		r.Attach.Yields, r.Attach.GraceS = g.join.Yields, g.join.GraceS
	}
	// A client waits for a run's gate as any stream does: until the link would be given up.
	waitS := reach.SilenceS - max(r.nowS-r.askedS, r.router.Reach.DownS(r.Gate))
	switch leftS := fleet.RecoveryGapS - r.WaitedS - (r.nowS - r.progressS); {
	case !r.Keyed(): // the run ended with its link, and the reply only shows whose fault that was
		waitS = 0
	case leftS > 0: // most of the recovery gap is kept for running again, and more if the context is long
		readS := r.Class.FirstTokenS(r.PromptTokens+r.progress.Tokens) - r.Class.FirstS
		waitS = min(waitS, (leftS-readS)/2)
	}
	r.Wait = reach.Wait{MostS: r.router.Reach.PatienceS(run.Gate, waitS)}
	if r.retries && r.needsSoundGate() { // another router must reach the run before its gate stops it
		r.Wait.MostS = min(r.Wait.MostS, r.router.Reach.PatienceS(run.Gate, 0))
	} else if r.progress.CannotContinue {
		r.Wait.LeastS = strandedWaitS
	}
}

// Attached takes the gate's word on the run.
func (r *Request) Attached(nowS float64, reply Attached) {
	r.nowS, r.redials = nowS, 0
	switch {
	case r.goal == reattaching && reply.Fate == Joined:
		r.State = Streaming
	case r.goal == reattaching && reply.Fate == Held && r.Attach.Again:
		r.giveWay()
	case r.goal == reattaching: // the gate lives, so only the connection failed
		r.replace(fleet.CauseReservationLost)
	case reply.Fate == Joined && r.bindsInVain(reply.Model):
		r.missedRun(Void)
	case reply.Fate == Joined && !reply.Extent.Whole && r.mustTakeTurn():
		r.takeTurn()
	case reply.Fate == Joined:
		if r.guest != nil {
			r.guest.verdict = &Verdict{Fate: Joined, Model: reply.Model, Extent: reply.Extent}
		}
		r.noteLead(reply.Extent.Tokens)
		r.raise(committed)
		r.endHeirSearch()
		r.oust()
		r.State, r.Source.Model, r.Resumed, r.ranOn = Streaming, reply.Model, true, nil
	case reply.Fate == OtherBody:
		r.end(KeyReused, "")
	default:
		r.missedRun(reply.Fate)
	}
}

// attachUnanswered takes no run for lost: a firewall or a proxy can refuse one router while its gate serves the others.
func (r *Request) attachUnanswered(found reach.Symptom) {
	if found == reach.LinkBroken && r.redials < maxRedials {
		r.redials++
		r.attach(r.Source)
		return
	}
	if r.redials = 0; !r.atHeir {
		r.refused = found != reach.NoReply
	}
	r.router.Avoid(r.nowS, r.Gate, found)
	switch needed := r.needsSoundGate(); {
	case needed && r.retries && r.nowS > r.progressS+handBackS:
		r.end(Interrupted, "this router cannot reach the only machine that can finish the answer: repeat the request at another")
	case (needed || found == reach.NoReply && r.needsSource()) && r.nowS < r.progressS+refusedS: // a silent gate may only be paused
		r.rejoins = true
		r.sleep(seekPauseS)
	case r.goal != reattaching:
		r.missedRun(Silent)
	case found == reach.NoReply:
		r.replace(fleet.CauseLinkSilent)
	default:
		r.brokeDown(fleet.CauseLinkBroken)
	}
}

// needsSource reports whether only Source can finish the answer, and it may outlive its link.
func (r *Request) needsSource() bool {
	streams := r.guest == nil || r.guest.verdict != nil // until then a guest's first router is waiting
	return r.progress.CannotContinue && r.Keyed() && streams && !r.atHeir
}

// needsSoundGate reports whether the controllers also last said that its gate was at work.
func (r *Request) needsSoundGate() bool { return r.needsSource() && r.router.vouched(r.Source.Gate) }

// missedRun goes on from a run of an earlier request, which this one has not joined.
func (r *Request) missedRun(fate Fate) {
	if r.guest != nil {
		r.missedGuestRun(fate)
		return
	}
	if r.recorded() {
		r.missedRecorded(fate)
		return
	}
	otherText := fate == Diverged || fate == Held && !r.Attach.Yields // the run never sent what the client cites it for
	if fate != Void && !otherText || r.claimsLostAnswer() {           // otherwise nothing bears out the client's word that it was accepted
		r.raise(committed)
	}
	r.noRun()
}
