package meter

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

func TestAHookSwitchesAMachineOffAndTheSwitchWakesItAlone(t *testing.T) {
	overheads, siteClock := physics.Overheads{StuckShare: new(0.0)}, clock.New(1000)
	m := New(Config{Clock: siteClock, Site: overheads.Site(), Rest: overheads.Rest()})
	go m.Run(t.Context())
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	assert.ErrorContains(t, Switch(t.Context(), server.URL, "a", switchboard.Order{}), "no machine of that name has joined")
	m.machine(Hello{Name: "a", Accelerators: 8, IdleW: PoolW{972, 0}})
	states := make(chan switchboard.State, 8)
	go func() {
		_ = FollowSwitch(t.Context(), server.URL, "a", func(now switchboard.Truth) error { states <- now.State; return nil })
	}()
	await := func(want switchboard.State) {
		for state := range states {
			if state == want {
				return
			}
		}
	}

	wakeAtS := siteClock.NowS() + 1e9
	require.NoError(t, Switch(t.Context(), server.URL, "a", switchboard.Order{WakeAtS: wakeAtS}))
	await(switchboard.Off)
	reading, err := ReadSwitch(t.Context(), server.URL, "a")
	require.NoError(t, err)
	assert.Equal(t, switchboard.Reading{WakeAtS: wakeAtS}, reading)
	require.Eventually(t, func() (off bool) {
		m.withSwitches(func(float64) { off = m.last.PoolKW[0] == 0 && m.lastHostW == 8*(20-300) })
		return off
	}, 20*time.Second, time.Millisecond, "it draws 20 W for each accelerator")

	require.NoError(t, Switch(t.Context(), server.URL, "a", switchboard.Order{WakeAtS: siteClock.NowS() + 5}))
	await(switchboard.On)
	assert.ErrorContains(t, Switch(t.Context(), server.URL, "a", switchboard.Order{WakeAtS: -1}), "must not be negative")
	assert.ErrorContains(t, knobs.Post(t.Context(), SwitchURL(server.URL, "a"), struct{}{}), "on: is missing")
}
