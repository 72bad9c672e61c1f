package rest

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Status says which machines rest, and which could. It is never modified.
type Status struct {
	Mode Mode `json:"mode"`
	// HookHeard is set while the hook's side answers.
	HookHeard bool `json:"hook_heard"`
	// Machines are those that are not in service, in the roster's order.
	Machines []MachineStatus `json:"machines"`
	// WakeAt is when those that are off wake, unless their rests are renewed.
	WakeAt time.Time `json:"wake_at,omitzero"`
	// SavedKW is how much less than idle the meter shows them to draw, before cooling.
	SavedKW float64 `json:"saved_kw"`
	// CouldRest names further machines that the reserve does not need, and CouldSaveKW is about what they would save once cooling
	// had followed. Both are given in every mode.
	CouldRest   []string `json:"could_rest"`
	CouldSaveKW float64  `json:"could_save_kw"`
	// Reserves has the pools that have instances.
	Reserves []PoolStatus `json:"reserves"`
	// Problems are for an operator to mend.
	Problems []string `json:"problems,omitempty"`
}

// MachineStatus is one machine's rest.
type MachineStatus struct {
	Name  string    `json:"name"`
	State State     `json:"state"`
	Since time.Time `json:"since,omitzero"`
	// Power and Problem are those of its last Reading.
	Power   Power  `json:"power,omitempty"`
	Problem string `json:"problem,omitempty"`
}

// PoolStatus counts one pool's instances.
type PoolStatus struct {
	Pool fleet.Pool `json:"pool"`
	// Needed is how many the site's own work fills when it is packed, and Reserve how many must stay awake.
	Needed  int `json:"needed"`
	Reserve int `json:"reserve"`
	// Awake ones are in service, and Waking ones are expected back.
	Awake  int `json:"awake"`
	Waking int `json:"waking"`
}

// Count is how many machines are in a state.
func (s *Status) Count(state State) (count int) {
	for at := range s.Machines {
		if s.Machines[at].State == state {
			count++
		}
	}
	return count
}
