package cli

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestAJobRecoversOnlyOnceAndFromThePositionThatWasShown(t *testing.T) {
	grouptest.WithCluster(t, 1, func(t *testing.T, c *grouptest.Cluster[*ledger.Ledger]) {
		host, site := c.Host("c0"), filepath.Join(c.Root, "ebbgate.yaml")
		require.NoError(t, os.WriteFile(site, []byte(`format: 1
controllers: [{name: c0, raft: "127.0.0.1:1", feed: "127.0.0.1:2", url: "http://127.0.0.1:3"}]
models: {large: [L], small: [S]}
`), 0o600))
		c.Open = func(name string, listener net.Listener) (*ledger.Ledger, error) {
			return ledger.Open(ledger.Config{
				Name: name, Members: c.Names, Dir: host.Dir, Listener: listener, Dial: host.Dial, Clock: host.Clock, Log: slog.New(slog.DiscardHandler),
			})
		}
		run := func() {
			c.StartAll()
			c.Crash("c0")
		}
		job := func(revision int, flags, want string) {
			t.Helper()
			out, problem, _ := verb(t, fmt.Sprintf("recover --config %s --name c0 --data-dir %s --revision %d%s", site, host.Dir, revision, flags))
			assert.Contains(t, out+problem, want)
		}
		run()
		job(2, " --yes", "not the position that was last shown")
		job(3, "", "Nothing was changed")
		job(4, " --yes", "repeat any later command, release, cordon, uncordon or retirement")
		job(5, " --yes", "not the position that was last shown") // The value is left set.
		job(3, "", "a recovery that has never led")
		run()
		job(4, " --yes", "not the position that was last shown") // a rollback
		job(3, "", "Nothing was changed")
		job(4, " --yes", "made for an earlier recovery") // a rollback through both steps
		job(9, "", "Nothing was changed")
		job(5, " --yes", "made for an earlier recovery")
		job(10, " --yes", "Recovered")
		run()
		job(1, "", "Nothing was changed") // as `helm template` gives them
		job(1, " --yes", "Recovered")
		job(1, " --yes", "not the position that was last shown")

		c.StartAll()
		enteredAt := c.Member("c0").Now()
		_, err := c.Member("c0").Apply(t.Context(), command.Entry{})
		require.NoError(t, err)
		c.Crash("c0")
		time.Sleep(time.Hour)
		job(11, "", "Last entry")
		job(12, " --yes", enteredAt.Format(time.RFC3339)) // Operators must repeat every change since then.
	})
}
