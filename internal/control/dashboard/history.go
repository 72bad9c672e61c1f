package dashboard

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// The chart looks back recentS with a Point for each second, and dayS with a Span for each spanS.
const recentS, dayS, spanS = 900.0, 24 * 3600.0, 120.0

// History is in order of time. One that has been handed out is never modified. Every handover carries it, at up to 70 kB.
type History struct {
	Points []Point `json:"points"`
	Spans  []Span  `json:"spans"`
}

// Point is the site at one moment. A figure that does not apply is 0.
type Point struct {
	_ struct{} `cbor:",toarray"`
	// AtS is on the leader's clock; in a reply it counts from now, and so is negative.
	AtS     float64 `json:"at_s"`
	PowerKW float32 `json:"power_kw"`
	OfferKW float32 `json:"offer_kw"`
	MeterKW float32 `json:"meter_kw,omitempty"`
	// BaselineKW is set during a command and its release, and LimitKW, the draw that it allows, only during the command.
	BaselineKW float32 `json:"baseline_kw,omitempty"`
	LimitKW    float32 `json:"limit_kw,omitempty"`
}

// Span sums up the Count points from AtS on. LimitKW is the lowest that any had.
type Span struct {
	_       struct{} `cbor:",toarray"`
	AtS     float64  `json:"at_s"`
	Count   int      `json:"-" cbor:"count"`
	Power   Range    `json:"power"`
	Offer   Range    `json:"offer"`
	LimitKW float32  `json:"limit_kw,omitempty"`
}

// Range keeps the extremes, since a mean would hide a short cut, or a moment with little on offer.
type Range struct {
	_      struct{} `cbor:",toarray"`
	LowKW  float32  `json:"low_kw"`
	MeanKW float32  `json:"mean_kw"`
	HighKW float32  `json:"high_kw"`
}

// with adds the nth figure.
func (r Range) with(kw float32, nth int) Range {
	if nth == 1 {
		return Range{LowKW: kw, MeanKW: kw, HighKW: kw}
	}
	return Range{LowKW: min(r.LowKW, kw), MeanKW: r.MeanKW + (kw-r.MeanKW)/float32(nth), HighKW: max(r.HighKW, kw)}
}

// With adds the present, and forgets what is too old to be shown.
func (h History) With(nowS float64, status *planner.Status, meterKW float64) History {
	if status.PowerKW <= 0 { // no gate has joined yet
		return h
	}
	point := Point{AtS: nowS, PowerKW: float32(status.PowerKW), OfferKW: float32(status.AvailableKW)}
	if status.Meter == metering.OK {
		point.MeterKW = float32(meterKW)
	}
	if status.State != planner.Normal {
		point.BaselineKW = float32(status.BaselineKW)
	}
	if status.State != planner.Normal && status.State != planner.Releasing {
		point.LimitKW = float32(max(status.BaselineKW-status.TargetKW, 0))
	}
	spans, span := h.spansSince(nowS-dayS), Span{AtS: nowS}
	if last := len(spans) - 1; last >= 0 && nowS < spans[last].AtS+spanS {
		spans, span = spans[:last], spans[last]
	}
	span.Count++
	span.Power, span.Offer = span.Power.with(point.PowerKW, span.Count), span.Offer.with(point.OfferKW, span.Count)
	if point.LimitKW > 0 && (span.LimitKW == 0 || point.LimitKW < span.LimitKW) {
		span.LimitKW = point.LimitKW
	}
	return History{append(h.pointsSince(nowS-recentS), point), append(slices.Clip(spans), span)}
}

// Shifted returns a copy on a clock that is byS ahead.
func (h History) Shifted(byS float64) History {
	h = History{append([]Point{}, h.Points...), append([]Span{}, h.Spans...)}
	for i := range h.Points {
		h.Points[i].AtS += byS
	}
	for i := range h.Spans {
		h.Spans[i].AtS += byS
	}
	return h
}

func (h History) pointsSince(fromS float64) []Point {
	return h.Points[sort.Search(len(h.Points), func(i int) bool { return h.Points[i].AtS >= fromS }):]
}

func (h History) spansSince(fromS float64) []Span {
	return h.Spans[sort.Search(len(h.Spans), func(i int) bool { return h.Spans[i].AtS >= fromS }):]
}

// chart is the body of GET /v1/dashboard/history. It has Points or Spans, by the time asked for, and their times count from At.
type chart struct {
	History
	At         time.Time `json:"at"`
	SpanS      float64   `json:"span_s"`
	ClockScale float64   `json:"clock_scale"`
}

func (c Config) history(r *http.Request) (int, any, error) {
	windowS, err := number(r, "window_s", dayS)
	if err != nil {
		return 0, nil, err
	}
	picture, leading := c.Site.Picture()
	if !leading {
		return 0, nil, ledger.ErrNotLeader
	}
	shown := History{Points: picture.History.pointsSince(picture.AtS - windowS)}
	if windowS > recentS {
		shown = History{Spans: picture.History.spansSince(picture.AtS - windowS)}
	}
	return http.StatusOK, chart{shown.Shifted(-picture.AtS), c.Ledger.Now(), spanS, picture.ClockScale}, nil
}
