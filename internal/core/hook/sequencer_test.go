package hook

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// host is a machine as its management controller shows it.
type host struct {
	offAtS                float64 // 0 unless it is shutting down or off
	ignoresShutdown, down bool
	// deafUntilS is the time until which it drops a power-on.
	deafUntilS float64
	shutdowns  int
	wokeAtS    float64
}

// room is a hook with its machines. It stores the memory as a shell must.
type room struct {
	*Sequencer
	t      *testing.T
	nowS   float64
	hosts  map[string]*host
	disk   Memory
	caller *Caller
	// failing, if set, says whether a press reports an error. It may have had its effect or not.
	failing func() bool
}

func newRoom(t *testing.T, machines int, limits Limits) *room {
	r := &room{t: t, nowS: 1000, hosts: map[string]*host{}, caller: NewCaller(1, 1, 0)}
	var names []string
	for i := range machines {
		names = append(names, fmt.Sprint("m", i))
		r.hosts[names[i]] = &host{}
	}
	r.Sequencer = NewSequencer(r.nowS, names, limits, Memory{})
	return r
}

var generous = Limits{WakesPerMinute: 600, MostOff: 1000}

func (r *room) restart() { r.Sequencer = NewSequencer(r.nowS, r.names, r.limits, r.disk) }

func (r *room) store() {
	if r.Changed() {
		r.disk = r.Memory()
	}
}

// order gives orders as a leader would, and returns the readings by name.
func (r *room) order(orders ...Order) map[string]Reading {
	var reply Reply
	for _, batch := range [][]Order{nil, orders} {
		var err error
		reply, err = r.Take(r.nowS, r.caller.Call(r.nowS, batch))
		require.NoError(r.t, err)
		require.NoError(r.t, r.caller.Heard(reply))
		r.store()
	}
	readings := map[string]Reading{}
	for _, reading := range reply.Machines {
		readings[reading.Machine] = reading
	}
	return readings
}

func (r *room) power(name string) Power { return r.order()[name].Power }

func (r *room) powered(name string) bool {
	h := r.hosts[name]
	return h.offAtS == 0 || r.nowS < h.offAtS
}

func (r *room) pass(seconds int) {
	for range seconds {
		r.nowS++
		steps := r.Due(r.nowS)
		r.store()
		for _, step := range steps {
			r.press(step)
		}
	}
}

func (r *room) press(step Step) {
	h, fails := r.hosts[step.Machine], r.failing != nil && r.failing()
	switch {
	case h.down || fails && r.failing():
	case step.Press == ShutDown && h.offAtS == 0 && !h.ignoresShutdown:
		h.offAtS, h.shutdowns = r.nowS+60, h.shutdowns+1
	case step.Press == PowerOn && !r.powered(step.Machine) && r.nowS >= h.deafUntilS:
		h.offAtS, h.wokeAtS = 0, r.nowS
	}
	var err error
	if h.down || fails {
		err = errors.New("no answer")
	}
	r.Done(r.nowS, step, r.powered(step.Machine), err)
}

func off(name string, forS float64) Order   { return Order{name, SwitchOff, forS} }
func renew(name string, forS float64) Order { return Order{name, Renew, forS} }
func wake(name string) Order                { return Order{Machine: name, Do: Wake} }

func TestAMachineRestsUntilItsLastRenewalRunsOut(t *testing.T) {
	r := newRoom(t, 2, generous)
	assert.Equal(t, Reading{Machine: "m0", Power: Stopping, WakeInS: 200}, r.order(off("m0", 200), off("stranger", 200))["m0"])
	r.pass(100)
	assert.Equal(t, Off, r.order(renew("m0", 300))["m0"].Power)
	r.restart()
	r.pass(299)
	assert.False(t, r.powered("m0"))
	r.pass(5)
	assert.True(t, r.powered("m0"))
	assert.Equal(t, On, r.order(renew("m0", 300))["m0"].Power, "a renewal that comes too late stops nothing")
	r.pass(200)
	assert.Equal(t, []int{1, 0}, []int{r.hosts["m0"].shutdowns, r.hosts["m1"].shutdowns})
	assert.Empty(t, r.disk.Rests)
}

func TestMachinesWakeAFewAtATime(t *testing.T) {
	r := newRoom(t, 30, Limits{WakesPerMinute: 10, MostOff: 25})
	var orders []Order
	for _, name := range r.names {
		orders = append(orders, off(name, 600))
	}
	assert.Contains(t, r.order(orders...)[r.names[25]].Problem, "at most 25")
	r.pass(600)
	for _, wantOff := range []int{14, 4, 0} {
		r.pass(60)
		stillOff := 0
		for name := range r.hosts {
			if !r.powered(name) {
				stillOff++
			}
		}
		assert.Equal(t, wantOff, stillOff)
	}
}

