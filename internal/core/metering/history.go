package metering

import (
	"cmp"
	"slices"
	"sort"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MaxBaselineS is the longest window that a baseline can be taken over.
const MaxBaselineS = 900.0

// Sample is a power at a time.
type Sample struct{ AtS, KW float64 }

// second is the estimate at one time, as later readings have corrected it.
type second struct {
	_    struct{} `cbor:",toarray"`
	AtS  float64
	Work work
	// SilentKW may be out by as much as Leeway.
	SilentKW, DriftKW float64
	Leeway            leeway
	// FleetKW is the floor of the machines that the roster had.
	FleetKW float64
	// Metered is set if the parts add up to a believed reading.
	Metered bool
	// Guessed is Draw's.
	Guessed bool
	// HungKW is the part that is only assumed of hung engines and, with a slow meter, of resting machines.
	// A baseline leaves it out, or their return would pass for a cut.
	HungKW float64
	// AbsentKW is the same for absent machines. A baseline keeps it, since they may stay away: see basis.
	AbsentKW float64
	// UnidentifiedKW is the part that may be counted twice.
	UnidentifiedKW float64
}

// history has an entry a second, and ends at the last tick.
type history []second

func (h history) since(fromS float64) history {
	return h[sort.Search(len(h), func(i int) bool { return h[i].AtS >= fromS }):]
}

func (h history) before(toS float64) history { return h[:len(h)-len(h.since(toS))] }

// at interpolates the work at a time. watched is false if that is before the history, or in a gap.
func (h history) at(atS float64) (then second, watched bool) {
	const gapS = 3
	next := len(h.before(atS))
	if next == 0 || next == len(h) {
		return h[min(next, len(h)-1)], next > 0
	}
	from, then := h[next-1], h[next]
	spanS := then.AtS - from.AtS
	change, share := then.Work.minus(from.Work), (then.AtS-atS)/spanS
	then.Work = then.Work.minus(work{NowKW: share * change.NowKW, CooledKW: share * change.CooledKW})
	then.Leeway = from.Leeway.widest(then.Leeway)
	return then, spanS < gapS
}

// backdate spreads a correction over the span in which the estimate went unchecked, so that a baseline does not keep the error.
func (h history) backdate(nowS, spanS float64, correct func(s *second, share float64)) {
	if spanS == 0 {
		return
	}
	unchecked := h.since(nowS - spanS)
	for i := range unchecked {
		correct(&unchecked[i], 1-(nowS-unchecked[i].AtS)/spanS)
	}
}

// known leaves out the guesses that no reading confirms. It is empty if the fleet has never been heard.
func (h history) known() history {
	if !slices.ContainsFunc(h, func(s second) bool { return s.Guessed }) {
		return h
	}
	if !slices.ContainsFunc(h, func(s second) bool { return !s.Guessed }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h), func(s second) bool { return s.Guessed && !s.Metered })
}

// mean is over time, from fromS to the last entry. A plain mean of the entries would run up to a second ahead, which
// after a jump in traffic is a thirtieth of the jump.
func (h history) mean(fromS float64, of func(*second) float64) float64 {
	var sum, totalS float64
	for i := range h {
		before, sinceS := &h[i], fromS
		if i > 0 {
			before, sinceS = &h[i-1], h[i-1].AtS
		}
		const tickS, longestS = 0.01, 1.5 // a gap counts as one entry
		spanS := numeric.Clamp(h[i].AtS-sinceS, tickS, longestS)
		sum, totalS = sum+spanS*(of(before)+of(&h[i]))/2, totalS+spanS
	}
	if totalS == 0 {
		return 0
	}
	return sum / totalS
}

// apartS is the least time between two entries.
const apartS = 0.9

// recall takes the gates' account of the seconds that no meter reading confirms. It comes from profiles alone, and so is the rougher.
func (h history) recall(past []Sample, now second) history {
	older := h.before(past[0].AtS - apartS/2)
	recalled := slices.DeleteFunc(slices.Clone(h[len(older):]), func(s second) bool { return !s.Metered })
	metered, whole := slices.Clone(recalled), append(slices.Clip(h), now)
	for _, s := range past {
		if len(metered.since(s.AtS-apartS).before(s.AtS+apartS)) == 0 {
			then := now
			between, _ := whole.at(s.AtS)
			then.AtS, then.Work = s.AtS, work{NowKW: max(now.Work.NowKW+s.KW, 0), CooledKW: between.Work.CooledKW}
			recalled = append(recalled, then)
		}
	}
	slices.SortFunc(recalled, func(a, b second) int { return cmp.Compare(a.AtS, b.AtS) })
	return append(older, recalled...)
}

