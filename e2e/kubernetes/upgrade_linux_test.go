//go:build long

package kubernetes_test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var previousCommit = flag.String("previous", "", "the commit of release 0.5.0, from whose chart and binary to upgrade")

// previousDir has that release's source, and its binary in bin/.
const previousDir = "previous"

func buildPrevious(t *testing.T, commit, dir string) {
	const script = `mkdir "$2"; git -C ../.. archive "$1" | tar -x -C "$2"; CGO_ENABLED=0 go build -C "$2" -o bin/ ./cmd/ebbgate`
	output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", commit, filepath.Join(dir, previousDir)).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// release060 is that release's commit, or is empty in a checkout that lacks it.
func release060(t *testing.T) string {
	const commit = "30d37082"
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		return ""
	}
	return commit
}

// upgradeFrom060 takes the steps of "To upgrade the chart from 0.6.0" in CHANGELOG.md, each as a step of the test.
func (s *site) upgradeFrom060(oldChart string, step func(name string, do func()) float64) {
	upgrade := func(chart, values string) {
		s.shell("helm upgrade ebbgate %s --values values.yaml --set image=localhost/previous:1,%s", chart, values)
	}
	const (
		newControllers = "controller.image=localhost/ebbgate:1"
		newRouters     = newControllers + ",router.image=localhost/ebbgate:1"
	)
	step("stopped the controllers of 0.6.0", func() {
		upgrade(oldChart, "controller.stopped=true")
		s.await("kubectl wait --for condition=Complete jobs --all")
		s.shell("kubectl rollout pause " + engines)
	})
	step("upgraded the controllers", func() {
		upgrade(s.chart, newControllers)
		s.await("kubectl rollout status --timeout 20s statefulset/ebbgate-controller")
	})
	s.traffic.sendCallersKeys()
	step("upgraded the routers", func() {
		upgrade(s.chart, newRouters)
		s.await("kubectl rollout status --timeout 20s " + routers)
	})
	step("upgraded the gates", func() {
		upgrade(s.chart, newRouters+",gate.image=localhost/ebbgate:1")
		s.shell("kubectl rollout resume %s; %s", engines, patchOwnPods)
		s.shell("helm upgrade ebbgate %s --values values.yaml", s.chart)
		s.settle()
	})
	s.shell("kubectl delete --raw /api/v1/namespaces/default/events") // A later step looks there for counts that fell.
}

const previousValues = `
image: localhost/previous:1
controller: {replicas: 3, resources: {requests: {cpu: 100m}}}
router: {resources: {requests: {cpu: 100m}}}
gate: {resources: {requests: {cpu: 100m}}}
machines:
  large-pod:
    replicas: 12
    engine: ` + engineContainer

