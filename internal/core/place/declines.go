package place

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A search's first round is only as wide as it needs to be. So a router counts how often each kind of candidate has lately been
// declined in first rounds. Later rounds are left out: they belong to the requests that are hardest to place.

// declineMemory is how many replies a share of declines is averaged over.
const declineMemory = 32

// declines is the share of one kind's proposals that gates have lately declined.
type declines float32

// declinesByKind has a pool's shares. Proposals that ask to be alone count as Solo's, and those that follow a notice count apart.
type declinesByKind struct {
	byRole  [plan.Batch + 1]declines
	noticed declines
}

// count takes an outcome. The share may be nil.
func (d *declines) count(refusal fleet.Refusal) {
	if d == nil {
		return
	}
	*d -= *d / declineMemory
	if refusal != fleet.Admitted {
		*d += 1.0 / declineMemory
	}
}

// foreseeDecline tells a candidate of a first round how likely it is to be declined, and where to count its reply.
func (s *Search) foreseeDecline(nowS float64, chosen *instance, candidate *Candidate) {
	if s.heard || candidate.Home {
		return
	}
	switch shares := &s.pool.declines; {
	case candidate.Solo:
		candidate.declines = &shares.byRole[plan.Solo]
	case chosen == s.lastNoticed:
		candidate.declines = &shares.noticed
	default:
		candidate.declines = &shares.byRole[s.placer.lane(nowS, chosen)]
	}
	candidate.DeclineShare = float32(*candidate.declines)
}
