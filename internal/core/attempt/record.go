package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/keyed"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file passes between package keyed and the other parts.

// claim asks the key table to record a run that has room, before it starts.
func (r *Request) claim(run wire.Pointer) {
	errand := keyed.StartRun
	if r.purpose == job.Replacement {
		errand = keyed.ReplaceRun
	}
	r.afterRecord(r.record.Claim(run, errand, r.phase == consulting))
}

func (r *Request) afterRecord(result keyed.Result) {
	if !r.record.Claiming() {
		r.search.Release()
	}
	switch result.Next {
	case keyed.Asking:
		r.phase = consulting
	case keyed.Claimed:
		if run := r.record.Wanted(); run.Site != "" {
			r.forwardClaimed(run)
		} else {
			r.commit()
		}
	case keyed.Released:
		r.startAtHome()
	case keyed.Confirmed:
		r.phase = relaying
		r.job.Relay(&action.ResumeRelay{Uncopied: r.record.Uncopied()})
	case keyed.NoRun:
		r.noRun(r.record.Errand())
	case keyed.Join:
		r.joinRecorded()
	case keyed.JoinAtBackup:
		r.attach(joining, true)
	case keyed.JoinAtPeer:
		r.joinAtPeer(followingAway, result.Peer, r.job.Source.Run, &wire.Join{Finished: true})
	case keyed.Pause:
		r.sleep(awaitingRecord, result.PauseS)
	case keyed.Ended:
		r.end(result.End)
	}
}

// leaveRun gives up the request's Source for good.
func (r *Request) leaveRun() {
	if r.record != nil {
		r.record.LeaveRun()
	}
}
