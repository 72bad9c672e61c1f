package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	// allSites is the target that stands for every site, and sitePrefix starts one that names a site.
	allSites   = "sites"
	sitePrefix = "site/"
)

// FleetEvent is an event at one site, a command for an area or, with neither, a fault of whole sites or of their links.
type FleetEvent struct {
	Site  string `yaml:"site,omitempty"`
	Area  string `yaml:"area,omitempty"`
	Event `yaml:",inline"`
}

func (e *FleetEvent) validate(m *MultiSite) error {
	kind := e.Kind()
	switch {
	case e.Site != "" && e.Area != "":
		return errors.New("has both site and area: give one")
	case e.Site != "":
		return e.validateAtSite(m)
	case e.Times != 0:
		return errors.New("times: goes only with a fault at one site")
	case e.Area != "" && !slices.ContainsFunc(m.Sites, func(site Site) bool { return site.Area == e.Area }):
		return fmt.Errorf("area: is %.50q, but no site is in it", e.Area)
	case e.Area != "" && (kind != Curtail && kind != Release || e.FeedName() != ""):
		return errors.New("area: goes only with a curtail or release of whole sites")
	case e.Area == "" && !slices.Contains([]Kind{Kill, Isolate, Delay, Loss}, kind):
		return errors.New("give its site or area: with neither, an event can only kill, isolate, delay or lose the packets of whole sites")
	}
	for _, target := range slices.Concat(e.Targets(), e.From) {
		if len(m.sitesNamed(Targets{target})) == 0 {
			return fmt.Errorf("unknown target %.50q: write site/NAME for one of the fleet's, or sites; for a node, give the event's site", target)
		}
	}
	return e.validateApartFromTargets(&Scenario{DurationS: m.DurationS})
}

func (e *FleetEvent) validateAtSite(m *MultiSite) error {
	i := slices.IndexFunc(m.Sites, func(site Site) bool { return site.Name == e.Site })
	if i < 0 {
		return fmt.Errorf("site: is %.50q, which is not among the fleet's", e.Site)
	}
	s, err := m.bareScenarioAt(i)
	if err != nil {
		return fmt.Errorf("site %s: %w", e.Site, err)
	}
	return e.Event.validate(s)
}

// sitesNamed returns the positions of the sites among the targets.
func (m *MultiSite) sitesNamed(targets Targets) (named []int) {
	for i, site := range m.Sites {
		if slices.ContainsFunc(targets, func(t string) bool { return t == allSites || t == "all" || strings.EqualFold(t, sitePrefix+site.Name) }) {
			named = append(named, i)
		}
	}
	return named
}

// at returns the event as it happens at one site, if it does.
func (e *FleetEvent) at(m *MultiSite, i int) (event Event, happens bool) {
	site := &m.Sites[i]
	switch {
	case e.Site != "":
		return e.Event, e.Site == site.Name
	case e.Area != "":
		return e.partAt(m, i), e.Area == site.Area
	default:
		outage := Event{AtS: e.AtS, Kill: Targets{"all"}, Outage: true, Outside: e.Outside, BackAfterS: e.BackAfterS}
		return outage, slices.Contains(m.sitesNamed(e.Kill), i)
	}
}

