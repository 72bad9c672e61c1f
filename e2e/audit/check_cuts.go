//go:build long

package audit

import (
	"fmt"
	"math"
)

const (
	baselineWindowS = 30
	deadlineS       = 10
	settledS        = 30
	// tolerance is how far a reported figure may be from the truth, beyond the traffic's noise.
	tolerance = 0.1
)

// cut is one command as true power saw it.
type cut struct {
	Span
	order      Order
	baselineKW float64
}

// checkCuts judges status against true power, for a run's first command if it had a whole baseline and lasted long enough to settle.
func (c *checker) checkCuts() {
	stories := c.stories()
	var first *story
	for _, s := range stories {
		if first == nil || s.sentS < first.sentS {
			first = s
		}
	}
	if first == nil || first.sentS < baselineWindowS || len(c.Power) == 0 {
		return
	}
	held := Span{first.sentS, min(first.safeUntilS(stories), c.Power[len(c.Power)-1].AtS)}
	if held.ToS-held.FromS <= settledS {
		return
	}
	cut := cut{held, first.order, c.meanKW(Span{held.FromS - baselineWindowS, held.FromS})}
	c.Counts["cuts judged"]++
	c.checkDeadline(cut)
	c.checkHold(cut)
}

// noiseKW is the margin that the traffic's own noise gets.
func (c *checker) noiseKW() float64 { return 35 * math.Sqrt(float64(c.accelerators)/8000) }

// meanKW is NaN for a span with no reading.
func (c *checker) meanKW(span Span) float64 {
	var sumKW, readings float64
	for _, reading := range c.Power {
		if reading.AtS >= span.FromS && reading.AtS <= span.ToS {
			sumKW += reading.KW
			readings++
		}
	}
	return sumKW / readings
}

// trueCutKW is a mean over the second around atS.
func (c *checker) trueCutKW(cut cut, atS float64) float64 {
	return cut.baselineKW - c.meanKW(Span{atS - 0.5, atS + 0.5})
}

func (c *checker) near(reportedKW, trueKW float64) bool {
	return math.Abs(reportedKW-trueKW) <= max(tolerance*math.Abs(trueKW), c.noiseKW())
}

func (c *checker) checkDeadline(cut cut) {
	dueS := cut.FromS + deadlineS
	var last Call
	for _, call := range c.Calls {
		if call.Op == Look && call.succeeded() && call.ToS <= dueS && call.FromS > last.FromS {
			last = call
		}
	}
	status := last.Status
	nowKW := c.trueCutKW(cut, dueS)
	settledKW := c.trueCutKW(cut, cut.FromS+settledS)
	line := fmt.Sprintf("asked %.1f kW of %.1f; truly %.1f at 10 s and %.1f at 30 s; status at %.1f s was %s, %.1f now and %.1f to come",
		cut.order.CutKW, cut.baselineKW, nowKW, settledKW, last.ToS-cut.FromS, status.State, status.DeliveredKW, status.DeliverableKW)
	c.Cuts = append(c.Cuts, line)
	// A fault after the forecast, or one that silences the controllers at the deadline, is not the forecast's error.
	forecastHolds := c.near(status.DeliverableKW, settledKW) || len(c.faultsIn(Span{dueS, cut.FromS + settledS}, Gate, Sim)) > 0
	silenced := last.ToS < dueS-1 && len(c.faultsIn(Span{last.ToS, dueS}, Controller)) > 0
	if nowKW >= 0.9*cut.order.CutKW || silenced || status.State == "short" && c.near(status.DeliveredKW, nowKW) && forecastHolds {
		return
	}
	c.wrong(Span{cut.FromS, dueS}, 1, "shortfall_hidden", "%s", line)
}

// checkHold looks for ten seconds in which every status was wrong.
func (c *checker) checkHold(cut cut) {
	rightS := cut.FromS + deadlineS
	for _, call := range c.Calls {
		if call.Op != Look || call.FromS < rightS || call.ToS > cut.ToS-0.5 {
			continue
		}
		status, trueKW := call.Status, c.trueCutKW(cut, call.ToS)
		hidden := trueKW < 0.9*cut.order.CutKW && status.State != "short"
		invented := trueKW > cut.order.CutKW+c.noiseKW() && status.State == "short"
		silenced := !call.succeeded() && len(c.faultsIn(Span{rightS, call.ToS}, Controller)) > 1 // one leaves a quorum
		switch {
		case silenced:
		case call.succeeded() && !hidden && !invented && c.near(status.DeliveredKW, trueKW):
			rightS = call.FromS
		case call.FromS > rightS+deadlineS:
			c.wrong(Span{rightS, call.FromS}, 1, "status_wrong",
				"from %.1f s to %.1f s, when status was %q with %.1f kW and the true cut %.1f of %.1f",
				rightS, call.FromS, status.State, status.DeliveredKW, trueKW, cut.order.CutKW)
			return
		}
	}
}
