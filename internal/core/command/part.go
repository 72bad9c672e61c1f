package command

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// This file has a site's side of a command for an area. Each revision of its part is an ordinary command, with an Origin.
//
// A part is known by its giver and its call's id alone.
//
// Invariants: of one call's revisions only the highest that has arrived is open, and all have the same baseline.
// Once the part has been released or cancelled, by anyone, no revision of it runs.

// maxAreaSites is a site and as many peers as a config may list.
const maxAreaSites = 64

// Origin says of which command for an area a part is. Its JSON form is a stored format.
type Origin struct {
	// Giver is the site that took the call, and ID the call's id there.
	Giver string `json:"giver"`
	ID    string `json:"id"`
	// Revision is 0 until the part's size is changed.
	Revision int `json:"revision,omitempty"`
	// WholeKW is the area's cut or ceiling, and Sites are those that share it.
	WholeKW float64  `json:"whole_kw"`
	Sites   []string `json:"sites"`
	// Withdrawn is set once the whole call is known to have ended early.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// RecordedAt is when the giver recorded the call, by its own clock. It is zero in a part that 0.6.0 stored.
	RecordedAt time.Time `cbor:"-" json:"recorded_at,omitzero"`
	// Replaces is the giver's call that this one names, and ReplacedBy the one that has taken over from this one.
	Replaces   string `json:"replaces,omitempty"`
	ReplacedBy string `json:"replaced_by,omitempty"`
}

// begun reports whether a call with that planned start was in force as soon as it was recorded. Its parts then start at
// once, whatever their sites' clocks say.
func (o Origin) begun(start time.Time) bool {
	return !o.RecordedAt.IsZero() && !start.After(o.RecordedAt)
}

// PartID is the id under which sites keep the first revision of their parts of a command that the site giver took.
func PartID(giver, id string) string { return "area:" + giver + ":" + id }

// PartID is the id of this revision.
func (o Origin) PartID() string {
	if o.Revision == 0 {
		return PartID(o.Giver, o.ID)
	}
	return fmt.Sprintf("area-%d:%s:%s", o.Revision, o.Giver, o.ID)
}

// FirstRevisionID is the id of a part's first revision, given that of any. It returns another command's id as it is.
func FirstRevisionID(id string) string {
	revision, call, _ := strings.Cut(id, ":")
	if number, revised := strings.CutPrefix(revision, "area-"); revised && strings.Trim(number, "0123456789") == "" && strings.Contains(call, ":") {
		return "area:" + call
	}
	return id
}

// OfSameCall reports whether an id is that of some revision of a part.
func OfSameCall(id, partID string) bool {
	revision, call, _ := strings.Cut(id, ":")
	_, partsCall, _ := strings.Cut(partID, ":")
	return strings.HasPrefix(revision, "area") && call == partsCall
}

// IsPart reports whether the command is this site's part of a command for an area.
func (c Command) IsPart() bool { return c.Origin.Giver != "" && !c.Divided() }

// Entry is the change that a delivery from another site makes. It is built here, by the receiver, so that a peer can reach
// none of the site's own commands. It can give only its own parts, and withdraw another's only if it is in the called area.
func (d Delivery) Entry(sender, sendersArea string) (Entry, error) {
	request, origin := d.Request, d.Origin
	origin.Giver, origin.ID, origin.Withdrawn = cmp.Or(origin.Giver, sender), request.ID, d.Withdraw
	origin.RecordedAt, origin.ReplacedBy = fromUnixNano(d.RecordedUnixNano), ""
	if d.Withdraw {
		origin.Revision, origin.ReplacedBy = 0, d.ReplacedBy
	}
	badID := func(id string) bool { return id != "" && (id == request.ID || !idPattern.MatchString(id)) }
	switch {
	case request.Area == "" || request.Replaces != "" || origin.Revision < 0 || badID(origin.Replaces) || badID(origin.ReplacedBy),
		badID(d.Replacement) || (d.Replacement == "") != (d.ReplacedUnixNano == 0),
		len(origin.Sites) == 0 || len(origin.Sites) > maxAreaSites || !(origin.WholeKW >= 0 && origin.WholeKW <= MaxKW),
		slices.ContainsFunc(origin.Sites, func(site string) bool { return !idPattern.MatchString(site) }):
		return Entry{}, invalid("this is not a part of a command for an area")
	case origin.Giver != sender && (!d.Withdraw || sendersArea != request.Area):
		return Entry{}, invalid("only the site that took a call may give its parts, and only that one or a site of the area may release it")
	}
	if err := request.ValidateForArea(); err != nil {
		return Entry{}, err
	}
	request.ID, request.Alongside, request.StartAt = origin.PartID(), true, time.Unix(0, d.StartUnixNano).UTC()
	// A late part counts from the call's first try, so that the parts' baselines add up to the area's.
	triedAt := request.StartAt.Add(-d.Waited)
	return Entry{By: bySite(sender), TriedAt: triedAt, Submit: &request, Origin: origin, ReplacedBy: d.ReplacedBy, CallEnd: d.ending(sender)}, nil
}

