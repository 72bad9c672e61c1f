package metering

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// basis is what one command's baseline was made of. It is taken when the command is first seen. A command that keeps
// another's baseline keeps its basis.
type basis struct {
	CommandID string
	// Given is set if FrozenKW is a contract's.
	Ceiling, Given bool
	// FrozenKW is the baseline in the record, and SiteKW the site's own. They differ if one was given.
	FrozenKW, SiteKW float64
	// Work, LevelKW and DriftKW are the estimate's parts.
	Work             work
	LevelKW, DriftKW float64
	// ErrorKW is one standard deviation of the seconds in a metered baseline that no reading covered.
	ErrorKW float64
	// Modelled is set if SiteKW rests on the model, so that a new level corrects it. Corrects is set if the command is steered by it.
	Modelled, Corrects bool
	// Rebuilt is set if the estimator that took it had not just measured the baseline. If it is also Guessed, the baseline has no makeup,
	// and its floor is being judged for JudgedForS more.
	Rebuilt, Guessed bool
	JudgedForS       float64
	// AbsentKW of it is a guess at machines that are still absent. UnfoundedKW is what has since proved to be no more than a guess.
	AbsentKW, UnfoundedKW float64
	Unidentified          unidentified
	// EditedKW is how far edits of the config have since raised the floor.
	EditedKW float64
	// SlackFallKW is how far DriftKW has followed the floor down while nothing was held back. The baseline itself has not.
	SlackFallKW float64
	// UnseenForS is for how many more seconds of readings a returning meter can bear out a given baseline.
	// AllowedKW is the other load that it showed, if it has.
	UnseenForS, AllowedKW float64
	BorneOut              bool
}

func (e *Estimator) followBases(elapsedS float64) {
	var bases []basis
	for _, order := range e.order.All() {
		b := e.basisFor(order)
		if !e.heldBack { // a ceiling counts other load from when it binds
			driftKW := e.basisOver(e.nowS, plan.DefaultBaselineS).DriftKW
			b.DriftKW, b.SlackFallKW, b.Work = driftKW, b.SlackFallKW+b.DriftKW-driftKW, e.Work
		}
		// Absent machines may have been idle all along, so a fall in the guess at them is no cut.
		droppedKW := max(b.AbsentKW-e.absentKW(), 0)
		b.AbsentKW, b.UnfoundedKW = b.AbsentKW-droppedKW, b.UnfoundedKW+droppedKW
		e.guessFloor(&b, elapsedS)
		e.followUnidentified(&b)
		e.bearOut(&b, order.DisputedKW, elapsedS)
		bases = append(bases, b)
	}
	e.Bases = bases
	if !e.heldBack && e.Blind() {
		e.Checked = e.Work // a baseline will share the model's error
	}
}

// baselinesOf gives a command's FrozenKW and SiteKW.
func baselinesOf(order *plan.Order) (frozenKW, siteKW float64) {
	frozenKW = order.BaselineKW - order.MovedKW
	return frozenKW, cmp.Or(order.SiteKW, frozenKW)
}

// knownBasis finds a command's basis, or that of the command whose baseline it keeps.
func (e *Estimator) knownBasis(order *plan.Order) (b basis, found bool) {
	_, siteKW := baselinesOf(order)
	// A command that is given again before nodes tell of its first baseline has a basis for the wrong one.
	if b = e.basisOf(order.CommandID); b.CommandID != "" && (!order.Makeup.Lost || sameKW(b.SiteKW, siteKW)) {
		return b, true
	}
	return e.basisWith(siteKW)
}

