package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MaxAhead is how many of the scheduled commands get layouts of their own in a plan: the first to start.
const MaxAhead = 16

// maxPlayedInFull is the most commands that are each played out in full. Beyond it, only the ones that bind are.
const maxPlayedInFull = 3 * MaxAhead

// instant is how long a jump in the allowed power takes.
const instant = time.Millisecond

// Foresee plays the commands forward to make a plan's schedule, which nodes follow if plans stop. It assumes that nobody
// changes the commands, and that the site would draw normalKW without them. nowS is the planner's reading of now, and
// present has the site's HeldBackS and UncutKW. It returns nothing if no command will limit power.
func (a *Agenda) Foresee(
	now time.Time, nowS float64, present Baseline, normalKW func(windowS float64) float64,
) (aims []plan.Aim, starts []plan.Start) {
	future, scheduled := a.ahead()
	future.Commands = append(future.Commands, scheduled[:min(len(scheduled), MaxAhead)]...)
	if len(future.Commands) == 0 {
		return nil, nil
	}
	onlyLend := future.addLenders(a)
	sight := foresight{now, nowS, future.Commands[0].ClockScale, present, normalKW}
	for at, more := now, true; more; at, more = future.nextTurn(at, now, turnsS[:]) {
		sight.advance(future, at)
		aims = append(aims, sight.aim(future, at))
	}
	started := slices.DeleteFunc(future.Commands, func(c Command) bool { return !c.Started() || onlyLend[c.ID] })
	slices.SortStableFunc(started, func(a, b Command) int { return a.StartedAt.Compare(b.StartedAt) })
	for i := range started {
		starts = append(starts, sight.start(&started[i]))
	}
	if starts == nil {
		return nil, nil
	}
	return aims, starts
}

// foresight is the moment and the site from which commands are played out.
type foresight struct {
	now              time.Time
	nowS, clockScale float64
	present          Baseline
	normalKW         func(windowS float64) float64
}

func (f foresight) planS(at time.Time) float64 { return f.nowS + at.Sub(f.now).Seconds()*f.clockScale }

func (f foresight) aim(future *Agenda, at time.Time) plan.Aim {
	return future.aim(at, f.planS(at), f.nowS)
}

func (f foresight) advance(future *Agenda, at time.Time) []Start {
	return future.Advance(at, nil, func(windowS float64) Baseline {
		site := Baseline{KW: f.normalKW(windowS), HeldBackS: new(0.0), RampUpKWPerS: f.present.RampUpKWPerS}
		if before := f.aim(future, at); before.CommandID != "" && before.KW < site.KW {
			site.KW, site.HeldBackS = before.KW, new(valueOr(f.present.HeldBackS, 0)+f.planS(at)-f.nowS)
		}
		if f.present.UncutKW > site.KW { // a limited rise needs the time to climb that far
			site.PowerKW, site.UncutKW = site.KW, f.present.UncutKW
		}
		return site
	})
}

func (f foresight) start(c *Command) plan.Start {
	own := c.Baseline.own()
	start := plan.Start{
		CommandID: c.ID, AtS: f.planS(c.StartedAt), AheadS: -c.SinceStartS(c.StartedAt), BaselineKW: own.KW, Measured: own.Source == FromMeter,
	}
	if c.BaselineKW == 0 && c.Baseline.Source == FromContract {
		start.GivenKW = c.Baseline.KW
	}
	return start
}

// ahead copies the running commands and, in order of their starts, the scheduled ones.
func (a *Agenda) ahead() (future *Agenda, scheduled []Command) {
	future = &Agenda{State: State{Running: slices.Clone(a.Running)}}
	for _, c := range a.Commands {
		if c.Outcome == Scheduled {
			scheduled = append(scheduled, c)
		} else if slices.Contains(a.Running, c.ID) {
			future.Commands = append(future.Commands, c)
		}
	}
	future.mergeLateEnds()
	slices.SortStableFunc(scheduled, func(a, b Command) int { return a.Start.Compare(b.Start) })
	return future, scheduled
}

// addLenders copies from whole each command whose baseline one of a's commands will share, and returns their ids.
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

// mergeLateEnds bounds the work of Foresee. Among the commands that only hold a level, the first MaxAhead to end are
// kept. The rest are merged into the deepest of them, which lasts until the last has ended. That errs toward cutting too
// much.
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

// ceilingGrowth is how much more traffic a ceiling that nobody steers must withstand.
const ceilingGrowth = 0.3

// turnsS are the ages of a command at which its layout is worked out anew: first instances drain, then cooling falls.
var turnsS = [...]float64{plan.ArrivalS - plan.WakeS, 10, 13, 18, 30, 60, 120, 240, 480}

// nextTurn is the first moment after a time at which the allowed power jumps or bends.
func (s *State) nextTurn(after, now time.Time, agesS []float64) (next time.Time, found bool) {
	// unsteeredS after plans stop, the last steered layout has given way to one that needs no steering.
	const unsteeredS = 16
	consider := func(turns ...time.Time) {
		for _, at := range turns {
			if at.After(after) && (!found || at.Before(next)) {
				next, found = at, true
			}
		}
	}
	// In a crowd of ramps and releases, which cannot be merged, only those that bind get every turn.
	crowded := len(s.Commands) > maxPlayedInFull
	deepest, active := lowest(s.running(), after)
	for i := range s.Commands {
		c := &s.Commands[i]
		switch {
		case c.Outcome == Scheduled:
			consider(c.Start.Add(-instant), c.Start)
		case crowded && c != deepest && c != active:
		case c.Outcome == Active:
			consider(now.Add(c.Real(unsteeredS)), c.Start, c.End.Add(-instant), c.End)
			for _, ageS := range agesS {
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

// aim is the power that the commands allow at a time. On the planner's clock that time is atS, and the present is nowS.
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
		aim.Growth, aim.Ceiling = ceilingGrowth, true
	} else if measured := cmp.Or(s.find(c.Baseline.InheritedFrom), c); measured.Baseline.Source != FromContract {
		if takenS := atS + measured.StartedAt.Sub(at).Seconds()*c.ClockScale; takenS > nowS {
			aim.BaselineAtS, aim.WindowS = takenS, measured.WindowS()
		}
	}
	if order.ReleaseToKW > 0 {
		aim.KW = min(aim.KW, order.ReleaseToKW)
	}
	if order.StartS > nowS && order.RampDownKWPerS == 0 {
		aim.DrainS = plan.DrainS(atS - order.StartS)
	}
	return aim
}
