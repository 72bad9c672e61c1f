package command

import (
	"slices"
	"time"
)

// When no controller has kept the site's time, a new leader has only the wall clocks, and a step of those
// looks like an outage. So their time is a guess. Plans go by it, but better evidence may still correct it,
// and a command that it had ended then runs again.

const (
	// guessFor is how long a guess waits for a witness.
	guessFor = 24 * time.Hour
	// witnessDrift allows for a witness's clock in a long outage.
	witnessDrift = 5 * time.Second
)

// Guess says how far the site's time rests on wall clocks alone. Its JSON form is a stored format.
type Guess struct {
	// At is the site's time when it was guessed, or zero once that is settled.
	At time.Time `json:"at,omitzero"`
	// After is the latest time that the record then showed, if any.
	After time.Time `json:"after,omitzero"`
	// Corrected is set once the guess has proved wrong.
	Corrected bool `json:"corrected,omitempty"`
}

// Witness is the site's time by a node that has counted it on its own for Kept.
type Witness struct {
	Now  time.Time
	Kept time.Duration
}

// Witness is what a controller that has this guess can tell another.
func (g Guess) Witness(now time.Time) Witness {
	if g.At.IsZero() {
		return Witness{now, 2 * guessFor}
	}
	return Witness{now, now.Sub(g.At) - time.Second} // so that two copies of one guess do not confirm each other
}

// Predates reports whether a witness has kept the time since before a guess that is not settled.
func (w Witness) Predates(g Guess, now time.Time) bool {
	return !g.At.IsZero() && w.Kept > now.Sub(g.At)
}

// Assume sets the clock by the wall clocks, as a guess.
func (c *Clock) Assume(steady time.Duration, wall time.Time, s *State) {
	c.Set(steady, wall)
	c.Guess = Guess{At: wall, After: s.latest()}
}

// Reconsider settles a guess by the median of the witnesses that predate it. With none, it follows wall clocks that
// have been put right since their hosts booted. It returns how far it moved the site's time.
func (c *Clock) Reconsider(steady time.Duration, wall time.Time, witnesses []Witness, s *State) (step time.Duration) {
	guess, now := &c.Guess, c.At(steady)
	if guess.At.IsZero() {
		return 0
	}
	age := now.Sub(guess.At)
	// A command that has started by the guess must also end by it.
	if age > guessFor || slices.ContainsFunc(s.Commands, func(other Command) bool {
		return !other.StartedAt.Before(guess.At) && !other.StartedAt.After(now)
	}) {
		guess.At = time.Time{}
		return 0
	}
	var times []time.Time
	for _, w := range witnesses {
		if w.Predates(*guess, now) {
			times = append(times, w.Now)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	earliest, better := guess.After.Add(age-witnessDrift), now
	switch {
	case len(times) > 0:
		better, guess.At = times[(len(times)-1)/2], time.Time{}
	case guess.After.IsZero():
	case now.Before(earliest), wall.Before(now) && age < DoubtStepFor: // Otherwise a step ahead could skip a cut.
		better = wall
	}
	if better.Before(earliest) || better.Sub(now).Abs() <= witnessDrift {
		return 0
	}
	c.Set(steady, better)
	guess.Corrected = true
	if !guess.At.IsZero() {
		guess.At = better.Add(-age)
	}
	return better.Sub(now)
}

// latest is the last time that the record shows to have come, or zero.
func (s *State) latest() time.Time {
	times := []time.Time{{}}
	for i := range s.Commands {
		times = append(times, s.Commands[i].RecordedAt, s.Commands[i].StartedAt)
	}
	if periods := s.Record.Periods; len(periods) > 0 {
		times = append(times, time.UnixMilli(periods[len(periods)-1].ToMS))
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// EndedEarly names the commands that have run to an end which has yet to come.
func (s *State) EndedEarly(now time.Time) (ids []string) {
	for i := range s.Commands {
		if c := &s.Commands[i]; c.Outcome == Completed && c.End.Sub(now) > SkewS*time.Second {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

// resume puts a command that had ended early in force again, with its own baseline.
func (s *State) resume(id string) {
	c := s.find(id)
	if c == nil || c.Outcome != Completed {
		return
	}
	c.Outcome, c.EndCutKW, c.RiseKW = Active, nil, 0
	if !slices.Contains(s.Running, id) {
		s.Running = append(s.Running, id)
		slices.SortStableFunc(s.Running, func(a, b string) int { return s.find(a).StartedAt.Compare(s.find(b).StartedAt) })
	}
}
