package feed

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestARouterFollowsItsSavedScheduleWhenEveryNodeHasRestarted(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	start := plan.Start{CommandID: "cut", AtS: 1, BaselineKW: 70}
	stopLeader := s.start(func(ctx context.Context) {
		lead := root.Lead(s.ledger)
		defer lead.Resign()
		s.begin(lead)
		for seq := uint64(1); s.clock.Sleep(ctx, plan.PeriodS); seq++ {
			p := plan.Plan{Version: plan.Version{Epoch: 1, Term: 9, Seq: seq}, Numbering: lead.Roster().Numbering, Schedule: &plan.Schedule{
				Stages: []plan.Stage{{}, {AtS: start.AtS, CommandID: start.CommandID}}, Starts: []plan.Start{start},
			}}
			assert.NoError(t, lead.Publish(s.clock.NowS(), &p, nil, nil))
		}
	})
	options := s.options(pki.Router, "router", root)
	options.StateDir = t.TempDir()
	_, stop := s.router(options)
	s.eventually("the plan is saved", func() bool {
		_, err := os.Stat(filepath.Join(options.StateDir, planFile))
		return err == nil
	})
	stop()
	stopLeader()
	root.stop()

	alone, stop := s.router(options)
	s.eventually("it has read its files", func() bool { return alone.View().Roster != nil || alone.View().Steering().Plan != nil })
	assert.NotNil(t, alone.View().Steering().Plan, "it places no request without the saved cordons")
	s.eventually("the command starts", func() bool { return alone.View().Held.CommandID(s.clock.NowS()) == "cut" })
	stop()

	successor := s.hub("successor")
	options.Controllers = []string{successor.address}
	lead := successor.Lead(s.ledger)
	router, _ := s.router(options)
	var told report.Router
	s.eventually("the next controller is told", func() bool {
		for _, heard := range lead.Collect().Routers {
			told = heard.Report
		}
		return len(told.Starts) > 0
	})
	lead.Resign()
	require.Len(t, told.Starts, 1)
	lateS := told.Starts[0].AtS - start.AtS
	assert.Positive(t, lateS, "no node ran when it fell due")
	assert.Equal(t, plan.Start{CommandID: "cut", AtS: told.Starts[0].AtS, AheadS: -lateS, BaselineKW: 70}, told.Starts[0])
	require.NotNil(t, told.Unled)
	assert.EqualValues(t, 9, told.Unled.Version.Term, "it names the saved plan")
	s.lead(successor, 1)
	s.eventually("any plan replaces the saved one", func() bool { return router.View().Held.Version().Term == 1 })
}

func TestARouterTellsOnlyOfWhatItHasDelivered(t *testing.T) {
	view := &View{Held: plan.Held{Plan: &plan.Plan{Schedule: &plan.Schedule{
		Stages: []plan.Stage{
			{CommandID: "begun"}, {AtS: 10, CommandID: "over"}, {AtS: 20}, {AtS: 30, CommandID: "late"}, {AtS: 60, CommandID: "due"},
		},
		Starts: []plan.Start{{CommandID: "begun", AtS: -5}, {CommandID: "over", AtS: 10}, {CommandID: "late", AtS: 30}, {CommandID: "due", AtS: 60}},
	}}}}
	var recalled recalledStarts
	recalled.at(50, view)
	assert.Equal(t,
		[]plan.Start{{CommandID: "begun", AtS: -5}, {CommandID: "late", AtS: 50, AheadS: -20}, {CommandID: "due", AtS: 60}}, recalled.at(70, view))
}

func TestAPlanIsSavedWhenOtherSlotsAreBarred(t *testing.T) {
	held := func(roles ...plan.Role) plan.Held { return plan.Held{Plan: &plan.Plan{Roles: roles}} }
	assert.True(t, worthSaving(held(plan.Open, plan.Barred), held(plan.Open)), "a cordoned machine joins")
	assert.True(t, worthSaving(held(plan.Open, plan.Open), held(plan.Open, plan.Barred)), "a machine takes a free slot")
	assert.False(t, worthSaving(held(plan.Closed, plan.Barred), held(plan.Open, plan.Barred)))
}

