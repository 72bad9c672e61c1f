package feed

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Routers and gates of 0.4.0 answer idempotency keys among themselves, and tell later ones nothing.
// So those must refuse callers' keys until such an answer can no longer be given, and the last one has lapsed.

// unsealed keeps a roster's Unsealed. atS is the last time at which that had a cause, or the leader's start.
type unsealed struct{ atS float64 }

func (u *unsealed) apply(h hearsay, roster plan.Roster) plan.Roster {
	mayAnswer := h.earlierReleaseMayAnswer(&roster)
	if mayAnswer {
		u.atS = h.nowS
	}
	if set := mayAnswer || roster.Unsealed && h.nowS < u.atS+attempt.KeepS; set != roster.Unsealed {
		roster.Revision, roster.Unsealed = roster.Revision+1, set
	}
	return roster
}

// earlierReleaseMayAnswer needs one of its gates. Once one of its routers has been heard, that may only be paused or cut off.
func (h hearsay) earlierReleaseMayAnswer(roster *plan.Roster) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	routed := roster.Unsealed
	for name, p := range h.holders { // a later router names its roster as soon as it has one
		routed = routed || name.router && p.about.Config != "" && p.about.Roster.Lineage == 0 &&
			p.aboutAtS > p.sinceS+aboutS/2 && h.nowS-p.heardAtS < stoppedS
	}
	return routed && slices.ContainsFunc(roster.Members, func(member plan.Member) bool { return member.Link == "" })
}
