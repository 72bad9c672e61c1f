package timeline

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// mostShares API keys are counted at once. A gateway's tenants have no bound.
const mostShares = 32

// shares are in no order.
type shares []Share

// with counts an instance against its answer's key, if it had work past the deadline. A new key takes the place of the
// least if it has more, so a share is never too large, and only one that is made of many small parts can be missed.
func (s shares) with(held Held) shares {
	part := Share{APIKey: held.APIKey, Instances: 1, OverS: held.AtS - forecast.DeadlineS, Tokens: held.Tokens}
	if part.OverS <= 0 || part.APIKey == "" {
		return s
	}
	least := 0
	for i := range s {
		if share := &s[i]; share.APIKey == part.APIKey {
			share.Instances, share.OverS, share.Tokens = share.Instances+1, share.OverS+part.OverS, max(share.Tokens, part.Tokens)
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

// largest reorders the shares, and returns the first few.
func (s shares) largest() []Share {
	slices.SortFunc(s, func(a, b Share) int { return cmp.Or(cmp.Compare(b.OverS, a.OverS), cmp.Compare(a.APIKey, b.APIKey)) })
	named := slices.Clone(s[:min(len(s), mostNamed)])
	for i := range named {
		named[i].OverS = math.Round(named[i].OverS*ticksPerS) / ticksPerS
	}
	return named
}
