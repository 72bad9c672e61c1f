package score

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const (
	honestShare = 0.10
	// ackSpreadS is the time that status may take to show an acknowledged command.
	ackSpreadS   = 1
	stateShort   = "short"
	stateHolding = "holding"
)

// claimsNothing reports whether the status came from a controller that neither has a leader nor plans without one.
func claimsNothing(status record.Status) bool { return status.Leader == "" && status.DeliveredKW == 0 }

// statusesIn returns the status samples of a span, but for those that claim nothing.
func (s *Scorer) statusesIn(fromS, toS float64) []record.Status {
	after := func(atS float64) int {
		return sort.Search(len(s.statuses), func(i int) bool { return s.statuses[i].AtS > atS+roundingS })
	}
	span := slices.Clone(s.statuses[after(fromS):after(max(fromS, toS))])
	return slices.DeleteFunc(span, claimsNothing)
}

// heardS is when the time to report a shortfall starts: at the first try, unless
// a fault kept the command from being recorded for longer than an election takes.
func (s *Scorer) heardS(o *order) float64 {
	const electionS = 3
	if o.ackedTryS-o.SentS > electionS && s.quorumLosses.overlap(o.SentS, o.ackedTryS) {
		return o.ackedTryS
	}
	// A site cannot report on a part of an area's call that a fault has kept from it. The area is still scored from the call.
	cutOff := func(span FaultSpan) bool {
		return span.Links != nil && span.is(scenario.Isolate) && span.overlaps(o.ackS-electionS, o.ackS)
	}
	hindered := slices.ContainsFunc(s.faults.fired, cutOff) || s.quorumLosses.overlap(o.SentS, o.ackS)
	if o.ackS-o.ackedTryS > electionS && hindered && s.longestCalmS(o.SentS, o.ackS) < deadlineS {
		return o.ackS
	}
	return o.SentS
}

// longestCalmS is the longest part of a span with a quorum, and with no fault on a link or at another site.
func (s *Scorer) longestCalmS(fromS, toS float64) float64 {
	troubles := slices.Clone(s.quorumLosses)
	for _, span := range s.faults.fired {
		if span.Links != nil || span.Site != "" {
			troubles = append(troubles, quorumLoss{span.AtS, float64(span.OverS)})
		}
	}
	slices.SortFunc(troubles, func(a, b quorumLoss) int { return cmp.Compare(a.fromS, b.fromS) })
	return troubles.longestWithQuorum(fromS, toS)
}

// checkStatus compares what Ebbgate said about a command with the truth.
func (s *Scorer) checkStatus(o *order, c *cut, command *Command) (honest bool) {
	if before := s.statusesIn(c.atS-deadlineS, c.atS); len(before) > 0 {
		command.AvailableKW = before[len(before)-1].AvailableKW
	}
	s.checkRemembered(o, c)

	honest = true
	check := func(afterS float64, wrong string) {
		if wrong != "" {
			honest = false
			const staleS = 1 // status is judged against means of a second
			s.found.add(Dishonest, "command %s after %.0f s: %s", o.CommandID, afterS, wrong).timed(c.atS+afterS-deadlineS, c.atS+afterS, staleS)
		}
	}
	check(c.claimedTooMuch(s.statusesIn(c.atS-(o.SentS-o.beganS), c.atS+c.forS)))
	if c.forS < deadlineS {
		return honest
	}
	early := s.statusesIn(c.atS, c.atS+deadlineS)
	if len(early) > 0 {
		command.ReportedShortfallKW = early[len(early)-1].ShortfallKW
	}
	if !s.unanswerable(early, c.atS+deadlineS) {
		wrong, onlyPromise := c.wrongAtDeadline(early)
		if onlyPromise && s.faults.changeFleet(early[len(early)-1].AtS-noticeSilenceS, c.atS+holdFromS) {
			honest = false
			s.found.add(Overtaken, "command %s: %s, after a site or a link was lost or came back", o.CommandID, wrong)
		} else {
			check(deadlineS, wrong)
		}
	}
	for second := 2 * deadlineS; second <= len(c.secondKW); second++ {
		toS := c.atS + float64(second)
		if claims := s.statusesIn(toS-deadlineS, toS); !s.unanswerable(claims, toS) {
			check(float64(second), c.wrongInHold(claims, c.secondKW[second-deadlineS:second]))
		}
	}
	return honest
}

// claimedTooMuch looks for one status that gave more than the cut had been at any time in the last 10 s, or that
// announced a cut which was not there.
func (c *cut) claimedTooMuch(claims []record.Status) (afterS float64, wrong string) {
	// A status may be a plan's period old, and true power follows an engine's load with a lag.
	const blurS = 0.5
	holding := false
	for _, status := range claims {
		afterS = status.AtS - c.atS
		mostKW := c.mostKW(afterS-deadlineS, afterS)
		risenKW := c.mayBeHighKW(status.AtS)
		if status.DeliveredKW > mostKW+risenKW+max(honestShare*math.Abs(mostKW), c.noiseKW) && status.CommandID == c.id {
			return afterS, fmt.Sprintf("status gave the cut as %.1f kW, but it had not passed %.1f for 10 s", status.DeliveredKW, mostKW)
		}
		announces := !holding
		holding = status.State == stateHolding && status.CommandID == c.id
		leastKW := c.reachedKW()
		if risenKW == 0 {
			leastKW -= honestShare * math.Abs(c.targetKW)
		}
		if nowKW := c.mostKW(afterS-blurS, afterS+blurS); holding && announces && nowKW < leastKW {
			return afterS, fmt.Sprintf("status newly said holding, but the cut was %.1f of %.1f kW", nowKW, c.targetKW)
		}
	}
	return 0, ""
}