// recool makes cooling follow the recalled work from a time.
func (h history) recool(fromS, lagS float64) {
	for at := max(len(h.before(fromS)), 1); at < len(h); at++ {
		if s, last := &h[at], &h[at-1]; !s.Metered {
			s.Work.CooledKW = last.Work.CooledKW
			numeric.Approach(&s.Work.CooledKW, s.Work.NowKW, s.AtS-last.AtS, lagS)
		}
	}
}

// record ends the history at this tick, after any past that the gates have told of.
func (e *Estimator) record(past []Sample) {
	now := second{AtS: e.nowS, Work: e.Work, SilentKW: e.SilentKW, DriftKW: e.Floor.DriftKW, Leeway: e.draw.silent(), Guessed: e.draw.Guessed}
	now.FleetKW, now.UnidentifiedKW = e.fleetFloorKW(), e.unidentifiedKW()
	if e.draw.HungW > 0 && (e.Blind() || e.Meter.periodS() > 0) {
		now.HungKW = e.SettledGain() * max(e.draw.HungW/1000+min(e.SilentKW, 0)-e.meteredSilentKW(), 0)
	}
	if e.Meter.periodS() > 0 { // machines that have gone off since its last reading are guesswork too
		now.HungKW += e.unseenRestKW()
	}
	if e.Blind() && !now.Guessed { // a baseline leaves out a second that is all guesswork
		now.AbsentKW = e.absentKW()
	}
	h := e.history.since(e.nowS - MaxBaselineS)
	if len(past) > 0 {
		h = h.recall(past, now)
		if len(past) > plan.DefaultBaselineS { // a straight line through so long a gap is above the plant's decay
			h.recool(past[0].AtS-apartS/2, e.site.CoolingLagS)
		}
	}
	if last := len(h) - 1; last > 0 && h[last].AtS-h[last-1].AtS < apartS {
		h = h[:last]
	}
	h = append(h, now)
	e.history = h
}

// meteredSilentKW is the work of silent and hung engines that a slow meter's last reading bore out.
func (e *Estimator) meteredSilentKW() float64 {
	if e.Meter.State != OK || e.Meter.Believed == nil {
		return 0
	}
	before, _ := e.history.at(e.takenS(e.Meter.Believed.AtS) - e.Meter.periodS() - timingS)
	return max(before.Leeway.LessKW+min(e.SilentKW, 0), 0)
}

// absentKW is what absent machines are taken to add to power. That includes the idle power of those whose rests no meter has shown.
func (e *Estimator) absentKW() float64 {
	return e.SettledGain() * max((e.draw.AbsentW+e.draw.RestingW)/1000+min(e.SilentKW, 0), 0)
}

// window is the history that a baseline up to toS is the mean of, from fromS.
// If hardly any of that time was watched, it ends now instead. Older seconds count only if nothing since is known.
func (e *Estimator) window(toS, windowS float64) (window history, fromS float64) {
	known := e.history.known()
	if then := known.before(toS).since(toS - windowS); toS < e.nowS && float64(len(then)) >= windowS/4 {
		last, _ := known.at(toS)
		last.AtS = toS
		return append(slices.Clip(then), last), toS - windowS
	}
	fromS = max(toS, e.nowS) - windowS
	if recent := known.since(fromS); len(recent) > 0 {
		return recent, fromS
	}
	return known[max(len(known)-int(windowS), 0):], fromS
}

// BaselineKW is mean power over the windowS up to toS: by the meter, and by the estimate where
// the meter gave no believed readings. It is measured if the meter covered half of that time, or is slow but working.
// It is 0 until the machines have been heard.
func (e *Estimator) BaselineKW(toS, windowS float64) (kw float64, measured bool) {
	window, fromS := e.window(toS, windowS)
	if len(window) == 0 {
		return 0, false
	}
	meteredS := 0.0
	for _, s := range window.since(fromS) {
		if s.Metered {
			meteredS++
		}
	}
	kw = e.Floor.LevelKW + window.mean(fromS, func(s *second) float64 { return e.workKW(s.Work) + s.SilentKW + s.DriftKW - s.HungKW })
	return kw * e.litShare(toS, windowS), meteredS >= windowS/2 || e.Meter.State == OK && e.Meter.periodS() > 0
}
