package command

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// This file has what a site knows of calls for areas, whoever took them, and which command an operator's name means.
// Sites choose ids without asking each other, so the full name of a command is ID@SITE. No id has an @.

// CallID is the id that a command, or the call of which it is a part or a copy, has at the site that took it.
func (c Command) CallID() string { return cmp.Or(c.Origin.ID, c.ID) }

// FullName is the name of a command, or of a part's call, that means the same at every site. here is this site's name.
func (c Command) FullName(here string) string { return c.CallID() + "@" + cmp.Or(c.Origin.Giver, here) }

// Whole rebuilds an area's call from one site's part of it. Its Parts name only their sites, since only the giver knows
// the division.
func (c Command) Whole(now time.Time) Command {
	whole := Command{Request: c.Request, By: bySite(c.Origin.Giver), RecordedAt: c.RecordedAt, ClockScale: c.ClockScale, Origin: c.Origin}
	whole.Request = whole.sized(c.Origin.WholeKW)
	whole.ID, whole.Replaces, whole.BaselineOf, whole.Origin.Revision = c.Origin.ID, "", "", 0
	whole.Outcome, whole.Start, whole.End = Scheduled, c.StartAt, c.plannedEnd()
	for _, site := range c.Origin.Sites {
		whole.Parts = append(whole.Parts, Part{Site: site})
	}
	if c.Yielded() {
		now = c.End
	}
	if !c.Origin.RecordedAt.IsZero() {
		whole.RecordedAt = c.Origin.RecordedAt
	}
	if c.Origin.begun(c.StartAt) {
		whole.Outcome, whole.Start, whole.StartedAt = Active, whole.RecordedAt, whole.RecordedAt
	}
	calls := []Command{whole}
	if advanceScoped(calls, now); c.Yielded() {
		calls[0].finish(Replaced, Entry{At: c.End}, c.Origin.ReplacedBy)
	}
	calls[0].CallEnd = c.Ending()
	return calls[0].Ended(Ending{})
}

// HeldParts returns the highest revision of each part that this site has, in the order in which those arrived.
func (s *State) HeldParts() (parts []*Command) {
	seen := map[[2]string]bool{}
	for i := range slices.Backward(s.Commands) {
		c := &s.Commands[i]
		if call := [2]string{c.Origin.Giver, c.Origin.ID}; c.Origin.Giver != "" && !seen[call] {
			parts, seen[call] = append(parts, c), true
		}
	}
	slices.Reverse(parts)
	return parts
}

// OpenCalls returns the open calls that the site here took, and then those of other sites in which it has or had a part.
func (s *State) OpenCalls(here string, now time.Time) (calls []Command) {
	for c := range each(s.AreaCommands) {
		if c.Open() {
			calls = append(calls, *c)
		}
	}
	for _, part := range s.HeldParts() {
		if o := part.Origin; o.Giver != here && !o.Withdrawn && !part.Yielded() && now.Before(part.plannedEnd()) {
			calls = append(calls, part.Whole(now))
		}
	}
	return calls
}

// copyOf returns this site's copy of a call that another took, or nil. It has one once its operator has released that call.
func (s *State) copyOf(giver, id string) *Command {
	for c := range each(s.AreaCommands) {
		if c.Origin.Giver == giver && c.Origin.ID == id {
			return c
		}
	}
	return nil
}

// othersCalls returns the calls with a name that sites other than here took, if this one has parts of them. The latest is first.
func (s *State) othersCalls(name, here string, now time.Time) (calls []*Command) {
	id, giver, full := strings.Cut(name, "@")
	for _, part := range slices.Backward(s.HeldParts()) {
		if o := part.Origin; o.ID == id && o.Giver != here && (!full || o.Giver == giver) {
			calls = append(calls, cmp.Or(s.copyOf(o.Giver, id), new(part.Whole(now))))
		}
	}
	return calls
}

// OthersCall returns the call with a name that another site took, if this site has a part of it.
func (s *State) OthersCall(name string, now time.Time) (Command, bool) {
	if calls := s.othersCalls(name, "", now); calls != nil {
		return *liveliest(calls, now), true
	}
	return Command{}, false
}

// liveliest prefers an open command, and then a call of which a site may still hold a part, and then the first.
func liveliest(commands []*Command, now time.Time) *Command {
	at := slices.IndexFunc(commands, (*Command).Open)
	if at < 0 {
		at = slices.IndexFunc(commands, func(c *Command) bool { return c.mayBeHeld(now) })
	}
	return commands[max(at, 0)]
}

// OwnID is the id under which the site here would keep a command of its own with that name.
func OwnID(name, here string) string { return strings.TrimSuffix(name, "@"+here) }

// named returns the commands that a release may mean. The site's own is first.
func (s *State) named(e Entry) []*Command {
	own := s.findAny(*e.Release)
	if e.Site != "" {
		own = s.findAny(OwnID(*e.Release, e.Site))
	}
	switch {
	case own == nil && e.before(7):
		calls := s.othersCalls(*e.Release, "", e.At)
		return slices.DeleteFunc(calls[:min(len(calls), 1)], func(c *Command) bool { return c.ID != *e.Release })
	case own == nil, own.Divided() && own.Origin.Giver != "" && own.ID != *e.Release: // A copy is not the site's own.
		return s.othersCalls(*e.Release, "", e.At)
	case own.IsPart(): // Any revision stands for the highest.
		return []*Command{s.heldPart(own.Origin.Giver, own.Origin.ID)}
	case e.Site == "":
		return []*Command{own}
	}
	others := slices.DeleteFunc(s.othersCalls(*e.Release, e.Site, e.At), func(c *Command) bool { return c == own })
	return append([]*Command{own}, others...)
}

