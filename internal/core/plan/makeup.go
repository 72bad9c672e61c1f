package plan

// Makeup is what a site's own baseline was made of. A leader that did not see a command start needs it to tell a cut from other load
// that went off, or from machines that left. Its JSON form is a stored format. The zero value is unknown.
type Makeup struct {
	// FloorKW is the part that work did not explain: idle accelerators, hosts and other load. WorkKW is the rest.
	FloorKW float64 `json:"floor_kw"`
	WorkKW  float64 `json:"work_kw"`
	// UnidentifiedKW of the work may have been counted twice, for want of the accelerators' ids.
	UnidentifiedKW float64 `cbor:",omitempty" json:"unidentified_kw,omitempty"`
	// Metered is set if a meter had given the floor. Otherwise the config did.
	Metered bool      `json:"metered,omitempty"`
	Fleet   FleetSize `json:"fleet"`
	// Lost is set, and nothing else is, if a recovery lost the baseline and nodes told only its total.
	Lost bool `cbor:",omitempty" json:"lost,omitempty"`
}

// FleetSize measures a set of machines by their profiles. Its JSON form is a stored format.
type FleetSize struct {
	Accelerators int     `cbor:"Accelerators" json:"accelerators"`
	IdleW        float64 `cbor:"IdleW"        json:"idle_w"`
	// MostWorkW is the most that the accelerators can draw above idle.
	MostWorkW float64 `cbor:"MostWorkW" json:"most_work_w"`
}

// Plus adds a multiple of another set.
func (s FleetSize) Plus(times int, other FleetSize) FleetSize {
	return FleetSize{s.Accelerators + times*other.Accelerators, s.IdleW + float64(times)*other.IdleW, s.MostWorkW + float64(times)*other.MostWorkW}
}