// basisFor finds a command's basis, or takes one.
func (e *Estimator) basisFor(order *plan.Order) basis {
	frozenKW, siteKW := baselinesOf(order)
	b, found := e.knownBasis(order)
	if !found {
		b = e.newBasis(order)
	} else if !sameKW(b.SiteKW, siteKW) && !sameKW(b.FrozenKW, siteKW) { // the record has corrected the baseline itself
		b.Modelled, b.AbsentKW, b.UnfoundedKW, b.EditedKW = false, 0, 0, 0
	}
	b.CommandID, b.Ceiling, b.FrozenKW, b.SiteKW = order.CommandID, order.Ceiling, frozenKW, siteKW
	b.Corrects, b.Given = b.Modelled && order.SiteKW == 0, order.GivenBaseline
	return b
}

func (e *Estimator) newBasis(order *plan.Order) basis {
	b := e.rebuiltBasis(order)
	if e.measured(order) {
		b = e.basisOver(order.StartS-order.WaitedS, cmp.Or(order.WindowS, plan.DefaultBaselineS))
		b.LevelKW, b.Modelled = e.Floor.LevelKW, order.Modelled || order.SiteKW > 0
	}
	for _, other := range e.Bases { // a baseline that is given during a cut is of the time before that cut
		if !order.FreshBaseline && !other.Ceiling {
			b.DriftKW = max(b.DriftKW, other.DriftKW)
		}
	}
	if !b.Modelled {
		b.AbsentKW, b.Unidentified.FromKW = 0, max(b.Unidentified.FromKW, e.unidentifiedKW())
	}
	if e.Blind() { // the model's error is then in the present figure too
		b.ErrorKW = 0
	}
	if order.DisputedKW > 0 && e.Blind() {
		b.UnseenForS = stepS
	}
	b.Work = e.Work
	return b
}

// watched reports whether the history reaches back to a command's start.
func (e *Estimator) watched(order *plan.Order) bool {
	return len(e.history) > 0 && e.history[0].AtS < order.StartS
}

// measured reports whether a command's own baseline is of the history just before its start.
func (e *Estimator) measured(order *plan.Order) bool {
	return e.watched(order) && !order.KeptBaseline && !order.Makeup.Lost
}

func (e *Estimator) basisOver(toS, windowS float64) basis {
	window, fromS := e.window(toS, windowS)
	if len(window) == 0 {
		return basis{DriftKW: e.Floor.DriftKW}
	}
	return basis{
		DriftKW:      window.mean(fromS, func(s *second) float64 { return s.DriftKW }),
		AbsentKW:     window.mean(fromS, func(s *second) float64 { return s.AbsentKW }),
		Unidentified: unidentified{FromKW: window.mean(fromS, func(s *second) float64 { return s.UnidentifiedKW })},
		// The gates' account of a gap in the readings has neither sensors nor exact times, which doubles the model's error.
		ErrorKW: 2 * workError * window.mean(fromS, func(s *second) float64 {
			if s.Metered || s.AtS > e.nowS-meterLostS {
				return 0
			}
			return s.Work.NowKW
		}),
	}
}

// bearOut lets a given baseline stand, though the model disputed it, if the meter's return shows that the site did draw that much.
func (e *Estimator) bearOut(b *basis, givenKW, elapsedS float64) {
	const nearShare = 0.03
	if givenKW == 0 || b.UnseenForS <= 0 || !e.Floor.Fixed {
		return
	}
	if e.Meter.State == OK {
		b.UnseenForS -= elapsedS
	}
	b.AllowedKW = 0
	lackedKW, shownKW := givenKW-b.SiteKW-e.missedKW(*b), e.Floor.DriftKW+e.riseKW()-b.DriftKW
	if b.BorneOut = math.Abs(lackedKW-shownKW) <= nearShare*givenKW; b.BorneOut {
		b.AllowedKW = min(lackedKW, shownKW)
	}
}

// noteUnchecked comes before a first reading sets the level. That reading cannot say what the model got wrong about the cut so far.
func (e *Estimator) noteUnchecked() {
	kw := e.uncheckedKW()
	e.Bases = slices.Clone(e.Bases)
	for at := range e.Bases {
		if b := &e.Bases[at]; b.Modelled && e.Meter.Believed == nil && e.Floor.DroppedKW == 0 {
			b.UnfoundedKW += kw
		}
	}
}

