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

// A phase names its last mostNamed nodes or instances, and a timeline mostBusy of those that still have work.
const mostNamed, mostBusy = 5, 10

// Timeline is one command's. Its times are site seconds after From.
type Timeline struct {
	// From is when the command reached the leader or, if that is not known or it did not take effect at once, when it began to bind.
	From time.Time `json:"from" cbor:"-"`
	// DurableS is when a quorum had it on disk, and AcknowledgedS when the leader replied. Only one that took effect at once has them.
	DurableS      *float64 `json:"durable_s,omitempty"`
	AcknowledgedS *float64 `json:"acknowledged_s,omitempty"`
	// Delivery is that of its first plan.
	Delivery
	// Closed has each pool in which it closed an instance that had work.
	Closed map[fleet.Pool]Closed `json:"closed,omitempty"`
	// FollowedS is when those instances were last looked at. Busy names some that still had work then, the oldest answer first.
	FollowedS float64 `json:"followed_s"`
	Busy      []Held  `json:"busy,omitempty"`
	// HeldBy has the API keys and machines that kept closed instances busy for longest past a cut's deadline.
	HeldBy []Share `json:"held_by,omitempty"`
	// Takeovers are the first few changes of the planning controller while it was in force.
	Takeovers []Takeover `json:"takeovers,omitempty"`
}

// Delivery says when a plan was sent, by which controller, and when the nodes had it.
type Delivery struct {
	Leader   string   `json:"leader"`
	PlannedS float64  `json:"planned_s"`
	Routers  Arrivals `json:"routers"`
	Gates    Arrivals `json:"gates"`
	// CutShort is set if that controller was replaced while it still listened, so that more nodes may have had the plan than told it.
	CutShort bool `json:"cut_short,omitempty"`
}

// lastDelivery is that of the latest leader that the timeline names.
func (t *Timeline) lastDelivery() *Delivery {
	if count := len(t.Takeovers); count > 0 {
		return &t.Takeovers[count-1].Delivery
	}
	return &t.Delivery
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
	Node string  `json:"node" cbor:"1,keyasint,omitempty"`
	AtS  float64 `json:"at_s" cbor:"2,keyasint,omitempty"`
}

// Closed says when the instances that were closed while the site was shedding were empty. Last has the latest first.
type Closed struct {
	Progress
	// Reopened more were opened again and given work, or were lost, before they were empty.
	Reopened int    `json:"reopened"`
	Last     []Held `json:"last,omitempty"`
}

// Held is a closed instance, and the answer that had run longest on it. AtS is when the instance was reported empty or, if it
// still has Answers, when those were reported. Nodes of 0.7.0 name no key or request.
type Held struct {
	Machine  string  `json:"machine" cbor:"1,keyasint,omitempty"`
	Instance string  `json:"instance" cbor:"2,keyasint,omitempty"`
	AtS      float64 `json:"at_s" cbor:"3,keyasint,omitempty"`
	Answers  int     `json:"answers,omitempty" cbor:"4,keyasint,omitempty"`
	// Slowdown is its engine's step time over its profile's.
	Slowdown  float32  `json:"slowdown,omitempty" cbor:"5,keyasint,omitempty"`
	APIKey    string   `json:"api_key,omitempty" cbor:"6,keyasint,omitempty"`
	RequestID string   `json:"request_id,omitempty" cbor:"7,keyasint,omitempty"`
	Tokens    int      `json:"answer_tokens,omitempty" cbor:"8,keyasint,omitempty"`
	BeganS    *float64 `json:"answer_began_s,omitempty" cbor:"9,keyasint,omitempty"`
}

// Share is an API key's or a machine's part in a slow cut: the closed instances that it held past the deadline, and the sum of
// their seconds that are put down to it. Tokens is the length of the longest of their answers. A machine with no Slowdown is
// named for answers that it took in the cut.
type Share struct {
	APIKey    string  `json:"api_key,omitempty" cbor:"1,keyasint,omitempty"`
	Instances int     `json:"instances" cbor:"2,keyasint,omitempty"`
	OverS     float64 `json:"over_s" cbor:"3,keyasint,omitempty"`
	Tokens    int     `json:"longest_answer_tokens" cbor:"4,keyasint,omitempty"`
	Machine   string  `json:"machine,omitempty" cbor:"5,keyasint,omitempty"`
	Slowdown  float32 `json:"slowdown,omitempty" cbor:"6,keyasint,omitempty"`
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
	hold := func(instances []Held) []Held {
		instances = slices.Clone(instances)
		for i := range instances {
			instances[i].AtS = at(instances[i].AtS)
			move(&instances[i].BeganS)
		}
		return instances
	}
	move(&t.DurableS, &t.AcknowledgedS)
	t.FollowedS, t.Busy = at(t.FollowedS), hold(t.Busy)
	deliver(&t.Delivery)
	t.Takeovers = slices.Clone(t.Takeovers)
	for i := range t.Takeovers {
		t.Takeovers[i].LastPlanS = at(t.Takeovers[i].LastPlanS)
		deliver(&t.Takeovers[i].Delivery)
	}
	pools := map[fleet.Pool]Closed{}
	for pool, c := range t.Closed {
		move(&c.HalfS, &c.P90S, &c.AllS)
		c.Last = hold(c.Last)
		pools[pool] = c
	}
	t.Closed = pools
	return t
}

func latestFirst(a, b Arrival) int {
	return cmp.Or(cmp.Compare(b.AtS, a.AtS), cmp.Compare(a.Node, b.Node))
}
