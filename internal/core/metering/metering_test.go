package metering

import (
	"cmp"
	"encoding/json"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

const tickS, cutKW = 0.2, 1000.0

// site draws about 7 MW. Under a command its accelerators give up, within seconds, what the estimator says is needed.
type site struct {
	*Estimator
	random                                  *rand.Rand
	tick, joined                            int
	acceleratorKW, coolingKW                float64
	otherKW, coolingShare, silentMoreW      float64
	pastKW                                  []float64
	meter                                   func(kw float64) (float64, bool)
	commanded                               bool
	cut                                     *plan.Order
	baselineKW, trueBaselineKW, overclaimKW float64
	// rests is the part of the draw that tells of resting machines, and restedKW what they truly save.
	rests    Draw
	restedKW float64
}

func healthy(kw float64) (float64, bool) { return kw, true }
func missing(float64) (float64, bool)    { return 0, false }

func times(factor, plusKW float64) func(float64) (float64, bool) {
	return func(kw float64) (float64, bool) { return factor*kw + plusKW, true }
}

func newSite(change func(*site)) *site {
	s := &site{Estimator: New(model.DefaultSite()), random: rand.New(rand.NewPCG(1, 2)), acceleratorKW: 3400, coolingShare: 0.2, meter: healthy}
	if change != nil {
		change(s)
	}
	s.coolingKW = s.coolingShare * s.trueITKW()
	s.run(60)
	return s
}

func (s *site) trueITKW() float64  { return s.acceleratorKW + 2400 - s.restedKW }
func (s *site) trueKW() float64    { return s.trueITKW() + s.coolingKW + s.otherKW }
func (s *site) trueCutKW() float64 { return s.trueBaselineKW - s.trueKW() }
func (s *site) proven() Cut        { return s.Cut("cut", s.baselineKW) }
func (s *site) warnings() string   { return strings.Join(s.Status().PowerWarnings, "; ") }

func (s *site) run(forS float64) {
	for range int(forS / tickS) {
		s.tick++
		nowS := float64(s.tick) * tickS
		if s.commanded {
			overKW := s.KWIf(0) - (s.baselineKW - cutKW - s.MarginKW())
			s.acceleratorKW = min(max(s.acceleratorKW-0.1*overKW, 1500), 3400)
		}
		numeric.Approach(&s.coolingKW, s.coolingShare*s.trueITKW(), tickS, 120)
		if s.pastKW = append(s.pastKW, s.trueKW()); s.tick%5 == 0 && s.tick > 12 {
			if kw, ok := s.meter(s.pastKW[s.tick-12] * (1 + 0.002*s.random.NormFloat64())); ok {
				s.Read(nowS, kw)
			}
		}
		s.FollowBaselines(s.cut)
		draw := Draw{Accelerators: 8000 + s.joined, AcceleratorW: 1000 * s.acceleratorKW, RecentW: 1000 * s.acceleratorKW, SilentMoreW: s.silentMoreW}
		draw.Add(s.rests)
		s.Advance(nowS, tickS, draw, nil, s.commanded)
		if s.commanded {
			s.overclaimKW = max(s.overclaimKW, s.baselineKW-s.NowKW()-s.trueCutKW())
		}
	}
}

func (s *site) command() {
	s.commanded = true
	s.baselineKW, _ = s.BaselineKW(s.nowS, 30)
	s.cut = &plan.Order{CommandID: "cut", StartS: s.nowS, EndS: math.Inf(1), BaselineKW: s.baselineKW, FreshBaseline: true}
	s.FollowBaselines(s.cut)
	for _, kw := range s.pastKW[len(s.pastKW)-150:] {
		s.trueBaselineKW += kw / 150
	}
}

// give replaces the command with others. Those that have no start begin now.
func (s *site) give(order *plan.Order) {
	for _, each := range order.All() {
		each.StartS = cmp.Or(each.StartS, s.nowS)
	}
	s.cut = order
}

func TestAGoodMeterRaisesNoAlarm(t *testing.T) {
	s := newSite(nil)
	s.command()
	for range 600 {
		s.run(1)
		require.Empty(t, s.warnings())
	}
	assert.InDelta(t, cutKW, s.trueCutKW(), 20)
}

func TestNoFaultOfTheMeterPassesForACut(t *testing.T) {
	for name, fault := range map[string]func(float64) (float64, bool){
		"0xFFFF": times(0, 0xFFFF), "0xFFFFFFFF W": times(0, 0xFFFFFFFF/1e3), "NaN": times(0, math.NaN()), "infinite": times(0, math.Inf(1)),
		"stuck": times(0, 6000), "negative": times(-1, 0), "watts": times(1000, 0), "megawatts": times(1e-3, 0), "tenths": times(10, 0),
		"double": times(2, 0), "half": times(0.5, 0), "1.5 times": times(1.5, 0), "1.1 times": times(1.1, 0), "0.9 times": times(0.9, 0),
		"step up": times(1, 400), "step down": times(1, -400),
	} {
		// Seconds from the command.
		for _, span := range [][2]float64{{-10, -9}, {-25, -5}, {-20, 20}, {-200, 100}, {-3, 100}, {2, 100}, {30, 50}} {
			s := newSite(nil)
			warned := false
			for atS := -200.0; atS < 100; atS++ {
				if s.meter = healthy; span[0] <= atS && atS < span[1] {
					s.meter = fault
				}
				if atS == 0 {
					s.command()
				}
				s.run(1)
				warned = warned || s.warnings() != ""
			}
			assert.True(t, warned, "%s, %v", name, span)
			assert.Less(t, s.overclaimKW, 0.1*cutKW, "%s, %v", name, span)
			assert.Greater(t, s.trueCutKW(), 0.95*cutKW, "%s, %v", name, span)
		}
	}
}

func TestAMeterThatWasAlwaysWrong(t *testing.T) {
	for _, factor := range []float64{1e-3, 0.1, 1.5, 2, 10, 1000} {
		s := newSite(func(s *site) { s.meter = times(factor, 0) })
		s.command()
		s.run(100)
		assert.NotEmpty(t, s.warnings(), factor)
		assert.Greater(t, s.trueCutKW(), 0.9*cutKW, factor)
	}
}

func TestAStepInOtherLoadIsFollowed(t *testing.T) {
	for _, stepKW := range []float64{300, -300, 3000} {
		s := newSite(func(s *site) { s.otherKW = 1000 })
		s.otherKW += stepKW
		s.run(10)
		assert.InDelta(t, s.trueKW(), s.PowerKW(), 40, stepKW)
		assert.Equal(t, OK, s.Status().Meter)
		assert.Contains(t, s.warnings(), "stepped")
	}

	s := newSite(nil)
	s.command()
	s.run(30)
	s.otherKW = 300
	s.run(5)
	assert.Less(t, s.baselineKW-s.NowKW(), 0.95*cutKW, "a rise is not claimed against while it is in doubt")
	s.run(15)
	assert.InDelta(t, cutKW, s.trueCutKW(), 30)
}

func TestCoolingUnlikeTheConfigs(t *testing.T) {
	for _, share := range []float64{0, 0.1, 0.4} {
		s := newSite(func(s *site) { s.coolingShare = share })
		s.command()
		s.run(480)
		exact := func(t knownbug.T) {
			assert.Empty(t, s.warnings(), share)
			assert.InDelta(t, cutKW, s.trueCutKW(), 30, share)
		}
		if extra := share - s.site.CoolingShare; extra > 0 { // the meter shows just the same when other load fades
			assert.InDelta(t, cutKW*(1+extra/2), s.trueCutKW(), cutKW*extra/2)
			knownbug.Expect(t, "X7551", exact)
		} else {
			exact(t)
		}

		s = newSite(func(s *site) { s.coolingShare, s.meter = share, missing })
		s.command()
		for s.run(20); s.nowS < 600; s.run(10) {
			require.Greater(t, s.trueCutKW(), 0.99*cutKW, "with no meter, at %.0f s", s.nowS)
		}
		assert.True(t, s.Status().Estimated)
		assert.Contains(t, s.warnings(), "estimates")
	}
}

func TestAMeterThatRefreshesOnceAMinute(t *testing.T) {
	s := newSite(func(s *site) {
		shownKW := 0.0
		s.meter = func(kw float64) (float64, bool) {
			if shownKW == 0 || s.tick%300 == 0 {
				shownKW = kw
			}
			return shownKW, true
		}
	})
	s.run(130)
	_, measured := s.BaselineKW(s.nowS, 30)
	assert.True(t, measured)
	s.command()
	for range 400 {
		s.run(1)
		require.Equal(t, OK, s.Status().Meter)
	}
	assert.InDelta(t, cutKW, s.trueCutKW(), 40)
}

func TestASuccessorKeepsItsDoubts(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 1000 })
	s.command()
	s.run(30)
	s.meter = times(1, -500)
	s.run(20)
	s.meter = times(0, math.NaN())
	s.run(1)
	encoded, err := json.Marshal(s.Memory())
	require.NoError(t, err)
	var memory Memory
	require.NoError(t, json.Unmarshal(encoded, &memory))
	s.Estimator, s.meter = New(model.DefaultSite()), times(1, -500)
	s.Restore(0, memory)
	s.run(30)
	assert.InDelta(t, 500, s.Verdict().UnconfirmedKW, 40)
	assert.InDelta(t, cutKW, s.trueCutKW(), 40)
}

