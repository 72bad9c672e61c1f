//go:build long

package e2e_test

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// pods starts gates as an orchestrator would: with a config, an environment, and no certificate.
type pods struct {
	t           *testing.T
	environment []string
	flags       []string
}

func newPods(t *testing.T, cluster *local.Cluster, engines string) *pods {
	t.Helper()
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	feeds := site.VoterFeeds()
	site.MachineTypes, site.Certificates = map[string]config.Machine{"pod": site.Gates[engines].Machine}, "none"
	site.Controllers = site.Controllers[:1]
	path := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, site.Write(path, "A pod's."))
	secrets, code := ebbgate(t, "join-token", "pods", "--config", cluster.ConfigPath)
	require.Zero(t, code, secrets)
	return &pods{t: t, environment: slices.Concat(os.Environ(), strings.Fields(secrets), []string{
		"EBBGATE_CONFIG=" + path, "EBBGATE_FEEDS=" + strings.Join(feeds, ","), "EBBGATE_MACHINE_TYPE=pod", "EBBGATE_ADVERTISE=127.0.0.1",
	})}
}

func (p *pods) command(name string, environment ...string) *exec.Cmd {
	cmd := command(p.t, "gate", "--listen", "127.0.0.1:0", "--link-listen", "127.0.0.1:0")
	cmd.Args = append(cmd.Args, p.flags...)
	cmd.Env = slices.Concat(p.environment, environment, []string{"EBBGATE_NAME=" + name})
	return cmd
}

// start returns the gate, and a function that reads its log.
func (p *pods) start(name string) (*exec.Cmd, func() string) {
	log, err := os.Create(filepath.Join(p.t.TempDir(), "log"))
	require.NoError(p.t, err)
	defer log.Close()
	cmd := p.command(name)
	cmd.Stderr = log
	require.NoError(p.t, cmd.Start())
	p.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd, func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
}

func (p *pods) refusal(name string, environment ...string) string {
	output, err := p.command(name, environment...).CombinedOutput()
	require.Error(p.t, err)
	return string(output)
}

func TestGatesEnrolAndLeave(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.ClockScale = 2 })
	operator := operatorOf(cluster, cluster.Controllers...)
	machine := func(name string) (found api.Machine) {
		list, _ := operator.Machines(t.Context())
		for _, m := range list.Machines {
			if m.Name == name {
				return m
			}
		}
		return found
	}
	await := func(what string, holds func() bool) { require.Eventually(t, holds, patience, poll, what) }
	pods := newPods(t, cluster, "gate-1")

	cluster.Machines[1].Gate.Kill()
	heir, heirLog := pods.start("gate-1")
	await("a certificate file's name is refused", func() bool { return strings.Contains(heirLog(), "belongs to a silent gate") })
	require.NoError(t, heir.Process.Kill())

	// A dead machine that is retired no longer counts as silent.
	output, code := ebbgate(t, "retire", "gate-1", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	output, code = ebbgate(t, "retire", "gate-9", "--dir", cluster.Dir)
	assert.Equal(t, 1, code, output)

	assert.Contains(t, pods.refusal("gate-1"), "is retired")
	assert.Contains(t, pods.refusal("controller-0"), "a controller's name")
	assert.Contains(t, pods.refusal("pod", "EBBGATE_CA_PIN=sha256:"+strings.Repeat("0", 64)), "does not match the pin")
	assert.Contains(t, pods.refusal("pod", "EBBGATE_JOIN_TOKEN="+cluster.OperatorToken), "not a join token")
	for _, live := range []string{"gate-0", "router-0"} {
		twin, log := pods.start(live)
		await("a live name is refused", func() bool { return strings.Contains(log(), "a live node has the name "+live) })
		require.NoError(t, twin.Process.Kill())
	}

	// A pod that crashes comes back under its name, with nothing kept, while the leader changes.
	pod, _ := pods.start("pod")
	await("the pod serves", func() bool { return machine("pod").State == "serving" })
	first := machine("pod").Address
	leader, _ := settledLeader(t, cluster)
	require.NoError(t, pod.Process.Kill())
	leader.Kill()
	pod, _ = pods.start("pod")
	await("the pod is back", func() bool { m := machine("pod"); return m.State == "serving" && m.Address != first })

	// A machine that is retired in mid-answer stays until the answer has ended.
	chat := func(tokens int) int {
		code, _ := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", tokens))
		return code
	}
	output, code = ebbgate(t, "cordon", "pod", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	await("the cordon holds", func() bool { return machine("pod").State == "cordoned" })
	long := make(chan int, 1)
	go func() { long <- chat(400) }()
	await("the answer runs", func() bool { return machine("gate-0").Answers == 1 })
	_, err := operator.Uncordon(t.Context(), "pod")
	require.NoError(t, err)
	output, code = ebbgate(t, "retire", "gate-0", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	metrics, err := cluster.Machines[0].Gate.Get(t.Context(), "/metrics")
	require.NoError(t, err)
	assert.Regexp(t, `(?m)^ebbgate_gate_engine_requests\S* 0$`, metrics)
	assert.NotRegexp(t, `(?m)^ebbgate_gate_engine_requests\S* [1-9]`, metrics)
	assert.Equal(t, http.StatusOK, <-long)
	assert.Equal(t, http.StatusOK, chat(5), "only the pod is left to serve it")

	output, code = ebbgate(t, "machines", "--json", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	var list api.Machines
	require.NoError(t, json.Unmarshal([]byte(output), &list))
	require.Len(t, list.Machines, 1)
	assert.Equal(t, []string{"gate-1", "gate-0"}, list.Retired)

	// A pod that stops is gone at once, and a revoked token starts no other.
	require.NoError(t, pod.Process.Signal(syscall.SIGTERM))
	require.NoError(t, pod.Wait())
	await("the pod has left", func() bool {
		status, err := operator.Status(t.Context())
		return err == nil && status.Health.LiveGates == 0 && len(status.Silent) == 0
	})
	output, code = ebbgate(t, "keys", "remove", "pods", "--file", filepath.Join(cluster.Dir, "credentials.yaml"))
	require.Zero(t, code, output)
	assert.Contains(t, pods.refusal("pod-2"), "not a join token")
}

func TestAGateHandsOverItsKeysAfterASecondSignal(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.ClockScale = 2 })
	operator := operatorOf(cluster, cluster.Controllers...)
	only := func(holds func(api.Machine) bool) {
		require.Eventually(t, func() bool {
			list, _ := operator.Machines(t.Context())
			return len(list.Machines) == 1 && list.Machines[0].Name == "pod" && holds(list.Machines[0])
		}, patience, poll)
	}
	for _, gate := range []string{"gate-0", "gate-1"} {
		output, code := ebbgate(t, "retire", gate, "--dir", cluster.Dir)
		require.Zero(t, code, output)
	}
	pod, log := newPods(t, cluster, "gate-1").start("pod")
	only(func(m api.Machine) bool { return m.State == "serving" })
	require.Eventually(t, func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions",
			strings.NewReader(`{"model":"large","stream":true,"sim_output_tokens":4000,"messages":[{"role":"user","content":"Go on."}]}`))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+cluster.APIKey)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode == http.StatusOK
	}, patience, poll)

	require.NoError(t, pod.Process.Signal(syscall.SIGTERM))
	require.Eventually(t, func() bool { return strings.Contains(log(), "draining") }, patience, poll)
	require.NoError(t, pod.Process.Signal(syscall.SIGTERM))
	require.NoError(t, pod.Wait())
	assert.Contains(t, log(), `"unfinished":1`)
}

