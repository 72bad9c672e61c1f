package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MaxAhead is how many of the scheduled commands a plan carries: the first to start.
const MaxAhead = 16

// Foresee plays the commands out, were nobody to change them and the site to draw normalKW without them.
// nowS is the planner's reading of now, and present has the site's HeldBackS and UncutKW.
// It returns nothing if no command will limit power.
func (a *Agenda) Foresee(
	now time.Time, nowS float64, present Baseline, normalKW func(windowS float64) float64,
) (aims []plan.Aim, starts []plan.Start) {
	future := a.ahead()
	if len(future.Commands) == 0 {
		return nil, nil
	}
	onlyLend := future.addLenders(a)
	planS := func(at time.Time) float64 { return nowS + at.Sub(now).Seconds()*future.Commands[0].ClockScale }
	for at, more := now, true; more; at, more = future.nextTurn(at, now) {
		future.Advance(at, nil, func(windowS float64) Baseline {
			site := Baseline{KW: normalKW(windowS), HeldBackS: new(0.0)}
			if before := future.aim(at, planS(at), nowS); before.CommandID != "" && before.KW < site.KW {
				site.KW, site.HeldBackS = before.KW, new(valueOr(present.HeldBackS, 0)+planS(at)-nowS)
			}
			if present.UncutKW > site.KW { // a limited rise needs the time to climb that far
				site.PowerKW, site.UncutKW = site.KW, present.UncutKW
			}
			return site
		})
		aims = append(aims, future.aim(at, planS(at), nowS))
	}
	started := slices.DeleteFunc(future.Commands, func(c Command) bool { return !c.Started() || onlyLend[c.ID] })
	slices.SortStableFunc(started, func(a, b Command) int { return a.StartedAt.Compare(b.StartedAt) })
	for _, c := range started {
		own := c.Baseline.own()
		starts = append(starts, plan.Start{
			CommandID: c.ID, AtS: planS(c.StartedAt), AheadS: -c.SinceStartS(c.StartedAt), BaselineKW: own.KW, Measured: own.Source == FromMeter,
		})
	}
	if starts == nil {
		return nil, nil
	}
	return aims, starts
}

// ahead copies the running commands and the first MaxAhead scheduled ones.
func (a *Agenda) ahead() *Agenda {
	future := &Agenda{State: State{Running: slices.Clone(a.Running)}}
	var scheduled []Command
	for _, c := range a.Commands {
		if c.Outcome == Scheduled {
			scheduled = append(scheduled, c)
		} else if slices.Contains(a.Running, c.ID) {
			future.Commands = append(future.Commands, c)
		}
	}
	future.mergeLateEnds()
	slices.SortStableFunc(scheduled, func(a, b Command) int { return a.Start.Compare(b.Start) })
	future.Commands = append(future.Commands, scheduled[:min(len(scheduled), MaxAhead)]...)
	return future
}

// addLenders copies from a whole agenda the commands whose baselines these will take, and names them.
func (a *Agenda) addLenders(whole *Agenda) map[string]bool {
	added := map[string]bool{}
	var lenders []Command
	for i := range a.Commands {
		if a.Commands[i].Started() {
			continue
		}
		if lender := whole.lender(&a.Commands[i]); lender != nil && !added[lender.ID] && a.find(lender.ID) == nil {
			added[lender.ID] = true
			lenders = append(lenders, *lender)
		}
	}
	a.Commands = append(lenders, a.Commands...)
	return added
}

// mergeLateEnds bounds the work of foreseeing. Of the commands that only hold a level, the first MaxAhead to end stay as they are.
// The deepest of the rest stands for them all until the last has ended, which errs deep.
func (s *State) mergeLateEnds() {
	held := slices.DeleteFunc(s.running(), func(c *Command) bool { return !c.Open() || c.Ahead || c.RampDownKWPerS > 0 })
	if len(held) <= MaxAhead {
		return
	}
	slices.SortStableFunc(held, func(a, b *Command) int { return a.End.Compare(b.End) })
	rest := held[MaxAhead:]
	deepest := slices.MinFunc(rest, func(a, b *Command) int { return cmp.Compare(a.levelKW(0), b.levelKW(0)) })
	deepest.End = rest[len(rest)-1].End
	merged := map[string]bool{}
	for _, c := range rest {
		merged[c.ID] = c != deepest
	}
	s.Running = slices.DeleteFunc(s.Running, func(id string) bool { return merged[id] })
	s.Commands = slices.DeleteFunc(s.Commands, func(c Command) bool { return merged[c.ID] })
}

