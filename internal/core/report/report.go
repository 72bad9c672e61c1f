// Package report defines what gates and routers tell the leading controller
// each plan.PeriodS. A lost report costs a few samples and nothing else.
package report

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Gate is one machine's state.
type Gate struct {
	Name        string
	PlanVersion plan.Version
	// Instances are in the order that the gate declared them.
	Instances []Instance
}

// Instance is one engine's state, and what happened on it since the last report.
type Instance struct {
	// Up is false when the engine is unhealthy, serves the wrong model, or its gate is stopping.
	Up   bool
	Load plan.Load
	// Generated has an entry for each running request: its tokens so far.
	Generated []uint32
	// Foreign counts requests that reached the engine around its gate.
	Foreign int
	// ModelW is the profile's power for the load since the last report.
	ModelW float32
	// MeasuredW is the accelerators' own reading, or 0 when there is no fresh one.
	MeasuredW float32
	// Slowdown is observed step time over the profile's.
	Slowdown float32
	Started  []Started
	Finished []Finished
}

// Started is a new request. Recoveries are left out.
type Started struct {
	Class        fleet.Class
	PromptTokens uint32
	// Overflow is set when the request found no room in the open set.
	Overflow bool
}

// Finished is an answer that ran to its end, or that its client stopped.
type Finished struct {
	Class        fleet.Class
	OutputTokens uint32
	FirstTokenS  float32
	PerTokenS    float32
	Late         bool
}

// Router is one router's state, and what it did since its last report.
type Router struct {
	Name        string
	PlanVersion plan.Version
	Accepted    uint32
	Refused     [fleet.RefusalCount]uint32
}
