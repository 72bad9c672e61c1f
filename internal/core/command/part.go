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
// Invariants: of one call's revisions only the highest that has arrived is open, and all have the same baseline and planned end.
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
	switch {
	case request.Area == "" || request.Replaces != "" || origin.Revision < 0,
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
	return Entry{By: "site " + sender, TriedAt: triedAt, Submit: &request, Origin: origin, ReplacedBy: d.ReplacedBy}, nil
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

// submitPart records a delivery, as a new command whose Start and End are set.
func (s *State) submitPart(c Command, e Entry) (Result, error) {
	held := s.heldPart(c.Origin.Giver, c.Origin.ID)
	switch taken := s.findAny(c.ID); {
	case taken != nil && !taken.IsPart(), held != nil && (held.Area != c.Area || !held.StartAt.Equal(c.StartAt)):
		return Result{}, conflict("the id %q was already used for a different command", c.ID)
	case c.Origin.Withdrawn:
		return s.withdraw(c, held, e)
	case held == nil:
		return s.submitOnSite(c, e)
	case held.Origin.Revision >= c.Origin.Revision || !held.Open():
		return Result{Command: *held, Repeat: true}, nil
	}
	c.Replaces, c.BaselineOf, e.TriedAt = held.ID, held.BaselineGroup(), time.Time{}
	return s.submitOnSite(c, e)
}

// withdraw ends a part early. One that has yet to arrive is recorded as cancelled, and so never runs.
func (s *State) withdraw(c Command, held *Command, e Entry) (Result, error) {
	if held == nil {
		c.Outcome, c.End, c.EndedBy = Cancelled, e.At, e.By
		s.retireOldest()
		s.Commands = append(s.Commands, c)
		return Result{Command: c}, nil
	}
	held.Origin.Withdrawn = true
	if successor := s.heldPart(c.Origin.Giver, e.ReplacedBy); successor != nil && successor.Outcome == Active && held.Open() {
		held.finish(Replaced, e, successor.ID)
		return Result{Command: *held}, nil
	}
	e.Release = &held.ID
	return s.release(e)
}

// Whole rebuilds an area's call from one site's part of it. Its Parts name only their sites, since only the giver knows
// the division.
func (c Command) Whole(now time.Time) Command {
	whole := Command{Request: c.Request, By: "site " + c.Origin.Giver, RecordedAt: c.RecordedAt, ClockScale: c.ClockScale, Origin: c.Origin}
	whole.Request = whole.sized(c.Origin.WholeKW)
	whole.ID, whole.Replaces, whole.BaselineOf, whole.Origin.Revision = c.Origin.ID, "", "", 0
	whole.Outcome, whole.Start, whole.End = Scheduled, c.StartAt, c.plannedEnd()
	for _, site := range c.Origin.Sites {
		whole.Parts = append(whole.Parts, Part{Site: site})
	}
	if c.Origin.Withdrawn {
		now = c.End
	}
	calls := []Command{whole}
	if advanceScoped(calls, now); c.Origin.Withdrawn {
		calls[0].finish(c.Outcome, Entry{At: c.End}, c.EndedBy)
	}
	return calls[0]
}

// OthersCall returns the call with an id that another site took, if this site has a part of it.
func (s *State) OthersCall(id string, now time.Time) (Command, bool) {
	for _, c := range slices.Backward(s.Commands) {
		if c.IsPart() && c.Origin.ID == id {
			return c.Whole(now), true
		}
	}
	return Command{}, false
}

// releasable returns the command that the release of an id ends, or nil. Any revision of a part stands for the highest.
// A call that another site took is first copied into AreaCommands, so that this site owes its withdrawal to the others.
func (s *State) releasable(id string, e Entry) *Command {
	if c := s.findAny(id); c != nil {
		if c.IsPart() {
			return s.heldPart(c.Origin.Giver, c.Origin.ID)
		}
		return c
	}
	call, known := s.OthersCall(id, e.At)
	if !known {
		return nil
	}
	if !call.Open() || s.checkAssumed(e) != nil { // The release will change nothing.
		return &call
	}
	if !slices.Contains(call.Origin.Sites, call.Origin.Giver) {
		call.Parts = append(call.Parts, Part{Site: call.Origin.Giver})
	}
	call.RecordedAt = e.At
	s.AreaCommands = append(s.AreaCommands, call)
	return &s.AreaCommands[len(s.AreaCommands)-1]
}
