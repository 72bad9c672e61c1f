//go:build long

package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/rest"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

// restingSite has six machines and next to no traffic, so that two may rest. Its machines wake in a minute, and its clock is fast.
type restingSite struct {
	*local.Cluster
	t *testing.T
}

const restClockScale = 6

func startRestingSite(t *testing.T) restingSite {
	takeLargeTurn(t)
	cluster := startClusterInTurn(t, func(o *local.Options) {
		o.ClockScale, o.WakeFactor, o.Facility.StuckShare = restClockScale, 0.1, new(0.0)
		o.Fleet = scenario.Fleet{Large: 6, Machines: 6, Routers: 1, Controllers: 3}
		o.Edit = func(site *config.Config) { site.RestMachines = rest.InCuts }
	})
	following := make(chan error, 1)
	go func() { following <- cluster.FollowSwitches(t.Context()) }()
	t.Cleanup(func() { assert.NoError(t, <-following) })
	return restingSite{cluster, t}
}

// off lists the machines that truly have no power.
func (s restingSite) off() (gates []*local.Process) {
	for _, m := range s.Machines {
		reading, err := meter.ReadSwitch(s.t.Context(), s.Meter.URL, m.Sim.Name)
		if assert.NoError(s.t, err) && !reading.Powered {
			gates = append(gates, m.Gate)
		}
	}
	return gates
}

func (s restingSite) awaitStatus(what string, withinSiteS float64, holds func(api.Status) bool) (last api.Status) {
	s.t.Helper()
	for giveUpAt := time.Now().Add(patience + time.Duration(withinSiteS/restClockScale)*time.Second); ; time.Sleep(4 * poll) {
		if status, err := operatorOf(s.Cluster, s.Controllers...).Status(s.t.Context()); err == nil && status.Rest != nil && !status.Leaderless {
			if last = status; holds(status) {
				return last
			}
		}
		require.True(s.t, time.Now().Before(giveUpAt), "%s: %+v, %q", what, last.Rest, last.Warnings)
	}
}

// answerIDs asks under so many keys, and gives the id of each answer, or the error that is final.
func (s restingSite) answerIDs(keys int) (ids []string) {
	for key := range keys {
		require.Eventually(s.t, func() bool {
			request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.Routers[0].URL+"/v1/chat/completions", strings.NewReader(chatBody("large", 2)))
			require.NoError(s.t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + s.APIKey}, "Idempotency-Key": {fmt.Sprint(key)}}
			response, err := sendRequest(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if err != nil || response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests {
				return false
			}
			ids = append(ids, gjson.GetBytes(body, "[id,error.code]").Raw)
			return true
		}, patience, poll)
	}
	return ids
}

func TestRestingMachinesOutliveTheLeaderAndWakeWithEveryControllerDown(t *testing.T) {
	s := startRestingSite(t)
	load := startSteadyLoad(t, s.Cluster, restClockScale, 0.2)
	s.awaitStatus("two machines could rest", 120, func(status api.Status) bool { return len(status.Rest.CouldRest) == 2 })
	firsts := s.answerIDs(10)
	require.Contains(t, firsts[0], "chatcmpl-")
	curtail := func(request commands.Request) commands.Command {
		var result commands.Result
		require.Eventually(t, func() bool {
			var err error
			result, err = operatorOf(s.Cluster, s.Controllers...).Curtail(t.Context(), request)
			return err == nil
		}, patience, poll)
		return result.Command
	}
	curtail(commands.Request{ID: "deep", LimitKW: new(1.0), ForS: 36_000})
	s.awaitStatus("a machine is ordered off", 60, func(status api.Status) bool { return status.Rest.Count(rest.Stopping)+status.Rest.Count(rest.Off) > 0 })

	leader, _ := settledLeader(t, s.Cluster)
	leader.Kill()
	status := s.awaitStatus("the successor has both off", 120, func(status api.Status) bool { return status.Rest.Count(rest.Off) == 2 })
	resting := s.off()
	require.Len(t, resting, 2)
	assert.NotContains(t, status.Health.DeadGates, resting[0].Name)
	assert.Equal(t, firsts, s.answerIDs(10), "their kept answers were passed on")
	output, _ := ebbgate(t, "machines", "--dir", s.Dir)
	assert.Equal(t, 2, strings.Count(output, "resting: off"), output)

	// The command now ends soon. The hook has that time, and nothing else, when it starts again.
	last := curtail(commands.Request{ID: "last", LimitKW: new(1.0), ForS: 150, Replaces: "deep"})
	s.awaitStatus("the rests end with the command", 0, func(status api.Status) bool { return status.Rest.WakeAt.Equal(last.End) })
	require.Eventually(t, func() bool {
		stored, _ := os.ReadFile(filepath.Join(s.DataDir(s.Hook), "rests.json"))
		return gjson.GetBytes(stored, "rests."+resting[0].Name+".for_s").Float() < 300
	}, patience, poll)
	load.stop()
	for _, p := range append([]*local.Process{s.Hook}, s.Controllers...) {
		p.Kill()
	}
	require.NoError(t, s.Hook.Start())
	require.Eventually(t, func() bool { return len(s.off()) < 2 }, 2*patience, poll)
	assert.False(t, time.Now().Before(last.End.Add(-time.Second)), "no machine woke before the command's end")
	require.Eventually(t, func() bool { return len(s.off()) == 0 }, patience, poll)

	require.Eventually(t, func() bool {
		callOnce(t, http.MethodPost, s.Routers[0].URL+"/v1/chat/completions", s.APIKey, chatBody("large", 2))
		page, _ := resting[0].Get(t.Context(), "/metrics") // It may still be booting.
		return regexp.MustCompile(`ebbgate_gate_runs_total\{outcome="completed"\} [1-9]`).MatchString(page)
	}, 4*patience, 4*poll, "a woken machine serves with no controller")

	for _, controller := range s.Controllers {
		require.NoError(t, controller.Start())
	}
	s.awaitStatus("all serve again", 300, func(status api.Status) bool {
		return len(status.Rest.Machines) == 0 && status.Health.LiveGates == 6 && status.Pools[0].Open+status.Pools[0].Idle == 6
	})
	assert.Empty(t, s.off())
}
