package meter

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
)

// Gatherer stands for the meter to the machines of one host, and passes their power on together. At a campus the meter would
// otherwise read 120,000 packets a second, and need two files for each machine. It forwards every other call as it is.
type Gatherer struct {
	*http.ServeMux
	clock    clock.Clock
	meterURL string

	mu       sync.Mutex
	machines map[string]*pushed
}

// NewGatherer returns one for the meter at a URL.
func NewGatherer(c clock.Clock, meterURL *url.URL) *Gatherer {
	g := &Gatherer{ServeMux: http.NewServeMux(), clock: c, meterURL: meterURL.String(), machines: map[string]*pushed{}}
	g.Handle("POST /machines", machineStreams{&g.mu, g.machine})
	g.Handle("/", &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(meterURL) },
		Transport: &http.Transport{MaxIdleConnsPerHost: mostGathered},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	})
	return g
}

// mostGathered is more machines than one host could simulate.
const mostGathered = 4096

func (g *Gatherer) machine(hello Hello) *pushed {
	if g.machines[hello.Name] == nil {
		g.machines[hello.Name] = &pushed{PoolW: hello.IdleW}
	}
	return g.machines[hello.Name]
}

// Run passes each sample on, after the machines have taken it and before the meter sums it, until ctx ends.
func (g *Gatherer) Run(ctx context.Context) {
	for g.clock.Sleep(ctx, (nextTick(g.clock)+0.2)*facility.SampleS-g.clock.NowS()) {
		g.mu.Lock()
		text, err := json.Marshal(slices.Collect(maps.Values(g.machines)))
		g.mu.Unlock()
		if err == nil {
			_ = knobs.Post(ctx, knobs.Join(g.meterURL, "gathered"), json.RawMessage(text)) // the next has all that this one had
		}
	}
}

func (m *Meter) serveGathered(w http.ResponseWriter, r *http.Request) {
	const bytesEach = 512
	var all []pushed
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, mostGathered*bytesEach)).Decode(&all)
	if err != nil || slices.ContainsFunc(all, func(p pushed) bool { return p.Hello.Name == "" }) {
		http.Error(w, "the body must list named machines", http.StatusBadRequest)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, told := range all {
		known := m.machine(told.Hello)
		if known.Hello, known.Killed = told.Hello, told.Killed; !told.Killed { // the meter itself lets a dead one's power fall
			known.PoolW = told.PoolW
		}
	}
	w.WriteHeader(http.StatusNoContent)
}
