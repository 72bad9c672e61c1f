package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// Deepest is how low power would go if the deepest firm cut had begun at the forecaster's last full update.
func (a *Allocator) Deepest() *forecast.Curve { return a.ladder.deepest(firm).Curve }

// DeepestWithout is Deepest if the levers with some traits could not be used.
func (a *Allocator) DeepestWithout(unused func(Traits) bool) *forecast.Curve {
	d := &a.ladder
	uses := d.only(d.deepest(firm).uses, func(l *lever) bool { return !unused(l.Traits) })
	if at := slices.IndexFunc(d.options, func(o option) bool { return o.uses.equal(uses) }); at >= 0 {
		return d.options[at].Curve
	}
	return a.f.Deepest(d.pull(uses))
}

// Alone is DeepestWithout any other site's help.
func (a *Allocator) Alone() *forecast.Curve {
	return a.DeepestWithout(func(t Traits) bool { return t.NeedsPeers })
}

// DeepestInTime is Deepest with the levers too that act only after a cut's deadline.
func (a *Allocator) DeepestInTime() *forecast.Curve { return a.ladder.deepest(cuts).Curve }

// FirmKW is the largest cut from a baseline that would be firm, if it had to be in place by a deadline.
func (a *Allocator) FirmKW(baselineKW, deadlineS float64) float64 {
	if !a.f.Learned {
		return 0
	}
	return a.Deepest().FirmKW(baselineKW, deadlineS, 0)
}

// AfterRackLossKW is the largest cut from a baseline that would be firm even if the worst rack were lost in it.
func (a *Allocator) AfterRackLossKW(baselineKW float64) float64 {
	deepest := a.Deepest()
	return deepest.FirmKW(baselineKW, forecast.DeadlineS, deepest.RackLossKW)
}

// WouldRoute is what a cut from a baseline would need of the levers, if it were called now. It changes nothing.
func (a *Allocator) WouldRoute(baselineKW, cutKW float64) Routing {
	limit := Limit{may: cuts, cut: &cut{baselineKW: baselineKW, kw: cutKW, deadlineS: forecast.DeadlineS}}
	uses, _ := a.needs(&limit, baselineKW-cutKW)
	return a.ladder.routing(uses)
}

// inDeepestCut is the allocation of the deepest firm cut, before it is packed.
func (a *Allocator) inDeepestCut() forecast.Allocation {
	return a.ladder.pull(a.ladder.deepest(firm).uses)
}

// ToLease is the routing to lease room at other sites for. That is all that may leave, if the leases are too small for the limits.
func (a *Allocator) ToLease() Routing {
	d, uses := &a.ladder, a.chosen.uses
	if trimmer := d.pulled(a.steering(commandTier).Uses, trims); trimmer != nil {
		uses = uses.with(trimmer, min(uses.of(trimmer)+trimRoom, 1))
	}
	aimKW := a.StandingKW()
	if a.Hold.Cutting(a.order) != nil {
		aimKW = min(aimKW, a.TargetKW(a.f.NowS))
	}
	degraded := d.pulled(uses, func(l *lever) bool { return l.Degrades && uses.of(l) > a.ready.uses.of(l) }) != nil
	short := aimKW < unboundedKW && (degraded || !d.deepest(firm).holds(aimKW, forecast.HoldDeviations))
	// Of a limit that is no command, it is known exactly whether more room would help.
	lacking := slices.DeleteFunc(slices.Concat(a.normal.limits, a.chosen.limits), func(l Limit) bool { return l.cut != nil || !a.Limits[l.ID].LacksRoom })
	return d.routing(d.each(func(l *lever) float64 {
		if l.NeedsPeers && (short && cuts(l) || slices.ContainsFunc(lacking, func(limit Limit) bool { return limit.may(l) })) {
			return 1
		}
		return uses.of(l)
	}))
}
