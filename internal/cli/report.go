package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
	"github.com/ebbgate/ebbgate/internal/base/units"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/meterfile"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newReport() *cobra.Command {
	var o operator
	var format, outDir string
	var basis settlementFlags
	cmd := o.command(&cobra.Command{
		Use:   "report [ID]",
		Short: "Prove from the meter what a command delivered",
		Long: "Prove from the meter what a command delivered. Without ID, report on the last one that started.\n" +
			"As text it ends with the command's timeline: where its time went, and whose answers held it back.\n" +
			"For an area's call it adds up what each site's own meter shows, and exits with 5 if a site gives no record.",
		Example: "  ebbgate report evening-peak --out reports\n  ebbgate report evening-peak --format csv --interval 15m --align\n" +
			"  ebbgate report evening-peak --meter-file utility.csv --zone America/Chicago --baseline 6.8MW",
		Args: cobra.MaximumNArgs(1),
	}, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if o.json {
			format = "json"
		}
		write, known := map[string]func(settlement.Document, io.Writer) error{
			"text": printReport, "html": settlement.Document.WriteHTML, "json": settlement.Document.WriteJSON,
			"csv": settlement.Document.WriteCSV, "samples": settlement.Document.WriteSamples,
		}[format]
		if !known {
			return fmt.Errorf("--format is %q: use text, html, csv, samples or json", format)
		}
		input, err := basis.input(cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		id, err := idToReport(cmd, client, args)
		if err != nil {
			return err
		}
		report, err := client.Report(cmd.Context(), id, input)
		if err != nil {
			return err
		}
		if err := write(report, cmd.OutOrStdout()); err != nil {
			return err
		}
		if format == "text" {
			timeline, _ := client.Timeline(cmd.Context(), id) // The report is whole without it.
			if _, forArea := report.(*settlement.AreaReport); forArea {
				printFact(cmd.OutOrStdout(), "Timelines", "a site has only that of its own part, so run this at each site that was slow")
			}
			printTimeline(cmd.OutOrStdout(), timeline)
		}
		if outDir == "" {
			return missingSites(report)
		}
		paths, err := report.WriteFiles(outDir)
		for _, path := range paths {
			printFact(cmd.ErrOrStderr(), "Wrote", "%s", path)
		}
		return cmp.Or(err, missingSites(report))
	})
	cmd.Flags().StringVar(&format, "format", "text", "what to print: text, html, csv (a row an interval), samples (CSV) or json")
	cmd.Flags().StringVar(&outDir, "out", "", "a directory in which to write the report as HTML, CSV and JSON")
	basis.add(cmd)
	cmd.MarkFlagsMutuallyExclusive("json", "format")
	return cmd
}

// settlementFlags say what to settle on.
type settlementFlags struct {
	intervalS                         float64
	align                             bool
	meterFile, baseline, baselineFile string
	baselineColumn                    string
	file                              meterfile.Options
}

func (f *settlementFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var((*seconds)(&f.intervalS), "interval",
		"the settlement interval (default: the file's, or 10s, 1m or 15m, by the command's length)")
	flags.BoolVar(&f.align, "align", false, "align intervals to the clock, in --zone or UTC; a file's always are")
	flags.StringVar(&f.meterFile, "meter-file", "", "the utility's interval data, as CSV, to settle on and to compare with the site's meter")
	flags.StringVar(&f.baseline, "baseline", "", "a baseline in place of the command's, such as 6.8MW")
	flags.StringVar(&f.baselineFile, "baseline-file", "", "the same for each interval, as CSV")
	flags.StringVar(&f.file.Unit, "unit", "", "a file's unit, such as kW or kWh, if it does not say")
	flags.StringVar(&f.file.Column, "column", "", "the heading of the readings, if the meter file has several")
	flags.StringVar(&f.baselineColumn, "baseline-column", "", "the same for the baseline file")
	addTableFlags(flags, &f.file)
	cmd.MarkFlagsMutuallyExclusive("baseline", "baseline-file")
}

