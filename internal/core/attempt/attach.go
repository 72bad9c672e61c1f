package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/join"
	"github.com/ebbgate/ebbgate/internal/core/attempt/keyed"
	"github.com/ebbgate/ebbgate/internal/core/attempt/retry"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file joins a run that another stream has started: for a repeat, for a guest's Join, or after the request's own link has broken.

// resume finds the run of a private key by its handle. With no gate to ask, as at another site, the answer goes on from the client's text.
func (r *Request) resume() {
	j := &r.job
	if r.holders = j.Site.Holders(j.Progress.Handle, j.Key); r.resumeAtNextHolder() {
		return
	}
	if end, due := j.HandBack(); due && !j.Site.HadGates() {
		r.end(end)
	} else {
		r.missed(wire.Void)
	}
}

// resumeAtNextHolder asks the next gate that may have the handle's run, and reports whether there is one.
func (r *Request) resumeAtNextHolder() bool {
	if len(r.holders) == 0 {
		return false
	}
	r.job.Source, r.holders = wire.Pointer{Gate: r.holders[0], Run: r.job.Progress.Handle.Run()}, r.holders[1:]
	r.attach(joining, false)
	return true
}

func (r *Request) joinForGuest() {
	if run, found := r.guest.BeginJoin(); found {
		r.job.Source = run
		r.attach(joining, false)
	} else {
		r.missed(wire.Lost)
	}
}

// attach asks a gate of this site for the request's Source. as is joining or reconnecting, and guess is join.Ask's.
func (r *Request) attach(as phase, guess bool) {
	ask := join.Ask{Reconnects: as == reconnecting, OnlyRun: r.onlyRunServes(), Guess: guess}
	if r.guest != nil {
		ask.JoinTerms = r.guest.JoinTerms()
	} else if r.record != nil {
		ask.JoinTerms = r.record.JoinTerms(ask.Reconnects)
	}
	r.dialer.Attach(ask)
	r.phase = as
}

// onlyRunServes reports whether only the request's Source can finish the answer, and that run may outlive its link.
func (r *Request) onlyRunServes() bool {
	mayWait := r.guest == nil || r.guest.Decided()
	return r.job.Progress.CannotContinue && r.Keyed() && mayWait && !r.record.AtBackup()
}

func (r *Request) attached(reply *wire.Attached) {
	r.dialer.Answered()
	switch {
	case r.phase == joining:
		r.joinAnswered(reply)
	case reply.Fate == wire.Joined:
		r.relaySource(action.Relay{})
	case reply.Fate == wire.Held && r.reader() != 0:
		r.giveWay()
	default: // the gate lives, so only the connection failed
		r.afterFailure(r.history.Replace(fleet.CauseReservationLost))
	}
}

// reader names the request to gates if other requests may compete for its run. Otherwise it is 0.
func (r *Request) reader() uint64 {
	switch {
	case r.guest != nil:
		return r.guest.JoinTerms().Reader
	case r.record != nil:
		return r.record.Reader()
	}
	return 0
}

// giveWay is for a request whose run has been given to another reader.
func (r *Request) giveWay() {
	if r.guest == nil {
		r.afterRecord(r.record.GiveWay())
		return
	}
	end := wire.Interruption(wire.AnswerTakenOver, "another request has taken the answer over")
	end.Superseded = true
	r.end(end)
}

// joinAnswered takes the word of a gate, here or at a peer, on the run of an earlier request.
func (r *Request) joinAnswered(reply *wire.Attached) {
	j := &r.job
	switch {
	case reply.Fate == wire.OtherBody:
		r.end(wire.End{Outcome: wire.KeyReused})
		return
	case reply.Fate != wire.Joined:
		r.missed(reply.Fate)
		return
	case r.guest != nil:
		r.guest.Joined(reply)
	case r.record != nil:
		if result, reads := r.record.Joined(reply); !reads {
			r.afterRecord(result)
			return
		}
	}
	j.Source.Model, j.Resumed = reply.Model, true
	r.relayJoined()
}

// relayJoined is for a Source that the request has not started itself.
func (r *Request) relayJoined() {
	r.job.Raise(job.Committed)
	r.history.RunBegan(retry.Run{})
	r.relaySource(action.Relay{})
}

func (r *Request) attachUnanswered(found reach.Symptom) {
	next := r.dialer.Unanswered(found, r.onlyRunServes())
	if next != join.Redial && r.record != nil {
		r.record.GateUnreached(found)
	}
	switch {
	case next == join.Redial:
		r.attach(r.phase, false)
	case next == join.HandBack:
		r.end(wire.Interruption(wire.GateUnreachable, "this router cannot reach the only machine that can finish the answer: repeat the request at another"))
	case next == join.AskLater && r.phase == joining:
		r.sleep(pausedToJoin, job.AskAgainS)
	case next == join.AskLater:
		r.sleep(pausedToReconnect, job.AskAgainS)
	case r.phase == joining:
		r.missed(wire.Silent)
	case found == reach.NoReply:
		r.afterFailure(r.history.Replace(fleet.CauseLinkSilent))
	default:
		r.afterFailure(r.history.Strike(fleet.CauseLinkBroken))
	}
}

// missed goes on from the run of an earlier request, which this one has not joined.
func (r *Request) missed(fate wire.Fate) {
	switch {
	case r.guest != nil:
		if run, found := r.guest.Missed(fate); found {
			r.job.Source = run
			r.attach(joining, false)
		} else {
			r.end(r.guest.GiveUpJoin())
		}
	case fate.Absent() && r.resumeAtNextHolder():
	case r.record.Active():
		r.afterRecord(r.record.Missed(fate))
	default:
		// A run that never started, or never sent what the client cites it for, does not bear out the client's word that it was accepted.
		disproved := fate == wire.Void || fate == wire.Diverged || fate == wire.Held
		if !disproved || r.Router.Peers.ClaimLostAnswer(r.KeyAlias) {
			r.job.Raise(job.Committed)
		}
		r.noRun(keyed.FindRun)
	}
}
