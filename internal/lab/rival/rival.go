// Package rival holds the designs that Ebbgate is measured against. They run
// only in virtual-time drills, on the same engines and traffic, and each keeps
// whatever part of Ebbgate it does not replace.
package rival

import (
	"fmt"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// The names of the policies that scoring itself needs.
const (
	Floor       = "floor"
	Hashed      = "hashed"
	Spread      = "spread"
	ToldLengths = "told-lengths"
)

// Rival is a policy with a line that describes it.
type Rival struct {
	virtual.Policy
	About string
}

// All lists every policy, Ebbgate's own first. Each is good for one run.
func All() []Rival {
	return []Rival{
		{virtual.Policy{Name: virtual.ShippedPolicy}, "Ebbgate as shipped"},
		{virtual.Policy{Name: Floor, NewPlacer: newFloorPlacer}, "admits nothing during a command, which no policy can beat"},
		{
			virtual.Policy{Name: Spread, NewPlanner: newSpreadPlanner, NewPlacer: sessions{}.newPlacer},
			"no preparation: two choices over all instances until a command, with sessions kept on their instances",
		},
		{newHashed(), "a consistent hash of the session, bounded at 1.25 times the mean load, with no admission and no cut"},
		{
			virtual.Policy{Name: "fixed-cohorts", NewPlanner: steered(newFixedCohorts)},
			"admits to 17% of the large pool for 3 s at a time, and cuts as deep as it can",
		},
		{virtual.Policy{Name: "pid", NewPlanner: steered(newPID)}, "sizes the open set and the flexible share by feedback on the meter"},
		{
			virtual.Policy{Name: "share-only", NewPlanner: steered(newShareOnly(false))},
			"moves flexible work and nothing else, on a fleet that spreads",
		},
		{
			virtual.Policy{Name: "share-packed", NewPlanner: steered(newShareOnly(true))},
			"moves flexible work on a fleet that is always packed, after Patel et al.",
		},
		{
			virtual.Policy{Name: "fullest", NewPlanner: steered(newAllOpen), NewPlacer: newFullestPlacer, NewAccount: newOpenDoor},
			"during a command each router fills the fullest instance, on stale data and with no gate",
		},
		{
			virtual.Policy{Name: "fullest-gated", NewPlanner: steered(newAllOpen), NewPlacer: newFullestPlacer},
			"the same, with Ebbgate's admission at the gate",
		},
		{
			virtual.Policy{Name: "slices", NewPlanner: steered(newAllOpen), NewPlacer: newSlicePlacer, NoGossip: true},
			"each router owns a slice of the instances, and packs it during a command",
		},
		{virtual.Policy{Name: ToldLengths, NewPlacer: newToldPlacer}, "Ebbgate, told how long each answer will be"},
		{
			virtual.Policy{Name: "one-kind", NewPlacer: newOneKindPlacer},
			"Ebbgate with all of a class's requests taken for alike, so that only their prompts' lengths choose a lane",
		},
		{virtual.Policy{Name: "one-ranking", NewPlanner: newOneRankingPlanner}, "Ebbgate with one packed lane and no cohorts"},
		{virtual.Policy{Name: "fixed-count", NewAccount: newFixedCount}, "Ebbgate with a gate that admits by a count of 96 requests"},
	}
}

// Named returns the policy of that name. The empty name is Ebbgate's.
func Named(name string) (virtual.Policy, error) {
	var names []string
	for _, rival := range All() {
		if name == "" || strings.EqualFold(name, rival.Name) {
			return rival.Policy, nil
		}
		names = append(names, rival.Name)
	}
	return virtual.Policy{}, fmt.Errorf("unknown policy %q: use one of %s", name, strings.Join(names, ", "))
}

func newSpreadPlanner(settings planner.Settings) virtual.Planner {
	settings.Prepare = false
	return planner.New(settings)
}

func newOneRankingPlanner(settings planner.Settings) virtual.Planner {
	settings.OneRanking = true
	return planner.New(settings)
}
