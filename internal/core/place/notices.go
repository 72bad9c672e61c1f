package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// noticesFromShare is the share of a lane's other proposals that gates must decline before a router follows its notices.
// In a lane with room to spare they would draw all its requests to a few instances, and slow those instances' answers.
const noticesFromShare = 0.15

// notices has a pool's instances that have told this router alone of their room, the latest last.
type notices []notice

type notice struct {
	*instance
	untilS float64
}

func (n *notices) add(nowS float64, from *instance) {
	*n = slices.DeleteFunc(*n, func(old notice) bool { return old.instance == from || old.untilS < nowS })
	*n = append(*n, notice{from, nowS + admit.NoticeS})
}

// noticed uses up the lane's notice with the most room, and returns nil if none has enough.
func (s *Search) noticed(nowS float64, lane plan.Role) *instance {
	if s.needTokens == 0 || s.pool.declines.byRole[lane] < noticesFromShare {
		return nil
	}
	best, notices := -1, s.pool.notices
	for at, n := range notices {
		roomier := best < 0 || n.room.tokens > notices[best].room.tokens
		inLane := n.canary == 0 && s.placer.lane(nowS, n.instance) == lane
		if roomier && inLane && nowS <= n.untilS && s.usable(nowS, n.instance) {
			best = at
		}
	}
	if best < 0 {
		return nil
	}
	s.lastNoticed = notices[best].instance
	s.pool.notices = slices.Delete(notices, best, best+1)
	return s.lastNoticed
}

// lane is an instance's role, for a request that does not ask to be alone.
func (p *Placer) lane(nowS float64, i *instance) plan.Role {
	if role := p.role(nowS, i); role != plan.Solo {
		return role
	}
	return plan.Quick
}
