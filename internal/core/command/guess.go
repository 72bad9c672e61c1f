package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// After every controller's host has rebooted, the site's time rests on their wall clocks alone, and a wrong clock looks like
// a long outage. The leader records that its time is a guess. What operators do under a guess stands, but what the time
// alone does is not final: once the time is corrected, each command's state follows from its record and the new time.

// GuessFor is how long a guess that nothing has confirmed stays open to correction.
const GuessFor = 24 * time.Hour

// Guess records that a leader took the site's time from wall clocks alone. It is replaced, never changed. Its JSON form is a stored format.
type Guess struct {
	// Term is that leader's term. Floor is the latest time that the record already held, so the true time was no earlier.
	Term  uint64    `json:"term"`
	Floor time.Time `json:"floor"`

	// The rest is filled in by Apply. At is when the guess was made, by the time as corrected so far.
	Epoch uint64    `json:"epoch,omitempty"`
	At    time.Time `json:"at,omitzero"`
	// Scheduled and Active name the commands in those states when the guess was made. Given names those recorded since.
	Scheduled []string `json:"scheduled,omitempty"`
	Active    []string `json:"active,omitempty"`
	Given     []string `json:"given,omitempty"`
	// FirstFrame is the first of State.FramesMS in which rows were stored under this guess.
	FirstFrame int        `json:"first_frame,omitempty"`
	Correction Correction `json:"correction,omitzero"`
	// Doubts has the commands that this guess, or an earlier one, may have robbed of time.
	Doubts []Doubt `json:"doubts,omitempty"`
	// SetBack has, by id, how far restartGiven has moved commands back.
	SetBack map[string]time.Duration `json:"set_back_ns,omitempty"`
	// Latest is the time of the last entry since. It is before the record's Floor if a wrong guess has left later times there.
	Latest time.Time `json:"latest,omitzero"`
}

// Correction is the sum of the corrections to a guess. Every entry under a guess carries the Correction by which it was
// timed, so the order in which entries are recorded does not matter. Its JSON form is a stored format.
type Correction struct {
	// Count rises with each change of Shift or Settled.
	Count int           `json:"count,omitempty"`
	Shift time.Duration `json:"shift_ns,omitempty"`
	// Settled ends the guess, as when nodes that kept the time have been heard.
	Settled bool `json:"settled,omitempty"`
}

// With returns the correction after one more step of the site's time.
func (c Correction) With(step time.Duration, settled bool) Correction {
	return Correction{Count: c.Count + 1, Shift: c.Shift + step, Settled: settled}
}

// Open reports whether nothing has yet confirmed the guess, so that nodes or clocks may correct it. g may be nil.
func (g *Guess) Open(now time.Time) bool {
	return g != nil && !g.Correction.Settled && (g.refuted(0) || now.Sub(g.At) < GuessFor)
}

// refuted reports whether the guess, moved by a step, lies before something that had already happened.
func (g *Guess) refuted(step time.Duration) bool {
	return g.Floor.Sub(g.At.Add(step)) > SkewS*time.Second
}

// Precedes reports whether a plan was made before the guess. A node that has counted time from such a plan knows the true
// time.
func (g *Guess) Precedes(made plan.Version) bool {
	return made.Compare(plan.Version{Epoch: g.Epoch, Term: g.Term}) < 0
}

// Floor is the latest time in the record, or zero if it has no command.
func (s *State) Floor() time.Time { return s.latest(func(c *Command) bool { return !c.Open() }) }

// latest is the last time in the record, with the ends of only some commands.
func (s *State) latest(countsEnd func(*Command) bool) (latest time.Time) {
	note := func(at time.Time) {
		if at.After(latest) {
			latest = at
		}
	}
	for c := range s.every() {
		if c.Divided() && c.Origin.Giver != "" {
			continue // The times of a copy are by its giver's clock, and no correction moves them.
		}
		note(c.RecordedAt)
		note(c.StartedAt)
		if countsEnd(c) {
			note(c.End)
		}
	}
	if last := len(s.Record.Samples) - 1; last >= 0 {
		sample := s.Record.Samples[last]
		note(time.UnixMilli(sample.AtMS + s.FramesMS.shift(sample.Frame)).UTC())
	}
	return latest
}

