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

var (
	// plotted are the floor and the main rivals that serve every request on time.
	plotted = []string{virtual.ShippedPolicy, rival.Floor, rival.Spread, "fixed-cohorts", "fullest-gated", "pid"}
	// plottedOnProduction are the policies that bound what knowing an answer's length is worth.
	plottedOnProduction = []string{virtual.ShippedPolicy, rival.Floor, rival.Spread, rival.ToldLengths}
)

// sweep varies one thing about a reference run.
type sweep struct {
	file, label, scenario string
	policies              []string
	values                []float64
	apply                 func(s *scenario.Scenario, value float64)
}

var sweeps = []sweep{
	{
		"firm-reasoning", "Reasoning, % of large and flexible requests", production, plottedOnProduction,
		[]float64{0, 10, 20, 35, 50},
		func(s *scenario.Scenario, percent float64) {
			clients := *s.Traffic.Clients
			clients.ReasoningShare = percent / 100
			s.Traffic.Clients = &clients
		},
	},
	{
		"firm-allowance", "Latency allowance for long answers and p99, % over spreading", production, plottedOnProduction,
		[]float64{10, 25, 50, 75, 100},
		func(s *scenario.Scenario, percent float64) {
			// The median's allowance stays a fifth of the others, as by default.
			s.LatencyAllowance = &scenario.Allowances{Median: 1 + percent/500, Long: 1 + percent/100, Tail: 1 + percent/100}
		},
	},
	{"firm-load", "Load, % of peak", peak, plotted[:4], []float64{25, 50, 100, 150, 200}, func(s *scenario.Scenario, percent float64) {
		s.Traffic.Rate *= percent / 100
	}},
	{"firm-tail", "Sigma of uncapped answers", peak, plotted[:4], []float64{0.25, 0.5, 0.75, 1}, func(s *scenario.Scenario, sigma float64) {
		s.Traffic.OutputTokens = &scenario.Lognormal{Mean: s.Traffic.OutputTokens.Mean, Sigma: sigma}
	}},
}

func sweepsSection(ctx context.Context, b *bench) (string, error) {
	plots, err := study.Each(ctx, sweeps, b.plotSweep)
	return strings.Join(plots, ""), err
}

// plotSweep returns the Markdown that shows the plot. Its text gives Ebbgate's own figures.
func (b *bench) plotSweep(ctx context.Context, sw sweep) (string, error) {
	base, err := b.load(sw.scenario, smallShare)
	if err != nil {
		return "", err
	}
	var jobs []job
	for _, policy := range sw.policies {
		for _, value := range sw.values {
			s := shortHold(base)
			sw.apply(s, value)
			jobs = append(jobs, job{s, policy})
		}
	}
	found, err := b.firmOf(ctx, jobs, 1)
	if err != nil {
		return "", err
	}
	lines := make([]plotter.XYs, len(sw.policies))
	for i, firm := range found {
		line := &lines[i/len(sw.values)]
		*line = append(*line, plotter.XY{X: sw.values[i%len(sw.values)], Y: firm.KW / base.Scale})
	}
	var points []string
	for _, point := range lines[0] {
		points = append(points, fmt.Sprintf("%.0f at %g", point.Y, point.X))
	}
	return fmt.Sprintf("![Firm kW on %s: %s](plots/%s.png)\n", sw.scenario, strings.Join(points, ", "), sw.file),
		b.savePlot(sw.file, sw.label, "Firm kW", sw.values, sw.policies, lines)
}
