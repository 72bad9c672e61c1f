package rest

import "slices"

const (
	// makeWayShare of a feed's room above its idle power is the most that its work gives up at a time, for machines that wait to wake.
	makeWayShare = 0.1
	// After makeWayS, no idle instance is left open in their way, and the feed's power shows those that took work meanwhile.
	makeWayS = 5.0
)

// Feed is a supply of power that some machines share. No machine rests for its ceiling, but only the reserve wakes one through it.
type Feed struct {
	// RoomKW is how far it is under the lowest ceiling that holds during a wake, and IdleRoomKW how far it would be with no work.
	// Both are infinite if it has none.
	RoomKW, IdleRoomKW float64
	// SavedKW is how much less than idle its meter shows its resting machines to draw. The rest of their saving is not in its room.
	SavedKW float64
}

// feedRoom is what a round has left of a Feed. wantedKW is the rise of the machines that are to wake next, and some have been since wantedFromS.
type feedRoom struct {
	Feed
	wantedKW, wantedFromS float64
}

func presentRoom(f *feedRoom) float64 { return f.RoomKW }
func idleRoom(f *feedRoom) float64    { return f.IdleRoomKW }

func (f *feedRoom) riseKW(m *Machine) float64 { return min(m.SavesKW, f.SavedKW) + m.BootKW }

// MakeWayKW is how much of a feed's ceiling its work should leave free, so that the next machines can wake within it.
func (s *Steward) MakeWayKW(feed int) float64 {
	if feed >= len(s.feeds) {
		return 0
	}
	return s.feeds[feed].wantedKW
}

// findFeedRoom sets room aside for the machines that have been ordered on, until they are read to be.
func (r *round) findFeedRoom() {
	feeds := make([]feedRoom, len(r.Feeds))
	for id, feed := range r.Feeds {
		if feeds[id] = (feedRoom{Feed: feed, wantedFromS: r.nowS}); r.MakeWayKW(id) > 0 {
			feeds[id].wantedFromS = r.feeds[id].wantedFromS
		}
	}
	r.feeds, r.heldOff = feeds, nil
	for _, m := range r.in[Waking] {
		if !m.Heard && r.Reading(m.Name).Power != PowerOn {
			r.makeWay(m)
			r.takeFeedRoom(m)
		}
	}
}

func (r *round) takeFeedRoom(m *Machine) {
	for _, id := range m.Feeds {
		f := &r.feeds[id]
		riseKW := f.riseKW(m)
		f.RoomKW, f.IdleRoomKW, f.SavedKW = f.RoomKW-riseKW, f.IdleRoomKW-riseKW, max(f.SavedKW-m.SavesKW, 0)
	}
}

func (r *round) feedsFit(m *Machine, room func(*feedRoom) float64) bool {
	return !slices.ContainsFunc(m.Feeds, func(id int) bool { return room(&r.feeds[id]) < r.feeds[id].riseKW(m) })
}

// feedsAdmit reports whether a machine that would wake has room on all its feeds. If their idle power leaves that, their work is asked to make way.
func (r *round) feedsAdmit(m *Machine) bool {
	if !r.feedsFit(m, idleRoom) {
		r.heldOff = append(r.heldOff, m.Name)
		return false
	}
	r.makeWay(m)
	tooSoon := func(id int) bool { return r.nowS < r.feeds[id].wantedFromS+makeWayS }
	return r.feedsFit(m, presentRoom) && !slices.ContainsFunc(m.Feeds, tooSoon)
}

func (r *round) makeWay(m *Machine) {
	for _, id := range m.Feeds {
		if f := &r.feeds[id]; f.wantedKW == 0 || f.wantedKW+f.riseKW(m) < makeWayShare*f.IdleRoomKW {
			f.wantedKW += f.riseKW(m)
		}
	}
}
