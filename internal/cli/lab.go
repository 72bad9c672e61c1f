package cli

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

// labGCPercent trades memory for time: by default, collecting garbage takes a tenth of a study's CPU.
const labGCPercent = 300

var errNoSeeds = errors.New("--seeds: must be at least 1")

// labFlags are shared by the lab's commands.
type labFlags struct {
	scale       float64
	seed        uint64
	policy      string
	parallel    int
	skipBacklog bool
}

func newLab() *cobra.Command {
	flags := &labFlags{}
	var long strings.Builder
	long.WriteString("Run studies that take many virtual-time drills.\n\nPolicies:")
	for _, r := range rival.All() {
		fmt.Fprintf(&long, "\n  %-14s %s", r.Name, r.About)
	}
	cmd := &cobra.Command{Use: "lab", Short: "Run studies that take many virtual-time drills", Long: long.String(), GroupID: groupSimulate}
	cmd.PersistentPreRun = func(*cobra.Command, []string) { debug.SetGCPercent(labGCPercent) }
	cmd.PersistentFlags().Float64Var(&flags.scale, "scale", 1, "multiply the fleet, traffic and cuts")
	cmd.PersistentFlags().Uint64Var(&flags.seed, "seed", 0, "the first seed (default: the scenario's)")
	cmd.PersistentFlags().StringVar(&flags.policy, "policy", "", "the policy to run (default: Ebbgate's)")
	cmd.PersistentFlags().IntVar(&flags.parallel, "parallel", runtime.GOMAXPROCS(0), "drills to run at once")
	cmd.PersistentFlags().BoolVar(&flags.skipBacklog, "skip-backlog", false, skipBacklogUsage)
	cmd.AddCommand(newLabCheckCommand(flags), newLabFirmCommand(flags), newLabOffersCommand(flags), newLabFaultsCommand(flags))
	return cmd
}

// load reads a scenario that is to be run on a number of seeds.
func (f *labFlags) load(path string, seeds int) (*scenario.Scenario, error) {
	if seeds < 1 {
		return nil, errNoSeeds
	}
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if f.seed != 0 {
		s.Seed = f.seed
	}
	return s.Scaled(f.scale)
}

// loadAll reads the scenarios that the paths name, each on a number of seeds.
func (f *labFlags) loadAll(paths []string, seeds int) (all []*scenario.Scenario, err error) {
	paths, err = scenario.Find(paths...)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		s, err := f.load(path, seeds)
		if err != nil {
			return nil, err
		}
		all = append(all, study.Seeds(s, seeds)...)
	}
	return all, nil
}

func newLabCheckCommand(flags *labFlags) *cobra.Command {
	var seeds int
	var alone bool
	cmd := &cobra.Command{
		Use:   "check SCENARIO.yaml|DIR...",
		Short: "Score scenarios beside their floor, plain spreading and the same traffic with no command",
		Long: "Score scenarios beside their floor, plain spreading and the same traffic with no command.\n" +
			"A folder stands for every scenario under it, but for fleets, which must be named.\n" +
			"The column \"broke\" names the rules that a run failed.\n" +
			"The last three columns are normal operation as a multiple of spreading's, in the large and the small pool.\n" +
			"Exits 0 only if every promise held.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if slices.ContainsFunc(paths, scenario.IsMultiSite) {
				return flags.checkFleets(cmd, paths, seeds, alone)
			}
			all, err := flags.loadAll(paths, seeds)
			if err != nil {
				return err
			}
			reports, err := study.New(flags.parallel).CheckAll(cmd.Context(), all, flags.policy, alone)
			if err != nil {
				return err
			}
			study.WriteChecks(cmd.OutOrStdout(), reports)
			return allPassed(reports, sitePassed)
		},
	}
	cmd.Flags().IntVar(&seeds, "seeds", 1, "seeds to run")
	cmd.Flags().BoolVar(&alone, "alone", false, "skip the three runs for comparison")
	return cmd
}

func newLabFirmCommand(flags *labFlags) *cobra.Command {
	var seeds int
	cmd := &cobra.Command{
		Use:   "firm SCENARIO.yaml",
		Short: "Find the largest first command that is firm on every seed",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			s, err := flags.load(paths[0], seeds)
			if err != nil {
				return err
			}
			firm, err := study.New(flags.parallel).Firm(cmd.Context(), s, flags.policy, seeds)
			if err == nil {
				firm.Write(cmd.OutOrStdout())
			}
			return err
		},
	}
	cmd.Flags().IntVar(&seeds, "seeds", 5, "seeds to run")
	return cmd
}

func newLabOffersCommand(flags *labFlags) *cobra.Command {
	var count int
	cmd := &cobra.Command{
		Use:   "offers SCENARIO.yaml|DIR...",
		Short: "Call all or part of what is on offer, at random times, and count how often it is firm",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			all, err := flags.loadAll(paths, 1)
			if err != nil {
				return err
			}
			offers, err := study.New(flags.parallel).Offers(cmd.Context(), all, flags.policy, max(count, 1))
			if err == nil {
				study.WriteOffers(cmd.OutOrStdout(), offers)
			}
			return err
		},
	}
	cmd.Flags().IntVar(&count, "commands", 200, "commands to give, over all the scenarios")
	return cmd
}

func newLabFaultsCommand(flags *labFlags) *cobra.Command {
	var seeds int
	var show bool
	cmd := &cobra.Command{
		Use:   "faults SCENARIO.yaml",
		Short: "Add random faults to a scenario, a schedule for each seed, and check the promises",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if scenario.IsMultiSite(paths[0]) {
				return flags.faultFleet(cmd, paths[0], seeds, show)
			}
			s, err := flags.load(paths[0], seeds)
			if err != nil {
				return err
			}
			schedules, err := study.FaultSchedules(s, seeds)
			if err != nil {
				return err
			}
			if show {
				return yaml.NewEncoder(cmd.OutOrStdout()).Encode(schedules[0])
			}
			reports, err := study.New(flags.parallel).CheckAll(cmd.Context(), schedules, flags.policy, true)
			if err != nil {
				return err
			}
			study.WriteFindings(cmd.OutOrStdout(), reports, false)
			fmt.Fprintln(cmd.OutOrStdout(), study.FaultTotals(reports))
			return allPassed(reports, sitePassed)
		},
	}
	cmd.Flags().IntVar(&seeds, "seeds", 200, "schedules to run")
	cmd.Flags().BoolVar(&show, "show", false, "print the first seed's schedule as a scenario for drill, and run nothing")
	return cmd
}

func sitePassed(r *score.Report) bool { return r.Passed }

func allPassed[Report any](reports []Report, passed func(Report) bool) error {
	total := len(reports)
	if failed := len(slices.DeleteFunc(reports, passed)); failed > 0 {
		return fmt.Errorf("%d of %d runs broke a promise", failed, total)
	}
	return nil
}
