package study

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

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

// WriteFleetChecks prints a row for each called area of each report, and then whatever went wrong.
func WriteFleetChecks(out io.Writer, reports []*score.FleetReport) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tseed\tbroke\trefused\tlate\tsent away\twaited\tarea\tbaseline\tsteps asked, kW\twhen due\tenough for")
	for _, f := range reports {
		n := &f.Requests
		start := fmt.Sprintf("%s\t%d\t%s\t%d\t%d\t%d\t%d", f.Run.Scenario, f.Run.Seed, brokenText(f.Violations), n.Refused, n.Late, n.SentAway, n.Waited)
		if len(f.Areas) == 0 {
			fmt.Fprintln(table, start+strings.Repeat("\t-", 5))
		}
		for _, area := range f.Areas {
			each := func(kw func(score.Step) float64) string {
				var figures []string
				for _, step := range area.Steps {
					figures = append(figures, fmt.Sprintf("%.0f", kw(step)))
				}
				return strings.Join(figures, " / ")
			}
			fmt.Fprintf(table, "%s\t%s\t%.0f\t%s\t%s\t%s\n", start, area.Name, area.Steps[0].BaselineKW,
				each(func(s score.Step) float64 { return s.CutKW }), each(func(s score.Step) float64 { return s.AtDueKW }),
				each(func(s score.Step) float64 { return s.SupportedKW }))
		}
	}
	_ = table.Flush()
	for _, f := range reports {
		writeFindings(out, f.Run.Scenario, f.Run.Seed, f.Violations, f.Misses)
	}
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
