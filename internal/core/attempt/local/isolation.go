package local

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Isolated reports whether most gates do not answer the router.
func (s *Site) Isolated() bool { return s.Reach.Position() != reach.Mainland }

// LastIsolatedS is when a gate last answered while the router was isolated.
func (s *Site) LastIsolatedS() float64 { return s.isolatedS }

// Led reports whether the router has a fresh plan from a leader.
func (s *Site) Led(nowS float64) bool { return !s.held.Stale(nowS) && s.held.Version().Interim == 0 }

// Silent reports whether no gate answers the router, nor the leader. A peer then does better than another router would.
func (s *Site) Silent(nowS float64) bool {
	return s.Reach.Position() == reach.CutOff && s.Led(nowS) && s.Reach.PlanAgrees()
}

// LinkClosed says that a gate's host has closed its link in order. A firewall only resets or drops.
func (s *Site) LinkClosed(nowS float64) { s.closedS = nowS }

// ClosedSince reports whether some gate has closed its link in order since about that time.
func (s *Site) ClosedSince(sinceS float64) bool {
	return s.closedS > 0 && s.closedS > sinceS-fleet.RecoveryGapS/2
}

// PlanKnowsOfClose reports whether the plan was made so long after the last such close that it would show that gate as down.
// The first plans after a gap do not count, since a controller that has just started has not yet missed any gate.
func (s *Site) PlanKnowsOfClose() bool {
	return s.held.MadeAtS > max(s.closedS, s.plansResumedS)+plan.StaleS
}

// AllDownFor reports whether every gate has been out of reach for that long.
func (s *Site) AllDownFor(forS float64) bool {
	return !slices.ContainsFunc(s.Gates.all, func(gate reach.Gate) bool { return s.Reach.DownS(gate) < forS })
}
