package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// An accelerator counts once in the site's power, however many engines run on it and however many gates serve those.

// findShared lists, for each accelerator that several instances have, those instances.
func (e *estimator) findShared() {
	first, groupAt := map[uint64]*instance{}, map[uint64]int{}
	e.shared = nil
	e.identified = !slices.ContainsFunc(e.roster.Members, func(m plan.Member) bool { return !m.Identified })
	for at, m := range e.machines {
		for index, i := range m.instances {
			i.uncounted, i.sharing = 0, false
			for _, id := range e.roster.Members[at].Instances[index].Accelerators {
				if first[id] == nil {
					first[id] = i
					continue
				}
				i.sharing, first[id].sharing = true, true
				if _, known := groupAt[id]; !known {
					groupAt[id], e.shared = len(e.shared), append(e.shared, []*instance{first[id]})
				}
				e.shared[groupAt[id]] = append(e.shared[groupAt[id]], i)
			}
		}
	}
}

// countSharedOnce counts each shared accelerator with the instance that works it hardest, among those whose gates still report.
func (e *estimator) countSharedOnce(nowS float64) {
	for _, group := range e.shared {
		for _, i := range group {
			i.uncounted = 0
		}
	}
	heardAtS := func(i *instance) float64 {
		if i.machine.stopped(nowS) {
			return i.machine.heardAtS
		}
		return nowS
	}
	eachW := func(i *instance) float64 {
		return max(i.profileW(nowS), float64(i.modelW)) / float64(i.Hardware.Profile.Accelerators)
	}
	for _, group := range e.shared {
		counted := slices.MaxFunc(group, func(a, b *instance) int {
			return cmp.Or(cmp.Compare(heardAtS(a), heardAtS(b)), cmp.Compare(eachW(a), eachW(b)))
		})
		for _, i := range group {
			if i != counted {
				i.uncounted++
			}
		}
	}
}

// countedShare is the share of an instance's accelerators that count with it.
func (i *instance) countedShare() float64 {
	return max(1-float64(i.uncounted)/float64(i.Hardware.Profile.Accelerators), 0)
}

// unidentifiedW is the part of the accelerators' draw that may be counted twice. While any gate's ids come from URLs,
// foreign work may be that gate's own. Each gate of an engine reports the whole engine's power, so the excess is the foreign share of each report.
// cohostedW is the rest of it. On a host where an engine may share accelerators unseen, that is all work beyond the busiest engine's.
func (e *estimator) unidentifiedW(nowS float64) (watts, cohostedW float64) {
	if e.identified {
		return 0, 0
	}
	type hostWork struct {
		ownW, mostW float64
		mayShare    bool
	}
	hosts := map[uint32]hostWork{}
	for _, p := range e.pools {
		for _, i := range p.all {
			if i.Foreign == 0 && i.machine.host == 0 {
				continue
			}
			workW, foreignW := max(p.lastW(nowS, i)-p.IdleGain*i.Hardware.Profile.IdleW, 0), 0.0
			if i.Foreign > 0 && !i.sharing {
				foreignW = workW * float64(i.Foreign) / float64(i.Running())
			}
			watts += foreignW
			h := hosts[i.machine.host]
			hosts[i.machine.host] = hostWork{h.ownW + i.countedShare()*workW - foreignW, max(h.mostW, workW), h.mayShare || i.mayShare}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(hosts)) { // a sum in the map's order would not repeat exactly
		if h := hosts[id]; h.mayShare {
			cohostedW += max(h.ownW-h.mostW, 0)
		}
	}
	return watts + cohostedW, cohostedW
}

// sharedKW is work that a forecast expects to fall as instances empty, though their accelerators would stay busy with other engines'.
func (e *estimator) sharedKW() (kw float64) {
	for _, p := range e.pools {
		kw += p.sharedW / 1000
	}
	return kw
}

// lastW is what an instance was last taken to draw.
func (p *pool) lastW(nowS float64, i *instance) float64 {
	if guessed, silent := p.guesses[i.Slot]; silent {
		return guessed.watts
	}
	if !i.machine.heard {
		return p.unheardW(i)
	}
	return p.heardW(nowS, i)
}

// heardW is what an instance draws by its last report. One that hangs may spin with no load, so only a sensor can show that it is idle.
func (p *pool) heardW(nowS float64, i *instance) float64 {
	switch watts := p.watts(nowS, i); {
	case i.suspect:
		return max(watts, p.busyW(i))
	case !i.hung:
		return watts
	case i.measuredW == 0:
		return max(watts, p.busyW(i))
	default:
		return max(watts, i.downW())
	}
}

// unheardW is what an instance is taken to draw if this leader has never heard from it. It may have frozen while busy, so it is not
// taken to empty with the rest unless a meter can check that.
func (p *pool) unheardW(i *instance) float64 {
	if p.MeanW == 0 || p.unchecked {
		return max(p.MeanW, p.busyW(i))
	}
	return max(p.MeanW, p.IdleGain*i.Hardware.Profile.IdleW)
}

// busyW is what an instance draws with one request.
func (p *pool) busyW(i *instance) float64 { return p.gains.BusyGain * i.Hardware.AloneW }
