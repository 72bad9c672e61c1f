// Package settlement turns a command's record into the report that proves what
// was delivered. Every power and energy claimed comes from meter samples. Where
// they are missing it says so, and claims nothing.
package settlement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/meterfile"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
)

// Afterwards is the source of a baseline that was given to the report.
const Afterwards command.Source = "afterwards"

// Format is the version of a Report's JSON form.
const Format = 1

// reachedShare of the target stops the clock for t90.
const reachedShare = 0.9

// Input is all that a report is made from.
type Input struct {
	Command command.Command
	Record  command.Record
	// At is when the record was read.
	At time.Time
	// IntervalS is the length of a settlement interval. 0 picks one to suit the command.
	IntervalS float64
	// AlignIn, if set, counts intervals from midnight in that zone, not from the command's start. A file's own intervals outrank it.
	AlignIn *time.Location
	// Utility is the utility's own meter, to settle on and to compare with the site's.
	Utility *meterfile.Series
	// BaselineKW or Baselines, if set, is a baseline given afterwards.
	BaselineKW float64
	Baselines  *meterfile.Series
	// Simulated marks a drill's report.
	Simulated bool
}

// Report is the settlement of one command. Its times are site seconds from the
// command's start, and a figure that the meter cannot support is null.
type Report struct {
	Format    int             `json:"format"`
	ID        string          `json:"id"`
	Command   command.Command `json:"command"`
	At        time.Time       `json:"at"`
	Simulated bool            `json:"simulated,omitempty"`
	// Final is false until the release is over.
	Final          bool           `json:"final"`
	BaselineKW     float64        `json:"baseline_kw"`
	BaselineSource command.Source `json:"baseline_source"`
	// Readiness is null if it was not recorded, as before 0.3.0.
	Readiness *command.Readiness `json:"readiness"`
	// Own is set if the baseline is a given one.
	Own *Own `json:"on_own_baseline,omitempty"`
	// Disputed is set if a given baseline is over twice or under half what the site drew. No delivery is then claimed.
	Disputed bool `json:"disputed,omitempty"`
	// Utility is set if the cut is by the utility's meter.
	Utility  bool    `json:"utility,omitempty"`
	TargetKW float64 `json:"target_kw"`
	HeldS    float64 `json:"held_s"`
	// T90S is when the metered cut reached 90% of the target for good. It includes the meter's own delay.
	T90S         *float64 `json:"t90_s"`
	MeanCutKW    *float64 `json:"mean_cut_kw"`
	DeliveredKWh *float64 `json:"delivered_kwh"`
	AskedKWh     float64  `json:"asked_kwh"`
	// Coverage is the share of the hold for which there are good samples.
	Coverage   float64     `json:"coverage"`
	Intervals  []Interval  `json:"intervals"`
	Shortfalls []Shortfall `json:"shortfalls"`
	Before     Effect      `json:"users_before"`
	During     Effect      `json:"users_during"`
	Cautions   []string    `json:"cautions"`
	Samples    []Sample    `json:"samples"`

	meter series
	input Input
	// overKW is how much too high the meter showed the site's estimate of its baseline to be.
	overKW float64
}

// Own is what the same readings give on the site's own baseline.
type Own struct {
	BaselineKW   float64  `json:"baseline_kw"`
	MeanCutKW    *float64 `json:"mean_cut_kw"`
	DeliveredKWh *float64 `json:"delivered_kwh"`
	MetIntervals int      `json:"met_intervals"`
	// Far is set if the two baselines are far apart.
	Far bool `json:"far"`
}

// Shortfall is a spell in which Ebbgate reported one. It is Ebbgate's forecast, not a measurement.
type Shortfall struct {
	FromS      float64 `json:"from_s"`
	ToS        float64 `json:"to_s"`
	ReportedKW float64 `json:"reported_kw"`
	Reason     string  `json:"reason"`
}

// Effect is what users saw over some time, as gates and routers counted it.
type Effect struct {
	// ObservedS is how much of that time a leader was counting.
	ObservedS       float64  `json:"observed_s"`
	Accepted        int      `json:"accepted"`
	Refused         int      `json:"refused"`
	Late            int      `json:"late"`
	FlexToSmall     *float64 `json:"flex_to_small"`
	MeanFirstTokenS *float64 `json:"mean_first_token_s"`
	MeanPerTokenS   *float64 `json:"mean_per_token_s"`
	// StartedByPool is absent from records made before 0.3.0.
	StartedByPool map[fleet.Pool]int `json:"started_by_pool,omitempty"`
}

// New makes the report of a command that has started.
func New(in Input) (*Report, error) {
	c := in.Command
	if !c.Started() {
		return nil, notStarted(c)
	}
	r := &Report{
		Format: Format, ID: c.ID, Command: c, At: in.At, Simulated: in.Simulated, Final: !in.At.Before(c.ReleasedAt()),
		BaselineKW: c.Baseline.KW, BaselineSource: c.Baseline.Source, Utility: in.Utility != nil,
		HeldS: heldS(c, in.At), Intervals: []Interval{},
		meter: newSeries(c, in.Record.Samples), input: in,
	}
	if c.Baseline.Readiness.ObservedS > 0 {
		r.Readiness = &c.Baseline.Readiness
	}
	intervalS, firstS, err := r.grid()
	err = cmp.Or(err, r.covered("meter", in.Utility), r.covered("baseline", in.Baselines))
	if err != nil {
		return nil, err
	}
	r.takeBaseline()
	r.Samples, r.TargetKW = r.meter.samples, r.targetKW(r.BaselineKW)
	if !r.doubtsBaseline() {
		r.T90S = r.meter.staysUnderFromS(r.reachedKW, r.HeldS)
	}
	r.settle(firstS, intervalS)
	r.compareOwn(firstS, intervalS)
	r.readPeriods(in.Record.Periods)
	r.Cautions = r.cautions()
	return r, nil
}