// correctedBy reports whether a step of the wall clocks should be taken at once as the correction of a guess. The new
// time must not be before the record's Floor. Then either the guess was before the Floor, or the step goes back and
// returns to a command some time that the supposed outage took from it. Any other step may as well be a new error, and
// could end a cut early.
func (s *State) correctedBy(now, wall time.Time) bool {
	g := s.Guess
	if s.revivedBy(now, wall) {
		return true
	}
	if !g.Open(now) || g.refuted(wall.Sub(now)) {
		return false
	}
	return g.refuted(0) || wall.Before(now) && slices.ContainsFunc(slices.Concat(g.Scheduled, g.Active), func(id string) bool {
		c := s.findAny(id)
		return c != nil && c.Start.Before(g.At) && c.plannedEnd().After(wall)
	})
}

func (s *State) noteGuess(e Entry) {
	g := *e.Guess
	g.Epoch, g.At, g.FirstFrame = s.Epoch, e.At, len(s.FramesMS)
	if e.since(7) {
		g.Doubts, g.Latest = s.doubt(g, e), e.At
		g.SetBack = s.restartGiven(e.At)
	}
	for c := range s.everyFor(e) {
		switch c.Outcome {
		case Scheduled:
			g.Scheduled = append(g.Scheduled, c.ID)
		case Active:
			g.Active = append(g.Active, c.ID)
		}
	}
	s.Guess, s.FramesMS = &g, append(slices.Clip(s.FramesMS), 0)
}

// noteGiven is called for each command that is recorded.
func (s *State) noteGiven(id string, at time.Time) {
	if s.Guess.Correctable(at) {
		g := *s.Guess
		g.Given = append(slices.Clip(g.Given[max(len(g.Given)-MaxCommands, 0):]), id)
		s.Guess = &g
	}
}

// reconcile brings the state and an entry to the same correction, whichever of them is behind.
func (s *State) reconcile(e *Entry) {
	if s.Guess == nil || e.Correction == nil {
		return
	}
	g := *s.Guess
	step := e.Correction.Shift - g.Correction.Shift
	if e.Correction.Count <= g.Correction.Count {
		if e.At = e.At.Add(-step); step != 0 {
			e.Started, e.Observed = nil, e.Observed.none() // The leader finds them again.
		}
		return
	}
	g.At, g.Correction = g.At.Add(step), *e.Correction
	if step < 0 && g.Doubts != nil && g.refuted(0) { // The Floor was itself recorded under a wrong guess.
		g.Floor = g.At
	}
	if s.Guess = &g; step != 0 {
		s.FramesMS = s.FramesMS.moved(g.FirstFrame, step)
		g.SetBack = s.setForward(step)
		s.redate(step, *e)
	}
}

// redate shifts everything that happened under the guess by a step, and undoes each start and end that then lies in the
// future.
func (s *State) redate(step time.Duration, e Entry) {
	g := s.Guess
	var touched []*Command
	unstarted := map[string]bool{}
	for c := range s.everyFor(e) {
		given, wasActive := slices.Contains(g.Given, c.ID), slices.Contains(g.Active, c.ID)
		underGuess := given || wasActive || slices.Contains(g.Scheduled, c.ID)
		doubted := slices.IndexFunc(g.Doubts, func(d Doubt) bool { return d.ID == c.ID })
		if !underGuess && doubted < 0 {
			continue
		}
		if touched = append(touched, c); underGuess {
			c.move(step, given, !wasActive)
		}
		if (!wasActive || doubted >= 0 && g.Doubts[doubted].Scheduled) && c.unstart(e.At) {
			unstarted[c.ID] = true
		}
	}
	s.takeBack(touched, unstarted, e)
}

// takeBack undoes each end of some commands that lies in the future, or that came from a start which has been undone.
func (s *State) takeBack(touched []*Command, unstarted map[string]bool, e Entry) {
	s.Running = slices.DeleteFunc(s.Running, func(id string) bool { return unstarted[id] })
	for _, c := range touched {
		if c.Outcome == Replaced && c.Started() && unstarted[c.EndedBy] {
			c.unreplace(e)
		}
		if c.Outcome == Completed && c.End.After(e.At) {
			s.resume(c, e)
		}
	}
}

// unreplace takes back a replacement that came too early. The command is then Completed, until resume sees to it.
func (c *Command) unreplace(e Entry) {
	c.Outcome, c.End, c.EndedBy = Completed, c.plannedEnd(), c.ReleasedBy
	c.CallEnd = c.CallEnd.unreplaced()
	if c.ReleasedBy == "" && e.since(7) {
		c.Origin.Withdrawn, c.Origin.ReplacedBy, c.CallEnd = false, "", Ending{}
		c.changeParts(func(part *Part) { part.Withdrawn = false })
	}
}

