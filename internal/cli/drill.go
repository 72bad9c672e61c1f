package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/drill"
	"github.com/ebbgate/ebbgate/internal/lab/receipt"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

type drillFlags struct {
	outDir, policy, hosts              string
	virtual, quiet, profile, history   bool
	skipBacklog, delaySites            bool
	scale, clockScale, streamMs, tailS float64
	seed                               uint64
	routers, machines, randomFaults    int
	firstPort                          int
}

var errBrokePromise = errors.New("the run broke a promise")

// placements holds the policies that real processes can run. None given is the config's default.
var placements = map[string]config.Placement{"": "", virtual.ShippedPolicy: config.Prepared, rival.Spread: config.Spread}

func newDrill() *cobra.Command {
	var f drillFlags
	cmd := &cobra.Command{
		Use:     "drill SCENARIO.yaml --out DIR",
		GroupID: groupSimulate,
		Short:   "Run and score a scenario",
		Long: `Run a scenario on real processes, or in virtual time, and score it from what clients,
engines and the facility recorded. DIR gets report.json, power.csv, history.jsonl
and a settlement report for each command.
A scenario with sites is a fleet. Each site then gets a folder in DIR, beside one report.json.
The exit code is 0 only if every promise held.

With --hosts nothing runs: DIR gets a plan, of which each host plays its part with "ebbgate drill host".`,
		Example: `  ebbgate drill scenarios/larkspur-peak.yaml --out out --scale 0.1
  ebbgate drill scenarios/larkspur-peak.yaml --out out --virtual
  ebbgate drill fleet --out out --virtual --scale 0.05`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if scenario.IsMultiSite(args[0]) {
				return f.runFleet(cmd, args[0])
			}
			s, err := f.load(args[0], cmd.Flags().Changed)
			if err != nil {
				return err
			}
			if f.hosts != "" {
				return f.writePlan(s, nil, cmd.OutOrStdout())
			}
			report, err := f.run(cmd.Context(), s, cmd.ErrOrStderr())
			return printVerdict(cmd.OutOrStdout(), report, err)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.outDir, "out", "", "directory for the records and the report")
	flags.BoolVar(&f.virtual, "virtual", false, "run in virtual time, on one thread for each site")
	flags.BoolVar(&f.history, "history", false, "write history.jsonl for each site of a fleet; a single site always gets one")
	flags.BoolVar(&f.skipBacklog, "skip-backlog", false, skipBacklogUsage)
	flags.Float64Var(&f.scale, "scale", 1, "multiply the fleet, the traffic and the cuts")
	flags.Uint64Var(&f.seed, "seed", 0, "seed of the traffic and the faults (default: the scenario's)")
	flags.StringVar(&f.policy, "policy", "", "ebbgate or spread; with --virtual, any that \"ebbgate lab --help\" lists")
	flags.Float64Var(&f.clockScale, "clock-scale", 0, "simulated seconds per real second (default: the scenario's)")
	flags.IntVar(&f.routers, "routers", 0, "number of routers (default: the scenario's)")
	flags.IntVar(&f.machines, "machines", 0, "number of machines that the instances are dealt to (default: the scenario's, scaled)")
	flags.IntVar(&f.randomFaults, "random-faults", 0, "add this many faults, drawn from the seed")
	flags.Float64Var(&f.streamMs, "stream-interval-ms", drill.DefaultStreamIntervalMs,
		"least time between an engine's chunks of one answer; 0 sends each token alone")
	flags.BoolVar(&f.quiet, "quiet", false, "show no progress")
	flags.BoolVar(&f.profile, "pprof", false, "give each node a port for Go's profiler; its log says which")
	flags.StringVar(&f.hosts, "hosts", "", "a file with a line for each host: its name, its cores, perhaps its role and, in a fleet, site/NAME")
	flags.IntVar(&f.firstPort, "first-port", 7000, "with --hosts, the first port to use on each host; each gate takes three")
	flags.Float64Var(&f.tailS, "tail-s", 60, "with --hosts, how long answers may run after the last arrival")
	flags.BoolVar(&f.delaySites, "delay-sites", false, "with --hosts, add a fleet's round_trip_ms to the hosts' own, as when they are all in one place")
	cmd.MarkFlagsMutuallyExclusive("hosts", "virtual")
	cmd.AddCommand(newDrillHost())
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func (f *drillFlags) load(path string, given func(flag string) bool) (*scenario.Scenario, error) {
	const (
		maxRandomFaults = 10_000
		// Random faults fall in the middle of the run, so that its ends show a healthy site.
		firstFaultShare, lastFaultShare = 0.1, 0.8
	)
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	s, err = s.Scaled(f.scale)
	if err != nil {
		return nil, err
	}
	setIf(given("seed"), &s.Seed, f.seed)
	setIf(given("clock-scale"), &s.ClockScale, f.clockScale)
	setIf(given("routers"), &s.Fleet.Routers, f.routers)
	if given("machines") {
		s.SetMachines(f.machines)
	}
	err = cmp.Or(
		flagWithin("clock-scale", s.ClockScale, config.MinClockScale, config.MaxClockScale),
		flagWithin("random-faults", f.randomFaults, 0, maxRandomFaults),
		s.Complete(),
	)
	if err != nil || f.randomFaults == 0 {
		return s, err
	}
	return s.WithRandomFaults(s.Seed, f.randomFaults, firstFaultShare*s.DurationS, lastFaultShare*s.DurationS)
}

func (f *drillFlags) run(ctx context.Context, s *scenario.Scenario, progress io.Writer) (*score.Report, error) {
	if f.virtual {
		return f.runVirtual(ctx, s)
	}
	options, err := f.options(s)
	if err != nil {
		return nil, err
	}
	if !f.quiet {
		options.Watcher = &drill.Live{Out: progress, PeriodS: 10}
	}
	report, err := drill.Run(ctx, options)
	if report != nil {
		err = errors.Join(err, receipt.FromHistory(f.outDir))
	}
	return report, err
}

func (f *drillFlags) options(s *scenario.Scenario) (drill.Options, error) {
	placement, known := placements[f.policy]
	if !known {
		return drill.Options{}, fmt.Errorf("--policy is %q: real processes run %s or %s, and other rivals need --virtual",
			f.policy, virtual.ShippedPolicy, rival.Spread)
	}
	return drill.Options{Scenario: s, OutDir: f.outDir, Placement: placement, Profile: f.profile, StreamIntervalMs: f.streamMs}, nil
}

func (f *drillFlags) runVirtual(ctx context.Context, s *scenario.Scenario) (*score.Report, error) {
	policy, err := rival.Named(f.policy)
	if err != nil {
		return nil, err
	}
	const gcPercent = 200 // collecting costs 6% more at Go's 100, and faulting in a larger heap costs what it saves
	debug.SetGCPercent(gcPercent)
	clerk := receipt.New(fleet.DefaultClasses())
	report, err := virtual.Run(ctx, s, virtual.Options{Policy: policy, OutDir: f.outDir, Sink: clerk})
	if err != nil {
		return report, err
	}
	return report, clerk.WriteFiles(f.outDir)
}

// printVerdict shows the report, if there is one, and fails unless all went well.
func printVerdict(out io.Writer, report *score.Report, err error) error {
	if report == nil {
		return err
	}
	fmt.Fprintf(out, "\n%s", report.Summary())
	if err == nil && !report.Passed {
		return errBrokePromise
	}
	return err
}
