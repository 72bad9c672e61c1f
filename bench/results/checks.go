package main

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"gonum.org/v1/gonum/stat"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

const (
	peak       = "larkspur-peak"
	production = "production"
	seeds      = 5
	// smallShare is the size at which runs that are many or long are made.
	smallShare = 0.2
)

// loadAll reads the scenarios that match the patterns.
func (b *bench) loadAll(share float64, patterns ...string) (all []*scenario.Scenario, err error) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob("scenarios/" + pattern + ".yaml") // fails only on a malformed pattern
		if len(paths) == 0 {
			return nil, fmt.Errorf("no scenario matches %s: run this from the repository's root", pattern)
		}
		for _, path := range paths {
			s, err := b.load(strings.TrimSuffix(strings.TrimPrefix(path, "scenarios/"), ".yaml"), share)
			if err != nil {
				return nil, err
			}
			all = append(all, s)
		}
	}
	return all, nil
}

// verdict names every rule that the runs broke and every target that they missed.
func verdict(reports ...*score.Report) string {
	var words []string
	for _, r := range reports {
		for _, finding := range r.Violations {
			words = append(words, fmt.Sprintf("**%s (%d)**", finding.Kind, finding.Count))
		}
		for _, finding := range r.Misses {
			if !slices.Contains(words, string(finding.Kind)) {
				words = append(words, string(finding.Kind))
			}
		}
	}
	if len(words) == 0 {
		return "none"
	}
	return strings.ReplaceAll(strings.Join(words, ", "), "_", " ")
}

func referenceSection(ctx context.Context, b *bench) (string, error) {
	all, err := b.loadAll(1, production, peak, "commitment")
	if err != nil {
		return "", err
	}
	runs, err := study.Each(ctx, all, func(ctx context.Context, s *scenario.Scenario) ([]*score.Report, error) {
		return b.CheckAll(ctx, study.Seeds(s, seeds), "", false)
	})
	if err != nil {
		return "", err
	}
	t := newTable("Scenario\tBaseline\tOf that, for readiness\tt90\tFloor's t90\tMean cut\tFlexible work moved\tMedian\tLong\tp99\tMisses")
	for _, reports := range runs {
		worst := func(of func(*score.Report) float64) float64 {
			most := math.Inf(-1)
			for _, r := range reports {
				most = max(most, of(r))
			}
			return most
		}
		t.row("%s\t%.0f\t%.0f\t%s\t%s\t%.0f\t%.0f%%\t%.2f\t%.2f\t%.2f\t%s", reports[0].Run.Scenario,
			worst(func(r *score.Report) float64 { return r.Commands[0].BaselineKW }),
			worst(func(r *score.Report) float64 { return *r.ReadinessKW }),
			score.Seconds(worst(func(r *score.Report) float64 { return float64(r.Commands[0].T90S) })),
			score.Seconds(worst(func(r *score.Report) float64 { return float64(r.Commands[0].Floor.T90S) })),
			-worst(func(r *score.Report) float64 { return -r.Commands[0].MeanKW }),
			worst(func(r *score.Report) float64 { return 100 * r.Commands[0].FlexMovedShare }),
			worst(func(r *score.Report) float64 { return r.Padding.PerTokenP50[larkspur.Large] }),
			worst(func(r *score.Report) float64 { return r.Padding.LongPerTokenP50[larkspur.Large] }),
			worst(func(r *score.Report) float64 { return r.Padding.PerTokenP99[larkspur.Large] }),
			verdict(reports...))
	}
	return t.String(), nil
}

func checksSection(patterns ...string) section {
	return func(ctx context.Context, b *bench) (string, error) {
		all, err := b.loadAll(1, patterns...)
		if err != nil {
			return "", err
		}
		reports, err := b.CheckAll(ctx, all, "", true)
		if err != nil {
			return "", err
		}
		t := newTable("Scenario\tAsked\tOn offer\tt90\tMean cut\tMisses")
		for _, r := range reports {
			name, misses := r.Run.Scenario, verdict(r)
			for _, c := range r.Commands {
				t.row("%s\t%.0f\t%.0f\t%s\t%.0f\t%s", name, c.CutKW, c.AvailableKW, c.T90S, c.MeanKW, misses)
				name, misses = "", ""
			}
		}
		return t.String(), nil
	}
}

func holdSection(ctx context.Context, b *bench) (string, error) {
	s, err := b.load("commands/three-hours", smallShare)
	if err != nil {
		return "", err
	}
	r, err := b.Run(ctx, s, "")
	if err != nil {
		return "", err
	}
	const holdFromS = 30
	c := r.Commands[0]
	powerKW := r.PowerKW[int(c.AtS)+holdFromS : int(c.EndS)]
	percent := func(kw float64) float64 { return 100 * (c.BaselineKW - kw) / c.CutKW }
	return fmt.Sprintf("The cut averaged %.0f%% of that asked, "+
		"and each second's was from %.0f%% to %.0f%%. Of %d requests, %d were refused and %d late. Misses: %s.\n",
		percent(stat.Mean(powerKW, nil)), percent(slices.Max(powerKW)), percent(slices.Min(powerKW)),
		r.Requests.Sent, r.Requests.Refused, r.Requests.Late, verdict(r)), nil
}
