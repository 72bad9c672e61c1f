package fleet

import "slices"

// Feed is a set of machines behind one supply of power, such as a UPS, a row or a hall. Feeds may overlap.
// Its power is that of the machines' accelerators and hosts, without cooling.
type Feed struct {
	Name string
	// Labels choose its machines. Each must have every key, with any of that key's values.
	Labels map[string][]string
	// LimitKW is a standing ceiling, or 0 for none.
	LimitKW float64
	// OtherLoadKW is what else it carries.
	OtherLoadKW float64
	Metered     bool
}

// Has reports whether a machine with these labels is on the feed.
func (f *Feed) Has(labels map[string]string) bool {
	for key, values := range f.Labels {
		if !slices.Contains(values, labels[key]) {
			return false
		}
	}
	return true
}