// arrivalS is when a cut that nobody steers should be whole. It is a little inside the promise of 10 s.
// An instance that is opened again takes about wakeS to get work, so layouts look that far ahead.
const arrivalS, wakeS = 9, 2

// ceilingGrowth is how much more traffic a ceiling that nobody steers must withstand.
const ceilingGrowth = 0.3

// turnsS are the ages of a command at which its layout is worked out anew: first instances drain, then cooling falls.
var turnsS = [...]float64{arrivalS - wakeS, 10, 13, 18, 30, 60, 120, 240, 480}

// nextTurn is the first moment after a time at which the allowed power jumps or bends.
func (s *State) nextTurn(after, now time.Time) (next time.Time, found bool) {
	// By unsteeredS, the layout that was steered to has given way to one made for doing without.
	const instant, unsteeredS = time.Millisecond, 16
	consider := func(turns ...time.Time) {
		for _, at := range turns {
			if at.After(after) && (!found || at.Before(next)) {
				next, found = at, true
			}
		}
	}
	// In a crowd of ramps and releases, which cannot be merged, only those that bind get every turn.
	crowded := len(s.Commands) > 3*MaxAhead
	deepest, active := lowest(s.running(), after)
	for i := range s.Commands {
		c := &s.Commands[i]
		switch {
		case c.Outcome == Scheduled:
			consider(c.Start.Add(-instant), c.Start)
		case crowded && c != deepest && c != active:
		case c.Outcome == Active:
			consider(now.Add(c.Real(unsteeredS)), c.Start, c.End.Add(-instant), c.End)
			for _, ageS := range turnsS {
				consider(c.StartedAt.Add(c.Real(ageS)))
			}
			if c.RampDownKWPerS > 0 {
				consider(c.StartedAt.Add(c.Real(min((c.TargetKW()-c.FromKW)/c.RampDownKWPerS, c.ForS))))
			}
		case c.Started():
			consider(c.ReleasedAt())
		}
	}
	return next, found
}

// aim is what the commands allow at a time, which is atS to a planner for whom it is nowS.
func (s *State) aim(at time.Time, atS, nowS float64) plan.Aim {
	order, _ := s.binding(at, func(c *Command) *plan.Order { return c.order(at, atS) })
	if order == nil {
		return plan.Aim{AtS: atS}
	}
	c, cutKW := s.find(order.CommandID), order.CutKW
	if order.RampDownKWPerS > 0 {
		cutKW = min(cutKW, order.RampDownKWPerS*(atS-order.StartS))
	}
	if atS > order.EndS {
		cutKW = min(cutKW, c.releasedKW()) * c.unreleasedShare(at)
	}
	if c.outgrown() {
		cutKW = order.BaselineKW - c.allowedKW(at)
	}
	if order.RampKW > 0 {
		cutKW = max(cutKW, order.BaselineKW-order.RampKW)
	}
	aim := plan.Aim{AtS: atS, CommandID: order.CommandID, KW: order.BaselineKW - cutKW, MarginKW: order.Margin * max(cutKW, -cutKW)}
	if c.LimitKW != nil {
		aim.Growth = ceilingGrowth
	} else if measured := cmp.Or(s.find(c.Baseline.InheritedFrom), c); measured.Baseline.Source != FromContract {
		if takenS := atS + measured.StartedAt.Sub(at).Seconds()*c.ClockScale; takenS > nowS {
			aim.BaselineAtS = takenS
		}
	}
	if order.ReleaseToKW > 0 {
		aim.KW = min(aim.KW, order.ReleaseToKW)
	}
	if order.StartS > nowS && order.RampDownKWPerS == 0 {
		aim.DrainS = max(atS-order.StartS+wakeS, arrivalS)
	}
	return aim
}
