package cli

import (
	"context"
	"errors"
	"fmt"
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
)

func newRecover() *cobra.Command {
	var configPath string
	var confirmed bool
	member := ledger.Config{Clock: clock.New(1), Log: slog.New(slog.DiscardHandler)}
	cmd := &cobra.Command{
		Use:     "recover --name NAME --data-dir DIR",
		GroupID: groupDeploy,
		Short:   "Rebuild the controllers from one survivor, after most have lost their data",
		Long: `Make one stopped controller's data the truth for the controllers in the site config.

Without --yes it only shows what the data holds. Stop every controller, run it on each survivor,
and then run it with --yes on the one with the highest position. Commands that this one never
received are lost. The others must start with empty data directories.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			site, err := config.Load(configPath)
			if err != nil {
				return err
			}
			for _, controller := range site.Controllers {
				member.Members = append(member.Members, controller.Name)
			}
			open, next := ledger.Inspect, "Nothing was changed. To recover from this data, add --yes."
			if confirmed {
				if err := checkStopped(cmd.Context(), site.Controllers, member.Name); err != nil {
					return err
				}
				open = ledger.Recover
				next = "Recovered. Start this controller, and the others with empty data directories."
			}
			found, err := open(member)
			if err != nil {
				return err
			}
			w := cmd.OutOrStdout()
			printFact(w, "Position", "generation %d, term %d, index %d", found.Generation, found.Term, found.Index)
			printFact(w, "Controllers", "%s", strings.Join(found.Members, ", "))
			printFact(w, "Holds", "commands: %d, cordons: %d, epoch: %d", len(found.State.AllCommands()), len(found.State.Cordons), found.State.Epoch)
			for _, c := range found.State.AllCommands() {
				if c.Open() {
					printFact(w, string(c.Outcome), "%s", describeCommand(c))
				}
			}
			_, err = fmt.Fprintln(w, next)
			return err
		},
	}
	node.RegisterConfigPath(cmd.Flags(), &configPath)
	cmd.Flags().StringVar(&member.Name, "name", "", "this controller's name")
	cmd.Flags().StringVar(&member.Dir, "data-dir", "", "this controller's data directory")
	cmd.Flags().BoolVar(&confirmed, "yes", false, "recover, and accept the loss of any command that this data lacks")
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	cobra.CheckErr(cmd.MarkFlagRequired("data-dir"))
	return cmd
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
