package settlement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
	"github.com/ebbgate/ebbgate/internal/control/meterfile"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

const (
	// metShare of the target, as a mean, is what grid programs commonly ask of an interval.
	metShare = 0.95
	// leastCoverage of an interval must be metered for it to be judged.
	leastCoverage = 0.8
	// agreeShare is what two good meters and their transformers may differ by.
	agreeShare = 0.01
	// MaxIntervals bounds a report's table.
	MaxIntervals   = 100_000
	secondsPerHour = 3600
)

// Verdict judges an interval.
type Verdict string

// The verdicts.
const (
	Met       Verdict = "met"
	Short     Verdict = "short"
	Unmetered Verdict = "unmetered"
	// Disputed rests on a baseline or a utility's reading that is far from what the site drew.
	Disputed Verdict = "disputed"
)

// Interval is one row of the compliance table.
type Interval struct {
	From       time.Time `json:"from"`
	FromS      float64   `json:"from_s"`
	ToS        float64   `json:"to_s"`
	BaselineKW *float64  `json:"baseline_kw"`
	// TargetKW is the mean cut asked. It is less in an interval of the utility's that the hold covers only part of.
	TargetKW float64 `json:"target_kw"`
	// MeanKW is by the site's meter. The cut is by the utility's if there is one.
	MeanKW    *float64 `json:"mean_kw"`
	UtilityKW *float64 `json:"utility_kw,omitempty"`
	// DifferenceKW is the site's meter less the utility's, where both cover the interval.
	DifferenceKW *float64 `json:"difference_kw,omitempty"`
	Disagree     bool     `json:"meters_disagree,omitempty"`
	// UnconfirmedKW is a fall at the site's meter that the accelerators do not bear out. The cut leaves it out.
	UnconfirmedKW float64  `json:"unconfirmed_kw,omitempty"`
	CutKW         *float64 `json:"cut_kw"`
	DeliveredKWh  *float64 `json:"delivered_kwh"`
	// OwnCutKW is the cut from the site's own baseline, where another was given.
	OwnCutKW *float64 `json:"own_cut_kw,omitempty"`
	Coverage float64  `json:"coverage"`
	Verdict  Verdict  `json:"verdict"`
}

// grid returns the length of the intervals, and when the first begins.
func (r *Report) grid() (intervalS, firstS float64, err error) {
	c, in := r.Command, r.input
	intervalS, origin := cmp.Or(in.IntervalS, suitableIntervalS(r.HeldS)), c.Start
	if in.AlignIn != nil {
		origin = midnightBy(c.Start.In(in.AlignIn))
	}
	if file := cmp.Or(in.Utility, in.Baselines); file != nil {
		from, _ := file.Span()
		fileS := file.Length.Seconds() * c.ClockScale
		intervalS = cmp.Or(in.IntervalS, fileS)
		if math.Abs(math.Remainder(intervalS, fileS)) > 1e-6 {
			return 0, 0, fmt.Errorf("an interval of %g s is not a whole number of the file's, which are %g s", intervalS, fileS)
		}
		origin = midnightBy(c.Start.In(from.Location()))
		origin = origin.Add(from.Sub(origin) % file.Length)
	}
	if !(intervalS > 0) || r.HeldS/intervalS > MaxIntervals {
		return 0, 0, fmt.Errorf("an interval of %g s must be positive, and give at most %d rows", intervalS, MaxIntervals)
	}
	originS := c.SinceStartS(origin)
	return intervalS, originS + math.Floor(-originS/intervalS+1e-9)*intervalS, nil
}

// midnightBy is when a time's day began by the clock as it then stands. On a day when clocks change, that is not when it did.
func midnightBy(at time.Time) time.Time {
	wall := timetext.Wall(at)
	return at.Add(wall.Truncate(24 * time.Hour).Sub(wall))
}

func suitableIntervalS(heldS float64) float64 {
	switch {
	case heldS <= 300:
		return 10
	case heldS <= secondsPerHour:
		return 60
	default:
		return 900
	}
}

func (r *Report) timeAt(atS float64) time.Time {
	return r.Command.Start.Add(r.Command.Real(atS)).Round(time.Microsecond)
}

