package score

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// The yardstick for a cut.
const (
	baselineS    = 30
	deadlineS    = 10
	holdFromS    = 30
	reachedShare = 0.90
	steadyUnder  = 0.03
	steadyOver   = 0.05
	// A small cut has to run deeper to be firm. These give, as multiples of the noise, the size under which a cut
	// is small, and by how much its mean and its deepest second may then pass the command.
	smallCutInNoises, meanOverInNoises, peakOverInNoises = 10, 2, 3
)

// cut is one command's true cut over time. Its times count from the command.
type cut struct {
	id     string
	power  series
	faults []FaultSpan
	// baselineToS is in the run's time.
	baselineToS          float64
	atS, forS            float64
	baselineKW, targetKW float64
	noiseKW              float64
	secondKW             []float64
}

func (s *Scorer) newCut(o *order, atS float64) *cut {
	fromS := s.orders.baselineFromS(o)
	c := &cut{
		id: o.CommandID, faults: s.faults.fired, baselineToS: fromS,
		power: s.power, atS: atS, forS: min(o.endS, o.yieldedS, s.run.DurationS) - atS,
		baselineKW: s.power.meanKW(fromS-baselineS, fromS), targetKW: o.CutKW, noiseKW: noiseKW(&s.run),
	}
	if o.LimitKW > 0 {
		c.targetKW = c.baselineKW - o.LimitKW
	}
	c.secondKW = s.power.secondMeans(c.atS, c.atS+c.forS)
	for i, kw := range c.secondKW {
		c.secondKW[i] = c.baselineKW - kw
	}
	return c
}

func (c *cut) atKW(afterS float64) float64 { return c.baselineKW - c.power.atKW(c.atS+afterS) }

func (c *cut) meanKW(fromS, toS float64) float64 {
	return c.baselineKW - c.power.meanKW(c.atS+fromS, c.atS+toS)
}

// mostKW is the deepest that the cut was in a span.
func (c *cut) mostKW(fromS, toS float64) float64 {
	kw := c.atKW(toS)
	for _, p := range c.power.between(c.atS+fromS, c.atS+toS) {
		kw = max(kw, c.baselineKW-p.TrueKW)
	}
	return kw
}

// meanFromS is where the mean begins: at the hold or, for a command that ends before that, as late as it can.
func (c *cut) meanFromS() int {
	for _, fromS := range []int{holdFromS, deadlineS} {
		if len(c.secondKW) > fromS {
			return fromS
		}
	}
	return 0
}

// reachedKW is the cut that counts as reached. A ceiling above the baseline asks only that it be kept.
func (c *cut) reachedKW() float64 { return min(reachedShare*c.targetKW, c.targetKW) }

func (c *cut) t90S() Seconds {
	t90S := never
	for _, p := range slices.Backward(c.power.between(c.atS, c.atS+c.forS)) {
		if c.baselineKW-p.TrueKW < c.reachedKW() {
			break
		}
		t90S = Seconds(math.Round(max(0, p.AtS-c.atS)*1000) / 1000)
	}
	return t90S
}

// dips returns the least cut from the deadline on, and the longest time then spent under 90%.
func (c *cut) dips() (leastKW, longestS float64) {
	leastKW, reachedS := c.atKW(deadlineS), c.atS+deadlineS
	for _, p := range c.power.between(c.atS+deadlineS, c.atS+c.forS) {
		kw := c.baselineKW - p.TrueKW
		if kw >= c.reachedKW() {
			reachedS = p.AtS
		}
		leastKW, longestS = min(leastKW, kw), max(longestS, p.AtS-reachedS)
	}
	return leastKW, longestS
}

