// Package clock gives nodes their time. Decision code never reads it: the
// shells pass its readings in as seconds.
package clock

import (
	"context"
	"sync/atomic"
	"time"
)

// Clock counts site seconds, which pass Scale times as fast as real ones.
// Scale is 1 except in simulations.
type Clock struct {
	scale   float64
	started time.Time
	// skew, if set, says how wrong the wall clock is now; startSkew is how wrong it was at first.
	skew      func() time.Duration
	startSkew time.Duration
	metronome *metronome
}

// New returns a clock with the given site seconds per real second.
func New(scale float64) Clock { return Clock{scale: scale, started: time.Now()} }

// SkewedBy returns the clock set wrong by skew, for drills. A change of skew steps UTC but not NowS.
func (c Clock) SkewedBy(skew func() time.Duration) Clock {
	c.skew, c.startSkew = skew, skew()
	return c
}

// Scale is site seconds per real second.
func (c Clock) Scale() float64 { return c.scale }

// NowS never steps. It starts at the scaled Unix time, so that the records of
// processes with true clocks line up; nodes must not rely on that.
func (c Clock) NowS() float64 {
	startS := float64(c.started.Add(c.startSkew).UnixNano()) / 1e9
	return (startS + time.Since(c.started).Seconds()) * c.scale
}

// UTC is the wall clock, which may step.
func (c Clock) UTC() time.Time {
	if c.skew != nil {
		return time.Now().Add(c.skew()).UTC()
	}
	return time.Now().UTC()
}

// At converts a wall-clock time to the timeline of NowS.
func (c Clock) At(wall time.Time) float64 { return c.NowS() + c.Seconds(wall.Sub(c.UTC())) }

// Real is the real time that siteS site seconds take.
func (c Clock) Real(siteS float64) time.Duration {
	return time.Duration(siteS / c.scale * float64(time.Second))
}

// Seconds is the site seconds that pass in a real duration.
func (c Clock) Seconds(elapsed time.Duration) float64 { return elapsed.Seconds() * c.scale }

// Sleep waits for siteS site seconds, and reports false if ctx ended first.
func (c Clock) Sleep(ctx context.Context, siteS float64) bool { return Wait(ctx, c.Real(siteS)) }

// Wait waits in real time, and reports false if ctx ended first.
func Wait(ctx context.Context, period time.Duration) bool {
	timer := time.NewTimer(period)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// Every calls tick each periodS site seconds until ctx ends.
func (c Clock) Every(ctx context.Context, periodS float64, tick func()) {
	if c.metronome != nil {
		if rings, err := c.Alarm(ctx, periodS); err == nil { // a process that is out of files must keep time too
			for range rings {
				tick()
			}
			return
		}
	}
	ticker := time.NewTicker(c.Real(periodS))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			tick()
		case <-ctx.Done():
			return
		}
	}
}

// Repeat calls do after firstS site seconds, and again after as many as it returns, until it returns 0 or stop
// is called. Between calls it holds no goroutine, so every request can have one.
func (c Clock) Repeat(firstS float64, do func() (nextS float64)) (stop func()) {
	var stopped atomic.Bool
	var timer atomic.Pointer[time.Timer]
	timer.Store(time.AfterFunc(time.Hour, func() {
		if nextS := do(); nextS > 0 && !stopped.Load() {
			timer.Load().Reset(max(c.Real(nextS), time.Millisecond))
		}
	}))
	timer.Load().Reset(c.Real(firstS))
	return func() {
		stopped.Store(true)
		timer.Load().Stop()
	}
}
