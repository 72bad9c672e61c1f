package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/rest"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

func newUp() *cobra.Command {
	var placement string
	var betweenCuts, restMachines string
	var sites sitesFlags
	var commitmentKW, flexAheadShare float64
	options := local.Options{Seed: 1, LogRequests: true, Fleet: scenario.Fleet{Controllers: 3}}
	cmd := &cobra.Command{
		Use:     "up --dir DIR",
		GroupID: groupSimulate,
		Short:   "Run a local cluster with simulated engines",
		Long: `Run a whole site on this machine, a process a node, on free loopback ports, until
SIGINT or SIGTERM. DIR/cluster.json says where it is, and DIR/logs has each node's log,
and each router's request log. The nodes get this command's environment, such as OTEL_EXPORTER_OTLP_ENDPOINT.
With --sites it runs a fleet of such sites, each in DIR/SITE, which share their keys.

A killed node is not restarted. On the same DIR the cluster comes back with its
commands and credentials, and with its old size unless flags give another.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Edit = func(site *config.Config) {
				site.Placement = config.Placement(placement)
				site.BetweenCuts = fleet.BetweenCuts(betweenCuts)
				if cmd.Flags().Changed("commitment-kw") {
					site.Commitment.KW = &commitmentKW
				}
				site.FlexAheadShare, site.RestMachines = flexAheadShare, rest.Mode(restMachines)
			}
			locations, err := sites.locations(cmd, options.Dir)
			if err != nil {
				return err
			}
			if len(locations) > 0 {
				return sites.upSites(cmd, locations, options)
			}
			if err := sizeCluster(cmd, &options); err != nil {
				return err
			}
			cluster, err := local.Start(cmd.Context(), options)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			fmt.Fprintf(cmd.OutOrStdout(), "Serving, with simulated engines. Ctrl-C stops it.\n\n")
			printCluster(cmd.OutOrStdout(), cluster)
			return cluster.FollowSwitches(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "directory for the cluster's config, records and logs")
	flags.IntVar(&options.Fleet.Large, "large", 8, "large-model instances")
	flags.IntVar(&options.Fleet.Small, "small", 16, "small-model instances")
	flags.IntVar(&options.Fleet.Group, "group", 0, "make the large instances ranks of data-parallel groups of so many")
	flags.IntVar(&options.Fleet.Prefill, "prefill", 0, "make so many of the large instances prefill workers, which read prompts for the rest")
	flags.IntVar(&options.Fleet.Routers, "routers", 2, "routers")
	flags.IntVar(&options.Fleet.Machines, "machines", 4, "machines that the instances are dealt to")
	flags.BoolVar(&options.Engines.PrefixCache, "prefix-cache", false, "give the engines prefix caches, and so conversations a home (default: only with --prefill)")
	flags.StringVar(&options.Engines.CacheTier, "cache-tier", physics.NoTier, cacheTierHelp)
	flags.Float64Var(&options.ClockScale, "clock-scale", 1, "simulated seconds per real second")
	flags.Float64Var(&commitmentKW, "commitment-kw", 0, "the firm cut to keep on offer (default: all it can be if ready, and none if save)")
	flags.StringVar(&betweenCuts, "between-cuts", string(fleet.Ready), "ready keeps power on so that cuts are fast and deep; save packs work")
	flags.StringVar(&restMachines, "rest-machines", "", "in_cuts or always: switch emptied machines off, through a power hook (default: never)")
	flags.Float64Var(&options.WakeFactor, "wake-factor", 0, "multiplies the ten minutes that a machine takes to wake (default 1)")
	flags.Float64Var(&flexAheadShare, "flex-ahead-share", 0, "the most of the flexible requests, from 0 to 1, to move for the commitment")
	flags.StringVar(&placement, "placement", string(config.Default().Placement), "prepared or spread")
	flags.BoolVar(&options.Enrol, "enrol", false, "have gates and routers enrol with the join tokens in DIR/gate.token and DIR/router.token")
	flags.BoolVar(&options.Profile, "pprof", false, "give each node a port for Go's profiler; its log says which")
	sites.register(flags)
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

// sizeCluster takes what the flags leave unsaid from the directory's last run, and checks the result.
func sizeCluster(cmd *cobra.Command, options *local.Options) error {
	previous, previousScale, err := local.Previous(options.Dir)
	if err != nil {
		return err
	}
	size, given := &options.Fleet, cmd.Flags().Changed
	if previousScale > 0 {
		setIf(!given("large"), &size.Large, previous.Large)
		setIf(!given("small"), &size.Small, previous.Small)
		setIf(!given("group"), &size.Group, previous.Group)
		setIf(!given("prefill"), &size.Prefill, previous.Prefill)
		setIf(!given("routers"), &size.Routers, previous.Routers)
		setIf(!given("machines"), &size.Machines, previous.Machines)
		setIf(!given("clock-scale"), &options.ClockScale, previousScale)
	}
	if err := size.ValidateGroup(); err != nil {
		return fmt.Errorf("--%w", err)
	}
	setIf(!given("prefix-cache"), &options.Engines.PrefixCache, size.Prefill > 0)
	if _, err := chooseTier(options.Engines.TierChoice, &options.Engines.PrefixCache, cmd); err != nil {
		return err
	}
	setIf(!given("machines"), &size.Machines, min(size.Machines, size.MostMachines()))
	return cmp.Or(
		flagWithin("large", size.Large, 0, scenario.MaxInstances),
		flagWithin("small", size.Small, 0, scenario.MaxInstances),
		flagWithin("large plus --small", size.Large+size.Small, 1, scenario.MaxInstances),
		flagWithin("routers", size.Routers, 1, local.MaxProcesses),
		flagWithin("machines", size.Machines, 1, size.MostMachines()),
		flagWithin("clock-scale", options.ClockScale, config.MinClockScale, config.MaxClockScale),
	)
}

func printCluster(out io.Writer, cluster *local.Cluster) {
	fmt.Fprintf(out, "  Chat       %s/v1\n", cluster.Routers[0].URL)
	fmt.Fprintf(out, "  Dashboard  %s/\n", cluster.Controllers[0].URL)
	fmt.Fprintf(out, "  Keys       %s\n", filepath.Join(cluster.Dir, local.ManifestFile))
	fmt.Fprintf(out, "  Logs       %s\n", filepath.Join(cluster.Dir, "logs"))
}
