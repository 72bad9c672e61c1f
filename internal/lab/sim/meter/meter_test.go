package meter

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

const unavailable = -1

func readKW(url string) float64 {
	reading := struct{ KW float64 }{unavailable}
	if response, err := http.Get(url); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&reading) // a 503 is not JSON
	}
	return reading.KW
}

func TestMachinesJoinFallSilentAndDie(t *testing.T) {
	c := clock.New(20)
	var mu sync.Mutex
	var samples []record.Power
	m := New(Config{Clock: c, Site: physics.Site{HostWPerAccelerator: 300, CoolingShare: 0.2, MeterDelayS: 2}, Machines: 2,
		Record: func(p record.Power) {
			mu.Lock()
			defer mu.Unlock()
			samples = append(samples, p)
		}})
	go m.Run(t.Context())
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	await := func(path string, wantKW float64) {
		t.Helper()
		require.Eventually(t, func() bool { return math.Abs(readKW(server.URL+path)-wantKW) < 0.02 }, 20*time.Second, time.Millisecond)
	}
	push := func(name string, read func() PoolW) context.CancelFunc {
		ctx, kill := context.WithCancel(t.Context())
		go func() { _ = Push(ctx, c, server.URL, Hello{Name: name, Accelerators: 5, IdleW: PoolW{400, 100}}, read) }()
		return kill
	}
	busy := func() PoolW { return PoolW{2000, 500} }
	const busyKW, idleKW = (2.5 + 1.5) * 1.2, (0.5 + 1.5) * 1.2

	killA := push("a", busy)
	require.Eventually(t, func() bool { return m.Ready().Error() == "1 of 2 machines have joined" }, 20*time.Second, time.Millisecond)
	await("/truth", unavailable)
	spoke := false
	push("paused", func() PoolW {
		if spoke {
			<-t.Context().Done()
		}
		spoke = true
		return busy()
	})
	await("/truth", 2*busyKW)
	await("/power", 2*busyKW*1.005)

	killA()
	await("/truth", idleKW+busyKW)
	push("a", busy)
	await("/truth", 2*busyKW)
	require.NoError(t, powerOff(t, server.URL, "paused"))
	await("/truth", idleKW+busyKW)
	assert.ErrorContains(t, powerOff(t, server.URL, "c"), `"c"`)

	require.NoError(t, Settle(t.Context(), server.URL))
	require.NoError(t, Inject(t.Context(), server.URL, facility.Disturbance{Kind: facility.MeterZero}))
	await("/power", 0)
	require.NoError(t, Inject(t.Context(), server.URL, facility.Disturbance{Kind: facility.MeterMissing}))
	await("/power", unavailable)
	assert.ErrorContains(t, Inject(t.Context(), server.URL, facility.Disturbance{Kind: "stuck"}), "stuck")

	mu.Lock()
	defer mu.Unlock()
	for n, sample := range samples[1:] {
		require.InDelta(t, facility.SampleS, sample.AtS-samples[n].AtS, 1e-4)
	}
}

func TestAStalledMeterNeverBackdatesACut(t *testing.T) {
	m := New(Config{Site: physics.LarkspurSite()})
	machine := m.machine(Hello{Name: "a"})
	machine.PoolW = PoolW{1000, 0}
	before, _ := m.sample(1, false)
	machine.PoolW = PoolW{}
	missed, _ := m.sample(1.1, true)
	now, _ := m.sample(1.2, false)
	assert.Equal(t, before.TrueKW, missed.TrueKW)
	assert.Zero(t, now.TrueKW)
}

func powerOff(t *testing.T, url, machine string) error {
	return knobs.Post(t.Context(), url+"/power-off", map[string]string{"machine": machine})
}

func TestAFeedHasOnlyItsOwnMachinesAndNoCooling(t *testing.T) {
	c := clock.New(20)
	feed, err := ParseFeed("row=a")
	require.NoError(t, err)
	m := New(Config{Clock: c, Site: physics.LarkspurSite(), Machines: 2, Feeds: []Feed{feed}})
	go m.Run(t.Context())
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	for _, name := range []string{"a", "b"} {
		go func() {
			_ = Push(t.Context(), c, server.URL, Hello{Name: name, Accelerators: 5}, func() PoolW { return PoolW{2000, 500} })
		}()
	}
	require.Eventually(t, func() bool { return math.Abs(readKW(FeedURL(server.URL, "row"))-4) < 0.06 }, 20*time.Second, time.Millisecond)
	assert.InDelta(t, unavailable, readKW(FeedURL(server.URL, "hall")), 0)
	_, err = ParseFeed("row")
	assert.ErrorContains(t, err, "as in a=sim-0,sim-1")
}
