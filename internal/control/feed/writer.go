package feed

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// gatesPerWholePlan is about how many gates get each plan whole, in turn. A router that restarts
	// while every controller is down finds it on them, and a gate's bytes do not grow with the fleet.
	gatesPerWholePlan = 50
	// When the commands change, every gate gets a whole plan within urgentTurns more plans, so that any can tell a router of a cut.
	urgentTurns = 5
	// wantS is how long a gate gets whole plans after it has asked for them on a router's behalf.
	wantS = 1.0
)

// sent is what a peer has been given.
type sent struct {
	// plan is the last plan that the peer was sent any part of, and whole is the last that it was sent in full.
	plan, whole *wholePlan
	loads       *table
	roster      digest
	seat        *plan.Seat
	kinds       *packedKinds
	handover    *handover
	revoked     *signedRevocations
	// toldRoster is set once a router or relay has had a kindFirstRoster.
	toldRoster bool
	// These are for a gate. commands is the Digest of its last whole plan. turn grows with each plan, and at 1 the gate gets
	// a whole one.
	commands uint64
	turn     float64
}

// framePool keeps a thousand writers from each holding a plan-sized buffer.
var framePool = sync.Pool{New: func() any { return new([]byte) }}

// writeAll sends the difference between what the hub holds and what the peer was
// given. Nothing is queued, so a slow peer costs no memory and delays only itself.
func (p *peer) writeAll(ctx context.Context, greeted hello) {
	given := sent{roster: greeted.Roster, commands: greeted.Commands, turn: rand.Float64()}
	for p.stale.wait(ctx) {
		frames, _ := framePool.Get().(*[]byte)
		*frames = p.catchUp((*frames)[:0], &given)
		p.hub.sentBytes.Add(uint64(len(*frames)))
		err := p.write(*frames)
		framePool.Put(frames)
		if err != nil {
			return
		}
	}
}

func (p *peer) catchUp(frames []byte, given *sent) []byte {
	view := p.hub.View()
	frames = appendFrame(frames, kindHeartbeat, p.hub.heartbeat(view, p.hub.Clock.NowS()-*p.heardAtS.Load()))
	if left := p.hub.handover.Load(); p.Role == pki.Controller && left != given.handover {
		frames, given.handover = p.hub.appendHandover(frames, left), left
	}
	if listed := p.hub.unplanned.Load(); listed != nil && listed != given.revoked && p.Role != pki.Controller {
		frames, given.revoked = appendFrame(frames, kindRevoked, encode(listed)), listed
	}
	switch {
	case p.hub.restored.Load() || view.whole == nil:
		if (p.Role == pki.Router || p.Role == pki.Relay) && view.roster != nil && !given.toldRoster {
			frames, given.toldRoster = appendFrame(frames, kindFirstRoster, view.roster.bytes), true
		}
		return frames
	case p.Role == pki.Gate:
		return p.catchUpGate(frames, view, given)
	}
	plain := len(frames)
	if roster := view.confirmedRoster(); roster != nil {
		if given.roster != roster.digest {
			frames, given.roster = appendFrame(frames, kindRoster, roster.bytes), roster.digest
		}
		if given.kinds != view.kinds {
			frames, given.kinds = appendFrame(frames, kindKinds, view.kinds.bytes), view.kinds
		}
		if view.loads != nil && given.loads != view.loads && view.LoadsAtS == view.Held.MadeAtS {
			frames = appendFrame(frames, kindLoads, view.loads.patchFrom(given.loads))
			given.loads = view.loads
		}
	}
	if given.whole == view.whole && len(frames) == plain {
		return frames
	}
	var base *table
	if given.whole != nil {
		base = given.whole.detail
	}
	given.whole = view.whole
	return p.hub.appendWhole(frames, view, base)
}

// catchUpGate appends a gate's own slots, or the whole plan if the gate has asked for that or its turn has come.
func (p *peer) catchUpGate(frames []byte, view *View, given *sent) []byte {
	roster, news := view.confirmedRoster(), given.plan != view.whole
	if now := p.seatIn(roster); roster != nil && now != nil && (given.seat == nil || *given.seat != now.seat) {
		frames = appendFrame(frames, kindSeat, encode(now.seat))
		given.seat = &now.seat
		news = true
	}
	if news && roster != nil {
		turns := max(float64(len(roster.Members))/gatesPerWholePlan, 1)
		// The first plan of a command is the one that must be quick. At a campus, thousands of whole plans would hold it up.
		if given.commands != view.whole.plan.Digest && given.plan != nil && given.plan.Plan.Digest == view.whole.plan.Digest {
			turns = min(turns, urgentTurns)
		}
		given.turn += 1 / turns
	}
	wantedAtS := p.wantedAtS.Load()
	wanted := wantedAtS != nil && p.hub.Clock.NowS()-*wantedAtS < wantS && given.whole != view.whole
	given.plan = view.whole
	if wanted && roster != nil && given.roster != roster.digest { // the router needs it too
		frames, given.roster = appendFrame(frames, kindRoster, roster.bytes), roster.digest
	}
	switch {
	case wanted, news && (roster == nil || given.turn >= 1):
		given.whole = view.whole
		given.commands = view.whole.plan.Digest
		given.turn = math.Mod(given.turn, 1)
		return p.hub.appendWhole(frames, view, nil)
	case news:
		return p.hub.appendExcerpt(frames, view, roster.member(p.Name))
	}
	return frames
}
