package study

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// WriteChecks prints a row for each command of each report, and then whatever went wrong.
func WriteChecks(out io.Writer, reports []*score.Report) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tseed\tbroke\trefused\tlate\tcut kW\toffered\tt90\tfloor\tat 10 s\t"+
		"peak\tmean\tleast\tflex moved\trebound\treadiness said/true\tpower L/S\tp50 L/S\tp99 L/S")
	for _, r := range reports {
		start := fmt.Sprintf("%s\t%d\t%s\t%d\t%d", nameText(r), r.Run.Seed, brokenText(r.Violations), r.Requests.Refused, r.Requests.Late)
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
		missed := r.Misses
		if !misses {
			missed = nil
		}
		writeFindings(out, r.Run.Scenario, r.Run.Seed, r.Violations, missed)
	}
}

func writeFindings(out io.Writer, scenario string, seed uint64, violations, misses []score.Finding) {
	for _, finding := range violations {
		fmt.Fprintf(out, "VIOLATION  %s, seed %d: %s\n", scenario, seed, finding)
	}
	for _, finding := range misses {
		fmt.Fprintf(out, "missed     %s, seed %d: %s\n", scenario, seed, finding)
	}
}

// nameText sets apart a run that moves flexible work with no command.
func nameText(r *score.Report) string {
	if r.Run.FlexAheadShare == 0 {
		return r.Run.Scenario
	}
	return fmt.Sprintf("%s (%.0f%% of flex moved ahead)", r.Run.Scenario, 100*r.Normal.FlexMovedShare)
}

func brokenText(violations []score.Finding) string {
	var rules []string
	for _, finding := range violations {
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
