package planner

import (
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// lastWordS is the last moment from which a status still reaches the operator by the deadline.
	lastWordS = forecast.DeadlineS - 0.7
	// wholeShare of a cut counts as holding it.
	wholeShare = 0.97
	// The estimate must clear the promised share by estimateError of the cut. It must by so many of its own
	// standard deviations too, and by fewer to stay in a hold than to announce one, or status would flap.
	estimateError, announceDeviations, stayDeviations = 0.015, 2.5, 1.0
	// While power falls the estimate may run ahead of it, so a cut is announced only when it has been there for confirmS.
	// One that was missing after its deadline must have been back for reconfirmS, in which a meter has usually shown it.
	confirmS, reconfirmS = 0.7, 3.0
	// Once a hold has begun, the cut that can be delivered is that of nearS ahead.
	nearS = 2.0
)

// Shortfall is what one command lacks, and why.
type Shortfall struct {
	CommandID string
	KW        float64
	Reason    string
}

// delivery is how one command stands.
type delivery struct {
	order                                   *plan.Order
	state                                   State
	deliveredKW, deliverableKW, shortfallKW float64
	reason                                  string
	figures                                 Figures
	settling
}

// settling is what one delivery leaves for the command's next, so that its state does not flap.
type settling struct {
	// unconfirmedUntilS is the first moment at which the cut may be called held.
	unconfirmedUntilS float64
	// A cut that was short after its deadline stays so until shortUntilS, unless all of it is back.
	shortUntilS float64
	// One that is back, but not yet confirmed, is not short again before backUntilS.
	backUntilS float64
	// earlierKW has the proven cut at the last two plans.
	earlierKW [2]float64
}

// describeDelivery gives the figures of the command that binds or, if only others are short, of the first of those.
func (p *Planner) describeDelivery(nowS float64, status *Status) {
	var told delivery
	var holding []string
	binding, next := p.binding(nowS), map[string]settling{}
	starting, wakingKW := p.starting(nowS)
	wakingKW += p.returningKW()
	status.DeliveredKWByCommand = map[string]float64{}
	for _, order := range p.order.All() {
		d := p.judge(nowS, order, wakingKW)
		// Work that no report shows may be taking back all that nodes do not hold the site to. With nobody steering, that is not quite the whole cut.
		if p.contact.cutOff || starting > 0 {
			d.deliveredKW = min(d.deliveredKW, max(wholeShare*order.CutKW, 0))
		}
		if d.state == Holding {
			holding = append(holding, order.CommandID)
		}
		next[order.CommandID] = d.settling
		status.DeliveredKWByCommand[order.CommandID] = d.deliveredKW - order.MovedKW
		if order.Ceiling {
			status.CeilingBaselineLacksKW = max(status.CeilingBaselineLacksKW, p.power.BaselineMissedKW(order.CommandID))
		}
		if d.state == Short {
			d.reason = p.lackOfPeers() + d.reason + outOfHand(status.Pools)
		}
		switch {
		case d.state == Short && told.state == Short:
			status.OthersShort = append(status.OthersShort, Shortfall{order.CommandID, d.shortfallKW, d.reason})
		case d.state == Short || order == binding && told.state != Short:
			told = d
		}
	}
	p.holding, p.settling = holding, next
	order := told.order
	status.CommandID, status.State, status.Reason, status.ShortfallKW = order.CommandID, told.state, told.reason, told.shortfallKW
	status.BaselineKW, status.TargetKW = order.BaselineKW-order.MovedKW-order.EarlierFallKW, order.CutKW-order.MovedKW
	status.DeliveredKW, status.DeliverableKW = told.deliveredKW-order.MovedKW, told.deliverableKW-order.MovedKW
	status.Figures, status.BaselineBorneOut = told.figures, p.power.BorneOut(order.CommandID)
}

// Delivered returns the proven cut of any command in force, and what it lacks. It reports false if the figures were made
// without that command.
func (s *Status) Delivered(id string) (kw float64, lacks Shortfall, known bool) {
	if id == s.CommandID && id != "" {
		if s.State == Short {
			lacks = Shortfall{id, s.ShortfallKW, s.Reason}
		}
		return s.DeliveredKW, lacks, true
	}
	if at := slices.IndexFunc(s.OthersShort, func(other Shortfall) bool { return other.CommandID == id }); at >= 0 {
		lacks = s.OthersShort[at]
	}
	kw, known = s.DeliveredKWByCommand[id]
	return kw, lacks, known
}

