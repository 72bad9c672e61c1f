package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

type loadFlags struct {
	cluster, out, start string
	shard, shards       int
	scale               float64
	seed                uint64
	operator, noTraffic bool
}

func newLoad() *cobra.Command {
	var flags loadFlags
	cmd := &cobra.Command{
		Use:     "load SCENARIO.yaml --cluster cluster.json --out FILE",
		GroupID: groupSimulate,
		Short:   "Send a scenario's traffic to a running cluster and record every answer",
		Long: `Send a scenario's traffic to a running cluster of simulated engines, check every
token, and write the records that "ebbgate score" judges.

To spread the work over processes or hosts, give each the same scenario, --start
and --shards, and its own --shard. Give exactly one of them --operator. The hosts'
clocks must agree to tens of milliseconds. Faults are not injected.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return flags.run(cmd.Context(), args[0]) },
	}
	set := cmd.Flags()
	set.StringVar(&flags.cluster, "cluster", local.ManifestFile, "the cluster's addresses and credentials, as \"ebbgate up\" writes them")
	set.StringVar(&flags.out, "out", "", "the record file to write")
	set.StringVar(&flags.start, "start", "", "when the run starts, such as 2027-01-05T12:00:00Z (default now)")
	set.IntVar(&flags.shard, "shard", 0, "which part of the traffic to send, from 0")
	set.IntVar(&flags.shards, "shards", 1, "how many processes share the traffic")
	set.Float64Var(&flags.scale, "scale", 1, "multiply the fleet, traffic and cuts")
	set.Uint64Var(&flags.seed, "seed", 0, "the traffic's seed (default the scenario's)")
	set.BoolVar(&flags.operator, "operator", false, "also send the scenario's commands and sample status")
	set.BoolVar(&flags.noTraffic, "no-traffic", false, "with --operator, leave the traffic to other processes")
	set.Bool("sampled", true, "")
	cobra.CheckErr(set.MarkDeprecated("sampled", "engines now always tag each run of an answer at random"))
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func (f *loadFlags) run(ctx context.Context, path string) error {
	if f.noTraffic && !f.operator {
		return errors.New("--no-traffic leaves nothing to do without --operator")
	}
	s, err := scenario.Load(path)
	if err != nil {
		return err
	}
	s, err = s.Scaled(f.scale)
	if err != nil {
		return err
	}
	cluster, err := readManifest(f.cluster)
	if err != nil {
		return err
	}
	s.Seed = cmp.Or(f.seed, s.Seed)
	s.ClockScale = cmp.Or(cluster.ClockScale, 1)
	siteClock := clock.New(s.ClockScale)
	header, err := f.header(s, siteClock)
	if err != nil {
		return err
	}
	records, err := record.Create(f.out, header)
	if err != nil {
		return err
	}

	tasks, ctx := errgroup.WithContext(ctx)
	if !f.noTraffic {
		generator := &load.Generator{
			Clock: siteClock, OriginS: header.OriginS, Routers: local.EndpointURLs(cluster.Routers),
			APIKey: cluster.APIKey, TenantKeys: cluster.TenantKeys,
			Targets: record.LarkspurTargets(), Shard: f.shard, Shards: f.shards, Sink: records,
		}
		tasks.Go(func() error { return generator.Play(ctx, s) })
	}
	if f.operator {
		operator := &load.Operator{
			Clock: siteClock, OriginS: header.OriginS, Controllers: local.EndpointURLs(cluster.Controllers),
			Token: cluster.OperatorToken, Sink: records,
		}
		tasks.Go(func() error { return operator.Play(ctx, s) })
		tasks.Go(func() error {
			siteClock.Sleep(ctx, header.OriginS-siteClock.NowS())
			return meter.Settle(ctx, cluster.MeterURL)
		})
	}
	return errors.Join(tasks.Wait(), records.Close())
}

func (f *loadFlags) header(s *scenario.Scenario, siteClock clock.Clock) (header record.Header, err error) {
	if f.operator {
		run, err := record.Describe(s)
		if err != nil {
			return header, err
		}
		header.Run = &run
	}
	start := time.Now()
	if f.start != "" {
		start, err = time.Parse(time.RFC3339Nano, f.start)
		if err != nil {
			return header, fmt.Errorf("--start: %q is not a time such as 2027-01-05T12:00:00Z", f.start)
		}
	} else if f.shards > 1 {
		return header, errors.New("--shards needs --start, so that all shards start together")
	}
	header.OriginS = siteClock.At(start)
	return header, nil
}

func readManifest(path string) (manifest local.Manifest, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return manifest, err
	}
	if err := json.Unmarshal(data, &manifest); err != nil {
		return manifest, fmt.Errorf("%s: %w", path, err)
	}
	if len(manifest.Routers) == 0 || len(manifest.Controllers) == 0 {
		return manifest, fmt.Errorf("%s: needs at least one router and one controller", path)
	}
	return manifest, nil
}
