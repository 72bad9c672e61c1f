package study

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// WatchedFromS is when a run's offer starts to count.
const WatchedFromS = 180

// Hour is one hour of a day, watched until its scenario's command. Its kW are for a fleet of Larkspur's size.
type Hour struct {
	Hour float64
	// OffersKW has each offer that status made, from WatchedFromS until the command.
	OffersKW []float64
	// Report is for an impossible command, and Spread the same under plain spreading.
	Report, Spread *score.Report
}

// TruthKW is the most that would have been firm at the command.
func TruthKW(r *score.Report) float64 { return r.Commands[0].SupportedKW / r.Run.FleetScale }

// Day plays a scenario whose clients come from a day table, from the start of each of the hours.
func (l *Lab) Day(ctx context.Context, s *scenario.Scenario, policy string, hours []float64) ([]Hour, error) {
	first := firstCommand(s)
	if first < 0 || s.Traffic == nil || s.Traffic.Clients == nil {
		return nil, errors.New("a day needs a scenario with clients and a curtail event")
	}
	return Each(ctx, hours, func(ctx context.Context, hour float64) (Hour, error) {
		run := s.Clone()
		run.Traffic.Clients.Hour = &hour
		run.Events[first].Curtail.CutKW = run.Fleet.ImpossibleKW()
		watched, err := l.Watch(ctx, run, policy)
		watched.Hour = hour
		return watched, err
	})
}

// Watch plays a scenario under a policy and under plain spreading, and records the policy's offers.
func (l *Lab) Watch(ctx context.Context, s *scenario.Scenario, policy string) (Hour, error) {
	offers := &offerLog{untilS: s.Events[firstCommand(s)].AtS}
	reports, err := Each(ctx, []bool{true, false}, func(ctx context.Context, own bool) (*score.Report, error) {
		if !own {
			plain := s.Clone()
			plain.CommitmentKW, plain.FlexAheadShare = 0, 0
			return l.Run(ctx, plain, rival.Spread)
		}
		options, err := l.Resolve(policy)
		if err != nil {
			return nil, err
		}
		options.Sink = offers
		return l.play(ctx, s, options)
	})
	if err != nil {
		return Hour{}, err
	}
	hour := Hour{Report: reports[0], Spread: reports[1]}
	hour.Report.CompareBaseline(hour.Spread)
	for _, kw := range offers.kw {
		hour.OffersKW = append(hour.OffersKW, kw/hour.Report.Run.FleetScale)
	}
	return hour, nil
}

// offerLog is a record.Sink that keeps only what status offered.
type offerLog struct {
	record.Tee
	untilS float64
	kw     []float64
}

// Status implements record.Sink.
func (o *offerLog) Status(status record.Status) {
	if WatchedFromS <= status.AtS && status.AtS < o.untilS {
		o.kw = append(o.kw, status.AvailableKW)
	}
}

// Quantile is the offer that a share of offers are under.
func Quantile(offersKW []float64, share float64) float64 {
	if len(offersKW) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(offersKW))[int(share*float64(len(offersKW)-1))]
}

// WriteDay prints a row for each hour, and then the whole day's offer against a goal.
func WriteDay(out io.Writer, hours []Hour, goalKW float64) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "hour\tleast\tmedian\tlast\ttruth\tspreading\tpower L/S\tp50 L/S\tp99 L/S\tlong p50 L/S\tlate\trefused\tbroke")
	var all []float64
	padded := 0
	for _, h := range hours {
		r := h.Report
		all = append(all, h.OffersKW...)
		if slices.ContainsFunc(r.Misses, func(f score.Finding) bool { return f.Kind == score.PaddedBaseline }) {
			padded++
		}
		long := r.Padding.LongPerTokenP50
		fmt.Fprintf(table, "%g\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%.3f/%.3f\t%d\t%d\t%s\n", h.Hour, Quantile(h.OffersKW, 0), Quantile(h.OffersKW, 0.5),
			r.Commands[0].AvailableKW/r.Run.FleetScale, TruthKW(r), TruthKW(h.Spread), paddingText(r.Padding),
			long[larkspur.Large], long[larkspur.Small], r.Requests.Late, r.Requests.Refused, brokenText(r))
	}
	_ = table.Flush()
	met := slices.DeleteFunc(slices.Clone(all), func(kw float64) bool { return kw < goalKW })
	fmt.Fprintf(out, "The offer is %.0f kW at the least and %.0f at the median, and at least %.0f for %.0f%% of the time. %d hours pass a limit against spreading.\n",
		Quantile(all, 0), Quantile(all, 0.5), goalKW, 100*float64(len(met))/float64(max(len(all), 1)), padded)
}
