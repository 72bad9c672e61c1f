package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestPatchesRebuildAnyRunOfTables(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sent, held *table
	var list []byte
	for range 300 {
		list = slices.Clone(list)
		if random.IntN(5) == 0 {
			list = append(list, make([]byte, 500)...)[:random.IntN(500)]
		}
		for range random.IntN(len(list)/4 + 1) {
			list[random.IntN(len(list))] = byte(random.Uint32())
		}
		next := newTable(list)
		encoded := next.patchFrom(sent)
		_, _ = patched(held, append(encoded[:len(encoded)/2:len(encoded)/2], byte(random.Uint32()))) // it must not panic
		sent, held = next, must(patched(held, encoded))
		require.True(t, slices.Equal(list, held.bytes))
	}
	_, err := patched(nil, encodePatch([]byte{1}, []byte{2}))
	require.ErrorIs(t, err, errBadPatch, "it has no table to start from")
	beyond := patch{Whole: true, Size: 2, Gaps: deflate(&deflaters, []byte{2}), Differences: deflate(&deflaters, []byte{1})}
	_, err = patched(nil, encode(beyond))
	assert.ErrorIs(t, err, errBadPatch)
}

// tap is a hub with a fleet's roster, and its stream to one node, with no socket between.
type tap struct {
	t     *testing.T
	lead  *Lead
	peer  *peer
	given sent
	node  *Node
	ahead preamble
	plan  *plan.Plan
}

func (s *site) tap(role pki.Role, gates int) *tap {
	hub, kind := NewHub(s.options(pki.Controller, "leader")), declaration(s.t, "", 5)
	var fleet []plan.Gate
	for i := range gates {
		fleet = append(fleet, plan.Gate{Name: fmt.Sprint("gate-", i), Instances: kind.Instances})
	}
	roster := packRoster(plan.Roster{Numbering: 5}.Join(fleet...))
	p := &tap{t: s.t, lead: &Lead{hub: hub, roster: roster}, node: newNode(s.options(role, "gate-77")), plan: cutPlan(roster.SlotCount)}
	p.peer = &peer{Peer: p.node.Identity.Peer, hub: hub}
	if p.peer.hear(); role == pki.Gate {
		p.peer.declared.Store(&declared{Gate: fleet[77]})
	}
	return p
}

// publish changes one role in a hundred, and returns the bytes that the node is sent.
func (p *tap) publish() int {
	p.plan = p.plan.With(plan.Excerpt{Roles: slices.Clone(p.plan.Roles), Groups: p.plan.Schedule.Groups}, p.plan.Pools)
	p.plan.Version.Seq++
	for at := int(p.plan.Version.Seq % 100); at < len(p.plan.Roles); at += 100 {
		p.plan.Roles[at] = (p.plan.Roles[at] + 1) % plan.Heavy
	}
	require.NoError(p.t, p.lead.Publish(p.node.Clock.NowS(), p.plan, convert[plan.Load](p.plan.Roles), nil))
	frames := p.peer.catchUp(nil, &p.given)
	require.NoError(p.t, takeFramesAfter(p.node.holder, frames, &p.ahead))
	return len(frames)
}

func TestAGateGetsItsOwnSlotsInBytesThatDoNotGrowWithTheFleet(t *testing.T) {
	s := newSite(t)
	bytes := map[int]int{}
	for _, gates := range []int{200, 2000} {
		p := s.tap(pki.Gate, gates)
		for range 80 {
			bytes[gates] += p.publish()
			view, whole := p.node.View(), plan.Held{Plan: p.plan, MadeAtS: p.node.View().Held.MadeAtS}
			for _, ageS := range []float64{0, 10 * plan.StaleS} {
				for slot := view.Seat.FirstSlot; slot < view.Seat.FirstSlot+5; slot++ {
					require.Equal(t, whole.Role(whole.MadeAtS+ageS, 5, slot), view.Held.Role(whole.MadeAtS+ageS, view.Seat.Numbering, slot))
				}
			}
		}
		assert.False(t, p.node.View().wholeVersion().Lags(p.plan.Version, uint64(gates/gatesPerWholePlan)), "it has had its turn at a whole plan")
		p.publish()
		p.plan.Digest++
		for range urgentTurns + 1 {
			p.publish()
		}
		assert.Equal(t, p.plan.Digest, p.node.View().whole.plan.Digest, "a new command reaches it whole")
	}
	assert.Less(t, float64(bytes[2000]), 1.2*float64(bytes[200]))
}

func TestACommandsFirstPlanBringsNoGatesTurnForward(t *testing.T) {
	p := newSite(t).tap(pki.Gate, 2000)
	p.publish()
	p.given.turn = 0.9
	p.plan.Digest++
	first := p.publish()
	assert.Equal(t, p.plan.Digest, p.node.View().Held.Plan.Digest)
	assert.Less(t, first, p.publish(), "the second is whole")
}

func TestARouterGetsWhatHasChanged(t *testing.T) {
	p := newSite(t).tap(pki.Router, 2000)
	p.publish()
	for range 10 {
		assert.Less(t, p.publish(), 1500)
		assert.Equal(t, p.plan, p.node.View().Held.Plan)
		assert.Equal(t, convert[plan.Load](p.plan.Roles), []plan.Load(p.node.View().Loads))
	}
}

func TestAnExcerptThatDoesNotFitItsScheduleIsRefused(t *testing.T) {
	s := newSite(t)
	signed, gate := signPlan(trust{s.authority.Identity(pki.Controller, "leader")}, cutPlan(8), digest{}), newNode(s.options(pki.Gate, "a"))
	for _, groups := range [][]uint8{nil, {2}} {
		frames := appendFrame(nil, kindExcerpt, encode(plan.Excerpt{Roles: []plan.Role{plan.Open}, Groups: groups}))
		assert.Error(t, takeFrames(gate.holder, appendFrame(frames, kindPlan, age(0), signed.bytes)))
	}
	assert.Nil(t, gate.View().Held.Plan)
}
