package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

const large = forecasttest.Large

// rig is an allocator with levers of a test's own. Its estimate never changes: 100 large instances are busy,
// with work that would fill about half of them when packed.
type rig struct {
	*Allocator
	e          *forecast.Estimate
	roles      []plan.Role
	feedLimits []Limit
	capped     plan.SlotSet
}

func newRig(levers ...*lever) *rig {
	e := forecasttest.Site(profiles.Larkspur, 100, 0)
	forecasttest.Start(e, forecasttest.AddFlow(e, forecasttest.Fixed, estimate.Tier(0), 500, 600, 200), 100, 100)
	e.TrafficAgeS = 600
	f := &forecast.Forecaster{}
	r := &rig{e: e, roles: make([]plan.Role, 100)}
	r.Allocator = New(Settings{Prepare: true, Allowances: fleet.DefaultAllowances()}, f, len(e.Pools))
	r.ladder = newLadder(f, levers)
	r.run(1, nil)
	return r
}

func (r *rig) run(seconds int, order *plan.Order) (choice Choice) {
	for range seconds {
		r.e.NowS, r.e.ElapsedS = r.e.NowS+1, 1
		r.capped = r.Cap(r.e, r.feedLimits)
		r.f.Errors = forecast.PastErrors{} // the site does not follow the plans, so it would teach only errors
		r.f.Update(r.e, true, r.Hurried(order))
		choice = r.Step(order, r.roles)
	}
	return choice
}

// shedding is a lever that takes up to a share of all traffic off the site, in four steps.
func shedding(name string, harm int, share float64, traits Traits) *lever {
	return &lever{
		name: name, harm: harm, undoS: 10, Traits: traits,
		weigh: func(*forecast.Estimate) float64 { return 1 },
		next:  func(use float64) float64 { return use + 0.25 },
		tell:  func(float64, *Routing) {},
		pull: func(_ *forecast.Estimate, use float64, a *forecast.Allocation) {
			for id := range a.Moves {
				a.Moves[id].Taken += use * share
			}
		},
	}
}

// levelFor is the least aim that some uses would hold.
func (r *rig) levelFor(uses Uses) float64 {
	return r.ladder.option(uses, nil).worstHeld().Above(forecast.HoldDeviations) + 0.01
}

// ceiling is a command that gives a level. It has no margin, and its deadline has passed.
func (r *rig) ceiling(id string, kw float64) *plan.Order {
	return &plan.Order{CommandID: id, StartS: -60, EndS: 1000, ReleaseS: 60, BaselineKW: kw, Ceiling: true}
}

// under is a limit on the whole site with no margin.
func under(id LimitID, kw float64, may leverSet) Limit {
	return Limit{ID: id, Feed: wholeSite, KW: steady(kw), may: may}
}
