package larkspur

// Residency is a key's may_run_in: where its requests may be served.
type Residency uint8

// The residencies. The first is the default.
const (
	InSite Residency = iota
	InArea
	Anywhere
)

var residencyNames = []string{"site", "area", "any"}

func (r Residency) String() string { return residencyNames[r] }

// MarshalText implements encoding.TextMarshaler.
func (r Residency) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Residency) UnmarshalText(text []byte) error {
	return parseName(r, "may_run_in", residencyNames, text)
}

// Location names a site of a fleet and its grid area.
type Location struct {
	Name string `json:"name" yaml:"name"`
	Area string `json:"area" yaml:"area"`
}

// Permits reports whether a request that arrived at one site may be served at another. The product has its own
// copy of this rule on purpose: a mistake there must not hide here.
func (r Residency) Permits(arrived, served Location) bool {
	return arrived == served || r == Anywhere || r == InArea && arrived.Area == served.Area
}
