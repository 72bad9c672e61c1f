package ledger

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

type cluster struct {
	*grouptest.Cluster[*Ledger]
	unguarded bool
	boot      func() (string, time.Duration)
}

const storeFile, asidePrefix = "ledger.db", "damaged-"

func withCluster(t *testing.T, size int, test func(t *testing.T, c *cluster)) {
	grouptest.WithCluster(t, size, func(t *testing.T, hosts *grouptest.Cluster[*Ledger]) {
		c := &cluster{Cluster: hosts}
		c.Open = func(name string, listener net.Listener) (*Ledger, error) {
			cfg := c.config(name)
			cfg.Listener = listener
			return Open(cfg)
		}
		test(t, c)
	})
}

func (c *cluster) config(name string) Config {
	host := c.Host(name)
	return Config{
		Name: name, Members: host.Members, Dir: host.Dir, Dial: host.Dial, Clock: host.Clock, DiskFault: host.DiskFault,
		Log: slog.New(slog.DiscardHandler), Unguarded: c.unguarded, Boot: c.boot,
	}
}

// submission never conflicts with an earlier one.
func submission(id string) command.Entry {
	request := command.Request{ID: id, CutKW: new(100.0), ForS: 7200}
	return command.Entry{By: "test", Submit: &request, Baseline: command.Baseline{KW: 7000, Measured: true}}
}

func (c *cluster) submit(on, id string) command.Command {
	c.T.Helper()
	result, err := c.Member(on).Apply(c.T.Context(), submission(id))
	require.NoError(c.T, err)
	return result.Command
}

func (c *cluster) ids(on string) (ids []string) {
	c.Member(on).View(func(s *command.State) {
		for _, known := range s.Commands {
			ids = append(ids, known.ID)
		}
	})
	return ids
}

func (c *cluster) lead(name string) Lead {
	lead, leading := c.Member(name).Leading()
	require.True(c.T, leading)
	return lead
}
