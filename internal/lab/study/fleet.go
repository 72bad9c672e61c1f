package study

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// RunFleet plays a fleet under the named policy, once a core is free for each of its sites, or all are.
func (l *Lab) RunFleet(ctx context.Context, m *scenario.MultiSite, policy string) (*score.FleetReport, error) {
	cores := int64(min(len(m.Sites), l.parallel))
	if err := l.cores.Acquire(ctx, cores); err != nil {
		return nil, err
	}
	defer l.cores.Release(cores)
	return virtual.RunFleet(ctx, m, "", func(string) (virtual.Options, error) {
		options, err := l.Resolve(policy)
		options.SkipBacklog = l.SkipBacklog
		return options, err
	})
}

// CheckFleets plays each fleet. Unless alone is set, it judges any release against the same traffic with no command.
func (l *Lab) CheckFleets(ctx context.Context, fleets []*scenario.MultiSite, policy string, alone bool) ([]*score.FleetReport, error) {
	return Each(ctx, fleets, func(ctx context.Context, m *scenario.MultiSite) (*score.FleetReport, error) {
		report, err := l.RunFleet(ctx, m, policy)
		if err != nil || alone || !slices.ContainsFunc(report.Sites, releases) {
			return report, err
		}
		uncut, err := l.RunFleet(ctx, m.WithoutCommands(), policy)
		if err == nil {
			report.CompareRelease(uncut)
		}
		return report, err
	})
}

// releases reports whether enough of a release falls within the run to be worth a second run.
func releases(site score.SiteOutline) bool {
	commands := site.Report.Commands
	for i, c := range commands {
		untilS := site.Report.Run.DurationS
		if i+1 < len(commands) {
			untilS = commands[i+1].AtS
		}
		if c.EndS+c.ReleaseS/4 < untilS {
			return true
		}
	}
	return false
}

// WriteFleetFaults prints the violations of fleets with faults, and sums them up.
func WriteFleetFaults(out io.Writer, reports []*score.FleetReport) {
	var totals []*score.Report
	stranded := 0
	for _, f := range reports {
		writeFindings(out, f.Run.Scenario, f.Run.Seed, f.Violations, nil)
		totals = append(totals, &score.Report{Passed: f.Passed, Violations: f.Violations, Requests: f.Requests, Faults: f.Faults})
		stranded += f.Requests.Stranded
	}
	fmt.Fprintf(out, "%s Losses of power stranded %d requests that could run nowhere else.\n", FaultTotals(totals), stranded)
}
