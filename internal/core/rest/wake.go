package rest

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// Only returnShare of the wakes are counted on, so a few more machines wake than are needed.
	returnShare = 0.9
	// wakeShare of a site's machines may begin to wake in a minute, which bounds inrush and the load on its image servers.
	wakeShare = 0.2
	// Under a limit, room to wake machines counts only as it lasts for about spareS, and spareShare of their saving stays spare.
	spareS, spareShare = 180.0, 0.02
)

// wake orders on the machines that the reserve needs, and then those that the limits have room for.
func (r *round) wake() {
	elapsedS, most := r.nowS-r.pacedS, wakeShare*float64(len(r.Machines))/60
	r.wakes, r.pacedS = min(r.wakes+most*elapsedS, max(2*most, 1)), r.nowS
	r.riseKW = min(r.riseKW+r.RiseKWPerS*elapsedS, 0)
	r.findFeedRoom()
	if len(r.in[Off])+len(r.in[Stopping]) == 0 {
		r.spareKW = 0
		return
	}

	off := r.wakeOrder()
	savedKW, bootKW := 0.0, 0.0
	for _, m := range off {
		savedKW += m.SavesKW
	}
	for _, m := range r.in[Waking] {
		bootKW += m.BootKW
	}
	roomKW := r.roomKW(elapsedS, savedKW)
	order := func(m *Machine) {
		r.to[m.Name] = Waking
		add(r.coming, m, returnShare)
		r.takeFeedRoom(m)
		riseKW := m.SavesKW + m.BootKW
		r.wakes, roomKW, savedKW, bootKW = r.wakes-1, roomKW-riseKW, savedKW-m.SavesKW, bootKW+m.BootKW
		r.spareKW = max(r.spareKW-riseKW, 0)
		if r.RiseKWPerS > 0 {
			r.riseKW -= riseKW
		}
	}
	mayOrder := func(m *Machine) bool { return r.wakes >= 1 && r.to[m.Name] != Waking }
	// The reserve outranks a feed's ceiling, but takes first the machines that break none.
	for _, anyFeed := range []bool{false, true} {
		for _, m := range off {
			if mayOrder(m) && r.lacks(m, least, 1) && (anyFeed || r.feedsFit(m, idleRoom)) {
				order(m)
			}
		}
	}
	for _, m := range off {
		// A machine draws more while it boots than when it is idle, so the last few stay off until the others are back.
		surges := bootKW > 0 && bootKW+m.BootKW > savedKW-m.SavesKW+r.SurgeKW
		wakes := r.to[m.Name] != Waking && roomKW >= m.SavesKW+m.BootKW && !surges && (m.Needed || r.lacks(m, wanted, 1))
		if wakes && r.feedsAdmit(m) && mayOrder(m) && r.riseKW == 0 {
			order(m)
		}
	}
}

// wakeOrder lists the machines that have been ordered off. Those of the racks with fewest machines on come first, since the reserve
// must cover the loss of the fullest. One that is still shutting down would wake a minute later than one that is off.
func (r *round) wakeOrder() (off []*Machine) {
	racks, places := map[uint16]int{}, map[*Machine]int{}
	for _, m := range slices.Concat(r.in[Awake], r.in[Waking]) {
		racks[m.Rack]++
	}
	for _, state := range []State{Off, Stopping} {
		from := len(off)
		for _, m := range r.in[state] {
			if r.to[m.Name] != Waking {
				racks[m.Rack]++
				off, places[m] = append(off, m), racks[m.Rack]
			}
		}
		slices.SortStableFunc(off[from:], func(a, b *Machine) int { return places[a] - places[b] })
	}
	return off
}

// roomKW is how much power may go to machines that the reserve does not need.
func (r *round) roomKW(elapsedS, savedKW float64) float64 {
	kw := min(-r.LackKW, r.roomAheadKW()) - spareShare*savedKW
	numeric.Approach(&r.spareKW, numeric.Clamp(kw, 0, 2*savedKW), elapsedS, spareS)
	r.spareKW = numeric.Clamp(kw, 0, r.spareKW)
	if kw > 1.25*savedKW { // room for all of them, even as they boot, is no noise
		return kw
	}
	return r.spareKW
}

// roomAheadKW is the least room under the ceilings that would start before a machine could wake and rest again. One that is
// waking draws more than an idle one, and cannot be stopped.
func (r *round) roomAheadKW() float64 {
	kw := math.Inf(1)
	for _, ceiling := range r.ledger.Ceilings {
		if ceiling.InS < r.settings.SlowWakeS()+plan.NoticeS && r.settings.Mode.Rests() {
			kw = min(kw, ceiling.RoomKW)
		}
	}
	return kw
}
