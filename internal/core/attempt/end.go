package attempt

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// Finished says that the client has the whole answer.
func (r *Request) Finished() { r.end(Completed, "") }

// Cancel ends the request, unless it has ended.
func (r *Request) Cancel() {
	if r.State == Pausing {
		r.endPause()
	}
	r.leaveQueue()
	if r.State != Ended {
		r.end(Cancelled, "")
	}
}

func (r *Request) end(outcome Outcome, reason string) {
	r.tallyDelivery()
	r.settleWait(outcome)
	r.countResumable(false)
	r.State, r.End, r.reservation = Ended, End{Outcome: outcome, Reason: reason}, nil
	if r.guest != nil {
		r.End.Harm = new(r.harm())
	}
}

func (r *Request) refuse() {
	end := End{Outcome: Overloaded, Refusal: r.refusal, RetryAfterS: r.retryAfterS()}
	switch {
	case r.refusal == fleet.RefusedKeyCap:
		end.Reason = "this API key is at its cap of concurrent requests"
	case r.refusal == fleet.RefusedExpired:
		end.Reason = r.expiredReason()
	case r.refusal == fleet.RefusedBusy && r.router.Senses.Strained():
		end.Outcome, end.Reason = Busy, "this router is short of CPU: use another"
	case r.router.isolated():
		end.Outcome, end.Reason = Unavailable, CutOffReason
	case r.refusal == fleet.RefusedNetwork || r.refusal == fleet.RefusedPrefill && r.slowPath():
		end.Outcome = Busy
		end.Refusal = fleet.RefusedNetwork
		end.Reason = "this router's network is too slow or congested to answer in time: use another"
	case r.refusal == fleet.RefusedPrefill && r.heldUpByTable():
		end.Outcome, end.Refusal, end.Reason = Unavailable, fleet.RefusedDown, lateTableReason
	case r.refusal.Overload():
		end.Reason = "no instance of this model has room to meet its latency target (limit: " + r.refusal.String() + ")"
	default:
		end.Outcome, end.Reason = Unavailable, "no instance of this model can be reached"
	}
	r.refuseWith(end)
}

func (r *Request) refuseStopping() {
	r.refuseWith(End{
		Outcome: Unavailable, Refusal: fleet.RefusedDown, Reason: StoppingReason, RetryAfterS: r.retryAfterS() / 10,
	})
}

func (r *Request) refuseWith(end End) {
	if r.guest != nil { // its client is not refused
		r.decline(end.Refusal, "")
		return
	}
	r.router.Tally.Refused[end.Refusal]++
	r.countResumable(false)
	r.State, r.End = Ended, end
}

// retryAfterS is jittered here, since clients add none and would all come back together.
func (r *Request) retryAfterS() float64 { return 1 + 2*r.router.random.Float64() }
