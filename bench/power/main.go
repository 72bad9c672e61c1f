// Power compares Ebbgate with HAProxy at shedding power: the same simulated
// engines, traffic and scorer, with one real HAProxy replica for each router.
//
//	go run ./bench/power --out /tmp/power
//
// It needs haproxy on the PATH, and must run from the repository's root.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

var (
	scenarioPath = pflag.String("scenario", "bench/power/scenario.yaml", "a scenario with one command")
	deepPath     = pflag.String("deep-scenario", "bench/power/deep.yaml", "the same with a deeper command, for ebbgate-deep")
	scale        = pflag.Float64("scale", 0.1, "multiplies the fleet, traffic and cut")
	out          = pflag.String("out", "", "the directory for each run's records and report")
	parallel     = pflag.Int("parallel", 1, "runs at a time; each takes about ten cores at scale 0.1")
	contenders   = pflag.StringSlice("run", []string{"ebbgate", "ebbgate-deep", "plain-120-move", "tuned-140-move"},
		"ebbgate, ebbgate-deep, or HAProxy as LAYOUT-N[-move]: plain or tuned, "+
			"N requests on a packed instance, flexible work moved to the small pool")
)

func main() {
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compare(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "power:", err)
		os.Exit(1)
	}
}

func compare(ctx context.Context) error {
	if *out == "" {
		return errors.New("--out is required")
	}
	s, err := scenario.Load(*scenarioPath)
	if err != nil {
		return err
	}
	s, err = s.Scaled(*scale)
	if err != nil {
		return err
	}
	if len(s.Events) != 1 || s.Events[0].Curtail == nil {
		return errors.New("the scenario's only event must be a command")
	}
	drills := map[string]string{"ebbgate": *scenarioPath, "ebbgate-deep": *deepPath}
	setups := make([]setup, len(*contenders))
	for i, name := range *contenders {
		setups[i], err = parseSetup(name)
		if err != nil && drills[name] == "" {
			return err
		}
	}

	reports := make([]*score.Report, len(*contenders))
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(max(1, *parallel))
	for i, name := range *contenders {
		runs.Go(func() (err error) {
			dir := filepath.Join(*out, name)
			if drills[name] != "" {
				reports[i], err = runEbbgate(ctx, drills[name], dir)
			} else {
				reports[i], err = runHAProxy(ctx, s, setups[i], dir)
			}
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	return printTable(reports)
}

func runEbbgate(ctx context.Context, scenarioPath, dir string) (*score.Report, error) {
	if err := os.RemoveAll(filepath.Join(dir, score.ReportFile)); err != nil {
		return nil, err
	}
	drill := exec.CommandContext(ctx, "go", "run", "./cmd/ebbgate", "drill", scenarioPath, "--scale", fmt.Sprint(*scale), "--out", dir)
	drill.Stdout, drill.Stderr = os.Stderr, os.Stderr
	drillErr := drill.Run() // a run that broke a promise still belongs in the table
	report, err := score.Read(dir)
	if err != nil {
		return nil, errors.Join(drillErr, err)
	}
	return report, nil
}

func printTable(reports []*score.Report) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tcommand kW\tbaseline kW\tt90\tkW at 10 s\tmean kW\tfirm for kW\tflex moved\tsent\tlate\tnot completed\tvalid run")
	for i, r := range reports {
		if len(r.Commands) == 0 {
			return fmt.Errorf("%s: no command was acknowledged", (*contenders)[i])
		}
		c, n := r.Commands[0], r.Requests
		invalid := slices.ContainsFunc(r.Violations, func(f score.Finding) bool { return f.Kind == score.InvalidRun })
		fmt.Fprintf(table, "%s\t%.0f\t%.1f\t%s\t%.1f\t%.1f\t%.1f\t%.0f%%\t%d\t%d\t%d\t%t\n", (*contenders)[i],
			c.CutKW, c.BaselineKW, c.T90S, c.At10KW, c.MeanKW, c.SupportedKW, 100*c.FlexMovedShare, n.Sent, n.Late, n.Sent-n.Completed, !invalid)
	}
	return table.Flush()
}
