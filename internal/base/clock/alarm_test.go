package clock_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

func TestAnAlarmRingsOnceForAStallAndSaysHowLongItWas(t *testing.T) {
	const periodS, stallS = 0.1, 0.55
	clk := clock.New(10)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	rings, err := clk.Alarm(ctx, periodS)
	require.NoError(t, err)
	var lateS, atS []float64
	for late := range rings {
		switch lateS, atS = append(lateS, late), append(atS, clk.NowS()); len(lateS) {
		case 1:
			time.Sleep(clk.Real(stallS))
		case 5:
			stop()
		}
	}
	assert.GreaterOrEqual(t, lateS[1], stallS-periodS)
	assert.Greater(t, atS[4]-atS[0], stallS+2*periodS, "missed rings are not made up for")
}

func TestAFrugalClockRingsOnWholeBeatsAndNeverLessOftenThanAsked(t *testing.T) {
	const beatS = 0.048
	clk := clock.New(1).Frugal(beatS)
	for range 2 { // it stops in between
		ctx, stop := context.WithCancel(t.Context())
		var beats, ticks atomic.Int32
		var running sync.WaitGroup
		running.Go(func() { clk.Every(ctx, beatS, func() { beats.Add(1) }) })
		running.Go(func() {
			clk.Every(ctx, 0.1, func() {
				if ticks.Add(1) == 4 {
					stop()
				}
			})
		})
		beganS := clk.NowS()
		running.Wait()
		assert.EqualValues(t, 4, ticks.Load())
		assert.LessOrEqual(t, beats.Load(), int32((clk.NowS()-beganS)/beatS)+1)
		assert.Greater(t, clk.NowS()-beganS, 6*beatS)
	}
}
