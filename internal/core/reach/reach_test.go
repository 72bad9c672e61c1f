package reach_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

type senses struct{ strained bool }

func (s senses) Strained() bool             { return s.strained }
func (senses) GateStrained(reach.Gate) bool { return false }
func (senses) OwnLagS() float64             { return 0 }
func (senses) Lost(reach.Gate) bool         { return false }

func newReach(count int, s senses) (*reach.Reach, []reach.Gate) {
	r, gates := reach.New(s, rand.New(rand.NewPCG(1, 1)), 1), make([]reach.Gate, count)
	for i := range gates {
		gates[i].Name = fmt.Sprint(i)
	}
	r.SetGates(gates)
	return r, gates
}

func TestOnlyASilentMajorityIsBeyondAnIsland(t *testing.T) {
	for silent, want := range []bool{false, false, false, true, true, false} {
		r, gates := newReach(5, senses{})
		for _, gate := range gates[:silent] {
			r.Fail(gate, reach.NoReply)
		}
		r.Tick()
		assert.Equal(t, want, r.Beyond(gates[0]), "%d of 5 silent", silent)
		assert.False(t, r.Beyond(gates[4]), "%d of 5 silent", silent)
		assert.Equal(t, [2]bool{want, false}, [2]bool{r.Hopeless(gates[0]), r.Hopeless(gates[4])}, "%d of 5 silent", silent)
		assert.Equal(t, silent >= 3, r.Position() == reach.Island, "%d of 5 silent", silent)
	}
}

func TestABrokenLinkDoesNotHideAnIsland(t *testing.T) {
	r, gates := newReach(3, senses{})
	find := func(found reach.Symptom) bool {
		r.Fail(gates[0], found)
		r.Fail(gates[1], found)
		r.Tick()
		return r.Beyond(gates[0])
	}
	assert.False(t, find(reach.LinkBroken), "alone, it says nothing of the network")
	assert.True(t, find(reach.NoReply))
	assert.True(t, find(reach.LinkBroken), "the gates have given up on the router too")
	assert.False(t, find(reach.DialRefused), "the network works, and the gates are dead")
}

func TestPingsFindAPartitionOfAThousandGatesWithinASecondUnlessTheRouterIsStrained(t *testing.T) {
	for strained, want := range map[bool]reach.Position{false: reach.CutOff, true: reach.Mainland} {
		r, _ := newReach(1000, senses{strained})
		for range 10 {
			for _, gate := range r.Tick() {
				r.Fail(gate, reach.NoReply)
			}
		}
		assert.Equal(t, want, r.Position())
		assert.Equal(t, strained, r.Down() == 0)
	}
}

func TestARouterIsDistantIfMostRepliesAreSlowOrManyAreLate(t *testing.T) {
	for _, c := range []struct {
		slowS   float64
		oneIn   int
		distant bool
	}{{0.1, 4, false}, {0.1, 1, true}, {0.2, 50, false}, {0.2, 12, true}} {
		r, _ := newReach(5, senses{})
		for range 200 / c.oneIn {
			for range c.oneIn - 1 {
				r.Answered(reach.Gate{}, 0.001)
			}
			r.Answered(reach.Gate{}, c.slowS)
		}
		assert.Equal(t, c.distant, r.Distant(), "%+v", c)
		for range 80 {
			r.Answered(reach.Gate{}, 0.001)
		}
		assert.False(t, r.Distant(), "%+v, once it is over", c)
	}
}

func TestARouterWhoseRouteHasGrownLongerWaitsLongerAndSoonRefusesNothing(t *testing.T) {
	r, _ := newReach(3, senses{})
	play := func(seconds int, roundTripS float64) {
		for range seconds * int(1/reach.TickS) {
			for _, gate := range r.Tick() {
				r.Ponged(gate, roundTripS)
			}
		}
	}
	play(1, 0.001)
	assert.Less(t, r.WaitS(), 0.2)
	play(3, 0.2)
	assert.Greater(t, r.WaitS(), 0.2)
	assert.False(t, r.RefusingQueue().Pressed())
	assert.True(t, r.Distant())
}

func TestTicksUntilASilentLinkIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		atGate  bool
		traffic reach.Traffic
		want    int
	}{
		"busy":               {false, reach.Traffic{AwakeTicks: 1, Busy: true}, 10},
		"asked":              {false, reach.Traffic{AwakeTicks: 1, Asked: true}, 10},
		"a long context":     {false, reach.Traffic{AwakeTicks: 1, Busy: true, NeedS: 1}, 8},
		"the longest":        {false, reach.Traffic{AwakeTicks: 1, Busy: true, NeedS: 9}, 6},
		"at a gate":          {true, reach.Traffic{AwakeTicks: 1, Busy: true}, 20},
		"strained":           {false, reach.Traffic{AwakeTicks: 1, Busy: true, Strained: true}, 20},
		"peer strained":      {false, reach.Traffic{AwakeTicks: 1, Busy: true, PeerStrained: true}, 20},
		"both strained":      {false, reach.Traffic{AwakeTicks: 1, Busy: true, NeedS: 9, Strained: true, PeerStrained: true}, 20},
		"both, at a gate":    {true, reach.Traffic{AwakeTicks: 1, Busy: true, Strained: true, PeerStrained: true}, 150},
		"a gate that stalls": {false, reach.Traffic{AwakeTicks: 1, Busy: true, NeedS: 9, GateStalls: true}, 40},
		"at such a gate":     {true, reach.Traffic{AwakeTicks: 1, Busy: true, GateStalls: true}, 40},
		"idle, so never":     {false, reach.Traffic{AwakeTicks: 1}, 200},
		"paused, so never":   {false, reach.Traffic{Busy: true}, 200},
	} {
		l, ticks := reach.Liveness{AtGate: c.atGate}, 0
		for ticks < 200 && !l.Overdue(new(reach.SharedFailure), c.traffic.NeedS) {
			l.Tick(c.traffic, new(reach.SharedFailure))
			ticks++
		}
		assert.Equal(t, c.want, ticks, name)
	}
}

func TestARouterAsksForAPulseInTimeForItsAnswers(t *testing.T) {
	for needS, want := range map[float64][]bool{0: {false, true, false, false}, 2.6: {true, true, false, false}} {
		var l reach.Liveness
		var pulses []bool
		for range want {
			pulses = append(pulses, l.Tick(reach.Traffic{AwakeTicks: 1, Busy: true, NeedS: needS}, new(reach.SharedFailure)))
		}
		assert.Equal(t, want, pulses, "with a need of %g s", needS)
	}
}

func TestGatesThatFallSilentTogetherAreGivenUpSoonerUnlessTheNetworkIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		silent, stallsOf int
		needS            float64
		want             int
	}{
		"two": {2, 0, 0, 10}, "a rack": {3, 0, 0, 5}, "most": {19, 0, 0, 5}, "all": {20, 0, 0, 15}, "after a stall": {3, 3, 0, 10},
		"two, long": {2, 0, 2.6, 6}, "a rack, long": {3, 0, 2.6, 3}, "most, long": {19, 0, 2.6, 5}, "all, long": {20, 0, 2.6, 6},
		"after a stall, long": {3, 3, 2.6, 6}, "a rack, not so long": {3, 0, 2.3, 5}, "all, not so long": {20, 0, 1, 10},
	} {
		links := make([]reach.Liveness, 20)
		var outage reach.SharedFailure
		tick := func(silent int) (gaveUp bool) {
			for i := range links {
				links[i].Tick(reach.Traffic{AwakeTicks: 1, Busy: true, Heard: i >= silent, NeedS: c.needS}, &outage)
			}
			outage.Tick(reach.Clear)
			return links[0].Overdue(&outage, c.needS)
		}
		for range c.stallsOf {
			tick(1)
		}
		tick(0)
		ticks := 1
		for !tick(c.silent) {
			ticks++
		}
		assert.Equal(t, c.want, ticks, name)
	}
}

func TestTheFirstPingsShowAnIslandBeforeMostGatesHaveTimedOut(t *testing.T) {
	for reachable, want := range map[int]reach.Position{50: reach.Island, 800: reach.Mainland} {
		r, gates := newReach(1000, senses{})
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(gates), func(a, b int) { gates[a], gates[b] = gates[b], gates[a] })
		answers := func(gate reach.Gate) bool { return slices.Contains(gates[:reachable], gate) }
		r.SetGates(slices.SortedFunc(slices.Values(gates), func(a, b reach.Gate) int { return strings.Compare(a.Name, b.Name) }))
		for _, gate := range gates[997:] {
			r.Fail(gate, reach.NoReply)
		}
		for range 2 {
			for _, gate := range r.Tick() {
				if answers(gate) {
					r.Ponged(gate, 0.001)
				}
			}
		}
		assert.Equal(t, want, r.Position(), "%d reachable", reachable)
		assert.Equal(t, 3, r.Down())
	}
}
