package rival

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// openDoor is Ebbgate's account with every limit out of reach: it keeps the books and admits anything.
type openDoor struct{ *admit.Account }

const outOfReach = 1e9

func openDoorFor(in plan.Instance) openDoor {
	in.Profile.MaxRunning, in.Profile.KVTokens = outOfReach, outOfReach
	lax := fleet.DefaultClasses()
	for id := range lax {
		lax[id].Target = fleet.Target{FirstS: outOfReach, PerTokenMs: outOfReach, MaxGapS: outOfReach}
	}
	return openDoor{admit.New(in.Profile, in.Pool, lax)}
}

func newOpenDoor(in plan.Instance, _ fleet.Classes) virtual.Account { return openDoorFor(in) }

func (l openDoor) Propose(nowS float64, proposal admit.Proposal, held plan.Held, seat plan.Seat, index int) (*admit.Ticket, fleet.Refusal) {
	proposal.FirstLeftS = outOfReach
	return l.Account.Propose(nowS, proposal, held, seat, index)
}

// fixedCount admits while an instance has fewer than countLimit requests.
type fixedCount struct{ openDoor }

func newFixedCount(in plan.Instance, _ fleet.Classes) virtual.Account {
	return fixedCount{openDoorFor(in)}
}

func (l fixedCount) Propose(
	nowS float64, proposal admit.Proposal, held plan.Held, seat plan.Seat, index int,
) (*admit.Ticket, fleet.Refusal) {
	if l.Len() >= countLimit {
		return nil, fleet.RefusedBatch
	}
	return l.openDoor.Propose(nowS, proposal, held, seat, index)
}

func (l fixedCount) Load() plan.Load {
	return plan.Load(min(l.Len(), countLimit) * int(plan.FullLoad) / countLimit)
}

func (l fixedCount) ReportInto(nowS float64, state *report.Instance) {
	l.openDoor.ReportInto(nowS, state)
	state.Load = l.Load()
}