func TestNodesKeepTheirPlanFromALeaderThatLacksAChange(t *testing.T) {
	s := newSite(t)
	lead := func(hub *testHub, version plan.Version, marks ...uint32) (stop func()) {
		return s.start(func(ctx context.Context) {
			lead := hub.Lead(s.ledger)
			defer lead.Resign()
			s.begin(lead)
			for version.Seq = 1; s.clock.Sleep(ctx, plan.PeriodS); version.Seq++ {
				roster := lead.Roster()
				p := plan.Plan{
					Version: version, Numbering: roster.Numbering, Roles: make([]plan.Role, roster.SlotCount),
					MadeAtMS: 1, Digest: uint64(len(marks)) << plan.HashBits, Marks: marks,
				}
				assert.NoError(t, lead.Publish(s.clock.NowS(), &p, nil, nil))
			}
		})
	}
	root, restored := s.hub("root"), s.hub("restored")
	stopLeader := lead(root, plan.Version{Epoch: 1, Term: 1}, 7, 8)
	options := s.options(pki.Router, "router", root, restored)
	options.StateDir = t.TempDir()
	gate := s.gate("gate", root, restored)
	_, stop := s.router(options)
	s.eventually("the plan is held and saved", func() bool {
		_, err := os.Stat(filepath.Join(options.StateDir, planFile))
		return err == nil && seated(gate)
	})
	stop()
	stopLeader()
	root.stop()

	stopLeader = lead(restored, plan.Version{Epoch: 1, Term: 2}, 7, 5, 6)
	router, _ := s.router(options)
	s.eventually("both hear the restored leader", func() bool {
		return router.View().Held.Plan != nil && streamsTo(gate, restored) && streamsTo(router, restored)
	})
	s.clock.Sleep(t.Context(), 2*plan.PeriodS)
	for _, node := range []*Node{gate, router} {
		assert.Equal(t, plan.Marks{7, 8}, node.View().Held.Plan.Marks)
	}

	stopLeader()
	lead(restored, plan.Version{Epoch: 2, Term: 3}, 7)
	s.eventually("a recovery is followed", func() bool {
		return gate.View().Held.Version().Epoch == 2 && router.View().Held.Version().Epoch == 2
	})
}

func TestARouterThatRestartsTellsOfACutThatItHadDeliveredAlone(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	start := plan.Start{CommandID: "cut", AtS: 1, BaselineKW: 70}
	stopLeader := s.start(func(ctx context.Context) {
		lead := root.Lead(s.ledger)
		defer lead.Resign()
		s.begin(lead)
		for seq := uint64(1); s.clock.Sleep(ctx, plan.PeriodS); seq++ {
			p := plan.Plan{Version: plan.Version{Epoch: 1, Term: 9, Seq: seq}, Numbering: lead.Roster().Numbering, Schedule: &plan.Schedule{
				Stages: []plan.Stage{{}, {AtS: 1, CommandID: "cut"}, {AtS: 1.2}}, Starts: []plan.Start{start},
			}}
			assert.NoError(t, lead.Publish(s.clock.NowS(), &p, nil, nil))
		}
	})
	options := s.options(pki.Router, "router", root)
	options.StateDir = t.TempDir()
	first, stop := s.router(options)
	s.eventually("it has a plan", func() bool { return first.View().Held.Plan != nil })
	stopLeader()
	root.stop()
	s.eventually("the cut is over", func() bool { return first.View().Held.Stale(s.clock.NowS()) })
	stop()

	successor := s.hub("successor")
	options.Controllers = []string{successor.address}
	lead := successor.Lead(s.ledger)
	defer lead.Resign()
	s.router(options)
	var told []report.Router
	s.eventually("it reports", func() bool {
		for _, heard := range lead.Collect().Routers {
			told = append(told, heard.Report)
		}
		return len(told) > 0
	})
	assert.Equal(t, []plan.Start{start}, told[0].Starts)
}

func TestAFeedsCapsAreSavedAsTheyComeAndGo(t *testing.T) {
	held := func(atS float64, role plan.Role) plan.Held {
		return plan.Held{Plan: &plan.Plan{Roles: []plan.Role{role}}, MadeAtS: atS}
	}
	assert.True(t, worthSaving(held(1, plan.Capped), held(0, plan.Open)))
	assert.False(t, worthSaving(held(1, plan.Capped), held(0, plan.Capped)))
	assert.True(t, worthSaving(held(11, plan.Capped), held(0, plan.Capped)))
	assert.True(t, worthSaving(held(11, plan.Open), held(0, plan.Capped)))
	assert.False(t, worthSaving(held(11, plan.Open), held(0, plan.Closed)))
}
