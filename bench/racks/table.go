package main

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// cutShare is the part of the command that is delivered at a sample.
func (r *result) cutShare(trueKW float64) float64 {
	command := &r.report.Commands[0]
	return (command.BaselineKW - trueKW) / command.CutKW
}

// dip gives the least share of the cut after a strike, and the time from the strike until it stays at 90%.
func (r *result) dip(strikeS float64) (least, backS float64) {
	least = math.Inf(1)
	for _, sample := range r.power {
		if sample.AtS < strikeS || sample.AtS >= strikeS+watchS {
			continue
		}
		share := r.cutShare(sample.TrueKW)
		if sample.AtS >= commandS+deadlineS {
			least = min(least, share)
		}
		if share < 0.9 {
			backS = sample.AtS - strikeS
		}
	}
	return least, backS
}

func writeTables(out io.Writer, s *settings, results [][]result) {
	fmt.Fprintln(out, "| Fault | At the command: least cut | At 90% after | In the hold: least cut | Back at 90% after | Flexible moved |")
	fmt.Fprintln(out, "|---|---|---|---|---|---|")
	for at, runs := range results {
		writeCutRow(out, s.faults[at], runs)
	}
	fmt.Fprintln(out, "\n| Fault | Moved | Gap, p50 | p99 | Worst | Worst avoidable | Unavoidable | Their worst over reading | "+
		"Other late | Lost, failed or doubled | Needless refusals |")
	fmt.Fprintln(out, "|---|---|---|---|---|---|---|---|---|---|---|")
	for at, runs := range results {
		writeAnswersRow(out, s.faults[at], runs)
	}
	for at, runs := range results {
		for i := range runs {
			if s.verbose {
				writeDetail(out, s.faults[at], &runs[i])
			}
		}
	}
}

func writeCutRow(out io.Writer, name string, runs []result) {
	fmt.Fprintf(out, "| %s |", name)
	for _, strikeS := range strikesS {
		var leasts, backsS []float64
		for i := range runs {
			least, backS := runs[i].dip(strikeS)
			leasts, backsS = append(leasts, 100*least), append(backsS, backS)
		}
		fmt.Fprintf(out, " %.0f to %.0f%% |", slices.Min(leasts), slices.Max(leasts))
		fmt.Fprintf(out, " %.1f to %.1f s |", slices.Min(backsS), slices.Max(backsS))
	}
	moved := 0.0
	for _, r := range runs {
		moved += r.report.Commands[0].FlexMovedShare / float64(len(runs))
	}
	fmt.Fprintf(out, " %.0f%% |\n", 100*moved)
}

// writeAnswersRow sums the counts, and gives the greatest of each time.
func writeAnswersRow(out io.Writer, name string, runs []result) {
	var all score.Moves
	var late, broken, needless int
	for _, r := range runs {
		counts := r.report.Requests
		late, needless = late+counts.Late, needless+counts.RefusedNeedlessly
		broken += counts.Lost + counts.Failed + counts.Doubled
		if m := r.report.Moves; m != nil {
			all.Answers, all.Unavoidable = all.Answers+m.Answers, all.Unavoidable+m.Unavoidable
			all.GapS.P50 = max(all.GapS.P50, m.GapS.P50)
			all.GapS.P99 = max(all.GapS.P99, m.GapS.P99)
			all.WorstGapS = max(all.WorstGapS, m.WorstGapS)
			all.WorstAvoidableS = max(all.WorstAvoidableS, m.WorstAvoidableS)
			all.WorstOverS = max(all.WorstOverS, m.WorstOverS)
		}
	}
	fmt.Fprintf(out, "| %s | %d | %.2f s | %.2f s | %.2f s |", name, all.Answers, all.GapS.P50, all.GapS.P99, all.WorstGapS)
	fmt.Fprintf(out, " %.2f s | %d | %.2f s |", all.WorstAvoidableS, all.Unavoidable, all.WorstOverS)
	fmt.Fprintf(out, " %d | %d | %d |\n", late-all.Unavoidable, broken, needless)
}

func writeDetail(out io.Writer, name string, r *result) {
	fmt.Fprintf(out, "\n%s, seed %d, with %.0f kW on offer\n", name, r.report.Run.Seed, r.report.Commands[0].AvailableKW)
	for _, strikeS := range strikesS {
		nextS := 0.0
		for _, sample := range r.power {
			if afterS := sample.AtS - strikeS; afterS >= nextS && afterS < watchS {
				fmt.Fprintf(out, " %.0fs:%.0f%%", nextS, 100*r.cutShare(sample.TrueKW))
				nextS += 1 + math.Floor(nextS/6)
			}
		}
		fmt.Fprintln(out)
	}
	for _, finding := range r.report.Violations {
		fmt.Fprintln(out, " ", finding)
	}
}
