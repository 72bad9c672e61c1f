package hook

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/rest"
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

// room is a hook with its machines and a leader. It stores the memory as a shell must.
type room struct {
	*Sequencer
	t     *testing.T
	nowS  float64
	names []string
	hosts map[string]*host
	disk  Memory
	// ledger has each listed machine's rest, with its times as if the orders were made at time 0.
	ledger   map[string]rest.Order
	revision uint64
	// failing, if set, says whether a press reports an error. It may have had its effect or not.
	failing func() bool
}

func newRoom(t *testing.T, machines int, limits Limits) *room {
	r := &room{t: t, nowS: 1000, hosts: map[string]*host{}, ledger: map[string]rest.Order{}}
	for i := range machines {
		r.names = append(r.names, fmt.Sprint("m", i))
		r.hosts[r.names[i]] = &host{}
	}
	r.Sequencer = NewSequencer(r.names, limits, Memory{})
	return r
}

var generous = Limits{WakesPerMinute: 600, MostOff: 1000}

func (r *room) restart() { r.Sequencer = NewSequencer(r.names, r.limits, r.disk) }

func (r *room) store() {
	if r.Changed() {
		r.disk = r.Memory()
	}
}

func (r *room) off(name string, forS float64) {
	r.revision++
	r.ledger[name] = rest.Order{Machine: name, Rest: r.revision, Off: true, BeginInS: r.nowS + rest.BeginOffS, WakeInS: r.nowS + forS}
}

func (r *room) renew(name string, forS float64) {
	if order := r.ledger[name]; order.Off {
		r.revision++
		order.WakeInS = r.nowS + forS
		r.ledger[name] = order
	}
}

func (r *room) wake(name string) {
	r.revision++
	r.ledger[name] = rest.Order{Machine: name, Rest: r.ledger[name].Rest}
}

func (r *room) orders() rest.Orders {
	orders := rest.Orders{Epoch: 1, Revision: r.revision}
	for _, name := range slices.Sorted(maps.Keys(r.ledger)) {
		order := r.ledger[name]
		order.BeginInS, order.WakeInS = max(order.BeginInS-r.nowS, 0), max(order.WakeInS-r.nowS, 0)
		order.Off = order.WakeInS > 0
		orders.Machines = append(orders.Machines, order)
	}
	return orders
}

// send gives the hook the ledger's orders, and returns the readings by name.
func (r *room) send() map[string]rest.Reading {
	reply, err := r.Take(r.nowS, r.orders())
	require.NoError(r.t, err)
	r.store()
	readings := map[string]rest.Reading{}
	for _, reading := range reply.Machines {
		readings[reading.Machine] = reading
	}
	return readings
}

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

func TestAMachineRestsUntilItsLastRenewalRunsOut(t *testing.T) {
	r := newRoom(t, 2, generous)
	r.off("m0", 200)
	r.off("stranger", 200)
	assert.Equal(t, rest.Reading{Machine: "stranger", Rest: 2, Power: rest.PowerOn, Over: true, Problem: "the hook has no way to switch this machine"},
		r.send()["stranger"])
	r.pass(100)
	r.renew("m0", 300)
	assert.Equal(t, rest.Reading{Machine: "m0", Rest: 1, Power: rest.PowerOff}, r.send()["m0"])
	r.restart()
	r.pass(299)
	assert.False(t, r.powered("m0"))
	r.pass(5)
	r.renew("m0", 300)
	assert.Equal(t, rest.Reading{Machine: "m0", Rest: 1, Power: rest.PowerOn, Over: true}, r.send()["m0"], "a late renewal stops nothing")
	r.pass(200)
	assert.Equal(t, []int{1, 0}, []int{r.hosts["m0"].shutdowns, r.hosts["m1"].shutdowns})

	r.hosts["m0"].offAtS = r.nowS
	r.pass(100)
	assert.False(t, r.powered("m0"), "the operator may switch a stuck machine off to mend it")
	clear(r.ledger)
	r.revision++
	r.send()
	r.pass(1)
	assert.Empty(t, r.disk.Rests)
}

func TestRepeatedOrdersWriteNothing(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.off("m0", 900)
	r.send()
	r.pass(100)
	_, err := r.Take(r.nowS+0.3, r.orders())
	require.NoError(t, err)
	assert.False(t, r.Changed())
}

func TestMachinesWakeAFewAtATime(t *testing.T) {
	r := newRoom(t, 30, Limits{WakesPerMinute: 10, MostOff: 25})
	for _, name := range r.names {
		r.off(name, 600)
	}
	assert.Contains(t, r.send()["m9"].Problem, "at most 25")
	r.pass(600)
	for _, wantOff := range []int{14, 4, 0} {
		r.pass(60)
		assert.Len(t, slices.DeleteFunc(slices.Clone(r.names), r.powered), wantOff)
	}
}

