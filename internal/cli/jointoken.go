package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/tools/setup"
)

const tokenVariable, pinVariable = setup.TokenVariable, setup.PinVariable

func newJoinToken() *cobra.Command {
	var configPath, role string
	var pinOnly bool
	cmd := &cobra.Command{
		Use:     "join-token NAME",
		GroupID: groupDeploy,
		Short:   "Make a token with which gates or routers get their own certificates",
		Long: `Add a join token to the config's credentials file, and print it with the pin of the
site's authority, as an environment file. A token enrols only nodes of its role.
It works once the controllers have the new credentials file.
To revoke it, run ` + "`ebbgate keys remove NAME`.",
		Example: "  ebbgate join-token gpu-pods > join.env\n  ebbgate join-token --role router router-pods > router-join.env",
		Args: func(cmd *cobra.Command, args []string) error {
			if pinOnly {
				return cobra.ExactArgs(0)(cmd, args)
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			site, err := config.Load(configPath)
			if err != nil {
				return err
			}
			pin, err := pki.ReadPin(site.Certificates)
			if err != nil {
				return err
			}
			if pinOnly {
				fmt.Fprintf(cmd.OutOrStdout(), "%s=%s\n", pinVariable, pin)
				return nil
			}
			tokenRole, enrols := enrol.TokenRoles[pki.Role(role)]
			if !enrols {
				return fmt.Errorf("--role is %q: use gate or router", role)
			}
			key, token := auth.NewKey(args[0], tokenRole)
			if err := auth.EditFile(site.Credentials, func(keys []auth.Key) ([]auth.Key, error) { return append(keys, key), nil }); err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), setup.JoinEnvironment(token, pin))
			return nil
		},
	}
	node.RegisterConfigPath(cmd.Flags(), &configPath)
	cmd.Flags().StringVar(&role, "role", string(pki.Gate), "what the token enrols: gate or router")
	cmd.Flags().BoolVar(&pinOnly, "pin-only", false, "print only the pin's line, and make no token; give no NAME")
	return cmd
}
