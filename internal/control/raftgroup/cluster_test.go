package raftgroup

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
)

// names is a machine that lists the distinct entries that it has been given.
type names struct {
	mu   sync.Mutex
	list []string
	// restoreFault may delay or fail a restore.
	restoreFault func() error
}

// stampedEntry has the time of its proposal, which tells a history that went on from one that was recovered.
type stampedEntry struct {
	Name string
	At   time.Time
}

func (n *names) group() Group {
	return Group{Noun: "ledger", Format: 1, EntryFormat: 1, Machine: n, Facts: namesIn, EntryTime: func(data []byte) time.Time { return decode(data).At }}
}

func decode(data []byte) (entry stampedEntry) {
	if json.Unmarshal(data, &entry) != nil {
		entry.Name = string(data)
	}
	return entry
}

func (n *names) Apply(log *raft.Log) any {
	n.mu.Lock()
	defer n.mu.Unlock()
	if name := decode(log.Data).Name; name != "" && !slices.Contains(n.list, name) {
		n.list = append(n.list, name)
	}
	return nil
}

func (n *names) Snapshot() (raft.FSMSnapshot, error) { return namesSnapshot(n.all()), nil }

func (n *names) Restore(from io.ReadCloser) error {
	if n.restoreFault != nil {
		if err := n.restoreFault(); err != nil {
			return err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return json.NewDecoder(from).Decode(&n.list)
}

func (n *names) all() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.list)
}

type namesSnapshot []string

func (s namesSnapshot) Persist(sink raft.SnapshotSink) error {
	return errors.Join(json.NewEncoder(sink).Encode(s), sink.Close())
}

func (namesSnapshot) Release() {}

type cluster struct {
	*grouptest.Cluster[*Member]
	wire
	unguarded   bool
	oneSync     bool
	probePeriod time.Duration
	// These are for members that start later. writeFault takes the place of the log's syncs.
	restoreFault, writeFault func() error
}

func withCluster(t *testing.T, size int, test func(t *testing.T, c *cluster)) {
	grouptest.WithCluster(t, size, func(t *testing.T, hosts *grouptest.Cluster[*Member]) {
		c := &cluster{Cluster: hosts}
		c.Open = func(name string, listener net.Listener) (*Member, error) {
			cfg := c.config(name)
			cfg.Listener = listener
			return c.open(cfg)
		}
		test(t, c)
	})
}

func (c *cluster) config(name string) Config {
	host := c.Host(name)
	cfg := Config{
		Name: name, Members: host.Members, Dir: host.Dir, Dial: c.tap(name, host.Dial), Clock: host.Clock, DiskFault: host.DiskFault,
		Log: slog.New(slog.DiscardHandler), Unguarded: c.unguarded, ProbePeriod: c.probePeriod,
	}
	if fault := c.writeFault; fault != nil {
		cfg.Sync = func(*os.File) error { return fault() }
	}
	return cfg
}

func (c *cluster) settings(name string) settings {
	return newSettings(c.config(name), new(names).group())
}

func (c *cluster) open(cfg Config) (*Member, error) {
	group := (&names{restoreFault: c.restoreFault}).group()
	group.OneSync = c.oneSync
	m, err := Open(cfg, group)
	if err == nil {
		m.Start()
	}
	return m, err
}

func (*cluster) recover(cfg Config) (Contents, error) { return Recover(cfg, new(names).group(), nil) }

func (c *cluster) submit(on, name string) {
	c.T.Helper()
	entry, err := json.Marshal(stampedEntry{name, time.Now()})
	require.NoError(c.T, err)
	_, err = c.Member(on).Propose(c.T.Context(), entry)
	require.NoError(c.T, err)
}

func (c *cluster) ids(on string) []string { return c.Member(on).cfg.Machine.(*names).all() }

func (c *cluster) lead(name string) Lead {
	lead, leading := c.Member(name).Leading()
	require.True(c.T, leading)
	return lead
}
