package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	// mostFleetFaults is the most that a fleet's schedule has.
	mostFleetFaults = 6
	// A run in which a command is never acknowledged is invalid. So no loss of power or extra command comes after
	// lastShare of the run, and power is back by backShare.
	lastShare, backShare = 0.8, 0.9
)

// Schedule returns a copy with that seed and its random faults: of whole sites, of the links between them, and within them.
// Half fall near a command's start, its deadline or its end. Some seeds also call a site that was to receive work.
func (m *MultiSite) Schedule(seed uint64) (*MultiSite, error) {
	faulty := m.Clone()
	faulty.Seed, faulty.Name = seed, fmt.Sprintf("%s-faults-%d", m.Name, seed)
	dice := fleetDice{faultDice: faultDice{random: rand.New(rand.NewPCG(seed, 0xf1ee7))}, plan: m, timetable: &Scenario{DurationS: m.DurationS}}
	for i := range m.Sites {
		site, err := m.bareScenarioAt(i)
		if err != nil {
			return nil, err
		}
		dice.fleets = append(dice.fleets, site.Fleet)
		for at := range m.Events {
			if event, happens := m.Events[at].at(m, i); happens && event.Curtail != nil {
				dice.timetable.Events, dice.called = append(dice.timetable.Events, event), append(dice.called, i)
			}
		}
	}
	for range 1 + seed%mostFleetFaults {
		faulty.Events = append(faulty.Events, dice.fault())
	}
	if site := dice.random.IntN(len(m.Sites)); !slices.Contains(dice.called, site) && dice.oneIn(2) {
		command := &Command{CutKW: dice.between(3, 20) / 100 * dice.fleets[site].ImpossibleKW(), ForS: dice.between(40, 200)}
		atS := min(dice.settledMoment(), lastShare*m.DurationS)
		faulty.Events = append(faulty.Events, FleetEvent{Site: m.Sites[site].Name, Event: Event{AtS: atS, Curtail: command}})
	}
	return faulty, faulty.Complete()
}

type fleetDice struct {
	faultDice
	plan   *MultiSite
	fleets []Fleet
	// timetable has every site's commands, and called the site of each.
	timetable *Scenario
	called    []int
}

// settledMoment leaves the sites time to fill.
func (d fleetDice) settledMoment() float64 {
	return min(max(d.moment(d.timetable), min(settleS, d.plan.DurationS/2)), 0.99*d.plan.DurationS)
}

// site is, as often as not, one that is called.
func (d fleetDice) site() int {
	if len(d.called) > 0 && d.oneIn(2) {
		return pick(d.random, d.called...)
	}
	return d.random.IntN(len(d.plan.Sites))
}

// struck is a site, or all those of its area.
func (d fleetDice) struck(site int) (targets Targets) {
	wholeArea := d.oneIn(4)
	for i, other := range d.plan.Sites {
		if i == site || wholeArea && other.Area == d.plan.Sites[site].Area {
			targets = append(targets, sitePrefix+other.Name)
		}
	}
	return targets
}

func (d fleetDice) fault() FleetEvent {
	site := d.site()
	name, e := d.plan.Sites[site].Name, Event{AtS: d.settledMoment(), BackAfterS: d.between(5, 120)}
	d.fleet = d.fleets[site]
	switch d.random.IntN(8) {
	case 0:
		e.Kill, e.AtS = Targets{sitePrefix + name}, min(e.AtS, lastShare*d.plan.DurationS)
		e.BackAfterS = min(e.BackAfterS, backShare*d.plan.DurationS-e.AtS)
	case 1, 2:
		e.Isolate, e.OneWay = d.struck(site), pick(d.random, "", "", "in", "out")
	case 3:
		e.Delay, e.DelayMs = d.struck(site), d.between(10, 300)
	case 4:
		e.Loss, e.Percent = d.struck(site), d.between(0.1, 5)
	case 5:
		return FleetEvent{Site: name, Event: d.leaderChange(e.AtS)}
	default:
		return FleetEvent{Site: name, Event: d.faultDice.fault(pick(d.random, Kill, Stop, Pause, Isolate, Delay, Loss, Slow), e.AtS)}
	}
	return FleetEvent{Event: e}
}
