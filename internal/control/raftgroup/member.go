// Package raftgroup keeps a state machine on a quorum of controllers' disks, with hashicorp/raft. The ledger of commands
// and the key table are each one group. The package adds what the library lacks:
//   - Raft assumes that a disk never forgets, but disks get wiped and restored. So a member votes only after asking the
//     others what it may have promised (join.go, guard.go), and only within one history (generation.go).
//   - The log and snapshots have checksums (logfile.go, snapshots.go), and damage is repaired (damage.go).
//   - Only one goroutine changes Raft's state (heartbeat.go), and a follower always catches up (catchup.go, storeview.go).
//   - Elections start promptly (election.go), and a leader hands over if its disk is slow (slowdisk.go) or it cannot be
//     reached (reach.go).
package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// Propose gives these two errors.
var (
	// ErrNotLeader means that nothing was recorded.
	ErrNotLeader = errors.New("this controller does not lead")
	// ErrUnknown means that the entry may or may not be recorded, now or later.
	ErrUnknown = errors.New("the outcome is unknown")
)

// Member is one voter of a group. It is safe for concurrent use.
type Member struct {
	cfg     settings
	store   *store
	peers   *peers
	changed chan struct{}

	joined     atomic.Pointer[joined]
	waiting    atomic.Pointer[error]
	lead       atomic.Pointer[Lead]
	generation atomic.Uint64
	founded    atomic.Bool
	vouched    atomic.Bool

	leaveTurn    chan struct{}
	leavingUntil atomic.Pointer[time.Time]

	life      context.Context
	stop      context.CancelFunc
	running   sync.WaitGroup
	closeOnce sync.Once
}

// joined is what exists once the member takes part in Raft.
type joined struct {
	raft  *raft.Raft
	guard *guard
	// loss says why the member will never reach its floor, if so.
	loss atomic.Pointer[lossError]
	// prompting is set while Raft has yet to take a request for heartbeats.
	prompting atomic.Bool
	reloading sync.Mutex
}

