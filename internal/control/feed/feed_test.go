package feed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestReportsGoUpAndPlansComeDownThroughRelays(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	relay := s.hubAs(pki.Relay, "relay", s.hub("follower", root))
	a, b := s.gate("a", relay), s.gate("b", root)
	router, _ := s.router(s.options(pki.Router, "router", relay))
	leader := s.lead(root, 1)

	s.eventually("the gates' loads reach the router", func() bool { return slices.Equal(router.View().Loads, plan.Loads{7, 9, 7, 9}) })
	s.eventually("the gates are seated and the router is heard", func() bool { return seated(a) && seated(b) && leader.heard("router") > 0 })
	roster := router.View().Roster
	for _, member := range roster.Members {
		assert.Equal(t, declaration(t, member.Name, 2), member.Gate)
		assert.Equal(t, roster.Seat(member), map[string]*Node{"a": a, "b": b}[member.Name].View().Seat)
	}
	assert.Nil(t, a.View().Roster, "a gate gets no roster")
	assert.Nil(t, a.View().Loads, "a gate gets no loads")
}

func TestNodesLeaveTheLeaderForAFollower(t *testing.T) {
	s := newSite(t)
	root, follower := s.hub("root"), s.hub("follower")
	s.lead(root, 1)
	gate := s.gate("a", root, follower)
	s.eventually("only the leader is fed, so the gate uses it", func() bool { return streamsTo(gate, root) })
	follower.Follow(root.address)
	s.eventually("the gate moves to the follower", func() bool { return streamsTo(gate, follower) })
}

func TestNodeLeavesAHubThatGetsNoPlans(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	one, other := s.hub("one", root), s.hub("other")
	s.lead(root, 1)
	gate := s.gate("a", one, other)
	s.eventually("the gate uses the fed hub", func() bool { return streamsTo(gate, one) })
	one.Follow("")
	other.Follow(root.address)
	s.eventually("the gate follows the plans", func() bool { return streamsTo(gate, other) })
}

func TestHubThatNeverAnswersDoesNotHoldUpTheSearch(t *testing.T) {
	s := newSite(t)
	root, paused := s.hub("root"), &testHub{address: s.listen().Addr().String()}
	s.lead(root, 1)
	gates := []*Node{s.gate("a", paused, root), s.gate("b", paused, root), s.gate("c", root, paused)}
	s.eventually("every gate is seated", func() bool { return !slices.ContainsFunc(gates, func(n *Node) bool { return !seated(n) }) })
}

// The successor here has an empty disk and never heard the old leader.
func TestSuccessorKeepsTheRosterAndPlansForTheWholeFleet(t *testing.T) {
	s := newSite(t)
	old := s.hub("old")
	follower := s.hub("follower", old)
	a, b := s.gate("a", follower), s.gate("b", follower)
	oldLeader := s.lead(old, 1)
	s.eventually("both are seated", func() bool { return seated(a) && seated(b) })
	s.eventually("the follower has the handover", func() bool {
		left := follower.handover.Load()
		return left != nil && left.gatesHeard == 2
	})
	seatA, seatB := a.View().Seat, b.View().Seat
	oldLeader.stop()
	old.stop()

	fresh := s.hub("fresh")
	follower.Follow(fresh.address)
	s.eventually("the follower hands the roster and handover up", func() bool { return fresh.handover.Load() != nil })
	var memory uint64
	madeAtS, err := (&Lead{hub: fresh.Hub}).Inherit(&memory)
	require.NoError(t, err)
	assert.InDelta(t, follower.handover.Load().madeAtS, madeAtS, 2)
	assert.Equal(t, uint64(1), memory)

	successor := s.lead(fresh, 2)
	s.eventually("the new term arrives", func() bool { return a.View().Held.Version().Term == 2 && b.View().Held.Version().Term == 2 })
	successor.stop()
	assert.Equal(t, []plan.Seat{seatA, seatB}, []plan.Seat{a.View().Seat, b.View().Seat})
	assert.Equal(t, []plan.Role{plan.Open, plan.Open, plan.Open, plan.Open}, successor.first.Roles)
}

