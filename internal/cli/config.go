package cli

import (
	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/tools/setup"
)

func newConfig() *cobra.Command {
	var path string
	check := &cobra.Command{
		Use:   "check [FILE]",
		Short: "Check the site config and the files that it names",
		Long: `Check the site config, its profiles, the credentials file, the public certificate and
every node certificate on this host. Nothing is started and no other host is asked.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				path = args[0]
			}
			return setup.Check(cmd.OutOrStdout(), path)
		},
	}
	node.RegisterConfigPath(check.Flags(), &path)
	cmd := &cobra.Command{Use: "config", GroupID: groupDeploy, Short: "Check the site config"}
	cmd.AddCommand(check)
	return cmd
}
