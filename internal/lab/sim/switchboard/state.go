package switchboard

import "github.com/ebbgate/ebbgate/internal/lab/sim/tier"

// State is what a machine is truly doing.
type State string

// The states, in the order in which a machine goes through them. A wake that fails goes from Booting to Stuck.
const (
	On State = "on"
	// ShuttingDown has lost its engines. Its gate has been told to stop, and its host's memory can still be read.
	ShuttingDown State = "shutting_down"
	Off          State = "off"
	Booting      State = "booting"
	// Loading has its gate back, but not its engines.
	Loading State = "loading"
	Stuck   State = "stuck"
)

// HostRuns reports whether the machine can run its gate.
func (s State) HostRuns() bool { return s == On || s == ShuttingDown || s == Loading }

// Truth is all that there is to know of a machine's power. It is for the simulator and the scorer.
type Truth struct {
	State State `json:"state"`
	// SinceS is when the state began.
	SinceS float64 `json:"since_s"`
	// CopiesBlocks is set while a machine that shuts down has its part of the cache tier copied to others.
	CopiesBlocks bool `json:"copies_blocks,omitempty"`
}

// OnTier adds the machine's state to the condition of its part of the cache tier.
func (t Truth) OnTier(c tier.Condition) tier.Condition {
	c.Leaving, c.Copying = t.State == ShuttingDown, t.CopiesBlocks
	c.Gone = c.Gone || t.State != On && t.State != ShuttingDown
	return c
}

// Reading is what an operator's hook can learn, as from a machine's management controller. That shows a machine as
// powered from the start of its boot to the end of its shutdown, and so cannot tell one that is stuck from one that serves.
type Reading struct {
	Powered bool `json:"powered"`
	// WakeAtS is when the switch will turn the machine on by itself, or 0. It stays set while the wake waits for its turn.
	WakeAtS float64 `json:"wake_at_s,omitempty"`
}

// Order switches a machine.
type Order struct {
	// On wakes the machine as soon as it can be. Otherwise it shuts down gracefully; nothing can force it off.
	On bool `json:"on"`
	// WakeAtS, unless 0, is when a machine that is switched off wakes again. A later order replaces it, and so renews the rest.
	WakeAtS float64 `json:"wake_at_s,omitempty"`
	// CopyBlocks has a shared cache tier copy the machine's blocks to others while it shuts down.
	CopyBlocks bool `json:"copy_blocks,omitempty"`
}
