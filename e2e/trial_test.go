//go:build long

package e2e_test

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

var (
	trialScenario = flag.String("trial", "", "a scenario for TestAnObserveOnlyTrial to play in full")
	trialScale    = flag.Float64("trial-scale", 0.004, "its scale")
	trialOut      = flag.String("trial-out", "", "a directory in which to leave the observed logs and the true trace, for ebbgate offer")
)

// oldBalancer sends each request straight to the engine of its pool that has the fewest.
type oldBalancer struct {
	mu      sync.Mutex
	engines map[fleet.Pool][]*balanced
}

type balanced struct {
	url     string
	running int
}

func newOldBalancer(t *testing.T, cluster *local.Cluster) *oldBalancer {
	t.Helper()
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	b := &oldBalancer{engines: map[fleet.Pool][]*balanced{}}
	for _, gate := range site.Gates {
		for _, engine := range gate.Engines {
			b.engines[engine.Pool] = append(b.engines[engine.Pool], &balanced{url: engine.URL})
		}
	}
	return b
}

func (b *oldBalancer) send(t *testing.T, a traffic.Arrival) {
	b.mu.Lock()
	engine := slices.MinFunc(b.engines[a.Class.Home().Name()], func(a, b *balanced) int { return cmp.Compare(a.running, b.running) })
	engine.running++
	b.mu.Unlock()
	body := fmt.Sprintf(`{"sim_prompt_tokens": %d, "sim_output_tokens": %d, "messages": [{"role": "user", "content": "%d"}]}`, a.PromptTokens, a.AnswerTokens(), a.Index)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, engine.url+"/v1/chat/completions", strings.NewReader(body))
	if response, err := http.DefaultClient.Do(request); assert.NoError(t, err) {
		assert.Equal(t, http.StatusOK, response.StatusCode)
		response.Body.Close()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	engine.running--
}

type trafficSums struct{ requests, promptTokens, answerTokens float64 }

func (s *trafficSums) add(a traffic.Arrival) {
	s.requests, s.promptTokens, s.answerTokens = s.requests+1, s.promptTokens+float64(a.PromptTokens), s.answerTokens+float64(a.AnswerTokens())
}

func TestAnObserveOnlyTrial(t *testing.T) {
	s, err := scenario.Load(cmp.Or(*trialScenario, "larkspur-peak"))
	require.NoError(t, err)
	s, err = s.Scaled(*trialScale)
	require.NoError(t, err)
	if *trialScenario == "" {
		s.DurationS = 10
	}
	const clockScale = 4
	cluster := startCluster(t, func(o *local.Options) {
		o.Fleet, o.ClockScale, o.Observe = s.Fleet, clockScale, true
		o.Fleet.Controllers, o.Fleet.Routers, o.Fleet.Machines = 1, 1, max(s.Fleet.Machines/10, 1)
	})
	operator, site := operatorOf(cluster, cluster.Controllers...), clock.New(clockScale)
	require.Eventually(t, func() bool {
		status, err := operator.Status(t.Context())
		return err == nil && strings.Contains(status.Reason, "only observe")
	}, patience, poll)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := operator.Status(t.Context())
		require.NoError(c, err)
		assert.EqualValues(c, "healthy", status.Health.Condition, "%+v %v", status.Health, status.Warnings)
	}, patience, poll)
	code, _ := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("flex", 5))
	assert.Equal(t, http.StatusServiceUnavailable, code)

	out := cmp.Or(*trialOut, t.TempDir())
	file, err := os.Create(filepath.Join(out, "true.csv"))
	require.NoError(t, err)
	defer file.Close()
	stream, err := traffic.Open(s)
	require.NoError(t, err)
	defer stream.Close()
	var sent trafficSums
	var running sync.WaitGroup
	balancer, trace, startS := newOldBalancer(t, cluster), traffic.NewWriter(file), site.NowS()+3 // by when gates have a first reading
	for a, ok := stream.Next(); ok; a, ok = stream.Next() {
		time.Sleep(site.Real(startS + a.AtS - site.NowS()))
		sent.add(a)
		trace.Write(a)
		running.Go(func() { balancer.send(t, a) })
	}
	running.Wait()
	require.NoError(t, trace.Flush())

	var paths []string
	for _, gate := range cluster.Gates() {
		paths = append(paths, cluster.RequestLogPath(gate))
	}
	var seen trafficSums
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		logs, err := traffic.ReadLogs(t.Context(), nil, paths...)
		require.NoError(c, err)
		defer logs.Close()
		seen = trafficSums{}
		for a := range logs.Arrivals() {
			seen.add(a)
		}
		assert.Equal(c, sent.requests, seen.requests, "Ebbgate itself sends nothing")
	}, patience, 5*poll)
	assert.InEpsilon(t, sent.promptTokens, seen.promptTokens, 0.002)
	assert.InEpsilon(t, sent.answerTokens, seen.answerTokens, 0.002)
	t.Logf("sent %+v, seen %+v", sent, seen)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(out, filepath.Base(path)), text, 0o600))
	}
}

func TestStatusSaysThatSharedEnginesOfferNothing(t *testing.T) {
	cluster := startCluster(t, oneController)
	balancer := newOldBalancer(t, cluster)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { balancer.send(t, traffic.Arrival{PromptTokens: 10, OutputTokens: 200}) })
	require.Eventually(t, func() bool {
		output, _ := ebbgate(t, "status", "--dir", cluster.Dir)
		return strings.Contains(output, "the offer leaves out 1 of 8 instances")
	}, patience, 5*poll)
}
