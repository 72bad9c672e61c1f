package proxied

import (
	"bytes"
	"context"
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
	facility := meter.New(meter.Config{Clock: siteClock, Site: s.Facility.Site(), Seed: s.Seed, Machines: 1, Record: log.Power})
	servers := []*httptest.Server{httptest.NewServer(facility)}
	config := machine.Config{
		Name: "site", Clock: siteClock, Seed: s.Seed, MeterURL: servers[0].URL, Record: log.Engine, Physics: s.Engines.Physics(),
		PrefixCache:      s.Engines.PrefixCache,
		StreamIntervalMs: drill.DefaultStreamIntervalMs,
		Error:            engine.Error{Time: s.Engines.StepFactor - 1, Power: s.Engines.PowerFactor - 1},
	}
	for _, pool := range larkspur.Pools {
		for index := range s.Fleet.Instances(pool) {
			config.Instances[pool] = append(config.Instances[pool], index)
		}
	}
	engines, err := machine.New(config)
	if err != nil {
		servers[0].Close()
		return nil, err
	}

	controls := httptest.NewServer(engines)
	servers = append(servers, controls)
	started := &site{meterURL: config.MeterURL}
	for _, pool := range larkspur.Pools {
		for _, index := range config.Instances[pool] {
			server := httptest.NewServer(ownPort(engines, machine.InstanceURL("", pool, index), config.Physics[pool].Name))
			servers = append(servers, server)
			started.faultURLs[pool] = append(started.faultURLs[pool], machine.InstanceURL(controls.URL, pool, index))
			started.engines[pool] = append(started.engines[pool], server.Listener.Addr().String())
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { engines.Run(ctx) })
	running.Go(func() { facility.Run(ctx) })
	started.stop = func() {
		cancel()
		running.Wait()
		for _, server := range servers {
			server.Close()
		}
	}
	return started, nil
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