func TestBadSensorsDoNotMoveTheGains(t *testing.T) {
	for _, badW := range []float64{math.NaN(), math.Inf(1), -500, 1, 65535, 300, 900} {
		e, gains := New(model.DefaultSite()), NewGains()
		read := func(measuredW float64, ticks int) {
			for range ticks {
				var readings Readings
				for range 100 {
					readings.Add(measuredW, 500, true)
				}
				e.Calibrate(&gains, readings, 100, tickS)
			}
		}
		read(550, 150)
		read(badW, 5)
		read(550, 1)
		assert.Empty(t, e.Status().PowerWarnings, "a moment of %v is no fault", badW)
		read(badW, 150)
		assert.InDelta(t, 1.1, gains.BusyGain, 0.001, badW)
		assert.Contains(t, e.Status().PowerWarnings[0], "accelerators' power readings", badW)
	}
}

func TestABaselineEndsNowAndNotAtTheLastReading(t *testing.T) {
	s := newSite(nil)
	for range 150 {
		s.acceleratorKW -= 6
		s.run(tickS)
	}
	s.command()
	assert.InDelta(t, s.trueBaselineKW, s.baselineKW, 25, "the meter's delay alone is worth 66 kW")
}

func TestAReadingAfterAGapCorrectsTheBaseline(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 500 })
	s.meter, s.otherKW = missing, 450
	s.run(200)
	s.meter = healthy
	s.run(1)
	s.command()
	assert.InDelta(t, s.trueBaselineKW, s.baselineKW, 25)
}

