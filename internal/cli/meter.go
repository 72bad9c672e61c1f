package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

func newMeter() *cobra.Command {
	var flags simulatorFlags
	var config meter.Config
	var overheads physics.Overheads
	var feeds []string
	var wakeFactor float64
	tier := physics.TierChoice{CacheTier: physics.SharedTier}
	cmd := &cobra.Command{
		Use:     "meter",
		GroupID: groupSimulate,
		Short:   "Run the simulated facility meter",
		Long: "Run the simulated facility meter, to which `ebbgate sim --meter` pushes power.\n" +
			"GET /power is the meter as Ebbgate sees it; GET /truth is true power, for scoring only.\n\n" +
			`POST /fault breaks it as a scenario's meter event does, as in {"kind":"scale","factor":10}` + "\n" +
			`or {"other_load_kw":300}, and {} heals it. POST /power-off with {"machine":"NAME"} tells it of` + "\n" +
			"a host that died without closing its sockets.\n\n" +
			`POST /switches/NAME with {"on":false} shuts a machine down, and {"on":true} wakes it. "wake_at_s", in` + "\n" +
			"Unix seconds times the clock scale, has it wake by itself. GET reads the switch.\n" +
			"/redfish/v1/Systems/NAME is the same switch, for a power hook. No call needs a credential.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(overheads.Validate(), tier.Check(true), flagWithin("wake-factor", wakeFactor, 0.01, 10)); err != nil {
				return err
			}
			config.Site, config.Rest, config.Tier = overheads.Site(), overheads.Rest().WakingIn(wakeFactor), tier.Tier()
			for _, text := range feeds {
				feed, err := meter.ParseFeed(text)
				if err != nil {
					return err
				}
				config.Feeds = append(config.Feeds, feed)
			}
			return flags.serve(cmd.Context(), func(n *node.Node, log *record.Writer) (func(context.Context), error) {
				config.Clock, config.Seed = n.Clock, flags.seed
				if log != nil {
					config.Record = log.Power
				}
				m := meter.New(config)
				n.Mux.Handle("/", m)
				n.Ready(m.Ready)
				return m.Run, nil
			})
		},
	}
	flags.register(cmd, "127.0.0.1:8090", "true power every 0.1 simulated seconds")
	cmd.Flags().IntVar(&config.Machines, "machines", 1, "give no reading until this many machines have joined")
	cmd.Flags().Float64Var(&overheads.HostFactor, "host-factor", 1, "multiplies the hosts' power")
	cmd.Flags().Float64Var(&overheads.CoolingFactor, "cooling-factor", 1, "multiplies cooling's share of power")
	overheads.StuckShare = cmd.Flags().Float64("stuck-share", overheads.Rest().StuckShare, "the share of machines' wakes that never end")
	cmd.Flags().Float64Var(&wakeFactor, "wake-factor", 1, "multiplies the times in which machines boot and load")
	cmd.Flags().Float64Var(&tier.TierLinkMs, "tier-link-ms", 0, "a large token's time between two machines of a shared cache tier (default 0.01)")
	cmd.Flags().BoolVar(&tier.TierDuplex, "tier-duplex", false, "let a machine send one load of that tier while it receives another")
	cmd.Flags().StringArrayVar(&feeds, "feed", nil, "NAME=MACHINE,MACHINE...: also meter those, without cooling, at /feeds/NAME/power")
	return cmd
}
