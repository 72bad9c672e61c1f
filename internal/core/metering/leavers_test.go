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

func TestAMachineThatLeftUnderTheLastReleaseCountsOnceWhenItReturns(t *testing.T) {
	const address, hardware = 1, 2
	size, site := Size{Accelerators: 4, IdleW: 1000}, model.Site{Limited: true}
	for _, ids := range [][]uint64{{11, 12, 13, 14}, {21, 22, 23, 24}} {
		memory := New(site).Memory()
		memory.Learned.Fleet.Left = []Machine{{Identity: []uint64{address, hardware, 11, 12, 13, 14}, Size: size}}
		e := New(site)
		e.Restore(0, memory)
		e.FollowRoster(nil, []Machine{{Identity: ids, Address: 3, Hardware: hardware, Size: size}})
		assert.Empty(t, e.Fleet.Left)
	}
}