// interval is cut to the hold, unless it is the utility's, which cannot be split.
func (r *Report) interval(fromS, toS float64) Interval {
	heldFromS, heldToS := max(fromS, 0), min(toS, r.HeldS)
	if r.input.Utility == nil {
		fromS, toS = heldFromS, heldToS
	}
	row := Interval{From: r.timeAt(fromS), FromS: fromS, ToS: toS, BaselineKW: &r.BaselineKW, Verdict: Unmetered}
	if file := r.input.Baselines; file != nil {
		kw, coverage := file.MeanKW(row.From, r.timeAt(toS))
		row.BaselineKW = &kw
		if coverage < leastCoverage {
			row.BaselineKW = nil
		}
	}
	powerKW, disputed := r.measure(&row)
	heldShare := (heldToS - heldFromS) / (toS - fromS)
	if row.BaselineKW == nil {
		if r.Command.LimitKW == nil { // A cut asks the same whatever its baseline.
			row.TargetKW = *r.Command.CutKW * heldShare
		}
		return row
	}
	row.TargetKW = r.targetKW(*row.BaselineKW) * heldShare
	if row.Coverage == 0 {
		return row
	}
	row.CutKW = new(*row.BaselineKW - powerKW)
	neededKW := metShare * row.TargetKW
	if r.Command.LimitKW != nil {
		// Scaling to a part of the interval must not ask for more than the ceiling does.
		neededKW = min(row.TargetKW, r.targetKW(*row.BaselineKW))
	}
	switch {
	case disputed || r.Disputed || r.baselineSlips(fromS, toS):
		row.Verdict = Disputed
		return row
	case row.Coverage < leastCoverage:
	case *row.CutKW >= neededKW:
		row.Verdict = Met
	default:
		row.Verdict = Short
	}
	row.DeliveredKWh = new(*row.CutKW * row.Coverage * (toS - fromS) / secondsPerHour)
	return row
}

// baselineSlips reports whether any row of a baseline file is far from what the site drew, between two times.
func (r *Report) baselineSlips(fromS, toS float64) bool {
	const rounding = time.Millisecond // of an interval's ends, which must not bring in its neighbour's row
	file := r.input.Baselines
	return file != nil && slices.ContainsFunc(file.During(r.timeAt(fromS).Add(rounding), r.timeAt(toS).Add(-rounding)),
		func(given meterfile.Reading) bool { return command.Slipped(given.KW, r.siteKW()) })
}

// measure fills in what the meters show, and returns the power to settle on.
func (r *Report) measure(row *Interval) (kw float64, disputed bool) {
	kw, row.UnconfirmedKW, row.Coverage = r.meter.mean(row.FromS, row.ToS)
	if row.Coverage > 0 {
		row.MeanKW = new(kw)
	}
	if r.input.Utility == nil {
		return kw + row.UnconfirmedKW, false
	}
	compared := row.Coverage >= leastCoverage
	utilityKW, coverage := r.input.Utility.MeanKW(row.From, r.timeAt(row.ToS))
	row.Coverage, row.UnconfirmedKW = coverage, 0
	if coverage == 0 {
		return 0, false
	}
	row.UtilityKW = &utilityKW
	if !compared || coverage < leastCoverage {
		return utilityKW, !sameSite(utilityKW, r.siteKW())
	}
	row.DifferenceKW = new(kw - utilityKW)
	row.Disagree = math.Abs(kw-utilityKW) > agreeShare*utilityKW
	return utilityKW, command.Far(utilityKW, kw, math.Inf(1))
}

// sameSite reports whether a site that usually draws siteKW could draw kw, cut or not.
func sameSite(kw, siteKW float64) bool { return kw > 0.3*siteKW && kw < 1.8*siteKW }

func (r *Report) siteKW() float64 {
	return cmp.Or(r.Command.Baseline.SiteKW, r.Command.Baseline.KW) - r.overKW
}

func (r *Report) targetKW(baselineKW float64) float64 {
	if limit := r.Command.LimitKW; limit != nil {
		return baselineKW - *limit
	}
	return *r.Command.CutKW
}

// total sums up the intervals.
func (r *Report) total() {
	var meteredS, kWh float64
	for _, row := range r.Intervals {
		r.AskedKWh += max(row.TargetKW, 0) * (row.ToS - row.FromS) / secondsPerHour
		if row.DeliveredKWh != nil {
			heldS := min(row.ToS, r.HeldS) - max(row.FromS, 0) // a utility's interval may reach beyond the hold
			meteredS, kWh = meteredS+row.Coverage*heldS, kWh+*row.DeliveredKWh
		}
	}
	if meteredS > 0 {
		r.Coverage = min(meteredS/r.HeldS, 1)
		r.DeliveredKWh, r.MeanCutKW = &kWh, new(kWh*secondsPerHour/(r.Coverage*r.HeldS))
	}
}

func (r *Report) count(is func(Interval) bool) (count int) {
	for _, row := range r.Intervals {
		if is(row) {
			count++
		}
	}
	return count
}

// MetIntervals counts the intervals that were met.
func (r *Report) MetIntervals() int {
	return r.count(func(row Interval) bool { return row.Verdict == Met })
}
