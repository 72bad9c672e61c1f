package keygroup

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

var discard = slog.New(slog.DiscardHandler)

// controller is a real ledger and a real table, as a controller runs them.
type controller struct {
	*Server
	ledger  *ledger.Ledger
	disk    *disk
	stop    context.CancelFunc
	running sync.WaitGroup
}

func (c *controller) Confirm(context.Context) error {
	if c.leader.Load() == nil {
		return raftgroup.ErrNotLeader
	}
	return nil
}

// Halt stops the ledger first, which closes the table's port, so that there is no handover.
func (c *controller) Halt() error {
	err := c.ledger.Halt()
	c.stop()
	c.running.Wait()
	return err
}

// disk knows what a loss of power would leave of the table's files: those of the last sync before it.
type disk struct {
	dir string
	// forgetful makes every sync of a log's file do nothing, to show that the tests would notice.
	forgetful bool
	// failing, once set, makes the next sync the moment at which the power is lost.
	failing atomic.Bool
	// slow makes each sync take 100 ms.
	slow atomic.Bool

	mu      sync.Mutex
	durable map[string][]byte
}

var errNoPower = errors.New("the power is off")

func (d *disk) sync(file *os.File) error {
	if d.failing.Load() {
		return errNoPower
	}
	if d.slow.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	if d.forgetful && filepath.Ext(file.Name()) == ".db" {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.durable = map[string][]byte{}
	return filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(path); err == nil && !entry.IsDir() {
			d.durable[path] = data
		}
		return nil
	})
}

func (d *disk) loseUnsynced(t *testing.T) {
	if d.durable == nil {
		return
	}
	require.NoError(t, os.RemoveAll(d.dir))
	for path, data := range d.durable {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

type cluster struct {
	*grouptest.Cluster[*controller]
	oldSite, unguarded, forgetful bool
	// moved has the tables that start use other directories.
	moved       bool
	memoryBytes int
	restored    atomic.Bool
}

func withCluster(t *testing.T, size int, test func(t *testing.T, c *cluster)) {
	grouptest.WithCluster(t, size, func(t *testing.T, hosts *grouptest.Cluster[*controller]) {
		c := &cluster{Cluster: hosts, memoryBytes: 1 << 30}
		c.Open = c.open
		test(t, c)
	})
}

func (c *cluster) config(name string) raftgroup.Config {
	host := c.Host(name)
	return raftgroup.Config{
		Name: name, Members: host.Members, Dir: host.Dir, Dial: host.Dial, Clock: host.Clock, Log: discard, Sync: func(*os.File) error { return nil },
	}
}

func (c *cluster) tableDir(name string) string { return filepath.Join(c.Host(name).Dir, "keytable") }

func (c *cluster) memoryDir(name string) string { return filepath.Join(c.Root, "memory-of-"+name) }

// reboot empties the memory of stopped members' hosts.
func (c *cluster) reboot(names ...string) {
	for _, name := range names {
		require.NoError(c.T, os.RemoveAll(c.memoryDir(name)))
	}
}

func (c *cluster) open(name string, listener net.Listener) (*controller, error) {
	cfg := c.config(name)
	cfg.Listener = listener
	commands, err := ledger.Open(cfg)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(c.T.Context())
	node := &controller{ledger: commands, disk: &disk{dir: c.tableDir(name), forgetful: c.forgetful}, stop: stop}
	cfg.Dir, cfg.DiskFault, cfg.Sync, cfg.Unguarded = node.disk.dir, c.Host(name).DiskFault, node.disk.sync, c.unguarded
	cfg.MemoryDir = c.memoryDir(name)
	if c.moved {
		cfg.Dir += "-moved"
	}
	isNew := !c.oldSite
	node.Server = NewServer(Options{
		Config: cfg, Ledger: commands, MemoryBytes: c.memoryBytes,
		NewSite: func() bool { return isNew }, Restored: c.restored.Load,
	})
	node.running.Go(func() { node.Run(ctx) })
	clients := c.Listen(feedOf(name))
	context.AfterFunc(ctx, func() { _ = clients.Close() })
	node.running.Go(func() {
		for conn, err := clients.Accept(); err == nil; conn, err = clients.Accept() {
			node.running.Go(func() { node.Serve(ctx, conn) })
		}
	})
	return node, nil
}

func feedOf(name string) string { return name + ":feed" }

// losePower stops members in the middle of whatever they are writing, and drops all that they had not synced.
func (c *cluster) losePower(names ...string) {
	var disks []*disk
	for _, name := range names {
		if c.Runs(name) {
			disks = append(disks, c.Member(name).disk)
			c.Member(name).disk.failing.Store(true)
		}
	}
	time.Sleep(20 * time.Millisecond)
	c.Crash(names...)
	for _, d := range disks {
		d.loseUnsynced(c.T)
	}
}

func (c *cluster) idleClient(name string) *Client {
	options := ClientOptions{Dial: c.Dialer(name), Clock: clock.New(1), Log: discard}
	for _, controller := range c.Names {
		options.Addresses = append(options.Addresses, feedOf(controller))
	}
	return NewClient(options)
}

// client runs until stop is called or the test ends.
func (c *cluster) client(name string) (client *Client, stop func()) {
	ctx, stop := context.WithCancel(c.T.Context())
	client = c.idleClient(name)
	go client.Run(ctx)
	return client, stop
}

func keyOf(n int) (key keytable.Key) {
	binary.LittleEndian.PutUint64(key[:], uint64(n))
	return key
}

func claim(key int, run keytable.RunID) keytable.Op {
	return keytable.Op{Verb: keytable.Claim, Key: keyOf(key), Run: run, Place: "gate"}
}

func finish(key int, run keytable.RunID) keytable.Op {
	return keytable.Op{Verb: keytable.Finish, Key: keyOf(key), Run: run}
}

func within(wait time.Duration, client *Client, op keytable.Op) keytable.Result {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	return client.Do(ctx, op)
}

func do(client *Client, op keytable.Op) keytable.Outcome {
	return within(10*time.Second, client, op).Outcome
}

// answer gives a key its answer, by run 1.
func (c *cluster) answer(client *Client, key int) {
	c.T.Helper()
	require.Equal(c.T, keytable.Done, do(client, claim(key, 1)))
	require.Equal(c.T, keytable.Done, do(client, finish(key, 1)))
}
