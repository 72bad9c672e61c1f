package timeline

import (
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// retellS is how often a gate names the answer that holds a closed instance. Most instances are empty before it has to,
// and a new leader learns of the rest within that time.
const retellS = 2.0

// Teller is a gate's part for one instance: it says which answer keeps the instance busy after a command has closed it.
type Teller struct {
	// oldest is nil unless the instance is being followed. It is as of seenS.
	oldest       *report.Holder
	seenS, toldS float64
}

// Tell returns the Holder for an instance's report, which is usually nil. held is the gate's plan, and role the instance's in
// it. oldest finds the answer that has run longest, if any runs.
func (t *Teller) Tell(nowS float64, held *plan.Plan, role plan.Role, state *report.Instance, oldest func() *report.Holder) *report.Holder {
	last := t.oldest
	switch {
	case held == nil || held.Cut == nil || reopened(role, state):
		t.oldest = nil
		return nil
	case len(state.Running) == 0:
		if t.oldest = nil; last != nil {
			last = new(*last) // An earlier report may still have the other.
			last.AgeS += float32(nowS - t.seenS)
		}
		return last
	case last == nil && !closes(role):
		return nil
	case last == nil:
		t.toldS = nowS
	}
	if t.oldest, t.seenS = oldest(), nowS; nowS-t.toldS < retellS {
		return nil
	}
	t.toldS = nowS
	return t.oldest
}

func closes(role plan.Role) bool { return role == plan.Closed || role == plan.Capped }

// reopened reports whether an instance's draining has been undone. Plans open and close an instance often, so only new work does that.
func reopened(role plan.Role, state *report.Instance) bool {
	return len(state.Started) > 0 && !closes(role)
}
