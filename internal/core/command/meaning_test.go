package command

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReplacingAScheduledCommandCancelsIt(t *testing.T) {
	for _, startS := range []float64{10, 500, 1000, 1020, 5000} {
		for _, options := range [][]func(*Request){nil, {alongside}} {
			s := newSite(t)
			s.submit(0, cut("first", 1000, 100, append(options, from(1000))...))
			s.submit(10, cut("second", 500, 50, append(options, from(startS), replacing("first"))...))
			assert.Equal(t, Replaced, s.outcome("first"), "by one at %g s", startS)
			s.release(11, "second")
			assert.Nil(t, s.order(1010), "by one at %g s", startS)
		}
	}
}

func TestACommandInForceRunsUntilItsReplacementStarts(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 1000, 1000))
	s.submit(10, cut("b", 500, 1000, from(100), replacing("a")))
	_, err := s.try(20, cut("c", 500, 1000, from(200), replacing("b")))
	require.ErrorContains(t, err, `weaken the command "a"`, "with b cancelled, nothing would end a")
	assert.Equal(t, "a", s.order(99).CommandID)
	assert.Equal(t, "b", s.order(100).CommandID)
}

func TestAReleaseStartsFromTheCutThatWasThere(t *testing.T) {
	for name, forS := range map[string]float64{"released": 500, "completed": 100} {
		s := newSite(t)
		s.submit(0, cut("slip", 5000, forS, alongside))
		s.submit(1, cut("small", 5, 1000, alongside))
		s.powerKW = 5800
		s.release(100, "slip")
		for nowS, rampKW := range map[float64]float64{100: 5800, 130: 6400, 160: 0} {
			order := s.Order(at(nowS), nowS)
			assert.Equal(t, "small", order.CommandID, name)
			assert.Equal(t, 5.0, order.CutKW, name)
			assert.InDelta(t, rampKW, order.RampKW, 1e-6, "%s, at %g s", name, nowS)
		}
		aims, _ := s.foresee(100)
		assert.InDelta(t, 5800, aims[0].KW, 1e-6, "%s: nodes with no leader follow the same ramp", name)
	}
}

func TestAnEndThatIsNoticedLateNeverLowersPower(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("slip", 5000, 100, alongside))
	s.submit(1, cut("small", 5, 1000, alongside))
	agenda := s.Agenda()
	agenda.Advance(at(130), nil, func(float64) Baseline { return Baseline{PowerKW: 6200} })
	assert.InDelta(t, 6200, agenda.Order(at(130), 130).RampKW, 1e-6)
}

func TestRampLimitsCountFromRealPower(t *testing.T) {
	limited := func(r *Request) { r.RampDownKWPerS, r.RampUpKWPerS, r.Margin = 10, 10, new(0.0) }
	s := newSite(t)
	s.submit(0, cut("slip", 5000, 5000, limited))
	s.powerKW = 6200
	s.submit(1000, cut("meant", 1000, 5000, limited, replacing("slip")))
	assert.Equal(t, 800.0, s.find("meant").FromKW)
	assert.Equal(t, at(1080), s.find("slip").ReleasedAt(), "800 kW at 10 kW a second")
}

// Whatever is sent, an order has only its own command's cut, and no release asks for less power than was drawn at its start.
func TestNoOrderCarriesAnothersFigures(t *testing.T) {
	for seed := range uint64(50) {
		dice, s := rand.New(rand.NewPCG(seed, 0)), newSite(t)
		s.powerKW = s.meterKW
		for step := range 200 {
			nowS := float64(7 * step)
			r := cut(fmt.Sprint("c", step), float64(5+dice.IntN(5000)), float64(1+dice.IntN(60)), alongside)
			switch dice.IntN(5) {
			case 0:
				s.submit(nowS, r)
			case 1:
				if current, found := s.Current(at(nowS)); found {
					s.release(nowS, current.ID)
				}
			}
			order := s.order(nowS)
			if order == nil {
				s.powerKW = s.meterKW
				continue
			}
			require.Equal(t, *s.find(order.CommandID).CutKW, order.CutKW, "seed %d at %g s", seed, nowS)
			const leastKW = 5800
			require.True(t, order.RampKW == 0 || order.RampKW >= leastKW-1e-6, "seed %d at %g s: %g kW", seed, nowS, order.RampKW)
			s.powerKW = max(order.BaselineKW-order.CutKW, leastKW)
		}
	}
}
