package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

const (
	// MaxSites is the most that a fleet may have.
	MaxSites = 64
	// The round trips of a fleet that gives none.
	withinAreaMs, betweenAreasMs = 5, 50
	// The least round trip is how far a site may run ahead of the others, so a shorter one would make a drill crawl.
	leastRoundTripMs, mostRoundTripMs = 0.5, 10_000
	// seedsApart separates the seeds of a fleet's sites.
	seedsApart = 1000
)

// MultiSite is the drill of a fleet: several sites, each with a Scenario of its own, and what happens to them and between them.
type MultiSite struct {
	Format    int     `yaml:"format,omitempty"`
	Name      string  `yaml:"name"`
	DurationS float64 `yaml:"duration_s"`
	Seed      uint64  `yaml:"seed,omitempty"`
	// Scale multiplies every site, as Scenario.Scaled does.
	Scale float64 `yaml:"scale,omitempty"`
	Sites []Site  `yaml:"sites"`
	// RoundTripMs has each pair of areas, in either order. An area with itself is the time between its sites.
	RoundTripMs map[string]map[string]float64 `yaml:"round_trip_ms,omitempty"`
	// Events are in order of time.
	Events []FleetEvent `yaml:"events,omitempty"`
}

// Site is one of a fleet's.
type Site struct {
	larkspur.Location `yaml:",inline"`
	// Path names its scenario. The fleet's duration takes the place of that one's.
	Path string `yaml:"scenario"`
	// Scale multiplies that scenario, so that sites of different sizes can share a file.
	Scale float64 `yaml:"scale,omitempty"`
	// LimitKW is its standing ceiling. 0 leaves its scenario's.
	LimitKW float64 `yaml:"limit_kw,omitempty"`

	// own is what Path holds. It is never changed, so copies of a fleet share it.
	own *Scenario
}

// IsMultiSite reports whether the file, or the shipped scenario of that name, describes a fleet.
func IsMultiSite(path string) bool {
	file, err := Open(shippedPath(path))
	if err != nil {
		return false
	}
	defer file.Close()
	var keys map[string]yaml.Node
	_ = textfile.DecodeYAML(file, &keys) // loading the file reports what is wrong with it
	_, hasSites := keys["sites"]
	return hasSites
}

// LoadMultiSite is Load for a fleet.
func LoadMultiSite(path string) (*MultiSite, error) {
	m, name, err := load(path, ReadMultiSite)
	if err == nil {
		m.Name = cmp.Or(m.Name, name)
	}
	return m, err
}

// ReadMultiSite is Read for a fleet. It loads each site's scenario too.
func ReadMultiSite(text io.Reader, dir string) (*MultiSite, error) {
	var m MultiSite
	if err := textfile.DecodeYAML(text, &m); err != nil {
		return nil, err
	}
	if err := within("the number of sites", len(m.Sites), 1, MaxSites); err != nil {
		return nil, err
	}
	for i := range m.Sites {
		if err := m.loadSite(i, dir); err != nil {
			return nil, fmt.Errorf("sites[%d].%w", i, err)
		}
	}
	for i := range m.Events {
		for _, path := range m.Events[i].files() {
			*path = resolve(dir, *path)
		}
	}
	if err := m.Complete(); err != nil {
		return nil, err
	}
	return &m, nil
}

func (m *MultiSite) loadSite(i int, dir string) (err error) {
	site := &m.Sites[i]
	sameFolder := func(other Site) bool { return strings.EqualFold(other.Name, site.Name) }
	err = cmp.Or(validateName("name", site.Name), validateName("area", site.Area), within("limit_kw", site.LimitKW, 0, maxKW))
	switch {
	case err != nil:
		return err
	case slices.IndexFunc(m.Sites, sameFolder) < i:
		return fmt.Errorf("name: an earlier site is also called %s", site.Name)
	case site.Path == "":
		return errors.New("scenario: is missing")
	}
	if site.Path, err = filepath.Abs(resolve(dir, site.Path)); err != nil {
		return prefixed("scenario: ", err)
	}
	if site.own, err = Load(site.Path); err != nil {
		return prefixed("scenario: ", err)
	}
	return nil
}

