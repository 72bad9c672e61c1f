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

// declinesByKind has a pool's share for each role. Proposals that ask to be alone count as Solo's.
type declinesByKind [plan.Batch + 1]declines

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
	kind := s.placer.role(nowS, chosen)
	if candidate.Solo {
		kind = plan.Solo
	} else if kind == plan.Solo {
		kind = plan.Quick
	}
	candidate.declines = &s.pool.declines[kind]
	candidate.DeclineShare = float32(*candidate.declines)
}
