package virtual

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// ShippedPolicy is the name of the zero Policy.
const ShippedPolicy = "ebbgate"

// Policy replaces some of Ebbgate's decisions with a rival's. What it leaves nil stays as shipped.
type Policy struct {
	Name       string
	NewPlanner func(planner.Settings) Planner
	// NewPlacer makes the placer of one of a number of routers.
	NewPlacer  func(seed uint64, router, routers int) Placer
	NewAccount func(plan.Instance, fleet.Classes) Account
	// NoGossip keeps routers and gates from passing plans and reports to each other.
	NoGossip bool

	site *Site
	// shipsGates is set if gates are as shipped. They then share nothing, and may run on several cores.
	shipsGates bool
}

// Planner is the part of planner.Planner that a controller uses. It must not keep the lists in a gate's report.
type Planner = loop.Planner

type (
	// Placer is what a rival's placement implements.
	Placer = local.Placer
	// Search is one request's sequence of proposals.
	Search = local.Search
	// ShippedPlacer is Ebbgate's own, for rivals to build on.
	ShippedPlacer = local.ShippedPlacer
)

// ArrivalPlacer is a rival's Placer that is told more about a request than a router knows.
type ArrivalPlacer interface {
	BeginFor(nowS float64, request place.Request, arrival traffic.Arrival) Search
}

// informedPlacer tells an ArrivalPlacer about one request.
type informedPlacer struct {
	Placer
	informed ArrivalPlacer
	arrival  traffic.Arrival
}

func (p informedPlacer) Begin(nowS float64, request place.Request) Search {
	return p.informed.BeginFor(nowS, request, p.arrival)
}

// Account is the part of admit.Account that a drill uses.
type Account interface {
	run.Account
	Awaits(nowS float64, proposal *admit.Proposal, refusal fleet.Refusal) bool
	Overdue(nowS float64) admit.Overdue
	RoomForReply(nowS float64, outcome fleet.Refusal) (room plan.Rough, notice bool)
	Crowded(nowS float64) bool
	OwesNotice(nowS float64) bool
	Notice(nowS float64) (room plan.Rough, given bool)
	Counted(ticket *admit.Ticket, promptTokens int)
	Cached(nowS float64, ticket *admit.Ticket, cachedTokens int)
	ReportInto(nowS float64, state *report.Instance)
}

func (p Policy) withDefaults() Policy {
	p.Name = cmp.Or(p.Name, ShippedPolicy)
	p.shipsGates = p.NewAccount == nil
	if p.NewPlanner == nil {
		p.NewPlanner = func(settings planner.Settings) Planner { return planner.New(settings) }
	}
	if p.NewPlacer == nil {
		p.NewPlacer = func(seed uint64, _, _ int) Placer { return ShippedPlacer{Placer: place.New(seed)} }
	}
	if p.NewAccount == nil {
		p.NewAccount = func(in plan.Instance, classes fleet.Classes) Account { return admit.New(in.Profile, in.Pool, classes) }
	}
	return p
}
