package command

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A command for an area cuts nothing itself. It is kept in State.AreaCommands with its division, and starts, ends and is
// replaced as a feed's command is. Each site of the area, this one included, is then given its Part, which is an ordinary
// command there.
//
// Invariants:
//   - The parts add up to the command.
//   - A part's id, start and end follow from the record alone, so every leader sends the same part.
//   - No site's part is eased until the sites that make up for it have their new parts. So the parts in force never add
//     up to less than the command.

// MaxAreaIDBytes leaves room in a part's id for the name of the site that gives it.
const MaxAreaIDBytes = 120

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
	// BaselineKW, OfferKW and DeepestKW, the offer with notice, are the figures that the first division used.
	BaselineKW float64 `json:"baseline_kw"`
	OfferKW    float64 `json:"offer_kw"`
	DeepestKW  float64 `json:"deepest_kw"`
	// Revision rises with each change of KW. Eased is set if the last one let the site draw more.
	Revision int  `json:"revision,omitempty"`
	Eased    bool `json:"eased,omitempty"`
	// Durable is set once the site's ledger has this revision, and Withdrawn once it has the part's early end.
	Durable   bool `json:"durable"`
	Withdrawn bool `json:"withdrawn,omitempty"`
	// Taken is set once the site's ledger has had any revision.
	Taken bool `json:"taken,omitempty"`
}

// Delivery gives a site its part, or withdraws it. It is safe to repeat, and to reorder with any other.
type Delivery struct {
	Site string
	// Request has the id of the area's command, and no StartAt, since CBOR would round that.
	Request       Request
	StartUnixNano int64
	// RecordedUnixNano is Origin.RecordedAt.
	RecordedUnixNano int64
	// Waited is how long before that start the call's baseline ends. It is negative if the start had passed when the call was
	// first tried. Age is how long before this was sent that baseline ends, for which no two clocks need agree.
	Waited, Age time.Duration
	// Origin has no Giver if that is the sender.
	Origin   Origin
	Withdraw bool
	// ReplacedBy goes with Withdraw, and is the id of the open command that has taken over, directly or not, if any.
	ReplacedBy string
	// These go with Withdraw too, and are the call's Ending.
	ReleasedUnixNano, ReplacedUnixNano int64
	Replacement                        string
	Unstarted                          bool
}

// Redivision replaces some parts of a command for an area. Its JSON form is a stored format.
type Redivision struct {
	ID string `json:"id"`
	// After is the command's count of Redivisions when this one was worked out. If the count has changed, this one is
	// ignored.
	After int    `json:"after"`
	Parts []Part `json:"parts"`
}

// Ack says that a site's ledger has a Delivery. Its JSON form is a stored format.
type Ack struct {
	// Giver is set if another site took the call.
	Giver     string `json:"giver,omitempty"`
	ID        string `json:"id"`
	Site      string `json:"site"`
	Revision  int    `json:"revision,omitempty"`
	Withdrawn bool   `json:"withdrawn,omitempty"`
}

// Ack is what the giver records once the site has the delivery.
func (d Delivery) Ack() Ack {
	return Ack{d.Origin.Giver, d.Request.ID, d.Site, d.Origin.Revision, d.Withdraw}
}

// Divided reports whether this is a command for an area, and not one site's part of that.
func (c Command) Divided() bool { return len(c.Parts) > 0 }

// SizeKW is the cut or the ceiling, whichever is set.
func (r Request) SizeKW() float64 { return *cmp.Or(r.CutKW, r.LimitKW) }

func (r Request) sized(kw float64) Request {
	if r.CutKW != nil {
		r.CutKW = new(max(kw, LeastPositive))
	} else {
		r.LimitKW = &kw
	}
	return r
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
	c.Parts, c.WaitedS = e.Parts, e.waitedS()
	return s.submitScoped(&s.AreaCommands, c, e)
}

// Superseded returns the command of the same kind whose division a request for an area builds on. That is one which it
// would replace, or a ceiling that would stay beside it, since two divisions that differ would together cut too deep.
func (s *State) Superseded(request Request, now time.Time) (found Command, exists bool) {
	c := Command{Request: request, Start: now}
	if request.StartAt.After(now) {
		c.Start = request.StartAt
	}
	for _, other := range s.AreaCommands {
		named := other.ID == c.Replaces && other.Area == c.Area && other.Started() && other.openAt(c.Start)
		follows := other.inForceAtStartOf(&c) && !c.Alongside && !other.Alongside
		if (named || follows) && (c.CutKW == nil) == (other.CutKW == nil) {
			found, exists = other, true
		}
	}
	return found, exists
}

func (s *State) redivide(change Redivision) {
	c := s.findAny(change.ID)
	if c == nil || !c.Open() || c.Redivisions != change.After {
		return
	}
	c.Redivisions++
	c.changeParts(func(part *Part) {
		if at := slices.IndexFunc(change.Parts, func(p Part) bool { return p.Site == part.Site }); at >= 0 {
			taken := part.Taken
			*part = change.Parts[at]
			part.Taken = part.Taken || taken
		}
	})
}

func (c *Command) changeParts(change func(*Part)) {
	c.Parts = slices.Clone(c.Parts) // Copies of the state share them.
	for i := range c.Parts {
		change(&c.Parts[i])
	}
}

func (s *State) acknowledge(e Entry) {
	ack := e.Ack
	c := s.findAny(ack.ID)
	if ack.Giver != "" {
		c = s.copyOf(ack.Giver, ack.ID)
	}
	if c == nil {
		return
	}
	c.changeParts(func(part *Part) {
		switch {
		case part.Site != ack.Site:
		case ack.Withdrawn && e.since(7):
			part.Withdrawn = c.EndedBy != "" // A corrected time may have taken a replacement back.
		case part.Revision != ack.Revision:
		case ack.Withdrawn:
			part.Withdrawn = true
		default:
			part.Durable, part.Taken = true, e.since(7)
		}
	})
}

