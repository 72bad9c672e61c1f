package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/controller"
)

func newController() *cobra.Command {
	var flags node.Flags
	var dataDir, feedListen, raftListen, peerListen string
	cmd := &cobra.Command{
		Use:     "controller",
		GroupID: groupDeploy,
		Short:   "Run a controller, which records commands and plans which instances take work",
		Long: `Run one of the controllers that the config lists. Together they keep commands on
disk, and their leader sends a plan to every router and gate five times a second.
Any of them serves the control API and the dashboard.

One that the config lists under relays only passes plans and reports on, and needs
a relay's certificate.`,
		Example: "  ebbgate controller --config /etc/ebbgate/ebbgate.yaml --name controller-0 --data-dir /var/lib/ebbgate",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			n, err := node.New(flags, pki.Controller)
			if err != nil {
				return err
			}
			if err := n.CheckClientAddress(); err != nil {
				return err
			}
			feedAddress, raftAddress, err := controller.Addresses(n.Config, n.Name)
			if err != nil {
				return err
			}
			if raftAddress != "" {
				go node.AllowGarbage(cmd.Context())
			}
			ctx := cmd.Context()
			var listeners controller.Listeners
			defer func() { listeners.Close() }()
			listeners.HTTP, err = node.Listen(ctx, "--listen", flags.Listen)
			if err != nil {
				return err
			}
			listeners.Feed, err = node.Listen(ctx, "--feed-listen", cmp.Or(feedListen, feedAddress))
			if err != nil {
				return err
			}
			if raftAddress != "" {
				listeners.Raft, err = node.Listen(ctx, "--raft-listen", cmp.Or(raftListen, raftAddress))
				if err != nil {
					return err
				}
			}
			if own, _ := n.Config.Controller(n.Name); own.Peer != "" { // a relay has none
				listeners.Peer, err = node.Listen(ctx, "--peer-listen", cmp.Or(peerListen, own.Peer))
				if err != nil {
					return err
				}
			}
			return n.WhileCertified(ctx, func(ctx context.Context) error { return controller.Run(ctx, n, dataDir, listeners) })
		},
	}
	flags.Register(cmd.Flags(), "127.0.0.1:7400")
	flags.RegisterPlainHTTP(cmd.Flags())
	cmd.Flags().StringVar(&dataDir, "data-dir", "", "directory for the commands and their records (a relay needs none)")
	cmd.Flags().StringVar(&feedListen, "feed-listen", "", "host:port for routers and gates (default: its feed address in the config)")
	cmd.Flags().StringVar(&raftListen, "raft-listen", "", "host:port for other controllers (default: its raft address in the config)")
	cmd.Flags().StringVar(&peerListen, "peer-listen", "", "host:port for other sites (default: its peer address in the config, if any)")
	return cmd
}
