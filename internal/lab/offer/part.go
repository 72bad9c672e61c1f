package offer

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
	"github.com/ebbgate/ebbgate/profiles"
)

// Part is as much of a site as one drill can play: two pools, of one profile each. What it leaves out is Larkspur's.
type Part struct {
	Fleet    scenario.Fleet
	Profiles *[larkspur.PoolCount]model.Profile
	Settings *virtual.Site
	// revisions has that of each instance of a pool with canaries.
	revisions map[record.Instance]string
	// BetweenCuts is as in a scenario.
	BetweenCuts string
	// FlexAheadShare is the site's setting, if it has a commitment. share is the part's of that commitment.
	FlexAheadShare, share float64
	// Only a scenario gives the rest.
	Engines    scenario.Engines
	Overheads  physics.Overheads
	Seed       uint64
	ofScenario bool
}

// PartOfScenario is a scenario's whole site.
func PartOfScenario(s *scenario.Scenario) Part {
	part := Part{Fleet: s.Fleet, Engines: s.Engines, Overheads: s.Facility, Seed: s.Seed, ofScenario: true}
	part.BetweenCuts = s.BetweenCuts
	if s.CommitmentKW != nil {
		part.FlexAheadShare = s.FlexAheadShare
	}
	return part
}

// Completed gives a fleet the routers and machines that it leaves open.
func Completed(size scenario.Fleet) scenario.Fleet {
	const instancesPerMachine = 5
	size.Routers = cmp.Or(size.Routers, 40)
	size.Machines = cmp.Or(size.Machines, max((size.Large+size.Small)/instancesPerMachine, 1))
	return size
}

func (p Part) profiles() [larkspur.PoolCount]model.Profile {
	if p.Profiles != nil {
		return *p.Profiles
	}
	return [larkspur.PoolCount]model.Profile{larkspur.Large: profiles.Larkspur(fleet.Large), larkspur.Small: profiles.Larkspur(fleet.Small)}
}
