package planner

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const (
	// loosestS is beyond any target.
	loosestS = 3600
	// unlisted holds the instances of pools that only their gates' configs have. Their power counts, but they are not steered.
	unlisted fleet.Pool = "(unlisted)"
)

// pool is the estimator's record of one pool. The part that it embeds is made anew for each plan.
type pool struct {
	forecast.Pool
	name         fleet.Pool
	defaultClass fleet.ClassID
	// all has every instance, and usable those that may take work, in the same order.
	all, usable []*instance
	// prepares is Settings.Prepare.
	prepares  bool
	revisions *revisions
	hardware  []*forecast.Hardware
	// adapters has the LoRA adapters of each instance that has any.
	adapters map[plan.Slot][]string
	gains    metering.Gains
	traffic  *traffic
	paces    paces
	guesses  guesses
	// unchecked is set while the site is held back, most of it has been heard, and no meter is believed.
	unchecked bool
	// commonest is Typical as its gates declare it.
	commonest *forecast.Hardware
	overlap   overlap
	workers   workers
	long      longPrompts
	mix       contextMix
	tier      tierRecord
	reserve   rest.Reserve
	// moves are the last plan's.
	moves forecast.Moves
	// hostW is the site's power for each accelerator's host.
	hostW    float64
	searches searches

	// shared counts the usable instances with work from outside Ebbgate.
	shared int
	draw   metering.Draw
	// sharedW is the part of its instances' work that is on accelerators which count with other instances.
	sharedW float64
	// Scratch space.
	keys, sorting []uint64
	busyScratch   []*forecast.Instance
}

func newPool(id int, name fleet.Pool, classes fleet.Classes, traffic *traffic) *pool {
	p := &pool{name: name, defaultClass: classes.DefaultFor(name), gains: metering.NewGains(), traffic: traffic}
	p.Pool = forecast.Pool{ID: id, PerTokenS: loosestS, FirstS: loosestS, Slowdown: 1}
	p.paces.random = rand.New(rand.NewPCG(uint64(id), 0))
	for _, c := range classes {
		if c.Allows(name) {
			p.PerTokenS = min(p.PerTokenS, c.PerTokenS())
			p.FirstS = min(p.FirstS, c.FirstS)
		}
	}
	return p
}

func (p *pool) add(i *instance, spec *plan.Instance) {
	at := slices.IndexFunc(p.hardware, func(h *forecast.Hardware) bool { return reflect.DeepEqual(&h.Profile, &spec.Profile) })
	if at < 0 {
		at = len(p.hardware)
		p.hardware = append(p.hardware, &forecast.Hardware{Profile: spec.Profile, AloneW: spec.Profile.DecodeW(1), WorkRatio: 1})
	}
	i.Hardware, p.all = p.hardware[at], append(p.all, i)
	if len(spec.Adapters) > 0 {
		p.adapters[i.Slot] = spec.Adapters
	}
}

// adoptInstances scatters them, so that those a cut wakes are on different machines and one failure takes few.
// It moves them into that order in memory too, or a large fleet's step would be mostly waiting for memory.
func (p *pool) adoptInstances() {
	p.Instances = nil
	if len(p.all) == 0 {
		return
	}
	slices.SortFunc(p.all, func(a, b *instance) int { return cmp.Compare(a.Slot.Scattered(), b.Slot.Scattered()) })
	inOrder, counts := make([]instance, len(p.all)), map[*forecast.Hardware]int{}
	for at, i := range p.all {
		inOrder[at] = *i
		inOrder[at].setAnswers(i.Answers, nil)
		p.all[at], i.machine.instances[i.Slot-i.machine.firstSlot] = &inOrder[at], &inOrder[at]
		counts[i.Hardware]++
	}
	p.commonest = slices.MaxFunc(p.hardware, func(a, b *forecast.Hardware) int { return counts[a] - counts[b] })
	p.reviseTypical(0)
	p.Profile = p.Typical.Slowed(p.Slowdown)
}

// compareHardware sets each profile beside the typical one, on the pool's work.
func (p *pool) compareHardware() {
	load := p.SteadyLoad(nil)
	if load.Requests == 0 || len(p.hardware) < 2 {
		return
	}
	for _, h := range p.hardware {
		profile := h.Profile
		profile.PerPromptTokenMs /= numeric.Clamp(p.Overlap, 1, float64(profile.NamedRanks()))
		profile.PerPromptTokenMs *= p.workers.ownShare()
		h.WorkRatio = load.WorkS(&profile) / load.WorkS(&p.Typical)
	}
}

// usualSlowdown is an instance's, kept near its pool's.
// An engine that serves only short answers is timed poorly, and must not speak for the rest.
func (p *pool) usualSlowdown(i *forecast.Instance) float64 {
	const nearShare = 0.06
	return numeric.Clamp(p.SlowdownOf(i), (1-nearShare)*p.Slowdown, (1+nearShare)*p.Slowdown)
}

func (p *pool) watts(nowS float64, i *instance) float64 {
	if i.serves != nil {
		return p.recentW(i)
	}
	if i.Running() == 0 {
		return p.gains.IdleGain * i.profileW(nowS)
	}
	return p.gains.BusyGain * i.profileW(nowS)
}

// recentW is an instance's mean power between its last two reports.
func (p *pool) recentW(i *instance) float64 {
	idleW := i.Hardware.Profile.IdleW
	watts := max(float64(i.modelW), idleW)
	if i.Foreign > 0 { // a gate's own tests are not in its figure
		watts = max(watts, i.Hardware.AloneW)
	}
	if i.serves != nil { // it wakes and empties several times between two readings, so it has one gain
		return p.gains.BusyGain * watts
	}
	busyShare := min(numeric.Ratio(watts-idleW, i.Hardware.AloneW-idleW), 1)
	return watts * numeric.Between(p.gains.IdleGain, p.gains.BusyGain, busyShare)
}

func boolShare(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
