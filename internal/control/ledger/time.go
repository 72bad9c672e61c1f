package ledger

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Commands end at UTC times, so a wrong clock could end a cut early, and for
// good. The site's time is therefore the median of the members' wall clocks.
// If most of them step together, as with a bad time server, command.Clock goes on
// without them. Followers keep the leader's time.

// reading is a time that is carried forward on the monotonic clock, which does
// not step. So it stays useful while the member that gave it is down.
type reading struct {
	was     time.Time
	takenAt time.Time
}

func (r reading) now() time.Time { return r.was.Add(time.Since(r.takenAt)).UTC() }

type clocks struct {
	mu sync.Mutex
	// walls has the other members' wall clocks.
	walls map[string]reading
	// site is unset until this member has recalled it, has led, or has heard from one whose is set.
	site    command.Clock
	started time.Time
	// recalled is set if site began from this host's own record.
	recalled bool
}

func (c *clocks) note(name string, p raftgroup.Clocks) {
	const slowest = 200 * time.Millisecond
	took := time.Since(p.AskedAt)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.walls[name]; !known || took < slowest {
		c.walls[name] = reading{p.Wall, p.AskedAt.Add(took / 2)}
	}
	if !p.Site.IsZero() && (p.Leading && took < slowest || !c.site.IsSet()) {
		c.site.Set(p.AskedAt.Add(took/2).Sub(c.started), p.Site)
	}
}

// wallClocks returns what each member's clock reads now, and the median: with
// an even number, the earlier. The caller holds the lock.
func (l *Ledger) wallClocks() (all map[string]time.Time, median time.Time) {
	all = map[string]time.Time{l.cfg.Name: l.cfg.Clock.UTC()}
	for name, r := range l.clocks.walls {
		all[name] = r.now()
	}
	return all, slices.SortedFunc(maps.Values(all), time.Time.Compare)[(len(all)-1)/2]
}

// Now is the site's UTC.
func (l *Ledger) Now() time.Time {
	_, leading := l.Leading()
	c, jitter := &l.clocks, 2*l.cfg.Patience()
	c.mu.Lock()
	defer c.mu.Unlock()
	all, wall := l.wallClocks()
	if own := all[l.cfg.Name]; own.Sub(wall).Abs() < jitter {
		wall = own
	}
	if !c.site.IsSet() && !leading {
		return wall
	}
	return c.site.Now(time.Since(c.started), wall, jitter)
}

// settledNow is Now, or zero if that is no more than what the wall clocks say.
func (l *Ledger) settledNow() time.Time {
	now, c := l.Now(), &l.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.site.IsSet() {
		return time.Time{}
	}
	return now
}

// FollowClockStep lets the site's time follow a lasting step of the wall clocks, when that does no harm. The leader calls it.
func (l *Ledger) FollowClockStep() {
	l.View(func(state *command.State) {
		c := &l.clocks
		c.mu.Lock()
		defer c.mu.Unlock()
		_, wall := l.wallClocks()
		c.site.FollowStep(time.Since(c.started), wall, state)
	})
}

// WrongClock names a member whose wall clock is not followed, or returns nil.
func (l *Ledger) WrongClock() error {
	const tolerance = 2 * time.Second
	now := l.Now()
	l.clocks.mu.Lock()
	defer l.clocks.mu.Unlock()
	all, _ := l.wallClocks()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if off := all[name].Sub(now); off.Abs() > tolerance {
			return fmt.Errorf("the clock of %s is %+.0f s from the site's time, and is not followed", name, off.Seconds())
		}
	}
	return nil
}
