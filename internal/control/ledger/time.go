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
	// site is unset until this member has read it from clock.json, has led, or has heard it from another member.
	site    command.Clock
	started time.Time
	// recalled is set if site began from this host's own record.
	recalled bool
	// correction is how far this member, as leader, has moved site from the ledger's Guess.
	correction command.Correction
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
	now, _ := l.read()
	return now
}

// stamp returns the time for an entry and, under a guess, the correction that the time has had.
func (l *Ledger) stamp() (time.Time, *command.Correction) {
	guess := l.guess() // If it is settled after this, the entry is still known to be from before.
	now, correction := l.read()
	if guess == nil || !guess.Correctable(now) && guess.Correction == correction {
		return now, nil
	}
	return now, &correction
}

func (l *Ledger) guess() (guess *command.Guess) {
	l.View(func(s *command.State) { guess = s.Guess })
	return guess
}

// takeTime readies a new leader's clock. If no member has kept the time, it returns the guess to record.
func (l *Ledger) takeTime(term uint64) (guess *command.Guess) {
	l.View(func(s *command.State) {
		c := &l.clocks
		c.mu.Lock()
		defer c.mu.Unlock()
		c.correction = command.Correction{}
		if floor := s.Floor(); !c.site.IsSet() && !floor.IsZero() {
			guess = &command.Guess{Term: term, Floor: floor}
		} else if s.Guess != nil {
			c.correction = s.Guess.Correction
		}
	})
	return guess
}

func (l *Ledger) read() (time.Time, command.Correction) {
	_, leading := l.Leading()
	c, jitter := &l.clocks, 2*l.cfg.Patience()
	c.mu.Lock()
	defer c.mu.Unlock()
	all, wall := l.wallClocks()
	if own := all[l.cfg.Name]; own.Sub(wall).Abs() < jitter {
		wall = own
	}
	if !c.site.IsSet() && !leading {
		return wall, c.correction
	}
	return c.site.Now(time.Since(c.started), wall, jitter), c.correction
}

// settledNow is Now, or zero while this member knows only what the wall clocks say.
func (l *Ledger) settledNow() time.Time {
	now, c := l.Now(), &l.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.site.IsSet() {
		return time.Time{}
	}
	return now
}

// FollowClockStep lets the site's time follow a step of the wall clocks, when that does no harm. The leader calls it. If
// it reports true, the leader must apply an entry, since every entry records the correction.
func (l *Ledger) FollowClockStep() (unrecorded bool) {
	now := l.Now()
	l.View(func(state *command.State) {
		c := &l.clocks
		c.mu.Lock()
		defer c.mu.Unlock()
		if state.Guess != nil && c.correction.Count > state.Guess.Correction.Count {
			unrecorded = true // The record's times are not yet by the same clock.
			return
		}
		_, wall := l.wallClocks()
		switch step, corrects := c.site.FollowStep(time.Since(c.started), wall, state); {
		case corrects:
			c.correction = c.correction.With(step, c.correction.Settled)
			l.cfg.Log.Warn("the controllers' clocks were wrong when they started, and have been put right", "step_s", step.Seconds())
		case step != 0 && state.Guess.Open(now): // It moves no command, and leaves the guess with nothing to be compared with.
			c.correction = c.correction.With(0, true)
		}
		unrecorded = state.Guess != nil && c.correction.Count > state.Guess.Correction.Count
	})
	return unrecorded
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
