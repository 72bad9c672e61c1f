package timeline

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// mostKept timelines are in a Book, each with up to mostTakeovers.
	mostKept, mostTakeovers = 16, 4
	// freshS is the age past which a command that first binds gets no timeline, since its start was not seen.
	freshS = 30.0
)

// Book has the timelines of the latest commands that bound the whole site. What it exports is handed to the next leader,
// and takes a few kB for each command, and a quarter of a byte for each instance. The zero value is empty.
type Book struct {
	Entries []*entry
	// Draining belongs to the last entry, and so does delivery. Each is nil once its phase is over.
	Draining *draining

	delivery *delivery
	// lastPlanS is when the last plan before a takeover was made, and begunS when the takeover began.
	lastPlanS, begunS float64
}

// entry has a Timeline that counts from its command's start.
type entry struct {
	// ID is that of the revision which came first, if it is a part.
	ID   string
	Turn turn
	// StartS is on the holder's clock, and StartUnixMicro on the site's.
	StartS         float64
	StartUnixMicro int64
	// ReceivedS is when the leader got the command, or 0 if that is unknown.
	ReceivedS float64
	Timeline  Timeline
}

// Sent is a plan that has gone out, and what it was made from.
type Sent struct {
	// AtS is when it was sent, and At the same by the site's time. ClockScale is site seconds per real second.
	AtS        float64
	At         time.Time
	ClockScale float64
	Leader     string
	Plan       *plan.Plan
	Roster     *plan.Roster
	Loads      plan.Loads
	State      planner.State
	// Gates and Routers count those that are alive.
	Gates, Routers int
}

// Resume carries on from another controller's book, whose clock was behind this one's by byS.
func (b *Book) Resume(nowS, byS, lastPlanS float64) {
	for _, e := range b.Entries {
		e.StartS += byS
	}
	b.lastPlanS, b.begunS = lastPlanS, nowS
}

// Sent takes each plan. It leaves the book fit to hand over.
func (b *Book) Sent(sent Sent) {
	b.describe()
	b.forgetNamesake(&sent)
	now, last := turnOf(sent.Plan), b.last()
	inForce := sent.Plan.Cut != nil && sent.Plan.Cut.LeftS > 0
	switch {
	case !inForce || last == nil || last.Turn.CommandID != now.CommandID:
		if b.Draining, b.delivery = nil, nil; !inForce || !b.open(&sent) {
			return
		}
		last = b.last()
		last.Timeline.Delivery = b.deliver(&sent)
	case last.Turn != now:
		if last.Turn, b.delivery = now, nil; len(last.Timeline.Takeovers) < mostTakeovers {
			lastPlanS, before := min(b.lastPlanS, sent.AtS)-last.StartS, last.Timeline.lastDelivery()
			before.CutShort = lastPlanS-before.PlannedS < tellS && before.Gates.Done+before.Routers.Done < before.Gates.Count+before.Routers.Count
			last.Timeline.Takeovers = append(last.Timeline.Takeovers, Takeover{lastPlanS, b.deliver(&sent)})
		}
	}
	ageS := sent.AtS - last.StartS
	if b.delivery != nil && b.delivery.over(ageS) {
		b.delivery = nil
	}
	if b.Draining != nil && b.Draining.Numbering == sent.Plan.Numbering && ageS < drainS {
		b.Draining.follow(&sent, ageS, sent.AtS < b.begunS+plan.StaleS)
		if b.Draining.describe(&last.Timeline, ageS); !b.Draining.over() {
			return
		}
	}
	b.Draining = nil
}

// startS is when the plan's command started, if the plan says.
func (s *Sent) startS() (atS float64, known bool) {
	if s.Plan.Cut == nil || s.Plan.Schedule == nil {
		return s.AtS, false
	}
	for _, start := range s.Plan.Schedule.Starts {
		if start.CommandID == s.Plan.Cut.CommandID {
			return min(start.AtS, s.AtS), true
		}
	}
	return s.AtS, false
}

// forgetNamesake drops the entry of an earlier command with the same id. A recovery from an old copy frees ids, and leaves the book.
func (b *Book) forgetNamesake(sent *Sent) {
	if startS, known := sent.startS(); known {
		b.Entries = slices.DeleteFunc(b.Entries, func(e *entry) bool {
			return e.ID == sent.Plan.Cut.CommandID && startS-e.StartS > freshS
		})
	}
}

