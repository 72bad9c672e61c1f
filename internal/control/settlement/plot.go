package settlement

import (
	"fmt"
	"math"
	"strings"
)

// The plot's frame, in the units of its viewBox.
const (
	plotLeft, plotRight = 64.0, 944.0
	plotTop, plotBottom = 16.0, 316.0
)

// plot is the geometry of the page's chart.
type plot struct {
	Left, Right, Top, Bottom float64
	Meter, Utility           string
	BaselineY, TargetY       float64
	Hold                     band
	Shortfalls               []band
	XTicks, YTicks           []tick
}

type band struct{ X, Width, End float64 }

type tick struct {
	At    float64
	Label string
}

// axis maps values to a range of the frame.
type axis struct{ least, most, from, to float64 }

func (a axis) at(value float64) float64 {
	return math.Round((a.from+(value-a.least)/(a.most-a.least)*(a.to-a.from))*10) / 10
}

func (a axis) band(from, to float64) band {
	return band{X: a.at(from), Width: a.at(to) - a.at(from), End: a.at(to)}
}

// ticks are at round numbers of a unit.
func (a axis) ticks(unit float64, suffix string) (ticks []tick) {
	const most = 8
	rough := (a.most - a.least) / unit / most
	step := math.Pow(10, math.Floor(math.Log10(rough)))
	for _, factor := range []float64{1, 2, 5, 10} {
		if step*factor >= rough {
			step *= factor
			break
		}
	}
	for i := int(math.Ceil(a.least / unit / step)); float64(i)*step*unit <= a.most; i++ {
		value := float64(i) * step
		ticks = append(ticks, tick{a.at(value * unit), fmt.Sprintf("%.7g%s", value, suffix)})
	}
	return ticks
}

func (r *Report) plot() plot {
	levelKW := r.BaselineKW - r.TargetKW
	x := axis{-r.Command.WindowS(), max(r.HeldS, 1), plotLeft, plotRight}
	y := axis{min(levelKW, r.BaselineKW), max(levelKW, r.BaselineKW), plotBottom, plotTop}
	for _, sample := range r.Samples {
		x.least, x.most = min(x.least, sample.AtS), max(x.most, sample.AtS)
		if sample.Quality == Good {
			y.least, y.most = min(y.least, sample.KW), max(y.most, sample.KW)
		}
	}
	for _, row := range r.Intervals {
		if row.UtilityKW != nil {
			x.least, x.most = min(x.least, row.FromS), max(x.most, row.ToS)
			y.least = min(y.least, *row.UtilityKW)
			y.most = max(y.most, *row.UtilityKW)
		}
	}
	padKW := max((y.most-y.least)/10, 0.1)
	y.least, y.most = y.least-padKW, y.most+padKW
	p := plot{
		Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: plotBottom,
		Meter: r.meter.path(x, y), BaselineY: y.at(r.BaselineKW), TargetY: y.at(levelKW),
		Hold: x.band(0, r.HeldS), XTicks: x.ticks(1, " s"), YTicks: y.ticks(1, ""),
	}
	var bars strings.Builder
	for _, row := range r.Intervals {
		if row.UtilityKW != nil {
			fmt.Fprintf(&bars, "M%g %gH%g", x.at(row.FromS), y.at(*row.UtilityKW), x.at(row.ToS))
		}
	}
	p.Utility = bars.String()
	if x.most > 900 {
		p.XTicks = x.ticks(60, " min")
	}
	for _, shortfall := range r.Shortfalls {
		p.Shortfalls = append(p.Shortfalls, x.band(shortfall.FromS, shortfall.ToS))
	}
	return p
}

// path draws the good samples, with a break at each gap. Within a column of
// pixels it draws only new extremes, so a long hold stays small and loses no peak.
func (s series) path(x, y axis) string {
	var d strings.Builder
	column, low, high, joined := math.NaN(), 0.0, 0.0, false
	for i, sample := range s.samples {
		px, py := x.at(sample.AtS), y.at(sample.KW)
		switch {
		case sample.Quality != Good:
		case !joined:
			fmt.Fprintf(&d, "M%g %gh0", px, py)
		case math.Floor(px) != column:
			column, low, high = math.Floor(px), py, py
			fmt.Fprintf(&d, "L%g %g", px, py)
		case py < low || py > high:
			low, high = min(low, py), max(high, py)
			fmt.Fprintf(&d, "L%g %g", px, py)
		}
		joined = sample.Quality == Good && i+1 < len(s.samples) && s.endS(i) == s.samples[i+1].AtS
	}
	return d.String()
}
