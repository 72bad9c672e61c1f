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
	// wait reports false once the alarm is closed. It returns once for all the rings that it has missed.
	wait() bool
}

// Alarm yields each periodS site seconds until ctx ends, with how many seconds late it is. It waits its turn among sockets' readers.
func (c Clock) Alarm(ctx context.Context, periodS float64) (iter.Seq[float64], error) {
	if c.metronome.serves(periodS) {
		return c.metronome.listen(ctx, periodS)
	}
	period := max(c.Real(periodS), 1)
	since := time.Since(c.started)
	a, err := newAlarm(period)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { a.Close() })
	return func(yield func(lateS float64) bool) {
		defer a.Close()
		defer keep()
		for due := since + period; a.wait(); {
			late := time.Since(c.started) - due
			due += max(late, 0).Truncate(period) + period
			if !yield(c.Seconds(late)) {
				return
			}
		}
	}, nil
}