// open adds an entry for a plan's command, unless it has one or started long ago.
func (b *Book) open(sent *Sent) bool {
	id := sent.Plan.Cut.CommandID
	startS, _ := sent.startS()
	if b.find(id) != nil || sent.AtS-startS > freshS {
		return false
	}
	start := sent.At.Add(realTime(startS-sent.AtS, sent.ClockScale))
	b.Entries = append(b.Entries[max(len(b.Entries)+1-mostKept, 0):], &entry{ID: id, Turn: turnOf(sent.Plan), StartS: startS, StartUnixMicro: start.UnixMicro()})
	b.Draining = &draining{Numbering: sent.Plan.Numbering, Pools: map[fleet.Pool]*drained{}}
	return true
}

func realTime(siteS, clockScale float64) time.Duration {
	return time.Duration(siteS / clockScale * float64(time.Second))
}

func (b *Book) deliver(sent *Sent) Delivery {
	d := &delivery{
		version: sent.Plan.Version, plannedS: sent.AtS - b.last().StartS,
		routers: arrivals{alive: sent.Routers, atS: map[string]float64{}}, gates: arrivals{alive: sent.Gates, atS: make(map[string]float64, sent.Gates)},
	}
	b.delivery = d
	return Delivery{Leader: sent.Leader, PlannedS: d.plannedS, Routers: d.routers.describe(), Gates: d.gates.describe()}
}

// describe brings the delivery that is being followed up to date in its timeline.
func (b *Book) describe() {
	if b.delivery == nil {
		return
	}
	into := b.last().Timeline.lastDelivery()
	into.Routers, into.Gates = b.delivery.routers.describe(), b.delivery.gates.describe()
}

// Gate takes a gate's report, and the time at which it reached this controller.
func (b *Book) Gate(atS float64, gate *report.Gate) {
	if d := b.delivery; d != nil {
		d.hear(&d.gates, gate.Name, atS-b.last().StartS, gate.PlanVersion, gate.TurnAgoS)
	}
	if b.Draining != nil {
		b.Draining.hear(atS-b.last().StartS, gate)
	}
}

// Router is Gate for a router.
func (b *Book) Router(atS float64, router *report.Router) {
	if d := b.delivery; d != nil && !router.Left {
		d.hear(&d.routers, router.Name, atS-b.last().StartS, router.PlanVersion, router.TurnAgoS)
	}
}

// Path is when a change reached the leader, when a quorum had it, and when the leader was ready to reply.
type Path struct{ ReceivedS, DurableS, AcknowledgedS float64 }

// Recorded takes the path of a change to a command. It counts only if that change led to the command's first plan.
func (b *Book) Recorded(id string, path Path) {
	e := b.find(id)
	if e == nil || e.Timeline.DurableS != nil || path.ReceivedS > e.StartS+e.Timeline.PlannedS {
		return
	}
	e.ReceivedS = path.ReceivedS - e.StartS
	e.Timeline.DurableS = new(min(path.DurableS-e.StartS, e.Timeline.PlannedS)) // The loop may be woken before the change's caller.
	e.Timeline.AcknowledgedS = new(path.AcknowledgedS - e.StartS)
}

// Timeline returns a copy of a command's, or nil.
func (b *Book) Timeline(id string, clockScale float64) *Timeline {
	e := b.find(id)
	if e == nil {
		return nil
	}
	t := e.Timeline.delayed(-e.ReceivedS)
	t.From = time.UnixMicro(e.StartUnixMicro).Add(realTime(e.ReceivedS, clockScale)).Round(time.Microsecond).UTC()
	return &t
}

func (b *Book) last() *entry {
	if len(b.Entries) == 0 {
		return nil
	}
	return b.Entries[len(b.Entries)-1]
}

func (b *Book) find(id string) *entry {
	id = command.FirstRevisionID(id)
	if at := slices.IndexFunc(b.Entries, func(e *entry) bool { return e.Turn.CommandID == id }); at >= 0 {
		return b.Entries[at]
	}
	return nil
}
