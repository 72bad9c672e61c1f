package main

import (
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

// job is a scenario under a policy.
type job struct {
	scenario *scenario.Scenario
	policy   string
}

// outcome is a job's own command, and the largest that is firm.
type outcome struct {
	*score.Report
	firm study.Firm
}

// shortHold cuts a scenario's first command to a minute, which is enough to tell if it is firm.
func shortHold(s *scenario.Scenario) *scenario.Scenario {
	s = s.Clone()
	for _, event := range s.Events {
		if event.Curtail != nil {
			event.Curtail.ForS = 60
			s.DurationS = event.AtS + 60
		}
	}
	return s
}

// firmOf gives the floor, which refuses everything, the cut that its power curve would support.
func (b *bench) firmOf(ctx context.Context, jobs []job, seeds int) ([]study.Firm, error) {
	return study.Each(ctx, jobs, func(ctx context.Context, j job) (study.Firm, error) {
		if j.policy != rival.Floor {
			return b.Firm(ctx, j.scenario, j.policy, seeds)
		}
		reports, err := b.CheckAll(ctx, study.Seeds(j.scenario, seeds), j.policy, true)
		if err != nil {
			return study.Firm{}, err
		}
		floor := study.Firm{KW: math.Inf(1)}
		for _, r := range reports {
			floor.KW = min(floor.KW, r.Commands[0].SupportedKW)
		}
		return floor, nil
	})
}

// outcomes plays each job, and searches for its firm cut on one seed.
func (b *bench) outcomes(
	ctx context.Context, jobs []job, play func(context.Context, *scenario.Scenario, string) (*score.Report, error),
) ([]outcome, error) {
	return study.Each(ctx, jobs, func(ctx context.Context, j job) (o outcome, err error) {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			o.Report, err = play(ctx, j.scenario, j.policy)
			return err
		})
		group.Go(func() (err error) {
			o.firm, err = b.Firm(ctx, shortHold(j.scenario), j.policy, 1)
			return err
		})
		err = group.Wait()
		return o, err
	})
}

func rivalsSection(ctx context.Context, b *bench) (string, error) {
	s, err := b.load(peak, smallShare)
	if err != nil {
		return "", err
	}
	var jobs []job
	for _, r := range rival.All() {
		jobs = append(jobs, job{s, r.Name})
	}
	outcomes, err := b.outcomes(ctx, jobs, b.Run)
	if err != nil {
		return "", err
	}
	t := newTable("Policy\tWhat it does\tFirm kW\tt90 of 1,200 kW\tLate\tRefused")
	curves := map[string]*score.Report{}
	for i, o := range outcomes {
		c, n := o.Commands[0], o.Requests
		t.row("`%s`\t%s\t%.0f\t%s\t%s\t%s", jobs[i].policy, rival.All()[i].About,
			o.firm.KW/s.Scale, c.T90S, percentOf(n.Late, n.Sent), percentOf(n.Refused, n.Sent))
		curves[jobs[i].policy] = o.Report
	}
	return t.String(), b.plotCuts(curves, s.Scale)
}

func percentOf(part, whole int) string {
	if part == 0 {
		return "0"
	}
	return fmt.Sprintf("%.2g%%", 100*float64(part)/float64(whole))
}

func workloadsSection(ctx context.Context, b *bench) (string, error) {
	all, err := b.loadAll(1, "larkspur-azure", "workloads/*")
	if err != nil {
		return "", err
	}
	var ours, spread []job
	for _, s := range all {
		ours = append(ours, job{s, ""})
		spread = append(spread, job{shortHold(s), rival.Spread})
	}
	outcomes, err := b.outcomes(ctx, ours, b.Check)
	if err != nil {
		return "", err
	}
	unprepared, err := b.firmOf(ctx, spread, 1)
	if err != nil {
		return "", err
	}
	t := newTable("Scenario\tFirm kW\tOn offer\tFirm kW of `spread`\tAsked\tt90\tMisses")
	for i, o := range outcomes {
		c := o.Commands[0]
		t.row("%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%s", o.Run.Scenario, o.firm.KW,
			o.firm.AvailableKW, unprepared[i].KW, c.CutKW, c.T90S, verdict(o.Report))
	}
	return t.String(), nil
}
