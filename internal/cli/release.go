package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newRelease() *cobra.Command {
	var o operator
	var schedule bool
	cmd := o.command(&cobra.Command{
		Use:    "release [ID]",
		Short:  "End the command in force, or cancel a scheduled one",
		Long:   "End a command, or cancel a scheduled one. With no ID, exactly one command must have reached its start.",
		Args:   cobra.MaximumNArgs(1),
		PreRun: o.namesItsSubject,
	}, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if schedule {
			return releaseSchedule(cmd, &o, client, args)
		}
		if len(args) == 0 {
			id, err := onlyInForce(cmd.Context(), client)
			if err != nil {
				return err
			}
			args = []string{id}
		}
		released, err := client.Release(cmd.Context(), args[0])
		err = api.Doubt(err)
		adviseIfUnknown(err, "run: ebbgate release "+args[0])
		if err != nil {
			return err
		}
		if released.Divided() {
			return errors.Join(printParts(io.Discard, released), o.printRecorded(cmd, released, func(w io.Writer) {
				printFact(w, "Command", "%s", describeCommand(released))
				printFact(w, "Outcome", "%s", released.Outcome)
				_ = printParts(w, released)
				printStaying(cmd.Context(), client, w, released)
			}))
		}
		return o.printRecorded(cmd, released, func(w io.Writer) {
			printFact(w, "Command", "%s", describeCommand(released))
			printFact(w, "Outcome", "%s", released.Outcome)
			if released.IsPart() && !released.Origin.Withdrawn {
				printFact(w, "Area", "the other sites keep their parts, and may take up this one's. To end the whole call, run: ebbgate release %s",
					released.Origin.ID)
			}
			if status, err := client.Status(cmd.Context()); err == nil && status.Command != nil && status.Command.ID == released.ID {
				printFact(w, "Ramp ends", "%s", formatInstant(released.ReleasedAt()))
			}
			printStaying(cmd.Context(), client, w, released)
		})
	})
	cmd.Flags().BoolVar(&schedule, "schedule", false, "ID is a schedule's: end its ceiling in force, and cancel its later ones")
	return cmd
}

// printStaying names the commands that go on holding down the machines of one that was released. A failure to read them is
// ignored, since the release is recorded either way.
func printStaying(ctx context.Context, client *api.Client, w io.Writer, released command.Command) {
	others, _ := client.Commands(ctx)
	for _, other := range others {
		if staysBeside(other, released) {
			printFact(w, "Still in force", "%s", describeCommand(other))
		}
	}
}

// onlyInForce names the command that an operator must mean. One that sheds ahead of its start is still a scheduled one.
func onlyInForce(ctx context.Context, client *api.Client) (id string, err error) {
	commands, err := client.Commands(ctx)
	if err != nil {
		return "", err
	}
	var inForce []string
	var next *command.Command
	for _, c := range withoutOwnParts(commands) {
		switch {
		case c.Outcome == command.Active && !c.Ahead:
			inForce = append(inForce, c.ID)
		case c.Open() && (next == nil || c.Start.Before(next.Start)):
			next = &c
		}
	}
	switch {
	case len(inForce) == 1:
		return inForce[0], nil
	case len(inForce) > 1:
		return "", fmt.Errorf("%d commands are in force, so name the one to release: %s", len(inForce), strings.Join(inForce, ", "))
	case next != nil:
		return "", errors.New("no command is in force; to cancel the next one, run: ebbgate release " + next.ID)
	}
	return "", errors.New("no command is in force")
}