// binding is the command that allows least power. The record chose by the frozen baselines, which the meter may have corrected since.
func (p *Planner) binding(nowS float64) *plan.Order {
	allowsKW := func(order *plan.Order) float64 { return order.BaselineKW - allocate.AskedKW(nowS, order) }
	binding := p.order
	for _, other := range p.order.Others {
		if nowS < p.order.EndS && other.EarlierFallKW < binding.EarlierFallKW && allowsKW(other) < allowsKW(binding) {
			binding = other
		}
	}
	return binding
}

// judge says how a command stands by its own baseline and deadline. It is short if the cut is forecast to miss
// 90% at 10 s, or 97% at 30 s. Once either time has passed, the present cut is held to its share.
func (p *Planner) judge(nowS float64, order *plan.Order, wakingKW float64) delivery {
	cut := p.cutOf(order)
	d := delivery{order: order, deliveredKW: cut.ProvenKW - wakingKW, figures: p.figuresOf(nowS, order, &cut)}
	if nowS >= order.EndS {
		d.state, d.deliverableKW = Releasing, d.deliveredKW
		return d
	}
	if leftS := order.DueS - nowS; leftS > 0 && order.DueS > order.StartS {
		d.state = Shedding
		d.deliverableKW = min(max(p.withRestsKW(order.BaselineKW, leftS+forecast.HeldFromS), d.deliveredKW), order.CutKW)
		return d
	}
	// Each step of a ramp has the same time to arrive as a whole cut has.
	dueKW := func(aheadS float64) float64 {
		return allocate.AskedKW(max(nowS+aheadS-forecast.DeadlineS, order.StartS), order)
	}
	sinceS, noiseKW := nowS-order.DeadlineFromS(), p.allocator.NoiseKW()

	toHoldS := max(forecast.HeldFromS-sinceS, nearS)
	hold := p.prospectOf(order, &cut, toHoldS, p.allocator.LastingTargetKW(nowS+toHoldS, order))
	d.deliverableKW = hold.likelyKW(order.CutKW)
	heldKW := d.deliverableKW
	if sinceS >= forecast.HeldFromS {
		heldKW = min(heldKW, d.deliveredKW)
		if d.deliveredKW >= dueKW(toHoldS) { // so near a forecast knows little more, and its bias can last
			heldKW = d.deliveredKW
		}
	}
	wholeKW := dueKW(toHoldS) - max((1-wholeShare)*math.Abs(dueKW(toHoldS)), noiseKW)

	d.settling = p.settling[order.CommandID]
	d.unconfirmedUntilS = max(d.unconfirmedUntilS, order.StartS+confirmS)
	if d.deliveredKW < p.promisedKW(order, order.CutKW) {
		d.unconfirmedUntilS = nowS + confirmS
		if sinceS > forecast.DeadlineS {
			d.unconfirmedUntilS = nowS + reconfirmS
		}
	}
	surgeKW := p.surgeKW()
	if d.deliveredKW-surgeKW < p.promisedKW(order, order.CutKW) && !slices.Contains(p.holding, order.CommandID) {
		d.unconfirmedUntilS = max(d.unconfirmedUntilS, nowS+confirmS)
	}
	reachedKW, exposedKW := p.reachedKW(order, nowS, d.deliveredKW)
	switch {
	case heldKW < wholeKW:
		d.state, d.shortfallKW = Short, dueKW(toHoldS)-heldKW
	case reachedKW-exposedKW < p.promisedKW(order, dueKW(0)):
		d.state, d.shortfallKW = Short, dueKW(0)-reachedKW+exposedKW
	}
	lacksKW := max(dueKW(toHoldS)-heldKW, dueKW(0)-d.deliveredKW)
	if lacksKW <= 0 && nowS < max(d.shortUntilS, min(d.backUntilS, d.unconfirmedUntilS)) {
		d.shortUntilS, d.backUntilS = 0, nowS+confirmS
	}
	switch {
	case d.state == Short && nowS < d.backUntilS:
		d.state, d.shortfallKW = Shedding, 0
	case d.state == Short:
		if sinceS > forecast.DeadlineS {
			d.shortUntilS = nowS + reconfirmS
		}
	case nowS < d.shortUntilS && lacksKW > 0:
		d.state, d.shortfallKW = Short, lacksKW
	case nowS < d.unconfirmedUntilS:
		d.state = Shedding
	default:
		d.state = Holding
		if d.figures.Evidence = p.evidence(order, &cut); d.figures.Evidence == "" {
			d.state = Shedding
		}
	}
	earlierKW := d.earlierKW
	d.earlierKW = [2]float64{d.deliveredKW, earlierKW[0]}
	if d.state != Short {
		return d
	}
	if p.awaitsClients() { // a lost peer's answers are all read again at once, and the model may end that a plan or two early
		d.deliveredKW = min(d.deliveredKW, earlierKW[0], earlierKW[1])
	}
	d.reason = p.whyShort(order, dueKW(0), exposedKW)
	if sinceS < forecast.HeldFromS {
		d.deliveredKW = atMostKW(p.presentCut(&cut, d.deliveredKW))
		d.deliverableKW = min(d.deliverableKW, p.surelyKW(hold.deepest, &cut, d.deliveredKW))
		d.deliveredKW -= surgeKW * (1 - numeric.Fade(plan.PeriodS, model.PowerLagS)) // that much can come before the next plan
		d.shortfallKW = max(d.shortfallKW, dueKW(toHoldS)-d.deliverableKW)
	}
	return d
}

