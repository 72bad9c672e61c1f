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
		lead := root.Lead(false)
		defer lead.Resign()
		lead.Begin()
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
	s.eventually("the command starts", func() bool { return alone.View().Held.CommandID(s.clock.NowS()) == "cut" })
	stop()

	successor := s.hub("successor")
	options.Controllers = []string{successor.address}
	lead := successor.Lead(false)
	router, _ := s.router(options)
	var told report.Router
	s.eventually("the next controller is told", func() bool {
		for _, heard := range lead.Collect().Routers {
			told = heard.Report
		}
		return len(told.Starts) > 0
	})
	lead.Resign()
	require.Equal(t, []plan.Start{start}, told.Starts)
	require.NotNil(t, told.Unled)
	assert.EqualValues(t, 9, told.Unled.Version.Term, "it names the saved plan")
	s.lead(successor, 1)
	s.eventually("any plan replaces the saved one", func() bool { return router.View().Held.Version().Term == 1 })
}
