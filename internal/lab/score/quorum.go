package score

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// longestSilenceS is the longest that status may be silent while the operator can reach a quorum.
const longestSilenceS = 2

// quorumLoss is a time when faults left no majority of the controllers in touch and able to vote.
type quorumLoss struct{ fromS, toS float64 }

type quorumLosses []quorumLoss

// findQuorumLosses replays the faults.
func (f *faults) findQuorumLosses(controllers int) (found quorumLosses) {
	var changesS []float64
	for _, span := range f.fired {
		changesS = append(changesS, span.AtS, float64(span.OverS))
	}
	slices.Sort(changesS)
	members, out := make(membership, cmp.Or(controllers, 3)), false
	for _, atS := range changesS {
		members.applyFaults(f.fired, atS)
		quorum := members.settle()
		switch {
		case out && quorum:
			found[len(found)-1].toS = atS
		case !out && !quorum:
			found = append(found, quorumLoss{atS, math.Inf(1)})
		}
		out = !quorum
	}
	return found
}

// membership has each controller's state. One that has restarted is behind, and must catch up before it votes.
type membership []struct{ down, behind bool }

func (m membership) applyFaults(fired []FaultSpan, atS float64) {
	for index := range m {
		m[index].down = false
		for _, span := range fired {
			if span.inForce(atS) && slices.Contains(span.controllers, index) {
				m[index].down = true
				m[index].behind = m[index].behind || span.is(scenario.Kill, scenario.Stop, scenario.Wipe, scenario.Restore)
			}
		}
	}
}

// settle reports whether there is a quorum. Catching up needs a quorum of the others, or all of them.
func (m membership) settle() bool {
	up, voting := 0, 0
	for _, member := range m {
		if !member.down {
			up++
		}
		if !member.down && !member.behind {
			voting++
		}
	}
	quorum := 2*voting > len(m) || up == len(m)
	for index := range m {
		m[index].behind = m[index].behind && (m[index].down || !quorum)
	}
	return quorum
}

func (o quorumLosses) overlap(fromS, toS float64) bool {
	return slices.ContainsFunc(o, func(one quorumLoss) bool { return one.fromS-faultStampS <= toS && fromS <= one.toS })
}

// longestWithQuorum is the longest part of a span that no loss of quorum interrupts.
func (o quorumLosses) longestWithQuorum(fromS, toS float64) (longestS float64) {
	for _, one := range o {
		if one.fromS < toS && fromS < one.toS {
			longestS, fromS = max(longestS, one.fromS-fromS), one.toS
		}
	}
	return max(longestS, toS-fromS)
}

// checkAnswered requires a status every longestSilenceS of the run, while there is a quorum. In a command it must give the cut.
func (s *Scorer) checkAnswered() {
	lastS := 0.0
	answered := func(atS float64) {
		if overS := s.quorumLosses.longestWithQuorum(lastS, atS) - longestSilenceS; overS > 0 {
			s.found.add(NoStatus, "status did not answer from %.1f to %.1f s, though a quorum could be reached", lastS, atS).timed(lastS, atS, overS)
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
