package record

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Each site of a fleet is scored from a history of its own. Beside its own witnesses' records, that history has:
//
//   - the Engine records of its requests that ran at other sites, with Instance.Site set;
//   - the Request records of its clients that went to other sites;
//   - other sites' Faults on routers and engines, as Fault.Abroad gives them;
//   - each fault on its links to other sites, as DescribeLinkFault gives it.
//
// Its own Engine records include those of guests, which are other sites' requests. It has a guest's Request only if it refused it.

// Fleet is what the scorer must know of a whole fleet beforehand.
type Fleet struct {
	Scenario  string  `json:"scenario"`
	Seed      uint64  `json:"seed"`
	Scale     float64 `json:"scale"`
	DurationS float64 `json:"duration_s"`
	// AreaCalls are the commands that named an area. Each site records only its own part of one.
	AreaCalls []AreaCall `json:"area_calls,omitempty"`
}

// AreaCall is a cut or a ceiling for all the sites of an area together.
type AreaCall struct {
	Area    string  `json:"area"`
	AtS     float64 `json:"at_s"`
	CutKW   float64 `json:"cut_kw,omitempty"`
	LimitKW float64 `json:"limit_kw,omitempty"`
}

// DescribeFleet returns the Fleet of a scenario.
func DescribeFleet(m *scenario.MultiSite) Fleet {
	fleet := Fleet{Scenario: m.Name, Seed: m.Seed, Scale: m.Scale, DurationS: m.DurationS}
	for i := range m.Events {
		if e := &m.Events[i]; e.Area != "" && e.Curtail != nil {
			fleet.AreaCalls = append(fleet.AreaCalls, AreaCall{e.Area, e.AtS + e.Curtail.StartInS, m.Scale * e.Curtail.CutKW, m.Scale * e.Curtail.LimitKW})
		}
	}
	return fleet
}

// HomeOf is the position, among a fleet's sites, of the one at which a request arrived.
func HomeOf(requestID uint64) int { return int((max(requestID, 1) - 1) / traffic.IndexesPerSite) }

// InFleet reports whether the run is one site's of a fleet.
func (r *Run) InFleet() bool { return len(r.Sites) > 0 }

// Here is the run's own site. It has no name outside a fleet.
func (r *Run) Here() larkspur.Location { return r.Located(r.Site) }

// Located returns the site of that name, and for no name the run's own. One that is not in the fleet has no area.
func (r *Run) Located(name string) larkspur.Location {
	if name == "" {
		name = r.Site
	}
	if at := slices.IndexFunc(r.Sites, func(site larkspur.Location) bool { return site.Name == name }); at >= 0 {
		return r.Sites[at]
	}
	return larkspur.Location{Name: name}
}

// GuestFrom returns the other site at which a request arrived, or is empty if it is this site's own.
func (r *Run) GuestFrom(requestID uint64) string {
	if home := HomeOf(requestID); home < len(r.Sites) && r.Sites[home].Name != r.Site {
		return r.Sites[home].Name
	}
	return ""
}

// Abroad returns the fault as other sites record it, given the site at which it happened. It reports false if it cannot touch their requests.
func (f Fault) Abroad(site string) (Fault, bool) {
	f.Site, f.Controllers, f.Instances = site, nil, slices.Clone(f.Instances)
	for i := range f.Instances {
		f.Instances[i].Site = site
	}
	return f, len(f.Routers)+len(f.Instances) > 0
}

// DescribeLinkFault returns one site's record of the fleet's link fault i, less its time. It reports false if no link of that site is struck.
func DescribeLinkFault(m *scenario.MultiSite, i, site int) (Fault, bool) {
	link := m.Links()[i]
	fault := Fault{ID: -1 - i, Kind: string(link.Kind()), Target: describeTargets(link.Event)}
	for _, other := range link.Across(site) {
		fault.Links = append(fault.Links, m.Sites[other].Name)
	}
	return fault, len(fault.Links) > 0
}
