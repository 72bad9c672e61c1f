package allocate

import (
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

// Guests are the requests that other sites send here. They are traffic like any other, but for two things: they get only
// the room that this site's own limits leave, and they are the first to go when a limit needs it back.

// guests is the Guests lever. Its use is the share by which grants are lowered.
type guests struct{ e *forecast.Estimate }

func (*guests) easePerS() float64 { return 0.1 }

func (*guests) after(use float64) float64 { return use + 0.25 }

func (l *guests) weigh(e *forecast.Estimate) (most float64) {
	const leastShare = 1e-3
	l.e = e
	for _, f := range e.Flows {
		if f != nil && f.GuestShare > leastShare {
			return 1
		}
	}
	return 0
}

func (l *guests) pull(use float64, moves forecast.Moves) {
	for id, f := range l.e.Flows {
		if f != nil {
			moves[id].Taken += use * f.GuestShare
		}
	}
}

// Hosts reports whether the site takes guests at all. It takes none in a cut, where they would only move power within the called area.
// Nor does it before a scheduled cut, whose baseline they would raise.
func (a *Allocator) Hosts(order *plan.Order) bool {
	return (order == nil || order.OnlyCeilings()) && a.NoticeKW == 0 && a.f.UnheardS == 0 && a.f.WatchedS >= warmS
}

// GuestRoom is how many packed instances of each pool all guests together may fill: within the latency targets and every limit,
// by packing alone, and with a commitment still on offer. present is their load now.
// Pools share the power in the proportions of asked. Call it after Step, with the same order.
func (a *Allocator) GuestRoom(present, asked []forecast.Load, order *plan.Order) []float64 {
	rooms := make([]float64, len(a.f.Pools))
	if !a.Hosts(order) {
		return rooms
	}
	gainKW := a.f.Site.SettledGain / 1000
	presentKW, askedKW, cachedKW, sizes := 0.0, 0.0, 0.0, make([]float64, len(rooms))
	for id, p := range a.f.Pools {
		if len(p.Instances) == 0 {
			continue
		}
		own := p.InstancesFor(p.SteadyLoad(nil), p.PackedS()) - p.InstancesFor(present[id], p.PackedS())
		rooms[id], sizes[id] = max(guestShare*float64(p.Uncapped())-own, 0), p.InstancesFor(asked[id], p.PackedS())
		presentKW += gainKW * guestsW(p, present[id])
		askedKW += gainKW * guestsW(p, asked[id])
		cachedW, _ := packedW(p, asked[id])
		cachedKW += gainKW * cachedW
	}
	times := numeric.Ratio(a.grantKW(presentKW, numeric.Ratio(askedKW-cachedKW, cachedKW), order), askedKW)
	if onceOnly && slices.ContainsFunc(a.f.Pools, func(p *forecast.Pool) bool { return p.Priced }) {
		times = a.guestTimes(present, asked, order)
	}
	kept := 1 - max(a.Standing.Uses[Guests], a.Steering.Uses[Guests])
	for id, size := range sizes {
		if size > 0 {
			rooms[id] = kept * min(rooms[id], times*size)
		}
	}
	return rooms
}

// guestsW is the power that a grant sets aside for a load. Its contexts are cached only at the site that sends it, so it is priced
// as if none were. Each context is read only once, so that reading may also use the power that guestPowerShare leaves.
// Guests who are here have the same price, so a grant grows by the power that they prove not to need.
func guestsW(p *forecast.Pool, load forecast.Load) float64 {
	cachedW, _ := packedW(p, load)
	uncachedW, _ := packedW(p, load.Uncached())
	return max(cachedW, guestPowerShare*uncachedW)
}

var onceOnly = trial.On("MISS_ONCE", true)

// guestTimes is how many times the asked load all guests together may bring. A guest's context is read once, and then hits.
// So the guests that are here cost what the site's own turns do, and only those that are yet to come cost a miss as well.
func (a *Allocator) guestTimes(present, asked []forecast.Load, order *plan.Order) float64 {
	var presentKW, askedKW, rereadKW float64
	for id, p := range a.f.Pools {
		if len(p.Instances) == 0 {
			continue
		}
		presentW, _ := packedW(p, present[id])
		askedW, _ := packedW(p, asked[id])
		presentKW, askedKW = presentKW+p.LooseFactor()*presentW/1000, askedKW+p.LooseFactor()*askedW/1000
		rereadKW += plan.ReadJ(&p.Profile, asked[id].CachedTokens) / 1000
	}
	spareKW := a.spareKW(order)
	if askedKW == 0 || math.IsInf(spareKW, 1) {
		return math.Inf(1)
	}
	lasting := guestPowerShare * max(presentKW+spareKW/a.f.Site.SettledGain, 0) / askedKW
	// While contexts are read again their answers have yet to build up, so the two costs do not peak together.
	firstKW := max(rereadKW+arrivingShare*askedKW, askedKW)
	atOnce := presentKW/askedKW + guestPowerShare*a.suddenKW(order)/firstKW
	times := min(a.opening.follow(a.f.NowS, max(atOnce, 0)), lasting)
	if trial.Traced && int(a.f.NowS*5)%20 == 0 {
		fmt.Printf("\nGRANT t %.0f kw %.0f present %.0f asked %.0f reread %.0f spare %.0f sudden %.0f lasting %.2f atOnce %.2f", a.f.NowS, a.f.Site.KW, presentKW, askedKW, rereadKW, spareKW, a.suddenKW(order), lasting, atOnce)
	}
	return times
}

var arrivingShare = trial.Knob("ARRIVING", 0.5)
