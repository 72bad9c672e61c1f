package attempt

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/deadline"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/retry"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// This file takes a request from the start of a relay to its end, and from a failure to the next search.

// checkClientS outlasts TCP's shortest time between keep-alive probes, in real seconds.
const checkClientS = 1.2

// relaySource fills in the rest of a relay of the request's Source, and awaits it.
func (r *Request) relaySource(relay action.Relay) {
	j := &r.job
	relay.Source, relay.Silences, relay.Hold = j.Source, r.history.Silences(), r.record.Hold()
	relay.Need = j.NeedOn(j.Source.Model)
	relay.Need.Overloaded = r.search.Overloaded()
	if j.Source.Site != "" {
		relay.Need.Lasts, relay.Need.Overdrawn = j.Lasts(), r.sender.Overdrawn()
	}
	if r.renewing = r.record != nil; r.renewing {
		relay.Renewal = r.record.Renewal(relay.Commit)
	}
	r.phase, r.relay = relaying, relay
	j.Relay(&r.relay)
}

func (r *Request) promptRead(countedTokens int) []action.Action {
	if r.phase != relaying || r.job.Source.Site != "" {
		return nil
	}
	return r.search.PromptRead(countedTokens)
}

func (r *Request) advanced(nowS float64) {
	j := &r.job
	if r.record != nil {
		r.record.Advanced(nowS - j.ProgressS)
	}
	r.history.Advanced()
	r.sender.Advanced()
	j.ProgressS, j.FirstS = nowS, cmp.Or(j.FirstS, nowS)
}

func (r *Request) delivered(nowS float64, piece event.Delivered) {
	excuse := deadline.NoExcuse
	if r.record.SecondClient() {
		excuse = deadline.SecondClient
	} else if r.history.Moved() || r.job.ClaimsEarlierTry() {
		excuse = deadline.Moved
	}
	r.deadline.Delivered(&r.Spec, nowS, piece, excuse, r.job.Resumed)
}

func (r *Request) reachedHold(progress event.Progress) {
	r.job.Progress = progress
	r.job.Opened(action.CloseRelay)
	r.history.RunHeld()
	r.afterRecord(r.record.Confirm())
}

// failed takes the end of a relay that has lasted forS.
func (r *Request) failed(failure event.Failure, progress event.Progress, forS float64) {
	j := &r.job
	tokens, failedBefore := progress.Tokens-j.Progress.Tokens, r.failedBefore()
	j.Progress = progress
	r.history.Streamed(tokens, forS)
	switch {
	case j.Source.Site != "":
		r.sender.LinkFailed()
		j.ExcuseWithheld()
		r.moveFromPeer()
	case failedBefore && failure.Cause != fleet.CauseLinkSilent: // a gate also closes the stream when another client joins the run
		r.failedAgain()
	default:
		r.afterFailure(r.history.Failed(failure, tokens, r.onlyRunServes()))
	}
}

func (r *Request) failedBefore() bool { return r.record.Active() && r.history.FailedBefore() }

// failedAgain is for a run whose failure the request has had before. Its wait for room does not begin again.
func (r *Request) failedAgain() {
	r.leaveRun()
	if r.history.HasWaited() {
		r.start(job.Replacement)
	} else { // the run had started nothing
		r.restart(0)
	}
}

func (r *Request) afterFailure(result retry.Result) {
	if result.LeavesRun {
		r.leaveRun()
	}
	switch result.Next {
	case retry.Reconnect:
		r.attach(reconnecting, false)
	case retry.Restart:
		r.restart(result.AfterS)
	case retry.OtherEngine:
		r.start(job.OtherEngine)
	case retry.Withdraw:
		r.await(withdrawing, action.Withdraw{})
	case retry.GiveUp:
		r.end(result.End)
	}
}

func (r *Request) withdrawn(unsent bool) {
	if r.refusal = r.history.Withdrawn(); unsent {
		r.refuse()
	} else {
		r.restart(0)
	}
}

// restart runs an accepted request anew, from what its client has. It waits for room if it must.
func (r *Request) restart(afterS float64) {
	r.history.BeginWait(afterS)
	if afterS > 0 {
		r.searchAfter(afterS)
	} else {
		r.start(job.Replacement)
	}
}

func (r *Request) searchAfter(pauseS float64) {
	if r.job.NowS+pauseS > r.startByS() {
		r.end(r.guest.Decline(fleet.RefusedPrefill, ""))
	} else {
		r.sleep(pausedToSearch, pauseS)
	}
}

// searchAgain goes on once that pause is over.
func (r *Request) searchAgain() {
	j := &r.job
	if r.purpose == job.FirstRun && j.Standing() < job.Committed {
		if r.mayQueue() && j.Waited() && r.ticket.Expired() {
			r.expire()
		} else {
			r.start(job.FirstRun)
		}
	} else if forS, yields := r.history.YieldsOn(); yields {
		r.searchAfter(forS)
	} else {
		r.start(job.Replacement)
	}
}

// waitForRoom is for an accepted request that has found none. It pauses before the next search, unless there is a better way or no hope.
func (r *Request) waitForRoom() {
	j := &r.job
	r.history.NoteHope(r.refusal)
	goesToPeer := func() bool { return r.sendTo(r.sender.ForMoved(r.refusal, r.history.Harmless())) }
	if j.Site.Silent(j.NowS) && goesToPeer() { // another router would do no better
		return
	}
	if end, due := j.HandBack(); due && !r.record.AnswerIsLapsing() {
		r.end(end)
		return
	}
	if goesToPeer() {
		return
	}
	if end, hopeless := r.history.Hopeless(); hopeless {
		r.end(end)
	} else {
		r.searchAfter(r.history.NextPauseS(r.Router.pausing[r.Class.Name]))
	}
}

func (r *Request) checkClient() {
	r.await(checkingClient, &action.CheckClient{WaitS: r.job.Site.SiteS(checkClientS)})
}

func (r *Request) clientChecked(present bool) {
	if r.history.ClientChecked(present); present {
		r.start(job.Replacement)
	} else {
		r.waitForRoom()
	}
}
