package metering

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

func TestARiseCountsAgainstACutFromItsFirstReading(t *testing.T) {
	const riseKW = 250
	for _, afterS := range []float64{0, 1, 2, 4, 30} {
		s := newSite(nil)
		s.command()
		s.run(afterS)
		s.otherKW = riseKW
		s.run(3.3) // the meter's delay and period
		for range 50 {
			require.Less(t, s.proven().ProvenKW, s.trueCutKW()+0.3*riseKW, "a rise %v s into the cut", afterS)
			s.run(tickS)
		}
	}
}

func TestOneSpikeIsNotSteeredBy(t *testing.T) {
	s := newSite(nil)
	s.command()
	s.run(30)
	s.meter = times(1.1, 0)
	s.run(1)
	assert.Greater(t, s.doubtKW(), 0.4*cutKW)
	assert.InDelta(t, s.trueKW(), s.NowKW(), 30)
	s.meter = healthy
	s.run(1)
	assert.Zero(t, s.doubtKW())
}

func TestAFallIsNotClaimedBeforeItHasCome(t *testing.T) {
	s := newSite(nil)
	s.command()
	s.Advance(s.nowS+tickS, tickS, Draw{Accelerators: 8000, AcceleratorW: 2400e3, RecentW: 3400e3}, nil, true)
	assert.Less(t, s.proven().ProvenKW, s.baselineKW-s.NowKW()-100)
}

func TestAMeterThatShowsDeadMachinesBeforeTheyAreMissedIsBelieved(t *testing.T) {
	for ticks := range 5 {
		s := newSite(nil)
		s.run(0.01 + float64(ticks)*tickS)
		const deadKW = 600
		diedS := s.nowS
		for range 100 {
			s.tick++
			nowS := float64(s.tick) * tickS
			draw := Draw{Accelerators: 8000, AcceleratorW: 3400e3, RecentW: 3400e3}
			if nowS > diedS+1.2 {
				draw.SilentLessW = 1000 * deadKW
			}
			kw := s.trueKW() + nowS/100
			if nowS > diedS+2.2 {
				kw -= deadKW
			}
			if s.tick%5 == 0 {
				s.Read(nowS, kw)
			}
			s.Advance(nowS, tickS, draw, nil, false)
		}
		assert.Equal(t, OK, s.Status().Meter, ticks)
		assert.InDelta(t, s.trueKW()-deadKW, s.PowerKW(), 40, ticks)
	}
}

func TestARiseAmongSilentMachinesCountsInFullFromItsFirstReading(t *testing.T) {
	const riseKW = 400
	s := newSite(func(s *site) { s.silentMoreW = 2000e3 })
	s.command()
	s.run(40)
	s.otherKW = riseKW
	s.run(3.1)
	assert.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 0.15*riseKW)
}

func TestANewLeaderDoubtsACutThatItsFirstReadingDenies(t *testing.T) {
	const riseKW = 400
	s := newSite(nil)
	s.command()
	s.run(40)
	next := New(s.site)
	next.Restore(0, s.Memory())
	next.FollowBaselines(s.cut)
	next.Read(s.nowS+10, s.trueKW()+riseKW)
	next.Advance(s.nowS+10, tickS, s.draw, nil, true)
	assert.InDelta(t, riseKW, next.doubtKW(), 0.15*riseKW)
}

func TestWithNoMeterWhatSilentMachinesMayDoIsNotClaimed(t *testing.T) {
	const wanderKW = 50
	s := newSite(nil)
	s.meter = missing
	s.run(10)
	s.command()
	s.Advance(s.nowS+tickS, tickS, Draw{Accelerators: 8000, AcceleratorW: 3400e3, RecentW: 3400e3, SilentVariance: 1e6 * wanderKW * wanderKW}, nil, true)
	assert.InDelta(t, s.baselineKW-s.PowerKW()-wanderKW, s.proven().ProvenKW, 1)
}

func TestARiseThatSilentMachinesDenyOnTheirReturnCountsAtOnce(t *testing.T) {
	const riseKW = 400
	s := newSite(nil)
	s.command()
	s.run(40)
	s.silentMoreW, s.otherKW = 2000e3, riseKW
	s.run(2)
	s.silentMoreW = 0
	s.run(1.1)
	assert.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 0.15*riseKW)
}

func TestAFallBeforeACommandIsNotCreditedToItsCooling(t *testing.T) {
	s := newSite(nil)
	for _, fallKW := range []float64{50, 100, 150} { // each is too small for a step
		s.meter = times(1, -fallKW)
		s.run(3)
	}
	s.command()
	s.run(100)
	assert.Greater(t, s.trueCutKW(), 0.93*cutKW)
}

func TestAJumpInANewSitesTrafficDoesNotRaiseItsBaseline(t *testing.T) {
	config := model.DefaultSite()
	config.MeterDelayS += 0.5 // so each reading is dated too early
	s := &site{Estimator: New(config), random: rand.New(rand.NewPCG(1, 2)), coolingShare: 0.2, meter: healthy}
	settleAt := func(acceleratorKW, forS float64) {
		s.acceleratorKW = acceleratorKW
		s.coolingKW = s.coolingShare * s.trueITKW()
		s.run(forS)
	}
	settleAt(1000, 15)
	for kw := 1200.0; kw <= 3400; kw += 200 {
		settleAt(kw, tickS)
	}
	s.run(20)
	s.command()
	assert.Less(t, s.baselineKW, s.trueBaselineKW+10)
	assert.Greater(t, s.baselineKW, s.trueBaselineKW-40)
}
