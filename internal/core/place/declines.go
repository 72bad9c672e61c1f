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

// countOutcome takes the outcome of a candidate's proposal. A gate that is down, slow or lossy says nothing of its lane's room.
func (s *Search) countOutcome(candidate *Candidate, refusal fleet.Refusal) {
	if refusal == fleet.RefusedDown || refusal == fleet.RefusedBusy {
		return
	}
	declined := refusal != fleet.Admitted
	s.declined = s.declined || declined
	if share := candidate.declines; share != nil {
		if *share -= *share / declineMemory; declined {
			*share += 1.0 / declineMemory
		}
	}
}

// foreseeDecline tells a candidate that is drawn before any decline how likely it is to be declined, and where to count its reply.
func (s *Search) foreseeDecline(nowS float64, chosen *instance, candidate *Candidate) {
	if s.declined || candidate.Home {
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
