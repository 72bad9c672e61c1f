package cli

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/control/api"
)

func newRelease() *cobra.Command {
	var o operator
	return o.command(&cobra.Command{
		Use:   "release [ID]",
		Short: "End the command in force, or cancel a scheduled one",
		Args:  cobra.MaximumNArgs(1),
	}, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if len(args) == 0 {
			status, err := client.Status(cmd.Context())
			switch {
			case err != nil:
				return err
			case status.Command != nil:
				args = []string{status.Command.ID}
			case status.Next != nil:
				return errors.New("no command is in force; to cancel the next one, run: ebbgate release " + status.Next.ID)
			default:
				return errors.New("no command is in force")
			}
		}
		released, err := client.Release(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return o.printRecorded(cmd, released, func(w io.Writer) {
			printFact(w, "Command", "%s", describeCommand(released))
			printFact(w, "Outcome", "%s", released.Outcome)
			// Another command may have been waiting behind this one.
			switch status, err := client.Status(cmd.Context()); {
			case err != nil || status.Command == nil:
			case status.Command.ID == released.ID:
				printFact(w, "Ramp ends", "%s", formatInstant(released.ReleasedAt()))
			case status.Command.Open():
				printFact(w, "Still in force", "%s", describeCommand(*status.Command))
			}
		})
	})
}
