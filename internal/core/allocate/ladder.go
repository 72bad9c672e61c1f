package allocate

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

const (
	// A fine lever acts within a second, and every aim has a margin already, so it keeps only fineDeviations for steering.
	fineDeviations = 1
	// fineSteps divides a fine lever's use between two options.
	fineSteps = 32
)

// ladder lists ever more harmful uses of the levers, each with its forecast. Limits, the offer and schedules all choose from it.
type ladder struct {
	f *forecast.Forecaster
	// levers are in rising order of harm, and most has the greatest use of each that would help.
	levers []*lever
	most   Uses
	// options are nil until the first forecast. The first pulls no lever, and each later one takes one more step.
	// They leave out the levers that are no cut, which only some limits may use.
	options []option
}

// option is a use of the levers, and the deepest safe cut that packing would then make.
type option struct {
	uses Uses
	// stepped is the lever that this option pulls further than the one before it. It is nil for the first.
	stepped *lever
	*forecast.Curve
}

func newLadder(f *forecast.Forecaster, levers []*lever) ladder {
	return ladder{f: f, levers: slices.SortedStableFunc(slices.Values(levers), func(a, b *lever) int { return cmp.Compare(a.harm, b.harm) })}
}

// renew weighs the levers and forecasts the options again.
func (d *ladder) renew() {
	var uses Uses
	d.options = append(d.options[:0], d.option(uses, nil))
	for _, l := range d.levers {
		d.most = d.most.with(l, l.weigh(d.f.Estimate))
		for cuts(l) && uses.of(l) < d.most.of(l) {
			uses = uses.with(l, min(l.next(uses.of(l)), d.most.of(l)))
			d.options = append(d.options, d.option(uses, l))
		}
	}
}

func (d *ladder) option(uses Uses, stepped *lever) option {
	return option{uses, stepped, d.f.Deepest(d.pull(uses))}
}

// packingAlone is the option that pulls no lever.
func (d *ladder) packingAlone() option { return d.options[0] }

// pull is the allocation that a use of the levers gives, before it is packed.
func (d *ladder) pull(uses Uses) (edited forecast.Allocation) {
	if len(uses) > 0 {
		edited.Moves = make(forecast.Moves, len(d.f.Flows))
	}
	for _, l := range d.levers {
		if use := uses.of(l); use > 0 {
			l.pull(d.f.Estimate, use, &edited)
		}
	}
	return edited
}

// fewest is the tightest allocation for a use of the levers.
func (d *ladder) fewest(uses Uses) forecast.Allocation { return d.f.Fewest(d.pull(uses), 0) }

func (d *ladder) routing(uses Uses) (routing Routing) {
	for _, l := range d.levers {
		l.tell(uses.of(l), &routing)
	}
	return routing
}

// each makes a use for every lever.
func (d *ladder) each(use func(*lever) float64) Uses {
	uses := Uses{}
	for _, l := range d.levers {
		if share := use(l); share > 0 {
			uses[l.name] = share
		}
	}
	return uses
}

// greater is the greater use of each lever.
func (d *ladder) greater(a, b Uses) Uses {
	return d.each(func(l *lever) float64 { return max(a.of(l), b.of(l)) })
}

// only drops the uses of the levers that are not in a set.
func (d *ladder) only(uses Uses, kept leverSet) Uses {
	return d.each(func(l *lever) float64 {
		if kept(l) {
			return uses.of(l)
		}
		return 0
	})
}

// pulled returns the mildest lever of a set that has a use, or nil.
func (d *ladder) pulled(uses Uses, among leverSet) *lever {
	for _, l := range d.levers {
		if among(l) && uses.of(l) > 0 {
			return l
		}
	}
	return nil
}

func isFine(l *lever) bool { return l.fine }

func trims(l *lever) bool { return l.trims }

func degrades(l *lever) bool { return l.Degrades }

