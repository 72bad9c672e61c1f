package offer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Options are the terms of the bid.
type Options struct {
	HoldS float64
	// Margin is the share taken off every bid, for a day that differs from this one.
	Margin float64
	// Day is the midnight that begins the day to bid for. If it is zero, that is the day after the traffic's last.
	// The first hour of traffic with no dates is taken to follow a midnight.
	Day time.Time
	// Dates says how to read those of a trace.
	Dates traffic.Dates
	// Parallel is how many files are read, or drills run, at once.
	Parallel int
	// Progress, if set, is called as work is done, one call at a time. total is 0 if it is not known.
	Progress func(step Step, done, total int)
}

// Step names what Progress counts.
type Step string

// The steps, in order.
const (
	Reading    Step = "requests read"
	Surveying  Step = "blocks of two minutes surveyed"
	Drilling   Step = "drills done"
	Spiking    Step = "spikes drilled"
	Committing Step = "drills of the commitment done"
)

// counter returns a function that adds to a step's progress, from any goroutine.
func (o Options) counter(step Step, total int) func(more int) {
	var mu sync.Mutex
	done := 0
	return func(more int) {
		mu.Lock()
		defer mu.Unlock()
		done += more
		if o.Progress != nil {
			o.Progress(step, done, total)
		}
	}
}

// each runs a step's tasks, until one fails.
func (o Options) each(ctx context.Context, step Step, count int, task func(ctx context.Context, i int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(max(o.Parallel, 1))
	done := o.counter(step, count)
	done(0)
	for i := range count {
		tasks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			err := task(ctx, i)
			if err == nil {
				done(1)
			}
			return err
		})
	}
	return tasks.Wait()
}
