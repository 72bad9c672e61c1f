package router_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/gate"
)

func TestOneEnginesHungMetricsDoNotHoldUpItsGatesStart(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		hung := sockettest.NewServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/metrics" {
				<-r.Context().Done()
			}
		}))
		options := s.machines[0].gate.Options
		options.Metrics = prometheus.NewRegistry()
		options.Machine = config.Machine{Engines: []config.Engine{
			{Name: "sound", URL: newEngine(t, s.machines[0], largeModel).URL, Pool: fleet.Large, Profile: s.profile},
			{Name: "hung", URL: hung.URL, Pool: fleet.Large, Profile: s.profile},
		}}
		beganS := s.clock.NowS()
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		g, err := gate.New(ctx, options)
		require.NoError(t, err)
		assert.Less(t, s.clock.NowS()-beganS, 2.0)
		states := g.Report(s.clock.NowS())
		assert.False(t, states[0].Hung)
		assert.True(t, states[1].Hung, "it must not pass for idle")
	})
}

func TestADeadEngineDoesNotCutShortItsGatesWaitForTheOthers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		slow := sockettest.NewServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(800 * time.Millisecond) }))
		options := s.machines[0].gate.Options
		options.Metrics = prometheus.NewRegistry()
		options.Machine = config.Machine{Engines: []config.Engine{
			{Name: "dead", URL: "http://" + s.reserve(), Pool: fleet.Large, Profile: s.profile},
			{Name: "slow", URL: slow.URL, Pool: fleet.Large, Profile: s.profile},
		}}
		g, err := gate.New(s.ctx, options)
		require.NoError(t, err)
		assert.False(t, g.Report(s.clock.NowS())[1].Hung)
	})
}

func TestARouterThatStartsBesideAFrozenGateServesKeysInTime(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 6, clockScale: 1})
		for _, m := range s.machines[:3] {
			m.kill()
			<-m.stopped
			m.start()
		}
		s.network.Apply(&netfault.Rule{From: []string{"newcomer"}, To: []string{"machine-5"}, Block: true})
		s.addRouter("newcomer", s.routers[0].feed.View().Roster)
		s.await("it to be ready", func() bool { return s.routers[1].Ready() == nil })
		beganS := s.clock.NowS()
		const keys = 12
		replies := s.sendAll(keys, func(i int) ask { return ask{router: 1, key: fmt.Sprint("key-", i)} })
		for range keys {
			(<-replies).requireWhole(t, answerTokens)
		}
		tookS := s.clock.NowS() - beganS
		assert.Less(t, tookS, 1.0)
	})
}