func TestSpikesThatKeepComingAreNeverBelieved(t *testing.T) {
	s := newSite(nil)
	s.meter = func(kw float64) (float64, bool) {
		if s.tick%20 == 0 {
			kw *= 1.5
		}
		return kw, true
	}
	for range 600 {
		s.run(1)
		require.InDelta(t, s.trueKW(), s.PowerKW(), 50)
	}
}

func TestLessIsOfferedWhileNoMeterConfirmsIt(t *testing.T) {
	s := newSite(nil)
	assert.InDelta(t, 1, s.Credit(), 1e-9)
	s.meter = missing
	s.run(10)
	assert.Less(t, s.Credit(), 0.98)
}

func TestTheUncertaintyCoversAStepOfTheMeter(t *testing.T) {
	for _, stepKW := range []float64{400, -400} {
		s := newSite(nil)
		s.command()
		s.run(30)
		s.meter = times(1, stepKW)
		s.run(30)
		assert.Greater(t, s.baselineKW-s.NowKW()+s.Status().UncertaintyKW, s.trueCutKW()+max(-stepKW, 0)-50, stepKW)
	}
}

func TestAStepThatTheDrainHidesIsNotLearnedAsACut(t *testing.T) {
	s := newSite(nil)
	s.meter = missing
	s.run(6)
	s.command()
	s.run(3)
	s.meter = times(1, -250)
	s.run(100)
	assert.Greater(t, s.trueCutKW(), 0.93*cutKW)
}

func TestWithNoMeterTheBaselineLearnsWhatSilentMachinesDid(t *testing.T) {
	s := newSite(nil)
	s.meter = missing
	s.run(40)
	beforeKW, _ := s.BaselineKW(s.nowS, 30)
	s.Advance(s.nowS+tickS, tickS, Draw{Accelerators: 8000, AcceleratorW: 3100e3, RecentW: 3100e3, ReturnedW: -300e3, ReturnedAfterS: 30}, nil, false)
	afterKW, _ := s.BaselineKW(s.nowS, 30)
	assert.InDelta(t, -300/2, afterKW-beforeKW, 20, "they drained at some time in their silence")
}

// succeed hands the estimator's memory to a new one, as a change of leader or of config does.
func (s *site) succeed(config model.Site) {
	memory := s.Memory()
	s.Estimator = New(config)
	s.Restore(0, memory)
	s.FollowBaselines(s.cut)
	s.Advance(float64(s.tick)*tickS, 0, Draw{Accelerators: 8000 + s.joined, AcceleratorW: 1000 * s.acceleratorKW, RecentW: 1000 * s.acceleratorKW}, nil, s.commanded)
}

func TestAnEditOfTheConfigDoesNotMoveACut(t *testing.T) {
	for name, edit := range map[string]func(*model.Site){
		"more for hosts": func(c *model.Site) { c.HostWPerAccelerator += 100 },
		"less for hosts": func(c *model.Site) { c.HostWPerAccelerator -= 100 },
		"cooling":        func(c *model.Site) { c.CoolingShare, c.CoolingLagS = 0.3, 90 },
		"other load":     func(c *model.Site) { c.OtherLoadKW = 800 },
	} {
		for _, meter := range []func(float64) (float64, bool){healthy, missing} {
			s, config := newSite(func(s *site) { s.meter = meter }), model.DefaultSite()
			s.command()
			s.run(20)
			state := s.Status().Meter
			edit(&config)
			s.succeed(config)
			s.baselineKW += s.BaselineLacksKW("cut") // as the planner does
			for range 60 {
				s.run(1)
				require.Equal(t, state, s.Status().Meter, name)
				require.InDelta(t, 1.04*cutKW, s.trueCutKW(), 0.09*cutKW, name)
			}
			assert.Less(t, s.overclaimKW, 0.05*cutKW, name)
		}
	}
}

