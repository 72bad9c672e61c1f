//go:build long

package kubernetes_test

import (
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

// previousDir has the last release's source, and its binary in bin/.
const previousDir = "previous"

func buildPrevious(t *testing.T, commit, dir string) {
	const script = `mkdir "$2"; git -C ../.. archive "$1" | tar -x -C "$2"; CGO_ENABLED=0 go build -C "$2" -o bin/ ./cmd/ebbgate`
	output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", commit, filepath.Join(dir, previousDir)).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// lastRelease is the commit of 0.7.0, or is empty in a checkout that lacks it.
func lastRelease(t *testing.T) string {
	const commit = "bde3bdcb"
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		return ""
	}
	return commit
}

// upgradeFromLastRelease takes the steps of "To upgrade the chart from 0.7.0" in CHANGELOG.md, each as a step of the test.
func (s *site) upgradeFromLastRelease(oldChart string, step func(name string, do func()) float64) {
	upgrade := func(chart, values string) {
		s.shell("helm upgrade ebbgate %s --values values.yaml --set image=localhost/previous:1,%s", chart, values)
	}
	const (
		newControllers = "controller.image=localhost/ebbgate:1"
		newRouters     = newControllers + ",router.image=localhost/ebbgate:1"
	)
	step("stopped the old controllers", func() {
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
	workers := s.pods("ebbgate/machine-type=worker")
	require.Len(s.t, workers, 1)
	const requests, promptTokens = 10, 8000
	sent, page := 0, ""
	// ask sends a new long prompt, and then reads the worker's metrics.
	ask := func() {
		sent++
		require.NoError(s.t, s.traffic.ask(fmt.Sprint(sent, strings.Repeat(" why", promptTokens)), 20, option.WithJSONSet("sim_prompt_tokens", promptTokens)))
		var err error
		page, err = get(s.t.Context(), "http://"+slices.Collect(maps.Values(workers))[0].Status.PodIP+":7410/engines/0/metrics", "")
		require.NoError(s.t, err)
	}
	// read returns a metric's one series, or a histogram's bucket with the given upper bound.
	read := func(metric, bound string) float64 {
		samples, err := promtext.Samples([]byte(page), metric)
		require.NoError(s.t, err)
		samples = slices.DeleteFunc(samples, func(sample promtext.Sample) bool { return sample.Labels["le"] != bound })
		require.Len(s.t, samples, 1, metric)
		return samples[0].Value
	}
	// In a cut, a gate tries its engine only when it is first needed, so its own prompts come among these. They are all far shorter.
	const lengths = "vllm:request_prompt_tokens"
	longPrompts := func() float64 { return read(lengths+"_bucket", "+Inf") - read(lengths+"_bucket", "5000") }
	// The request that starts that trial is turned away, as are any during it, and their decoders read them.
	deadline := time.Now().Add(30 * time.Second)
	for ask(); longPrompts() == 0; ask() {
		require.True(s.t, time.Now().Before(deadline), "the worker must come into service")
	}
	s.t.Logf("decoders read %d prompts before the worker's first", sent-1)
	for want := 1; want <= requests; want++ {
		if want > 1 {
			ask()
		}
		assert.EqualValues(s.t, want, longPrompts(), "the worker must read each prompt once")
	}
	assert.Less(s.t, read("vllm:prompt_tokens_total", "")-read(lengths+"_sum", ""), promptTokens/2.0, "the worker must not begin a reading that it does not finish")
	assert.Zero(s.t, read("vllm:kv_cache_usage_perc", ""), "a context that no decoder fetched would still be held")
}
