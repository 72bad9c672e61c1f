package planner

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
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
	State      State   `json:"state"`
	CommandID  string  `json:"command_id"`
	PowerKW    float64 `json:"power_kw"`
	BaselineKW float64 `json:"baseline_kw"`
	// TargetKW is the cut asked.
	TargetKW    float64 `json:"target_kw"`
	DeliveredKW float64 `json:"delivered_kw"`
	// DeliverableKW is the cut forecast for 30 s after the command, and from then on a few seconds ahead.
	DeliverableKW float64 `json:"deliverable_kw"`
	ShortfallKW   float64 `json:"shortfall_kw"`
	Reason        string  `json:"reason"`
	// AvailableKW is the firm cut on offer if called now.
	AvailableKW float64 `json:"available_kw"`
	// AvailableWithNoticeKW is the firm cut for a command that is recorded plan.NoticeS before its start.
	AvailableWithNoticeKW float64 `json:"available_with_notice_kw"`
	FlexShare             float64 `json:"flex_share"`
	// CommitmentKW is the site's setting, or 0. ReadinessKW is the power kept on only so that there is something to cut.
	CommitmentKW float64 `json:"commitment_kw"`
	ReadinessKW  float64 `json:"readiness_kw"`
	// Silent and OldPlan name gates and routers.
	Silent   []string        `json:"silent"`
	OldPlan  []string        `json:"old_plan"`
	Pools    []PoolStatus    `json:"pools"`
	Forecast []ForecastPoint `json:"forecast"`
	Service  Service         `json:"service"`
	// Activity has one entry a slot.
	Activity []Activity `json:"-"`
}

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
	// Shared counts instances that also take work from outside Ebbgate, which the offer leaves out.
	Shared   int  `json:"shared"`
	Prepared bool `json:"prepared"`
}

func (p *Planner) status(nowS float64, order *plan.Order, moved moves) Status {
	status := Status{
		State:        Normal,
		Status:       p.power.Status(),
		PowerKW:      p.power.PowerKW(),
		BaselineKW:   p.outlook.baselineKW,
		AvailableKW:  p.outlook.availableKW,
		FlexShare:    moved.most(),
		CommitmentKW: p.settings.CommitmentKW,
		ReadinessKW:  p.readiness.kw,
		Service:      p.service.summary(p.settings.Classes),
	}
	p.describeFleet(nowS, &status)
	p.describeNodes(nowS, &status)
	status.AvailableWithNoticeKW = p.withNoticeKW()
	for _, inS := range horizonsS[:slices.Index(horizonsS[:], heldForS)+1] {
		kw := p.outlook.deepest.at(inS + p.outlook.ageS)
		if order != nil {
			kw = max(kw, p.targetKW(nowS+inS, order))
		}
		status.Forecast = append(status.Forecast, ForecastPoint{InS: inS, KW: kw})
	}
	if order != nil {
		p.describeDelivery(nowS, order, &status)
	}
	return status
}

const (
	// From warnS, a cut that is forecast to miss its deadline is short. From lastWarnS one that has
	// not reached 90% is short whatever the forecast, which leaves time for the report to arrive.
	warnS, lastWarnS = deadlineS / 2, deadlineS - 0.7
	// wholeShare of a cut counts as holding it.
	wholeShare = 0.97
	// estimateError is how far the estimate must clear 90% before it claims to have.
	estimateError = 0.015
)

