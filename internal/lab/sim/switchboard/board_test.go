package switchboard

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

var (
	twoLarge   = Machine{Accelerators: 8, IdleW: [2]float64{972, 0}}
	eightSmall = Machine{Accelerators: 8, IdleW: [2]float64{0, 920}}
	off, on    = Order{}, Order{On: true}
)

type site struct {
	*Board
	// sinceS has, for each machine, when it last entered each state.
	sinceS []map[State]float64
}

func newSite(overheads physics.Overheads, kind Machine, machines int) *site {
	s := &site{}
	s.Board = New(overheads.Rest(), 1, func(machine int, now Truth) { s.sinceS[machine][now.State] = now.SinceS })
	for id := range machines {
		kind.ID = uint64(id)
		s.Add(kind)
		s.sinceS = append(s.sinceS, map[State]float64{})
	}
	return s
}

func (s *site) switchAll(atS float64, order Order) {
	for machine := range s.sinceS {
		s.Switch(atS, machine, order)
	}
}

var sound = physics.Overheads{StuckShare: new(0.0)}

func TestEachStateDrawsTheYardsticksPower(t *testing.T) {
	for _, c := range []struct {
		overheads physics.Overheads
		atS       float64
		state     State
		eachW     float64
	}{
		{sound, 59, ShuttingDown, 421.5}, {sound, 60, Off, 20}, {sound, 100, Booting, 471.5}, {sound, 1000, On, 421.5},
		{physics.Overheads{StuckShare: new(1.0)}, 1e6, Stuck, 372},
		{physics.Overheads{HostFactor: 0.66}, 60, Off, 20}, {physics.Overheads{HostFactor: 0.66, StuckShare: new(1.0)}, 1e6, Stuck, 270},
	} {
		s := newSite(c.overheads, twoLarge, 1)
		s.Switch(0, 0, Order{WakeAtS: 100})
		s.AdvanceTo(c.atS)
		assert.Equal(t, c.state, s.Truth(0).State)
		assert.InDelta(t, c.eachW, 121.5+c.overheads.Site().HostWPerAccelerator+s.Draw().TotalW()/8, 1e-9, c.state)
		assert.Equal(t, c.state != Off, s.Read(0).Powered, "a hook cannot tell that it is stuck")
	}
}

func TestWakesTakeTheYardsticksTimesAndTwoInAHundredFail(t *testing.T) {
	mixed := Machine{Accelerators: 9, IdleW: [2]float64{972, 115}}
	for kind, loadS := range map[Machine]float64{twoLarge: 180, eightSmall: 90, mixed: 180} {
		s := newSite(physics.Overheads{}, kind, 2000)
		s.switchAll(0, Order{WakeAtS: 100})
		s.AdvanceTo(1e5)
		var stretches []float64
		for _, since := range s.sinceS {
			if _, stuck := since[Stuck]; !stuck {
				stretches = append(stretches, (since[Loading]-since[Booting])/420)
				require.InDelta(t, stretches[len(stretches)-1], (since[On]-since[Loading])/loadS, 1e-9)
			}
		}
		assert.InDelta(t, 0.8, slices.Min(stretches), 0.005)
		assert.InDelta(t, 1.2, slices.Max(stretches), 0.005)
		assert.InDelta(t, 40, 2000-len(stretches), 3*math.Sqrt(40))
		assert.True(t, math.IsInf(s.NextChangeS(), 1), "a stuck machine stays so")
	}
}

func TestAtMostAQuarterBeginToWakeInAnyMinuteAndInTheirOrder(t *testing.T) {
	s := newSite(sound, twoLarge, 42)
	s.switchAll(0, off)
	var beganS []float64
	for machine := 41; machine >= 0; machine-- {
		s.Switch(141-float64(machine), machine, on)
	}
	assert.Equal(t, Reading{WakeAtS: 141}, s.Read(0), "it waits for its turn")
	s.AdvanceTo(1e4)
	for _, since := range slices.Backward(s.sinceS) {
		beganS = append(beganS, since[Booting])
	}
	for i, atS := range beganS {
		assert.InDelta(t, 100+float64(60*(i/10)+i%10), atS, 1e-9)
	}
}

func TestTheSwitchKeepsTheTimeToWake(t *testing.T) {
	s := newSite(sound, twoLarge, 16)
	s.switchAll(0, Order{WakeAtS: 300})
	s.Switch(10, 1, on)
	s.Switch(200, 2, Order{WakeAtS: 500})
	s.Switch(200, 3, off)
	s.Switch(200, 4, Order{WakeAtS: 250})
	s.AdvanceTo(2000)
	assert.Equal(t, []float64{300, 60, 500, 0, 250},
		[]float64{s.sinceS[0][Booting], s.sinceS[1][Booting], s.sinceS[2][Booting], s.sinceS[3][Booting], s.sinceS[4][Booting]},
		"by itself; only after its shutdown; renewed; never; brought forward")
	assert.InDelta(t, 60, s.sinceS[2][Off], 1e-9, "a renewal starts no new shutdown")
	s.Switch(2000, 0, on)
	assert.Equal(t, On, s.Truth(0).State)
}

func TestAStuckMachineCanBeSwitchedOffAndTriedAgain(t *testing.T) {
	s := newSite(physics.Overheads{StuckShare: new(0.5)}, twoLarge, 1)
	ends := map[State]int{}
	for try := range 40 {
		atS := 1000 * float64(try)
		s.Switch(atS, 0, Order{WakeAtS: atS + 1})
		s.AdvanceTo(atS + 999)
		ends[s.Truth(0).State]++
	}
	assert.Equal(t, 40, ends[On]+ends[Stuck])
	assert.InDelta(t, 20, ends[On], 10)
}

// BenchmarkCampus rests 7,000 of 12,000 machines, and wakes them all.
func BenchmarkCampus(b *testing.B) {
	for b.Loop() {
		s := newSite(physics.Overheads{}, twoLarge, 12_000)
		for machine := range 7000 {
			s.Switch(float64(machine)/50, machine, Order{WakeAtS: 900})
		}
		s.AdvanceTo(1e4)
	}
}