// Revised is the change by which a site gives its own part another size, as its next revision.
func (c Command) Revised(kw float64, here string) Entry {
	request, origin := c.sized(kw), c.Origin
	origin.Revision++
	request.ID, request.Replaces, request.BaselineOf = origin.PartID(), "", ""
	return Entry{By: bySite(here), Submit: &request, Origin: origin}
}

func (d Delivery) ending(sender string) Ending {
	end := Ending{ReplacedAt: fromUnixNano(d.ReplacedUnixNano), Replacement: d.Replacement, Unstarted: d.Unstarted}
	if d.ReleasedUnixNano != 0 {
		end.ReleasedAt, end.ReleasedBy = fromUnixNano(d.ReleasedUnixNano), bySite(sender)
	}
	return end
}

// SentAt is the sender's time.
func (d Delivery) SentAt() time.Time { return time.Unix(0, d.StartUnixNano).Add(d.Age - d.Waited) }

// FirstTry is the time from which the part's baseline counts, by the clock of a site that gets it now. That is the giver's
// own figure only if the two clocks agree.
func (d Delivery) FirstTry(now time.Time) time.Time {
	told, byAge := time.Unix(0, d.StartUnixNano).UTC().Add(-d.Waited), now.Add(-d.Age)
	if told.Sub(byAge).Abs() > SkewS*time.Second {
		return byAge
	}
	return told
}

// HeldPart returns the highest revision that this site has of its part of a call.
func (s *State) HeldPart(giver, id string) (Command, bool) {
	if held := s.heldPart(giver, id); held != nil {
		return *held, true
	}
	return Command{}, false
}

func (s *State) heldPart(giver, id string) *Command {
	for i := range slices.Backward(s.Commands) {
		if c := &s.Commands[i]; c.Origin.Giver == giver && c.Origin.ID == id {
			return c
		}
	}
	return nil
}

// replacedPart is this site's part of the call that a part's own call names, or nil.
func (s *State) replacedPart(c *Command) *Command {
	if c.Origin.Replaces == "" {
		return nil
	}
	return s.heldPart(c.Origin.Giver, c.Origin.Replaces)
}

// Yielded reports whether a part gave way to the next call's with no word from the giver. That call may turn out to have
// been cancelled, and the giver then gives this part again.
func (c Command) Yielded() bool { return c.Origin.ReplacedBy != "" && !c.Origin.Withdrawn }

// declined reports whether the site's own operator has ended a part, whose call goes on.
func (c Command) declined() bool {
	return c.IsPart() && c.EndedBy != "" && !c.Origin.Withdrawn && !c.Yielded() && !OfSameCall(c.EndedBy, c.ID)
}

