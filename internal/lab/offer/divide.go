package offer

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// pair is the pools that share drills, in the place of the large and the small one. Either may be empty.
type pair [larkspur.PoolCount]fleet.Pool

// SiteOfConfig divides a site into parts. Pools are paired where a class can move between them, and then their groups, by size.
func SiteOfConfig(c *config.Config, sizing Sizing) (Site, error) {
	groups, gates, err := sizing.groups(c)
	if err != nil {
		return Site{}, err
	}
	classes := slices.Clone(c.ClassTable())
	for i := range classes {
		classes[i].Pools = slices.DeleteFunc(slices.Clone(classes[i].Pools), func(pool fleet.Pool) bool { return groups[pool] == nil })
	}
	site := Site{Classes: classes.Names(), routes: make([][]route, len(classes)), CommitmentKW: c.BetweenCuts.ReadyForKW(c.Commitment.KW), Week: c.Week()}
	for _, pools := range pairPools(c.Models.Pools(), classes) {
		site.Groups = slices.Concat(site.Groups, groups[pools[0]], groups[pools[1]])
		for rank := range max(len(groups[pools[0]]), len(groups[pools[1]])) {
			site.addPart(c, classes, pools, groups, rank)
		}
	}
	site.classOfModel = site.classesOfModels(c.Models, classes)
	instances, swingW := 0, 0.0
	for _, part := range site.Parts {
		instances, swingW = instances+part.Fleet.Large+part.Fleet.Small, swingW+part.swingW()
	}
	for i := range site.Parts {
		part := &site.Parts[i]
		part.Fleet.Routers = sizing.Fleet.Routers
		part.Fleet.Machines = gates * (part.Fleet.Large + part.Fleet.Small) / max(instances, 1)
		part.Fleet, part.share = Completed(part.Fleet), part.swingW()/swingW
		part.BetweenCuts = string(c.BetweenCuts)
		if !c.Commitment.IsZero() {
			part.FlexAheadShare = c.FlexAheadShare
		}
	}
	err = site.addLimits(c, sizing)
	return site, err
}

// pairPools gives each pool at most one partner: classes choose in order, each for its first pool.
func pairPools(pools []fleet.Pool, classes fleet.Classes) (pairs []pair) {
	paired := map[fleet.Pool]bool{}
	for _, class := range classes {
		for i, other := range class.Pools {
			if home := class.Pools[0]; i > 0 && !paired[home] && !paired[other] {
				pairs, paired[home], paired[other] = append(pairs, pair{home, other}), true, true
			}
		}
	}
	for _, pool := range pools {
		if !paired[pool] {
			pairs = append(pairs, pair{pool})
		}
	}
	return pairs
}

// addPart makes a part of the groups of one rank in a pair of pools, and routes classes to it.
func (s *Site) addPart(c *config.Config, classes fleet.Classes, pools pair, groups map[fleet.Pool][]Group, rank int) {
	own := Part{}.profiles()
	var counts [larkspur.PoolCount]int
	for place, pool := range pools {
		own[place].NoPrefixCache = true
		if rank < len(groups[pool]) { // An empty place must not give the drill a cache.
			own[place], counts[place] = groups[pool][rank].Profile, groups[pool][rank].Count
		}
	}
	settings := &virtual.Site{
		Classes: fleet.DefaultClasses(), Facility: c.Site, Prepare: c.Placement == config.Prepared, Allowances: c.Allowances(),
	}
	var targets [larkspur.ClassCount][]fleet.Target
	for id, class := range classes {
		place := -1
		if len(class.Pools) > 0 {
			place = slices.Index(pools[:], class.Pools[0])
		}
		if place < 0 || counts[place] == 0 {
			continue
		}
		as := larkspur.Class(place)
		if as == larkspur.ClassLarge && counts[larkspur.Small] > 0 && class.Allows(pools[larkspur.Small]) {
			as = larkspur.ClassFlex
		}
		s.routes[id] = append(s.routes[id], route{share: shareOf(groups[pools[place]], rank), part: len(s.Parts), as: as, mayWaitS: class.MayWaitS})
		targets[as] = append(targets[as], class.Target)
	}
	// A class with no requests must not hold its pool to a target that the site does not have.
	targets[larkspur.ClassLarge] = orElse(targets[larkspur.ClassLarge], targets[larkspur.ClassFlex])
	targets[larkspur.ClassFlex] = orElse(targets[larkspur.ClassFlex], targets[larkspur.ClassLarge])
	targets[larkspur.ClassSmall] = orElse(targets[larkspur.ClassSmall], targets[larkspur.ClassFlex])
	for as, list := range targets {
		if len(list) > 0 {
			settings.Classes[as].Target = strictest(list)
		}
	}
	part := Part{Fleet: scenario.Fleet{Large: counts[larkspur.Large], Small: counts[larkspur.Small]}, Profiles: &own, Settings: settings}
	for place, pool := range pools {
		if counts[place] > 0 {
			part.addCanaries(larkspur.Pool(place), c.Canaries[pool], groups[pool][rank].revisions)
		}
	}
	s.Parts = append(s.Parts, part)
}

func orElse(targets, others []fleet.Target) []fleet.Target {
	if len(targets) == 0 {
		return others
	}
	return targets
}

func strictest(targets []fleet.Target) fleet.Target {
	least := targets[0]
	for _, t := range targets {
		least = fleet.Target{
			FirstS: min(least.FirstS, t.FirstS), PerPromptTokenMs: min(least.PerPromptTokenMs, t.PerPromptTokenMs),
			PerTokenMs: min(least.PerTokenMs, t.PerTokenMs), MaxGapS: min(least.MaxGapS, t.MaxGapS),
		}
	}
	return least
}

// shareOf a pool's requests go to one of its groups, so that all its instances run about as many at once.
func shareOf(groups []Group, rank int) float64 {
	speed := func(g Group) float64 { return float64(g.Count) / g.Profile.DecodeS(1) }
	total := 0.0
	for _, g := range groups {
		total += speed(g)
	}
	return speed(groups[rank]) / total
}

// swingW is what the part's instances draw for being awake.
func (p Part) swingW() (watts float64) {
	for pool, profile := range p.profiles() {
		watts += float64(p.Fleet.Instances(larkspur.Pool(pool))) * max(profile.DecodeW(1)-profile.IdleW, 1)
	}
	return watts
}
