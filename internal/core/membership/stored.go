package membership

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Gates is stored with each profile once, since a fleet has few and a profile is most of a declaration.
// Every other field of plan.Gate and plan.Instance is stored under its Go name, so a new one needs no code here.
type Gates []Gate

type storedGates struct {
	Profiles []model.Profile `json:"profiles"`
	Gates    []storedGate    `json:"gates"`
}

type storedGate struct {
	Gate
	Instances []storedInstance
}

type storedInstance struct {
	plan.Instance
	// Profile is an index in storedGates.Profiles.
	Profile int
}

// MarshalJSON implements json.Marshaler.
func (g Gates) MarshalJSON() ([]byte, error) {
	var stored storedGates
	type likeness struct{ stepMs, idleW float64 }
	alike := map[likeness][]int{} // so that a profile is not compared with every other
	indexOf := func(profile *model.Profile) int {
		key := likeness{profile.StepMs, profile.IdleW}
		if at := slices.IndexFunc(alike[key], func(i int) bool { return reflect.DeepEqual(&stored.Profiles[i], profile) }); at >= 0 {
			return alike[key][at]
		}
		alike[key], stored.Profiles = append(alike[key], len(stored.Profiles)), append(stored.Profiles, *profile)
		return len(stored.Profiles) - 1
	}
	for _, gate := range g {
		entry := storedGate{Gate: gate}
		for i := range gate.Instances {
			entry.Instances = append(entry.Instances, storedInstance{gate.Instances[i], indexOf(&gate.Instances[i].Profile)})
		}
		stored.Gates = append(stored.Gates, entry)
	}
	return json.Marshal(stored)
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *Gates) UnmarshalJSON(text []byte) error {
	var stored storedGates
	if err := json.Unmarshal(text, &stored); err != nil {
		return err
	}
	*g = nil
	for _, entry := range stored.Gates {
		for _, instance := range entry.Instances {
			if instance.Profile < 0 || instance.Profile >= len(stored.Profiles) {
				return fmt.Errorf("gate %s: no profile has number %d", entry.Name, instance.Profile)
			}
			instance.Instance.Profile = stored.Profiles[instance.Profile]
			entry.Gate.Instances = append(entry.Gate.Instances, instance.Instance)
		}
		*g = append(*g, entry.Gate)
	}
	return nil
}
