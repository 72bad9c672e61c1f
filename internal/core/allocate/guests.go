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
// by packing alone, and with a commitment still on offer. present is their load now.
// Pools share the power in the proportions of asked.
func (a *Allocator) GuestRoom(present, asked []forecast.Load) []float64 {
	rooms := make([]float64, len(a.f.Pools))
	if !a.Hosts() {
		return rooms
	}
	var power guestPower
	sizes := make([]float64, len(rooms))
	for id, p := range a.f.Pools {
		if len(p.Instances) == 0 {
			continue
		}
		own := p.InstancesFor(p.SteadyLoad(nil), p.PackedS()) - p.InstancesFor(present[id], p.PackedS())
		rooms[id], sizes[id] = max(guestShare*float64(p.Uncapped())-own, 0), p.InstancesFor(asked[id], p.PackedS())
		power.add(p, present[id], asked[id])
	}
	times := numeric.Ratio(a.grantKW(&power), power.askedKW)
	kept := 1 - a.ladder.routing(a.chosen.uses).TurnedAway
	for id, size := range sizes {
		if size > 0 {
			rooms[id] = kept * min(rooms[id], times*size)
		}
	}
	return rooms
}
