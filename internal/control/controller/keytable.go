package controller

import (
	"context"
	"os"
	"path/filepath"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newKeyTable(n *node.Node, dataDir string, commands *ledger.Ledger) *keygroup.Server {
	table := keygroup.NewServer(keygroup.Options{
		Config: raftgroup.Config{
			Name: n.Name, Members: voters(n.Config), Dir: filepath.Join(dataDir, "keytable"), Clock: n.Clock, Log: n.Log, ProbePeriod: diskProbePeriod,
			MemoryDir: "/dev/shm/ebbgate-" + strconv.Itoa(os.Geteuid()),
		},
		Ledger: commands, MemoryBytes: budget.MemoryBytes() / 2,
		Restored: func() (restored bool) {
			commands.View(func(s *command.State) { restored = s.Restored != "" })
			return restored
		},
		// Empty disks alone do not show a new site, since all may have been lost a moment ago.
		NewSite: func() bool { return pki.ClaimFirstUse(n.Config.Certificates) },
	})
	n.Metrics.MustRegister(table)
	return table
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
