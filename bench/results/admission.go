package main

import (
	"context"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/profiles"
)

func admissionSection(ctx context.Context, b *bench) (string, error) {
	const share = 0.1
	overloads, err := b.loadAll(share, "overload", "admission/overload-*")
	if err != nil {
		return "", err
	}
	surprises, err := b.loadAll(share, "admission/tenfold-*", "admission/slow-*")
	if err != nil {
		return "", err
	}
	var jobs []job
	for _, s := range append(overloads, surprises...) {
		jobs = append(jobs, job{s, ""}, job{s, "fixed-count"})
	}
	reports, err := study.Each(ctx, jobs, func(ctx context.Context, j job) (*score.Report, error) { return b.Run(ctx, j.scenario, j.policy) })
	if err != nil {
		return "", err
	}
	t := newTable("Scenario\tRefused\tOf those, needlessly\tSmall class refused\tLate\t" +
		"Throughput, of the bound\tLong prompts admitted / short\tLate under `fixed-count`")
	for i := 0; i < len(reports); i += 2 {
		r, counted, overload := reports[i], reports[i+1].Requests, "\t"
		if i/2 < len(overloads) {
			bound, err := allowedTokensPerS(overloads[i/2], profiles.Larkspur(fleet.Large), r.Run.Targets[larkspur.ClassLarge])
			if err != nil {
				return "", err
			}
			overload = fmt.Sprintf("%.0f%%\t%.2f", 100*r.TokensPerS[larkspur.Large]/bound, fairness(r.Prompts))
		}
		t.row("%s\t%s\t%d\t%d\t%d\t%s\t%s", r.Run.Scenario, percentOf(r.Requests.Refused, r.Requests.Sent), r.Requests.RefusedNeedlessly,
			r.Classes[larkspur.ClassSmall].Refused, r.Requests.Late, overload, percentOf(counted.Late, counted.Completed))
	}
	return t.String(), nil
}

// allowedTokensPerS is the large pool's output on a fair sample of the traffic,
// with every instance exactly at its latency target, its batch limit or full KV memory.
func allowedTokensPerS(s *scenario.Scenario, profile model.Profile, target record.Target) (float64, error) {
	arrivals, err := traffic.Open(s)
	if err != nil {
		return 0, err
	}
	defer arrivals.Close()
	var count, prompts, outputs, heldTokenSteps float64
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		prompt, output := float64(a.PromptTokens), float64(a.AnswerTokens())
		count++
		prompts += prompt
		outputs += output
		heldTokenSteps += output * (prompt + output/2)
	}
	one := rival.Traffic{PerS: 1, PromptTokens: prompts / count, OutputTokens: outputs / count, KVTokens: heldTokenSteps / outputs}
	instancesEach := one.Instances(&profile, target.PerTokenS(), 1, one.KVTokens)
	return float64(s.Fleet.Large) / instancesEach * one.OutputTokens, arrivals.Err()
}

// fairness compares the bands that hold the longest 5% of prompts with those that hold the shortest quarter.
func fairness(bands []score.PromptBand) float64 {
	total, below := 0, 0
	for _, band := range bands {
		total += band.Sent
	}
	var short, long score.Admissions
	for _, band := range bands {
		into := &score.Admissions{}
		if below < total/4 {
			into = &short
		} else if below+band.Sent > total*95/100 {
			into = &long
		}
		into.Sent, into.Refused, below = into.Sent+band.Sent, into.Refused+band.Refused, below+band.Sent
	}
	return long.AdmittedShare() / short.AdmittedShare()
}
