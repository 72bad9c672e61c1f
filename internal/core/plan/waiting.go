package plan

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// BacklogS turns a backlog into a rate. A router's demand is what arrives each second, and its backlog over this time.
const BacklogS = 1.0

// Cost is the measure in which work that can wait is paced. A token of an answer takes about twice the engine time of one of a prompt.
func Cost(prefillTokens, answerTokens float64) float64 { return prefillTokens + 2*answerTokens }

// Waiting says how fast a pool's requests that can wait may start.
type Waiting struct {
	// Paced is set if each router may start only Share of the demand that it has reported. Otherwise requests start when there is room.
	Paced bool    `cbor:",omitempty"`
	Share float32 `cbor:",omitempty"`
	// Cut is set while a command holds the site back.
	Cut bool `cbor:",omitempty"`
	// CatchUpPerS is the Cost that each router may start from its backlog each second, should plans stop with no command in force.
	CatchUpPerS float32 `cbor:",omitempty"`
}

// Waiting is the last plan's for a pool, or nil.
func (h Held) Waiting(pool fleet.Pool) *Waiting {
	if h.Plan == nil {
		return nil
	}
	return h.Plan.Pools[pool].Waiting
}

// WaitShare is the share of the requests that can wait which the schedule holds back now.
func (h Held) WaitShare(nowS float64) float64 {
	if h.Plan == nil || h.Plan.Schedule == nil {
		return 0
	}
	from, to, share := h.Plan.Schedule.at(h.scheduleS(nowS))
	return between(from.waitShare(h.Lull), to.waitShare(h.Lull), share)
}

// Cutting reports whether the schedule now closes instances for a command. A ceiling that holds nothing back closes none.
func (h Held) Cutting(nowS float64) bool {
	if h.CommandID(nowS) == "" {
		return false
	}
	stage, _, _ := h.Plan.Schedule.at(h.scheduleS(nowS))
	return slices.ContainsFunc(stage.Open, func(share float32) bool { return share < 1 })
}

func (s *Stage) waitShare(lull Lull) float32 {
	if s.Quiet == nil || lull.Fall == 0 {
		return s.WaitShare
	}
	return max(s.WaitShare, s.Quiet.WaitShare)
}
