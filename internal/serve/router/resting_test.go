package router_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// restKeeper rests the machine that keeps an answer, and switches it off once its gate has confirmed. off lists those that rest already.
func (s *site) restKeeper(off []*machine) []*machine {
	s.awaitIdle()
	keeper := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool {
		return !slices.Contains(off, m) && total(m.metrics, "ebbgate_gate_kept_bytes") > 0
	})]
	off = append(off, keeper)
	next := &plan.Plan{Version: plan.Version{Term: 2, Seq: uint64(len(off))}, Numbering: 1, Rests: uint64(len(off))}
	if last := s.routers[0].feed.View().Held.Plan; last != nil {
		next.Hosted = last.Hosted
	}
	for _, m := range s.machines {
		role := plan.Open
		if slices.Contains(off, m) {
			role = plan.Resting
		}
		next.Roles = append(next.Roles, role, role)
	}
	for _, f := range s.routers {
		f.feed.hold(next)
	}
	keeper.feed.hold(next)
	s.await("the gate to confirm that it is clear", func() bool { return keeper.gate.Report(s.clock.NowS())[0].Cleared > 0 })
	keeper.isolate()
	return off
}

func TestAPrivateKeysAnswerOutlivesTheRestsOfItsGateAndOfTheNext(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 4, routers: 2, clockScale: 1})
		own := ask{key: chat.PrivateKeyPrefix + "one"}
		own.router, own.after, own.withoutText = 1, s.send(own).readTo(2), true
		var off []*machine
		for range 2 {
			off = s.restKeeper(off)
			s.send(own).requireWhole(t, answerTokens)
		}
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestAPrivateKeysAnswerOutlivesTheRestOfItsGateAtAPeer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 3, clockScale: 1, adjust: func(key *auth.Key) { key.MayRunIn = fleet.Anywhere }})
		own := ask{key: chat.PrivateKeyPrefix + "one"}
		own.after, own.withoutText = p.south.send(own).readTo(2), true
		p.east.restKeeper(nil)
		p.south.send(own).requireWhole(t, answerTokens)
		assert.Equal(t, []int64{0, 1}, p.runs())
	})
}