// within lists the options before the first that pulls a lever outside a set.
func (d *ladder) within(may leverSet) []option {
	if end := slices.IndexFunc(d.options, func(o option) bool { return o.stepped != nil && !may(o.stepped) }); end >= 0 {
		return d.options[:end]
	}
	return d.options
}

// deepest is the option within a set of levers that draws least, at the deadline and in the hold.
func (d *ladder) deepest(may leverSet) option {
	options := d.within(may)
	slowestS := options[len(options)-1].actS()
	drawKW := func(o option) float64 {
		return o.At(forecast.DeadlineS).Mean + o.At(forecast.HeldFromS).Mean + o.At(slowestS+forecast.HeldForS).Mean
	}
	return slices.MinFunc(options, func(x, y option) int { return cmp.Compare(drawKW(x), drawKW(y)) })
}

// mildest is the least harmful use of a set of levers that is enough, or the use that draws least if none is.
// lacksRoom is set if more room at other sites would help: the use degrades answers, or is not enough.
func (d *ladder) mildest(may leverSet, enough func(option) bool) (uses Uses, lacksRoom bool) {
	deepest := d.deepest(may)
	at := slices.IndexFunc(d.options, func(o option) bool { return o.uses.equal(deepest.uses) || enough(o) })
	found := d.options[at]
	uses, met := found.uses, enough(found)
	if met && at > 0 && found.stepped.fine {
		uses = d.leastFine(found.stepped, d.options[at-1].uses.of(found.stepped), uses, enough)
	}
	if met && d.pulled(uses, degrades) == nil {
		return uses, false
	}
	if extra := d.pulled(d.most, func(l *lever) bool { return may(l) && !cuts(l) }); extra != nil {
		uses, met = d.climbWith(extra, uses, enough)
		return uses, !met || d.pulled(uses, degrades) != nil
	}
	return uses, true
}

// climbWith puts a lever that the options leave out in its place. It lets go of the levers in uses that do more harm,
// and then takes steps until they are enough: those of the extra lever, and then theirs again.
func (d *ladder) climbWith(extra *lever, uses Uses, enough func(option) bool) (_ Uses, met bool) {
	most := uses.with(extra, d.most.of(extra))
	uses = d.only(uses, func(l *lever) bool { return l.harm < extra.harm })
	for _, l := range d.levers {
		for uses.of(l) < most.of(l) {
			if uses = uses.with(l, min(l.next(uses.of(l)), most.of(l))); enough(d.option(uses, l)) {
				return uses, true
			}
		}
	}
	return uses, false
}

// leastFine lowers the use of a fine lever as far as is enough, and at most to a use that is known to be too little.
func (d *ladder) leastFine(fine *lever, tooLittle float64, uses Uses, enough func(option) bool) Uses {
	at := func(back float64) Uses { return uses.with(fine, numeric.Between(uses.of(fine), tooLittle, back)) }
	return at(numeric.MostShare(fineSteps, func(back float64) bool { return enough(d.option(at(back), fine)) }))
}

// fineSpanKW is how much the fine lever sheds between no use and its greatest.
func (d *ladder) fineSpanKW(fine *lever) float64 {
	first := slices.IndexFunc(d.options, func(o option) bool { return o.stepped == fine })
	last := slices.IndexFunc(d.options, func(o option) bool { return o.uses.of(fine) == d.most.of(fine) })
	return d.options[first-1].worstHeld().Mean - d.options[last].worstHeld().Mean
}

// actS is the time until all of an option's levers have begun to act.
func (o option) actS() float64 {
	if o.stepped == nil {
		return 0
	}
	return o.stepped.actS
}

// holds reports whether an option keeps power so many standard deviations under an aim, all through a hold.
func (o option) holds(aimKW, deviations float64) bool {
	return o.worstHeld().Above(deviations) <= aimKW
}

// worstHeld is power at the worse end of the shortest hold that begins once the option's levers have acted.
func (o option) worstHeld() forecast.Normal {
	held := o.At(o.actS() + forecast.HeldFromS)
	held.Mean = max(held.Mean, o.At(o.actS()+forecast.HeldForS).Mean)
	return held
}
