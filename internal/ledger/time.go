package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// Commands end at UTC times, so one leader with a wrong clock could end a cut
// early, and for good. The ledger therefore goes by the median of the members'
// wall clocks. Each reading is carried forward on the monotonic clock, which
// does not step, so it stays useful while its member is down.

// clocks holds the last reading of each other member's wall clock.
type clocks struct {
	mu       sync.Mutex
	readings map[string]reading
}

type reading struct {
	wall    time.Time
	takenAt time.Time
}

func (c *clocks) note(name string, wall, askedAt time.Time) {
	const slowest = 200 * time.Millisecond
	took := time.Since(askedAt)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.readings[name]; !known || took < slowest {
		c.readings[name] = reading{wall, askedAt.Add(took / 2)}
	}
}

// wallClocks returns what each member's clock reads now, and the median: with an even number, the earlier.
func (l *Ledger) wallClocks() (all map[string]time.Time, median time.Time) {
	all = map[string]time.Time{l.cfg.Name: l.cfg.Clock.UTC()}
	c := &l.peers.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, r := range c.readings {
		all[name] = r.wall.Add(time.Since(r.takenAt)).UTC()
	}
	return all, slices.SortedFunc(maps.Values(all), time.Time.Compare)[(len(all)-1)/2]
}

// Now is the site's UTC. It is this member's own while that agrees with the others', since readings jitter.
func (l *Ledger) Now() time.Time {
	all, median := l.wallClocks()
	if own := all[l.cfg.Name]; own.Sub(median).Abs() < 2*l.cfg.patience() {
		return own
	}
	return median
}

// WrongClock names a member whose wall clock is outvoted, or returns nil.
func (l *Ledger) WrongClock() error {
	const tolerance = 2 * time.Second
	all, median := l.wallClocks()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if off := all[name].Sub(median); off.Abs() > tolerance {
			return fmt.Errorf("the clock of %s is %+.0f s from the other controllers', and is ignored", name, off.Seconds())
		}
	}
	return nil
}

func (l *Ledger) readClock(ctx context.Context, name string) {
	const period = 2 * time.Second
	for pause(ctx, period) {
		_, _ = l.peers.ask(ctx, name, kindPosition) // The last reading stands.
	}
}