func notStarted(c command.Command) error {
	return fmt.Errorf("%w: the command %q is %s and has not been in force, so there is nothing to settle", command.ErrInvalid, c.ID, c.Outcome)
}

func heldS(c command.Command, at time.Time) float64 {
	return max(0, min(c.SinceStartS(c.End), c.SinceStartS(at)))
}

// covered refuses a file that has nothing for the hold.
func (r *Report) covered(name string, file *meterfile.Series) error {
	if file == nil {
		return nil
	}
	if _, coverage := file.MeanKW(r.Command.Start, r.timeAt(r.HeldS)); coverage > 0 {
		return nil
	}
	from, to := file.Span()
	return fmt.Errorf("the %s file has no reading for the hold, from %s to %s: it runs from %s to %s; check its dates and its zone",
		name, utc(r.Command.Start), utc(r.timeAt(r.HeldS)), utc(from), utc(to))
}

// BaselineKW is a command's baseline, less what the samples up to heldS have shown it to be too high. A given one stands.
func BaselineKW(c command.Command, samples []command.Sample, heldS float64) float64 {
	if c.Baseline.Source == command.FromContract {
		return c.Baseline.KW
	}
	return c.Baseline.KW - overKW(c, samples, heldS)
}

// overKW is how much too high the site's own baseline has proved. The last word counts, since a first reading may be a stray.
func overKW(c command.Command, samples []command.Sample, heldS float64) float64 {
	for _, sample := range slices.Backward(samples) {
		if sample.State == metering.OK && c.SinceStartS(time.UnixMilli(sample.AtMS)) < heldS-1 {
			return sample.BaselineOverKW[c.ID]
		}
	}
	return 0
}

// takeBaseline settles on a given baseline, even one that the site was not steered by. One given afterwards comes first.
func (r *Report) takeBaseline() {
	r.overKW = overKW(r.Command, r.input.Record.Samples, r.HeldS)
	r.BaselineKW = BaselineKW(r.Command, r.input.Record.Samples, r.HeldS)
	afterwardsKW := r.input.BaselineKW
	if file := r.input.Baselines; file != nil {
		afterwardsKW, _ = file.MeanKW(r.Command.Start, r.timeAt(r.HeldS))
	}
	switch {
	case afterwardsKW > 0:
		r.BaselineKW, r.BaselineSource = afterwardsKW, Afterwards
	case r.Command.BaselineKW > 0:
		r.BaselineKW, r.BaselineSource = r.Command.BaselineKW, command.FromContract
	}
	r.Disputed = command.Slipped(r.firstBaselineKW(), r.siteKW())
}

// reachedKW is the power at which the cut is at 90% at a time. Where a baseline file has no row, its mean stands in.
func (r *Report) reachedKW(at time.Time) float64 {
	baselineKW := r.BaselineKW
	if file := r.input.Baselines; file != nil {
		rowKW, _ := file.MeanKW(at, at.Add(time.Millisecond))
		baselineKW = cmp.Or(rowKW, baselineKW)
	}
	targetKW := r.targetKW(baselineKW)
	return baselineKW - min(reachedShare*targetKW, targetKW)
}

// doubtsBaseline reports whether any part of the baseline is disputed. There is then no time to 90%.
func (r *Report) doubtsBaseline() bool { return r.Disputed || r.baselineSlips(0, r.HeldS) }

// firstBaselineKW is what is compared with the site's own baseline: one that changes is judged by how it begins,
// and a later row only spoils its own interval.
func (r *Report) firstBaselineKW() float64 {
	if file := r.input.Baselines; file != nil {
		firstKW, _ := file.MeanKW(r.Command.Start, r.Command.Start.Add(time.Second))
		return cmp.Or(firstKW, r.BaselineKW)
	}
	return r.BaselineKW
}

func (r *Report) settle(firstS, intervalS float64) {
	for i := 0.0; max(firstS+i*intervalS, 0) < r.HeldS-1e-6; i++ {
		r.Intervals = append(r.Intervals, r.interval(firstS+i*intervalS, firstS+(i+1)*intervalS))
	}
	r.total()
}

// compareOwn settles again on the site's own baseline, if that is known and another was used.
func (r *Report) compareOwn(firstS, intervalS float64) {
	frozen := r.Command.Baseline
	given := r.BaselineSource == Afterwards || r.BaselineSource == command.FromContract
	if !given || frozen.Source == command.FromContract && frozen.SiteKW == 0 {
		return
	}
	own := &Report{Command: r.Command, BaselineKW: r.siteKW(), HeldS: r.HeldS, meter: r.meter, input: Input{Utility: r.input.Utility}}
	own.settle(firstS, intervalS)
	for i, row := range own.Intervals {
		r.Intervals[i].OwnCutKW = row.CutKW
	}
	const farShare = 0.1
	gapKW := math.Abs(r.firstBaselineKW() - own.BaselineKW)
	r.Own = &Own{
		BaselineKW: own.BaselineKW, MeanCutKW: own.MeanCutKW, DeliveredKWh: own.DeliveredKWh, MetIntervals: own.MetIntervals(),
		Far: gapKW > farShare*own.BaselineKW || gapKW > max(agreeShare*own.BaselineKW, r.TargetKW/2),
	}
}
