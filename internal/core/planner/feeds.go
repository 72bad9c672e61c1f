package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// unmeteredError is the share of its power by which a feed may draw more than its estimate, while no meter confirms that.
const unmeteredError = 0.01

// feed is the estimator's record of one. Its power is reckoned as the site's is, from its own machines and meter.
type feed struct {
	fleet.Feed
	power    *metering.Estimator
	machines []*machine
	// workKW is what its accelerators draw above idle.
	workKW float64
}

// FeedStatus is what a feed draws.
type FeedStatus struct {
	Name     string  `json:"name"`
	Machines int     `json:"machines"`
	PowerKW  float64 `json:"power_kw"`
	// IdleKW is what it would draw with no work at all.
	IdleKW float64 `json:"idle_kw"`
	// Estimated is set while no meter confirms those figures.
	Estimated bool `json:"estimated"`
}

func (e *estimator) initFeeds(feeds []fleet.Feed, site model.Site) {
	site.Limited = true // a command may give any feed a ceiling
	for _, declared := range feeds {
		site.CoolingShare, site.OtherLoadKW, site.Metered = 0, declared.OtherLoadKW, declared.Metered
		e.feeds = append(e.feeds, &feed{Feed: declared, power: metering.New(site)})
	}
	e.latest.Feeds = make([]forecast.Feed, len(feeds))
}

// identity changes with the feed's labels, since what was learned of other machines is of no use.
func (f *feed) identity() string { return fmt.Sprint(f.Name, f.Labels) }

// memory leaves out most of the feed's past. It has no baselines, so it needs only enough to check a late reading against.
func (f *feed) memory() metering.Memory {
	const keptSeconds = 10
	memory := f.power.Memory()
	memory.Seconds = memory.Seconds[max(len(memory.Seconds)-keptSeconds, 0):]
	return memory
}

func (e *estimator) feedID(name string) int {
	return slices.IndexFunc(e.feeds, func(f *feed) bool { return f.Name == name })
}

// FeedMeter takes a reading of a feed's meter.
func (e *estimator) FeedMeter(nowS float64, name string, kw float64) {
	if id := e.feedID(name); id >= 0 {
		e.feeds[id].power.Read(nowS, kw)
	}
}

// findFeeds gives each feed its machines in a new roster.
func (e *estimator) findFeeds() {
	if len(e.feeds) == 0 {
		return
	}
	for _, f := range e.feeds {
		f.machines = nil
	}
	e.latest.FeedsOf = make([][]int, e.roster.SlotCount)
	for at, m := range e.machines {
		var ids []int
		for id, f := range e.feeds {
			if f.Has(e.roster.Members[at].Labels) {
				ids, f.machines = append(ids, id), append(f.machines, m)
			}
		}
		for _, i := range m.instances {
			e.latest.FeedsOf[i.Slot] = ids
		}
	}
}

// observeFeeds follows the pools' lists.
func (e *estimator) observeFeeds(nowS, elapsedS float64) {
	if len(e.feeds) == 0 {
		return
	}
	e.latest.Parallel.Each(len(e.pools), func(id int) { e.pools[id].averageRoles(elapsedS) })
	steeredW := make([]float64, len(e.feeds))
	for _, p := range e.pools {
		for _, i := range p.usable {
			for _, id := range e.latest.FeedsOf[i.Slot] {
				steeredW[id] += i.countedShare() * p.lastW(nowS, i)
			}
		}
	}
	guessed := e.guessing(nowS)
	e.latest.Parallel.Each(len(e.feeds), func(id int) {
		f := e.feeds[id]
		draw := f.draw(nowS)
		draw.Guessed, f.workKW = guessed, (draw.RecentW-draw.IdleW)/1000
		f.power.Advance(nowS, elapsedS, draw, nil, false)
		estimate := forecast.Feed{UnsteeredKW: f.power.KWIf(-steeredW[id] / 1000), MarginKW: f.marginKW() + e.steward.MakeWayKW(id)}
		estimate.IdleKW = f.status().IdleKW
		estimate.OpenW, estimate.SideShare = f.survey()
		e.latest.Feeds[id] = estimate
	})
	e.describeSides()
}

// marginKW is how much more the feed may draw than its estimate.
func (f *feed) marginKW() float64 {
	return f.power.MarginKW() + boolShare(f.power.Status().Estimated)*unmeteredError*f.power.PowerKW()
}

// survey returns what having all of the feed's instances open would add to its idle power, and the share of them that are in side groups.
func (f *feed) survey() (openW, sideShare float64) {
	var sides, all float64
	for _, m := range f.machines {
		for _, i := range m.instances {
			openW, sides, all = openW+i.openW(), sides+boolShare(i.serves != nil || i.pool.revisions.isCanary(i)), all+1
		}
	}
	return openW, numeric.Ratio(sides, all)
}

func (f *feed) draw(nowS float64) (total metering.Draw) {
	for _, m := range f.machines {
		for _, i := range m.instances {
			p, profile := i.pool, &i.Hardware.Profile
			watts := max(p.lastW(nowS, i), i.downW())
			if !m.heard { // the rest of the pool says nothing of a machine that froze before the feed's work was moved
				watts = max(watts, p.busyW(i))
			}
			draw := metering.Draw{Accelerators: profile.Accelerators, IdleW: profile.IdleW, AcceleratorW: watts, RecentW: watts}
			switch {
			case i.away():
				draw = i.awayDraw()
				draw.Accelerators, draw.IdleW = profile.Accelerators, profile.IdleW
			case i.silent || !i.up:
				draw.SilentAccelerators = profile.Accelerators
				draw.SilentLessW, draw.SilentMoreW = watts-p.IdleGain*profile.IdleW, max(p.BusyGain*profile.PrefillW-watts, 0)
			default:
				draw.RecentW = max(p.recentW(i), boolShare(i.suspect)*watts)
			}
			if i.uncounted > 0 {
				draw = draw.Times(i.countedShare())
			}
			total.Add(draw)
		}
	}
	return total
}

// averageRoles finds what the pool's instances draw when they take work, as multiples of their power with one request.
func (p *pool) averageRoles(elapsedS float64) {
	const memoryS = 2
	var packedW, packedAloneW, lightW, lightAloneW float64
	for _, i := range p.usable {
		switch i.Role {
		case plan.Open, plan.Heavy, plan.Cohort, plan.Batch:
			packedW, packedAloneW = packedW+p.recentW(i), packedAloneW+i.Hardware.AloneW
		case plan.Quick, plan.Solo:
			lightW, lightAloneW = lightW+p.recentW(i), lightAloneW+i.Hardware.AloneW
		default:
		}
	}
	packed := cmp.Or(numeric.Ratio(packedW, packedAloneW), p.BusyGain)
	light := cmp.Or(numeric.Ratio(lightW, lightAloneW), packed)
	p.PackedDraw, p.LightDraw = cmp.Or(p.PackedDraw, packed), cmp.Or(p.LightDraw, light)
	numeric.Approach(&p.PackedDraw, packed, elapsedS, memoryS)
	numeric.Approach(&p.LightDraw, light, elapsedS, memoryS)
}

func (f *feed) status() FeedStatus {
	kw := f.power.PowerKW()
	return FeedStatus{Name: f.Name, Machines: len(f.machines), PowerKW: kw, IdleKW: kw - f.workKW, Estimated: f.power.Status().Estimated}
}
