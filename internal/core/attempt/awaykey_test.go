package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A world's peers have one gate each, which routers reach as they do their own. So a fault of such a gate stands for one of its site, its router or the link.

// withPeers has every request sent away.
func (w *world) withPeers() *world {
	w.away = map[fleet.Pool]*plan.Away{fleet.Large: {Share: 1}}
	for _, peer := range []fleet.Location{east, west} {
		w.away[fleet.Large].Leases = append(w.away[fleet.Large].Leases, plan.Lease{Site: peer.Site, Share: 1, ForS: 4, Allowance: ample})
		w.gates = append(w.gates, &gate{
			name: reach.Gate{Name: peer.Site}, atPeer: true, kept: map[wire.RunID]*run{}, cutOff: map[*router]int{}, rejects: map[*router]int{},
		})
	}
	for _, r := range w.routers {
		r.SetPlan(w.plan())
		r.pingPeers()
	}
	return w
}

// pingPeers never finds a link down, so that requests meet every failure themselves.
func (r *router) pingPeers() {
	if r.world.away != nil {
		r.Peers.Trust(south, []fleet.Location{east, west})
		r.Peers.LinkUp(east.Site, peerTripS)
		r.Peers.LinkUp(west.Site, peerTripS)
	}
}

func (c *call) forward() {
	w, sent, text := c.world, c.Forward, c.text
	verdict := wire.Verdict{Model: big, Gate: c.Site()}
	c.router.ask(reach.Gate{Name: c.Site()}, c.Wait.MostS, func(g *gate) {
		switch {
		case sent.Join != nil:
			verdict.Fate = w.attach(g, wire.Attach{Run: sent.Run, Yields: sent.Join.Yields, GraceS: sent.Join.GraceS, Reader: sent.Reader}, text)
			verdict.Extent = w.extent(g, sent.Run)
			w.seen[fmt.Sprint("fate at a peer ", verdict.Fate)]++
		case g.stopping || w.random.IntN(8) == 0:
			verdict.Refusal = fleet.RefusedBatch
		default:
			w.commit(g, w.reserve(g, sent.Run), text)
		}
	}, func(ok bool, found reach.Symptom) {
		w.log("%s has a verdict on run %d: %v, %+v", c.name, sent.Run, ok, verdict)
		if ok {
			c.Forwarded(w.nowS, verdict)
		} else {
			c.Unanswered(w.nowS, found)
		}
		c.act()
	})
}

func (c *call) copyHome() {
	copied, taken := c.run(c.Source.Run), false
	c.router.ask(c.Gate, c.Wait.MostS, func(g *gate) {
		if taken = !g.stopping; taken {
			g.kept[copied.id], copied.copies = copied, max(copied.copies, wire.HomeCopies)
			c.seen["copied"]++
		}
	}, func(ok bool, _ reach.Symptom) {
		c.Copied(c.nowS, ok && taken)
		c.act()
	})
}

func TestAKeyThatIsSentAwayHasOneAnswerAndEveryClientEnds(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(2000) {
		w := storm(seed).withPeers()
		w.play(400)
		require.Empty(t, w.breaches, story{seed, w})
		for _, c := range w.clients {
			require.NotNil(t, c.end, story{seed, w})
			require.True(t, c.completed() || len(w.clients) > 1 || c.try.Call == 0, "a lone client that names its tries never fails: %v", story{seed, w})
			seen[fmt.Sprint("completed ", c.completed())]++
		}
		for path, count := range w.seen {
			seen[path] += count
		}
	}
	t.Log(seen)
	for _, fate := range []wire.Fate{wire.Joined, wire.Lost, wire.Held} {
		assert.Positive(t, seen[fmt.Sprint("fate at a peer ", fate)], "fate %d", fate)
	}
	assert.Greater(t, seen["copied"], 1000)
	assert.Greater(t, seen["completed true"], 10*seen["completed false"])
}

func TestOneFaultFailsNoClientOfAKeyThatIsSentAway(t *testing.T) {
	for _, f := range nodeFaults {
		for seed := range uint64(100) {
			w := newWorld(seed, 4).withPeers()
			w.length = 100
			first := w.addClient(0, seed%2 == 0)
			w.addClient(0.2+6*w.random.Float64(), seed%4 < 2)
			w.addClient(0.2+w.random.Float64(), seed%8 < 4)
			w.schedule(0.5+4*w.random.Float64(), longestFaultS, f)
			w.play(100)
			require.Empty(t, w.breaches, story{seed, w})
			for _, c := range w.clients {
				require.True(t, c.completed(), "%s: %v", f.name, story{seed, w})
			}
			require.Less(t, first.gapS, fleet.RecoveryGapS, "%s: %v", f.name, story{seed, w})
			require.LessOrEqual(t, w.started(), 2, "%s: %v", f.name, story{seed, w})
		}
	}
}

func TestASecondClientThatCannotReachThePeerLeavesALongAnswerToTheFirst(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 3).withPeers()
		w.length = 500
		first, second := w.addClient(0, true), w.addClient(0.5, true)
		w.pass(1)
		for _, g := range w.gates {
			if g.atPeer && second.current.router != first.current.router {
				g.cutOff[second.current.router]++
			}
		}
		w.play(100)
		require.Equal(t, []any{true, true, 1}, []any{first.completed(), second.completed(), w.started()}, story{seed, w})
	}
}
