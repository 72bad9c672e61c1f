package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Guests are the requests that other sites send here. They are traffic like any other, but for two things: they get only
// the room that this site's own limits leave, and they are the first to go when a limit needs it back.

// Hosts reports whether the site takes guests at all. It takes none in a cut, where they would only move power within the called area.
// Nor does it before a scheduled cut, whose baseline they would raise.
func (a *Allocator) Hosts() bool {
	return (a.order == nil || a.order.OnlyCeilings()) && a.NoticeKW == 0 && a.f.UnheardS == 0 && a.f.WatchedS >= warmS
}

// GuestRoom is how many packed instances of each pool all guests together may fill: within the latency targets and every limit,
// by packing alone, and with a commitment still on offer. present is their load now, outside the keepers.
// Pools share the power in the proportions of asked.
func (a *Allocator) GuestRoom(present, asked []forecast.Load) []float64 {
	rooms := make([]float64, len(a.f.Pools))
	if !a.Hosts() {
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
		presentKW += gainKW * (guestsW(p, present[id]) + guestsW(p, p.Away.KeptGuests))
		askedKW += gainKW * guestsW(p, asked[id])
		cachedW, _ := packedW(p, asked[id])
		cachedKW += gainKW * cachedW
	}
	times := numeric.Ratio(a.grantKW(presentKW, numeric.Ratio(askedKW-cachedKW, cachedKW)), askedKW)
	kept := 1 - a.ladder.routing(a.chosen.uses).TurnedAway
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
