package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/units"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/tools/setup"
)

func newInit() *cobra.Command {
	var site setup.Site
	var names initNames
	var commitment string
	cmd := &cobra.Command{
		Use:     "init --dir DIR --controllers HOST,HOST,HOST --large-model NAME --small-model NAME",
		GroupID: groupDeploy,
		Short:   "Write a new site's config, certificate authority and operator token",
		Long: `Write what an empty site needs into DIR: a commented ebbgate.yaml, a certificate
authority with a certificate for each controller, and a credentials file with one
operator token, which is printed once. It never replaces an existing site.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cmd.Flags().Changed("commitment") {
				site.CommitmentKW = new(0.0)
				*site.CommitmentKW, err = units.PowerKW(commitment)
				if err != nil {
					return fmt.Errorf("--commitment: %w", err)
				}
			}
			if err := names.describe(&site); err != nil {
				return err
			}
			token, err := site.Create()
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(),
				"Wrote %s. Describe your machines there, then run `ebbgate config check`.\nThe operator token, shown only now:\n",
				filepath.Join(site.Dir, config.FileName))
			fmt.Fprintln(cmd.OutOrStdout(), token)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&site.Dir, "dir", ".", "directory to write")
	flags.StringSliceVar(&site.ControllerHosts, "controllers", nil,
		"host names or IPv4 addresses of the controllers, which become their names")
	flags.StringSliceVar(&names.large, "large-model", nil, "the large model, as engines name it in /v1/models")
	flags.StringSliceVar(&names.small, "small-model", nil, "the small model, as engines name it in /v1/models")
	flags.StringArrayVar(&names.models, "model", nil, "POOL=MODEL: any other pool and its model; may be repeated")
	flags.StringArrayVar(&names.classes, "class", nil, "CLASS=POOL,POOL: a class and its pools, in order of preference; may be repeated")
	flags.StringArrayVar(&names.aliases, "alias", nil, "CLASS=NAME,NAME: more names that clients may call a class")
	flags.StringArrayVar(&names.adapters, "adapter", nil, "CLASS=NAME,NAME: LoRA adapters that a class's engines have loaded")
	flags.StringVar(&site.Location.Site, "name", "", "the site's name in a fleet, such as south-1")
	flags.StringVar(&site.Location.Area, "area", "", "its grid area, such as south")
	cmd.MarkFlagsRequiredTogether("name", "area")
	flags.BoolVar(&site.Enrol, "enrol", false, "also write a join token for gates to join.env, and one for routers to router-join.env")
	flags.StringVar(&site.MeterURL, "meter", "", "URL at which the facility meter gives JSON")
	flags.StringVar(&commitment, "commitment", "",
		"the firm cut to keep on offer, such as 1.2MW (default: all it can be if ready, and none if save)")
	flags.StringVar((*string)(&site.BetweenCuts), "between-cuts", string(fleet.Ready),
		"ready keeps power on so that cuts are fast and deep; save packs work, for about 23% less power and slower tokens")
	cobra.CheckErr(cmd.MarkFlagRequired("controllers"))
	cmd.MarkFlagsOneRequired("large-model", "small-model", "model")
	return cmd
}

// initNames are init's flags for pools and classes.
type initNames struct{ large, small, models, classes, aliases, adapters []string }

func (n *initNames) describe(site *setup.Site) error {
	site.Models, site.Classes = config.Models{}, config.Classes{}
	addModel := func(pool, model string) { site.Models[fleet.Pool(pool)] = append(site.Models[fleet.Pool(pool)], model) }
	for _, model := range n.large {
		addModel(string(fleet.Large), model)
	}
	for _, model := range n.small {
		addModel(string(fleet.Small), model)
	}
	toClass := func(add func(*config.Class, string)) func(key, name string) {
		return func(key, name string) {
			class := site.Classes[key]
			add(&class, name)
			site.Classes[key] = class
		}
	}
	return cmp.Or(
		eachName("model", n.models, addModel),
		eachName("class", n.classes, toClass(func(c *config.Class, name string) { c.Pools = append(c.Pools, fleet.Pool(name)) })),
		eachName("alias", n.aliases, toClass(func(c *config.Class, name string) { c.Aliases = append(c.Aliases, name) })),
		eachName("adapter", n.adapters, toClass(func(c *config.Class, name string) { c.Adapters = append(c.Adapters, name) })),
	)
}

// eachName reads a flag's values, each of the form KEY=NAME,NAME.
func eachName(flag string, values []string, add func(key, name string)) error {
	for _, value := range values {
		key, names, found := strings.Cut(value, "=")
		if !found {
			return fmt.Errorf("--%s %q needs an =, as in --model coder=qwen-coder or --class any=large,coder", flag, value)
		}
		for name := range strings.SplitSeq(names, ",") {
			add(strings.TrimSpace(key), strings.TrimSpace(name))
		}
	}
	return nil
}
