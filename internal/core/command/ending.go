package command

import (
	"cmp"
	"strings"
	"time"
)

// A call's early end is a fact about the call, and not about any site's part, which may have ended sooner or later. Each
// withdrawal carries that fact, and each site merges it into what it knew. So all come to give the call the same end.
//
// Invariants: a release stands, whatever comes after it. A call is not replaced by one that was cancelled before its start.

// Ending is what a site knows of the early end of a call for an area. Its JSON form is a stored format.
type Ending struct {
	// ReleasedAt is the earliest release at any site, and ReleasedBy the credential or the site from which this one heard of it.
	ReleasedAt time.Time `json:"released_at,omitzero"`
	ReleasedBy string    `json:"released_by,omitempty"`
	// ReplacedAt is when the giver's call with the id Replacement took over.
	ReplacedAt  time.Time `json:"replaced_at,omitzero"`
	Replacement string    `json:"replacement,omitempty"`
	// Unstarted is set if the call had yet to start at a site that ended it.
	Unstarted bool `json:"unstarted,omitempty"`
}

// At is zero unless the call has ended early.
func (n Ending) At() time.Time {
	if sooner(n.ReplacedAt, n.ReleasedAt) {
		return n.ReplacedAt
	}
	return n.ReleasedAt
}

// sooner takes the zero time for never.
func sooner(a, b time.Time) bool { return !a.IsZero() && (b.IsZero() || a.Before(b)) }

func (n Ending) merged(other Ending) Ending {
	if sooner(other.ReleasedAt, n.ReleasedAt) {
		n.ReleasedAt, n.ReleasedBy = other.ReleasedAt, other.ReleasedBy
	}
	if sooner(other.ReplacedAt, n.ReplacedAt) {
		n.ReplacedAt, n.Replacement = other.ReplacedAt, other.Replacement
	}
	n.Unstarted = n.Unstarted || other.Unstarted
	return n
}

// HeardFrom is the ending by the clock of a site that hears of it now, from one whose clock read sentAt. If the two differ,
// either may be wrong. It then takes the later reading, which leaves nothing out of a report, but never one in the future.
func (n Ending) HeardFrom(site string, sentAt, now time.Time) Ending {
	const skew = SkewS * time.Second
	for _, at := range []*time.Time{&n.ReleasedAt, &n.ReplacedAt} {
		if behind := now.Sub(sentAt); !at.IsZero() && behind > skew {
			*at = at.Add(behind)
		}
		if at.Sub(now) > skew {
			*at = now
		}
	}
	if n.ReleasedBy = ""; !n.ReleasedAt.IsZero() {
		n.ReleasedBy = bySite(site)
	}
	return n
}

// ending is what a withdrawal or a release says. An operator names no time, nor does an entry that 0.6.0 wrote.
func (e Entry) ending() Ending {
	switch {
	case !e.CallEnd.At().IsZero():
		return e.CallEnd
	case e.ReplacedBy != "":
		return Ending{ReplacedAt: e.At, Replacement: e.ReplacedBy}
	}
	return Ending{ReleasedAt: e.At, ReleasedBy: e.By}
}

// Ending is what a call, a copy or a part shows of the call's early end.
func (c Command) Ending() Ending {
	own := Ending{ReleasedAt: c.End, ReleasedBy: c.EndedBy}
	if c.Outcome == Replaced {
		own = Ending{ReplacedAt: c.End, Replacement: cmp.Or(c.Origin.ReplacedBy, c.EndedBy)}
	}
	own.Unstarted = c.Divided() && !c.Started()
	switch {
	case c.EndedBy == "" && !c.Origin.Withdrawn, c.IsPart() && !c.Origin.Withdrawn, c.Yielded():
	case c.Origin.Giver == "" && c.Outcome == Replaced:
		return c.CallEnd.merged(own)
	case c.IsPart() && c.endedByOwnSite(): // Its end says nothing of the call's.
	case c.CallEnd.At().IsZero(): // It ended before format 7.
		return own
	}
	return c.CallEnd
}

// endedByOwnSite reports whether a part was ended by its site's operator or by a command of that site's own.
func (c Command) endedByOwnSite() bool {
	revision, call, _ := strings.Cut(c.EndedBy, ":")
	byNextPart := strings.HasPrefix(revision, "area") && strings.HasPrefix(call, c.Origin.Giver+":")
	return c.EndedBy != "" && !byNextPart && !strings.HasPrefix(c.EndedBy, bySite(""))
}

