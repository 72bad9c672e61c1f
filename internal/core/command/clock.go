package command

import (
	"slices"
	"time"
)

// DoubtStepFor is how long a step of the wall clocks must last before the site's time follows it.
const DoubtStepFor = 15 * time.Minute

// Clock is the site's time, by which commands start and end. It follows the wall clock while that
// runs smoothly, and goes on by the monotonic clock when it steps. The zero value is not set.
// Each method takes steady, a reading of the monotonic clock.
type Clock struct {
	// origin is the site's time when steady was 0.
	origin time.Time
	// guessed is set while the time rests on nothing but a first reading of the wall clock.
	guessed   bool
	doubting  bool
	steppedAt time.Duration
}

// IsSet reports whether the clock has been given a time.
func (c *Clock) IsSet() bool { return !c.origin.IsZero() }

// Set takes a time on trust.
func (c *Clock) Set(steady time.Duration, now time.Time) {
	c.origin, c.guessed = now.Round(0).Add(-steady), false
}

// Confirm notes that others have kept the same time.
func (c *Clock) Confirm() { c.guessed = false }

// Now is the site's time. A wall clock within jitter of it has not stepped.
func (c *Clock) Now(steady time.Duration, wall time.Time, jitter time.Duration) time.Time {
	if now := c.origin.Add(steady); c.IsSet() && now.Sub(wall).Abs() > jitter {
		if !c.doubting {
			c.doubting, c.steppedAt = true, steady
		}
		return now
	}
	guessed := c.guessed || !c.IsSet()
	c.Set(steady, wall)
	c.guessed, c.doubting = guessed, false
	return wall
}

// FollowStep takes a lasting step for a correction, unless that would skip or repeat
// any part of a command: its baseline window, its hold or its release. If the record shows a guessed time
// to be behind, as after a boot with no clock, only a command that has started by that time holds the step back.
// Any other time outranks the record, which a wrong clock may have stamped.
func (c *Clock) FollowStep(steady time.Duration, wall time.Time, s *State) {
	if !c.doubting {
		return
	}
	early, late := c.origin.Add(steady), wall
	behind := c.guessed && s.happenedBetween(early.Add(SkewS*time.Second), late)
	if !behind && steady-c.steppedAt < DoubtStepFor {
		return
	}
	if late.Before(early) {
		early, late = late, early
	}
	if !slices.ContainsFunc(s.Commands, func(other Command) bool {
		from, to := other.Observed()
		return (other.Open() || other.Started()) && from.Before(late) && to.After(early) && (!behind || !other.Start.After(early))
	}) {
		c.Set(steady, wall)
		c.doubting = false
	}
}

// happenedBetween reports whether a command was recorded or started after one time and before another.
func (s *State) happenedBetween(from, to time.Time) bool {
	between := func(at time.Time) bool { return at.After(from) && at.Before(to) }
	return slices.ContainsFunc(s.Commands, func(c Command) bool { return between(c.RecordedAt) || between(c.StartedAt) })
}
