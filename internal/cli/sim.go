package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/fitted"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/profiles"
)

const simHelp = `Run one simulated machine's engines. Each speaks vLLM's HTTP interface under a path of its own,
such as /large/0/v1/chat/completions. Without --large or --small there is one of each.
/metrics at the root has DCGM's power gauges.

A prompt has a token for every 4 bytes. Token k of an answer is "L<k>.<tag> " from a large engine,
with S from a small one, A under an adapter and R in reasoning. The tag is the first four hex digits
of the SHA-256 of the last user message. These fields of a request's body shape its answer:

  sim_prompt_tokens        the prompt's length, whatever its text
  sim_output_tokens        the answer's length after its reasoning (default: about 300)
  sim_reasoning_tokens     tokens of reasoning that come first (32 with reasoning_effort alone)
  sim_tool_calls           with tools, how many calls to make
  sim_tool_call_tokens     with tools, how many of the last tokens are a call, sent only when whole
  sim_short_choice_tokens  with n, where every choice but the last stops
  sim_prepare_ms           a wait before any header, as for an image
  sim_error_status         answer with this error, at once or after sim_error_after_tokens
  sim_sampled              give each fresh run and each choice a random tag
  sim_quirk                one_index or broken_arguments for calls; repetition or nan_stop to be cut off halfway
  sim_request_id           with --log, record the request under this number

A body may have 64 MB and 128 choices, and a schema may be 32 deep and need 10,000 values.

POST /fault, at the root or under an engine's path, needs no credential:

  {"kind":"slow","factor":1.5}    steps take longer
  {"kind":"kill"}                 connections break, power falls to idle, and the engine answers 503
  {"kind":"hang"}                 no tokens come, but power and /health stay as they are
  {"kind":"refuse","status":429}  new requests get that status
  {"kind":"heal"}                 undoes them

POST /tier sets the state of the machine's part of its cache tier, and {} heals it:

  {"slowdown":5}    loads from or to it take longer
  {"gone":true}     it loses its blocks, and keeps and loads none
  {"cut_off":true}  it cannot give blocks to other machines, or take theirs`

// simulatorFlags are those that `sim` and `meter` share.
type simulatorFlags struct {
	node       node.Flags
	clockScale float64
	seed       uint64
	logPath    string
}

func (f *simulatorFlags) register(cmd *cobra.Command, defaultListen, logHolds string) {
	f.node.RegisterStandalone(cmd.Flags(), defaultListen)
	cmd.Flags().Float64Var(&f.clockScale, "clock-scale", 1, "simulated seconds per real second")
	cmd.Flags().Uint64Var(&f.seed, "seed", 1, "seed of the errors that Ebbgate is not told")
	cmd.Flags().StringVar(&f.logPath, "log", "", "file to which to append "+logHolds+", for the scorer")
}

// serve builds a simulator with the node and the record file (nil without --log), and runs it until ctx ends.
func (f *simulatorFlags) serve(ctx context.Context, build func(*node.Node, *record.Writer) (func(context.Context), error)) (err error) {
	n, err := node.NewStandalone(f.node, f.clockScale)
	if err != nil {
		return err
	}
	var log *record.Writer
	if f.logPath != "" {
		log, err = record.Append(f.logPath)
		if err != nil {
			return fmt.Errorf("--log: %w", err)
		}
		defer func() { err = errors.Join(err, log.Close()) }()
	}
	run, err := build(n, log)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { run(ctx) })
	return n.Serve(ctx)
}