func TestDeposedLeaderIsFenced(t *testing.T) {
	s := newSite(t)
	old, successor := s.hub("old"), s.hub("successor")
	stranded, moved := s.gate("stranded", old), s.gate("moved", successor)
	deposed := s.lead(old, 1)
	s.lead(successor, 2)
	s.eventually("each has its own leader's plan", func() bool { return seated(stranded) && seated(moved) })

	require.NoError(t, pass(stranded.holder, moved.holder))
	assert.Equal(t, uint64(2), moved.View().Held.Version().Term)
	require.NoError(t, pass(moved.holder, stranded.holder))
	held, seq := stranded.View().Held.Version(), old.View().Held.Version().Seq
	s.eventually("the old leader plans on", func() bool { return old.View().Held.Version().Seq > seq+2 })
	assert.Equal(t, held, stranded.View().Held.Version())
	assert.Equal(t, uint64(2), held.Term)

	deposed.stop()
	require.NoError(t, pass(moved.holder, old.holder))
	lead := old.Lead(s.ledger)
	defer lead.Resign()
	s.begin(lead)
	lead.Roster()
	err := lead.Publish(s.clock.NowS(), &plan.Plan{Version: plan.Version{Epoch: 1, Term: 1, Seq: 1 << 20}}, nil, nil)
	assert.ErrorContains(t, err, "outranked")
}

func TestRouterRestartsWithEveryControllerDown(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	leader, gate := s.lead(root, 1), s.gate("a", root)
	options := s.options(pki.Router, "router", root)
	options.StateDir = filepath.Join(t.TempDir(), "state")
	_, stop := s.router(options)
	s.eventually("the roster is saved", func() bool {
		data, _ := os.ReadFile(filepath.Join(options.StateDir, rosterFile))
		data, _ = checked(data)
		roster, err := unpackRoster(data)
		return err == nil && len(roster.Members) == 1 && seated(gate)
	})
	stop()
	leader.stop()
	root.stop()

	router, stop := s.router(options)
	s.eventually("the roster is read back", func() bool { return router.View().Roster != nil })
	require.NoError(t, pass(gate.holder, router.holder))
	view := router.View()
	assert.Equal(t, "a:7000", view.Roster.Members[0].Address)
	assert.Equal(t, view.Roster.Numbering, view.Held.Plan.Numbering)
	stop()

	require.NoError(t, os.WriteFile(filepath.Join(options.StateDir, rosterFile), []byte("torn"), 0o600))
	router = NewRouter(options, nil)
	router.loadRoster()
	assert.Nil(t, router.View().Roster)
}

func TestChangedDeclarationKeepsItsSlots(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	s.lead(root, 1)
	gate := s.gate("a", root)
	s.eventually("seated", func() bool { return seated(gate) })
	seat, changed := gate.View().Seat, declaration(t, "a", 2)
	changed.Instances[1].Revision = "v2"
	gate.Declare(changed)
	s.eventually("the roster shows it", func() bool { return root.View().Roster.Members[0].Instances[1].Revision == "v2" })
	seat.Revisions = changed.RevisionsHash()
	assert.Equal(t, seat, root.View().Roster.Seat(root.View().Roster.Members[0]))
}

func TestAGateIsListedOnlyOnceTheRosterHasItsRevisions(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	gate := s.gate("a", root)
	s.lead(root, 1)
	s.eventually("it is seated", func() bool { return seated(gate) })
	changed := declaration(t, "a", 2)
	changed.Instances[1].Revision = "v2"
	gate.Declare(changed)
	s.eventually("it is listed while it gets plans", func() bool {
		held := gate.View().Held
		return gate.Listed() == nil && !held.Stale(s.clock.NowS())
	})
	assert.Equal(t, "v2", root.View().Roster.Members[0].Instances[1].Revision)
}

