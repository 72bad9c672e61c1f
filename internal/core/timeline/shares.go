package timeline

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

const (
	// mostShares API keys are counted at once, and as many machines. A gateway's tenants have no bound.
	mostShares = 32
	// LateS is how long after a command's start an answer counts as begun in the cut. Its plan and the report both take time.
	LateS = 1.0
)

// blame counts keys and machines apart, so that thousands of machines cannot crowd a key out.
type blame struct{ Keys, Machines shares }

// with divides an instance's time past the deadline. Its answer's key has the part that an answer from before the cut would
// have taken at the profile's speed. The machine has the rest: it was slow, or it took the answer in the cut.
func (b blame) with(held Held) blame {
	machine := Share{Machine: held.Machine, Instances: 1, OverS: held.AtS - forecast.DeadlineS, Tokens: held.Tokens}
	dueS := held.AtS
	if held.Slowdown >= planner.SlowRatio {
		machine.Slowdown, dueS = held.Slowdown, held.AtS/float64(held.Slowdown)
	}
	if overS := dueS - forecast.DeadlineS; overS > 0 && (held.BeganS == nil || *held.BeganS <= LateS) {
		if machine.OverS -= overS; held.APIKey != "" {
			b.Keys = b.Keys.with(Share{APIKey: held.APIKey, Instances: 1, OverS: overS, Tokens: held.Tokens})
		}
	}
	if machine.OverS > 0 {
		b.Machines = b.Machines.with(machine)
	}
	return b
}

// shares are in no order.
type shares []Share

// with adds one instance's part. A new name takes the place of the least if it has more, so a share is never too large,
// and only one that is made of many small parts can be missed.
func (s shares) with(part Share) shares {
	least := 0
	for i := range s {
		if share := &s[i]; share.APIKey == part.APIKey && share.Machine == part.Machine {
			share.Instances, share.OverS, share.Tokens = share.Instances+1, share.OverS+part.OverS, max(share.Tokens, part.Tokens)
			share.Slowdown = max(share.Slowdown, part.Slowdown)
			return s
		} else if share.OverS < s[least].OverS {
			least = i
		}
	}
	if len(s) < mostShares {
		return append(s, part)
	}
	if part.OverS > s[least].OverS {
		s[least] = part
	}
	return s
}

// largest returns the first few of both kinds.
func (b blame) largest() []Share {
	s := slices.Concat(b.Keys, b.Machines)
	slices.SortFunc(s, func(a, b Share) int {
		return cmp.Or(cmp.Compare(b.OverS, a.OverS), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.APIKey, b.APIKey))
	})
	named := slices.Clone(s[:min(len(s), mostNamed)])
	for i := range named {
		named[i].OverS = math.Round(named[i].OverS*ticksPerS) / ticksPerS
	}
	return named
}
