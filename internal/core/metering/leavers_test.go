package metering

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

func TestUnderALimitAMachineThatLeftCountsForADay(t *testing.T) {
	const hourS = 3600
	e := New(model.Site{Limited: true, CoolingLagS: 120})
	draw := Draw{Accelerators: 1, IdleW: 1000, AcceleratorW: 1000, RecentW: 1000}
	for hour := range 40 {
		if hour == 1 || hour == 11 {
			e.FollowRoster([]Machine{{Size: Size{Accelerators: 1, IdleW: 1000}}}, nil)
		}
		e.Advance(float64(hour*hourS), hourS, draw, nil, false)
		if kw, checked := map[int]float64{0: 1, 1: 2, 23: 3, 26: 2, 33: 2, 36: 1}[hour]; checked {
			assert.InDelta(t, kw, e.PowerKW(), 0.01, "hour %d", hour)
		}
	}
}

func TestGatesThatRestartTakeNothingFromAMeteredCut(t *testing.T) {
	s := newSite(nil)
	s.command()
	s.run(30)
	s.joined = -1000 // they stay switched on
	s.run(30)
	s.joined = 0
	for range 50 {
		s.run(tickS)
		require.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 50)
	}
}
