package joules_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/joules"
)

func TestSeriesAreBoundedAndAnIdleKeyGivesUpItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		counter := joules.NewCounter(clock.New(1), 3, registry)
		scrape := func() map[string]float64 {
			families, err := registry.Gather()
			require.NoError(t, err)
			byKey := map[string]float64{}
			for _, series := range families[0].GetMetric() {
				byKey[series.GetLabel()[0].GetValue()] = series.GetCounter().GetValue()
			}
			return byKey
		}
		for _, key := range []string{"a", "b", "c", "d", "e", "a"} {
			counter.Add(fleet.Large, key, 1)
			counter.Add(fleet.Large, key, math.NaN())
		}
		time.Sleep(2 * time.Hour)
		assert.Equal(t, map[string]float64{"a": 2, "b": 1, "c": 1, joules.Other: 2}, scrape())
		counter.Add(fleet.Large, "e", 5)
		assert.Equal(t, map[string]float64{"e": 5, joules.Other: 2}, scrape())
	})
}