// cutOf takes an order that has been put in the terms of the estimate.
func (p *Planner) cutOf(order *plan.Order) metering.Cut {
	return p.power.Cut(order.CommandID, order.BaselineKW-order.EarlierFallKW)
}

// promisedKW is the least that counts as a cut's promised share. A ceiling above the baseline asks only to be kept.
func (p *Planner) promisedKW(order *plan.Order, cutKW float64) float64 {
	deviations := announceDeviations
	if slices.Contains(p.holding, order.CommandID) {
		deviations = stayDeviations
	}
	marginKW := max(estimateError*cutKW, deviations*max(p.cutOf(order).ProvenErrorKW, p.power.MissKW()))
	return min(forecast.DeadlineShare*cutKW+marginKW, wholeShare*cutKW, cutKW)
}

// followed reports whether nodes act on the command. Those that had it when they were last heard follow its schedule.
func (p *Planner) followed(order *plan.Order) bool {
	return p.latest.Obeyed || p.contact.cutOff && p.contact.lastS > order.StartS+plan.OverdueS && p.obeyed(p.contact.lastS)
}

// reachedKW is the cut to judge the deadline by, and exposedKW what a fault that has just begun may yet take from it.
func (p *Planner) reachedKW(order *plan.Order, nowS, deliveredKW float64) (reachedKW, exposedKW float64) {
	sinceS := nowS - order.DeadlineFromS()
	askedS := sinceS + p.contact.waitedS(order)
	if forecast.DeadlineS/2 <= askedS && sinceS <= forecast.DeadlineS {
		exposedKW = p.exposedKW(nowS) + p.surgeKW()
	}
	switch {
	case sinceS > forecast.DeadlineS:
		return deliveredKW, 0
	case askedS >= lastWordS: // chance can still act after the last word
		return deliveredKW - min(p.allocator.NoiseKW(), math.Abs(order.CutKW)), exposedKW
	default:
		return max(min(p.cutAhead(order, forecast.DeadlineS-askedS).Above(1), order.CutKW), deliveredKW), exposedKW
	}
}

func (p *Planner) whyShort(order *plan.Order, dueKW, exposedKW float64) string {
	switch {
	case !p.followed(order):
		return "plans are not reaching most gates"
	case p.whyRestsLack(order, dueKW) != "":
		return p.whyRestsLack(order, dueKW)
	case p.idle() && !order.Ceiling:
		return "no instance is busy, so there is no power left to cut"
	case p.idleOver(levelKW(order)) != "":
		return p.idleOver(levelKW(order))
	case exposedKW > 0 && p.surgeKW() > 0:
		return fmt.Sprintf("another site has just fallen silent, and its answers may add %.0f kW here for a few seconds", exposedKW)
	case p.cutAhead(order, plan.NoticeS).Mean < dueKW:
		return "the traffic needs more power than the command leaves, with work packed as tightly as latency targets allow"
	case exposedKW > 0:
		return fmt.Sprintf("machines have just lost touch with the controllers, which may add %.0f kW for a few seconds", exposedKW)
	case p.awaitsCooling(order, dueKW):
		return "cooling has yet to follow the fall in work; the cut deepens over minutes as it does"
	default:
		return "running answers have not finished yet; the cut deepens as they do"
	}
}

// awaitsCooling reports whether all the answers that are still to drain would give less than half of what a cut lacks.
func (p *Planner) awaitsCooling(order *plan.Order, dueKW float64) bool {
	cooledKW := []float64{0, 0}
	p.power.AddCooling([]float64{0, plan.NoticeS}, cooledKW)
	nowKW := p.cutAhead(order, 0).Mean
	drainingKW := (p.cutAhead(order, plan.NoticeS).Mean - nowKW + cooledKW[1]) / p.power.SettledGain()
	return cooledKW[1] < 0 && max(drainingKW, 0) < (dueKW-nowKW)/2
}

func (p *Planner) idle() bool {
	return !slices.ContainsFunc(p.pools, func(pool *pool) bool { return pool.Busy > 0 })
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
