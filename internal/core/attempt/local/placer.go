package local

import (
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// Placer is the part of place.Placer that a router uses. The lab has rivals.
type Placer interface {
	ShareIndex(*campus.Index)
	SetRoster(plan.Roster)
	Members() []*plan.Member
	SetPlan(plan.Held)
	SetLoads(nowS float64, loads plan.Loads)
	SetRoom(nowS float64, at prefix.Place, tokens plan.Rough, notice bool)
	SetKinds(*estimate.Table)
	Avoid(nowS float64, gateName string)
	Suspect(nowS float64, gateName string)
	Trust(gateName string)
	Brace(nowS float64, pool fleet.Pool)
	LostShare(nowS float64, pool fleet.Pool) float64
	Packs(nowS float64, pool fleet.Pool) bool
	Follows(nowS float64, class *fleet.Class, promptTokens int, returning bool) (asks, tells bool)
	Foresee(place.Request) place.Foresight
	Begin(nowS float64, request place.Request) Search
}

// Search is the part of place.Search that a router uses.
type Search interface {
	Next(nowS float64) (place.Candidate, bool)
	Also(nowS float64) (place.Candidate, bool)
	Unheard(nowS float64, candidate place.Candidate)
	Heard(nowS float64, candidate place.Candidate, refusal fleet.Refusal, load plan.Load)
	Refusal() fleet.Refusal
}

// ShippedPlacer adapts place.Placer to Placer.
type ShippedPlacer struct{ *place.Placer }

// Begin implements Placer.
func (p ShippedPlacer) Begin(nowS float64, request place.Request) Search {
	return p.Placer.Begin(nowS, request)
}