// The steps are those of "To upgrade the chart from 0.5.0" in CHANGELOG.md.
func TestTheChartOf050UpgradesUnderLoadInACut(t *testing.T) {
	if *previousCommit == "" && !sandboxed() {
		t.Skip("needs -previous, and about six minutes")
	}
	inSandbox(t, *previousCommit, func(dir string) {
		started := time.Now()
		s := newSite(startCluster(t, dir), previousDir+"/bin/ebbgate init")
		s.shell(`kubectl label namespace default pod-security.kubernetes.io/enforce-
			%s/bin/ebbgate certs router ebbgate-router-{0,1}
			%[1]s/bin/ebbgate join-token pods >site/join.env`, previousDir)
		s.install(filepath.Join(dir, previousDir, "deploy/helm/ebbgate"), previousValues)
		key := s.shell("cat client.key")
		s.traffic = startLoad(t, key, requestsPerS)
		baselineKW := s.cut()

		step := func(name, values string, then func()) {
			meanKW, peakKW := watchPower(t.Context(), func() {
				s.shell("helm upgrade ebbgate %s --values values.yaml --set %s", s.chart, values)
				then()
			})
			t.Logf("%3.0f s: %s, with %.1f kW cut, and %.1f at the least", time.Since(started).Seconds(), name, baselineKW-meanKW, baselineKW-peakKW)
			assert.GreaterOrEqual(t, baselineKW-meanKW, 0.9*cutKW, name)
		}
		rolled := func(what string) func() {
			return func() { s.await("kubectl rollout status --timeout 20s " + what) }
		}
		const (
			stateful       = "router.statefulReplicas=2,router.replicas=0"
			newChart       = stateful + ",annotator.replicas=0"
			newControllers = newChart + ",controller.image=localhost/ebbgate:1"
			newRouters     = newControllers + ",router.image=localhost/ebbgate:1"
			newImage       = "image=localhost/ebbgate:1,"
		)
		const holdRouters = `kubectl patch statefulset ebbgate-router --patch 'spec: {updateStrategy: {rollingUpdate: {partition: %d}}}'`
		s.shell("kubectl rollout pause %s; "+holdRouters, engines, 1000)
		step("stopped the controllers", newChart+",controller.stopped=true", func() {
			s.await("kubectl wait --for condition=Complete jobs --all")
			time.Sleep(45 * time.Second) // for the snapshots of their volumes
		})
		step("upgraded the controllers", newControllers, rolled("statefulset/ebbgate-controller"))
		assert.Zero(t, s.traffic.refused.Load(), "no router may restart before the controllers are back")
		step("upgraded the routers", newRouters, func() {
			s.shell(holdRouters, 0)
			rolled("statefulset/ebbgate-router")()
		})
		// While a router of 0.5.0 finishes its answers, it refuses the requests that come on its kept connections.
		refusedByOldRouters := s.traffic.refusedByStopping.Load()
		step("upgraded the gates", newRouters+",gate.image=localhost/ebbgate:1", func() {
			s.shell("kubectl rollout resume %s; kubectl rollout status --timeout 5m %[1]s", engines)
			s.settle()
		})
		step("set the image", newImage+stateful, s.settle)
		s.shell("ebbgate join-token --role router routers >site/router-join.env; %s; %s", publishRoutersToken, replaceCredentials)
		step("added enrolled routers", newImage+"router.statefulReplicas=2", s.settle)
		step("removed the stateful routers", newImage+"router.statefulReplicas=0", func() {
			s.shell("kubectl delete --timeout 2m persistentvolumeclaim data-ebbgate-router-{0,1}")
			s.settle()
		})
		s.traffic.sendCallersKeys()
		s.traffic.awaitCallersKeys()
		t.Log(s.shell("ebbgate status"))
		s.traffic.stop()
		t.Logf("%d answers were whole, %d requests refused and %d lost", s.traffic.whole.Load(), s.traffic.refused.Load(), s.traffic.lost.Load())
		assert.Zero(t, s.traffic.lost.Load())
		assert.Equal(t, refusedByOldRouters, s.traffic.refused.Load())

		s.addAPrefillWorker()
	})
}

// addAPrefillWorker shows that the chart gives a worker its decoders' revision, and an address from which they can fetch.
func (s *site) addAPrefillWorker() {
	const worker = `worker: {engines: [{url: "http://127.0.0.1:8000/large/0", profile: larkspur-large, role: prefill}]}`
	s.shell(`sed -i 's|^machine_types: {|&%s, |' site/ebbgate.yaml`, worker)
	s.configure("")
	s.upgrade(fmt.Sprintf(`
machines:
  large-pod: {replicas: 2}
  worker: {replicas: 1, prefillFor: large-pod, engine: %s}`,
		strings.Replace(fmt.Sprintf(engineContainer, ":8000"), "args: [", `args: [--prefill, "0", --side-channel-host, "$(VLLM_NIXL_SIDE_CHANNEL_HOST)", `, 1)))
	const requests, promptTokens = 10, 8000
	for i := range requests {
		require.NoError(s.t, s.traffic.ask(fmt.Sprint(i, strings.Repeat(" why", promptTokens)), 20, option.WithJSONSet("sim_prompt_tokens", promptTokens)))
	}
	workers := s.pods("ebbgate/machine-type=worker")
	require.Len(s.t, workers, 1)
	for _, pod := range workers {
		page, err := get(s.t.Context(), "http://"+pod.Status.PodIP+":7410/engines/0/metrics", "")
		require.NoError(s.t, err)
		assert.Regexp(s.t, `vllm:prompt_tokens_total\S* 80\d{3}\n`, page, "the worker must read each prompt once")
		assert.Regexp(s.t, `vllm:kv_cache_usage_perc\S* 0\n`, page, "a context that no decoder fetched would still be held")
	}
}
