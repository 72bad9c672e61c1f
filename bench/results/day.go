package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"gonum.org/v1/plot/plotter"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

const (
	// watchedS is how much of each hour is played before its command.
	watchedS = 23 * 60
	// The contract is for contractKW, for which the site lets aheadShare of flexible requests move with no command.
	contractKW, aheadShare = 1200, 0.2
)

var errNoDay = errors.New("it needs a day table, which is not shipped: give its path with --day")

// hours returns a scenario for each hour of the day, with an impossible command at commandS.
func (b *bench) hours(commandS float64) ([]*scenario.Scenario, error) {
	if b.dayTable == "" {
		return nil, errNoDay
	}
	s, err := b.load(production, smallShare)
	if err != nil {
		return nil, err
	}
	s.Seed = b.seed
	return study.Hours(s, b.dayTable, commandS)
}

// committed returns a copy with the contract's settings.
func committed(s *scenario.Scenario) *scenario.Scenario {
	s = s.Clone()
	s.CommitmentKW, s.FlexAheadShare = new(contractKW*s.Scale), aheadShare
	return s
}

func daySection(ctx context.Context, b *bench) (string, error) {
	hours, err := b.hours(watchedS)
	if err != nil {
		return "", err
	}
	all := slices.Clone(hours)
	for _, s := range hours {
		all = append(all, committed(s))
	}
	runs, err := trials(ctx, b, "day", all, b.Compare)
	if err != nil {
		return "", err
	}
	plain, ahead := runs[:len(hours)], runs[len(hours):]
	summary := newTable("Settings\tLeast offer\tMedian\tTime with 1,200 on offer\tFlexible requests moved\tTheir tokens\tFor readiness\t" +
		"Hours under spreading\tHours padded\tHours that broke a rule")
	summarize(summary, "Default", plain)
	summarize(summary, fmt.Sprintf("`commitment_kw: %d`, `flex_ahead_share: %g`", contractKW, aheadShare), ahead)
	text := fmt.Sprintf("%s\n![The offer in each hour of the day](plots/day.png)\n\nBy default:\n\n%s\nWith the commitment:\n\n%s",
		summary, hourTable(plain), hourTable(ahead))
	return text, b.plotDay(plain, ahead)
}

func offersOf(runs []study.Watched) (offersKW []float64) {
	for _, run := range runs {
		offersKW = append(offersKW, run.OffersKW...)
	}
	return offersKW
}

func count[T any](values []T, counts func(T) bool) (n int) {
	for _, value := range values {
		if counts(value) {
			n++
		}
	}
	return n
}

func percentMet(offersKW []float64) float64 {
	return 100 * float64(count(offersKW, func(kw float64) bool { return kw >= contractKW })) / float64(max(len(offersKW), 1))
}

func readinessKW(r *score.Report) float64 { return *r.ReadinessKW / r.Run.FleetScale }

func summarize(t *table, settings string, hours []study.Watched) {
	var requests, tokens, readyKW float64
	for _, h := range hours {
		requests += h.MovedRequests
		tokens += h.MovedTokens
		readyKW += readinessKW(h.Report)
	}
	offersKW, n := offersOf(hours), float64(len(hours))
	t.row("%s\t%.0f\t%.0f\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f\t%d\t%d\t%d", settings,
		study.Quantile(offersKW, 0), study.Quantile(offersKW, 0.5), percentMet(offersKW), 100*requests/n, 100*tokens/n, readyKW/n,
		count(hours, func(h study.Watched) bool { return h.TruthKW < h.SpreadKW }),
		count(hours, func(h study.Watched) bool { return h.Report.Missed(score.PaddedBaseline) }),
		count(hours, func(h study.Watched) bool { return broke(h.Report) != "" }))
}

const comparedHeader = "Moved: requests / tokens\tFor readiness\tPower\tMedian\tLong\tp99"

// comparedCells are those under comparedHeader. The last four are for the large pool and the small, as multiples of spreading's.
func comparedCells(w study.Watched) string {
	both := func(format string, ratio map[larkspur.Pool]float64) string {
		return fmt.Sprintf("\t"+format+" / "+format, ratio[larkspur.Large], ratio[larkspur.Small])
	}
	p := w.Report.Padding
	return fmt.Sprintf("%.0f%% / %.0f%%\t%.0f", 100*w.MovedRequests, 100*w.MovedTokens, readinessKW(w.Report)) +
		both("%.3f", p.Power) + both("%.2f", p.PerTokenP50) + both("%.2f", p.LongPerTokenP50) + both("%.2f", p.PerTokenP99)
}

// broke names the rules that a run broke, or is empty.
func broke(r *score.Report) string {
	if r.Requests.Refused > 0 {
		return fmt.Sprintf("**refused (%d)**", r.Requests.Refused)
	}
	if r.Passed {
		return ""
	}
	return verdict(&score.Report{Violations: r.Violations})
}

// faultsOf leaves out the targets of a command, which an impossible one always misses.
func faultsOf(r *score.Report) string {
	if r.Missed(score.PaddedBaseline) {
		return "padded baseline " + broke(r)
	}
	return broke(r)
}

