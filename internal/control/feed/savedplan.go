package feed

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Only plans carry the schedule and the cordons to nodes, and gates keep neither on disk. So a router saves its
// plan, for the day that all nodes restart while no controller is up.

const (
	planFile       = "plan.bin"
	planFileFormat = 1
	// resaveS keeps a saved schedule close to the traffic that it was sized for.
	resaveS = 10.0
	// retellS is how long a router goes on reporting its old plan, and what it started by that plan, once plans return.
	retellS = 2.0
)

type savedPlan struct {
	Format int
	// MadeAtMS is by the router's own wall clock, which is all that it has after a reboot.
	MadeAtMS int64
	Plan     *plan.Plan
	// Started lists the commands that the router had started from this plan's schedule, while no newer plan came.
	Started []plan.Start `cbor:",omitempty"`
}

// keepPlans saves plans as they come, until ctx ends. If no controller or gate gives a plan after a start, it follows the
// saved one.
func (n *Node) keepPlans(ctx context.Context) {
	if n.StateDir == "" {
		return
	}
	startedAtS := n.Clock.NowS()
	recall := sync.OnceFunc(n.recallPlan)
	var onDisk plan.Held
	if saved := n.saved.Load(); saved != nil {
		onDisk = plan.Held{Plan: saved.Plan, MadeAtS: math.Inf(-1)}
	}
	startsOnDisk := 0
	save := func() {
		// A file from an earlier run is always replaced, since the newest plan's version is what shows a restored leader that
		// it lacks changes.
		_, failed := n.unwritten.Load(planFile)
		view, nowS := n.View(), n.Clock.NowS()
		var started []plan.Start
		if view.Held.Stale(nowS) {
			started = view.Held.Started(nowS)
		}
		if view.whole != nil && (failed || math.IsInf(onDisk.MadeAtS, -1) || len(started) > startsOnDisk || worthSaving(view.Held, onDisk)) {
			onDisk, startsOnDisk = n.savePlan(view.Held, onDisk, started), len(started)
		}
	}
	n.Clock.Every(ctx, plan.PeriodS, func() {
		if n.View().whole == nil && n.Clock.NowS()-startedAtS > plan.StaleS {
			recall()
		}
		save()
	})
	save()
}

func worthSaving(held, last plan.Held) bool {
	if last.Plan == nil || held.Plan.Digest != last.Plan.Digest || held.Plan.Numbering != last.Plan.Numbering {
		return true
	}
	// The roster too decides which slots are barred.
	if !slices.EqualFunc(held.Plan.Roles, last.Plan.Roles, func(a, b plan.Role) bool { return (a == plan.Barred) == (b == plan.Barred) }) {
		return true
	}
	if held.Plan.Caps() && !last.Plan.Caps() {
		return true
	}
	return (held.Plan.Schedule != nil || last.Plan.Schedule != nil || last.Plan.Caps()) && held.MadeAtS-last.MadeAtS > resaveS
}

// savePlan returns the plan that is on disk afterwards. If the save fails, it removes a file with other commands, from
// which a cancelled cut could run.
func (n *Node) savePlan(held, onDisk plan.Held, started []plan.Start) plan.Held {
	madeAt := n.Clock.UTC().Add(n.Clock.Real(held.MadeAtS - n.Clock.NowS()))
	if n.save(planFile, encode(savedPlan{planFileFormat, madeAt.UnixMilli(), held.Plan, started})) {
		return held
	}
	if onDisk.Plan != nil && onDisk.Plan.Digest != held.Plan.Digest && n.remove(planFile) == nil {
		return plan.Held{}
	}
	return onDisk
}

func (n *Node) loadPlan() {
	n.load(planFile, func(data []byte) error {
		saved, err := decode[savedPlan](data)
		if err == nil {
			err = checkFormat(saved.Format, planFileFormat)
		}
		if err == nil {
			n.saved.Store(&saved)
		}
		return err
	})
	if held := n.heldFromDisk(); held.Plan != nil {
		n.change(func(view *View) bool {
			view.saved = held
			return true
		})
	}
}

// heldFromDisk is the saved plan as it stands now, or the zero value.
func (n *Node) heldFromDisk() plan.Held {
	saved := n.saved.Load()
	if saved == nil {
		return plan.Held{}
	}
	recalled := *saved.Plan
	recalled.Version = plan.Version{} // Any plan that comes is newer.
	ageS := max(n.Clock.Seconds(n.Clock.UTC().Sub(time.UnixMilli(saved.MadeAtMS))), plan.StaleS)
	return plan.Held{Plan: &recalled, MadeAtS: n.Clock.NowS() - ageS}
}

// Steering is the plan by which a router places requests. Until it has waited for a newer one, that is its saved plan.
func (v *View) Steering() plan.Held {
	if v.Held.Plan == nil {
		return v.saved
	}
	return v.Held
}

func (n *Node) recallPlan() {
	n.change(func(view *View) bool {
		if view.Held.Plan != nil || view.saved.Plan == nil {
			return false
		}
		view.Held, view.slotCount = view.saved, len(view.saved.Plan.Roles)
		n.Log.Warn("no node has a plan, so following the one that was saved", "age_s", n.Clock.NowS()-view.saved.MadeAtS)
		return true
	})
}

// lastPlan is a router's report of the plan that it held before plans stopped. That report may be the only sign that the
// leader was restored from a backup.
type lastPlan struct {
	told   *report.Unled
	untilS float64
}

func (l *lastPlan) at(nowS float64, view *View, saved *savedPlan) *report.Unled {
	var last *plan.Plan
	ageS := 0.0
	switch {
	case saved != nil && (view.whole == nil || l.told == nil): // A plan may come before the first report.
		last = saved.Plan
	case view.whole != nil && nowS-view.Held.MadeAtS > plan.OverdueS:
		last, ageS = view.Held.Plan, nowS-view.Held.MadeAtS
	}
	if last != nil {
		l.told = &report.Unled{Version: last.Version, Digest: last.Digest, Marks: last.Marks, MadeAtMS: last.MadeAtMS, AgeS: ageS}
		l.untilS = nowS + retellS
	}
	if nowS > l.untilS {
		return nil
	}
	return l.told
}

// startedEarlier merges the starts that the router's previous process saved into starts. For a command in both, the saved
// start wins. It does so only while the router still reports the saved plan.
func (s *savedPlan) startedEarlier(starts []plan.Start, told *report.Unled) []plan.Start {
	if s == nil || told == nil || told.Version != s.Plan.Version {
		return starts
	}
	return slices.Concat(s.Started, slices.DeleteFunc(slices.Clone(starts), func(start plan.Start) bool {
		return slices.ContainsFunc(s.Started, func(earlier plan.Start) bool { return earlier.CommandID == start.CommandID })
	}))
}

// recalledStarts tracks the commands that a router has started from its saved plan. No gate can report those starts.
type recalledStarts struct {
	starts []plan.Start
	// sinceS is when the router was first seen to follow that plan.
	sinceS, untilS float64
}

func (r *recalledStarts) at(nowS float64, view *View) []plan.Start {
	if view.Held.Plan != nil && view.whole == nil {
		r.sinceS = cmp.Or(r.sinceS, nowS)
		r.starts, r.untilS = view.Held.StartedSince(r.sinceS, nowS), nowS+retellS
	}
	if nowS > r.untilS {
		return nil
	}
	return r.starts
}