func (p *Planner) describeDelivery(nowS float64, order *plan.Order, status *Status) {
	status.CommandID, status.TargetKW = order.CommandID, order.CutKW
	status.DeliveredKW = order.BaselineKW - p.power.NowKW()
	if nowS >= order.EndS {
		status.State, status.DeliverableKW = Releasing, status.DeliveredKW
		return
	}
	if leftS := order.DueS - nowS; leftS > 0 && order.DueS > order.StartS {
		status.State, status.DeliverableKW = Shedding, min(max(p.inPlaceKW(leftS+heldFromS), status.DeliveredKW), order.CutKW)
		return
	}
	sinceS := nowS - max(order.StartS, order.DueS)
	inS := max(heldFromS-sinceS, 2)
	deepestKW := order.BaselineKW - p.outlook.deepest.at(inS+p.outlook.ageS)
	if sinceS < heldFromS { // a promise errs low, by the doubt in which instances will have emptied
		deepestKW -= p.outlook.doubtKW
	}
	// Nodes that had the command when they were last heard follow its schedule.
	obeyed := p.obeyed(nowS) || p.contact.cutOff && p.contact.lastS > order.StartS+plan.OverdueS && p.obeyed(p.contact.lastS)
	if !obeyed {
		deepestKW = 0
	}
	aimKW := order.BaselineKW - p.targetKW(nowS+inS, order)
	status.DeliverableKW = min(max(deepestKW, status.DeliveredKW, 0), max(aimKW, order.CutKW))

	noiseKW := p.noiseKW()
	below := func(kw, ofKW, share float64) bool { return kw < ofKW-max((1-share)*math.Abs(ofKW), noiseKW) }
	// Each step of a ramp has the same time to arrive as a whole cut has.
	dueKW := func(atS float64) float64 { return askedKW(max(atS-deadlineS, order.StartS), order) }
	nowDueKW, aheadDueKW := dueKW(nowS), dueKW(nowS+inS)
	misses := func(kw float64) bool {
		return kw < nowDueKW-(1-deadlineShare-estimateError)*math.Abs(nowDueKW) && below(kw, nowDueKW, 1)
	}
	askedForS := sinceS + p.contact.waitedS(order)
	lastWarnKW := order.BaselineKW - p.outlook.deepest.at(lastWarnS-askedForS+p.outlook.ageS)
	late := misses(status.DeliveredKW) && (askedForS >= lastWarnS || askedForS >= warnS && misses(lastWarnKW))
	// Chance, or a fault just before the deadline, can act after the last status that arrives in time.
	exposedKW, atRiskKW := 0.0, math.Inf(1)
	if warnS <= askedForS && sinceS <= deadlineS {
		if exposedKW = p.exposedKW(nowS); askedForS >= lastWarnS {
			atRiskKW = status.DeliveredKW - exposedKW - noiseKW/2
		} else if exposedKW > 0 {
			atRiskKW = max(status.DeliveredKW, min(lastWarnKW, order.CutKW)) - exposedKW
		}
	}
	// Noise excuses a dip, but not one that lasts, or that a new leader finds.
	if sinceS < deadlineS || status.DeliveredKW >= (deadlineShare+2*estimateError)*nowDueKW {
		p.reachedAtS = nowS
	}
	sagging := nowDueKW > 0 && (p.reachedAtS == 0 || nowS-p.reachedAtS > warnS)
	switch {
	case below(status.DeliverableKW, aheadDueKW, wholeShare):
		status.State, status.ShortfallKW = Short, aheadDueKW-status.DeliverableKW
	case late, sagging, sinceS >= heldFromS && below(status.DeliveredKW, nowDueKW, wholeShare):
		status.State, status.ShortfallKW = Short, nowDueKW-status.DeliveredKW
	case misses(atRiskKW):
		status.State, status.ShortfallKW = Short, nowDueKW-atRiskKW
	case status.DeliveredKW < min((deadlineShare+estimateError)*order.CutKW, order.CutKW):
		status.State = Shedding
	default:
		status.State = Holding
	}
	if status.State != Short {
		return
	}
	switch {
	case !obeyed:
		status.Reason = "plans are not reaching most gates"
	case !slices.ContainsFunc(p.pools, func(pool *pool) bool { return pool.busy > 0 }):
		status.Reason = "no instance is busy, so there is no power left to cut"
	case below(order.BaselineKW-p.settledKW(p.fewestAt(settledS, p.outlook.moves)), nowDueKW, 1):
		status.Reason = "the traffic needs more power than the command leaves, with work packed as tightly as latency targets allow"
	case exposedKW > 0 && misses(atRiskKW):
		status.Reason = fmt.Sprintf("machines have just lost touch with the controllers, which may add %.0f kW for a few seconds", exposedKW)
	default:
		status.Reason = "running answers have not finished yet; the cut deepens as they do"
	}
	status.Reason += outOfHand(status.Pools)
}

// outOfHand names the instances whose power Ebbgate cannot lower.
func outOfHand(pools []PoolStatus) string {
	silent, shared := 0, 0
	for _, pool := range pools {
		silent, shared = silent+pool.Silent, shared+pool.Shared
	}
	text := ""
	if silent > 0 {
		text += fmt.Sprintf("; %d instances are silent and may still be drawing power", silent)
	}
	if shared > 0 {
		text += fmt.Sprintf("; %d instances also take work from outside Ebbgate", shared)
	}
	return text
}

func (p *Planner) describeFleet(nowS float64, status *Status) {
	status.Activity = make([]Activity, p.roster.SlotCount)
	for _, pool := range p.pools {
		var counts [Cordoned + 1]int
		for _, i := range pool.instances {
			status.Activity[i.slot] = i.activity(nowS)
			counts[status.Activity[i.slot]]++
		}
		if pool.name == unlisted && len(pool.instances) == 0 {
			continue
		}
		status.Pools = append(status.Pools, PoolStatus{
			Pool: pool.name, Open: counts[Open], Draining: counts[Draining], Idle: counts[Idle], Silent: counts[Silent],
			Down: counts[Down], Cordoned: counts[Cordoned], Shared: pool.shared, Prepared: pool.Lanes.Prepared,
		})
	}
}

func (i *instance) activity(nowS float64) Activity {
	switch {
	case i.machine.silent(nowS):
		return Silent
	case i.role == plan.Out:
		return Down
	case i.role != plan.Closed && i.role != plan.Barred:
		return Open
	case i.running() > 0:
		return Draining
	case i.role == plan.Barred:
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
	for _, m := range p.machines {
		describe(m.name, m.silent(nowS), m.version)
	}
	for name, r := range p.routers {
		describe(name, nowS-r.heardAtS > silentS, r.version)
	}
	slices.Sort(status.Silent)
	slices.Sort(status.OldPlan)
}
