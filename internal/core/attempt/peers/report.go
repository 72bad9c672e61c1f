package peers

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Entry is one request's place in what its router reports of the fleet. The zero value is counted nowhere.
type Entry struct {
	// inCensus is zero unless the request is counted under it.
	inCensus censusKey
	// unserved is set once the request has been reported as work that needs a peer's room.
	unserved bool
}

// CountArrival adds a new request to the router's report, as it starts here or, if away, at a peer.
func (s *Set) CountArrival(j *job.Job, away bool) {
	if where := whereabouts(j, away); len(s.all) > 0 && !j.Begun() {
		addTo(&s.arrivals, j, where)
	}
}

// CountUnserved reports a request that may leave and has found no room here. Otherwise only work that has started would earn a lease.
func (s *Set) CountUnserved(j *job.Job, entry *Entry) {
	if len(s.all) > 0 && j.MayRunIn.Leaves() && !entry.unserved {
		entry.unserved = true
		addTo(&s.unserved, j, whereabouts(j, false))
	}
}

func whereabouts(j *job.Job, away bool) report.Whereabouts {
	switch residency := j.Residency(); {
	case j.Origin == job.FromOwnArea:
		return report.Neighbour
	case j.IsGuest():
		return report.Guest
	case residency == fleet.Anywhere && away:
		return report.Left
	case residency == fleet.Anywhere:
		return report.Movable
	case away:
		return report.LeftInArea
	case residency == fleet.InArea:
		return report.InArea
	}
	return report.Pinned
}

func addTo(sums *[]report.Arrivals, j *job.Job, where report.Whereabouts) {
	sight := j.Foresee()
	key := report.Arrivals{Class: j.Class.Name, Tier: sight.Profile.Tier, Where: where, Kept: sight.Kept, Waits: j.Traits.Waits}
	key.Adapter, key.MostTokens = j.Adapter, uint32(j.MostTokens())
	key.TooLong = !sight.Kept && !j.CouldComeBack()
	at := slices.IndexFunc(*sums, func(a report.Arrivals) bool {
		return a.Tier == key.Tier && a.Where == key.Where && a.Kept == key.Kept && a.TooLong == key.TooLong && a.Waits == key.Waits &&
			a.Class == key.Class && a.Adapter == key.Adapter
	})
	if at < 0 {
		at, *sums = len(*sums), append(*sums, key)
	}
	if most := &(*sums)[at].MostTokens; *most != 0 && (key.MostTokens == 0 || key.MostTokens > *most) {
		*most = key.MostTokens
	}
	size := j.Size(&sight.Profile)
	(*sums)[at].Add(&size, 1)
}

// Report returns what has happened since the last one. It is nil at a site with no peers.
func (s *Set) Report() *report.Fleet {
	if len(s.all) == 0 {
		return nil
	}
	told := &report.Fleet{Arrivals: s.arrivals, Unserved: s.unserved}
	s.arrivals, s.unserved = nil, nil
	for _, p := range s.all {
		if p.sound(false) {
			told.Links, p.soundAtS = append(told.Links, p.link), s.site.Senses.AwakeS()
		} else if p.up {
			told.Suspended = append(told.Suspended, p.Site)
		}
		if p.justLost() && p.soundAtS >= p.heardS-wire.LeastPeerSilenceS { // a suspended link loses packets, so its silence means little
			told.JustLost = append(told.JustLost, p.Site)
		}
		p.link.Taken, p.link.Declined = 0, 0
		told.Charges = append(told.Charges, p.takeCharges()...)
	}
	return told
}
