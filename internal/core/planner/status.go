package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// State is where the site is in a command's life.
type State string

// The states.
const (
	Normal    State = "normal"
	Shedding  State = "shedding"
	Holding   State = "holding"
	Short     State = "short"
	Releasing State = "releasing"
)

// Status is the planner's account of the site. Its power figures are the
// model's, trimmed by the meter, and so a few seconds ahead of the meter itself.
type Status struct {
	metering.Status
	Outlook
	Limits
	Figures
	State      State   `json:"state"`
	CommandID  string  `json:"command_id"`
	PowerKW    float64 `json:"power_kw"`
	BaselineKW float64 `json:"baseline_kw"`
	// Slack is set while the only commands are ceilings that hold nothing back. The site then runs as with none.
	Slack bool `json:"slack"`
	// HeldBackS is how long commands have kept the site under what it would draw, or 0 if they do not now.
	HeldBackS float64 `json:"-"`
	// UncutKW is what the site would draw with no command, or 0 while none holds it back.
	UncutKW float64 `json:"-"`
	// CeilingBaselineLacksKW is how much too low the meter has shown a ceiling's baseline from the model to be.
	CeilingBaselineLacksKW float64 `json:"-"`
	// UncountedKW is how much more than PowerKW a cut that kept the baseline in force would take the site to draw.
	UncountedKW float64 `json:"-"`
	// OfferBaselineKW is what the offer counts from. Under a standing ceiling it follows the site, while BaselineKW stays frozen.
	OfferBaselineKW float64 `json:"offer_baseline_kw"`
	// BaselineBorneOut is set once the meter has borne out CommandID's given baseline, which the model had disputed.
	BaselineBorneOut bool `json:"baseline_borne_out,omitempty"`
	// OthersShort has the commands that are short besides CommandID.
	OthersShort []Shortfall `json:"-"`
	// TargetKW is the cut asked.
	TargetKW    float64 `json:"target_kw"`
	DeliveredKW float64 `json:"delivered_kw"`
	// DeliveredKWByCommand has DeliveredKW for every command in force, by its id.
	DeliveredKWByCommand map[string]float64 `json:"delivered_kw_by_command,omitempty"`
	// DeliverableKW is the cut forecast for 30 s after the command, and from then on a few seconds ahead.
	DeliverableKW float64 `json:"deliverable_kw"`
	ShortfallKW   float64 `json:"shortfall_kw"`
	Reason        string  `json:"reason"`
	// AvailableKW is the firm cut on offer if called now.
	AvailableKW float64 `json:"available_kw"`
	// AvailableWithNoticeKW is the firm cut for a command that is recorded plan.NoticeS before its start.
	AvailableWithNoticeKW float64 `json:"available_with_notice_kw"`
	// AvailableAfterRackLossKW is the cut that would be firm even if the rack with most of its work were lost.
	AvailableAfterRackLossKW float64 `json:"available_after_rack_loss_kw"`
	// OutOfTouch is set while a new command might not reach the gates. The three figures above are then no offer.
	OutOfTouch bool `json:"-"`
	// FlexShare is the share of flexible requests that go to a pool other than their first, in a command or ahead of one.
	FlexShare float64 `json:"flex_share"`
	// CommitmentKW is the site's setting, or 0. ReadinessKW is the power kept on only so that there is something to cut.
	CommitmentKW float64 `json:"commitment_kw"`
	ReadinessKW  float64 `json:"readiness_kw"`
	// Silent and OldPlan name gates and routers.
	Silent   []string        `json:"silent"`
	OldPlan  []string        `json:"old_plan"`
	Pools    []PoolStatus    `json:"pools"`
	Forecast []ForecastPoint `json:"forecast"`
	Service  Service         `json:"service"`
	Backlog  Backlog         `json:"backlog"`
	Rest     *rest.Status    `json:"rest,omitempty"`
	// RestingGates counts the gates that are silent because their machines rest.
	RestingGates int `json:"-"`
	// Canaries has the revisions that have weights.
	Canaries []RevisionStatus `json:"canaries,omitempty"`
	// Activity has one entry a slot.
	Activity []Activity `json:"-"`
}

// Uncut reports whether the site runs as it would with no command.
func (s *Status) Uncut() bool { return s.State == Normal || s.Slack }

// NextBaselineKW is the baseline that a cut would get if it were called now.
func (s *Status) NextBaselineKW() float64 { return cmp.Or(s.OfferBaselineKW, s.BaselineKW) }

// ForecastPoint is facility power some time ahead: under the command in force, or else under the deepest cut.
type ForecastPoint struct {
	InS float64 `json:"in_s"`
	KW  float64 `json:"kw"`
}

// Activity is what an instance is doing, in the operator's terms.
type Activity uint8

// The activities. The zero value is a slot with no instance.
const (
	Vacated Activity = iota
	Idle
	Open
	Draining
	Silent
	Down
	Cordoned
	Resting
)

// PoolStatus counts one pool's instances by activity.
type PoolStatus struct {
	Pool     fleet.Pool `json:"pool"`
	Open     int        `json:"open"`
	Draining int        `json:"draining"`
	Idle     int        `json:"idle"`
	Silent   int        `json:"silent"`
	Down     int        `json:"down"`
	Cordoned int        `json:"cordoned"`
	// Resting counts those on machines that have been closed to rest, are off, or are not yet back.
	Resting int `json:"resting"`
	// Shared counts instances that also take work from outside Ebbgate, which the offer leaves out.
	Shared   int  `json:"shared"`
	Prepared bool `json:"prepared"`
	// DeclinesPerAdmission is how many proposals its gates have lately had no room for, for each request that they began.
	// WakesPerS is how often a request has gone to an instance that was closed and empty.
	DeclinesPerAdmission float64 `json:"declines_per_admission"`
	WakesPerS            float64 `json:"wakes_per_s"`
	// Groups counts the instances that are data-parallel groups, and Ranks all of their ranks.
	Groups int `json:"groups,omitempty"`
	Ranks  int `json:"ranks,omitempty"`
}

