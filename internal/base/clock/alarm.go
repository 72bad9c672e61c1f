package clock

import (
	"context"
	"io"
	"iter"
	"time"
)

// alarm becomes readable each period, as a socket does when data arrives.
type alarm interface {
	io.Closer
	// wait returns once for all the rings since the last call, and counts them. It returns 0 once the alarm is closed.
	wait() (rings int)
}

// Alarm yields each periodS site seconds until ctx ends, with how many seconds late it is. It waits its turn among sockets' readers.
func (c Clock) Alarm(ctx context.Context, periodS float64) (iter.Seq[float64], error) {
	if c.metronome.serves(periodS) {
		return c.metronome.listen(ctx, periodS)
	}
	period := max(c.Real(periodS), 1)
	a, first, err := newAlarm(period)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { a.Close() })
	return func(yield func(lateS float64) bool) {
		defer a.Close()
		defer keep()
		hear(a, first, period, func(late time.Duration) bool { return yield(c.Seconds(late)) })
	}, nil
}

// hear yields how late the oldest ring of each wait is. Only the alarm's own count says which ring is next: the clock cannot,
// since the process may stall between a wait and its reading of the clock.
func hear(a alarm, due time.Time, period time.Duration, yield func(late time.Duration) bool) {
	for rings := a.wait(); rings > 0 && yield(time.Since(due)); rings = a.wait() {
		due = due.Add(time.Duration(rings) * period)
	}
}
