package score

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// answerS is the longest that status may be silent while the operator can reach a quorum.
const answerS = 2

// outage is a time when faults left no majority of the controllers in touch and able to vote.
type outage struct{ fromS, toS float64 }

type outages []outage

// findOutages replays the faults. A controller that has restarted must catch up before it votes, for which it needs a
// quorum of the others, or all of them.
func (f *faults) findOutages(controllers int) (found outages) {
	controllers = cmp.Or(controllers, 3)
	var changesS []float64
	for _, span := range f.fired {
		changesS = append(changesS, span.AtS, float64(span.OverS))
	}
	slices.Sort(changesS)
	behind, out := map[int]bool{}, false
	for _, atS := range changesS {
		down := map[int]bool{}
		for _, span := range f.fired {
			for _, index := range span.controllers {
				down[index] = down[index] || span.inForce(atS)
				behind[index] = behind[index] || span.inForce(atS) && span.is(scenario.Kill, scenario.Stop, scenario.Wipe, scenario.Restore)
			}
		}
		up, voting := 0, 0
		for index := range controllers {
			if !down[index] {
				up++
			}
			if !down[index] && !behind[index] {
				voting++
			}
		}
		quorum := 2*voting > controllers || up == controllers
		for index := range behind {
			behind[index] = behind[index] && (down[index] || !quorum)
		}
		switch {
		case out && quorum:
			found[len(found)-1].toS = atS
		case !out && !quorum:
			found = append(found, outage{atS, math.Inf(1)})
		}
		out = !quorum
	}
	return found
}

func (o outages) overlap(fromS, toS float64) bool {
	return slices.ContainsFunc(o, func(one outage) bool { return one.fromS-faultStampS <= toS && fromS <= one.toS })
}

// longestWithQuorum is the longest part of a span that no outage interrupts.
func (o outages) longestWithQuorum(fromS, toS float64) (longestS float64) {
	for _, one := range o {
		if one.fromS < toS && fromS < one.toS {
			longestS, fromS = max(longestS, one.fromS-fromS), one.toS
		}
	}
	return max(longestS, toS-fromS)
}

// checkAnswered requires a status every answerS of the run, while there is a quorum. In a command it must give the cut.
func (s *Scorer) checkAnswered() {
	lastS := 0.0
	answered := func(atS float64) {
		if s.outages.longestWithQuorum(lastS, atS) > answerS {
			s.found.add(NoStatus, "status did not answer from %.1f to %.1f s, though a quorum could be reached", lastS, atS)
		}
		lastS = atS
	}
	for _, status := range s.statuses {
		if status.AtS <= s.run.DurationS && (!claimsNothing(status) || s.orders.inForce(status.AtS) == nil) {
			answered(status.AtS)
		}
	}
	answered(s.run.DurationS)
}