func TestAnAnswerLeavesAGateWhoseTokenIsRevoked(t *testing.T) {
	for name, renewed := range map[string]bool{"with no other token": false, "but not if it has a new one": true} {
		t.Run(name, func(t *testing.T) { revokeInMidAnswer(t, renewed) })
	}
}

func revokeInMidAnswer(t *testing.T, renewed bool) {
	cluster := startCluster(t, func(o *local.Options) { o.ClockScale = 2 })
	operator := operatorOf(cluster, cluster.Controllers...)
	await := func(name string, holds func(api.Machine) bool) {
		require.Eventually(t, func() bool {
			list, _ := operator.Machines(t.Context())
			return slices.ContainsFunc(list.Machines, func(m api.Machine) bool { return m.Name == name && holds(m) })
		}, patience, poll, name)
	}
	must := func(args ...string) {
		output, code := ebbgate(t, args...)
		require.Zero(t, code, output)
	}
	must("retire", "gate-1", "--dir", cluster.Dir)
	pods, tokenFile := newPods(t, cluster, "gate-1"), filepath.Join(t.TempDir(), "token")
	giveToken := func(name string) {
		secrets, code := ebbgate(t, "join-token", name, "--config", cluster.ConfigPath)
		require.Zero(t, code, secrets)
		require.NoError(t, os.WriteFile(tokenFile, []byte(regexp.MustCompile(`ebb-\w+`).FindString(secrets)), 0o600))
	}
	giveToken("old")
	pods.flags = []string{"--join-token-file", tokenFile}
	pod, log := pods.start("pod")
	await("pod", func(m api.Machine) bool { return m.State == "serving" })
	must("cordon", "gate-0", "--dir", cluster.Dir)
	await("gate-0", func(m api.Machine) bool { return m.State == "cordoned" })

	// The pod would finish this answer as it drains, so only the router can take it away.
	long := make(chan int, 1)
	chat := func() int {
		code, _ := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 2000))
		return code
	}
	go func() { long <- chat() }()
	await("pod", func(m api.Machine) bool { return m.Answers == 1 })
	must("uncordon", "gate-0", "--dir", cluster.Dir)
	if renewed {
		giveToken("new")
	}
	must("keys", "remove", "old", "--file", filepath.Join(cluster.Dir, "credentials.yaml"))
	if renewed {
		assert.Never(t, func() bool {
			list, _ := operator.Machines(t.Context())
			return slices.ContainsFunc(list.Machines, func(m api.Machine) bool { return m.Name == "gate-0" && m.Answers > 0 })
		}, 12*time.Second, poll)
		assert.Equal(t, http.StatusOK, <-long)
		return
	}
	await("gate-0", func(m api.Machine) bool { return m.Answers == 1 })
	assert.Equal(t, http.StatusOK, <-long)
	require.Error(t, pod.Wait())
	assert.Contains(t, log(), "its join token has been revoked")
}
