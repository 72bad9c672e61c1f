package command

import (
	"slices"
	"strings"
	"time"
)

// A command for an area cuts nothing itself. It is kept in State.AreaCommands with its division, and starts, ends and is replaced
// as a feed's does. Each site of the area, this one included, is then given its Part, which is an ordinary command there.
//
// Invariants: the division never changes. A part's id, start and end follow from the record alone, so every leader sends the same.
// A part is withdrawn under the same request as it is given, so a withdrawal that comes first leaves a cancelled command for it to repeat.

const (
	// MaxAreaIDBytes leaves room in a part's id for the name of the site that gives it.
	MaxAreaIDBytes = 120
	partPrefix     = "area:"
)

// Basis is what a site's part was worked out from.
type Basis string

// The bases.
const (
	FromOffer     Basis = "offer"      // the site answered
	FromLastOffer Basis = "last_offer" // it had answered earlier
	FromOthers    Basis = "assumed"    // it was taken to be like the others
)

// Part is one site's share of a command for an area. Its JSON form is a stored format.
type Part struct {
	Site string `json:"site"`
	// KW is its cut, or its ceiling.
	KW float64 `json:"kw"`
	// RampShare is its share of the command's ramps.
	RampShare float64 `json:"ramp_share"`
	Basis     Basis   `json:"basis"`
	// BaselineKW and OfferKW are the figures that the division used.
	BaselineKW float64 `json:"baseline_kw"`
	OfferKW    float64 `json:"offer_kw"`
	// Durable is set once the site has said that its ledger has the part, and Withdrawn once it has the part's early end.
	Durable   bool `json:"durable"`
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// Delivery gives a site its part, or withdraws it. It is safe to repeat, and to reorder with any other.
type Delivery struct {
	Site string
	// Request has the id of the area's command, and no StartAt, since CBOR would round that.
	Request       Request
	StartUnixNano int64
	Withdraw      bool
}

// Ack says that a site's ledger has a Delivery. Its JSON form is a stored format.
type Ack struct {
	ID        string `json:"id"`
	Site      string `json:"site"`
	Withdrawn bool   `json:"withdrawn,omitempty"`
}

// Ack is what the giver records once the site has the delivery.
func (d Delivery) Ack() Ack { return Ack{d.Request.ID, d.Site, d.Withdraw} }

// PartID is the id under which sites keep their parts of a command that the site giver took.
func PartID(giver, id string) string { return partPrefix + giver + ":" + id }

// Entry is the change that a delivery from the site giver makes. It is built here, by the receiver, so that
// a peer can reach no command but its own parts. A part runs alongside the site's own commands, and the deepest binds.
func (d Delivery) Entry(giver string) (Entry, error) {
	request := d.Request
	if request.Area == "" || request.Replaces != "" {
		return Entry{}, invalid("this is not a part of a command for an area")
	}
	if err := request.ValidateForArea(); err != nil {
		return Entry{}, err
	}
	request.ID, request.Alongside, request.StartAt = PartID(giver, request.ID), true, time.Unix(0, d.StartUnixNano).UTC()
	// A late part counts from the command's own start, so that the parts' baselines add up to the area's.
	return Entry{By: "site " + giver, TriedAt: request.StartAt, Submit: &request, Withdraw: d.Withdraw}, nil
}

// Divided reports whether this is a command for an area, and not one site's part of that.
func (c Command) Divided() bool { return len(c.Parts) > 0 }

// PartOf returns the site that gave a part, and the id of the area's command there.
func (c Command) PartOf() (giver, id string, isPart bool) {
	if c.Area == "" || c.Divided() {
		return "", "", false
	}
	return strings.Cut(strings.TrimPrefix(c.ID, partPrefix), ":")
}

// ValidateForArea is Validate for a request that names an area.
func (r Request) ValidateForArea() error {
	switch {
	case !idPattern.MatchString(r.Area):
		return invalid("area is not an area's name")
	case r.Feed != "":
		return invalid("give feed or area, but not both")
	case len(r.ID) > MaxAreaIDBytes:
		return invalid("the id of a command for an area may have at most %d characters", MaxAreaIDBytes)
	case r.BaselineKW != 0 || r.BaselineOf != "":
		return invalid("each site of an area measures its own baseline; for a contract's baseline, give limit_kw: the baseline less the cut")
	}
	return r.Validate()
}

// submitForArea records a new command whose Start and End are set.
func (s *State) submitForArea(c Command, e Entry) (Result, error) {
	if err := c.ValidateForArea(); err != nil {
		return Result{}, err
	}
	c.Parts = e.Parts
	return s.submitScoped(&s.AreaCommands, c, e)
}

// Superseded returns the command that a request for an area would take over from, if it is of the same kind.
func (s *State) Superseded(request Request, now time.Time) (found Command, exists bool) {
	c := Command{Request: request, Start: now}
	if request.StartAt.After(now) {
		c.Start = request.StartAt
	}
	for _, other := range s.AreaCommands {
		named := other.ID == c.Replaces && other.Area == c.Area && other.Started() && other.openAt(c.Start)
		if (named || c.meets(&other)) && (c.CutKW == nil) == (other.CutKW == nil) {
			found, exists = other, true
		}
	}
	return found, exists
}

// withdraw ends a part early. One that has yet to arrive is recorded as cancelled, and so never runs.
func (s *State) withdraw(c Command, e Entry) (Result, error) {
	if known := s.findAny(c.ID); known != nil {
		if _, err := known.Resubmit(c.Request); err != nil {
			return Result{}, err
		}
		e.Release = &c.ID
		return s.release(e)
	}
	c.Outcome, c.End, c.EndedBy = Cancelled, e.At, e.By
	s.retireOldest()
	s.Commands = append(s.Commands, c)
	return Result{Command: c}, nil
}

func (s *State) acknowledge(ack Ack) {
	c := s.findAny(ack.ID)
	if c == nil {
		return
	}
	c.Parts = slices.Clone(c.Parts) // Copies of the state share them.
	for i := range c.Parts {
		if part := &c.Parts[i]; part.Site == ack.Site {
			part.Durable, part.Withdrawn = part.Durable || !ack.Withdrawn, part.Withdrawn || ack.Withdrawn
		}
	}
}

// Owed lists what sites have yet to acknowledge. Nothing is owed after a command's own end, when its parts end by themselves.
func (s *State) Owed(now time.Time) (owed []Delivery) {
	for i := range s.AreaCommands {
		c := &s.AreaCommands[i]
		if !now.Before(c.plannedEnd()) {
			continue
		}
		for _, part := range c.Parts {
			if c.Open() && !part.Durable {
				owed = append(owed, c.delivery(part, false))
			} else if c.EndedBy != "" && !part.Withdrawn && !s.awaitsSuccessor(c, part.Site, now) {
				owed = append(owed, c.delivery(part, true))
			}
		}
	}
	return owed
}

// awaitsSuccessor reports whether a site has yet to get its part of what replaced a command in force. It keeps the old one until then.
func (s *State) awaitsSuccessor(c *Command, site string, now time.Time) bool {
	for c != nil && c.Outcome == Replaced && c.Started() {
		c = s.findAny(c.EndedBy)
	}
	return c != nil && c.openAt(now) && slices.ContainsFunc(c.Parts, func(p Part) bool { return p.Site == site && !p.Durable })
}

func (c *Command) delivery(part Part, withdraw bool) Delivery {
	request := c.Request
	request.StartAt, request.Replaces = time.Time{}, ""
	request.RampDownKWPerS *= part.RampShare
	request.RampUpKWPerS *= part.RampShare
	if c.CutKW != nil {
		request.CutKW = &part.KW
	} else {
		request.LimitKW = &part.KW
	}
	return Delivery{part.Site, request, c.plannedEnd().Add(-c.Real(c.ForS)).UnixNano(), withdraw}
}
