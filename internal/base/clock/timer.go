package clock

import "time"

// Timer rings once, when it is due. On a frugal clock it is the kernel's, which wakes one thread once.
type Timer struct {
	// C may still give a ring that was due as Reset was called.
	C <-chan time.Time

	clock Clock
	timer resettable
}

// resettable is a time.Timer, or the kernel's.
type resettable interface {
	Reset(time.Duration) bool
	Stop() bool
}

// NewTimer returns a timer that is due in afterS site seconds. It must be stopped.
func (c Clock) NewTimer(afterS float64) *Timer {
	if c.metronome != nil {
		rings := make(chan time.Time, 1)
		timer, err := newKernelTimer(rings)
		if err == nil { // a process that is out of files must keep time too
			timer.Reset(c.Real(afterS))
			return &Timer{C: rings, clock: c, timer: timer}
		}
	}
	timer := time.NewTimer(c.Real(afterS))
	return &Timer{C: timer.C, clock: c, timer: timer}
}

// Reset makes the timer due in afterS site seconds instead.
func (t *Timer) Reset(afterS float64) { t.timer.Reset(t.clock.Real(afterS)) }

// Stop ends the timer's use.
func (t *Timer) Stop() { t.timer.Stop() }