// rawPeer opens a stream and leaves the rest to the test.
func (s *site) rawPeer(role pki.Role, name string, hub *testHub) *link {
	l, err := dial(s.t.Context(), newHolder(s.options(role, name), nil), hub.address)
	require.NoError(s.t, err)
	s.t.Cleanup(l.close)
	require.NoError(s.t, l.write(appendFrame(nil, kindHello, encode(hello{Format: protocol}))))
	return l
}

func TestNodeSpeaksOnlyForItself(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	unusable := declaration(t, "me", 1)
	unusable.Instances[0].Profile.Decode = nil
	for want, sent := range map[string]struct {
		role pki.Role
		kind kind
		body any
	}{
		"gate me sent a report that is not its own":   {pki.Gate, kindReports, []envelope{{Name: "other"}}},
		"router me sent a report that is not its own": {pki.Router, kindReports, []envelope{{Name: "me"}}},
		"gate me declared a gate that it is not":      {pki.Gate, kindDeclare, []plan.Gate{declaration(t, "other", 1)}},
		"router me declared a gate that it is not":    {pki.Router, kindDeclare, []plan.Gate{declaration(t, "me", 1)}},
		"profile: decode: needs at least one point":   {pki.Gate, kindDeclare, []plan.Gate{unusable}},
	} {
		p := &peer{Peer: pki.Peer{Role: sent.role, Name: "me"}, hub: root.Hub}
		assert.ErrorContains(t, p.takeFromNode(sent.kind, encode(sent.body)), want)
	}
	assert.Empty(t, root.batcher.latest)
}

func TestPeerThatStopsReadingDelaysNobody(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	stuck := s.rawPeer(pki.Router, "stuck", root)
	s.start(func(ctx context.Context) {
		var seq uint64
		s.clock.Every(ctx, plan.PeriodS, func() {
			seq++
			_ = stuck.write(appendFrame(nil, kindReports, encode([]envelope{{Name: "stuck", Router: true, Seq: seq, Body: encode(report.Router{})}})))
		})
	})
	router, _ := s.router(s.options(pki.Router, "router", root))
	lead := root.Lead(s.ledger)
	defer lead.Resign()
	s.begin(lead)
	numbering := lead.Roster().Numbering
	// Far more than the sockets to the stuck peer can hold.
	for seq := range uint64(40) {
		version := plan.Version{Seq: seq + 1}
		loads := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(seq)}).Read(loads) // so that all of it has changed
		require.NoError(t, lead.Publish(s.clock.NowS(), &plan.Plan{Version: version, Numbering: numbering}, convert[plan.Load](loads), nil))
		s.eventually("the other router has the plan", func() bool { return router.View().Held.Version() == version })
	}
	s.eventually("the stuck peer is dropped", func() bool { return root.Stats().Streams[pki.Router] == 1 })
}

func TestFramesFoundAfterAPauseAreDropped(t *testing.T) {
	s := newSite(t)
	l := s.rawPeer(pki.Router, "paused", s.hub("root"))
	l.patience = time.Second
	handled := 0
	err := l.readAll(maxFrameBytes, func(kind, []byte) error {
		handled++
		time.Sleep(l.patience + 100*time.Millisecond)
		return nil
	})
	require.Error(t, err)
	assert.LessOrEqual(t, handled, 1)
}

