package study

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// floorSpanS is long enough for the floor to reach whatever it will.
const floorSpanS = 35

// Check plays a scenario, and judges it against the same traffic under plain
// spreading, with no command, with nothing admitted after the first command, and with nothing kept ready.
// A cut that falls short is also played under rivals.
func (l *Lab) Check(ctx context.Context, s *scenario.Scenario, policy string) (*score.Report, error) {
	type drill struct {
		scenario *scenario.Scenario
		policy   string
	}
	drills := []drill{{s, policy}, {s, rival.Spread}}
	first := firstCommand(s)
	if first >= 0 {
		commandS := s.Events[first].AtS
		unready := until(s, commandS+1)
		unready.CommitmentKW = math.SmallestNonzeroFloat64
		drills[1].scenario = until(s, commandS+1)
		drills = append(drills, drill{s.WithoutCommands(), policy}, drill{until(s, commandS+floorSpanS), rival.Floor}, drill{unready, policy})
	}
	drills[1].scenario = drills[1].scenario.Clone()
	drills[1].scenario.FlexAheadShare = 0
	reports, err := Each(ctx, drills, func(ctx context.Context, d drill) (*score.Report, error) { return l.Run(ctx, d.scenario, d.policy) })
	if err != nil {
		return nil, err
	}
	report := reports[0]
	report.CompareBaseline(reports[1])
	if first < 0 {
		return report, nil
	}
	report.CompareRelease(reports[2])
	report.CompareFloor(reports[3])
	report.CompareReadiness(reports[4])
	return report, l.checkDepth(ctx, s, report)
}

// checkDepth compares a lasting shortfall with what the two strongest rivals hold.
func (l *Lab) checkDepth(ctx context.Context, s *scenario.Scenario, report *score.Report) error {
	if !slices.ContainsFunc(report.Commands, func(c score.Command) bool { return c.MeanKW < 0.9*c.CutKW }) {
		return nil
	}
	rivals, err := Each(ctx, []string{rival.Spread, rival.ToldLengths}, func(ctx context.Context, policy string) (*score.Report, error) {
		return l.Run(ctx, s, policy)
	})
	if err == nil {
		report.CompareDepth(rivals...)
	}
	return err
}

// CheckAll is Check for several scenarios at once. If alone is set, each is only played and scored.
func (l *Lab) CheckAll(ctx context.Context, scenarios []*scenario.Scenario, policy string, alone bool) ([]*score.Report, error) {
	return Each(ctx, scenarios, func(ctx context.Context, s *scenario.Scenario) (*score.Report, error) {
		if alone {
			return l.Run(ctx, s, policy)
		}
		return l.Check(ctx, s, policy)
	})
}

// WriteChecks prints a row for each command of each report, and then whatever went wrong.
func WriteChecks(out io.Writer, reports []*score.Report) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tseed\tbroke\trefused\tlate\tcut kW\toffered\tt90\tfloor\tat 10 s\t"+
		"peak\tmean\tleast\tflex moved\trebound\treadiness said/true\tpower L/S\tp50 L/S\tp99 L/S")
	for _, r := range reports {
		start := fmt.Sprintf("%s\t%d\t%s\t%d\t%d", nameText(r), r.Run.Seed, brokenText(r), r.Requests.Refused, r.Requests.Late)
		if len(r.Commands) == 0 {
			fmt.Fprintln(table, start+strings.Repeat("\t-", 11)+"\t"+paddingText(r.Padding))
		}
		for _, c := range r.Commands {
			fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f%%\t%s\t%s\t%s\n",
				start, c.CutKW, c.AvailableKW, c.T90S, floorText(c),
				c.At10KW, c.PeakKW, c.MeanKW, c.LeastKW, 100*c.FlexMovedShare, reboundText(c), readinessText(r), paddingText(r.Padding))
		}
	}
	_ = table.Flush()
	WriteFindings(out, reports, true)
}

// WriteFindings prints each report's violations, and its missed targets if asked.
func WriteFindings(out io.Writer, reports []*score.Report, misses bool) {
	for _, r := range reports {
		for _, finding := range r.Violations {
			fmt.Fprintf(out, "VIOLATION  %s, seed %d: %s\n", r.Run.Scenario, r.Run.Seed, finding)
		}
		for _, finding := range r.Misses {
			if misses {
				fmt.Fprintf(out, "missed     %s, seed %d: %s\n", r.Run.Scenario, r.Run.Seed, finding)
			}
		}
	}
}

// nameText sets apart a run that moves flexible work with no command.
func nameText(r *score.Report) string {
	if r.Run.FlexAheadShare == 0 {
		return r.Run.Scenario
	}
	return fmt.Sprintf("%s (%.0f%% of flex moved ahead)", r.Run.Scenario, 100*r.Normal.FlexMovedShare)
}

func brokenText(r *score.Report) string {
	var rules []string
	for _, finding := range r.Violations {
		rules = append(rules, string(finding.Kind))
	}
	return cmp.Or(strings.Join(rules, ","), "-")
}

func floorText(c score.Command) string {
	if c.Floor == nil {
		return "-"
	}
	return c.Floor.T90S.String()
}

func reboundText(c score.Command) string {
	if c.ReleaseOverShare == nil {
		return "-"
	}
	return fmt.Sprintf("%+.2f%%", 100**c.ReleaseOverShare)
}

func readinessText(r *score.Report) string {
	if r.ReadinessKW == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f/%.0f", r.ReportedReadinessKW, *r.ReadinessKW)
}

func paddingText(p *score.Padding) string {
	if p == nil {
		return "-\t-\t-"
	}
	both := func(ratio map[larkspur.Pool]float64) string {
		return fmt.Sprintf("%.3f/%.3f", ratio[larkspur.Large], ratio[larkspur.Small])
	}
	return both(p.Power) + "\t" + both(p.PerTokenP50) + "\t" + both(p.PerTokenP99)
}
