package router_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// addCampusRouters adds two routers whose roster has 12,000 gates. All but the site's own rest, so few of those are in a window.
func (s *site) addCampusRouters() {
	roster := *s.routers[0].feed.View().Roster
	roles := slices.Repeat([]plan.Role{plan.Open}, roster.SlotCount)
	resting := make([]plan.Gate, 12_000-len(s.machines))
	nowhere := s.reserve()
	for at := range resting {
		resting[at] = roster.Members[0].Gate
		resting[at].Name, resting[at].Address = fmt.Sprint("resting-", at), nowhere
	}
	roster = roster.Join(resting...)
	roles = append(roles, slices.Repeat([]plan.Role{plan.Resting}, roster.SlotCount-len(roles))...)
	for range 2 {
		s.addRouter(fmt.Sprint("router-", len(s.routers)), &roster)
		f := s.routers[len(s.routers)-1]
		f.feed.hold(&plan.Plan{Version: plan.Version{Epoch: 1, Seq: 1}, Numbering: roster.Numbering, Roles: roles, Rests: 1})
	}
}

func TestACampusServesAndResumesAtGatesToWhichItsRoutersHaveNoLink(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 4, maxRunning: 1, clockScale: 1})
		s.addCampusRouters()
		s.clock.Sleep(s.ctx, 1)
		links := func() int { return int(total(s.routers[2].metrics, "ebbgate_router_links")) }
		assert.Less(t, links(), len(s.machines))

		release := s.holdAll()
		var replies []*reply
		for i := range s.machines { // each fills a machine, so the later ones find room only afar
			key := fmt.Sprint(chat.PrivateKeyPrefix, i)
			first := s.send(ask{router: 1, key: key}).readTo(1)
			require.Len(t, first.tokens(), 1)
			replies = append(replies, s.send(ask{router: 2, key: key, after: first}))
		}
		release()
		for _, r := range replies {
			r.requireWhole(t, answerTokens)
		}
		assert.EqualValues(t, len(s.machines), s.runs.Load())
		assert.Equal(t, len(s.machines), links())
	})
}