// AreaEvents returns an area's commands and releases, in order and at the fleet's scale, and the site that is given them.
// That is the area's first which has power at each of them or, failing that, its first.
func (m *MultiSite) AreaEvents(area string) (events []Event, taker int) {
	for _, e := range m.Events {
		if e.Area != area {
			continue
		}
		if e.Curtail != nil {
			e.Curtail = new(*e.Curtail)
			e.Curtail.CutKW, e.Curtail.LimitKW = m.Scale*e.Curtail.CutKW, m.Scale*e.Curtail.LimitKW
		}
		events = append(events, e.Event)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	for at, site := range m.Sites {
		if site.Area == area && !slices.ContainsFunc(events, func(e Event) bool { return m.darkAt(at, e.AtS) }) {
			return events, at
		}
	}
	return events, slices.IndexFunc(m.Sites, func(site Site) bool { return site.Area == area })
}

// darkAt reports whether a site has no power at some time in which it would record a call.
func (m *MultiSite) darkAt(site int, callS float64) bool {
	const recordingS = 1
	return slices.ContainsFunc(m.Events, func(e FleetEvent) bool {
		return e.Site == "" && slices.Contains(m.sitesNamed(e.Kill), site) && e.AtS < callS+recordingS && (e.BackAfterS == 0 || callS < e.AtS+e.BackAfterS)
	})
}

// partAt stands for an area's command in one site's timetable. Its size goes by accelerators, and is never sent.
func (e *FleetEvent) partAt(m *MultiSite, i int) Event {
	event := e.Event
	event.ForArea = true
	if event.Curtail == nil {
		return event
	}
	event.MayNotArrive = !e.canArrive(m)
	size := func(site Site) float64 { return site.own.Fleet.ImpossibleKW() * cmp.Or(site.Scale, 1) }
	areaSize := 0.0
	for _, site := range m.Sites {
		if site.Area == e.Area {
			areaSize += size(site)
		}
	}
	part := *e.Curtail
	part.CutKW *= size(m.Sites[i]) / areaSize
	part.LimitKW *= size(m.Sites[i]) / areaSize
	event.Curtail = &part
	return event
}

// canArrive reports whether, between an area's command and its end, all sites of the area have power and their links for long enough to pass it on.
func (e *FleetEvent) canArrive(m *MultiSite) bool {
	const neededS = 10 // to elect a leader and plan
	endS := min(e.AtS+e.Curtail.StartInS+e.Curtail.ForS, m.DurationS)
	faults := slices.DeleteFunc(slices.Clone(m.Events), func(fault FleetEvent) bool {
		struck := m.sitesNamed(slices.Concat(fault.Kill, fault.Isolate))
		return fault.Site != "" || !slices.ContainsFunc(struck, func(at int) bool { return m.Sites[at].Area == e.Area })
	})
	slices.SortFunc(faults, func(a, b FleetEvent) int { return cmp.Compare(a.AtS, b.AtS) })
	soundFromS := e.AtS
	for _, fault := range faults {
		if fault.AtS >= min(soundFromS+neededS, endS) {
			break
		}
		soundFromS = max(soundFromS, fault.AtS+cmp.Or(fault.BackAfterS, endS))
	}
	return soundFromS == e.AtS || soundFromS+neededS <= endS
}

// LinkFault is a fault on every link that has one end among Struck and the other among Peers. Both hold positions in Sites.
type LinkFault struct {
	*Event
	Struck, Peers []int
}

// Links returns the faults between sites. The sites that one strikes still reach each other, and clients still reach them.
func (m *MultiSite) Links() (faults []LinkFault) {
	for i := range m.Events {
		e := &m.Events[i]
		if e.Site != "" || !e.Kind().OnLinks() {
			continue
		}
		from := e.From
		if from == nil {
			from = Targets{allSites}
		}
		struck := m.sitesNamed(e.Targets())
		peers := slices.DeleteFunc(m.sitesNamed(from), func(peer int) bool { return slices.Contains(struck, peer) })
		faults = append(faults, LinkFault{&e.Event, struck, peers})
	}
	return faults
}

// Across returns the sites whose links to one site the fault strikes.
func (f LinkFault) Across(site int) []int {
	switch {
	case slices.Contains(f.Struck, site):
		return f.Peers
	case slices.Contains(f.Peers, site):
		return f.Struck
	default:
		return nil
	}
}

// Joins reports whether the fault strikes the link between two sites.
func (f LinkFault) Joins(a, b int) bool { return slices.Contains(f.Across(a), b) }

// InForce reports whether the fault has begun, and is not yet undone.
func (f LinkFault) InForce(atS float64) bool {
	return f.AtS <= atS && (f.BackAfterS == 0 || atS < f.AtS+f.BackAfterS)
}

// Cuts reports whether the fault drops what a site sends on a link that it strikes.
func (f LinkFault) Cuts(sender int) bool {
	return f.Isolate != nil && (f.OneWay == "" || (f.OneWay == "out") == slices.Contains(f.Struck, sender))
}
