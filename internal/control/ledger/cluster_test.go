package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/control/ledger/ledgertest"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// cluster is real members with real files, on fake time and a fake network.
type cluster struct {
	*ledgertest.Network
	t           *testing.T
	root        string
	names       []string
	unguarded   bool
	boot        func() (string, time.Duration)
	members     sync.Map // name to *Ledger, while it runs
	fullDisks   sync.Map
	hungDisks   sync.Map // name to a channel that is closed when the disk answers
	writeTimes  sync.Map // name to time.Duration
	probePeriod time.Duration
	skews       sync.Map // name to time.Duration
}

// withCluster runs a test on members that have not started yet.
func withCluster(t *testing.T, size int, test func(t *testing.T, c *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &cluster{Network: ledgertest.NewNetwork(ctx), t: t, root: t.TempDir()}
		for i := range size {
			c.names = append(c.names, fmt.Sprintf("c%d", i))
		}
		defer time.Sleep(2 * peerTimeout)
		defer cancel()
		defer c.crash(c.names...)
		test(t, c)
	})
}

func (c *cluster) config(name string) Config {
	skewed := clock.New(1).SkewedBy(func() time.Duration {
		value, _ := c.skews.Load(name)
		skew, _ := value.(time.Duration)
		return skew
	})
	return Config{
		Name: name, Members: c.names, Dir: filepath.Join(c.root, name), Dial: c.Dialer(name),
		Clock: skewed, Boot: c.boot, Log: slog.New(slog.DiscardHandler), unguarded: c.unguarded, ProbePeriod: c.probePeriod,
		DiskFault: func() error {
			if answers, hung := c.hungDisks.Load(name); hung {
				<-answers.(chan struct{})
			}
			for began := time.Now(); c.member(name) != nil; time.Sleep(10 * time.Millisecond) {
				if takes, slow := c.writeTimes.Load(name); !slow || time.Since(began) >= takes.(time.Duration) {
					break
				}
			}
			if _, full := c.fullDisks.Load(name); full {
				return syscall.ENOSPC
			}
			return nil
		},
	}
}

func (c *cluster) start(names ...string) {
	for _, name := range names {
		cfg := c.config(name)
		cfg.Listener = c.Listen(name)
		l, err := Open(cfg)
		require.NoError(c.t, err)
		c.members.Store(name, l)
	}
}

func (c *cluster) member(name string) *Ledger {
	value, _ := c.members.Load(name)
	l, _ := value.(*Ledger)
	return l
}

// crash stops members with no handover.
func (c *cluster) crash(names ...string) {
	for _, name := range names {
		if l := c.member(name); l != nil {
			c.members.Delete(name)
			require.NoError(c.t, l.halt())
		}
	}
}

func (c *cluster) wipe(names ...string) {
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(c.config(name).Dir))
	}
}

// backUp copies a stopped member's disk, and returns a function that puts the copy back.
func (c *cluster) backUp(name string) (restore func()) {
	dir, backup := c.config(name).Dir, c.t.TempDir()
	require.NoError(c.t, os.CopyFS(backup, os.DirFS(dir)))
	return func() {
		c.wipe(name)
		require.NoError(c.t, os.CopyFS(dir, os.DirFS(backup)))
	}
}

func (c *cluster) except(names ...string) []string {
	return slices.DeleteFunc(slices.Clone(c.names), func(name string) bool { return slices.Contains(names, name) })
}

// leaderWithin waits for one of some members to lead, and returns "" if none does.
func (c *cluster) leaderWithin(wait time.Duration, among ...string) string {
	for deadline := time.Now().Add(wait); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		for _, name := range among {
			if l := c.member(name); l != nil && l.Confirm(c.t.Context()) == nil {
				return name
			}
		}
	}
	return ""
}

func (c *cluster) leader(among ...string) string {
	c.t.Helper()
	name := c.leaderWithin(15*time.Second, among...)
	require.NotEmpty(c.t, name, "none of %v leads", among)
	return name
}

// startAll returns once all have joined, with the leader and the others.
func (c *cluster) startAll() (leader string, followers []string) {
	c.start(c.names...)
	time.Sleep(time.Second)
	leader = c.leader(c.names...)
	return leader, c.except(leader)
}

// submission never conflicts with an earlier one.
func submission(id string) command.Entry {
	request := command.Request{ID: id, CutKW: new(100.0), ForS: 7200}
	return command.Entry{By: "test", Submit: &request, Baseline: command.Baseline{KW: 7000, Measured: true}}
}

func (c *cluster) submit(on, id string) command.Command {
	c.t.Helper()
	result, err := c.member(on).Apply(c.t.Context(), submission(id))
	require.NoError(c.t, err)
	return result.Command
}

func (c *cluster) ids(on string) (ids []string) {
	c.member(on).View(func(s *command.State) {
		for _, known := range s.Commands {
			ids = append(ids, known.ID)
		}
	})
	return ids
}

func (c *cluster) lead(name string) Lead {
	lead, leading := c.member(name).Leading()
	require.True(c.t, leading)
	return lead
}
