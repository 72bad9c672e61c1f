package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// reuse counts prompt tokens, and those that came from a cache.
type reuse struct{ prompt, cached int }

func (r *reuse) add(prompt, cached int) { r.prompt, r.cached = r.prompt+prompt, r.cached+cached }
func (r reuse) share() float64          { return float64(r.cached) / float64(max(r.prompt, 1)) }
func (r reuse) String() string          { return fmt.Sprintf("%.1f%%", 100*r.share()) }

// row is one design on one workload.
type row struct {
	workload, design string
	// normal and large cover the second half of the time before the command.
	normal, large, inCut reuse
	// report is of a command that asks for the impossible.
	report *score.Report
	firmKW string
}

func (r *row) String() string {
	command, token := r.report.Commands[0], r.report.Latency.Before[larkspur.Large].PerTokenS
	return fmt.Sprintf("| %s | %s | %s | %s | %s | %.0f | %.0f | %s | %.1f/%.1f | %d | %d |",
		r.workload, r.design, r.normal, r.large, r.inCut, command.BaselineKW, command.SupportedKW, r.firmKW,
		1000*token.P50, 1000*token.P99, r.report.Requests.Refused, r.report.Requests.Late)
}

func measure(ctx context.Context, w *workload, s *scenario.Scenario, design string) (*row, error) {
	policy, err := policyFor(design)
	if err != nil {
		return nil, err
	}
	blocks := w.blocks
	if *noCache {
		blocks = func(traffic.Arrival) ([]uint64, int) { return nil, 1 }
	}
	r := &row{workload: w.name, design: design, firmKW: "-"}
	deepest := s.Clone()
	deepest.Events[0].Curtail.CutKW = w.fleet.ImpossibleKW()
	prefilled := func(atS float64, pool larkspur.Pool, prompt, cached int) {
		if atS > w.commandS {
			r.inCut.add(prompt, cached)
		} else if atS > w.commandS/2 {
			r.normal.add(prompt, cached)
			if pool == larkspur.Large {
				r.large.add(prompt, cached)
			}
		}
	}
	r.report, err = virtual.Run(ctx, deepest, virtual.Options{Policy: policy, Blocks: blocks, Prefilled: prefilled})
	if err != nil || !*searchFirm {
		return r, err
	}
	lab := study.New(1)
	lab.Resolve = func(string) (virtual.Options, error) {
		policy, err := policyFor(design) // anew, since a directory outlives its run
		return virtual.Options{Policy: policy, Blocks: blocks}, err
	}
	firm, err := lab.Firm(ctx, s, design, 1)
	r.firmKW = fmt.Sprintf("%.0f", firm.KW)
	return r, err
}

func policyFor(name string) (policy virtual.Policy, err error) {
	if name == "sticky" {
		return rival.Named(rival.Spread)
	}
	base, spread := strings.CutSuffix(name, "+spread")
	if d := designs[base]; d != nil {
		policy = d.policy(name)
	} else if base != virtual.ShippedPolicy {
		return policy, fmt.Errorf("unknown design %q", name)
	}
	if spread {
		var spreading virtual.Policy
		spreading, err = rival.Named(rival.Spread)
		policy.NewPlanner = spreading.NewPlanner
	}
	return policy, err
}
