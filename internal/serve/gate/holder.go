package gate

import (
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// origin says whose a run is, for a command's timeline. It is set at the commit, and guarded by the instance's mutex.
type origin struct {
	apiKey, requestID string
	committedS        float64
}

// holder names the answer that keeps the instance busy in a cut, if that is due in this report. The caller holds mu.
func (in *instance) holder(nowS float64, view *feed.View, state *report.Instance) *report.Holder {
	role, _ := view.Held.Planned(view.Seat.Numbering, view.Seat.FirstSlot+plan.Slot(in.index))
	return in.teller.Tell(nowS, view.Held.Plan, role, state, func() *report.Holder {
		for _, running := range in.state.Runs() { // in the order of their reservations
			if from := running.Owner.(*run).origin; from.requestID != "" {
				return &report.Holder{
					APIKey: from.apiKey, RequestID: from.requestID, Tokens: uint32(running.Ticket.Tokens()), AgeS: float32(max(nowS-from.committedS, 0)),
				}
			}
		}
		return nil
	})
}