// Ended returns the call with an ending merged in.
func (c Command) Ended(told Ending) Command {
	c.CallEnd = c.Ending().merged(told)
	at := c.CallEnd.At()
	if at.IsZero() {
		return c
	}
	c.Outcome, c.StartedAt, c.End, c.EndedBy = Released, c.Start, at, cmp.Or(c.CallEnd.ReleasedBy, "unknown")
	switch {
	case !at.Before(c.plannedEnd()):
		c.Outcome, c.End = Completed, c.plannedEnd()
		return c
	case at.Before(c.Start) && c.Start.After(c.RecordedAt):
		c.Outcome, c.StartedAt = Cancelled, time.Time{}
	case at.Before(c.Start):
		c.End = c.Start
	}
	if at.Equal(c.CallEnd.ReplacedAt) {
		c.Outcome, c.EndedBy = Replaced, c.CallEnd.Replacement
	}
	return c
}

func (n Ending) unreplaced() Ending {
	n.ReplacedAt, n.Replacement = time.Time{}, ""
	return n
}

// voidedBy reports whether the replacement, which may be nil, never started. One that names a scheduled call ends that as
// it is given, and so for good.
func (n Ending) voidedBy(replacement *Command) bool {
	return replacement != nil && !n.Unstarted && replacement.Ending().Unstarted
}

// checkReplacement says why a call does not give way to next, which is its replacement or this site's part of that, or nil.
// A replacement waits until it is due by this site's clock too, since the sender's may be wrong.
func (n Ending) checkReplacement(c, next *Command, now time.Time) error {
	switch {
	case next == nil || !n.ReleasedAt.IsZero() || n.Unstarted:
	case n.voidedBy(next):
		return conflict("its replacement, %s, was cancelled before its start", n.Replacement)
	case next.pending() && next.Start.Sub(now) > SkewS*time.Second && c != nil && c.Open():
		return conflict("its replacement starts at %s, which is still to come by this site's clock", next.Start.Format(time.RFC3339))
	}
	return nil
}

// CheckEnding says why this site does not take another's word that one of its own calls has ended.
func (s *State) CheckEnding(call Command, told Ending, now time.Time) error {
	return told.checkReplacement(&call, s.findAny(told.Replacement), now)
}

// endCall records a release of a call or of a copy, or another site's word of its end.
func (s *State) endCall(c *Command, e Entry) Result {
	told, wasOpen := e.ending(), c.Open()
	if e.CallEnd.At().IsZero() && c.pending() {
		told.Unstarted = true
		for other := range s.every() { // The calls that it was to replace go on only where its cancellation is known.
			if other.Origin.Giver == c.Origin.Giver && other.Area == c.Area && other.Open() && other.Start.Before(c.Start) && !c.owedAt(other.End) {
				c.OwedUntil = other.End
			}
		}
	}
	if told.voidedBy(s.findAny(told.Replacement)) && !told.ReleasedAt.IsZero() {
		told = told.unreplaced()
	}
	if !c.owedAt(e.At) {
		c.OwedUntil = e.At.Add(c.Real(c.ForS))
	}
	if !told.ReleasedAt.IsZero() && c.Outcome == Replaced {
		c.ReleasedBy = cmp.Or(c.ReleasedBy, e.By, "unknown")
	}
	if *c = c.Ended(told); told.Unstarted && c.Origin.Giver == "" {
		s.restoreCalls(c.ID, e.At)
	}
	return Result{Command: *c, Repeat: !wasOpen}
}

// restoreCalls takes back what a call replaced as it started here, now that it is known to have been cancelled before.
func (s *State) restoreCalls(cancelled string, now time.Time) {
	for c := range each(s.AreaCommands) {
		if c.Origin.Giver == "" && c.Outcome == Replaced && c.Started() && c.EndedBy == cancelled {
			c.CallEnd = c.CallEnd.unreplaced()
			c.Outcome, c.End, c.EndedBy = Active, c.plannedEnd(), ""
			c.changeParts(func(part *Part) { part.Withdrawn = false })
			*c = c.Ended(Ending{})
		}
	}
	advanceScoped(s.AreaCommands, now)
}

// noteEnding merges what a withdrawal says into a part, before that is ended, and into this site's copy of its call.
func (s *State) noteEnding(part *Command, told Ending) {
	if told.voidedBy(s.heldPart(part.Origin.Giver, told.Replacement)) {
		told = told.unreplaced()
	}
	if part.Open() {
		part.CallEnd = told
	} else {
		part.CallEnd = part.Ending().merged(told)
	}
	if call := s.copyOf(part.Origin.Giver, part.Origin.ID); call != nil {
		*call = call.Ended(told)
	}
	if told.Unstarted {
		s.restoreParts(part.Origin)
	}
}

// restoreParts is restoreCalls for this site's parts. They are then as if they had yielded, so their giver gives them again.
func (s *State) restoreParts(cancelled Origin) {
	for c := range each(s.Commands) {
		if end := &c.CallEnd; c.Origin.Giver == cancelled.Giver && end.Replacement == cancelled.ID && !end.Unstarted {
			if *end = end.unreplaced(); end.ReleasedAt.IsZero() {
				c.Origin.Withdrawn, c.Origin.ReplacedBy = false, cancelled.ID
			}
		}
	}
}
