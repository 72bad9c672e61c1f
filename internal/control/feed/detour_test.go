package feed

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/membership"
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
	warned := func() bool {
		return slices.ContainsFunc(Ask(root.batcher.lead.Load(), (*membership.Tracker).Nodes), func(node report.Node) bool {
			return node.Gate && slices.Contains(node.Problems, detourProblem)
		})
	}
	s.eventually("operators are told", warned)
	gate.uplink.setHubs(root.address)
	s.eventually("until its own stream works", func() bool { return !warned() })
}

func TestACutOffRouterGetsWholePlansFromAGateThatHadOnlyExcerpts(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	var absent []plan.Gate
	for i := range 100 * gatesPerWholePlan {
		absent = append(absent, plan.Gate{Name: fmt.Sprint("absent-", i)})
	}
	s.ledger.record = membership.Import(new(plan.Roster{Numbering: 1}.Join(absent...)))
	leader, near, far := s.lead(root, 1), s.gate("near", root), s.gate("far", root)
	router, _ := s.router(s.options(pki.Router, "router", root))
	linkTo(router, near, far)
	linkTo(far, router)
	s.eventually("the gates have excerpts", func() bool {
		return seated(far) && seated(near) && len(near.View().Held.Plan.Roles) == 2 && len(router.View().Loads) == 4
	})

	router.uplink.setHubs()
	far.uplink.setHubs()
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
	router.uplink.setHubs()
	s.eventually("its stream has ended", func() bool { return !router.uplink.current.Load().open() })
	s.gate("new", root)
	s.eventually("it has the next", lists(2))

	require.NoError(t, router.takeRoster(packRoster(router.View().Roster.Leave("new")).bytes))
	assert.True(t, lists(2)(), "no plan names that roster")
}

func TestARouterCannotSpeakForAGate(t *testing.T) {
	s := newSite(t)
	hub := NewHub(s.options(pki.Controller, "root"))
	gate, router := trust{s.authority.Identity(pki.Gate, "a")}, trust{s.authority.Identity(pki.Router, "router")}
	own, other := &carriedReport{Report: envelope{Name: "a", Seq: 1}}, declaration(t, "b", 1)
	altered := must(decode[signedReport](own.sign(gate)))
	altered.Report = encode(carriedReport{Report: envelope{Name: "a", Seq: 2}})
	for name, forged := range map[string][]byte{
		"signed by the router": own.sign(router), "signed by another gate": own.sign(trust{s.authority.Identity(pki.Gate, "b")}),
		"altered": encode(altered), "nameless": (&carriedReport{}).sign(gate), "as a hub": (&carriedReport{Report: envelope{Name: "a", Hub: true}}).sign(gate),
	} {
		require.Error(t, hub.takeCarriedReport(forged), name)
	}
	assert.Empty(t, hub.batcher.latest)
	require.NoError(t, hub.takeCarriedReport(own.sign(gate)))
	assert.Len(t, hub.batcher.latest, 1)
	own.Declared = &other
	assert.ErrorContains(t, hub.takeCarriedReport(own.sign(gate)), "declared a gate that it is not")
}