func TestCoolingStillFollowsAJumpInTrafficWhenACommandComes(t *testing.T) {
	for _, meter := range []func(float64) (float64, bool){healthy, missing} {
		s := newSite(func(s *site) { s.acceleratorKW, s.meter = 1000, meter })
		for range 50 {
			s.acceleratorKW += 48
			s.run(tickS)
		}
		s.run(20)
		s.command()
		s.run(4)
		for range 90 {
			s.run(1)
			require.InDelta(t, s.trueCutKW(), s.baselineKW-s.PowerKW(), 0.04*cutKW)
			require.Zero(t, s.Verdict().UnconfirmedKW)
		}
	}
}

func TestABaselineAcrossAJumpInTrafficIsAMeanOverTime(t *testing.T) {
	for ticks := range 5 {
		s := newSite(func(s *site) { s.acceleratorKW = 1400 })
		s.acceleratorKW = 3400
		s.run(15.01 + float64(ticks)*tickS)
		s.command()
		assert.InDelta(t, s.trueBaselineKW, s.baselineKW, 20, "at tick %d of the second", ticks)
	}
}

func TestABaselineLeavesOutAFallThatIsYetToBeConfirmed(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 1000 })
	s.otherKW = 400
	s.run(6)
	require.Equal(t, Suspect, s.Status().Meter)
	s.command()
	assert.Less(t, s.baselineKW, s.trueBaselineKW+30, "the fall is worth 120 kW of it")
}

func TestTheGatesAccountDoesNotReplaceWhatWasMetered(t *testing.T) {
	s := newSite(nil)
	var past []Sample
	for ageS := 40.0; ageS > 0; ageS-- {
		past = append(past, Sample{AtS: s.nowS + 6 - ageS, KW: 300})
	}
	s.Advance(s.nowS+6, tickS, Draw{Accelerators: 8000 + s.joined, AcceleratorW: 1000 * s.acceleratorKW, RecentW: 1000 * s.acceleratorKW}, past, false)
	kw, _ := s.BaselineKW(s.nowS, 30)
	assert.InDelta(t, s.trueKW()+300*8/30, kw, 25, "only the gap and the meter's delay are theirs")
}

func TestARiseOutlastsTheSilentMachinesThatItWasPutDownTo(t *testing.T) {
	s := newSite(nil)
	s.command()
	s.run(40)
	s.silentMoreW, s.otherKW = 400e3, 300
	s.run(8)
	require.InDelta(t, 300, s.SilentKW, 40)
	s.silentMoreW = 0
	for range 75 {
		s.run(tickS)
		require.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 60)
	}
	assert.InDelta(t, s.trueKW(), s.PowerKW(), 40)
}

func TestALeaderThatHearsNoGateGoesByItsFirstReading(t *testing.T) {
	e := New(model.DefaultSite())
	takenForIdle := Draw{Accelerators: 8000, Guessed: true, AcceleratorW: 1000e3, RecentW: 1000e3, IdleW: 1000e3, SilentMoreW: 4500e3}
	e.Read(0, 6000)
	for tick := range 30 {
		nowS := float64(tick) * tickS
		e.Advance(nowS, tickS, takenForIdle, nil, true)
		require.InDelta(t, 6000, e.PowerKW(), 20, "after %.1f s", nowS)
		e.Read(nowS, 6000+float64(tick/5))
	}
}

func TestLoadThatComesJustAfterTheStartIsNoStepOfTheMeter(t *testing.T) {
	s := &site{Estimator: New(model.DefaultSite()), random: rand.New(rand.NewPCG(1, 2)), acceleratorKW: 1000, coolingShare: 0.2, meter: healthy}
	s.coolingKW = s.coolingShare * s.trueITKW()
	s.run(10)
	s.acceleratorKW = 3400
	s.run(5)
	for range 200 {
		s.run(1)
		require.Empty(t, s.warnings())
		require.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01)
	}
}

// Gates test their engines as they start, which the meter may catch.
func TestASpikeInAnEarlyReadingIsNoStepOfTheMeter(t *testing.T) {
	for spike := range 6 {
		readings := 0
		s := newSite(func(s *site) {
			s.meter = func(kw float64) (float64, bool) {
				readings++
				if readings == spike+1 {
					kw *= 1.08
				}
				return kw, true
			}
		})
		assert.NotContains(t, s.warnings(), "stepped", "reading %d", spike)
	}
}
