package allocate_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func (s *site) slow(factor float64) {
	p := s.e.Pools[forecasttest.Large]
	p.Slowdown, p.Profile = factor, p.Typical.Slowed(factor)
}

func (s *site) needed() int { return s.NeededInstances(forecasttest.Large) }

func (s *site) cut(kw float64) *plan.Order {
	return &plan.Order{CommandID: "cut", StartS: s.e.NowS, EndS: s.e.NowS + 3600, ReleaseS: 60, BaselineKW: s.e.Site.KW, CutKW: kw, Margin: plan.DefaultMargin}
}

func settledSite() *site {
	e, _, _ := mixed()
	s := newSite(e, allocate.Settings{})
	s.run(120, nil)
	return s
}

func TestSlowEnginesRaiseTheNeedOnlyInProportion(t *testing.T) {
	healthy, least := settledSite().needed(), 0
	for _, factor := range []float64{1.2, 2, 2.6, 2.7, 3.5, 10} {
		s := settledSite()
		s.slow(factor)
		s.run(120, nil)
		assert.GreaterOrEqual(t, s.needed(), max(least, healthy), "slowed %g times", factor)
		assert.LessOrEqual(t, float64(s.needed()), 2*factor*float64(healthy), "slowed %g times", factor)
		least = s.needed()
	}
}

func TestACutKeepsTheNeedFromBeforeItButNoPeak(t *testing.T) {
	s := settledSite()
	healthy, cut := s.needed(), s.cut(10)
	s.slow(3.5)
	s.run(15, cut)
	require.Greater(t, s.needed(), healthy)
	s.slow(1)
	s.run(120, cut)
	assert.InDelta(t, healthy, s.needed(), 1)

	s.slow(0.5) // the traffic then needs less, as it does while some of it runs elsewhere
	s.run(120, cut)
	assert.InDelta(t, healthy, s.needed(), 1)
}

func TestACutThatBeginsAtAPeakKeepsNoMoreThanThePoolHas(t *testing.T) {
	s := settledSite()
	size := len(s.e.Pools[forecasttest.Large].Instances)
	require.Less(t, s.needed(), size)
	s.slow(10)
	s.run(30, nil)
	require.Greater(t, s.needed(), 2*size)
	s.slow(1)
	s.run(180, s.cut(10))
	assert.InDelta(t, 1.1*float64(size), s.needed(), 1)
}
