package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// Site is what a site's config says. The drill takes it for the truth.
type Site struct {
	// Classes are numbered as in larkspur.
	Classes  fleet.Classes
	Facility model.Site
	// Prepare is false for the placement "spread".
	Prepare    bool
	Allowances fleet.Allowances
	// Canaries has the weights of Options.Revisions, by larkspur's pools.
	Canaries map[fleet.Pool]map[string]float64
}

// at returns the policy under a site's settings, if there are any.
func (p Policy) at(site *Site) Policy {
	if site == nil {
		return p
	}
	newPlanner := p.NewPlanner
	p.site, p.NewPlanner = site, func(settings planner.Settings) Planner {
		settings.Classes, settings.Site, settings.Prepare = site.Classes, site.Facility, site.Prepare
		settings.Allowances, settings.Canaries = site.Allowances, site.Canaries
		settings.Site.OtherLoadKW = 0 // The drill's meter has none.
		return newPlanner(settings)
	}
	return p
}

func (p Policy) classes() fleet.Classes {
	if p.site == nil {
		return fleet.DefaultClasses()
	}
	return p.site.Classes
}