func newSim() *cobra.Command {
	var (
		flags                 simulatorFlags
		config                machine.Config
		variant               physics.Variant
		tier                  physics.TierChoice
		indexes, profileNames [larkspur.PoolCount]string
	)
	cmd := &cobra.Command{
		Use:     "sim",
		GroupID: groupSimulate,
		Short:   "Run one simulated machine's engines",
		Long:    simHelp,
		Example: "  ebbgate sim --large 0-1 --small 0-7 --meter http://127.0.0.1:8090",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if indexes == [larkspur.PoolCount]string{} {
				indexes = [larkspur.PoolCount]string{"0", "0"}
			}
			for _, pool := range larkspur.Pools {
				config.Instances[pool], err = parseIndexes(indexes[pool])
				if err != nil {
					return fmt.Errorf("--%s: %w", pool, err)
				}
			}
			config.Physics, err = simulatedEngines(profileNames, variant)
			if err != nil {
				return err
			}
			if config.Tier, err = chooseTier(tier, &config.PrefixCache, cmd); err != nil {
				return err
			}
			return flags.serve(cmd.Context(), func(n *node.Node, log *record.Writer) (func(context.Context), error) {
				config.Name, config.Clock, config.Log, config.Seed = n.Name, n.Clock, n.Log, flags.seed
				if log != nil {
					config.Record = log.Engine
				}
				m, err := machine.New(config)
				if err != nil {
					return nil, err
				}
				n.Mux.Handle("/", m)
				return m.Run, n.Metrics.Register(m.Accelerators())
			})
		},
	}
	flags.register(cmd, "127.0.0.1:8000", "each request's start, end and abort")
	for _, pool := range larkspur.Pools {
		cmd.Flags().StringVar(&indexes[pool], pool.String(), "", "fleet-wide indexes of this machine's "+pool.String()+" engines, such as 0-3,8")
		cmd.Flags().StringVar(&profileNames[pool], pool.String()+"-profile", "", "a profile for them to follow, in place of Larkspur's physics")
	}
	cmd.Flags().IntVar(&config.Group, "group", 0, "make each large engine a group of so many data-parallel ranks, which take the indexes from its own on")
	cmd.Flags().IntSliceVar(&config.Prefill, "prefill", nil, "the indexes of those large engines that are prefill workers, such as 8,9")
	cmd.Flags().StringVar(&config.SideChannelHost, "side-channel-host", "", "the host at which decoders reach these workers, like VLLM_NIXL_SIDE_CHANNEL_HOST")
	cmd.Flags().BoolVar(&config.PicksRank, "picks-rank", false, "have a group ignore the rank that a request names, as vLLM 0.10.2 does")
	cmd.Flags().StringVar(&config.MeterURL, "meter", "", "URL of the simulated meter, to which true power is pushed")
	cmd.Flags().Float64Var(&config.Error.Time, "time-error", 0, "make every step this much longer: 0.15 is 15%")
	cmd.Flags().Float64Var(&config.Error.Power, "power-error", 0, "draw this much more power")
	cmd.Flags().Float64Var(&config.StreamIntervalMs, "stream-interval-ms", 0,
		"send an answer's tokens in chunks at least this far apart, to save CPU")
	cmd.Flags().StringSliceVar(&config.Adapters, "adapters", nil, "names of LoRA adapters that every engine has loaded")
	cmd.Flags().BoolVar(&config.PrefixCache, "prefix-cache", false, "skip the prefill of prompt prefixes that are still in KV memory")
	cmd.Flags().StringVar(&tier.CacheTier, "cache-tier", physics.NoTier, cacheTierHelp+", through --meter")
	cmd.Flags().BoolVar(&config.DropsReasoning, "drops-reasoning", false, "use a chat template that cannot continue reasoning")
	cmd.Flags().BoolVar(&config.NewTurn, "new-turn", false, "start a new turn when asked to continue a message, as vLLM does for gpt-oss")
	cmd.Flags().BoolVar(&config.AdaptersAfterModel, "adapters-after-model", false, "apply an adapter only for base:adapter, as SGLang does")
	cmd.Flags().BoolVar(&config.ResetsConnections, "reset-connections", false, "reset some kept connections as a request arrives")
	cmd.Flags().IntVar(&variant.PrefillTokensPerStep, "prefill-tokens-per-step", 0, "the most prompt tokens in a step (Larkspur's is 2048)")
	cmd.Flags().BoolVar(&variant.PaddedBatches, "padded-batches", false, "make a batch cost as much as the next power of two")
	cmd.Flags().BoolVar(&variant.PrefillSlows, "prefill-slows", false, "make a prompt token cost more the later it comes")
	cmd.Flags().StringVar(&variant.IdleClock, "idle-clock", "high", "low has an idle accelerator draw less, and take 150 ms to wake")
	cmd.Flags().Float64Var(&variant.LingerW, "linger-w", 0, "what an emptied accelerator draws over idle")
	cmd.Flags().Float64Var(&variant.LingerS, "linger-s", 0, "for how many seconds it does so")
	return cmd
}

const cacheTierHelp = "keep prefix caches in hosts' memory too: none, host (each machine's own) or shared (any machine's)"

// chooseTier checks --cache-tier. A tier turns the prefix cache on, unless --prefix-cache says otherwise.
func chooseTier(choice physics.TierChoice, prefixCache *bool, cmd *cobra.Command) (*physics.Tier, error) {
	setIf(choice.Tier() != nil && !cmd.Flags().Changed("prefix-cache"), prefixCache, true)
	if err := choice.Check(*prefixCache); err != nil {
		return nil, fmt.Errorf("--%s", strings.ReplaceAll(err.Error(), "_", "-"))
	}
	return choice.Tier(), nil
}

// simulatedEngines are Larkspur's, or twins of the profiles named, with the variant's changes.
func simulatedEngines(profileNames [larkspur.PoolCount]string, variant physics.Variant) (physics.Engines, error) {
	engines := physics.Larkspur()
	for _, pool := range larkspur.Pools {
		if profileNames[pool] == "" {
			continue
		}
		profile, err := profiles.Load(profileNames[pool])
		if err != nil {
			return engines, fmt.Errorf("--%s-profile: %w", pool, err)
		}
		engines[pool] = fitted.Twin(profile)
	}
	return variant.Of(engines), variant.Validate()
}

// parseIndexes reads a list of numbers and ranges, such as "0-3,8".
func parseIndexes(list string) ([]int, error) {
	const maxEngines = 100_000
	var indexes []int
	for _, item := range strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' }) {
		from, to, isRange := strings.Cut(item, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.ParseUint(from, 10, 31)
		last, lastErr := strconv.ParseUint(to, 10, 31)
		if firstErr != nil || lastErr != nil || last < first {
			return nil, fmt.Errorf("%q is neither an index nor a range such as 0-3", item)
		}
		if len(indexes)+int(last-first) >= maxEngines {
			return nil, fmt.Errorf("lists more than %d engines", maxEngines)
		}
		for index := first; index <= last; index++ {
			indexes = append(indexes, int(index))
		}
	}
	return indexes, nil
}

// loadProfiles reads what --large-profile and --small-profile name.
func loadProfiles(names [larkspur.PoolCount]string) (loaded [larkspur.PoolCount]model.Profile, err error) {
	for _, pool := range larkspur.Pools {
		loaded[pool], err = profiles.Load(names[pool])
		if err != nil {
			return loaded, fmt.Errorf("--%s-profile: %w", pool, err)
		}
	}
	return loaded, nil
}
