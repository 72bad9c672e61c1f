//go:build long

package e2e_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
)

// Instances 8 to 10 are the workers. The scorer fails a run in which one holds a context for long.
func TestAnswersSurviveTheFaultsOfPrefillWorkersAndDecoders(t *testing.T) {
	site := strings.NewReplacer("large: 6,", "large: 11, group: 2, prefill: 3,", "mean: 300, sigma: 0.5, max: 2000", "mean: 2500, sigma: 0.5, max: 8000")
	report, output, _ := runDrill(t, site.Replace(busySite)+`
duration_s: 34
events:
  - {at_s: 4, kill: instance/large/8, back_after_s: 2}
  - {at_s: 7, kill: instance/large/0, back_after_s: 2}
  - {at_s: 10, kill: router/0, back_after_s: 2}
  - {at_s: 12, pause: instance/large/9, back_after_s: 4}
  - {at_s: 18, kill: machine/1, back_after_s: 2}
  - {at_s: 24, pause: machine/2, back_after_s: 4}
`, "--policy", "spread")
	requireRightAnswers(t, report, output)
	assert.Positive(t, report.Requests.Recovered)
}

func TestStatusAndTheDashboardShowGroupsAndWorkers(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) {
		o.Fleet = scenario.Fleet{Large: 10, Group: 4, Prefill: 2, Small: 2, Machines: 2, Routers: 1, Controllers: 1}
	})
	for _, worker := range []int{8, 9} {
		url := machine.InstanceURL(cluster.Machines[worker%2].Sim.URL, larkspur.Large, worker)
		require.NoError(t, machine.Inject(t.Context(), url, machine.Fault{Kind: machine.Kill}))
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, _ := ebbgate(t, "status", "--dir", cluster.Dir)
		assert.Regexp(c, `(?s)Health +degraded.*2 in large, with 8 ranks.*workers for large: 0 open, 0 closed, 2 out of service`, status)
	}, patience, poll)
	if _, found := launcher.LookPath(); !found {
		t.Skip("the rest needs Chromium or Chrome")
	}
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	b.sees("body", `(?s)groups: 2, with 8 ranks.*large/prefill\s*2 down`)
	b.capture("prefill")
}

func TestTheChartGivesWorkersTheRevisionOfTheirDecoders(t *testing.T) {
	render := func(more string) (string, error) {
		return renderChart(t, "--values", "../deploy/helm/example-values.yaml",
			"--set", "machines.worker.prefillFor=large-pod,machines.worker.engine.image=first,machines.worker."+more)
	}
	revision := func(more string) string {
		text, err := render(more)
		require.NoError(t, err, text)
		assert.Equal(t, 1, strings.Count(text, "VLLM_NIXL_SIDE_CHANNEL_HOST"))
		both := regexp.MustCompile(`"EBBGATE_REVISION","value":"\w+"`).FindAllString(text, -1)
		require.Len(t, both, 2)
		assert.Equal(t, both[0], both[1])
		return both[0]
	}
	assert.NotEqual(t, revision("replicas=1"), revision("engine.env[0].name=VLLM_NIXL_SIDE_CHANNEL_HOST"))
	for value, want := range map[string]string{
		"prefillFor=worker": "must name an entry", "prefillFor=none": "must name an entry",
		"revision=v2": "set it there", "autoscaling.maxReplicas=4": "needs metrics",
	} {
		text, err := render(value)
		require.Error(t, err, value)
		assert.Contains(t, text, want)
	}
}

// sumOf adds up a metric's series on one page.
func sumOf(t *testing.T, process *local.Process, path, name string) (sum float64) {
	page, err := process.Get(t.Context(), path)
	require.NoError(t, err)
	samples, err := promtext.Samples([]byte(page), name)
	require.NoError(t, err)
	for _, sample := range samples {
		sum += sample.Value
	}
	return sum
}

func TestClientsThatLeaveAtAnyMomentLeaveNoBlocksHeld(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) {
		o.Fleet, o.Engines.PrefixCache = scenario.Fleet{Large: 2, Prefill: 1, Machines: 2, Routers: 1, Controllers: 1}, true
	})
	worker, client := cluster.Machines[1], officialClient(cluster.Routers[0].URL, cluster.APIKey)
	newPrompt := func() string { return rand.Text() + strings.Repeat("word", 1000) }
	for leaveMs := 0; leaveMs < 240; leaveMs += 6 { // the prompts take about 170 ms
		var both sync.WaitGroup
		both.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(leaveMs)*time.Millisecond)
			defer cancel()
			_, _ = streamWhole(ctx, client, question("large", newPrompt()), nil, simTokens(500)) // it is cut short
		})
		prompt := newPrompt()
		stayed, err := streamWhole(t.Context(), client, question("large", prompt), nil, simTokens(2), option.WithMaxRetries(8))
		both.Wait()
		require.NoError(t, err)
		require.Equal(t, simText("L", prompt, 2), stayed.Choices[0].Message.Content)
	}
	require.Eventually(t, func() bool { return sumOf(t, worker.Sim, "/large/1/metrics", "vllm:kv_cache_usage_perc") == 0 }, patience, poll)
	assert.Positive(t, sumOf(t, worker.Gate, "/metrics", "ebbgate_gate_unfetched_contexts_total"))

	read := sumOf(t, worker.Sim, "/large/1/metrics", "vllm:prompt_tokens_total")
	for path, input := range map[string]string{"embeddings": `"input":%q`, "completions": `"prompt":[%q,"and another"]`} {
		code, reply := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/"+path, cluster.APIKey, fmt.Sprintf(`{"model":"large",`+input+`}`, newPrompt()))
		assert.Equal(t, http.StatusOK, code, reply)
	}
	assert.InDelta(t, read, sumOf(t, worker.Sim, "/large/1/metrics", "vllm:prompt_tokens_total"), 0, "the decoder reads these itself")
}