func (p *Planner) status(nowS float64, choice *allocate.Choice) Status {
	status := Status{
		State:                    Normal,
		Status:                   p.power.Status(),
		Outlook:                  p.outlook,
		PowerKW:                  p.power.PowerKW(),
		BaselineKW:               p.offer.baselineKW,
		OfferBaselineKW:          p.offer.baselineKW,
		Slack:                    p.order != nil && p.allocator.Hold.Free,
		HeldBackS:                nowS - p.allocator.Hold.FreeAtS,
		AvailableKW:              p.offer.availableKW,
		AvailableWithNoticeKW:    p.withNoticeKW(),
		AvailableAfterRackLossKW: p.offer.afterRackLossKW,
		OutOfTouch:               !p.inReach(nowS),
		FlexShare:                choice.Routing.LaterPool,
		ReadinessKW:              p.allocator.Readiness.KW,
		Service:                  p.service.summary(p.classes),
	}
	status.Backlog = p.backlog
	status.Backlog.HeldShare = choice.Routing.Held
	status.CommitmentKW = *cmp.Or(p.allocator.ReadyForKW, new(0.0))
	if !p.allocator.Hold.Free {
		status.UncutKW = p.allocator.UncutKW()
	}
	status.Rest, status.RestingGates = p.restState, len(p.machines)-len(p.serving)
	status.Canaries = p.describeRevisions()
	p.describeFleet(choice, &status)
	p.describeNodes(nowS, &status)
	deepest := p.allocator.Deepest()
	for _, inS := range forecast.HorizonsS[:forecast.HorizonAt(forecast.HeldForS)+1] {
		kw := deepest.At(inS + p.forecaster.AgeS).Mean
		if !p.allocator.Hold.Free {
			kw = max(kw, p.allocator.TargetKW(nowS+inS))
		}
		status.Forecast = append(status.Forecast, ForecastPoint{InS: inS, KW: kw})
	}
	if p.order != nil {
		p.describeDelivery(nowS, &status)
	}
	return status
}

func (p *Planner) describeFleet(choice *allocate.Choice, status *Status) {
	status.Activity = make([]Activity, p.roster.SlotCount)
	for _, pool := range p.pools {
		own := pool.all
		if pool.name == unlisted {
			if own = slices.DeleteFunc(slices.Clone(own), func(i *instance) bool { return i.serves != nil }); len(own) == 0 {
				continue
			}
		}
		described := status.describePool(pool.name, own)
		described.Shared, described.Prepared = pool.shared, choice.Pools[pool.ID].Steered()
		pool.searches.describe(&described)
		status.Pools = append(status.Pools, described)
		if len(pool.workers.all) > 0 {
			status.Pools = append(status.Pools, status.describePool(pool.name.Workers(), pool.workers.all))
		}
	}
}

// describePool counts some instances, and notes the activity of each.
func (s *Status) describePool(name fleet.Pool, instances []*instance) PoolStatus {
	var counts [Resting + 1]int
	for _, i := range instances {
		s.Activity[i.Slot] = i.activity()
		counts[s.Activity[i.Slot]]++
	}
	groups, ranks := countGroups(instances)
	return PoolStatus{
		Pool: name, Open: counts[Open], Draining: counts[Draining], Idle: counts[Idle], Silent: counts[Silent],
		Down: counts[Down], Cordoned: counts[Cordoned], Resting: counts[Resting], Groups: groups, Ranks: ranks,
	}
}

func (i *instance) activity() Activity {
	switch {
	case i.resting && i.Running() > 0 && !i.silent:
		return Draining
	case i.away() || i.resting && !i.silent:
		return Resting
	case i.silent:
		return Silent
	case i.Role == plan.Out:
		return Down
	case i.Role != plan.Closed && i.Role != plan.Capped && i.Role != plan.Barred:
		return Open
	case i.Running() > 0:
		return Draining
	case i.Role == plan.Barred:
		return Cordoned
	default:
		return Idle
	}
}

// forgetRouterS is how long a router that stopped reporting is listed as silent.
const forgetRouterS = 900

func (p *Planner) describeNodes(nowS float64, status *Status) {
	maps.DeleteFunc(p.routers, func(_ string, r *routerState) bool { return nowS-r.heardAtS > forgetRouterS })
	var newest plan.Version
	for _, m := range p.machines {
		if m.version.Compare(newest) > 0 {
			newest = m.version
		}
	}
	status.Silent, status.OldPlan = []string{}, []string{}
	describe := func(name string, silent bool, version plan.Version) {
		if silent {
			status.Silent = append(status.Silent, name)
		} else if version.Lags(newest, plan.StaleS/plan.PeriodS) {
			status.OldPlan = append(status.OldPlan, name)
		}
	}
	for _, m := range p.serving {
		describe(m.name, m.silent(nowS), m.version)
	}
	for name, r := range p.routers {
		describe(name, nowS-r.heardAtS > silentS, r.version)
	}
	slices.Sort(status.Silent)
	slices.Sort(status.OldPlan)
}
