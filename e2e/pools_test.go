//go:build long

package e2e_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"gonum.org/v1/gonum/stat"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/profiles"
)

var (
	enginesEach = flag.Int("engines", 4, "how many engines each machine of TestFiveModels has")
	offerShare  = flag.Float64("offer-share", 0.8, "how much of the offer TestFiveModels asks for")
	holdForS    = flag.Int("hold-s", 0, "for how long TestFiveModels warms up at a true clock, and then scores its cut on true power")
)

// mixedMachines has two kinds of hardware in the pool chat, of which one has an adapter loaded.
var mixedMachines = []struct {
	pool, like     fleet.Pool
	model, adapter string
	timeFactor     float64
	powerFactor    float64
}{
	{"chat", fleet.Large, "llama-70b", "", 1, 1},
	{"chat", fleet.Large, "llama-70b", "sql", 1.4, 0.6},
	{"mid", fleet.Large, "gemma-27b", "", 0.7, 0.5},
	{"tiny", fleet.Small, "llama-8b", "", 1, 1},
	{"coder", fleet.Large, "qwen-coder", "", 0.8, 0.8},
	{"vision", fleet.Small, "pixtral", "", 1.5, 1},
}

// mayServe has the models that may answer each name.
var mayServe = map[string][]string{
	"any": {"llama-70b", "gemma-27b", "llama-8b"}, "chat": {"llama-70b"}, "coder": {"qwen-coder"}, "qwen-coder": {"qwen-coder"},
	"gpt-4o": {"llama-70b"}, "sql": {"sql"}, "mid": {"gemma-27b"}, "tiny": {"llama-8b"}, "vision": {"pixtral"},
}

func startFiveModels(t *testing.T) *local.Cluster {
	t.Helper()
	dir := t.TempDir()
	path := func(machine int) string { return filepath.Join(dir, fmt.Sprint(machine, ".yaml")) }
	for at, m := range mixedMachines {
		profile := profiles.Larkspur(m.like).Slowed(m.timeFactor)
		profile.Name, profile.IdleW, profile.PrefillW = m.model, m.powerFactor*profile.IdleW, m.powerFactor*profile.PrefillW
		for point := range profile.Decode {
			profile.Decode[point].W *= m.powerFactor
		}
		require.NoError(t, profiles.Save(path(at), profile, "Invented."))
	}
	return startCluster(t, func(o *local.Options) {
		o.Fleet = scenario.Fleet{Small: *enginesEach * len(mixedMachines), Machines: len(mixedMachines), Routers: 2, Controllers: 1}
		if o.StreamIntervalMs = 100; *holdForS == 0 {
			o.ClockScale = 2
		}
		o.SimArgs = func(at int) []string {
			return []string{"--small-profile", path(at), "--adapters", mixedMachines[at].adapter}
		}
		o.Edit = func(site *config.Config) {
			site.Models, site.Classes = config.Models{}, config.Classes{
				"any":   {Pools: []fleet.Pool{"chat", "mid", "tiny"}},
				"chat":  {Aliases: []string{"gpt-4o"}, Adapters: []string{"sql"}},
				"coder": {Aliases: []string{"qwen-coder"}, PerTokenMs: new(40.0)},
			}
			for at, m := range mixedMachines {
				site.Models[m.pool] = []string{m.model}
				engines, each := site.Gates[fmt.Sprint("gate-", at)].Engines, profiles.Larkspur(m.like).Accelerators
				for i := range engines {
					engines[i].Pool, engines[i].Profile, engines[i].GPUs = m.pool, path(at), nil
					for gpu := range each {
						engines[i].GPUs = append(engines[i].GPUs, i*each+gpu)
					}
				}
			}
		}
	})
}

// mixedLoad asks for every name, and checks each answer's model and tokens.
type mixedLoad struct {
	mu     sync.Mutex
	served map[string]map[string]int
}