// move shifts the times that were recorded for a command under the guess. A time that an operator named stays.
func (c *Command) move(step time.Duration, given, startedSince bool) {
	if given {
		c.RecordedAt = c.RecordedAt.Add(step)
		if c.Start = c.RecordedAt; c.StartAt.After(c.Start) && !c.Origin.begun(c.StartAt) {
			c.Start = c.StartAt
		}
		if c.Divided() && c.StartAt.IsZero() { // The sites were given the wrong end.
			c.Redivisions++
			c.changeParts(func(part *Part) { part.Revision, part.Durable = part.Revision+1, false })
		}
	}
	if startedSince && c.Started() {
		c.StartedAt = c.StartedAt.Add(step)
	}
	if released := &c.CallEnd.ReleasedAt; !released.IsZero() && released.Add(step).After(c.RecordedAt) { // Or else a true clock timed it.
		*released = released.Add(step)
	}
	endedEarly := c.Outcome == Released || c.Outcome == Cancelled || c.Outcome == Replaced
	if c.End = c.End.Add(step); !endedEarly || c.End.After(c.plannedEnd()) {
		c.End = c.plannedEnd()
	}
}

// unstart undoes a start that was far too early, and reports whether it did. The command is then Missed, until reopen
// schedules it again. A cut whose start is near stays in force as if it had begun ahead, since its baseline could not be
// measured again so soon.
func (c *Command) unstart(now time.Time) bool {
	if c.Outcome != Active && c.Outcome != Completed || c.StartAt.IsZero() || !c.Start.After(now) {
		return false
	}
	if !c.scoped() && -c.SinceStartS(now) <= plan.NoticeS {
		c.Ahead = true
		return false
	}
	c.Outcome, c.StartedAt, c.Baseline, c.Ahead = Missed, time.Time{}, Frozen{}, false
	c.FromKW, c.EndCutKW, c.RiseKW = 0, nil, 0
	return true
}

// plannedEnd is when the command ends if nobody ends it.
func (c *Command) plannedEnd() time.Time {
	if c.StartAt.IsZero() {
		return c.Start.Add(c.Real(c.ForS))
	}
	return c.StartAt.Add(c.Real(c.ForS))
}

// resume puts a command that seemed completed back in force, unless an operator has released it meanwhile.
func (s *State) resume(c *Command, e Entry) {
	if c.EndedBy != "" {
		c.Outcome, c.End, c.Ahead = Released, e.At, false
		c.EndCutKW, c.RiseKW = new(0.0), 0 // Its cut has gone, and no release brings it back.
		s.count(e)
		return
	}
	if c.Outcome, c.EndCutKW, c.RiseKW = Active, nil, 0; c.scoped() {
		return
	}
	s.Running = slices.DeleteFunc(s.Running, func(id string) bool { return id == c.ID })
	at := slices.IndexFunc(s.running(), func(other *Command) bool { return other.StartedAt.After(c.StartedAt) })
	if at < 0 {
		at = len(s.Running)
	}
	s.Running = slices.Insert(s.Running, at, c.ID)
}

// reopen schedules again each Missed command whose end is still to come. If an operator released it meanwhile, it is
// cancelled.
func (s *State) reopen(e Entry) {
	for c := range s.everyFor(e) {
		switch {
		case !c.missedEarly(e.At):
		case c.EndedBy == "":
			c.Outcome = Scheduled
		default:
			c.Outcome, c.End = Cancelled, e.At
			s.count(e)
		}
	}
}

func (c *Command) missedEarly(now time.Time) bool {
	return c.Outcome == Missed && c.End.Sub(now) > SkewS*time.Second
}

// noteLateRelease records who released a command that the time alone has ended, since that may be taken back.
func (s *State) noteLateRelease(c *Command, e Entry) {
	if c.EndedBy == "" && (c.Outcome == Missed || c.Outcome == Completed && s.Guess.Correctable(e.At)) {
		c.EndedBy = cmp.Or(e.By, "unknown")
	}
	if c.Outcome == Replaced && s.Guess.Correctable(e.At) && !e.ending().ReleasedAt.IsZero() && e.since(7) {
		c.ReleasedBy = cmp.Or(c.ReleasedBy, e.By, "unknown")
	}
}
