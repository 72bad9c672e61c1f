package planner

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// offer is what could be cut if a command came now.
type offer struct {
	madeAtS                 float64
	baselineKW, availableKW float64
	afterRackLossKW         float64
	// lastingKW is what has been firm for the last few seconds.
	lastingKW float64
}

// follow shows a fall at once, but a rise has to last.
func (o *offer) follow(nowS, firmKW float64) {
	const riseS = 3
	if o.madeAtS == 0 || firmKW < wholeShare*o.lastingKW {
		o.lastingKW = firmKW
	}
	numeric.Approach(&o.lastingKW, firmKW, nowS-o.madeAtS, riseS)
	o.availableKW, o.madeAtS = min(o.lastingKW, firmKW), nowS
}

// trustedShare is how much of a forecast cut may be offered. New kinds of request are placed and forecast by other kinds' past,
// and then by their own shortest answers, which costs up to youngLoss of a cut.
func (p *Planner) trustedShare() float64 {
	const youngLoss = 0.25
	return 1 - youngLoss*max(p.traffic.YoungShare-p.traffic.UsualYoungShare, 0)
}

func (p *Planner) renewOffer(nowS float64) {
	o := &p.offer
	if p.order != nil {
		o.baselineKW = cmp.Or(p.order.NextBaselineKW, p.order.BaselineKW)
	} else {
		o.baselineKW, _ = p.BaselineKW(nowS, plan.DefaultBaselineS)
	}
	firmKW := p.allocator.FirmKW(o.baselineKW-p.unofferedKW(), forecast.DeadlineS)
	o.follow(nowS, firmKW*p.trustedShare())
	o.afterRackLossKW = min(p.allocator.AfterRackLossKW(o.baselineKW), o.availableKW)
}

// offerOn is the offer if only a shallower curve than the deepest could be followed.
func (p *Planner) offerOn(curve *forecast.Curve) float64 {
	return min(curve.FirmKW(p.offer.baselineKW-p.sharedKW(), forecast.DeadlineS, 0), p.offer.availableKW)
}

// unofferedKW is a fall from the baseline that the forecast includes, and a cut would not.
func (p *Planner) unofferedKW() float64 {
	return p.sharedKW() + p.power.UnidentifiedFallKW() + p.power.UnprovableKW()
}

// inPlaceKW is the largest cut that would be whole some time after shedding began now.
func (p *Planner) inPlaceKW(baselineKW, afterS float64) float64 {
	if !p.latest.Learned {
		return 0
	}
	return p.allocator.Deepest().WholeKW(baselineKW-p.unofferedKW(), afterS)
}

// withRestsKW is inPlaceKW if machines rest too, which no firm figure counts on.
func (p *Planner) withRestsKW(baselineKW, afterS float64) float64 {
	if !p.latest.Learned {
		return 0
	}
	return p.allocator.DeepestInTime().WholeKW(baselineKW-p.unofferedKW(), afterS)
}

// withNoticeKW is the firm cut for a command that is recorded at least plan.NoticeS before its start.
// Guests are turned away before such a command's baseline is measured.
func (p *Planner) withNoticeKW() float64 { return max(p.beginningNowKW()-p.peers.GuestsKW, 0) }

// beginningNowKW is the firm cut that shedding would reach in plan.NoticeS, from the present baseline.
func (p *Planner) beginningNowKW() float64 {
	return max(p.inPlaceKW(p.offer.baselineKW, plan.NoticeS), p.offer.availableKW)
}

// leadS is how long before its start a cut must begin so as to be whole then, or nil if no notice is enough.
func (p *Planner) leadS(cutKW float64) *float64 {
	if cutKW > p.beginningNowKW() {
		if cutKW > p.withRestsKW(p.offer.baselineKW, plan.NoticeS) {
			return nil
		}
		return new(float64(plan.NoticeS)) // only as many machines rest as meet the cut once cooling has followed
	}
	inPlaceKW := func(afterS int) float64 { return p.inPlaceKW(p.offer.baselineKW, float64(afterS)) }
	cutKW = min(cutKW, inPlaceKW(plan.NoticeS))
	return new(float64(1 + numeric.Most(-1, plan.NoticeS, func(afterS int) bool { return inPlaceKW(afterS) < cutKW })))
}

// FallS is how long power is expected to take over a share of all the fall that notice could bring, or nil before traffic is known.
// It uses the forecast's mean, since on a small site the margin for noise can be more than the whole fall.
func (p *Planner) FallS(share float64) *float64 {
	if !p.stepped || !p.latest.Learned {
		return nil
	}
	meanKW := func(afterS int) float64 { return p.allocator.Deepest().At(float64(afterS)).Mean }
	if p.allocator.DeepestInTime().At(plan.NoticeS).Mean < meanKW(plan.NoticeS) { // machines can rest, which takes all the notice
		return new(float64(plan.NoticeS))
	}
	levelKW := numeric.Between(max(p.offer.baselineKW, meanKW(0)), meanKW(plan.NoticeS), share)
	return new(float64(1 + numeric.Most(0, plan.NoticeS-1, func(afterS int) bool { return meanKW(afterS) > levelKW })))
}

// Preview is what a cut would do if it were called now.
type Preview struct {
	CutKW      float64 `json:"cut_kw"`
	BaselineKW float64 `json:"baseline_kw"`
	// Firm is whether the cut is within the offer.
	Firm bool `json:"firm"`
	// ReachS is the forecast time to 90%, or nil if that is out of reach.
	ReachS *float64 `json:"reach_s"`
	// LeadS is the notice that it needs to be whole at its start, or nil if none is enough.
	LeadS *float64 `json:"lead_s"`
	// DeliverableKW is the cut forecast for 30 s after the command.
	DeliverableKW float64 `json:"deliverable_kw"`
	// FlexShare is the share of flexible work that holding it would move off its first pool.
	FlexShare float64 `json:"flex_share"`
}

// Preview forecasts a cut without changing anything.
func (p *Planner) Preview(cutKW float64) Preview {
	preview := Preview{CutKW: cutKW, BaselineKW: p.offer.baselineKW, Firm: cutKW <= p.offer.availableKW && p.inReach(p.latest.NowS)}
	if !p.stepped {
		return preview
	}
	cutAtKW := func(aheadS float64) float64 { return preview.BaselineKW - p.allocator.Deepest().At(aheadS).Mean }
	preview.DeliverableKW = min(max(cutAtKW(forecast.HeldFromS), 0), cutKW)
	preview.FlexShare = p.allocator.WouldRoute(preview.BaselineKW, cutKW).LaterPool
	preview.LeadS = p.leadS(cutKW)
	const tenths = forecast.HeldForS * 10
	tenth := numeric.Most(0, tenths, func(tenth int) bool { return cutAtKW(float64(tenth)/10) < forecast.DeadlineShare*cutKW })
	if tenth < tenths {
		preview.ReachS = new(float64(tenth+1) / 10)
	}
	return preview
}