// SharedID refuses a release that could mean any of several commands, given by their full names.
func SharedID(names ...string) error {
	return conflict("%d commands have that id, so name one in full: %s", len(names), strings.Join(names, " or "))
}

// releasable returns the command that a release ends. A call that another site took is first copied into AreaCommands, so
// that this site owes its withdrawal to the others. That holds for one that has ended here too, since its giver may have
// been lost before it had told them all.
func (s *State) releasable(e Entry) (*Command, error) {
	named := s.named(e)
	if len(named) == 0 {
		return nil, notFound(*e.Release)
	}
	// A late or repeated release of a command that the site has under this id must never reach another site's call.
	own := s.findAny(*e.Release) != nil
	var meant []string
	for i, c := range named {
		if c.Open() || own && i == 0 {
			meant = append(meant, c.FullName(e.Site))
		}
	}
	if len(meant) > 1 {
		return nil, SharedID(meant...)
	}
	call := named[0]
	if !own {
		call = liveliest(named, e.At)
	}
	if err := s.checkAssumed(e); call.Open() && err != nil { // This comes first, since a copy changes the situation.
		return nil, err
	}
	giver := call.Origin.Giver
	if call.IsPart() || giver == "" || call == s.copyOf(giver, call.Origin.ID) {
		return call, nil
	}
	if !call.Open() && e.before(7) {
		return call, nil
	}
	if !slices.Contains(call.Origin.Sites, giver) && call.EndedBy != bySite(giver) {
		call.Parts = append(call.Parts, Part{Site: giver})
	}
	if s.findAny(call.ID) != nil || call.ID != *e.Release {
		call.ID = call.FullName(e.Site)
	}
	call.RecordedAt = e.At
	s.AreaCommands = append(s.AreaCommands, *call)
	return &s.AreaCommands[len(s.AreaCommands)-1], nil
}

// Withdrawals has, by PartID, the withdrawal of each call that this site knows to have ended early. None names a site yet.
func (s *State) Withdrawals(here string, now time.Time) map[string]Delivery {
	withdrawals, parts := map[string]Delivery{}, s.HeldParts()
	replacedBy := map[string]string{}
	for _, part := range parts {
		if o := part.Origin; o.Withdrawn {
			replacedBy[PartID(o.Giver, o.ID)] = s.replacementOf(part)
		}
	}
	for _, part := range parts {
		key := PartID(part.Origin.Giver, part.Origin.ID)
		last, ended := replacedBy[key]
		if !ended {
			continue
		}
		for range parts { // The ids come from another site, so they could make a ring.
			next, ended := replacedBy[PartID(part.Origin.Giver, last)]
			if !ended {
				break
			}
			last = next
		}
		if s.over(part.Origin.Giver, last, now) {
			last = ""
		}
		withdrawals[key] = new(part.Whole(now)).withdrawal(Part{}, last, now)
	}
	for c := range each(s.AreaCommands) {
		if c.EndedBy != "" {
			withdrawals[PartID(cmp.Or(c.Origin.Giver, here), c.CallID())] = c.withdrawal(Part{}, s.successor(c, now).ID, now)
		}
	}
	return withdrawals
}

// over reports whether no site needs its part of a call any more, so that nothing is to wait for it.
func (s *State) over(giver, id string, now time.Time) bool {
	part := s.heldPart(giver, id)
	return part == nil || part.Origin.Withdrawn || !now.Before(part.plannedEnd())
}

// Yields is Withdrawals for the parts that gave way, with no word from their givers, to calls that are now over. Each is for
// its giver alone, which refuses it if it had cancelled that call, and may otherwise have lost that call in a recovery.
func (s *State) Yields(now time.Time) map[string]Delivery {
	yields := map[string]Delivery{}
	for _, part := range s.HeldParts() {
		if o := part.Origin; part.Yielded() && s.over(o.Giver, o.ReplacedBy, now) && s.tookOver(part) {
			call := part.Whole(now).Ended(Ending{ReplacedAt: part.End, Replacement: o.ReplacedBy})
			yields[PartID(o.Giver, o.ID)] = call.withdrawal(Part{}, "", now)
		}
	}
	return yields
}

// tookOver reports whether the call to which a part gave way still stands as its replacement.
func (s *State) tookOver(part *Command) bool {
	next := s.heldPart(part.Origin.Giver, part.Origin.ReplacedBy)
	return next != nil && !next.Ending().Unstarted
}

// replacementOf is the id of the call that has taken over from that of a withdrawn part, or is empty. Before format 7,
// only the part that replaced it shows that.
func (s *State) replacementOf(part *Command) string {
	if part.Origin.ReplacedBy == "" && part.Outcome == Replaced {
		if next := s.find(part.EndedBy); next != nil {
			return next.Origin.ID
		}
	}
	return part.Origin.ReplacedBy
}
