package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// depthTimesS are the times after a call for which the offer gives a depth, besides the firm cut's deadline.
var depthTimesS = [...]float64{60, 300, forecast.LongestS}

// Depth is the largest cut that would be in place some time after a call made now, with no notice, and would then be held.
type Depth struct {
	AfterS float64 `json:"after_s"`
	KW     float64 `json:"kw"`
}

// depths follows renewOffer. The first is the firm offer. The others may count on levers that act too late for that.
func (p *Planner) depths() []Depth {
	depths := []Depth{{forecast.DeadlineS, p.offer.availableKW}}
	for _, afterS := range depthTimesS {
		kw := 0.0
		if p.latest.Learned {
			kw = p.trustedShare() * p.allocator.DeepestInTime().HeldKW(p.offer.baselineKW-p.unofferedKW(), afterS)
		}
		depths = append(depths, Depth{afterS, max(kw, depths[len(depths)-1].KW)})
	}
	return depths
}

// ReachKW is the cut that full notice brings. It counts on the machines that may rest, which the firm figures leave out.
func (s *Status) ReachKW() float64 {
	kw := s.AvailableWithNoticeKW
	for _, depth := range s.AvailableByTime {
		if depth.AfterS <= plan.NoticeS && s.Rest != nil && s.Rest.Mode.Rests() {
			kw = max(kw, depth.KW)
		}
	}
	return kw
}
