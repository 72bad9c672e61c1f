//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/api"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// orchestrator starts nodes in the places of a cluster's own, with a join token, a config, and no certificate or disk.
type orchestrator struct {
	t          *testing.T
	cluster    *local.Cluster
	configPath string
	pin        pki.Pin
}

func newOrchestrator(t *testing.T, cluster *local.Cluster) *orchestrator {
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	o := &orchestrator{t: t, cluster: cluster, configPath: filepath.Join(cluster.Dir, "pods.yaml")}
	o.pin, err = pki.ReadPin(site.Certificates)
	require.NoError(t, err)
	site.MachineTypes, site.Certificates = map[string]config.Machine{}, "none"
	for name, gate := range site.Gates {
		site.MachineTypes[name] = gate.Machine
	}
	require.NoError(t, site.Write(o.configPath, "A pod's."))
	return o
}

func (o *orchestrator) start(role pki.Role, name string, place *local.Process, args ...string) *local.Process {
	self, err := os.Executable()
	require.NoError(o.t, err)
	args = append([]string{
		"STATE_DIRECTORY=" + os.DevNull, self, string(role), "--name", name, "--config", o.configPath, "--listen", strings.TrimPrefix(place.URL, "http://"),
		"--join-token-file", o.cluster.TokenPath(role), "--ca-pin", string(o.pin),
	}, args...)
	process := local.NewProcess(name, place.URL, filepath.Join(o.cluster.Dir, "logs"), 1, "env", args...)
	require.NoError(o.t, process.Start())
	o.t.Cleanup(func() {
		assert.False(o.t, process.Crashed(), "%s: %s", name, process.LogTail())
		process.Kill()
	})
	return process
}

func (o *orchestrator) startGate(name string, machine int) *local.Process {
	place := o.cluster.Machines[machine].Gate
	return o.start(pki.Gate, name, place, "--machine-type", place.Name, "--link-listen", "127.0.0.1:0")
}

func (o *orchestrator) startRouter(name string, place int) *local.Process {
	return o.start(pki.Router, name, o.cluster.Routers[place])
}

func machineNames(t *testing.T, operator *api.Client) (names []string) {
	list, _ := operator.Machines(t.Context())
	for _, machine := range list.Machines {
		names = append(names, machine.Name)
	}
	return names
}

// Every gate is replaced within 80 s, by turns after a crash and a clean stop, and nobody acts but to call the cut.
func TestGatesAndRoutersComeAndGoUnderLoadInACut(t *testing.T) {
	const scale, machines, cutKW = 2, 8, 8.0
	cluster := startCluster(t, func(o *local.Options) {
		o.ClockScale, o.Enrol = scale, true
		o.Fleet = scenario.Fleet{Large: 3 * machines, Machines: machines, Routers: 4, Controllers: 3}
	})
	operator, pods := operatorOf(cluster, cluster.Controllers...), newOrchestrator(t, cluster)
	gates, routers := cluster.Gates(), slices.Clone(cluster.Routers)
	routers[2].Stop(t.Context())
	routers[3].Stop(t.Context())
	load := startSteadyLoad(t, cluster, scale, 8)
	load.wait(50)
	calledS := load.clock.NowS()
	_, err := operator.Curtail(t.Context(), commands.Request{ID: "cut", CutKW: new(cutKW), ForS: 3600})
	require.NoError(t, err)
	load.wait(20)

	churnedS := load.clock.NowS()
	scaling := []func(){
		1: func() { routers[2], routers[3] = pods.startRouter("router-a", 2), pods.startRouter("router-b", 3) },
		3: func() { routers[0].Stop(t.Context()) },
		4: func() { routers[1].Kill() },
		5: func() { routers[2].Kill(); routers[2] = pods.startRouter("router-a", 2) },
		7: func() { routers[3].Stop(t.Context()) },
	}
	var names []string
	for machine, old := range gates {
		if machine%2 == 0 {
			old.Kill()
		} else {
			old.Stop(t.Context())
			require.Eventually(t, func() bool { return !slices.Contains(machineNames(t, operator), old.Name) }, patience, poll)
		}
		names = append(names, fmt.Sprint("pod-", machine))
		gates[machine] = pods.startGate(names[machine], machine)
		if scaling[machine] != nil {
			scaling[machine]()
		}
		load.wait(10)
	}
	load.wait(membership.DropS - 20)
	require.Eventually(t, func() bool {
		status, err := operator.Status(t.Context())
		return err == nil && len(status.Silent) == 0 && status.Health.LiveRouters == 1 && slices.Equal(names, machineNames(t, operator))
	}, patience, poll, "the dead have left")
	endS := load.clock.NowS()
	load.stop()

	heldKW := load.meanKW(calledS-30, calledS) - load.meanKW(churnedS, endS)
	t.Logf("%d requests; the cut of %.1f kW held %.1f for %.0f s of churn", len(load.outcomes), cutKW, heldKW, endS-churnedS)
	assert.Empty(t, load.failures())
	assert.Greater(t, heldKW, 0.9*cutKW)
}

func TestNodesWithNoDiskRestartWhileThereIsNoQuorum(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.ClockScale, o.Enrol, o.Fleet.Machines = 2, true, 3 })
	pods := newOrchestrator(t, cluster)
	leader, others := settledLeader(t, cluster)
	leader.Kill()
	others[0].Kill()
	awaitStatus(t, cluster, others[1], func(status gjson.Result) bool { return status.Get("leaderless").Bool() })

	cluster.Routers[0].Kill()
	router, gate := pods.startRouter("router-0", 0), cluster.Machines[0].Gate
	gate.Kill()
	require.NoError(t, gate.Start())
	require.Eventually(t, func() bool {
		_, gateErr := gate.Get(t.Context(), "/readyz")
		code, _ := call(t, http.MethodPost, router.URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 2))
		return gateErr == nil && code == http.StatusOK
	}, patience, poll)
}

func TestATokenEnrolsOnlyItsOwnRoleAndNoLiveName(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.ClockScale, o.Enrol = 2, true })
	pods := newOrchestrator(t, cluster)
	common := []string{"--name", "new", "--config", pods.configPath, "--listen", "127.0.0.1:0", "--ca-pin", string(pods.pin), "--join-token-file"}
	output, _ := ebbgate(t, slices.Concat([]string{"router"}, common, []string{cluster.TokenPath(pki.Gate)})...)
	assert.Contains(t, output, "does not enrol a router")
	output, _ = ebbgate(t, slices.Concat([]string{"gate", "--machine-type", "gate-0", "--link-listen", "127.0.0.1:0"}, common, []string{cluster.TokenPath(pki.Router)})...)
	assert.Contains(t, output, "does not enrol a gate")

	cluster.Routers[1].Kill()
	for _, live := range []string{"router-0", "gate-0"} {
		duplicate := pods.startRouter(live, 1)
		require.Eventually(t, func() bool {
			log, _ := os.ReadFile(duplicate.LogPath)
			return strings.Contains(string(log), "a live node has the name "+live)
		}, patience, poll)
		duplicate.Kill()
	}
}