// basisOf is a command's basis, or the zero one.
func (e *Estimator) basisOf(commandID string) basis {
	if at := slices.IndexFunc(e.Bases, func(b basis) bool { return b.CommandID == commandID }); at >= 0 {
		return e.Bases[at]
	}
	return basis{}
}

// basisWith is the basis of a cut that would keep a baseline.
func (e *Estimator) basisWith(baselineKW float64) (b basis, found bool) {
	at := slices.IndexFunc(e.Bases, func(b basis) bool { return sameKW(b.FrozenKW, baselineKW) || sameKW(b.SiteKW, baselineKW) })
	if at < 0 {
		return basis{}, false
	}
	b = e.Bases[at]
	b.Ceiling, b.Corrects = false, b.Modelled && sameKW(b.SiteKW, baselineKW)
	b.DriftKW, b.SlackFallKW = b.DriftKW+b.SlackFallKW, 0
	return b, true
}

func sameKW(a, b float64) bool { return math.Abs(a-b) < 1e-6 }

// missedKW is how much too low the site's own baseline has proved.
func (e *Estimator) missedKW(b basis) float64 {
	if !b.Modelled {
		return 0
	}
	return e.Floor.LevelKW - b.LevelKW + b.EditedKW - b.UnfoundedKW - b.Unidentified.FallKW + b.AllowedKW
}

// correctionKW is the same for the baseline that a cut is counted from. A given one stands, and a ceiling owes nothing to any.
// Those two still allow for unidentified work that has fallen since a meter was lost, because its readings took any excess out of the floor.
// A ceiling also allows for machines that left before it, which no baseline or cut has.
func (e *Estimator) correctionKW(b basis) float64 {
	switch {
	case b.Corrects && !b.Ceiling:
		return e.missedKW(b)
	case b.Ceiling && e.Meter.Believed != nil:
		return -b.Unidentified.FallKW - e.asideKW()
	case b.Ceiling:
		return -e.asideKW()
	case e.Meter.Believed != nil:
		return -b.Unidentified.FallKW
	case b.Given: // a rise is load above the contract's baseline, and a fall is still no cut
		return min(b.EditedKW, 0)
	case b.Guessed: // it may have come from the model
		return b.EditedKW - b.Unidentified.FallKW
	default:
		return b.EditedKW
	}
}

func (e *Estimator) lacksKW(b basis) float64 {
	return e.mostUnconfirmedKW - e.unconfirmedKW(b) + e.correctionKW(b)
}

// BaselineLacksKW is what to add to a command's baseline before NowKW is taken from it.
func (e *Estimator) BaselineLacksKW(commandID string) float64 { return e.lacksKW(e.basisOf(commandID)) }

// NextBaselineLacksKW is BaselineLacksKW for a cut that would be given a baseline now.
func (e *Estimator) NextBaselineLacksKW(baselineKW float64) float64 {
	if b, found := e.basisWith(baselineKW); found {
		return e.lacksKW(b)
	}
	return 0
}

// UncountedKW is how much more than PowerKW a cut that kept a baseline would take the machines to draw.
func (e *Estimator) UncountedKW(baselineKW float64) float64 {
	return e.mostUnconfirmedKW - e.NextBaselineLacksKW(baselineKW)
}

// BaselineMissedKW is how much too low a command's baseline has proved, if that came from the model and is well out.
func (e *Estimator) BaselineMissedKW(commandID string) float64 {
	if b := e.basisOf(commandID); b.Corrects && math.Abs(e.missedKW(b)) > e.Meter.bandKW(e.PowerKW()) {
		return e.missedKW(b)
	}
	return 0
}

// BorneOut reports whether the meter has borne out a command's given baseline, which the model had disputed.
func (e *Estimator) BorneOut(commandID string) bool { return e.basisOf(commandID).BorneOut }
