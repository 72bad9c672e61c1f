package main

import (
	"context"
	"fmt"
	"strings"

	"gonum.org/v1/plot/plotter"

	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// plotted are the floor and the main rivals that serve every request on time.
var plotted = []string{virtual.ShippedPolicy, rival.Floor, "fixed-cohorts", rival.Spread, "fullest-gated", "pid"}

// sweep varies one thing about the reference run's traffic.
type sweep struct {
	file, label string
	values      []float64
	apply       func(t *scenario.Traffic, value float64)
}

var sweeps = []sweep{
	{"firm-load", "Load, % of peak", []float64{25, 50, 100, 150, 200}, func(t *scenario.Traffic, percent float64) {
		t.Rate *= percent / 100
	}},
	{"firm-flex", "Flexible share, %", []float64{0, 15, 35, 60}, func(t *scenario.Traffic, percent float64) {
		t.Classes = &scenario.Classes{Small: t.Classes.Small, Flex: percent / 100, Large: max(0, 1-t.Classes.Small-percent/100)}
	}},
	{"firm-tail", "Sigma of uncapped answers", []float64{0.25, 0.5, 0.75, 1}, func(t *scenario.Traffic, sigma float64) {
		t.OutputTokens = &scenario.Lognormal{Mean: t.OutputTokens.Mean, Sigma: sigma}
	}},
}

func sweepsSection(ctx context.Context, b *bench) (string, error) {
	base, err := b.load(reference, smallShare)
	if err != nil {
		return "", err
	}
	var jobs []job
	for _, sw := range sweeps {
		for _, value := range sw.values {
			s := shortHold(base)
			sw.apply(s.Traffic, value)
			for _, policy := range plotted {
				jobs = append(jobs, job{s, policy})
			}
		}
	}
	found, err := study.Each(ctx, jobs, b.firmKW)
	if err != nil {
		return "", err
	}
	t := newTable("Varied\tValue\t`" + strings.Join(plotted, "`\t`") + "`")
	for _, sw := range sweeps {
		lines := make([]plotter.XYs, len(plotted))
		for _, value := range sw.values {
			cells := ""
			for i := range plotted {
				kw := found[0] / base.Scale
				found, lines[i], cells = found[1:], append(lines[i], plotter.XY{X: value, Y: kw}), cells+fmt.Sprintf("\t%.0f", kw)
			}
			t.row("%s\t%g%s", sw.label, value, cells)
		}
		if err := b.savePlot(sw.file, sw.label, "Firm kW", sw.values, lines); err != nil {
			return "", err
		}
	}
	return t.String(), nil
}

// firmKW gives the floor, which refuses everything, the cut that its power curve would support.
func (b *bench) firmKW(ctx context.Context, j job) (float64, error) {
	if j.policy != rival.Floor {
		firm, err := b.Firm(ctx, j.scenario, j.policy, 1)
		return firm.KW, err
	}
	report, err := b.Run(ctx, j.scenario, j.policy)
	if err != nil {
		return 0, err
	}
	return report.Commands[0].SupportedKW, nil
}
