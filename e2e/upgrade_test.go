//go:build long

package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// mixedReleases returns a program that runs an earlier release for each role, until upgrade is called for it.
// variable names that release's binary.
func mixedReleases(t *testing.T, variable string) (program string, upgrade func(role string)) {
	previous := os.Getenv(variable)
	if previous == "" {
		t.Skip(variable + " must name an earlier release's binary, as in .ci/run")
	}
	self, err := os.Executable()
	require.NoError(t, err)
	dir := t.TempDir()
	link := func(binary, role string) {
		_ = os.Remove(filepath.Join(dir, role)) // absent at first
		require.NoError(t, os.Symlink(binary, filepath.Join(dir, role)))
	}
	for role, binary := range map[string]string{"controller": previous, "router": previous, "gate": previous, "sim": self, "meter": self} {
		link(binary, role)
	}
	program = filepath.Join(dir, "ebbgate")
	require.NoError(t, os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\nexec '%s'/\"$1\" \"$@\"\n", dir), 0o700))
	return program, func(role string) { link(self, role) }
}

// rolledCutKW is the cut that stands through an upgrade.
const rolledCutKW = 8.0

// rolled is a site under load whose nodes have all just been upgraded.
type rolled struct {
	load             *steadyLoad
	calledS, rolledS float64
	// rolledAt is when the upgrade began, and routersAt when the last router had been replaced.
	rolledAt, routersAt time.Time
}

// rollInACut upgrades a site, role by role, once it has run for settleS and then held a cut for a while.
func rollInACut(t *testing.T, variable string, settleS float64, awaitController func(*local.Process)) rolled {
	const scale, machines = 2, 6
	program, upgrade := mixedReleases(t, variable)
	cluster := startCluster(t, func(o *local.Options) {
		o.Binary, o.ClockScale = program, scale
		o.Fleet = scenario.Fleet{Large: 4 * machines, Machines: machines, Routers: 2, Controllers: 3}
	})
	load := startSteadyLoad(t, cluster, scale, 8)
	load.wait(settleS)
	calledS := load.clock.NowS()
	_, err := operatorOf(cluster, cluster.Controllers...).Curtail(t.Context(), commands.Request{ID: "cut", CutKW: new(rolledCutKW), ForS: 3600})
	require.NoError(t, err)
	load.wait(20)

	rolledS, rolledAt := load.clock.NowS(), time.Now()
	roll := func(role string, processes []*local.Process) time.Time {
		upgrade(role)
		for _, process := range processes {
			process.Stop(t.Context())
			require.NoError(t, process.Start())
			if role != "controller" { // none is ready until all run one release
				require.NoError(t, process.WaitReady(t.Context()))
			} else {
				awaitController(process)
			}
			load.wait(2)
		}
		doneAt := time.Now()
		load.wait(10)
		awaitStatus(t, cluster, cluster.Controllers[0], func(status gjson.Result) bool {
			health := status.Get("health")
			return !status.Get("leaderless").Bool() && status.Get("command_id").String() == "cut" &&
				status.Get("silent.#").Int() == 0 && status.Get("old_plan.#").Int() == 0 &&
				health.Get("live_gates").Int() == machines && health.Get("live_routers").Int() == 2
		})
		return doneAt
	}
	roll("controller", cluster.Controllers)
	routersAt := roll("router", cluster.Routers)
	roll("gate", cluster.Gates())
	return rolled{load, calledS, rolledS, rolledAt, routersAt}
}

// stop ends the load, and returns the mean cut since the upgrade began.
func (r rolled) stop() (heldKW float64) {
	endS := r.load.clock.NowS()
	r.load.stop()
	return r.load.meanKW(r.calledS-30, r.calledS) - r.load.meanKW(r.rolledS, endS)
}

func TestASiteRollsFromRelease060UnderLoadInACut(t *testing.T) {
	site := rollInACut(t, "EBBGATE_RELEASE_0_6_0", 50, func(controller *local.Process) {
		require.Eventually(t, func() bool {
			page, err := controller.Get(t.Context(), "/metrics")
			return err == nil && strings.Contains(page, "\nebbgate_key_table_quorum 1")
		}, 10*time.Second, poll)
	})
	site.load.wait(10)
	assert.Greater(t, site.stop(), 0.9*rolledCutKW)
	assert.Empty(t, site.load.failures())
}

func TestASiteRollsFromTheLastReleaseUnderLoadInACut(t *testing.T) {
	const cutKW = rolledCutKW
	// Under a later roster, routers of 0.5.0 take gates that started within 2 minutes to have lost their keys, and end no caller's key.
	site := rollInACut(t, "EBBGATE_PREVIOUS_RELEASE", 110, func(*local.Process) {})
	load, rolledAt, routersAt := site.load, site.rolledAt, site.routersAt
	// The table opens at its next tick.
	openAt := routersAt.Add(load.clock.Real(membership.KeysHeldS + 5))
	load.wait(load.clock.Seconds(time.Until(openAt)) + 10)
	heldKW := site.stop()
	refusedUntil := rolledAt
	for _, failed := range load.failures() {
		if failed.callerKey && strings.HasPrefix(failed.failure, "503") && failed.at.After(rolledAt.Add(-time.Second)) && failed.at.Before(openAt) {
			refusedUntil = failed.at
		} else {
			assert.Fail(t, "a request failed", "%.0f s into the upgrade: %+v", load.clock.Seconds(failed.at.Sub(rolledAt)), failed)
		}
	}
	t.Logf("%d requests; the cut of %.1f kW held %.1f; callers' keys were refused until %.0f s after the last router was upgraded",
		len(load.outcomes), cutKW, heldKW, load.clock.Seconds(refusedUntil.Sub(routersAt)))
	assert.Greater(t, heldKW, 0.9*cutKW)
	assert.True(t, refusedUntil.After(routersAt.Add(load.clock.Real(membership.KeysHeldS-10))), "the old routers' answers must lapse first")
}