func TestADeposedLeadersOrdersDoNothing(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.off("m0", 600)
	late := r.orders()
	r.wake("m0")
	r.send()
	r.restart()
	_, err := r.Take(r.nowS, late)
	require.ErrorIs(t, err, ErrSuperseded)
	r.pass(2)
	assert.Equal(t, rest.Reading{Machine: "m0", Rest: 1, Power: rest.PowerOn, Over: true}, r.send()["m0"])
	assert.Zero(t, r.hosts["m0"].shutdowns)
}

func TestNoShutdownBeginsLate(t *testing.T) {
	r := newRoom(t, 2, generous)
	r.hosts["m1"].down = true
	r.off("m1", 3600)
	r.send()
	r.off("m0", 3600)
	r.pass(rest.BeginOffS + 1)
	r.hosts["m1"].down = false
	r.send()
	r.pass(stopTimeoutS)
	for name, reading := range r.send() {
		assert.True(t, reading.Over, name)
		assert.Zero(t, r.hosts[name].shutdowns, name)
	}
	assert.Contains(t, r.send()["m1"].Problem, "could not be told to shut down: no answer")
}

func TestARestIsNotOverWhileItsShutdownMayStillCome(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.off("m0", 600)
	r.send()
	r.pass(5)
	r.wake("m0")
	r.send()
	r.restart()
	for r.hosts["m0"].wokeAtS == 0 {
		require.False(t, r.send()["m0"].Over)
		r.pass(1)
	}
	assert.GreaterOrEqual(t, r.nowS, 1061.0+settleS)
	assert.True(t, r.send()["m0"].Over)
}

func TestAMachineThatIgnoresItsShutdownIsLeftOnAndWatched(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.hosts["m0"].ignoresShutdown = true
	r.off("m0", 7200)
	r.send()
	r.pass(stopTimeoutS + 10)
	assert.True(t, r.send()["m0"].Over)
	assert.Contains(t, r.send()["m0"].Problem, "still on")
	r.hosts["m0"].offAtS = r.nowS + 1000
	r.pass(1100)
	assert.True(t, r.powered("m0"))
}

func TestADroppedPowerOnIsGivenAgain(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.hosts["m0"].deafUntilS = r.nowS + 130
	r.off("m0", 100)
	r.send()
	r.pass(129)
	assert.Equal(t, rest.PowerOff, r.send()["m0"].Power)
	r.pass(retryS + changingPollS + 1)
	assert.Equal(t, rest.PowerOn, r.send()["m0"].Power)
}

func TestEitherSideMayLoseItsDisk(t *testing.T) {
	r := newRoom(t, 3, generous)
	for _, name := range r.names {
		r.off(name, 600)
	}
	r.send()
	r.pass(200)
	delete(r.ledger, "m2")
	r.wake("m1")
	r.send()
	r.pass(1)
	assert.True(t, r.powered("m2"), "the ledger no longer lists it")
	r.hosts["m1"].offAtS, r.disk = 1, Memory{}
	r.restart()
	r.send()
	r.pass(398)
	assert.Equal(t, []bool{false, true}, []bool{r.powered("m0"), r.powered("m1")})
	r.pass(2)
	assert.True(t, r.powered("m0"))
}

func TestAClockThatGoesBackDelaysAWakeByAtMostTheRestsLength(t *testing.T) {
	r := newRoom(t, 1, generous)
	r.nowS = 1e6
	r.off("m0", 300)
	r.send()
	r.pass(100)
	r.nowS, r.hosts["m0"].offAtS = 1000, 1
	r.pass(305)
	assert.True(t, r.powered("m0"))
}

// Whatever the orders, restarts and failures, a machine that is reported on with its rest over stays on, and all are on in the end.
func TestNoMachineIsForgottenOrStoppedByStealth(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRoom(t, 6, Limits{WakesPerMinute: 3, MostOff: 4})
		r.failing = func() bool { return random.IntN(4) == 0 }
		for range 300 {
			name, forS := r.names[random.IntN(len(r.names))], 1+600*random.Float64()
			[]func(){
				func() { r.off(name, forS) }, func() { r.renew(name, forS) }, func() { r.wake(name) },
				func() { delete(r.ledger, name); r.revision++ },
			}[random.IntN(4)]()
			readings, notOn := r.send(), 0
			for name, h := range r.hosts {
				if h.offAtS != 0 {
					notOn++
					require.False(t, readings[name].Over && readings[name].Power == rest.PowerOn, "seed %d", seed)
				}
			}
			require.LessOrEqual(t, notOn, 4, "seed %d", seed)
			if r.pass(random.IntN(40)); random.IntN(5) == 0 {
				r.restart()
			}
		}
		r.pass(1500)
		shutdowns := 0
		for name, h := range r.hosts {
			require.Zero(t, h.offAtS, "seed %d, %s", seed, name)
			shutdowns += h.shutdowns
		}
		require.Greater(t, shutdowns, 10)
	}
}
