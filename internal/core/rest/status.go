package rest

import (
	"fmt"
	"strings"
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

// Status describes the last Step's site. The caller adds what only the planner knows: the reserves, and the kW.
func (s *Steward) Status(machines []*Machine) *Status {
	status := &Status{Mode: s.settings.Mode, HookHeard: s.HookHeard(), Machines: []MachineStatus{}, CouldRest: []string{}}
	var stuck, unread, failed, shunned []string
	for _, m := range machines {
		if _, found := s.shunned[m.Name]; found {
			shunned = append(shunned, m.Name)
		}
		state, reading := s.State(m.Name, m.Up), s.Reading(m.Name)
		if state == Awake {
			continue
		}
		status.Machines = append(status.Machines, MachineStatus{m.Name, state, s.ledger.Record.All()[m.Name].Since, reading.Power, reading.Problem})
		if state.orderedOff() {
			status.WakeAt = s.ledger.Record.WakeAt
		}
		switch {
		case state == Stuck:
			stuck = append(stuck, m.Name)
		case reading.Problem != "":
			failed = append(failed, m.Name)
		case state == Stopping && s.SinceS(m.Name) > stoppingS:
			unread = append(unread, m.Name)
		}
	}
	for _, m := range s.could {
		status.CouldRest = append(status.CouldRest, m.Name)
	}
	if s.nowS-s.beganS > hookS && !status.HookHeard && s.ledger.Records && (s.settings.Mode.Rests() || !s.AllAwake()) {
		status.Problems = append(status.Problems, "the power hook does not answer, so no machine begins to rest, and those that rest wake only at their time")
	}
	status.warn(stuck, "have not come back from a rest, so check their consoles, or retire them")
	status.warn(failed, "could not be switched or read by the power hook")
	status.warn(unread, "were ordered off, and have not been read to be off")
	status.warn(s.heldOff, "stay off, since the ceiling of a feed has no room for their idle power")
	status.warn(shunned, "did not clear or did not stay off, and are not rested for now")
	return status
}

func (s *Status) warn(names []string, problem string) {
	const named = 3
	if len(names) == 0 {
		return
	}
	list := strings.Join(names[:min(len(names), named)], ", ")
	if len(names) > named {
		list += fmt.Sprintf(" and %d more", len(names)-named)
	}
	s.Problems = append(s.Problems, fmt.Sprintf("these machines %s: %s", problem, list))
}
