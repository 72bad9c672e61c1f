package command

import (
	"slices"
	"time"
)

// A second reboot brings a new Guess, whose Floor may have been recorded under the first. Nodes may confirm it only because
// they count on from the first. So what a supposed outage took from a command stays in doubt through all of that, for as
// long as the command could still be running if no outage had taken any time.

// Doubt is a command that a guess may have robbed of time. Its JSON form is a stored format.
type Doubt struct {
	ID string `json:"id"`
	// Earliest is the earliest that the true time can have been when the present guess was made. End is the command's planned end.
	Earliest time.Time `json:"earliest"`
	End      time.Time `json:"end"`
	// Scheduled is set if its start is in doubt too.
	Scheduled bool `json:"scheduled,omitempty"`
	// Carried is set if it comes from an earlier guess. Nodes that confirm the present one then say nothing about it.
	Carried bool `json:"carried,omitempty"`
}

// allows reports whether a time could be the true one, so long after the guess, and is before the command's end.
func (d Doubt) allows(at time.Time, sinceGuess time.Duration) bool {
	return d.Earliest.Add(sinceGuess).Sub(at) <= SkewS*time.Second && at.Before(d.End)
}

// doubtsAt returns the doubts about commands that could still be running. g may be nil.
func (g *Guess) doubtsAt(now time.Time) (doubts []Doubt) {
	if g == nil {
		return nil
	}
	for _, d := range g.Doubts {
		if d.Earliest.Add(now.Sub(g.At)).Before(d.End) && (d.Carried || !g.Correction.Settled) {
			doubts = append(doubts, d)
		}
	}
	return doubts
}

// Correctable reports whether what happens now may yet be dated again. g may be nil.
func (g *Guess) Correctable(now time.Time) bool { return g.Open(now) || g.doubtsAt(now) != nil }

// revivedBy reports whether a step back of the wall clocks would return time to a command in doubt. A step of under a minute
// is left to the other rules, since clocks that have drifted for days are put right by that much.
func (s *State) revivedBy(now, wall time.Time) bool {
	return now.Sub(wall) > time.Minute &&
		slices.ContainsFunc(s.Guess.doubtsAt(now), func(d Doubt) bool { return d.allows(wall, now.Sub(s.Guess.At)) })
}

// doubt returns a new guess's Doubts. If its time is before an end that an earlier guess brought about, it takes that end back.
func (s *State) doubt(g Guess, e Entry) (doubts []Doubt) {
	if last := s.Guess; last != nil && !last.Latest.IsZero() && last.Latest.Before(g.Floor) {
		g.Floor = last.Latest
	}
	var ended []*Command
	unstarted := map[string]bool{}
	for _, d := range s.earlierDoubts(g) {
		doubts = append(doubts, d)
		if c := s.findAny(d.ID); c != nil && !c.Open() && d.allows(g.At, 0) {
			ended, unstarted[c.ID] = append(ended, c), d.Scheduled && c.unstart(g.At)
		}
	}
	s.takeBack(ended, unstarted, e)
	s.reopen(e)
	for c := range s.every() {
		known := slices.ContainsFunc(doubts, func(d Doubt) bool { return d.ID == c.ID })
		if c.Open() && c.Start.Before(g.At) && g.Floor.Before(g.At) && !known {
			doubts = append(doubts, Doubt{ID: c.ID, Earliest: g.Floor, End: c.End, Scheduled: c.pending()})
		}
	}
	return doubts
}

// earlierDoubts carries the last guess's doubts forward to a new one, by the time that is known to have passed between the two.
func (s *State) earlierDoubts(g Guess) []Doubt {
	if s.Guess == nil {
		return nil
	}
	passed := max(g.Floor.Sub(s.Guess.At), 0)
	doubts := s.Guess.doubtsAt(s.Guess.At.Add(passed))
	for i := range doubts {
		doubts[i].Earliest, doubts[i].Carried = doubts[i].Earliest.Add(passed), true
	}
	return doubts
}

// restartGiven moves to a new guess's time each command in force that was given for now under the last guess, and whose
// start is now still to come. Either guess may be the wrong one, and both ways the command then holds for its whole length.
// It returns the new guess's SetBack.
func (s *State) restartGiven(now time.Time) (setBack map[string]time.Duration) {
	last := s.Guess
	if last == nil {
		return nil
	}
	setBack = map[string]time.Duration{}
	for c := range s.every() {
		if c.Outcome != Active {
			continue
		}
		by, early := last.SetBack[c.ID], c.Start.Sub(now)
		if early > time.Minute && c.StartAt.IsZero() && c.Origin.Giver == "" && slices.Contains(last.Given, c.ID) && last.Correctable(last.Latest) {
			c.move(-early, true, true)
			by += early
		} else if by > 0 && !now.Before(c.Start.Add(by)) { // This boot may have put the clocks right.
			c.move(by, true, true)
			by = 0
		}
		if by > 0 {
			setBack[c.ID] = by
		}
	}
	return nilIfEmpty(setBack)
}

// setForward undoes restartGiven as far as a correction allows, and returns what is left of the guess's SetBack.
func (s *State) setForward(step time.Duration) map[string]time.Duration {
	left := map[string]time.Duration{}
	for id, by := range s.Guess.SetBack {
		forward := min(max(step, 0), by)
		if c := s.findAny(id); c != nil && forward > 0 {
			end, callEnd := c.End, c.CallEnd // These are redate's to move.
			c.move(forward, true, true)
			c.End, c.CallEnd = end, callEnd
		}
		if by > forward {
			left[id] = by - forward
		}
	}
	return nilIfEmpty(left)
}

// nilIfEmpty keeps a state equal to one that was read from its snapshot.
func nilIfEmpty(m map[string]time.Duration) map[string]time.Duration {
	if len(m) == 0 {
		return nil
	}
	return m
}

func (s *State) noteLatest(e Entry) {
	if s.Guess != nil && e.since(7) {
		g := *s.Guess
		g.Latest, s.Guess = e.At, &g
	}
}
