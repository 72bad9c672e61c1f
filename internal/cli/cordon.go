package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newCordon() *cobra.Command {
	var o operator
	var note string
	var absent bool
	cmd := o.command(&cobra.Command{
		Use:   "cordon [MACHINE | LABEL=VALUE]",
		Short: "Keep new requests off a machine or a rack, or list the cordons",
		Long: "Keep new requests off a machine, or off every machine with a label. " +
			"Running answers finish.\nWith no argument, list the cordons.",
		Example: "  ebbgate cordon machine-12 --note 'fan swap'\n  ebbgate cordon rack=r7",
		Args:    cobra.MaximumNArgs(1),
		PreRun:  o.namesItsSubject,
	}, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if len(args) == 0 {
			cordons, err := client.Cordons(cmd.Context())
			if err != nil {
				return err
			}
			return o.print(cmd, cordons, describeCordons(cordons))
		}
		cordons, err := client.Cordon(cmd.Context(), command.Cordon{Selector: command.Selector(args[0]), Note: note}, absent)
		return o.printCordons(cmd, cordons, err)
	})
	cmd.Flags().StringVar(&note, "note", "", "why, for whoever finds the cordon")
	cmd.Flags().BoolVar(&absent, "absent", false, "allow a name or label that no machine has yet")
	return cmd
}

func newUncordon() *cobra.Command {
	var o operator
	return o.command(&cobra.Command{
		Use:    "uncordon MACHINE | LABEL=VALUE",
		Short:  "Remove a cordon",
		Args:   cobra.ExactArgs(1),
		PreRun: o.namesItsSubject,
	}, func(cmd *cobra.Command, client *api.Client, args []string) error {
		cordons, err := client.Uncordon(cmd.Context(), command.Selector(args[0]))
		return o.printCordons(cmd, cordons, err)
	})
}

func (o *operator) printCordons(cmd *cobra.Command, cordons api.Cordons, err error) error {
	if err != nil {
		return api.Doubt(err)
	}
	return o.printRecorded(cmd, cordons, describeCordons(cordons))
}

func describeCordons(cordons api.Cordons) func(io.Writer) {
	return func(w io.Writer) {
		if len(cordons.Cordons) == 0 {
			printFact(w, "Cordons", "none")
		}
		for _, c := range cordons.Cordons {
			printFact(w, "Cordon", "%s, by %s at %s  %s", c.Selector, c.By, formatInstant(c.At), c.Note)
		}
		printNames(w, "Machines", "", cordons.Machines)
	}
}
