package proxied

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"

	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/drill"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

// site is a drill's simulated engines and meter, run in this process.
type site struct {
	// engines holds each instance's host:port.
	engines [larkspur.PoolCount][]string
	// faultURLs has where to break each.
	faultURLs [larkspur.PoolCount][]string
	meterURL  string
	stop      func()
}

func startSite(ctx context.Context, s *scenario.Scenario, siteClock clock.Clock, log *record.Writer) (*site, error) {
	facility := meter.New(meter.Config{
		Clock: siteClock, Site: s.Facility.Site(), Seed: s.Seed, Machines: s.Fleet.Machines, Tier: s.Engines.Tier(), Record: log.Power,
	})
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var servers []*httptest.Server
	serve := func(handler http.Handler) *httptest.Server {
		servers = append(servers, httptest.NewServer(handler))
		return servers[len(servers)-1]
	}
	started := &site{meterURL: serve(facility).URL, stop: func() {
		cancel()
		running.Wait()
		for _, server := range servers {
			server.Close()
		}
	}}
	running.Go(func() { facility.Run(ctx) })
	for _, pool := range larkspur.Pools {
		started.engines[pool], started.faultURLs[pool] = make([]string, s.Fleet.Instances(pool)), make([]string, s.Fleet.Instances(pool))
	}
	for number := range s.Fleet.Machines {
		config := machineConfig(s, number)
		config.Clock, config.MeterURL, config.Record = siteClock, started.meterURL, log.Engine
		engines, err := machine.New(config)
		if err != nil {
			started.stop()
			return nil, err
		}
		controls := serve(engines)
		for _, pool := range larkspur.Pools {
			for _, index := range config.Instances[pool] {
				started.faultURLs[pool][index] = machine.InstanceURL(controls.URL, pool, index)
				started.engines[pool][index] = serve(ownPort(engines, machine.InstanceURL("", pool, index), config.Physics[pool].Name)).Listener.Addr().String()
			}
		}
		running.Go(func() { engines.Run(ctx) })
	}
	return started, nil
}

// machineConfig has the engines that a drill puts on one machine, since each has its own part of a cache tier, and its own link.
func machineConfig(s *scenario.Scenario, number int) machine.Config {
	config := machine.Config{
		Name: fmt.Sprint("machine-", number), Seed: s.Seed, Physics: s.Engines.Physics(), PrefixCache: s.Engines.PrefixCache, Tier: s.Engines.Tier(),
		StreamIntervalMs: drill.DefaultStreamIntervalMs, Error: engine.Error{Time: s.Engines.StepFactor - 1, Power: s.Engines.PowerFactor - 1},
	}
	for _, instance := range record.InstancesOf(s.Fleet, scenario.Node{Role: scenario.Machine, Index: number}) {
		config.Instances[instance.Pool] = append(config.Instances[instance.Pool], instance.Index)
	}
	return config
}

// ownPort serves one engine at the root and under any model name, as vLLM can
// be set to. HAProxy can neither add a path for each server nor edit a body.
func ownPort(engines http.Handler, path, modelName string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err == nil && len(body) > 0 { // a health check has none
			body, err = sjson.SetBytes(body, "model", modelName)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		r = r.Clone(r.Context())
		r.URL.Path = path + r.URL.Path
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.ContentLength = int64(len(body))
		engines.ServeHTTP(w, r)
	}
}
