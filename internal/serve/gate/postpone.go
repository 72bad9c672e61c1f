package gate

import (
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// An engine's proofs are a burst of requests, which would spoil a cut if many engines started in it. So in a cut they wait until
// the plan opens the instance or a router asks it. It then turns requests to others for the moment that they take.

// postponement is the state of that wait. The instance's mutex guards it.
type postponement struct {
	// on is set from when proofs are put off until a probe has waited for them. asked is set once a request has come meanwhile.
	on, asked bool
}

// postponesProofs decides for a probe. Routers never ask for an adapter that is not offered, so its proof cannot wait for them.
func (in *instance) postponesProofs(adapters []string) bool {
	view, nowS := in.gate.feed.View(), in.gate.Clock.NowS()
	role := view.Held.Role(nowS, view.Seat.Numbering, view.Seat.FirstSlot+plan.Slot(in.index))
	unstarted := in.proved.Load().pending() && in.prover.result == nil && len(adapters) == 0
	in.mu.Lock()
	defer in.mu.Unlock()
	unneeded := !in.state.Up() || role == plan.Out || role == plan.Barred || role == plan.Closed || role == plan.Capped
	postpones := view.Held.CommandID(nowS) != "" && unstarted && unneeded && !in.postponed.asked && (in.postponed.on || !in.state.Up())
	in.postponed.on = in.postponed.on || postpones
	return postpones
}

// awaitsProofs starts proofs that were put off, and reports whether a request had better go elsewhere meanwhile. The caller holds mu.
func (in *instance) awaitsProofs(propose *wire.Proposal) bool {
	if in.postponed.on && !in.postponed.asked {
		in.postponed.asked = true
		in.state.ProbeSoon()
	}
	return in.postponed.on && !propose.LastResort
}
