//go:build long

package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/resume"
)

const soakVariable = "EBBGATE_SOAK_MINUTES"

// sharedKeys sends each of its keys from three clients: two while the answer runs, and one a minute later.
// Answers are sampled, so two runs of one key differ.
type sharedKeys struct {
	mu sync.Mutex
	// answers has each key's whole answers, by their ids and texts.
	answers map[string]map[string]bool
	// lost counts the repeats whose answer had died with its gate, and failures lists every other error.
	sent, lost int
	failures   []string
}

func (k *sharedKeys) run(ctx context.Context, load *steadyLoad, perS float64) {
	t, cluster := load.t, load.cluster
	transport, err := resume.New(resume.Config{Routers: local.URLs(cluster.Routers)})
	assert.NoError(t, err)
	client := officialClient("http://ebbgate", cluster.APIKey, option.WithMaxRetries(0))
	var running sync.WaitGroup
	defer running.Wait()
	number := 0
	load.clock.Every(ctx, 1/perS, func() {
		key := fmt.Sprint("shared-", number)
		number++
		for _, afterS := range []float64{0, float64(number%30) / 10, 60} {
			running.Go(func() {
				load.wait(afterS)
				whole, err := streamWhole(t.Context(), client, question("large", key), func(int) {}, simTokens(150), withKey(key),
					option.WithJSONSet("sim_sampled", true), option.WithHTTPClient(&http.Client{Transport: transport}))
				if reply, is := errors.AsType[*openai.Error](err); is { // its own text leaves out the message
					err = fmt.Errorf("%d %s", reply.StatusCode, reply.Message)
				}
				k.mu.Lock()
				defer k.mu.Unlock()
				switch k.sent++; {
				case err == nil && k.answers[key] == nil:
					k.answers[key] = map[string]bool{whole.ID + whole.Choices[0].Message.Content: true}
				case err == nil:
					k.answers[key][whole.ID+whole.Choices[0].Message.Content] = true
				case strings.Contains(err.Error(), "has lost it"):
					k.lost++
				default:
					k.failures = append(k.failures, fmt.Sprintf("%s, %.1f s after its first client: %v", key, afterS, err))
				}
			})
		}
	})
}

// Each minute a tenth of the gates are replaced, and a router is added or removed. Half way, a zone is lost for two minutes.
func TestAKeyHasOneAnswerOnAFleetThatNeverStopsChanging(t *testing.T) {
	minutes, _ := strconv.Atoi(os.Getenv(soakVariable))
	if minutes == 0 {
		t.Skip(soakVariable + " must give its length, such as 20")
	}
	const machines, cutKW = 10, 8.0
	cluster := startCluster(t, func(o *local.Options) {
		o.Enrol, o.Fleet = true, scenario.Fleet{Large: 3 * machines, Machines: machines, Routers: 4, Controllers: 3}
	})
	pods, gates, routers := newOrchestrator(t, cluster), cluster.Gates(), slices.Clone(cluster.Routers)
	load, shared := startSteadyLoad(t, cluster, 1, 6), &sharedKeys{answers: map[string]map[string]bool{}}
	ctx, stop := context.WithCancel(t.Context())
	var sharing sync.WaitGroup
	sharing.Go(func() { shared.run(ctx, load, 2) })
	load.wait(50)
	calledS := load.clock.NowS()
	_, err := operatorOf(cluster, cluster.Controllers...).Curtail(t.Context(), commands.Request{ID: "cut", CutKW: new(cutKW), ForS: 7200})
	require.NoError(t, err)
	load.wait(10)

	churnedS, zone := load.clock.NowS(), []int{(minutes/2 + 5) % machines, (minutes/2 + 6) % machines, (minutes/2 + 7) % machines}
	leader, _ := settledLeader(t, cluster)
	for minute := range minutes {
		name, machine := fmt.Sprint("pod-", minute), minute%machines
		if minute%2 == 0 {
			gates[machine].Kill()
			routers[3].Stop(t.Context())
		} else {
			gates[machine].Stop(t.Context())
			routers[3] = pods.startRouter("router-"+name, 3)
		}
		gates[machine] = pods.startGate(name, machine)
		load.wait(churnedS + 60*float64(minute) + 20 - load.clock.NowS())
		switch minute {
		case minutes / 2:
			for _, node := range []*local.Process{gates[zone[0]], gates[zone[1]], gates[zone[2]], routers[0], leader} {
				node.Kill()
			}
		case minutes/2 + 2:
			require.NoError(t, leader.Start())
			routers[0] = pods.startRouter("router-back", 0)
			for _, machine := range zone {
				gates[machine] = pods.startGate(fmt.Sprint("back-", machine), machine)
			}
		}
		load.wait(40)
	}
	endS := load.clock.NowS()
	stop()
	load.stop()
	sharing.Wait()

	refused := 0
	for _, failed := range load.failures() {
		refused++
		assert.True(t, failed.callerKey && strings.HasPrefix(failed.failure, "503"), "%+v", failed)
	}
	for _, failure := range shared.failures {
		refused++
		assert.Contains(t, failure, "503")
	}
	for key, answers := range shared.answers {
		assert.Len(t, answers, 1, key)
	}
	keyed, heldKW := len(load.outcomes)/2+shared.sent, load.meanKW(calledS-30, calledS)-load.meanKW(churnedS, endS)
	t.Logf("%d of %d requests with a caller's key were refused, and %d repeats found their answer lost; "+
		"%d keys had three clients; the cut of %.1f kW held %.1f", refused, keyed, shared.lost, len(shared.answers), cutKW, heldKW)
	assert.Less(t, refused, keyed/1000+1)
	assert.Greater(t, heldKW, 0.9*cutKW)
}
