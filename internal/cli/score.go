package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func newScore() *cobra.Command {
	var out string
	var others comparedRuns
	cmd := &cobra.Command{
		Use:     "score RECORDS.jsonl|FOLDER... --out DIR",
		GroupID: groupSimulate,
		Short:   "Merge a run's records from any number of hosts, and score it",
		Long: `Merge the record files of one run by time, score it, and write history.jsonl,
power.csv and report.json. The files come from "ebbgate load --out", "ebbgate sim --log"
and "ebbgate meter --log"; a drill's history.jsonl holds them all. A folder stands for the
records that "ebbgate drill host" has left anywhere under it. Those of a fleet give a folder for each site.

The other flags name directories of runs on the same traffic to compare with.
Exits 0 only if every promise held.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			comparisons, err := others.read()
			if err != nil {
				return err
			}
			if fleet, bySite, err := record.FindFleet(paths...); err != nil {
				return err
			} else if fleet != nil && comparisons != nil {
				return errors.New("these are the records of a fleet, and only a site alone can be compared with other runs")
			} else if fleet != nil {
				report, err := score.FleetFiles(out, *fleet, bySite)
				return printFleetVerdict(cmd.OutOrStdout(), report, err)
			}
			report, err := score.Files(out, paths...)
			if err != nil {
				return err
			}
			if report.Run.FlexAheadShare > 0 && others.spread != "" {
				comparisons[0], err = byRequest(others.spread)
				if err != nil {
					return err
				}
			}
			for _, compare := range comparisons {
				compare(report)
			}
			fmt.Fprint(cmd.OutOrStdout(), report.Summary())
			if err := report.Write(out); err != nil || report.Passed {
				return err
			}
			return errors.New("the run broke a rule")
		},
	}
	set := cmd.Flags()
	set.StringVar(&out, "out", "", "the directory to write to")
	set.StringVar(&others.spread, "spread", "", "a run with plain spreading, to check that the baseline is not padded")
	set.StringVar(&others.uncut, "uncut", "", "a run with no command, to check the release")
	set.StringVar(&others.floor, "floor", "", "a run that admits nothing after the command")
	set.StringVar(&others.unready, "unready", "", "a run that keeps nothing on for a cut, to give the power that readiness costs")
	set.StringVar(&others.rival, "rival", "", "a run of another policy, to check the depth of a lasting shortfall")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

type comparedRuns struct{ spread, uncut, floor, unready, rival string }

func (c *comparedRuns) read() (comparisons []func(*score.Report), err error) {
	for _, with := range []struct {
		dir     string
		compare func(ours, theirs *score.Report)
	}{
		{c.spread, func(ours, theirs *score.Report) { ours.CompareBaseline(theirs) }},
		{c.uncut, func(ours, theirs *score.Report) { ours.CompareRelease(theirs) }},
		{c.floor, (*score.Report).CompareFloor},
		{c.unready, (*score.Report).CompareReadiness},
		{c.rival, func(ours, theirs *score.Report) { ours.CompareDepth(theirs) }},
	} {
		if with.dir == "" {
			continue
		}
		theirs, err := score.Read(with.dir)
		if err != nil {
			return nil, err
		}
		comparisons = append(comparisons, func(ours *score.Report) { with.compare(ours, theirs) })
	}
	return comparisons, nil
}

// byRequest takes the place of the first comparison, that with spreading, when it needs more than report.json holds.
func byRequest(spreadDir string) (func(*score.Report), error) {
	spread, err := score.Replay(spreadDir)
	return func(ours *score.Report) { ours.CompareBaseline(spread) }, err
}
