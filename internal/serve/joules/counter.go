// Package joules exports energy by pool and API key. Routers count what gates tell them, and gates count the rest, so
// the sum over a site's nodes has each joule once.
package joules

import (
	"maps"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// These stand in the place of an API key's name, which can have no brackets.
const (
	Idle = "(idle)"
	// Unclaimed is work for no known key.
	Unclaimed = "(unclaimed)"
	// Other is for the keys that find all of a node's series taken.
	Other = "(other)"
)

// keptS is how long a key's series outlives its last energy. It is far longer than any interval between scrapes.
const keptS = 3600.0

var desc = prometheus.NewDesc("ebbgate_energy_joules_total",
	"The accelerators' energy: above idle for each API key, and (idle). Sum it over all routers and gates.", []string{"pool", "key"}, nil)

// Counter is one node's. It is safe for concurrent use.
type Counter struct {
	clock      clock.Clock
	mostSeries int

	mu     sync.Mutex
	series map[labels]total
}

type labels struct {
	pool fleet.Pool
	key  string
}

// own reports whether the series is no API key's, and so is kept for good.
func (l labels) own() bool { return l.key == Idle || l.key == Unclaimed || l.key == Other }

type total struct{ joules, addedS float64 }

// NewCounter returns a counter that begins no key's series while it has mostSeries.
func NewCounter(siteClock clock.Clock, mostSeries int, metrics prometheus.Registerer) *Counter {
	c := &Counter{clock: siteClock, mostSeries: mostSeries, series: map[labels]total{}}
	if metrics != nil {
		metrics.MustRegister(c)
	}
	return c
}

// Add ignores a figure below 0. A tenant's energy goes under its gateway's key, so that no request can add a series.
func (c *Counter) Add(pool fleet.Pool, key string, joules float64) {
	if !(joules >= 0) {
		return
	}
	at, nowS := labels{pool, strings.ToValidUTF8(auth.EntryName(key), "")}, c.clock.NowS()
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.series[at]; !known && !at.own() && len(c.series) >= c.mostSeries {
		at.key = Other
	}
	c.series[at] = total{c.series[at].joules + joules, nowS}
}

// Describe implements prometheus.Collector.
func (*Counter) Describe(to chan<- *prometheus.Desc) { to <- desc }

// Collect gives a series for the last time once it has been idle for long, so that no energy goes unseen.
func (c *Counter) Collect(to chan<- prometheus.Metric) {
	nowS := c.clock.NowS()
	c.mu.Lock()
	series := maps.Clone(c.series)
	maps.DeleteFunc(c.series, func(at labels, sum total) bool { return !at.own() && nowS > sum.addedS+keptS })
	c.mu.Unlock()
	for at, sum := range series {
		to <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, sum.joules, string(at.pool), at.key)
	}
}
