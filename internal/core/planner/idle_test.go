package planner_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestForecastsStayNumbersAtASiteThatHasLongBeenIdle(t *testing.T) {
	s := newSite()
	s.amend = func(_ int, state *report.Instance) { state.KVTokens = uint32(1000 * len(state.Running)) }
	s.run(10)
	s.perTick = 0
	for range 250 {
		s.run(10)
		require.False(t, math.IsNaN(s.last.Status.AvailableKW+s.last.Status.ReadinessKW), "at %.0f s", s.nowS)
	}
}
