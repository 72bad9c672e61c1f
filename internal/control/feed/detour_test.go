package feed

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// wire stands in for the link between a router and a gate.
type wire struct{ from, to *Node }

func (w wire) Write(note []byte) (int, error) {
	w.to.Hear(wire{w.to, w.from}, slices.Clone(note))
	return len(note), nil
}

func linkTo(node *Node, others ...*Node) {
	node.Neighbours(func() (wires []io.Writer) {
		for _, other := range others {
			wires = append(wires, wire{node, other})
		}
		return wires
	})
}

// keepsUp waits until the leader has had more reports from a node, and the node more of its plans.
func (s *site) keepsUp(leader *testLeader, node *Node) {
	s.t.Helper()
	name := node.Identity.Name
	heard, seq := leader.heard(name), node.View().Held.Version().Seq
	s.eventually(name+" keeps up", func() bool { return leader.heard(name) > heard+3 && node.View().Held.Version().Seq > seq+3 })
}

func TestAGateThatNeverReachesAControllerJoinsByWayOfARouter(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	leader := s.lead(root, 1)
	router, _ := s.router(s.options(pki.Router, "router", s.hub("follower", root)))
	options := s.options(pki.Gate, "a")
	options.About = func() report.About { return report.About{Config: "same"} }
	gate := NewGate(options, declaration(t, "a", 2), func(float64) []report.Instance { return []report.Instance{{Load: 7}, {Load: 9}} })
	linkTo(gate, router)
	s.start(gate.Run)

	s.eventually("its load reaches the router", func() bool { return slices.Equal(router.View().Loads, plan.Loads{7, 9}) && seated(gate) })
	s.keepsUp(leader, gate)
	s.eventually("operators are told", func() bool {
		nodes := root.batcher.lead.Load().Nodes()
		return len(nodes) == 1 && slices.Contains(nodes[0].Problems, detourProblem)
	})
	gate.uplink.aim(root.address)
	s.eventually("until its own stream works", func() bool { return len(root.batcher.lead.Load().Nodes()[0].Problems) == 0 })
}

func TestACutOffRouterGetsWholePlansFromAGateThatHadOnlyExcerpts(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	var absent []plan.Gate
	for i := range 100 * gatesPerWholePlan {
		absent = append(absent, plan.Gate{Name: fmt.Sprint("absent-", i)})
	}
	root.change(func(view *View) bool {
		view.setRoster(packRoster(plan.Roster{Numbering: 1}.Join(absent...)))
		return true
	})
	leader, near, far := s.lead(root, 1), s.gate("near", root), s.gate("far", root)
	router, _ := s.router(s.options(pki.Router, "router", root))
	linkTo(router, near, far)
	linkTo(far, router)
	s.eventually("the gates have excerpts", func() bool {
		return seated(far) && seated(near) && len(near.View().Held.Plan.Roles) == 2 && len(router.View().Loads) == 4
	})

	router.uplink.aim()
	far.uplink.aim()
	for range 2 {
		s.keepsUp(leader, router)
		s.keepsUp(leader, far)
	}
	assert.Len(t, router.View().Held.Plan.Roles, 4)
}

func TestACutOffRouterLearnsOfANewGate(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	s.lead(root, 1)
	near := s.gate("near", root)
	router, _ := s.router(s.options(pki.Router, "router", root))
	linkTo(router, near)
	lists := func(gates int) func() bool {
		return func() bool { return router.View().Roster != nil && len(router.View().Roster.Members) == gates }
	}
	s.eventually("it has the roster", lists(1))
	router.uplink.aim()
	s.eventually("its stream has ended", func() bool { return !router.uplink.current.Load().open() })
	s.gate("new", root)
	s.eventually("it has the next", lists(2))

	require.NoError(t, router.takeRoster(packRoster(router.View().Roster.Leave("new")).bytes))
	assert.True(t, lists(2)(), "no plan names that roster")
}

func TestALeaderDropsMostGatesOnlyIfNoRouterCanBeUsingThem(t *testing.T) {
	roster := packRoster(plan.Roster{}.Join(plan.Gate{Name: "a"}, plan.Gate{Name: "b"}, plan.Gate{Name: "c"}))
	gate := func(name string) nodeName { return nodeName{name: name} }
	router := func(name string) nodeName { return nodeName{name: name, router: true} }
	for name, c := range map[string]struct {
		silent []nodeName
		drops  bool
	}{
		"it hears every router":      {[]nodeName{gate("b"), gate("c")}, true},
		"a router is silent too":     {[]nodeName{gate("b"), gate("c"), router("z")}, false},
		"it has led only since then": {nil, false},
	} {
		lead := NewHub((&site{t: t, authority: pkitest.New(t), clock: clock.New(1)}).options(pki.Controller, "c")).Lead(false)
		lead.Resign()
		hear := func(atS float64, nodes ...nodeName) {
			for _, node := range nodes {
				lead.receive(atS, []envelope{{Name: node.name, Router: node.router, Body: encode(report.Router{})}})
			}
		}
		hear(1, c.silent...)
		hear(100, gate("a"), router("x"), router("y"))
		assert.Equal(t, c.drops, lead.names.hearsSite(50, roster), name)
	}
}

func TestARouterCannotSpeakForAGate(t *testing.T) {
	s := newSite(t)
	hub := NewHub(s.options(pki.Controller, "root"))
	gate, router := trust{s.authority.Identity(pki.Gate, "a")}, trust{s.authority.Identity(pki.Router, "router")}
	own, other := &letter{Report: envelope{Name: "a", Seq: 1}}, declaration(t, "b", 1)
	altered := must(decode[signedLetter](own.sign(gate)))
	altered.Letter = encode(letter{Report: envelope{Name: "a", Seq: 2}})
	for name, forged := range map[string][]byte{
		"signed by the router": own.sign(router), "signed by another gate": own.sign(trust{s.authority.Identity(pki.Gate, "b")}),
		"altered": encode(altered), "nameless": (&letter{}).sign(gate), "as a hub": (&letter{Report: envelope{Name: "a", Hub: true}}).sign(gate),
	} {
		require.Error(t, hub.takeLetter(forged), name)
	}
	assert.Empty(t, hub.batcher.latest)
	require.NoError(t, hub.takeLetter(own.sign(gate)))
	assert.Len(t, hub.batcher.latest, 1)
	own.Declared = &other
	assert.ErrorContains(t, hub.takeLetter(own.sign(gate)), "declared a gate that it is not")
}

func TestOnlyALeaderThatHearsTheSiteForgetsGates(t *testing.T) {
	for _, hearsRouter := range []bool{false, true} {
		s := &site{t: t, authority: pkitest.New(t), clock: clock.New(1)}
		hub, longAgoS := NewHub(s.options(pki.Controller, "c")), s.clock.NowS()-2*ForgetS
		lead := hub.Lead(false)
		lead.Resign() // so that only the test revises
		hub.change(func(view *View) bool {
			view.setRoster(packRoster(plan.Roster{Numbering: 1}.Join(declaration(t, "a", 1))))
			view.Held = plan.Held{Plan: &plan.Plan{}, MadeAtS: s.clock.NowS() + 60}
			return true
		})
		lead.Begin()
		lead.heardTooFewAtS = longAgoS
		router := envelope{Name: "router", Router: true, Body: encode(report.Router{})}
		lead.receive(longAgoS, []envelope{{Name: "a", Body: encode(report.Gate{})}, router})
		if hearsRouter {
			lead.receive(s.clock.NowS()+60, []envelope{router})
		}
		lead.revise()
		assert.Equal(t, hearsRouter, len(lead.Roster().Members) == 0)
	}
}
