package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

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
	// elder is a member that has kept the time since before this one's was guessed. Its time is of elderAt.
	elder   command.Witness
	elderAt time.Time
}

func (c *clocks) note(name string, p position, askedAt time.Time) {
	const slowest = 200 * time.Millisecond
	took := time.Since(askedAt)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.walls[name]; !known || took < slowest {
		c.walls[name] = reading{p.Wall, askedAt.Add(took / 2)}
	}
	at := askedAt.Add(took / 2)
	own, theirs := c.site.At(at.Sub(c.started)), p.Guess.Witness(p.Site)
	switch {
	case p.Site.IsZero():
	case !c.site.IsSet(), p.Leading && took < slowest && !c.site.Guess.Witness(own).Predates(p.Guess, p.Site):
		c.site.Set(at.Sub(c.started), p.Site)
		c.site.Guess = p.Guess
	case took < slowest && theirs.Predates(c.site.Guess, own):
		c.elder, c.elderAt = theirs, at
	}
}

// heardLately reports whether a member has answered any of the last few readings of its clock.
func (c *clocks) heardLately(name string) bool {
	const silence = 2500 * time.Millisecond
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.walls[name].takenAt) < silence
}

// wallClocks returns what each member's clock reads now, and the median: with
// an even number, the earlier. The caller holds the lock.
func (l *Ledger) wallClocks() (all map[string]time.Time, median time.Time) {
	all = map[string]time.Time{l.cfg.Name: l.cfg.Clock.UTC()}
	for name, r := range l.peers.clocks.walls {
		all[name] = r.now()
	}
	return all, slices.SortedFunc(maps.Values(all), time.Time.Compare)[(len(all)-1)/2]
}

// wall is the time that the wall clocks give, and how far it may be out with no step. The caller holds the lock.
func (l *Ledger) wall() (now time.Time, jitter time.Duration) {
	all, median := l.wallClocks()
	own, jitter := all[l.cfg.Name], 2*l.cfg.patience()
	if own.Sub(median).Abs() < jitter {
		return own, jitter
	}
	return median, jitter
}

// Now is the site's UTC.
func (l *Ledger) Now() time.Time {
	c := &l.peers.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	return l.now()
}

// now is Now for a caller that holds the lock.
func (l *Ledger) now() time.Time {
	c := &l.peers.clocks
	wall, jitter := l.wall()
	if !c.site.IsSet() {
		return wall
	}
	return c.site.Now(time.Since(c.started), wall, jitter)
}

// keptTime is Now and what it rests on, or zero if this member has only the wall clocks.
func (l *Ledger) keptTime() (time.Time, command.Guess) {
	c := &l.peers.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.site.IsSet() {
		return time.Time{}, command.Guess{}
	}
	return l.now(), c.site.Guess
}

// withClock calls use with the record and the clocks locked.
func (l *Ledger) withClock(use func(c *clocks, wall time.Time, state *command.State)) {
	l.View(func(state *command.State) {
		c := &l.peers.clocks
		c.mu.Lock()
		defer c.mu.Unlock()
		wall, _ := l.wall()
		use(c, wall, state)
	})
}

// guessTime gives a new leader the time of the wall clocks, if it has no other.
func (l *Ledger) guessTime() {
	l.withClock(func(c *clocks, wall time.Time, state *command.State) {
		if !c.site.IsSet() {
			c.site.Assume(time.Since(c.started), wall, state)
		}
	})
}

// ReviewTime corrects the site's time if it was guessed and the witnesses or another member know better.
// It also follows a lasting step of the wall clocks, when that does no harm. The leader calls it.
func (l *Ledger) ReviewTime(witnesses ...command.Witness) {
	var step time.Duration
	l.withClock(func(c *clocks, wall time.Time, state *command.State) {
		if since := time.Since(c.elderAt); !c.elderAt.IsZero() {
			witnesses = append(witnesses, command.Witness{Now: c.elder.Now.Add(since), Kept: c.elder.Kept + since})
		}
		step = c.site.Reconsider(time.Since(c.started), wall, witnesses, state)
		c.site.FollowStep(time.Since(c.started), wall, state)
	})
	if step != 0 {
		l.cfg.Log.Warn("the controllers' clocks were wrong when they started, so the site's time is corrected", "step_s", step.Seconds())
	}
}

// EndedEarly names the commands that a wrong guess of the time has ended. The leader's next entry resumes them.
func (l *Ledger) EndedEarly() (ids []string) {
	if now, guess := l.keptTime(); guess.Corrected {
		l.View(func(state *command.State) { ids = state.EndedEarly(now) })
	}
	return ids
}

// WrongClock names a member whose wall clock is not followed, or returns nil.
func (l *Ledger) WrongClock() error {
	const tolerance = 2 * time.Second
	now := l.Now()
	l.peers.clocks.mu.Lock()
	defer l.peers.clocks.mu.Unlock()
	all, _ := l.wallClocks()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if off := all[name].Sub(now); off.Abs() > tolerance {
			return fmt.Errorf("the clock of %s is %+.0f s from the site's time, and is not followed", name, off.Seconds())
		}
	}
	return nil
}

func (l *Ledger) readClock(ctx context.Context, name string) {
	const period = time.Second
	for pause(ctx, period) {
		_, _ = l.peers.ask(ctx, name, kindPosition) // The last reading stands.
	}
}
