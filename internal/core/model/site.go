package model

// Site describes the power that a facility draws beyond its accelerators.
type Site struct {
	HostWPerAccelerator float64 `yaml:"host_w_per_accelerator" json:"host_w_per_accelerator"`
	// CoolingShare is cooling power as a share of IT power, once settled.
	CoolingShare float64 `yaml:"cooling_share" json:"cooling_share"`
	CoolingLagS  float64 `yaml:"cooling_lag_s" json:"cooling_lag_s"`
	MeterDelayS  float64 `yaml:"meter_delay_s" json:"meter_delay_s"`
	// OtherLoadKW is roughly what else the meter measures. It counts until the meter is heard, and tells a shared one from one in the wrong unit.
	OtherLoadKW float64 `yaml:"other_load_kw,omitempty" json:"other_load_kw,omitempty"`
	// Metered is set if the config has a meter, so that status warns of one that never answers.
	Metered bool `yaml:"-" json:"-"`
	// Limited is set if a ceiling may hold with no command on the site, so that an estimate must not err low even then.
	Limited bool `yaml:"-" json:"-"`
}

// DefaultSite is Larkspur's.
func DefaultSite() Site {
	return Site{HostWPerAccelerator: 300, CoolingShare: 0.2, CoolingLagS: 120, MeterDelayS: 2}
}
