package strain_test

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

// sampleClosely gives the monitor of a busy process samples of one lag for so long, and reports whether it wants more.
func sampleClosely(m *strain.Monitor, lag, total time.Duration) (more bool) {
	for end := time.Now().Add(total); time.Now().Before(end); {
		time.Sleep(max(lag, 5*time.Millisecond))
		more = m.ObserveClosely(lag.Seconds(), float64(time.Now().UnixMilli())/1000)
	}
	return more
}

func TestALagThatStandsRefusesLongBeforeItsMeanWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := strain.New(clock.New(1))
		sampleClosely(m, 20*time.Millisecond, 150*time.Millisecond)
		assert.True(t, m.Strained())
		assert.InDelta(t, 0.5, m.RefusedShare(), 1e-6)

		time.Sleep(40 * time.Millisecond)
		assert.Greater(t, m.RefusedShare(), 1.0, "a sample that is overdue counts")

		sampleClosely(m, time.Millisecond, 5*time.Millisecond)
		assert.Negative(t, m.RefusedShare(), "as soon as there is room")
		assert.False(t, sampleClosely(m, time.Millisecond, 1100*time.Millisecond))
		assert.False(t, m.Strained())
		assert.Zero(t, m.OwnLagS())
	})
}

func TestPausesThatDoNotStandRefuseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := strain.New(clock.New(1))
		for range 3 {
			sampleClosely(m, time.Second, time.Second)
			assert.InDelta(t, 1, m.OwnLagS(), 1e-6, "the network is not to blame for it")
			sampleClosely(m, 25*time.Millisecond, 75*time.Millisecond) // its backlog
			assert.Negative(t, m.RefusedShare())
			assert.False(t, m.Strained())
			sampleClosely(m, time.Millisecond, 50*time.Millisecond)
		}
	})
}

func TestLaterPausesDoNotKeepASurgeAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := strain.New(clock.New(1))
		sampleClosely(m, 20*time.Millisecond, time.Second)
		for range 3 {
			sampleClosely(m, time.Millisecond, 400*time.Millisecond)
			sampleClosely(m, 30*time.Millisecond, 30*time.Millisecond)
		}
		assert.Negative(t, m.RefusedShare())
	})
}

func TestAnIdleProcessOnACrowdedHostHasNoSurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := strain.New(clock.New(1))
		for sample := range 20 {
			time.Sleep(20 * time.Millisecond)
			m.ObserveClosely(0.02, 0.001*float64(sample))
		}
		assert.Negative(t, m.RefusedShare())
	})
}

func TestRefusalsEndWithASurgeThatTheProcessItselfCaused(t *testing.T) {
	for cores, refusesAfter := range map[float64]bool{float64(runtime.GOMAXPROCS(0)): false, 0.3: true} {
		synctest.Test(t, func(t *testing.T) {
			m := strain.New(clock.New(1))
			m.ObserveCores(cores)
			for range 100 {
				sampleClosely(m, 25*time.Millisecond, 50*time.Millisecond)
				m.Observe(0.025)
			}
			assert.InDelta(t, 0.75, m.RefusedShare(), 0.01)
			sampleClosely(m, time.Millisecond, 5*time.Millisecond)
			assert.Equal(t, refusesAfter, m.RefusedShare() > 0.1, "a lag that others cause may be back at any moment")
		})
	}
}
