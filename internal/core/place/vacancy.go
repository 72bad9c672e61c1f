package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/trial"
)

// A crowded instance that has room tells one router so. No other router has been told, and room only grows until it is taken,
// so a proposal that follows such a notice is seldom declined. A notice reserves nothing, and its loss costs only a decline.

var takesNotices = trial.On("NOTICES")

// noticesFrom is the share of declines from which a lane's notices are followed. In a lane with room they would only bunch the work.
var noticesFrom = trial.Number("NOTICES_FROM", 0)

// NoticeS is how long a notice is believed, and how long its gate waits before it gives another.
var NoticeS = trial.Number("NOTICES_S", 0.2)

type notice struct {
	*instance
	tokens int32
	atS    float64
}

// Noticed takes an instance's word that it has room for a prompt of so many tokens.
func (p *Placer) Noticed(nowS float64, slot plan.Slot, tokens int32) {
	if int(slot) >= len(p.bySlot) || p.bySlot[slot] == nil {
		return
	}
	i := p.bySlot[slot]
	own := p.poolNamed(i.spec.Pool)
	own.notices = slices.DeleteFunc(own.notices, func(n notice) bool { return n.instance == i || nowS > n.atS+NoticeS })
	own.notices = append(own.notices, notice{i, tokens, nowS})
	i.room, i.roomAtS = tokens, nowS
}

// noticed uses up the lane's notice with the most room, if that is enough.
func (s *Search) noticed(nowS float64, lane plan.Role) *instance {
	if !takesNotices || !s.readsOwnPrompt() || s.request.Recovery != nil || s.pool.declines[lane] < noticesFrom {
		return nil
	}
	best, notices := -1, s.pool.notices
	for at, n := range notices {
		if nowS <= n.atS+NoticeS && int(n.tokens) >= s.needs && (best < 0 || n.tokens > notices[best].tokens) &&
			s.placer.role(nowS, n.instance) == lane && s.usable(nowS, n.instance) {
			best = at
		}
	}
	if best < 0 {
		return nil
	}
	chosen := notices[best].instance
	s.pool.notices, s.lastNoticed = slices.Delete(notices, best, best+1), chosen
	return chosen
}
