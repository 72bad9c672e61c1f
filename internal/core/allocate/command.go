package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// warmS is how much traffic must have been seen before instances can be counted by it.
const warmS = 1.5

// Command is the one that leads the commands' tier. It is zero while no command holds the site back.
type Command struct {
	ID string
	// InForce is set until the command ends and its release begins.
	InForce bool
}

// releasing reports whether the last plan followed a release.
func (c Command) releasing() bool { return c.ID != "" && !c.InForce }

// steersTo reports whether the plan must follow an order. It need not while the only commands are ceilings that hold nothing back.
// With no reports, nobody would see such a ceiling begin to bind, so the site is then steered as if it did.
func (a *Allocator) steersTo(order *plan.Order) bool {
	return order != nil && (!a.Hold.Free || a.f.UnheardS > 0)
}

// meetCommands lowers normal operation for an order, which may be nil. It leaves the steering to meet, except when a leader
// knows too little to steer by.
func (a *Allocator) meetCommands(order *plan.Order) outcome {
	f, s := a.f, a.steering(commandTier)
	if !a.steersTo(order) {
		a.Command = Command{}
		slack := a.meet(commandTier, nil, a.normal)
		if order != nil {
			delete(a.Limits, CommandLimit(order.CommandID))
			slack.limits, s.Noise.KW = a.commandLimits(order), f.NoiseKW(slack.Allocation)
		}
		return slack
	}
	a.followCommand(order)
	limits := a.commandLimits(order)
	if f.WatchedS < warmS && f.NowS-order.StartS > warmS { // a leader with no memory leaves a cut as it finds it
		s.Arrived = s.Arrived || f.Site.KW <= lowestAimKW(limits, f.NowS, s.Noise)
		a.fewest = a.each(func(p *forecast.Pool) int { return min(max(p.Busy, 1), len(p.Instances)) })
		a.fewest.Unsteered = true
		return outcome{Allocation: a.fewest, uses: s.Uses, limits: limits}
	}
	met := a.meet(commandTier, limits, a.normal)
	if f.UnheardS > 0 {
		met.Allocation = a.fallback(order)
	}
	return met
}

// followCommand starts the steering anew for a new command, and notes the power at which a release begins.
func (a *Allocator) followCommand(order *plan.Order) {
	f, s, id := a.f, a.steering(commandTier), CommandLimit(order.CommandID)
	if order.CommandID != a.Command.ID {
		*s = Steering{Uses: a.ladder.greater(s.Uses, a.normal.uses), DegradedS: s.DegradedS}
		delete(a.Limits, id)
	}
	a.Command = Command{ID: order.CommandID, InForce: f.NowS < order.EndS}
	a.track(id, func(t *Tracking) {
		if !a.Command.InForce && t.FromKW == 0 {
			t.FromKW, t.FromShare = f.Site.NowKW, (f.NowS-order.EndS)/order.ReleaseS
		}
	})
}

// Hurried reports whether an order's power has yet to come down. A long horizon holds power steadily, but would approach it too gently.
func (a *Allocator) Hurried(order *plan.Order) bool {
	return order != nil && (order.CommandID != a.Command.ID || !a.steering(commandTier).Arrived)
}

// NoiseKW is the standard deviation of power at the commands' aim.
func (a *Allocator) NoiseKW() float64 { return a.steering(commandTier).Noise.KW }

// UncutKW is the facility power that the present traffic would settle at with no command.
func (a *Allocator) UncutKW() float64 {
	return min(a.f.Power(a.normal.Allocation, forecast.Settled).Mean, a.StandingKW())
}

// TargetKW is the facility power that the last Step's commands aim for at a moment. It is infinite if there were none.
func (a *Allocator) TargetKW(atS float64) float64 {
	return lowestAimKW(a.commanded.limits, atS, a.steering(commandTier).Noise)
}

// LastingTargetKW is the aim of one order, with no room for long prompts that come together. That room shrinks as the last
// of them are forgotten, so a promise cannot count on it.
func (a *Allocator) LastingTargetKW(atS float64, order *plan.Order) float64 {
	return lowestAimKW(a.commandLimits(order), atS, Noise{KW: a.NoiseKW()})
}

// orderAimKW is TargetKW now, for an order that Step has yet to meet.
func (a *Allocator) orderAimKW(order *plan.Order) float64 {
	return lowestAimKW(a.commandLimits(order), a.f.NowS, a.steering(commandTier).Noise)
}
