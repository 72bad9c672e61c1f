package planner

import "github.com/ebbgate/ebbgate/internal/core/plan"

// SetCommitment changes the firm cut to keep on offer, from the next Step.
func (p *Planner) SetCommitment(kw float64) { p.settings.CommitmentKW = kw }

// inPlaceKW is the largest cut that would be whole some time after shedding began now.
func (p *Planner) inPlaceKW(afterS float64) float64 {
	o := &p.outlook
	if !p.traffic.learned() {
		return 0
	}
	cutKW := o.baselineKW - o.deepest.at(afterS) - offerSpreads*o.noiseKW
	return max(offerShare*p.power.Credit()*cutKW-p.power.MarginKW(), 0)
}

// withNoticeKW is the firm cut for a command that is recorded plan.NoticeS before its start.
func (p *Planner) withNoticeKW() float64 {
	return max(p.inPlaceKW(plan.NoticeS), p.outlook.availableKW)
}

// leadS is how long before its start a cut must begin so as to be whole then, or nil if no notice is enough.
func (p *Planner) leadS(cutKW float64) *float64 {
	if cutKW > p.withNoticeKW() {
		return nil
	}
	cutKW = min(cutKW, p.inPlaceKW(plan.NoticeS))
	if p.inPlaceKW(0) >= cutKW {
		return new(0.0)
	}
	return new(float64(1 + mostWithin(0, plan.NoticeS, func(afterS int) bool { return p.inPlaceKW(float64(afterS)) < cutKW })))
}
