package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newRecover() *cobra.Command {
	var configPath string
	var confirmed bool
	var revision uint
	member := ledger.Config{Clock: clock.New(1), Log: slog.New(slog.DiscardHandler)}
	cmd := &cobra.Command{
		Use:     "recover --name NAME --data-dir DIR",
		GroupID: groupDeploy,
		Short:   "Rebuild the controllers from one survivor, after most have lost their data",
		Long: `Make one stopped controller's data the truth for the controllers in the site config.

Without --yes it only shows what the data holds. Stop every controller, run it on each survivor,
and then run it with --yes on the one with the highest position. Commands, releases, cordons and
retirements that this one never received are lost. The others must start with empty data directories.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			site, err := config.Load(configPath)
			if err != nil {
				return err
			}
			for _, controller := range site.Controllers {
				member.Members = append(member.Members, controller.Name)
			}
			if !confirmed {
				return showLedger(cmd.OutOrStdout(), member, revision)
			}
			if err := checkStopped(cmd.Context(), site.Controllers, member.Name); err != nil {
				return err
			}
			return recoverLedger(cmd.OutOrStdout(), member, revision)
		},
	}
	node.RegisterConfigPath(cmd.Flags(), &configPath)
	cmd.Flags().StringVar(&member.Name, "name", "", "this controller's name")
	cmd.Flags().StringVar(&member.Dir, "data-dir", "", "this controller's data directory")
	cmd.Flags().BoolVar(&confirmed, "yes", false, "recover, and accept the loss of any change that this data lacks")
	cmd.Flags().UintVar(&revision, "revision", 0,
		"the Helm revision of the Job that runs this: --yes then recovers only once, from the position that a Job last showed")
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	cobra.CheckErr(cmd.MarkFlagRequired("data-dir"))
	return cmd
}

func showLedger(w io.Writer, member ledger.Config, revision uint) error {
	found, err := ledger.Inspect(member)
	if err != nil {
		return err
	}
	shown := found
	shown.Position = *cmp.Or(found.RecoveredFrom, &found.Position) // A recovery adds no change, and must not outrank data that has more.
	printLedger(w, shown)
	if found.RecoveredFrom != nil {
		printFact(w, "Caution", "this is a recovery that has never led, so that is its position from before it")
	}
	if revision > 0 {
		note := readRecoveryNote(member.Dir)
		note.Position, note.ShownBy = fmt.Sprint(found.Position), revision
		if err := note.save(member.Dir); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintln(w, "Nothing was changed. To recover from this data, add --yes.")
	return err
}

func recoverLedger(w io.Writer, member ledger.Config, revision uint) error {
	note := readRecoveryNote(member.Dir)
	if revision > 0 {
		found, err := ledger.Inspect(member)
		if err != nil {
			return err
		}
		if err := note.check(fmt.Sprint(found.Position), revision); err != nil {
			return err
		}
	}
	found, err := ledger.Recover(member)
	if err != nil {
		return err
	}
	printLedger(w, found)
	_, err = fmt.Fprintln(w, "Recovered. Start this controller, and the others with empty data directories.\n"+
		"Every change that this data lacks is undone: repeat any later command, release, cordon, uncordon or retirement.")
	if revision > 0 {
		note.RecoveredBy = append(note.RecoveredBy, revision)
		err = errors.Join(err, note.save(member.Dir))
	}
	return err
}

func printLedger(w io.Writer, found ledger.Contents) {
	printFact(w, "Position", "%s", found.Position)
	printFact(w, "Controllers", "%s", strings.Join(found.Members, ", "))
	if !found.RecordedAt.IsZero() {
		printFact(w, "Last entry", "%s", found.RecordedAt.Format(time.RFC3339))
	}
	commands := command.Merged(found.State.AreaCommands, found.State.AllCommands())
	printFact(w, "Holds", "commands: %d, cordons: %d, epoch: %d", len(commands), len(found.State.Cordons), found.State.Epoch)
	for _, c := range commands {
		if c.Open() {
			printFact(w, string(c.Outcome), "%s", describeCommand(c))
		}
	}
}

// checkStopped refuses a recovery beside other controllers, which could go on acknowledging changes that it lacks.
// The lock on its data shows whether this one is stopped.
func checkStopped(ctx context.Context, controllers []config.Controller, own string) error {
	running := make([]error, len(controllers))
	var asking sync.WaitGroup
	for i, other := range controllers {
		asking.Go(func() {
			if other.Name != own && holdsConnection(ctx, other.Raft) {
				running[i] = fmt.Errorf("%s is still running at %s, so nothing was changed: stop every controller first", other.Name, other.Raft)
			}
		})
	}
	asking.Wait()
	return errors.Join(running...)
}

// holdsConnection is true of a controller, even a paused one. A proxy with nothing behind it hangs up.
func holdsConnection(ctx context.Context, address string) bool {
	const dialPatience, hangUpPatience = 2 * time.Second, 500 * time.Millisecond
	conn, err := (&net.Dialer{Timeout: dialPatience}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(hangUpPatience)) // It fails only on a closed connection, as the read then does.
	_, err = conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}