// Complete fills in defaults, checks every field and sorts the events. Call it on a fleet that was changed in code.
func (m *MultiSite) Complete() error {
	m.Scale, m.Seed = cmp.Or(m.Scale, 1), cmp.Or(m.Seed, 1)
	if err := cmp.Or(validateFormat(m.Format), within("duration_s", m.DurationS, 0.1, MaxDurationS), m.validateRoundTrips()); err != nil {
		return err
	}
	for i := range m.Events {
		if err := m.Events[i].validate(m); err != nil {
			return fmt.Errorf("events[%d]: %w", i, err)
		}
	}
	slices.SortStableFunc(m.Events, func(a, b FleetEvent) int { return cmp.Compare(a.AtS, b.AtS) })
	_, err := m.Scenarios()
	return err
}

func (m *MultiSite) validateRoundTrips() error {
	for a := range m.Sites {
		for b := range a {
			from, to := m.Sites[a].Area, m.Sites[b].Area
			name := fmt.Sprintf("round_trip_ms between %s and %s", from, to)
			there, back := m.RoundTripMs[from][to], m.RoundTripMs[to][from]
			if there != 0 && back != 0 && there != back {
				return fmt.Errorf("%s: is both %g and %g", name, there, back)
			}
			if err := within(name, 1000*m.RoundTripS(a, b), leastRoundTripMs, mostRoundTripMs); err != nil {
				return err
			}
		}
	}
	return nil
}

// RoundTripS is the time from one site to another and back, while nothing is wrong.
func (m *MultiSite) RoundTripS(a, b int) float64 {
	from, to := m.Sites[a].Area, m.Sites[b].Area
	switch {
	case a == b:
		return 0
	case m.RoundTripMs != nil:
		return cmp.Or(m.RoundTripMs[from][to], m.RoundTripMs[to][from]) / 1000
	case from == to:
		return withinAreaMs / 1000.0
	default:
		return betweenAreasMs / 1000.0
	}
}

// Scenarios returns what each site plays: its own scenario, with the fleet's events that happen there, at the fleet's scale.
// Faults on the links between sites are in none of them: see Links.
func (m *MultiSite) Scenarios() ([]*Scenario, error) {
	all := make([]*Scenario, len(m.Sites))
	for i, site := range m.Sites {
		var err error
		if all[i], err = m.scenarioAt(i); err != nil {
			return nil, fmt.Errorf("site %s: %w", site.Name, err)
		}
	}
	return all, nil
}

func (m *MultiSite) scenarioAt(i int) (*Scenario, error) {
	s, err := m.bareScenarioAt(i)
	if err != nil {
		return nil, err
	}
	for at := range m.Events {
		if event, happens := m.Events[at].at(m, i); happens {
			s.Events = append(s.Events, event)
		}
	}
	if err := s.Complete(); err != nil {
		return nil, err
	}
	return s.Scaled(m.Scale)
}

// bareScenarioAt has none of the fleet's events, nor its scale.
func (m *MultiSite) bareScenarioAt(i int) (*Scenario, error) {
	site := &m.Sites[i]
	s, err := site.own.Scaled(cmp.Or(site.Scale, 1))
	if err != nil {
		return nil, err
	}
	s.Name, s.DurationS, s.LimitKW = site.Name, m.DurationS, cmp.Or(site.LimitKW, s.LimitKW)
	s.Seed += m.Seed - 1 + seedsApart*uint64(i)
	s.Locations, s.Location = m.Locations(), i
	return s, nil
}

// Locations lists the sites' names and areas.
func (m *MultiSite) Locations() (all []larkspur.Location) {
	for _, site := range m.Sites {
		all = append(all, site.Location)
	}
	return all
}

// Clone returns a copy whose seed, scale and list of events can be changed freely.
func (m *MultiSite) Clone() *MultiSite {
	clone := *m
	clone.Events = slices.Clone(m.Events)
	return &clone
}

// WithoutCommands returns the same traffic and faults with none of the fleet's commands.
func (m *MultiSite) WithoutCommands() *MultiSite {
	clone := m.Clone()
	clone.Events = slices.DeleteFunc(clone.Events, func(e FleetEvent) bool { return e.Curtail != nil || e.Release })
	return clone
}
