package planner

import (
	"cmp"
	"math"
	"reflect"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// settledReadingS is how long a load must hold before a one-second power reading reflects it.
	settledReadingS = 2.5
	// toleratedOverflow is the share of requests that may miss the open set before it grows.
	toleratedOverflow = 0.05
	// loosestS is beyond any target.
	loosestS = 3600
	// unlisted holds the instances of pools that only their gates' configs have. Their power counts, but they are not steered.
	unlisted fleet.Pool = "(unlisted)"
)

// learned is what a pool's traffic and readings have taught.
type learned struct {
	metering.Gains
	// MeanW is what an instance draws, on average over the pool.
	MeanW float64
	// Headroom multiplies the room that the model asks for. Overflow raises it.
	Headroom float64
	// StartedPerS and OverflowPerS are recent rates.
	StartedPerS, OverflowPerS float64
	Lanes                     lanes
}

// pool is the planner's picture of one pool.
type pool struct {
	learned
	// id is its position among this planner's pools.
	id   int
	name fleet.Pool
	home fleet.ClassID
	// perTokenS and firstS are the strictest targets of the classes that it serves.
	perTokenS, firstS float64
	prepares          bool
	traffic           *traffic
	instances         []*instance
	hardware          []*hardware
	// adapters has the LoRA adapters of each instance that has any.
	adapters map[plan.Slot][]string
	// typical is the most common profile, which is the reference for the pool's work. profile is the same at the observed speed.
	typical, profile model.Profile
	slowdown         float64
	// packed is a reference instance's room at packedPace.
	packed room

	started, overflowed int // since the last step
	// homes counts the instances that the last plan left open to conversations.
	homes   int
	split   split
	guesses guesses
	keepers keepers
	// Scratch space.
	work  work
	keys  []uint64
	spare []*instance

	// What follows is recomputed at each step.
	usable []*instance // after rank, the longest busy first
	ranked bool
	shared int // usable instances with work from outside Ebbgate
	// kept counts the instances that rank puts first for their adapters, with at most perAdapter for each.
	kept, perAdapter int
	busy             int
	usableW          float64
	draw             metering.Draw
}

// hardware is what instances with one profile share.
type hardware struct {
	profile model.Profile
	count   int
	aloneW  float64
	// workRatio is its time for the pool's work over the reference profile's.
	workRatio float64
}

func (h *hardware) room(slowdown, tokenS float64) room {
	return roomOf(&h.profile, slowdown, h.workRatio, tokenS)
}

func newPool(id int, name fleet.Pool, classes []class, traffic *traffic) *pool {
	p := &pool{id: id, name: name, perTokenS: loosestS, firstS: loosestS, traffic: traffic, slowdown: 1}
	p.learned = learned{Gains: metering.NewGains(), Headroom: 1}
	for _, c := range classes {
		if slices.Contains(c.pools, id) {
			p.perTokenS, p.firstS = min(p.perTokenS, c.target.PerTokenS()), min(p.firstS, c.target.FirstS)
		}
	}
	return p
}

func (p *pool) add(i *instance, spec *plan.Instance) {
	at := slices.IndexFunc(p.hardware, func(h *hardware) bool { return reflect.DeepEqual(&h.profile, &spec.Profile) })
	if at < 0 {
		at, p.hardware = len(p.hardware), append(p.hardware, &hardware{profile: spec.Profile, aloneW: spec.Profile.DecodeW(1), workRatio: 1})
	}
	i.hardware, p.instances = p.hardware[at], append(p.instances, i)
	i.hardware.count++
	if len(spec.Adapters) > 0 {
		p.adapters[i.slot] = spec.Adapters
	}
}

// adoptInstances scatters them, so that those a cut wakes are on different machines and one failure takes few.
// It moves them into that order in memory too, or a large fleet's step would be mostly waiting for memory.
func (p *pool) adoptInstances() {
	if len(p.instances) == 0 {
		return
	}
	slices.SortFunc(p.instances, func(a, b *instance) int { return cmp.Compare(a.slot.Scattered(), b.slot.Scattered()) })
	inOrder := make([]instance, len(p.instances))
	for at, i := range p.instances {
		inOrder[at] = *i
		p.instances[at], i.machine.instances[i.slot-i.machine.firstSlot] = &inOrder[at], &inOrder[at]
	}
	p.typical = slices.MaxFunc(p.hardware, func(a, b *hardware) int { return a.count - b.count }).profile
}

// compareHardware sets each profile beside the reference, on the work of a demand.
func (p *pool) compareHardware(d demand) {
	if l := p.traffic.settled(d); l.requests > 0 && len(p.hardware) > 1 {
		for _, h := range p.hardware {
			h.workRatio = l.workS(&h.profile) / l.workS(&p.typical)
		}
	}
}

// adjustHeadroom grows the least open set while requests overflow it, and lets it shrink back slowly.
func (p *pool) adjustHeadroom(elapsedS float64, atLeast bool) {
	excess := p.OverflowPerS/max(p.StartedPerS, 1e-9) - toleratedOverflow
	if atLeast && excess > 0 {
		p.Headroom = min(p.Headroom*math.Exp(elapsedS*min(excess, 0.1)), 20)
	} else {
		approach(&p.Headroom, 1, elapsedS, heldForS)
	}
}

func (p *pool) watts(nowS float64, i *instance) float64 {
	if i.running() == 0 {
		return p.IdleGain * i.profileW(nowS)
	}
	return p.BusyGain * i.profileW(nowS)
}

// wakeW is what a reference instance's first request costs.
func (p *pool) wakeW() float64 {
	if len(p.instances) == 0 {
		return 0
	}
	return p.BusyGain*p.profile.DecodeW(1) - p.IdleGain*p.profile.IdleW
}

// slowdownOf is an instance's step time over its profile's, or its pool's until it has been busy.
func (p *pool) slowdownOf(i *instance) float64 { return cmp.Or(float64(i.slowdown), p.slowdown) }

// stallTokens is the longest prompt that an answer which has just begun can wait for.
func (p *pool) stallTokens() float64 { return p.firstS / 2 / p.typical.PrefillS(1) }

// quickTokens is the longest answer that a lightly loaded instance ends by a cut's deadline.
func (p *pool) quickTokens() float64 {
	if len(p.instances) == 0 {
		return 0
	}
	return (deadlineS - actS) / (p.slowdown * p.typical.DecodeS(2))
}
