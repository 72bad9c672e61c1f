package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// warmS is how much traffic must have been seen before instances can be counted by it.
	warmS = 1.5
	// Pulling a lever further cannot help a deadline that is under tooLateS away.
	tooLateS = 2
)

// Steering follows a command. Closing an instance acts over seconds, but waking one acts at once. So each plan
// keeps as many busy as will draw the target a short horizon ahead, which at first is as few as latency allows.
type Steering struct {
	CommandID string
	// InForce is set until the command ends and its release begins.
	InForce bool
	// Arrived is set once power has come down to the target.
	Arrived bool
	// Uses is how far the levers are pulled.
	Uses Uses
	// NoiseKW is the standard deviation of power at the target.
	NoiseKW float64
	// PileUpKW is what long prompts that come together may add there.
	PileUpKW float64
	// Trim is for the next plan alone.
	Trim   plan.Trim
	Misses Misses
	// ReleaseFromKW is the power at which the release began, ReleasedShare of the way through it.
	ReleaseFromKW, ReleasedShare float64
}

// Hurried reports whether an order's power has yet to come down. A long horizon holds power steadily, but would approach it too gently.
func (s *Steering) Hurried(order *plan.Order) bool {
	return order != nil && (order.CommandID != s.CommandID || !s.Arrived)
}

func (a *Allocator) steer(order *plan.Order) forecast.Allocation {
	f, s := a.f, &a.Steering
	if order.CommandID != s.CommandID {
		*s = Steering{CommandID: order.CommandID, Uses: s.Uses.atLeast(a.Standing.Uses)}
	}
	if f.NowS >= order.EndS && s.ReleaseFromKW == 0 {
		s.ReleaseFromKW, s.ReleasedShare = f.Site.NowKW, (f.NowS-order.EndS)/order.ReleaseS
	}
	s.Trim, s.InForce = plan.Trim{}, f.NowS < order.EndS
	targetKW := a.TargetKW(f.NowS, order)
	s.Arrived = s.Arrived || f.Site.KW <= targetKW
	if f.WatchedS < warmS && f.NowS-order.StartS > warmS { // a leader with no memory leaves a cut as it finds it
		a.fewest = a.each(func(p *forecast.Pool) int { return min(max(p.Busy, 1), len(p.Instances)) })
		a.fewest.Unsteered = true
		return a.fewest
	}
	needed := a.neededFor(order, targetKW)
	_, headroomKW := a.withHeadroom(a.chosenFewest())
	if s.InForce && (s.Arrived && needed[Wait] > 0 || headroomKW > 0 && f.NowS > order.StartS+forecast.DeadlineS) && needed.movesNothing() {
		if headroomKW > 0 {
			needed[Wait] = a.most[Wait]
		}
		needed = a.leastWait(Uses{}, needed, func(o option) bool { return o.holdsByWaiting(targetKW - headroomKW) })
	}
	s.Uses = a.follow(s.Uses, needed.atLeast(a.Standing.Uses))
	if f.NowS >= order.EndS { // contexts come home all through the ramp, so that reading them again causes no rebound
		s.Uses[AwayContexts] = max(min(s.Uses[AwayContexts], 1-(f.NowS-order.EndS)/order.ReleaseS), a.Standing.Uses[AwayContexts])
	}
	s.Uses[Wait] = max(min(s.Uses[Wait], mostWaitInRelease(f.NowS, order)), a.Standing.Uses[Wait])
	a.fewest = f.Fewest(a.moves(s.Uses), 0)
	if f.UnheardS > 0 {
		return a.fallback(order)
	}
	held := a.pack(a.fewest, a.normal, forecast.HorizonAt(forecast.HeldFromS), targetKW)
	s.NoiseKW, s.PileUpKW = f.NoiseKW(held), f.PileUpKW(held)
	if s.Uses[Away] > 0 || s.Misses.Moment > 0 {
		s.NoiseKW = s.Misses.followNoise(f.Site.NowKW-targetKW, s.NoiseKW, a.largestWakeKW(), f.ElapsedS)
		s.PileUpKW = 0 // once the first few are being read, the trim starts the rest elsewhere
	}
	least, most, soonKW := a.fewest, a.normal, a.TargetKW(f.NowS+f.SoonS, order)
	if s.Arrived && f.NowS < order.EndS {
		least, most = a.aroundGroups(held, soonKW)
	}
	chosen := a.packWithHeadroom(least, most, soonKW)
	if s.Uses[Away] > 0 && f.NowS < order.EndS {
		s.Trim = a.trim(chosen, targetKW)
	}
	return chosen
}

// neededFor is the use of the levers that the commands in force and their deadlines need. A release pulls none further but Wait.
func (a *Allocator) neededFor(order *plan.Order, targetKW float64) (needed Uses) {
	for _, each := range order.All() {
		deadlineS := each.DeadlineFromS() + forecast.DeadlineS - a.f.NowS + a.f.AgeS
		if deadlineS < tooLateS || each.RampDownKWPerS > 0 {
			deadlineS = 0
		}
		needed = needed.atLeast(a.Needed(each.BaselineKW, each.CutKW, targetKW, deadlineS))
	}
	if !order.OnlyCeilings() {
		needed[Guests] = 1
	}
	if a.f.NowS >= order.EndS {
		most := a.Steering.Uses
		most[Wait] = 1 // such work may come in a burst
		return needed.atMost(most)
	}
	return needed
}
