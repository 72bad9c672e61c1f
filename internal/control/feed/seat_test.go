package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAGateFollowsNoSlotThatANewLeaderMayHaveGivenAway(t *testing.T) {
	s := newSite(t)
	signer := trust{s.authority.Identity(pki.Controller, "leader")}
	gate := NewGate(s.options(pki.Gate, "late"), declaration(t, "late", 1), nil)
	before := plan.Roster{Numbering: 5}.Join(declaration(t, "a", 1))
	admitted := before.Join(declaration(t, "late", 1))
	grown := admitted.Join(declaration(t, "b", 1))
	forked := before.Join(declaration(t, "other", 1))
	rejoined := forked.Join(declaration(t, "late", 1))
	seq := uint64(0)
	// Every slot is closed. Only a peer with the roster can give a seat.
	roleAfter := func(term uint64, roster plan.Roster, seated bool) plan.Role {
		seq++
		p := &plan.Plan{Version: plan.Version{Term: term, Seq: seq}, Numbering: 5}
		for range roster.SlotCount {
			p.Roles = append(p.Roles, plan.Closed)
		}
		packed, frames := packRoster(roster), []byte(nil)
		if seated {
			frames = appendFrame(nil, kindSeat, encode(roster.Seat(*packed.member("late"))))
		}
		signed := seal(signer, p, packed.digest)
		require.NoError(t, takeFrames(gate.holder, append(frames, wholeFrames(signed, append(age(0), signed.bytes...))...)))
		view := gate.View()
		require.Equal(t, p.Version, view.Held.Version())
		return view.Held.Role(view.Held.MadeAtS, view.Seat.Numbering, view.Seat.FirstSlot)
	}
	assert.Equal(t, plan.Closed, roleAfter(1, admitted, true))
	assert.Equal(t, plan.Closed, roleAfter(1, grown, false), "one leader only adds to its roster")
	assert.Equal(t, plan.Closed, roleAfter(2, grown, false), "its successor has the same")
	assert.Equal(t, plan.Open, roleAfter(3, forked, false), "that is another gate's slot")
	assert.Equal(t, plan.Open, roleAfter(3, forked, false))
	assert.Equal(t, plan.Closed, roleAfter(3, rejoined, true))
}