func (s *Scorer) judgeCommand(r *Report, o *order) Command {
	c := s.newCut(o, o.SentS)
	whole := *c
	whole.forS = min(o.endS, s.run.DurationS) - c.atS
	command := Command{
		ID: o.CommandID, AtS: c.atS, AckS: o.ackS, EndS: c.atS + whole.forS, ReleaseS: o.ReleaseS,
		CutKW: c.targetKW, BaselineKW: c.baselineKW,
		AheadS: o.SentS - o.beganS, T90S: whole.t90S(), At10KW: c.atKW(deadlineS), At30KW: c.atKW(holdFromS),
		FlexMovedShare: share(o.flexServed[larkspur.Small], o.flexServed[larkspur.Small]+o.flexServed[larkspur.Large]),
	}
	command.Honest = s.checkStatus(o, s.newCut(o, s.heardS(o)), &command)
	fromS := c.meanFromS()
	if len(c.secondKW) > 0 {
		command.PeakKW = slices.Max(c.secondKW)
		command.LeastKW = slices.Min(c.secondKW[fromS:])
		command.MeanKW, command.MeanFromS = c.meanKW(float64(fromS), c.forS), fromS
	}
	if fromS < holdFromS {
		return command // it never reached its hold, so it is neither firm nor steady
	}
	command.DipKW, command.LongestDipS = whole.dips()
	command.SupportedKW = max(0, min(command.DipKW/reachedShare, command.MeanKW))
	command.Firm = command.T90S <= deadlineS && command.MeanKW >= c.targetKW
	if !command.Firm {
		r.miss(NotFirm, "command %s for %.0f kW: t90 %s, mean %.1f kW", o.CommandID, c.targetKW, command.T90S, command.MeanKW)
	}
	if !command.Firm && 0 < c.targetKW && c.targetKW <= command.AvailableKW {
		r.miss(FalseOffer, "command %s for %.1f kW was not firm, though %.1f was on offer", o.CommandID, c.targetKW, command.AvailableKW)
	}
	command.Steady = c.checkSteady(r, o)
	command.TooDeep = c.checkDepth(r, o, command.MeanKW)
	return command
}

// steadyKW returns the bounds of a steady cut.
func (c *cut) steadyKW() (lowKW, highKW float64) {
	return c.targetKW - max(steadyUnder*c.targetKW, c.noiseKW), c.targetKW + max(steadyOver*c.targetKW, c.noiseKW)
}

// secondsOver lists the seconds in which the cut was over highKW.
func (c *cut) secondsOver(highKW, rampS float64) (seconds []int) {
	// A command that weakens another starts too deep, and gets its ramp to come up.
	rising := c.atKW(0) > highKW
	for second, kw := range c.secondKW {
		rising = rising && kw > highKW && float64(second) < rampS
		if kw > highKW && !rising && c.targetKW > 0 {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func (c *cut) checkSteady(r *Report, o *order) bool {
	lowKW, highKW := c.steadyKW()
	outside := c.secondsOver(highKW, o.ReleaseS)
	for second := holdFromS; second < len(c.secondKW); second++ {
		if c.secondKW[second] < lowKW {
			outside = append(outside, second)
		}
	}
	slices.Sort(outside)
	for _, second := range outside {
		r.miss(NotSteady, "command %s: the cut was %.1f kW after %d s, outside %.1f to %.1f", c.id, c.secondKW[second], second, lowKW, highKW)
	}
	return len(outside) == 0
}

// checkDepth reports whether the cut went deeper than being firm can excuse.
func (c *cut) checkDepth(r *Report, o *order, meanKW float64) bool {
	_, highKW := c.steadyKW()
	mostMeanKW := math.Inf(1)
	if c.targetKW < smallCutInNoises*c.noiseKW {
		highKW = c.targetKW + peakOverInNoises*c.noiseKW
		if c.atKW(0) <= highKW && c.targetKW > 0 { // or else its mean includes a ramp up
			mostMeanKW = c.targetKW + meanOverInNoises*c.noiseKW
		}
	}
	over := c.secondsOver(highKW, o.ReleaseS)
	switch {
	case len(over) > 0:
		r.miss(TooDeep, "command %s: the cut was %.1f kW after %d s, over %.1f", c.id, c.secondKW[over[0]], over[0], highKW)
	case meanKW > mostMeanKW:
		r.miss(TooDeep, "command %s: the mean cut was %.1f kW, over %.1f", c.id, meanKW, mostMeanKW)
	default:
		return false
	}
	return true
}