func hourTable(hours []study.Watched) *table {
	t := newTable("Hour\tLeast offer\tMedian\tLast\tTruth\tSpreading\t" + comparedHeader + "\tMisses")
	for hour, h := range hours {
		r := h.Report
		t.row("%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%s", hour, study.Quantile(h.OffersKW, 0), study.Quantile(h.OffersKW, 0.5),
			r.Commands[0].AvailableKW/r.Run.FleetScale, h.TruthKW, h.SpreadKW, comparedCells(h), faultsOf(r))
	}
	return t
}

func (b *bench) plotDay(plain, ahead []study.Watched) error {
	names := []string{"least offer", "truth, spreading", "median offer", "truth", "least, committed"}
	lines := make([]plotter.XYs, len(names))
	for hour, h := range plain {
		kws := []float64{
			study.Quantile(h.OffersKW, 0), h.SpreadKW, study.Quantile(h.OffersKW, 0.5), h.TruthKW, study.Quantile(ahead[hour].OffersKW, 0),
		}
		for i, kw := range kws {
			lines[i] = append(lines[i], plotter.XY{X: float64(hour), Y: kw})
		}
	}
	return b.savePlot("day", "Hour of the day", "Firm kW", []float64{0, 3, 6, 9, 12, 15, 18, 21}, names, lines)
}

// contractSection asks the reference runs, at full size, for the cuts that the README claims.
func contractSection(ctx context.Context, b *bench) (string, error) {
	references, err := b.loadAll(1, production, peak)
	if err != nil {
		return "", err
	}
	asks := []struct {
		scenario *scenario.Scenario
		cutKW    float64
	}{{committed(references[0]), contractKW}, {references[0], 1140}, {references[1], 1650}, {references[1], contractKW}}
	var all []*scenario.Scenario
	for _, ask := range asks {
		s := ask.scenario.Clone()
		s.Seed = b.seed
		s.Events[slices.IndexFunc(s.Events, func(e scenario.Event) bool { return e.Curtail != nil })].Curtail.CutKW = ask.cutKW * s.Scale
		all = append(all, study.Seeds(s, seeds)...)
	}
	runs, err := trials(ctx, b, "contract", all, b.Compare)
	if err != nil {
		return "", err
	}
	t := newTable("Scenario\tSeed\tAsked\tLeast offer\tLast\tTruth\tt90\tMean cut\t" + comparedHeader + "\tMisses")
	for i, run := range runs {
		r, name := run.Report, all[i].Name
		if all[i].FlexAheadShare > 0 {
			name += ", committed"
		}
		c, scale := r.Commands[0], r.Run.FleetScale
		t.row("%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%.0f\t%s\t%s", name, r.Run.Seed, c.CutKW/scale, study.Quantile(run.OffersKW, 0),
			c.AvailableKW/scale, run.TruthKW, c.T90S, c.MeanKW/scale, comparedCells(run), verdict(r))
	}
	return t.String(), nil
}

func biasSection(ctx context.Context, b *bench) (string, error) {
	biases := []struct {
		name string
		study.Bias
	}{
		{"None", study.Bias{}},
		{"Times 50 ms longer", study.Bias{LateS: 0.05}}, {"Times 50 ms shorter", study.Bias{LateS: -0.05}},
		{"Rates 10% higher", study.Bias{Rate: 0.1}}, {"Rates 10% lower", study.Bias{Rate: -0.1}},
		{"Prompts 10% longer", study.Bias{Prompts: 0.1}}, {"Prompts 10% shorter", study.Bias{Prompts: -0.1}},
		{"Answers 10% longer", study.Bias{Answers: 0.1}}, {"Answers 10% shorter", study.Bias{Answers: -0.1}},
		{"Engines 10% faster", study.Bias{Speed: 0.1}}, {"Engines 10% slower", study.Bias{Speed: -0.1}},
	}
	hours, err := b.hours(watchedS)
	if err != nil {
		return "", err
	}
	type trial struct {
		hour *scenario.Scenario
		bias study.Bias
	}
	var all []trial
	for _, bias := range biases {
		for _, hour := range hours {
			all = append(all, trial{hour, bias.Bias})
		}
	}
	runs, err := trials(ctx, b, "bias", all, func(ctx context.Context, t trial) (study.Watched, error) {
		return b.Watch(ctx, t.hour, t.bias.Options())
	})
	if err != nil {
		return "", err
	}
	t := newTable("What the planner is told\tLeast offer\tChange\tMedian\tLeast truth\t" +
		"Hours whose last offer is over the truth\tHours that broke a rule")
	unbiasedKW := study.Quantile(offersOf(runs[:len(hours)]), 0)
	for i, bias := range biases {
		day := runs[i*len(hours) : (i+1)*len(hours)]
		var truthsKW []float64
		for _, h := range day {
			truthsKW = append(truthsKW, study.SupportedKW(h.Report))
		}
		leastKW := study.Quantile(offersOf(day), 0)
		t.row("%s\t%.0f\t%+.0f%%\t%.0f\t%.0f\t%d\t%d", bias.name, leastKW, 100*(leastKW/unbiasedKW-1), study.Quantile(offersOf(day), 0.5),
			slices.Min(truthsKW),
			count(day, func(h study.Watched) bool { return h.Report.Commands[0].AvailableKW > h.Report.Commands[0].SupportedKW }),
			count(day, func(h study.Watched) bool { return broke(h.Report) != "" }))
	}
	return t.String(), nil
}