// CheckPart says why the site does not take a delivery. Its sender tries again, and warns meanwhile.
func (s *State) CheckPart(e Entry) error {
	c := e.command()
	held, taken := s.heldPart(c.Origin.Giver, c.Origin.ID), s.findAny(c.ID)
	used := conflict("the id %q was already used for a different command", c.ID)
	switch {
	case e.before(7):
		if taken != nil && !taken.IsPart() || held != nil && (held.Area != c.Area || !held.StartAt.Equal(c.StartAt)) {
			return used
		}
	case c.Origin.Withdrawn:
		return s.checkWithdrawal(held, e)
	case taken != nil && !taken.IsPart():
		return used
	case held != nil && (held.Origin.Withdrawn || held.declined()):
		if !held.StartAt.Equal(c.StartAt) || !held.Origin.RecordedAt.IsZero() && !held.Origin.RecordedAt.Equal(c.Origin.RecordedAt) {
			return used // Its giver has forgotten the call that ended, and must not take this one for delivered.
		}
	case !c.End.After(e.At):
		return invalid("it would end at %s, which has passed by this site's clock", c.End.Format(time.RFC3339))
	case held == nil:
	case held.Origin.Revision < c.Origin.Revision:
		if s.tookOver(held) {
			return conflict("its replacement, %s, has started here", held.Origin.ReplacedBy)
		}
	case held.EndedBy == "" && !held.Open(), held.ID != c.ID, !held.StartAt.Equal(c.StartAt), held.ForS != c.ForS, held.SizeKW() != c.SizeKW():
		return conflict("this site has another version of it, %s, which is %s", held.ID, held.Outcome)
	}
	return nil
}

// checkWithdrawal takes every release from a site that may give one.
func (s *State) checkWithdrawal(held *Command, e Entry) error {
	if held != nil && held.Area != e.Submit.Area && e.By != bySite(held.Origin.Giver) {
		return invalid("only the site that took a call, or a site of its area, may release it")
	}
	end := e.ending()
	return end.checkReplacement(held, s.heldPart(e.Origin.Giver, end.Replacement), e.At)
}

// submitPart records a delivery, as a new command whose Start and End are set.
func (s *State) submitPart(c Command, e Entry) (Result, error) {
	if err := s.CheckPart(e); err != nil {
		return Result{}, err
	}
	held := s.heldPart(c.Origin.Giver, c.Origin.ID)
	switch {
	case c.Origin.Withdrawn:
		return s.withdraw(c, held, e)
	case held == nil:
		return s.submitOnSite(c, e)
	case held.Origin.Revision >= c.Origin.Revision || !held.Open() && (e.before(7) || held.Origin.Withdrawn || held.declined()):
		return Result{Command: *held, Repeat: true}, nil
	}
	c.Replaces, c.BaselineOf, e.TriedAt = held.ID, held.BaselineGroup(), time.Time{}
	result, err := s.submitOnSite(c, e)
	if earlier := s.find(c.Replaces); err == nil && earlier != nil && e.since(7) {
		if earlier.Open() { // The new revision has a later start.
			earlier.finish(Replaced, e, c.ID)
		}
		earlier.EndedBy = cmp.Or(earlier.EndedBy, c.ID) // No correction of the time may bring it back.
	}
	return result, err
}

// withdraw ends a part early. One that has yet to arrive is recorded as cancelled, and so never runs.
func (s *State) withdraw(c Command, held *Command, e Entry) (Result, error) {
	if e.since(7) {
		s.noteEnding(cmp.Or(held, &c), e.ending())
	}
	if held == nil {
		c.Outcome, c.End, c.EndedBy = Cancelled, e.At, e.By
		if s.findAny(c.ID) == nil {
			s.retireOldest(e)
			s.Commands = append(s.Commands, c)
		}
		return Result{Command: c}, nil
	}
	if !held.Origin.Withdrawn || held.Origin.ReplacedBy != "" { // A release stands, whatever comes after it.
		held.Origin.Withdrawn, held.Origin.ReplacedBy = true, c.Origin.ReplacedBy
	}
	if successor := s.heldPart(c.Origin.Giver, e.ReplacedBy); successor != nil && successor.Outcome == Active && held.Open() {
		held.finish(Replaced, e, successor.ID)
		return Result{Command: *held}, nil
	}
	e.Release = &held.ID
	return s.release(e)
}

// bySite stands in Command.By for another site.
func bySite(name string) string { return "site " + name }
