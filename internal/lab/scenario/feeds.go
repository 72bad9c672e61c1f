package scenario

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxFeeds bounds the columns of power.csv.
const maxFeeds = 1000

// Feed is a set of machines behind one electrical supply, such as a row or a UPS. Feeds may overlap.
type Feed struct {
	Name     string       `yaml:"name"`
	Machines MachineRange `yaml:"machines"`
	// LimitKW is a standing ceiling on its accelerators and hosts, or 0 for none.
	LimitKW float64 `yaml:"limit_kw,omitempty"`
	// Meter gives the feed a meter of its own, as imperfect as the site's.
	Meter bool `yaml:"meter,omitempty"`
}

// Label is the label that the gate of each of the feed's machines has.
func (f Feed) Label() (key, value string) { return "feed-" + f.Name, "yes" }

// MachineRange is the machines from First up to, but not including, End. A file names its first and last, as in 0-249.
type MachineRange struct{ First, End int }

// Has reports whether the machine is in the range.
func (r MachineRange) Has(machine int) bool { return r.First <= machine && machine < r.End }

func (r MachineRange) String() string { return fmt.Sprintf("%d-%d", r.First, r.End-1) }

// MarshalText implements encoding.TextMarshaler.
func (r MachineRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *MachineRange) UnmarshalText(text []byte) error {
	first, last, ok := parseRange(string(text))
	if !ok {
		return fmt.Errorf("machines: is %.40q, but must be one machine or the first and last, such as 0-249", text)
	}
	*r = MachineRange{first, last + 1}
	return nil
}

// parseRange reads "3" or "0-9".
func parseRange(text string) (first, last int, ok bool) {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	return first, last, firstErr == nil && lastErr == nil && first <= last
}

// rescaled covers the same share of a fleet that has grown or shrunk, and at least one machine.
func (r MachineRange) rescaled(fromMachines, toMachines int) MachineRange {
	at := func(machine int) int {
		return int(math.Round(float64(machine) * float64(toMachines) / float64(fromMachines)))
	}
	first := min(at(r.First), toMachines-1)
	return MachineRange{first, max(at(r.End), first+1)}
}

// SetMachines deals the instances to another number of machines. Each feed keeps its share of them.
func (s *Scenario) SetMachines(machines int) {
	for i := range s.Feeds {
		s.Feeds[i].Machines = s.Feeds[i].Machines.rescaled(s.Fleet.Machines, machines)
	}
	s.Fleet.Machines = machines
}

// Labels are those of a machine's gate: its rack, and each feed that it is on.
func (s *Scenario) Labels(machine int) map[string]string { return s.Fleet.LabelsWith(s.Feeds, machine) }

// LabelsWith is Scenario.Labels for a caller that has no scenario.
func (f Fleet) LabelsWith(feeds []Feed, machine int) map[string]string {
	labels := f.Labels(machine)
	for _, feed := range feeds {
		if feed.Machines.Has(machine) {
			key, value := feed.Label()
			labels[key] = value
		}
	}
	return labels
}

// plainName is safe in a file's name, a CSV heading and a label.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,39}$`)

func validateName(field, name string) error {
	if plainName.MatchString(name) {
		return nil
	}
	return fmt.Errorf("%s: is %.50q, but must be 1 to 40 letters, digits, - and _, and start with a letter or digit", field, name)
}

func (s *Scenario) validateFeeds() error {
	if len(s.Feeds) > maxFeeds {
		return fmt.Errorf("feeds: has %d, but may have at most %d", len(s.Feeds), maxFeeds)
	}
	for i, feed := range s.Feeds {
		err := cmp.Or(validateName("name", feed.Name), within("limit_kw", feed.LimitKW, 0, maxKW))
		switch {
		case err != nil:
		case s.feedIndex(feed.Name) < i:
			err = fmt.Errorf("name: an earlier feed is also called %s", feed.Name)
		case feed.Machines.End <= 0 || feed.Machines.End > s.Fleet.Machines:
			err = fmt.Errorf("machines: give a range within 0-%d", s.Fleet.Machines-1)
		}
		if err != nil {
			return fmt.Errorf("feeds[%d].%w", i, err)
		}
	}
	return nil
}

func (s *Scenario) feedIndex(name string) int {
	return slices.IndexFunc(s.Feeds, func(feed Feed) bool { return feed.Name == name })
}

// FeedName is the feed that a curtail or release applies to, or empty for the whole site.
func (e *Event) FeedName() string {
	if e.Curtail != nil {
		return cmp.Or(e.Curtail.Feed, e.Feed)
	}
	return e.Feed
}

func (e *Event) validateFeed(s *Scenario) error {
	name := e.FeedName()
	switch {
	case name == "":
		return nil
	case e.Feed != "" && e.Feed != name:
		return fmt.Errorf("feed: is both %q and %q", e.Feed, name)
	case s.feedIndex(name) < 0:
		return fmt.Errorf("feed: is %.50q, which is not among the scenario's feeds", name)
	case e.Curtail != nil && e.Curtail.OfferShare != 0:
		return fmt.Errorf("curtail.offer_share: the offer is the site's, so give feed %s a limit_kw or cut_kw", name)
	}
	return nil
}