func (l *mixedLoad) run(ctx context.Context, t *testing.T, cluster *local.Cluster) {
	names, random := []string{"any", "any", "any", "chat", "gpt-4o", "sql", "coder", "qwen-coder", "mid", "tiny", "vision"}, rand.New(rand.NewPCG(1, 1))
	var asking sync.WaitGroup
	defer asking.Wait()
	for n, tick := 0, time.Tick(time.Second/time.Duration(10**enginesEach)); ctx.Err() == nil; n++ {
		<-tick
		name, tokens, router := names[random.IntN(len(names))], 40+random.IntN(120), cluster.Routers[n%len(cluster.Routers)]
		asking.Go(func() {
			code, reply := call(t, http.MethodPost, router.URL+"/v1/chat/completions", cluster.APIKey, strings.Replace(chatBody(name, tokens), "hello", fmt.Sprint(n), 1))
			model, text := gjson.Get(reply, "model").Str, gjson.Get(reply, "choices.0.message.content").Str
			if assert.Equal(t, http.StatusOK, code, reply) {
				// A simulated engine refuses any model but its own, and its tokens show the adapter.
				assert.Contains(t, mayServe[name], model, name)
				assert.Equal(t, name == "sql", strings.HasPrefix(text, "A0."), text)
				assert.Len(t, strings.Fields(text), tokens)
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.served[name] == nil {
				l.served[name] = map[string]int{}
			}
			l.served[name][model]++
		})
	}
}

// restartWithAnotherConfig gives a gate a pool and a class that no other node has, which shift the numbers of the rest.
func restartWithAnotherConfig(t *testing.T, cluster *local.Cluster, machine int) {
	t.Helper()
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	site.Models["aardvark"], site.Classes["any"] = []string{"new"}, config.Class{Pools: []fleet.Pool{"tiny", "mid", "chat"}}
	path, old := filepath.Join(t.TempDir(), config.FileName), cluster.Machines[machine].Gate
	require.NoError(t, site.Write(path, "Another."))
	old.Kill()
	gate := command(t, "gate", "--config", path, "--name", old.Name, "--listen", "127.0.0.1:0", "--link-listen", "127.0.0.1:0", "--advertise", "127.0.0.1")
	require.NoError(t, gate.Start())
	t.Cleanup(func() { _ = gate.Wait() })
	for _, router := range cluster.Routers {
		require.Eventually(t, func() bool {
			code, _ := call(t, http.MethodPost, router.URL+"/v1/chat/completions", cluster.APIKey, chatBody(string(mixedMachines[machine].pool), 1))
			return code == http.StatusOK
		}, patience, poll)
	}
}

func TestFiveModels(t *testing.T) {
	cluster := startFiveModels(t)
	restartWithAnotherConfig(t, cluster, 4)
	operator, controller := operatorOf(cluster, cluster.Controllers...), cluster.Controllers[0].URL
	get := func(url, token string) string {
		code, reply := call(t, http.MethodGet, url, token, "")
		require.Equal(t, http.StatusOK, code, reply)
		return reply
	}
	await := func(what string, holds func(*api.Status) bool) (status api.Status) {
		require.Eventually(t, func() bool {
			status, _ = operator.Status(t.Context())
			return holds(&status)
		}, patience, poll, what)
		return status
	}
	listed := gjson.Get(get(cluster.Routers[0].URL+"/v1/models", cluster.APIKey), "data.#.id").Value()
	assert.ElementsMatch(t, slices.Collect(maps.Keys(mayServe)), listed)
	code, _ := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 1))
	assert.Equal(t, http.StatusNotFound, code)

	load := &mixedLoad{served: map[string]map[string]int{}}
	ctx, cancel := context.WithCancel(t.Context())
	var loading sync.WaitGroup
	loading.Go(func() { load.run(ctx, t, cluster) })
	stop := func() { cancel(); loading.Wait() }
	defer stop()
	trueKW := func() (samples []float64) {
		for tick := time.Tick(100 * time.Millisecond); len(samples) < 10**holdForS; <-tick {
			samples = append(samples, gjson.Get(get(cluster.Meter.URL+"/truth", ""), "kw").Float())
		}
		return samples
	}
	before := trueKW()
	status := await("a twentieth of the power is on offer", func(s *api.Status) bool { return s.AvailableKW > 0.05*s.PowerKW })
	cutKW := *offerShare * status.AvailableKW
	_, err := operator.Curtail(t.Context(), commands.Request{ID: "five", CutKW: &cutKW, ForS: 3600})
	require.NoError(t, err)
	if during := trueKW(); len(during) > 0 {
		baselineKW := stat.Mean(before[len(before)/2:], nil)
		t90 := len(during)
		for t90 > 0 && baselineKW-during[t90-1] >= 0.9*cutKW {
			t90--
		}
		heldKW := baselineKW - stat.Mean(during[len(during)/4:], nil)
		t.Logf("baseline %.1f kW, on offer %.1f, asked %.1f, t90 %.1f s, held %.1f", baselineKW, status.AvailableKW, cutKW, float64(t90)/10, heldKW)
		assert.LessOrEqual(t, t90, 100)
		assert.GreaterOrEqual(t, heldKW, cutKW)
	}
	status = await("the cut is held", func(s *api.Status) bool { return s.State == planner.Holding })
	for _, latency := range status.Service.Latency {
		assert.Positive(t, latency.PerTokenP50Ms, latency.Class)
	}

	var settled string
	require.Eventually(t, func() bool {
		settled, _ = ebbgate(t, "report", "five", "--json", "--dir", cluster.Dir)
		return gjson.Get(settled, "users_during.started_by_pool").Exists()
	}, patience, 10*poll)
	stop()
	t.Log(load.served)
	pools, _ := json.Marshal(status.Pools)
	pages := []string{
		string(pools), get(controller+"/metrics", ""), get(cluster.Routers[0].URL+"/metrics", ""),
		get(controller+"/v1/dashboard/roster", cluster.OperatorToken), gjson.Get(settled, "users_during.started_by_pool").Raw,
	}
	for _, page := range pages {
		for _, m := range mixedMachines {
			assert.Contains(t, page, `"`+m.pool+`"`)
		}
		assert.NotContains(t, page, `"large"`)
	}
}
