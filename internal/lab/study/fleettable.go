package study

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// WriteFleetChecks prints a row for each called area of each report, and then whatever went wrong.
func WriteFleetChecks(out io.Writer, reports []*score.FleetReport) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tseed\tbroke\trefused\tlate\tsent away\twaited\texpired\tof limit\thits all/worst\t"+
		"area\tbaseline\toffered\tsteps asked, kW\tenough for\tmet\trebound\thits against uncalled")
	for _, f := range reports {
		n := &f.Requests
		start := fmt.Sprintf("%s\t%d\t%s\t%d\t%d\t%d\t%d\t%d\t%s\t%s",
			f.Run.Scenario, f.Run.Seed, brokenText(f.Violations), n.Refused, n.Late, n.SentAway, n.Waited, n.Expired, limitText(f),
			hitsText(f, func(site score.SiteOutline) *score.Turns { return &site.Cache.Before }))
		againstUncalled := hitsText(f, func(site score.SiteOutline) *score.Turns { return site.Uncalled })
		if len(f.Areas) == 0 {
			fmt.Fprintln(table, start+strings.Repeat("\t-", 8))
		}
		for _, area := range f.Areas {
			fmt.Fprintf(table, "%s\t%s\t%s\n", start, areaText(f, area), againstUncalled)
		}
	}
	_ = table.Flush()
	for _, f := range reports {
		writeFindings(out, f.Run.Scenario, f.Run.Seed, f.Violations, f.Misses)
	}
}

func areaText(f *score.FleetReport, area score.Area) string {
	var asked, supported []string
	met := 0
	for _, step := range area.Steps {
		asked, supported = append(asked, fmt.Sprintf("%.0f", step.CutKW)), append(supported, fmt.Sprintf("%.0f", step.SupportedKW))
		if step.Met {
			met++
		}
	}
	offeredKW, rebound := 0.0, "-"
	var rebounds []float64
	for _, site := range f.Sites {
		if !slices.Contains(area.Sites, site.Name) || len(site.Report.Commands) == 0 {
			continue
		}
		offeredKW += site.Report.Commands[0].AvailableKW
		for _, c := range site.Report.Commands {
			if c.ReleaseOverShare != nil {
				rebounds = append(rebounds, *c.ReleaseOverShare)
			}
		}
	}
	if len(rebounds) > 0 {
		rebound = fmt.Sprintf("%+.1f%%", 100*slices.Max(rebounds))
	}
	return fmt.Sprintf("%s\t%.0f\t%.0f\t%s\t%s\t%d of %d\t%s", area.Name, area.Steps[0].BaselineKW, offeredKW,
		strings.Join(asked, " / "), strings.Join(supported, " / "), met, len(area.Steps), rebound)
}

// limitText is the highest 10 s mean of any site, as a share of its standing limit.
func limitText(f *score.FleetReport) string {
	share := 0.0
	for _, site := range f.Sites {
		if site.LimitKW > 0 {
			share = max(share, site.HighestKW/site.LimitKW)
		}
	}
	if share == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*share)
}

// hitsText is how many points long turns' cache hits changed in the call: at all the receivers together, and at the worst.
func hitsText(f *score.FleetReport, normalAt func(score.SiteOutline) *score.Turns) string {
	sum, turns, worst := 0.0, 0.0, math.Inf(1)
	for _, site := range f.Sites {
		c := site.Cache
		if c == nil || site.Guests == 0 || len(site.Report.Commands) > 0 {
			continue
		}
		if normal := normalAt(site); normal != nil && min(normal.Long, c.During.Long) > 0 {
			points := 100 * (c.During.LongHitShare - normal.LongHitShare)
			sum, turns, worst = sum+points*float64(c.During.Long), turns+float64(c.During.Long), min(worst, points)
		}
	}
	if turns == 0 {
		return "-"
	}
	return fmt.Sprintf("%+.1f / %+.1f", sum/turns, worst)
}