func TestALateCallDoesNothing(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.order()
	deposed := r.caller.Call(r.nowS, []Order{off("m0", 600)})
	r.caller = NewCaller(1, 2, 0)
	r.order()
	r.restart()
	_, err := r.Take(r.nowS, deposed)
	require.ErrorIs(t, err, ErrSuperseded)

	delayed := r.caller.Call(r.nowS, []Order{off("m0", 600)})
	r.pass(FreshS + 1)
	_, err = r.Take(r.nowS, delayed)
	require.ErrorIs(t, err, ErrLate)
	r.pass(100)
	assert.Zero(t, r.hosts["m0"].shutdowns)
}

func TestAMachineIsNotOnWhileItsShutdownMayStillCome(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.order(off("m0", 600))
	r.pass(5)
	r.order(wake("m0"))
	r.restart()
	for r.hosts["m0"].wokeAtS == 0 {
		require.Equal(t, Starting, r.power("m0"))
		r.pass(1)
	}
	r.pass(changingPollS)
	assert.Equal(t, On, r.power("m0"))
}

func TestAnOrderThatIsTakenBackInTimeStopsNothing(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.order(off("m0", 600), wake("m0"))
	r.pass(2)
	assert.Equal(t, On, r.power("m0"))
	assert.Zero(t, r.hosts["m0"].shutdowns)
}

func TestAMachineThatIgnoresItsShutdownIsLeftOnAndWatched(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.hosts["m0"].ignoresShutdown = true
	r.order(off("m0", 7200))
	r.pass(stopTimeoutS + 10)
	reading := r.order()["m0"]
	assert.Equal(t, On, reading.Power)
	assert.Contains(t, reading.Problem, "still on")
	r.hosts["m0"].offAtS = r.nowS + 1000
	r.pass(1100)
	assert.True(t, r.powered("m0"))
}

func TestADroppedPowerOnIsGivenAgain(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.hosts["m0"].deafUntilS = r.nowS + 130
	r.order(off("m0", 100))
	r.pass(129)
	assert.Equal(t, Starting, r.power("m0"))
	r.pass(retryS + changingPollS + 1)
	assert.Equal(t, On, r.power("m0"))
}

func TestAHookThatHasLostItsDiskLearnsFromRenewals(t *testing.T) {
	r := newRoom(t, 2, generous)
	r.order(off("m0", 600), off("m1", 600))
	r.pass(100)
	r.disk = Memory{}
	r.restart()
	r.order(renew("m0", 100), wake("m1"))
	r.pass(50)
	assert.Equal(t, []Power{Off, On}, []Power{r.power("m0"), r.power("m1")})
	r.pass(55)
	assert.True(t, r.powered("m0"))
}

func TestAClockThatGoesBackDelaysAWakeByAtMostTheRestsLength(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.nowS = 1e6
	r.order(off("m0", 300))
	r.pass(100)
	r.nowS, r.hosts["m0"].offAtS = 1000, 1
	r.pass(305)
	assert.True(t, r.powered("m0"))
}

// Whatever the orders, restarts and failures: a machine that is reported On is on and stays so, and all are on in the end.
func TestNoMachineIsForgottenOrStoppedByStealth(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRoom(t, 6, Limits{WakesPerMinute: 3, MostOff: 4})
		r.failing = func() bool { return random.IntN(4) == 0 }
		shutdowns := 0
		for range 200 {
			name, forS := r.names[random.IntN(len(r.names))], 1+600*random.Float64()
			notOn := 0
			for name, reading := range r.order([]Order{off(name, forS), renew(name, forS), wake(name)}[random.IntN(3)]) {
				if r.hosts[name].offAtS != 0 {
					notOn++
					require.NotEqual(t, On, reading.Power, "seed %d", seed)
				}
			}
			require.LessOrEqual(t, notOn, 4, "seed %d", seed)
			if r.pass(random.IntN(40)); random.IntN(5) == 0 {
				r.restart()
			}
		}
		r.pass(1500)
		for name, h := range r.hosts {
			require.Zero(t, h.offAtS, "seed %d, %s", seed, name)
			shutdowns += h.shutdowns
		}
		require.Greater(t, shutdowns, 10)
	}
}

func TestAWrongReplyIsNotBelieved(t *testing.T) {
	caller := NewCaller(1, 1, 0)
	orders := []Order{off("m0", 60)}
	first := caller.Call(0, orders)
	assert.Empty(t, first.Orders, "a new leader reads first")
	for want, reply := range map[string]Reply{
		"is to the call": {},
		"must be on":     {Version: first.Version, Machines: []Reading{{Machine: "m0", Power: "Off"}}},
		"twice":          {Version: first.Version, Machines: []Reading{{Machine: "m0", Power: On}, {Machine: "m0", Power: Off}}},
	} {
		require.ErrorContains(t, caller.Heard(reply), want)
	}
	require.NoError(t, caller.Heard(Reply{Version: first.Version, ClockS: 7}))
	assert.Equal(t, Call{Version: Version{1, 1, 2}, SeenS: 7, Orders: orders}, caller.Call(1, orders))
	assert.Empty(t, caller.Call(FreshS, orders).Orders)
}
