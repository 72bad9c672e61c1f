package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

func newCerts() *cobra.Command {
	const day, maxDays = 24 * time.Hour, 3650
	var configPath string
	var days int
	cmd := &cobra.Command{
		Use:     "certs controller|relay|router|gate NAME...",
		GroupID: groupDeploy,
		Short:   "Issue or renew nodes' certificates",
		Long: `Issue a key and a certificate for each named node, as NAME.pem in the config's
certificates directory, which must hold the site's ca.key. Copy that file and ca.crt,
but never ca.key, to the node's host. A node reads them when it starts.`,
		Example:   "  ebbgate certs gate gpu-{001..250}",
		Args:      cobra.MinimumNArgs(2),
		ValidArgs: []string{string(pki.Controller), string(pki.Relay), string(pki.Router), string(pki.Gate)},
		RunE: func(cmd *cobra.Command, args []string) error {
			role, err := pki.ParseRole(args[0])
			if err != nil {
				return err
			}
			if err := flagWithin("days", days, 1, maxDays); err != nil {
				return err
			}
			site, err := config.Load(configPath)
			if err != nil {
				return err
			}
			authority, err := pki.OpenAuthority(site.Certificates)
			if err != nil {
				return err
			}
			for _, name := range args[1:] {
				if err := authority.CheckFree(pki.Peer{Role: role, Name: name}); err != nil {
					return err
				}
			}
			for _, name := range args[1:] {
				path, err := authority.Issue(pki.Peer{Role: role, Name: name}, time.Duration(days)*day)
				if err != nil {
					return err
				}
				fmt.Fprintln(cmd.OutOrStdout(), path)
			}
			return nil
		},
	}
	node.RegisterConfigPath(cmd.Flags(), &configPath)
	cmd.Flags().IntVar(&days, "days", int(pki.DefaultLifetime/day), "how long the certificates last")
	return cmd
}
