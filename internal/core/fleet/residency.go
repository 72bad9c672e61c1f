package fleet

// Location names a site and its grid area.
type Location struct{ Site, Area string }

// Residency says where a key's requests may be served, relative to the site where they arrive. The zero value means InSite.
type Residency string

// The values of a key's may_run_in.
const (
	InSite   Residency = "site"
	InArea   Residency = "area"
	Anywhere Residency = "any"
)

// Known reports whether the value is one of those, or the zero value.
func (r Residency) Known() bool { return r == "" || r == InSite || r == InArea || r == Anywhere }

// Permits reports whether a request that arrived at one site may be served at another. Sites that name no area do not share one.
func (r Residency) Permits(arrived, served Location) bool {
	return arrived == served || r == Anywhere || r == InArea && arrived.Area != "" && arrived.Area == served.Area
}

// Leaves reports whether it permits any other site.
func (r Residency) Leaves() bool { return r == InArea || r == Anywhere }

// Within is the narrower of two. One that is not Known counts as InSite.
func (r Residency) Within(other Residency) Residency {
	switch {
	case !r.Leaves() || !other.Leaves():
		return InSite
	case r == other:
		return r
	default:
		return InArea
	}
}
