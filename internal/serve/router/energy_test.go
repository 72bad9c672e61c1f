package router_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/joules"
	"github.com/ebbgate/ebbgate/profiles"
)

const energyMetric = "ebbgate_energy_joules_total"

// tenthEach has each token take a tenth of a second.
func (s *site) tenthEach(r run, _ int) step {
	if r.number > 0 {
		s.clock.Sleep(r.Context(), 0.1)
	}
	return emit
}

// aloneW is what a scripted engine's profile draws above idle for one request.
func aloneW() float64 {
	profile := profiles.Larkspur(fleet.Small)
	return profile.DecodeW(1) - profile.IdleW
}

// energyOf sums a key's over all of the site's nodes.
func (s *site) energyOf(key string) (sum float64) {
	for _, f := range s.routers {
		sum += total(f.metrics, energyMetric, key)
	}
	for _, m := range s.machines {
		sum += total(m.metrics, energyMetric, key)
	}
	return sum
}

func TestARequestsEnergyIsInItsRowAndUnderItsKey(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		s.setScript(s.tenthEach)
		for tenant, a := range []ask{{}, {whole: true, tenant: 1}} {
			s.send(a).requireWhole(t, answerTokens)
			row := <-s.routers[0].rows
			assert.InEpsilon(t, 0.1*answerTokens*aloneW(), row.EnergyJ, 0.05)
			assert.InEpsilon(t, row.EnergyJ, total(s.routers[0].metrics, energyMetric, "large", s.keys[tenant].Name), 1e-4)
			assert.Equal(t, 1, row.EngineRequests)
			assert.Positive(t, row.EngineSlowdown)
		}
		s.awaitIdle()
		idleJ, fromS := s.energyOf(joules.Idle), s.clock.NowS()
		s.clock.Sleep(s.ctx, 10)
		s.awaitIdle()
		assert.InEpsilon(t, 2*profiles.Larkspur(fleet.Small).IdleW*(s.clock.NowS()-fromS), s.energyOf(joules.Idle)-idleJ, 0.01)
		assert.Zero(t, s.energyOf(joules.Unclaimed))
	})
}

func TestAnAnswerThatOutlivesItsRouterIsChargedOnce(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const tokens = 40
		s := newSite(t, layout{machines: 1, routers: 2, clockScale: 1})
		s.setScript(s.tenthEach)
		a := ask{key: "one", extra: map[string]any{"length": tokens}}
		first := s.send(a).readTo(tokens / 2)
		s.routers[0].kill()
		a.router, a.after = 1, first.readAll()
		s.send(a).requireWhole(t, tokens)
		s.awaitIdle()
		require.EqualValues(t, 1, s.runs.Load())
		assert.InEpsilon(t, 0.1*tokens*aloneW(), s.energyOf("tenant-0"), 0.05)
		assert.InEpsilon(t, 0.1*tokens/2*aloneW(), (<-s.routers[1].rows).EnergyJ, 0.15)
	})
}

func TestAGateChargesTheKeyOfARequestThatLeavesBeforeItHasAnything(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		s.setScript(s.tenthEach)
		ctx, cancel := context.WithTimeout(s.ctx, s.clock.Real(2))
		defer cancel()
		s.send(ask{whole: true, ctx: ctx, extra: map[string]any{"length": 100}})
		s.awaitIdle()
		assert.InEpsilon(t, 2*aloneW(), s.energyOf("tenant-0"), 0.1)
	})
}

func TestAGuestsEnergyIsLoggedAtHomeAndCountedWhereItRan(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, clockScale: 1})
		p.east.setScript(p.east.tenthEach)
		p.south.send(ask{}).requireWhole(t, answerTokens)
		p.awaitIdle()
		row := <-p.south.routers[0].rows
		assert.InEpsilon(t, 0.1*answerTokens*aloneW(), row.EnergyJ, 0.05)
		assert.InEpsilon(t, row.EnergyJ, p.east.energyOf("peer south"), 1e-4)
		assert.Zero(t, p.south.energyOf("tenant-0"))
	})
}
