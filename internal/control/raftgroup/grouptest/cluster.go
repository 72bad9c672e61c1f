package grouptest

import (
	"context"
	"fmt"
	"net"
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
)

// Member is a running member of some group. Its zero value stands for one that is down.
type Member interface {
	comparable
	// Confirm returns nil if the member leads.
	Confirm(context.Context) error
	Halt() error
}

// Host is what a member runs on.
type Host struct {
	Name      string
	Members   []string
	Dir       string
	Dial      func(ctx context.Context, name string) (net.Conn, error)
	Clock     clock.Clock
	DiskFault func() error
}

// Cluster is real members with real files, on fake time and a fake network.
type Cluster[M Member] struct {
	*Network
	T     *testing.T
	Root  string
	Names []string
	// Open starts a member.
	Open func(name string, listener net.Listener) (M, error)

	// These are by name. Running has each M while it runs, HungDisks a channel that is closed when the disk answers,
	// and WriteTimes and Skews a time.Duration.
	Running, FullDisks, HungDisks, WriteTimes, Skews sync.Map
}

// WithCluster runs a test on members that have not started yet. The test must set Open.
func WithCluster[M Member](t *testing.T, size int, test func(t *testing.T, c *Cluster[M])) {
	const lastTimeout = 4 * time.Second
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &Cluster[M]{Network: NewNetwork(ctx), T: t, Root: t.TempDir()}
		for i := range size {
			c.Names = append(c.Names, fmt.Sprintf("c%d", i))
		}
		defer time.Sleep(lastTimeout)
		defer cancel()
		defer c.Crash(c.Names...)
		test(t, c)
	})
}

// Host describes the host of a member.
func (c *Cluster[M]) Host(name string) Host {
	skewed := clock.New(1).SkewedBy(func() time.Duration {
		value, _ := c.Skews.Load(name)
		skew, _ := value.(time.Duration)
		return skew
	})
	return Host{
		Name: name, Members: c.Names, Dir: filepath.Join(c.Root, name), Dial: c.Dialer(name), Clock: skewed,
		DiskFault: func() error { return c.diskFault(name) },
	}
}

func (c *Cluster[M]) diskFault(name string) error {
	if answers, hung := c.HungDisks.Load(name); hung {
		<-answers.(chan struct{})
	}
	for began := time.Now(); c.Runs(name); time.Sleep(10 * time.Millisecond) {
		if takes, slow := c.WriteTimes.Load(name); !slow || time.Since(began) >= takes.(time.Duration) {
			break
		}
	}
	if _, full := c.FullDisks.Load(name); full {
		return syscall.ENOSPC
	}
	return nil
}

// Start starts members.
func (c *Cluster[M]) Start(names ...string) {
	for _, name := range names {
		member, err := c.Open(name, c.Listen(name))
		require.NoError(c.T, err)
		c.Running.Store(name, member)
	}
}

// StartAll returns once all have joined, with the leader and the others.
func (c *Cluster[M]) StartAll() (leader string, followers []string) {
	c.Start(c.Names...)
	time.Sleep(time.Second)
	leader = c.Leader(c.Names...)
	return leader, c.Except(leader)
}

// Runs reports whether a member has been started, and has not crashed since.
func (c *Cluster[M]) Runs(name string) bool {
	_, runs := c.Running.Load(name)
	return runs
}

// Member is zero unless the member runs.
func (c *Cluster[M]) Member(name string) M {
	value, _ := c.Running.Load(name)
	member, _ := value.(M)
	return member
}

// Crash stops members with no handover.
func (c *Cluster[M]) Crash(names ...string) {
	for _, name := range names {
		if member, ran := c.Running.LoadAndDelete(name); ran {
			require.NoError(c.T, member.(M).Halt())
		}
	}
}

// Wipe empties stopped members' disks.
func (c *Cluster[M]) Wipe(names ...string) {
	for _, name := range names {
		require.NoError(c.T, os.RemoveAll(c.Host(name).Dir))
	}
}

// BackUp copies a stopped member's disk, and returns a function that puts the copy back.
func (c *Cluster[M]) BackUp(name string) (restore func()) {
	dir, backup := c.Host(name).Dir, c.T.TempDir()
	require.NoError(c.T, os.CopyFS(backup, os.DirFS(dir)))
	return func() {
		c.Wipe(name)
		require.NoError(c.T, os.CopyFS(dir, os.DirFS(backup)))
	}
}

// Except names the other members.
func (c *Cluster[M]) Except(names ...string) []string {
	return slices.DeleteFunc(slices.Clone(c.Names), func(name string) bool { return slices.Contains(names, name) })
}

// LeaderWithin waits for one of some members to lead, and returns "" if none does.
func (c *Cluster[M]) LeaderWithin(wait time.Duration, among ...string) string {
	var down M
	for deadline := time.Now().Add(wait); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		for _, name := range among {
			if member := c.Member(name); member != down && member.Confirm(c.T.Context()) == nil {
				return name
			}
		}
	}
	return ""
}

// Leader fails the test unless one of some members soon leads.
func (c *Cluster[M]) Leader(among ...string) string {
	c.T.Helper()
	name := c.LeaderWithin(15*time.Second, among...)
	require.NotEmpty(c.T, name, "none of %v leads", among)
	return name
}
