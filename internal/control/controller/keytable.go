package controller

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newKeyTable(n *node.Node, dataDir string, commands *ledger.Ledger) *keygroup.Server {
	table := keygroup.NewServer(keygroup.Options{
		Config: raftgroup.Config{
			Name: n.Name, Members: voters(n.Config), Dir: filepath.Join(dataDir, "keytable"), Clock: n.Clock, Log: n.Log, ProbePeriod: diskProbePeriod,
		},
		Ledger: commands, StampPath: filepath.Join(dataDir, "keytable.stamp"), MemoryBytes: budget.MemoryBytes() / 2,
		Held: func(newSite bool) (held bool) {
			// A new site's roster may have yet to reach this controller's copy of the ledger.
			commands.View(func(s *command.State) { held = !s.Membership.KeysAllowed() && (s.Membership != nil || !newSite) })
			return held
		},
		NewSite: func() bool {
			return siteIsNew(n.Identity.SiteAge(), filepath.Join(n.Config.Certificates, n.Name+".founded"))
		},
	})
	n.Metrics.MustRegister(table)
	return table
}

// siteIsNew is asked by a controller that has just begun an empty ledger. Empty disks alone do not show a new site, since all
// may have been lost a moment ago. So the site's authority must be young, and the controller must not have begun a ledger
// before. It notes that beside its certificate, and cannot know it if it may not write there.
func siteIsNew(age time.Duration, notePath string) bool {
	const young = 24 * time.Hour
	_, err := os.Stat(notePath)
	return age <= young && errors.Is(err, fs.ErrNotExist) && renameio.WriteFile(notePath, nil, 0o600) == nil
}

// runKeyTable returns a function that hands over the table's lead, and waits for it to stop.
func runKeyTable(ctx context.Context, table *keygroup.Server) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		table.Run(ctx)
	}()
	return func() {
		cancel()
		<-stopped
	}
}
