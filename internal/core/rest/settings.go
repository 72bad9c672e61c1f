package rest

import "cmp"

// NeverLabel keeps a gate's machine awake if its value is Never. That host may also run a controller, a router or the hook.
const NeverLabel = "rest"

// Mode is the setting rest_machines.
type Mode string

// The modes. The empty one is Never.
const (
	// Never is the default. Rest deepens a long cut by about a half, but a wrong plan then costs ten minutes of refusals
	// and not only power. Turn it on for ceilings under the idle floor, once the hook has been tried (journal/resting-machines.md).
	Never Mode = "never"
	// InCuts rests as many machines as a command or the site's standing ceiling needs.
	InCuts Mode = "in_cuts"
	// Always rests every machine beyond the reserve.
	Always Mode = "always"
)

// Rests reports whether the mode switches machines off at all.
func (m Mode) Rests() bool { return m == InCuts || m == Always }

// Settings are the operator's. A zero field has its default.
type Settings struct {
	Mode Mode
	// WakeS is the usual time from an order to wake until a machine serves.
	WakeS float64
	// OffWPerAccelerator is what a machine that is off draws for each accelerator.
	OffWPerAccelerator float64
	// ClockScale is the planner's seconds in each second of the ledger's time.
	ClockScale float64
}

// These defaults are assumed, within the range that vendors and operators report.
const (
	DefaultWakeS              = 600.0
	DefaultOffWPerAccelerator = 20.0
)

// WithDefaults fills the zero fields.
func (s Settings) WithDefaults() Settings {
	s.Mode, s.WakeS, s.ClockScale = cmp.Or(s.Mode, Never), cmp.Or(s.WakeS, DefaultWakeS), cmp.Or(s.ClockScale, 1)
	s.OffWPerAccelerator = cmp.Or(s.OffWPerAccelerator, DefaultOffWPerAccelerator)
	return s
}

// SlowWakeS is the time after which a wake is no longer counted on.
func (s Settings) SlowWakeS() float64 { return 1.35 * s.WakeS }
