// Package timeline says where a command's time went: when it was recorded, when its plan reached the nodes, and when the
// instances that it closed were empty. The controller that plans keeps a Book from the plans that it sends and the reports
// that it gets. No two clocks need to agree, and no time is given as earlier than it was.
package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// mostNamed is how many of the last nodes or instances a phase names.
const mostNamed = 5

// Timeline is one command's. Its times are site seconds after From.
type Timeline struct {
	// From is when the command reached the leader or, if it did not take effect at once, when it started.
	From time.Time `json:"from" cbor:"-"`
	// DurableS is when a quorum had it on disk, and AcknowledgedS when the leader replied. Only one that took effect at once has them.
	DurableS      *float64 `json:"durable_s,omitempty"`
	AcknowledgedS *float64 `json:"acknowledged_s,omitempty"`
	// Delivery is that of its first plan.
	Delivery
	// Closed has each pool in which it closed an instance that had work.
	Closed map[fleet.Pool]Closed `json:"closed,omitempty"`
	// Takeovers are the first few changes of the planning controller while it was in force.
	Takeovers []Takeover `json:"takeovers,omitempty"`
}

// Delivery says when a plan was sent, by which controller, and when the nodes had it.
type Delivery struct {
	Leader   string   `json:"leader"`
	PlannedS float64  `json:"planned_s"`
	Routers  Arrivals `json:"routers"`
	Gates    Arrivals `json:"gates"`
}

// Takeover is the delivery of another controller's first plan. LastPlanS is when the last plan that it had from the one before was made.
type Takeover struct {
	LastPlanS float64 `json:"last_plan_s"`
	Delivery
}

// Progress says when a phase was over at half, 90% and all of Count nodes or instances. A time is nil until so many are Done.
type Progress struct {
	Count int      `json:"count"`
	Done  int      `json:"done"`
	HalfS *float64 `json:"half_s"`
	P90S  *float64 `json:"p90_s"`
	AllS  *float64 `json:"all_s"`
}

// Arrivals is a plan's progress among the nodes of one role that were alive when it was sent. Last has the latest first.
type Arrivals struct {
	Progress
	Last []Arrival `json:"last,omitempty"`
}

// Arrival is when a node had a plan.
type Arrival struct {
	Node string  `json:"node"`
	AtS  float64 `json:"at_s"`
}

// Closed says when the instances that were closed while the site was shedding were empty. Last has the latest first.
type Closed struct {
	Progress
	// Reopened more were opened again and given work, or were lost, before they were empty.
	Reopened int       `json:"reopened"`
	Last     []Emptied `json:"last,omitempty"`
}

// Emptied is when an instance was reported empty, and the answer that had held it: its length, and when it began.
// The answer is left out if it did not end as answers do.
type Emptied struct {
	Machine  string   `json:"machine"`
	Instance string   `json:"instance"`
	AtS      float64  `json:"at_s"`
	Tokens   int      `json:"answer_tokens,omitempty"`
	BeganS   *float64 `json:"answer_began_s,omitempty"`
}

// progressOf takes the time at which the nth was done, counted from 1.
func progressOf(count, done int, nthS func(n int) float64) Progress {
	at := func(share float64) *float64 {
		if n := int(math.Ceil(share * float64(count))); n > 0 && n <= done {
			return new(nthS(n))
		}
		return nil
	}
	return Progress{Count: count, Done: done, HalfS: at(0.5), P90S: at(0.9), AllS: at(1)}
}

// delayed returns a copy that counts from byS earlier, with its times rounded to what a clock can tell.
func (t Timeline) delayed(byS float64) Timeline {
	const stepsPerS = 10_000
	at := func(atS float64) float64 { return math.Round((atS+byS)*stepsPerS) / stepsPerS }
	move := func(timesS ...**float64) {
		for _, atS := range timesS {
			if *atS != nil {
				*atS = new(at(**atS))
			}
		}
	}
	deliver := func(d *Delivery) {
		d.PlannedS = at(d.PlannedS)
		for _, a := range []*Arrivals{&d.Routers, &d.Gates} {
			move(&a.HalfS, &a.P90S, &a.AllS)
			a.Last = slices.Clone(a.Last)
			for i := range a.Last {
				a.Last[i].AtS = at(a.Last[i].AtS)
			}
		}
	}
	move(&t.DurableS, &t.AcknowledgedS)
	deliver(&t.Delivery)
	t.Takeovers = slices.Clone(t.Takeovers)
	for i := range t.Takeovers {
		t.Takeovers[i].LastPlanS = at(t.Takeovers[i].LastPlanS)
		deliver(&t.Takeovers[i].Delivery)
	}
	pools := map[fleet.Pool]Closed{}
	for pool, c := range t.Closed {
		move(&c.HalfS, &c.P90S, &c.AllS)
		c.Last = slices.Clone(c.Last)
		for i := range c.Last {
			c.Last[i].AtS = at(c.Last[i].AtS)
			move(&c.Last[i].BeganS)
		}
		pools[pool] = c
	}
	t.Closed = pools
	return t
}

func latestFirst(a, b Arrival) int {
	return cmp.Or(cmp.Compare(b.AtS, a.AtS), cmp.Compare(a.Node, b.Node))
}
