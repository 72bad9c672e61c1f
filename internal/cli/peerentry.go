package cli

import (
	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

func newPeerEntry() *cobra.Command {
	var configPath string
	cmd := &cobra.Command{
		Use:     "peer-entry",
		GroupID: groupDeploy,
		Short:   "Print what another site needs in order to trust this one",
		Long: `Print this site's name, area, pin and controllers, as an entry for the list of peers
in another site's config. It holds no secret. Two sites share work once each lists the other.`,
		Example: "  ebbgate peer-entry --config south-1/ebbgate.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			site, err := config.Load(configPath)
			if err != nil {
				return err
			}
			pin, err := pki.ReadPin(site.Certificates)
			if err != nil {
				return err
			}
			entry, err := site.AsPeer(pin)
			if err != nil {
				return err
			}
			encoder := yaml.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent(2)
			if err := encoder.Encode([]config.Peer{entry}); err != nil {
				return err
			}
			return encoder.Close()
		},
	}
	node.RegisterConfigPath(cmd.Flags(), &configPath)
	return cmd
}