// Open reads the member's directory, creating it if need be. None of the group's functions but Check runs before Start.
func Open(cfg Config, group Group) (*Member, error) {
	if err := cfg.checkVotes(); err != nil {
		return nil, err
	}
	store, err := lockStore(newSettings(cfg, group))
	if err != nil {
		return nil, err
	}
	if err := store.open(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	m := &Member{cfg: store.cfg, store: store, changed: make(chan struct{}, 1), leaveTurn: make(chan struct{}, 1)}
	store.bookmark.open(store, m.madeUp)
	m.life, m.stop = context.WithCancel(context.Background())
	m.peers = newPeers(m.life, m.cfg, m.answer)
	m.peers.tellFacts, m.peers.tellTail = store.tellFacts, store.tellTail
	m.waiting.Store(new(errors.New("asking the other controllers for their positions")))
	return m, nil
}

// Start joins the others in the background.
func (m *Member) Start() {
	if m.cfg.ProbePeriod > 0 {
		m.Go(m.probeDisk)
	}
	m.Go(m.store.watchAside)
	m.Go(m.store.bookmark.keepFresh)
	m.running.Go(m.peers.serve)
	for _, name := range m.cfg.others() {
		m.Go(func(ctx context.Context) { m.peers.keepAsking(ctx, name) })
	}
	m.Go(func(ctx context.Context) {
		if j := m.join(ctx); j != nil {
			m.running.Go(func() { m.keepMended(ctx, j) })
			m.running.Go(func() { m.yieldWhenSlow(ctx, j) })
			m.running.Go(func() { m.watchLeader(ctx, j) })
			m.running.Go(func() { m.reviewFloor(ctx, j) })
			m.running.Go(func() { m.yieldWhenUnreachable(ctx, j) })
			m.followLeadership(ctx, j)
		}
	})
}

// Go runs a task whose context ends when the member stops. Stopping waits for it.
func (m *Member) Go(task func(context.Context)) { m.running.Go(func() { task(m.life) }) }

// Close hands leadership over, if the member has it, and stops.
func (m *Member) Close() error {
	m.handOver()
	return m.Halt()
}

// Halt stops the member with no handover, as a crash would.
func (m *Member) Halt() (err error) {
	m.closeOnce.Do(func() {
		m.stop()
		m.running.Wait()
		if j := m.joined.Load(); j != nil {
			// Raft never answers for an entry that is committed and not yet applied when it stops.
			for clock.Wait(context.Background(), time.Millisecond) && j.raft.Stats()["fsm_pending"] != "0" {
				m.cfg.Log.Debug("applying the last entries")
			}
			err = j.raft.Shutdown().Error()
		}
		err = errors.Join(err, m.store.Close())
	})
	return err
}

// Name is this member's name.
func (m *Member) Name() string { return m.cfg.Name }

// Generation names the history that the member takes part in. It is 0 until the member has heard enough of the others to join.
func (m *Member) Generation() uint64 { return m.generation.Load() }

// Founded reports whether this process began the group's history, because it found every member blank.
func (m *Member) Founded() bool { return m.founded.Load() }

// Vouch declares that the group's disks were not all rolled back, or that a rollback no longer matters. The disks cannot
// show that themselves, so it is never stored.
func (m *Member) Vouch() { m.vouched.Store(true) }

// Vouched reports whether this process began the history, has had Vouch called, or has heard from a member that is
// vouched for.
func (m *Member) Vouched() bool {
	for _, name := range m.cfg.Members {
		if other := m.peers.lastPosition(name); other.Vouched && other.Generation != 0 && other.Generation == m.Generation() {
			m.Vouch()
		}
	}
	return m.vouched.Load()
}

// Ready says why the member is of no use to the cluster yet, or returns nil.
func (m *Member) Ready() error {
	j := m.joined.Load()
	if j == nil {
		return *m.waiting.Load()
	}
	if m.store.unmended.Load() != nil {
		return fmt.Errorf("this controller %s", m.store.damage())
	}
	if err := m.store.failure(); err != nil {
		return fmt.Errorf("cannot write to %s: %w", m.cfg.Dir, err)
	}
	if loss := j.loss.Load(); loss != nil {
		return *loss
	}
	if m.Leader() == "" {
		return errors.New("no controller leads: a majority of them must reach each other")
	}
	if last := m.store.lastEntry(); last.before(j.guard.floor.Load().Last) || m.lags(m.cfg.Name, last) {
		return errors.New("catching up with the leader")
	}
	return nil
}

// Propose records an entry on a quorum's disks, and returns what the machine's Apply made of it.
// The member must have joined.
func (m *Member) Propose(ctx context.Context, entry []byte) (response any, err error) {
	var future raft.ApplyFuture
	err = await(ctx, futureFunc(func() error {
		future = m.joined.Load().raft.Apply(entry, peerTimeout) // Even to queue it waits for the write in progress.
		return future.Error()
	}))
	switch {
	case err == nil:
		return future.Response(), nil
	case errors.Is(err, raft.ErrNotLeader), errors.Is(err, raft.ErrLeadershipTransferInProgress), errors.Is(err, raft.ErrEnqueueTimeout):
		return nil, ErrNotLeader
	default:
		return nil, fmt.Errorf("%w: %w", ErrUnknown, err)
	}
}

// Snapshot takes one now, and drops the entries that it covers but for the last few. The member must have joined.
func (m *Member) Snapshot(ctx context.Context, keepEntries uint64) error {
	j := m.joined.Load()
	if err := j.reload(func(c *raft.ReloadableConfig) { c.TrailingLogs = keepEntries }); err != nil {
		return err
	}
	return await(ctx, futureFunc(func() error { return j.raft.Snapshot().Error() }))
}

// reload changes Raft's settings. It is the only way, so that two changes do not undo each other.
func (j *joined) reload(change func(*raft.ReloadableConfig)) error {
	j.reloading.Lock()
	defer j.reloading.Unlock()
	config := j.raft.ReloadableConfig()
	change(&config)
	return j.raft.ReloadConfig(config)
}

type futureFunc func() error

func (f futureFunc) Error() error { return f() }

// await bounds the wait for a future, which Raft's own timeouts do not.
func await(ctx context.Context, future raft.Future) error {
	done := make(chan error, 1)
	go func() { done <- future.Error() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Calls accepts the connections that other members make with Call.
func (m *Member) Calls() net.Listener { return m.peers.calls }

// Call connects to another member's Calls.
func (m *Member) Call(ctx context.Context, name string) (net.Conn, error) {
	return m.peers.dial(ctx, name, kindCall)
}

// SharePort returns a Listener and a Dial for a member of another group on the same hosts, which then needs no port of its own.
// They replace any that it returned before.
func (m *Member) SharePort() (net.Listener, func(ctx context.Context, name string) (net.Conn, error)) {
	shared := newInbox(m.life, m.cfg.Name)
	m.peers.shared.Store(shared)
	return shared, func(ctx context.Context, name string) (net.Conn, error) { return m.peers.dial(ctx, name, kindShared) }
}

// RetryPause is a sensible wait before trying the leader again.
func (m *Member) RetryPause() time.Duration { return m.cfg.Patience() / 10 }