func (f *settlementFlags) input(notes io.Writer) (in settlement.Input, err error) {
	in.IntervalS = f.intervalS
	if f.align {
		in.AlignIn, err = timetext.ParseZone(cmp.Or(f.file.Zone, "UTC"))
		if err != nil {
			return in, err
		}
	}
	if f.baseline != "" {
		in.BaselineKW, err = units.PowerKW(f.baseline)
		if err != nil || in.BaselineKW <= 0 {
			return in, fmt.Errorf("--baseline: %w", cmp.Or(err, errors.New("it must be above zero")))
		}
	}
	if f.meterFile != "" {
		in.Utility, err = meterfile.Open(f.meterFile, f.file)
		if err != nil {
			return in, err
		}
		printFact(notes, "Meter file", "%s", in.Utility.ReadAs)
		f.file.Column = ""
	}
	if f.baselineFile != "" {
		f.file.Baseline, f.file.Column = true, cmp.Or(f.baselineColumn, f.file.Column)
		in.Baselines, err = meterfile.Open(f.baselineFile, f.file)
		if err != nil {
			return in, err
		}
		printFact(notes, "Baseline file", "%s", in.Baselines.ReadAs)
	}
	return in, nil
}

func missingSites(report settlement.Document) error {
	if r, forArea := report.(*settlement.AreaReport); forArea && len(r.Missing) > 0 {
		return exitError{fmt.Errorf("the report is incomplete: it has no record from %s", strings.Join(r.Missing, ", ")), exitUnconfirmed}
	}
	return nil
}

func idToReport(cmd *cobra.Command, client *api.Client, args []string) (string, error) {
	if len(args) > 0 {
		return args[0], nil
	}
	commands, err := client.Commands(cmd.Context())
	if err != nil {
		return "", err
	}
	commands = slices.DeleteFunc(withoutOwnParts(commands), func(c command.Command) bool { return c.Feed != "" })
	if len(commands) == 0 {
		return "", errors.New("no command has been given yet")
	}
	return slices.MaxFunc(commands, func(a, b command.Command) int { return a.StartedAt.Compare(b.StartedAt) }).ID, nil
}

func printReport(report settlement.Document, out io.Writer) error {
	w := bufio.NewWriter(out)
	var cautions []string
	switch r := report.(type) {
	case *settlement.AreaReport:
		printSummary(w, r.ID, r.Summary())
		cautions = r.Cautions
	case *settlement.Report:
		printSummary(w, r.ID, r.Summary())
		printSiteDetails(w, r)
		cautions = r.Cautions
	}
	for _, caution := range cautions {
		printFact(w, "Caution", "%s", caution)
	}
	return w.Flush()
}

func printSummary(w io.Writer, id string, facts []settlement.Fact) {
	printFact(w, "Command", "%s", id)
	for _, fact := range facts {
		printFact(w, fact.Name, "%s", fact.Value)
	}
}

func printSiteDetails(w io.Writer, r *settlement.Report) {
	const mostListed = 20
	disagreeing := slices.DeleteFunc(slices.Clone(r.Intervals), func(row settlement.Interval) bool { return !row.Disagree })
	for _, row := range disagreeing[:min(len(disagreeing), mostListed)] {
		printFact(w, "Disagree", "from %s: the utility's %.1f kW, the site's %.1f kW (%+.1f%%)",
			row.From.UTC().Format(time.RFC3339), *row.UtilityKW, *row.MeanKW, 100**row.DifferenceKW / *row.UtilityKW)
	}
	if len(disagreeing) > mostListed {
		printFact(w, "Disagree", "in %d more: see --format csv", len(disagreeing)-mostListed)
	}
	for _, s := range r.Shortfalls {
		printFact(w, "Reported short", "by up to %s from %.0f to %.0f s: %s", formatPower(s.ReportedKW), s.FromS, s.ToS, s.Reason)
	}
	if r.During.ObservedS == 0 {
		printFact(w, "Requests", "not observed")
		return
	}
	printFact(w, "Requests", "%d accepted, %d refused, %d late", r.During.Accepted, r.During.Refused, r.During.Late)
}
