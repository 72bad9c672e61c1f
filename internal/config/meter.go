package config

// Meter says where controllers read the facility's power. Without a URL they
// plan on the model and the accelerators' readings alone.
type Meter struct {
	URL string `yaml:"url"`
	// Field is the path of the reading in the JSON reply; "kw" if empty.
	Field string `yaml:"field,omitempty"`
	// Unit is W, kW or MW; kW if empty.
	Unit string `yaml:"unit,omitempty"`
}

func (m Meter) validate(found *problems) {
	if m == (Meter{}) {
		return
	}
	found.url("meter.url", m.URL)
	known := m.Unit == "" || m.Unit == "W" || m.Unit == "kW" || m.Unit == "MW"
	found.check(known, "meter.unit", "is %q: use W, kW or MW", m.Unit)
}