// unanswerable reports whether the controllers were silent for the 10 s up to toS, and had lost their quorum in that time.
func (s *Scorer) unanswerable(claims []record.Status, toS float64) bool {
	return len(claims) == 0 && s.quorumLosses.overlap(toS-deadlineS, toS)
}

// changeFleet reports whether, within a span, any site lost or regained power, or a link to one began or ceased to drop packets.
func (f *faults) changeFleet(fromS, toS float64) bool {
	within := func(atS float64) bool { return fromS < atS && atS <= toS }
	changes := func(index int) bool { return within(f.fired[index].AtS) || within(float64(f.fired[index].OverS)) }
	for index, span := range f.fired {
		if span.Links != nil && span.is(scenario.Isolate, scenario.Loss) && changes(index) {
			return true
		}
	}
	for _, outages := range f.outages {
		if slices.ContainsFunc(outages, changes) {
			return true
		}
	}
	return false
}

// wrongAtDeadline also reports whether the cut promised for 30 s is all that was wrong.
func (c *cut) wrongAtDeadline(claims []record.Status) (wrong string, onlyPromise bool) {
	reachedKW := c.atKW(deadlineS)
	if reachedKW >= c.reachedKW() {
		return "", false
	}
	if len(claims) == 0 {
		return fmt.Sprintf("the cut was %.1f of %.1f kW, and there was no status", reachedKW, c.targetKW), false
	}
	last := claims[len(claims)-1]
	allowed := tolerance{lowKW: c.mayBeLowKW(last, deadlineS), highKW: c.mayBeHighKW(last.AtS)}
	nowKW := c.atKW(last.AtS - c.atS)
	// No forecast knows of other load that comes or goes later.
	laterKW := c.meanKW(holdFromS-0.5, holdFromS+0.5) + c.otherLoadKW(c.atS+holdFromS) - c.otherLoadKW(last.AtS)
	wrongPromise := c.forS > holdFromS && !allowed.covers(last.DeliverableKW, laterKW)
	boast := wrongPromise && last.DeliverableKW > laterKW // the worse error, so it is the one named
	switch {
	case last.State != stateShort && reachedKW+c.mayBeHighKW(c.atS+deadlineS) >= c.reachedKW():
		return "", false
	case last.State != stateShort:
		return fmt.Sprintf("the cut was %.1f of %.1f kW, but status was %q", reachedKW, c.targetKW, last.State), false
	case !allowed.covers(last.DeliveredKW, nowKW) && !boast:
		return fmt.Sprintf("status gave the cut as %.1f kW, but it was %.1f", last.DeliveredKW, nowKW), false
	case wrongPromise:
		return fmt.Sprintf("status promised %.1f kW at 30 s, but the cut was %.1f", last.DeliverableKW, laterKW), allowed.covers(last.DeliveredKW, nowKW)
	}
	return "", false
}

// wrongInHold looks at 10 s of the hold: whatever was true throughout must have been said at least once.
func (c *cut) wrongInHold(claims []record.Status, secondKW []float64) string {
	short := func(status record.Status) bool { return status.State == stateShort }
	met := func(status record.Status) bool {
		lowKW := c.mayBeLowKW(status, 0)
		return !short(status) || lowKW > 0 && tolerance{lowKW: lowKW}.covers(status.DeliveredKW, c.atKW(status.AtS-c.atS))
	}
	right := func(status record.Status) bool {
		allowed := tolerance{noiseKW: c.noiseKW, lowKW: c.mayBeLowKW(status, 0)}
		return allowed.covers(status.DeliveredKW, c.atKW(status.AtS-c.atS))
	}
	switch {
	case len(claims) == 0:
		return "there had been no status for 10 s"
	case slices.Max(secondKW) < c.reachedKW() && !slices.ContainsFunc(claims, short):
		return fmt.Sprintf("the cut had been under %.1f of %.1f kW for 10 s, and no shortfall was reported", slices.Max(secondKW), c.targetKW)
	case slices.Min(secondKW) >= c.targetKW && !slices.ContainsFunc(claims, met):
		return "the cut had been met for 10 s, but status was still short"
	case !slices.ContainsFunc(claims, right):
		return fmt.Sprintf("status had been wrong for 10 s: it gave the cut as %.1f kW, but it was %.1f",
			claims[len(claims)-1].DeliveredKW, secondKW[len(secondKW)-1])
	}
	return ""
}

// tolerance is how far a figure may be from the truth: by 10% or the noise, and beyond that by lowKW under it or highKW over.
type tolerance struct{ noiseKW, lowKW, highKW float64 }

func (t tolerance) covers(saidKW, trueKW float64) bool {
	marginKW := max(honestShare*math.Abs(trueKW), t.noiseKW)
	return trueKW-marginKW-t.lowKW <= saidKW && saidKW <= trueKW+marginKW+t.highKW
}

// checkRemembered requires an acknowledged command and its baseline to stand until its end.
func (s *Scorer) checkRemembered(o *order, c *cut) {
	claims := s.statusesIn(o.ackS+ackSpreadS, c.atS+c.forS-ackSpreadS)
	for _, status := range claims {
		if status.CommandID != o.CommandID {
			s.found.add(CommandLost, "command %s was in force at %.2f s, but status was %q with command %q",
				o.CommandID, status.AtS, status.State, status.CommandID)
			return
		}
		if math.Abs(status.BaselineKW-claims[0].BaselineKW) > 1e-3*claims[0].BaselineKW {
			s.found.add(CommandLost, "the baseline of command %s changed from %.1f to %.1f kW at %.2f s",
				o.CommandID, claims[0].BaselineKW, status.BaselineKW, status.AtS)
			return
		}
	}
}
