package cli

import (
	"cmp"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
)

func newKeys() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "keys",
		GroupID: groupDeploy,
		Short:   "Add, list and remove API keys and operator tokens",
		Long: `Edit a credentials file. Routers and controllers that read it take up a change
within a second. The file holds only hashes, so a secret is shown just once.`,
	}
	path := cmd.PersistentFlags().String("file", "", "the credentials file (default: the config's, or credentials.yaml if there is no config)")
	var configPath string
	node.RegisterConfigPath(cmd.PersistentFlags(), &configPath)
	cmd.PersistentPreRunE = func(*cobra.Command, []string) (err error) {
		if *path == "" {
			*path, err = config.CredentialsOf(configPath)
		}
		if err != nil {
			return fmt.Errorf("cannot tell which credentials file is meant, so give --file: %w", err)
		}
		return nil
	}
	cmd.AddCommand(newKeysAdd(path), newKeysList(path), newKeysRemove(path))
	return cmd
}

func newKeysAdd(path *string) *cobra.Command {
	var key auth.Key
	cmd := &cobra.Command{
		Use:     "add NAME",
		Short:   "Add a key, and print its secret",
		Example: "  ebbgate keys add search-team --max-concurrent 200 --never-downgrade\n  ebbgate keys add night-shift --role command",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			fresh, secret := auth.NewKey(args[0], key.Role)
			key.Name, key.SHA256 = fresh.Name, fresh.SHA256
			add := func(keys []auth.Key) ([]auth.Key, error) { return append(keys, key), nil }
			if err := auth.EditFile(*path, add); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), secret)
			return nil
		},
	}
	cmd.Flags().StringVar((*string)(&key.Role), "role", string(auth.Chat), "chat, gateway, view or command; ebbgate join-token makes a join token")
	cmd.Flags().IntVar(&key.MaxConcurrent, "max-concurrent", 0, "the most requests in progress at once (default: no cap)")
	cmd.Flags().StringVar((*string)(&key.Priority), "priority", "", "high, normal (the default) or low: overload refuses the lowest first")
	cmd.Flags().StringVar((*string)(&key.MayRunIn), "may-run-in", "", "site (the default), area or any: where this key's requests may be served")
	cmd.Flags().Float64Var(&key.MayWaitS, "may-wait-s", 0, "the seconds that this key's requests may wait to start (default: as their class says)")
	cmd.Flags().BoolVar(&key.NeverDowngrade, "never-downgrade", false, "keep this key's flexible requests in their class's first pool")
	cmd.Flags().BoolVar(&key.StreamUnsafe, "stream-unsafe", false,
		"stream tool calls and other output that is held back, which then cannot survive an engine's failure")
	return cmd
}

func newKeysList(path *string) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the keys",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			keys, err := auth.ReadFile(*path)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tROLE\tMAX CONCURRENT\tNEVER DOWNGRADE\tSTREAM UNSAFE\tPRIORITY\tMAY RUN IN\tMAY WAIT S")
			for _, key := range keys {
				limit := "none"
				if key.MaxConcurrent > 0 {
					limit = fmt.Sprint(key.MaxConcurrent)
				}
				priority := cmp.Or(key.Priority, auth.Normal)
				fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%t\t%s\t%s\t%g\n", key.Name, key.Role, limit, key.NeverDowngrade, key.StreamUnsafe, priority,
					cmp.Or(string(key.MayRunIn), "site"), key.MayWaitS)
			}
			return table.Flush()
		},
	}
}

func newKeysRemove(path *string) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a key; its answers in progress finish",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return auth.EditFile(*path, func(keys []auth.Key) ([]auth.Key, error) {
				index := slices.IndexFunc(keys, func(key auth.Key) bool { return key.Name == args[0] })
				if index < 0 {
					return nil, fmt.Errorf("%s has no key named %q", *path, args[0])
				}
				return slices.Delete(keys, index, index+1), nil
			})
		},
	}
}
