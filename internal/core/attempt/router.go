package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/keyed"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Hook sees one step of a request: the event, and the actions that it led to. It must not wait, and must not keep the actions.
// It is called under the same rules as the step, so calls for different requests may overlap.
type Hook func(r *Request, nowS float64, e event.Event, actions []action.Action)

// Router is what one router's requests share.
type Router struct {
	*local.Site
	Peers  *peers.Set
	Queues *queue.Set
	Keys   *keyed.Table
	// Hook, if set, sees every step of every request.
	Hook Hook
	// pausing counts, by class, the requests that pause before another search or attach.
	pausing map[string]int
}

// NewRouter returns a router that knows no gate yet.
func NewRouter(settings local.Settings) *Router {
	site := local.New(settings)
	return &Router{Site: site, Peers: peers.New(site), Queues: queue.New(site), Keys: keyed.NewTable(settings.Seed), pausing: map[string]int{}}
}

// SetPlan replaces the plan.
func (rt *Router) SetPlan(held plan.Held) {
	if held.Version() != rt.Plan().Version() {
		rt.Queues.NotePlan()
	}
	rt.Site.SetPlan(held)
}

// Report returns the tally, and starts a new one.
func (rt *Router) Report() report.Router {
	const leasingS = 3.0 // is enough to get a lease for the requests whose wait is about to run out
	tally := rt.Tally
	tally.SilentGates, rt.Tally = uint32(rt.Reach.Silent()), report.Router{}
	if len(rt.Peers.All()) > 0 {
		rt.Queues.WarnExpiring(leasingS)
	}
	tally.Fleet = rt.Peers.Report()
	tally.Waiting = rt.Queues.Report()
	return tally
}
