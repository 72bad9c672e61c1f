package command

import "time"

// DoubtStepFor is how long a step of the wall clocks must last before the site's time follows it.
const DoubtStepFor = 15 * time.Minute

// Clock is the site's time, by which commands start and end. It follows the wall clock while that
// runs smoothly, and goes on by the monotonic clock when it steps. The zero value is not set.
// Each method takes steady, a reading of the monotonic clock.
type Clock struct {
	// origin is the site's time when steady was 0.
	origin    time.Time
	doubting  bool
	steppedAt time.Duration
}

// IsSet reports whether the clock has been given a time.
func (c *Clock) IsSet() bool { return !c.origin.IsZero() }

// Set takes a time on trust.
func (c *Clock) Set(steady time.Duration, now time.Time) { c.origin = now.Round(0).Add(-steady) }

// Now is the site's time. A wall clock within jitter of it has not stepped.
func (c *Clock) Now(steady time.Duration, wall time.Time, jitter time.Duration) time.Time {
	if now := c.origin.Add(steady); c.IsSet() && now.Sub(wall).Abs() > jitter {
		if !c.doubting {
			c.doubting, c.steppedAt = true, steady
		}
		return now
	}
	c.Set(steady, wall)
	c.doubting = false
	return wall
}

// FollowStep follows a step of the wall clock at once if the step corrects a Guess. It follows any other step after
// DoubtStepFor, unless that would skip or repeat part of a command's baseline window, hold or release. It returns the
// step, or 0.
func (c *Clock) FollowStep(steady time.Duration, wall time.Time, s *State) (step time.Duration, corrects bool) {
	now := c.origin.Add(steady)
	if !c.doubting {
		return 0, false
	}
	corrects = s.correctedBy(now, wall)
	if !corrects && (steady-c.steppedAt < DoubtStepFor || s.anyCommandBetween(now, wall)) {
		return 0, false
	}
	c.Set(steady, wall)
	c.doubting = false
	return wall.Sub(now), corrects
}

func (s *State) anyCommandBetween(early, late time.Time) bool {
	if late.Before(early) {
		early, late = late, early
	}
	for c := range s.every() {
		if from, to := c.Observed(); (c.Open() || c.Started()) && from.Before(late) && to.After(early) {
			return true
		}
	}
	return false
}