// Owed lists what sites have yet to acknowledge. Nothing is owed after a command's own end, when its parts end by
// themselves, unless it was released even later.
func (s *State) Owed(now time.Time) (owed []Delivery) {
	for i := range s.AreaCommands {
		c := &s.AreaCommands[i]
		if !c.owedAt(now) {
			owed = append(owed, c.lateCancellation(now)...)
			continue
		}
		deepening := slices.ContainsFunc(c.Parts, func(p Part) bool { return p.Revision > 0 && !p.Eased && !p.Durable })
		successor := s.successor(c, now)
		for _, part := range c.Parts {
			// A site keeps its part of a command that was replaced until it has its part of the new one.
			keeps := slices.ContainsFunc(successor.Parts, func(p Part) bool { return p.Site == part.Site && !p.Durable })
			if c.Open() && !part.Durable && (!part.Eased || !deepening) {
				owed = append(owed, c.delivery(part, now))
			} else if c.EndedBy != "" && !part.Withdrawn && !keeps {
				owed = append(owed, c.withdrawal(part, successor.ID, now))
			}
		}
	}
	return owed
}

// lateCancellation is still owed to a giver that has not heard of it. That site has let the call replace others, whose reports
// would end there.
func (c *Command) lateCancellation(now time.Time) (owed []Delivery) {
	const owedFor = 7 * 24 * time.Hour
	if !c.CallEnd.Unstarted || !c.owedAt(now.Add(-owedFor)) {
		return nil
	}
	for _, part := range c.Parts {
		if part.Site == c.Origin.Giver && !part.Withdrawn {
			owed = append(owed, c.withdrawal(part, "", now))
		}
	}
	return owed
}

func (c *Command) owedAt(at time.Time) bool {
	return at.Before(c.plannedEnd()) || at.Before(c.OwedUntil)
}

// mayBeHeld reports whether, at a time, some site may still hold its part of the command.
func (c *Command) mayBeHeld(at time.Time) bool {
	return c.owedAt(at) && slices.ContainsFunc(c.Parts, func(p Part) bool { return !p.Withdrawn })
}

// Unconfirmed names the sites that have yet to confirm the early end of a call, for as long as that matters to them.
func (c Command) Unconfirmed(now time.Time) (sites []string) {
	if c.EndedBy == "" || !c.owedAt(now) {
		return nil
	}
	for _, part := range c.Parts {
		if !part.Withdrawn {
			sites = append(sites, part.Site)
		}
	}
	return sites
}

// successor is the open command that has taken over from one in force, or else the zero value.
func (s *State) successor(replaced *Command, now time.Time) Command {
	c := replaced
	for c != nil && c.Outcome == Replaced && c.Started() {
		c = s.findAny(c.EndedBy)
	}
	if c == nil || c == replaced || !c.openAt(now) {
		return Command{}
	}
	return *c
}

func (c *Command) delivery(part Part, now time.Time) Delivery {
	d := Delivery{Site: part.Site, Request: c.sized(part.KW), StartUnixNano: c.PlannedStart().UnixNano(), RecordedUnixNano: c.RecordedAt.UnixNano()}
	d.Waited, d.Age = c.PlannedStart().Sub(c.BaselineTo()), now.Sub(c.BaselineTo())
	d.Request.ID, d.Request.StartAt, d.Request.Replaces = c.CallID(), time.Time{}, ""
	d.Request.RampDownKWPerS *= part.RampShare
	d.Request.RampUpKWPerS *= part.RampShare
	d.Origin = Origin{Giver: c.Origin.Giver, Revision: part.Revision, WholeKW: c.SizeKW(), Sites: c.Sites(), Replaces: c.Replaces}
	return d
}

// withdrawal has a revision above all others, since it ends whichever the site holds.
func (c *Command) withdrawal(part Part, replacedBy string, now time.Time) Delivery {
	d := c.delivery(part, now)
	d.Withdraw, d.ReplacedBy, d.Origin.Revision = true, replacedBy, math.MaxInt32
	end := c.Ending()
	d.ReleasedUnixNano, d.ReplacedUnixNano = unixNano(end.ReleasedAt), unixNano(end.ReplacedAt)
	d.Replacement, d.Unstarted = end.Replacement, end.Unstarted
	return d
}

// unixNano and fromUnixNano keep the zero time as 0.
func unixNano(at time.Time) int64 {
	if at.IsZero() {
		return 0
	}
	return at.UnixNano()
}

func fromUnixNano(ns int64) time.Time {
	if ns == 0 {
		return time.Time{}
	}
	return time.Unix(0, ns).UTC()
}

// PlannedStart is the time from which the command's length counts. It is before Start if the command was given late.
func (c Command) PlannedStart() time.Time { return c.plannedEnd().Add(-c.Real(c.ForS)) }

// Sites names the sites that share a command for an area.
func (c Command) Sites() (sites []string) {
	if c.Origin.Giver != "" {
		return c.Origin.Sites
	}
	for _, part := range c.Parts {
		sites = append(sites, part.Site)
	}
	return sites
}

// NeverTakenBy reports whether a site is known never to have acknowledged its part. Only the site that took the call can know.
func (c Command) NeverTakenBy(site string) bool {
	return c.Origin.Giver == "" && !slices.ContainsFunc(c.Parts, func(p Part) bool { return p.Site == site && (p.Taken || p.Durable) })
}