func TestTwinGatesAreNamedAndLeaveTheRosterAlone(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	leader := s.lead(root, 1)
	first := NewGate(s.options(pki.Gate, "a", root), declaration(t, "a", 2), func(float64) []report.Instance { return make([]report.Instance, 2) })
	stopFirst := s.start(first.Run)
	s.eventually("the first is seated", func() bool { return seated(first) })
	roster, other := root.View().Roster, declaration(t, "a", 3)
	other.Address = "elsewhere:7000"
	s.start(NewGate(s.options(pki.Gate, "a", root), other, func(float64) []report.Instance { return make([]report.Instance, 3) }).Run)
	twins := func() []string {
		if lead := root.batcher.lead.Load(); lead != nil {
			return Ask(lead, (*membership.Tracker).Duplicates)
		}
		return nil
	}
	for term := range uint64(2) {
		s.eventually("they are named", func() bool { return len(twins()) == 1 })
		assert.Equal(t, []string{"two live gates have the name a: the one at a:7000 is used, and the one at elsewhere:7000 gets no work"}, twins())
		assert.Same(t, roster, root.View().Roster)
		leader.stop()
		leader = s.lead(root, term+2)
	}
	stopFirst()
	s.eventually("the other takes the name once it is free", func() bool { return root.View().Roster.Members[0].Address == other.Address })
	assert.Empty(t, twins())
}

func TestNodesGatherOnOneStandIn(t *testing.T) {
	s := newSite(t)
	hubs := []*testHub{s.hub("a"), s.hub("b"), s.hub("behind")}
	slices.SortFunc(hubs[:2], func(a, b *testHub) int { return strings.Compare(a.address, b.address) })
	for _, hub := range hubs[:2] {
		defer hub.Lead(nil).Resign()
	}
	for i := range 6 {
		s.gate(fmt.Sprint(i), hubs...)
	}
	s.eventually("all are on the first", func() bool { return hubs[0].Stats().Streams[pki.Gate] == 6 })
}

func TestNodesStayOnALeaderThatNeedsItsLastFollower(t *testing.T) {
	s := newSite(t)
	root, follower := s.hub("root"), s.hub("follower")
	s.lead(root, 1)
	s.eventually("it leads", func() bool { return root.batcher.lead.Load() != nil })
	root.batcher.lead.Load().KeepNodes(true)
	gate := s.gate("a", root, follower)
	s.eventually("the gate uses the leader", func() bool { return streamsTo(gate, root) })
	follower.Follow(root.address)
	assert.Equal(t, rankRelaying, gate.uplink.current.Load().hubRank(), "so it does not even search")
	root.batcher.lead.Load().KeepNodes(false)
	s.eventually("it moves once there is a follower to spare", func() bool { return streamsTo(gate, follower) })
}

func TestOnlyRoutersGetTheKindsOfRequest(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	follower := s.hub("follower", root)
	router, _ := s.router(s.options(pki.Router, "router", follower))
	gate, lead := s.gate("a", follower), root.Lead(s.ledger)
	defer lead.Resign()
	s.begin(lead)
	require.NoError(t, lead.Publish(s.clock.NowS(), &plan.Plan{Version: plan.Version{Seq: 1}, Numbering: lead.Roster().Numbering}, nil, &estimate.Table{}))
	s.eventually("the plan and the table arrive", func() bool { return router.View().Kinds != nil && gate.View().Held.Plan != nil })
	assert.Nil(t, gate.View().kinds)
}

func TestNodesLeaveAStandInOfAnEarlierEpochForTheLeader(t *testing.T) {
	s := newSite(t)
	keptOut, root := s.hub("kept-out"), s.hub("root")
	s.start(func(ctx context.Context) {
		lead := keptOut.Lead(nil)
		defer lead.Resign()
		lead.KeepNodes(true)
		s.begin(lead)
		for version := (plan.Version{Term: 9, Seq: 1, Interim: 1}); s.clock.Sleep(ctx, plan.PeriodS/2); version.Interim++ {
			assert.NoError(t, lead.Publish(s.clock.NowS(), &plan.Plan{Version: version, Numbering: lead.Roster().Numbering}, nil, nil))
		}
	})
	gate := s.gate("a", keptOut, root)
	s.eventually("the gate uses the stand-in", func() bool { return streamsTo(gate, keptOut) })
	s.lead(root, 1)
	s.eventually("it moves to the leader", func() bool { return streamsTo(gate, root) && gate.View().Held.Version().Epoch == 1 })
}
