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

func TestASiteRollsFromTheLastReleaseUnderLoadInACut(t *testing.T) {
	const scale, machines, cutKW = 2, 6, 8.0
	program, upgrade := mixedReleases(t, "EBBGATE_PREVIOUS_RELEASE")
	cluster := startCluster(t, func(o *local.Options) {
		o.Binary, o.ClockScale = program, scale
		o.Fleet = scenario.Fleet{Large: 4 * machines, Machines: machines, Routers: 2, Controllers: 3}
	})
	load := startSteadyLoad(t, cluster, scale, 8)
	load.wait(50)
	calledS := load.clock.NowS()
	_, err := operatorOf(cluster, cluster.Controllers...).Curtail(t.Context(), commands.Request{ID: "cut", CutKW: new(cutKW), ForS: 3600})
	require.NoError(t, err)
	load.wait(20)

	rolledS := load.clock.NowS()
	roll := func(role string, processes []*local.Process) {
		upgrade(role)
		for _, process := range processes {
			process.Stop(t.Context())
			require.NoError(t, process.Start())
			if role != "controller" { // none is ready until all run one release
				require.NoError(t, process.WaitReady(t.Context()))
			} else {
				require.Eventually(t, func() bool {
					page, err := process.Get(t.Context(), "/metrics")
					return err == nil && strings.Contains(page, "\nebbgate_key_table_quorum 1")
				}, 10*time.Second, poll)
			}
			load.wait(2)
		}
		load.wait(10)
		awaitStatus(t, cluster, cluster.Controllers[0], func(status gjson.Result) bool {
			health := status.Get("health")
			return !status.Get("leaderless").Bool() && status.Get("command_id").String() == "cut" &&
				status.Get("silent.#").Int() == 0 && status.Get("old_plan.#").Int() == 0 &&
				health.Get("live_gates").Int() == machines && health.Get("live_routers").Int() == 2
		})
	}
	roll("controller", cluster.Controllers)
	roll("router", cluster.Routers)
	roll("gate", cluster.Gates())
	load.wait(10)
	endS := load.clock.NowS()
	load.stop()
	assert.Greater(t, load.meanKW(calledS-30, calledS)-load.meanKW(rolledS, endS), 0.9*cutKW)
	assert.Empty(t, load.failures())
}
