package attempt

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// end is the only way out of a request.
func (r *Request) end(end wire.End) {
	j := &r.job
	if r.guest != nil && end.Refused() { // its client is not refused: its first router goes on
		end = r.guest.Decline(end.Refusal, "")
	}
	if r.ticket != nil {
		r.ticket.Leave()
	}
	if end.Refused() {
		j.Site.Tally.Refused[end.Refusal]++
	} else {
		r.deadline.Tally(&r.Spec, &j.Site.Tally)
		if r.ticket != nil {
			r.ticket.Ended(end.Outcome)
		}
	}
	if r.guest != nil {
		end.Harm = r.history.Harm()
	}
	r.search.Release()
	j.CloseAll()
	r.respond.End = end
	r.await(ended, &r.respond)
}

// responded returns the last notices.
func (r *Request) responded(nowS float64) []action.Action {
	actions := r.actions[:0]
	if r.renewing {
		actions, r.renewing = append(actions, action.StopRenewals{}), false
	}
	if r.record == nil {
		return actions
	}
	if last := r.record.Close(nowS, &r.respond.End); last != nil {
		actions = append(actions, last)
	}
	return actions
}

// refuse ends a request for which there is no room, with the reason that tells its client most.
func (r *Request) refuse() {
	j, limit := &r.job, r.refusal
	switch {
	case limit == fleet.RefusedKeyCap:
		r.end(j.Refusal(wire.Overloaded, limit, wire.KeyAtCap, "this API key is at its cap of concurrent requests"))
	case limit == fleet.RefusedExpired:
		message := fmt.Sprintf("the site had no power or room for this request in the %g s that it may wait (may_wait_s)", r.MayWaitS)
		r.end(j.Refusal(wire.Overloaded, limit, wire.WaitExpired, message))
	case limit == fleet.RefusedBusy && j.Site.Senses.Strained():
		r.end(j.Refusal(wire.Busy, limit, wire.RouterShortOfCPU, wire.ShortOfCPUMessage))
	case j.Site.Isolated():
		r.end(j.Refusal(wire.Unavailable, limit, wire.RouterCutOff, wire.CutOffMessage))
	case limit == fleet.RefusedNetwork || limit == fleet.RefusedPrefill && j.SlowPath():
		r.end(j.Refusal(wire.Busy, fleet.RefusedNetwork, wire.NetworkSlow, "this router's network is too slow or congested to answer in time: use another"))
	case limit == fleet.RefusedPrefill && r.record.HeldUpByTable():
		r.end(r.record.RefusalForLateTable())
	case limit == fleet.RefusedBusy && r.search.ComesTooLate():
		r.end(j.Refusal(wire.Overloaded, limit, wire.NoRoom, "busy routers have kept this request too long for any instance to meet its latency target"))
	case limit.Overload():
		r.end(j.Refusal(wire.Overloaded, limit, wire.NoRoom, "no instance of this model has room to meet its latency target (limit: "+limit.String()+")"))
	default:
		r.end(j.Refusal(wire.Unavailable, limit, wire.NoInstance, "no instance of this model can be reached"))
	}
}

// refuseStopping asks the client back soon, since a balancer may give it another router at once.
func (r *Request) refuseStopping() {
	end := r.job.Refusal(wire.Unavailable, fleet.RefusedDown, wire.RouterStopping, wire.StoppingMessage)
	end.RetryAfterS /= 10
	r.end(end)
}
