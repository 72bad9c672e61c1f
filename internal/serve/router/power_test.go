package router_test

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/gate"
)

func TestAStartingGateWakesOneEngineAtATime(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var mu sync.Mutex
		var woken []*engine
		newSite(t, layout{machines: 1, clockScale: 0.1, prepare: func(m *machine) { // the slow clock makes a turn outlast any proof
			for _, e := range []*engine{m.large, m.small} {
				e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					mu.Lock()
					if len(woken) == 0 || woken[len(woken)-1] != e {
						woken = append(woken, e)
					}
					mu.Unlock()
					time.Sleep(5 * time.Millisecond)
					e.chat(w, r)
				}))
			}
		}})
		mu.Lock()
		defer mu.Unlock()
		assert.Equal(t, 2, len(woken), "changes of the engine at work") //nolint:testifylint // Len would print the engines
	})
}

func TestAStartingGateWakesNoEngineBeforeItCanReport(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		e := newEngine(t, s.machines[0], largeModel)
		var unseen atomic.Int64
		e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			unseen.Add(1)
			e.chat(w, r)
		}))
		options := s.machines[0].gate.Options
		options.Metrics = prometheus.NewRegistry()
		options.Machine = config.Machine{Engines: []config.Engine{{Name: "large", URL: e.URL, Pool: fleet.Large, Profile: s.profile}}}
		_, err := gate.New(s.ctx, options)
		require.NoError(t, err)
		assert.Zero(t, unseen.Load())
	})
}

func TestAStartingGatesFirstReportHasItsEnginesOtherWork(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		e := newEngine(t, s.machines[0], largeModel)
		e.foreign.Store(7)
		options := s.machines[0].gate.Options
		options.Metrics = prometheus.NewRegistry()
		options.Machine = config.Machine{Engines: []config.Engine{{Name: "large", URL: e.URL, Pool: fleet.Large, Profile: s.profile}}}
		g, err := gate.New(s.ctx, options)
		require.NoError(t, err)
		assert.Equal(t, 7, g.Report(s.clock.NowS())[0].Foreign)
	})
}

func TestAGateReportsWhichEnginesMayShareAcceleratorsUnseen(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		for name, c := range map[string]struct {
			memoryShare    string
			ids            []string
			host, mayShare bool
		}{
			"nothing is known":      {"", nil, true, true},
			"it has half a GPU":     {"0.5", nil, true, true},
			"it has most of a GPU":  {"0.9", nil, true, false},
			"the config names them": {"0.5", []string{"a", "b", "c", "d"}, false, false},
		} {
			e := newEngine(t, s.machines[0], largeModel)
			e.moreMetrics.Store(new(`vllm:cache_config_info{gpu_memory_utilization="` + c.memoryShare + `"} 1`))
			options := s.machines[0].gate.Options
			options.Metrics = prometheus.NewRegistry()
			options.Machine = config.Machine{Engines: []config.Engine{{Name: "large", URL: e.URL, Pool: fleet.Large, Profile: s.profile, AcceleratorIDs: c.ids}}}
			g, err := gate.New(s.ctx, options)
			require.NoError(t, err)
			state := g.Report(s.clock.NowS())[0]
			assert.Equal(t, c.host, state.Host != 0, name)
			assert.Equal(t, c.mayShare, state.MayShare, name)
		}
	})
}

func TestAStartingGateReportsTheEngineThatItIsTesting(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var seen, unseen atomic.Int64
		s := newSite(t, layout{machines: 1, prepare: func(m *machine) {
			m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if m.gate.Report(m.site.clock.NowS())[0].Foreign > 0 && m.gate.Ready() != nil {
					seen.Add(1)
				} else {
					unseen.Add(1)
				}
				m.large.chat(w, r)
			}))
		}})
		assert.Positive(t, seen.Load())
		assert.Zero(t, unseen.Load())
		assert.Zero(t, s.machines[0].gate.Report(s.clock.NowS())[0].Foreign)
	})
}

func TestAGateReportsThatAnEngineHangs(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 1})
		var hangs atomic.Pointer[machine]
		for _, m := range s.machines {
			m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if hangs.CompareAndSwap(nil, m); hangs.Load() != m {
					m.large.chat(w, r)
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
			}))
		}
		s.send(ask{}).requireWhole(t, answerTokens)
		assert.Eventually(t, func() bool { return hangs.Load().gate.Report(s.clock.NowS())[0].Hung }, 20*time.Second, 50*time.Millisecond)
		assert.False(t, hangs.Load().gate.Report(s.clock.NowS())[1].Hung)
	})
}

func TestAGateReportsAnEngineWhoseProbesTimeOutAsHung(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 2})
		m := s.machines[0]
		m.large.frozen.Store(true)
		s.await("the probe", func() bool { return !m.gate.Report(s.clock.NowS())[0].Up })
		assert.True(t, m.gate.Report(s.clock.NowS())[0].Hung)
		m.large.frozen.Store(false)
		s.await("its return", func() bool { return !m.gate.Report(s.clock.NowS())[0].Hung })
	})
}
