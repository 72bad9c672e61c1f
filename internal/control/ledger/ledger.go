// Package ledger keeps a command.State on a quorum of controllers' disks, with Raft.
//
// Raft assumes that a disk never forgets. Disks get wiped and restored, and a
// restored one looks like any restart, so a member trusts its own disk only
// after it has asked the others what it may have promised: see join.go.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Besides command's refusals, Apply gives these two answers.
var (
	// ErrNotLeader means that nothing was recorded.
	ErrNotLeader = errors.New("this controller does not lead")
	// ErrUnknown means that the entry may or may not be recorded, now or later.
	ErrUnknown = errors.New("the outcome is unknown")
)

// Config describes one member.
type Config struct {
	Name string
	// Members names every voting controller, this one included.
	Members []string
	Dir     string
	// Listener and Dial carry all traffic between members, and must let nobody else in.
	// The ledger closes Listener.
	Listener net.Listener
	Dial     func(ctx context.Context, name string) (net.Conn, error)
	Clock    clock.Clock
	// Boot, if set, is clock.Boot.
	Boot func() (id string, uptime time.Duration)
	Log  *slog.Logger

	// ProbePeriod, if set, is the longest that the disk goes untimed.
	ProbePeriod time.Duration

	// Tests set these. DiskFault runs before each write, and may delay or fail it.
	unguarded bool
	DiskFault func() error
}

// Ledger is one member. It is safe for concurrent use.
type Ledger struct {
	cfg     Config
	store   *store
	machine *machine
	peers   *peers
	changed chan struct{}

	joined  atomic.Pointer[joined]
	waiting atomic.Pointer[error]
	lead    atomic.Pointer[Lead]
	// tickets counts those that this process has given.
	tickets atomic.Uint64

	stop      context.CancelFunc
	running   sync.WaitGroup
	closeOnce sync.Once
}

// joined is what exists once the member takes part in Raft.
type joined struct {
	raft  *raft.Raft
	guard *guard
	// prompting is set while Raft has yet to take a request for heartbeats.
	prompting atomic.Bool
}

// Open reads the member's directory, creating it if need be, and joins the others in the background.
func Open(cfg Config) (*Ledger, error) {
	if err := cfg.checkVotes(); err != nil {
		return nil, err
	}
	store, err := lockStore(&cfg)
	if err != nil {
		return nil, err
	}
	if err := store.open(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &Ledger{cfg: cfg, store: store, changed: make(chan struct{}, 1), stop: stop}
	l.machine = &machine{cfg: cfg, suspect: store.suspect}
	l.peers = newPeers(ctx, cfg, l.answer)
	l.waiting.Store(new(errors.New("asking the other controllers for their positions")))
	if cfg.Boot != nil {
		l.recallTime()
		l.running.Go(func() { l.keepTime(ctx) })
	}
	if cfg.ProbePeriod > 0 {
		l.running.Go(func() { l.probeDisk(ctx) })
	}
	l.running.Go(func() { store.watchAside(ctx) })
	l.running.Go(l.peers.serve)
	for _, name := range cfg.others() {
		l.running.Go(func() { l.readClock(ctx, name) })
	}
	l.running.Go(func() {
		if j := l.join(ctx); j != nil {
			l.running.Go(func() { l.tend(ctx, j) })
			l.running.Go(func() { l.yieldWhenSlow(ctx, j) })
			l.running.Go(func() { l.watchLeader(ctx, j) })
			l.followLeadership(ctx, j)
		}
	})
	return l, nil
}

// Close hands leadership over, if the member has it, and stops.
func (l *Ledger) Close() error {
	l.handOver()
	return l.halt()
}

func (l *Ledger) halt() (err error) {
	l.closeOnce.Do(func() {
		l.stop()
		l.running.Wait()
		if j := l.joined.Load(); j != nil {
			err = j.raft.Shutdown().Error()
		}
		l.machine.archive.close()
		err = errors.Join(err, l.store.Close())
	})
	return err
}

// Name is this member's name.
func (l *Ledger) Name() string { return l.cfg.Name }

// Ready says why the member is of no use to the cluster yet, or returns nil.
func (l *Ledger) Ready() error {
	j := l.joined.Load()
	if j == nil {
		return *l.waiting.Load()
	}
	if l.store.unmended.Load() != nil {
		return fmt.Errorf("this controller %s", l.store.damage())
	}
	if err := l.store.failure(); err != nil {
		return fmt.Errorf("cannot write to %s: %w", l.cfg.Dir, err)
	}
	if l.Leader() == "" {
		return errors.New("no controller leads: a majority of them must reach each other")
	}
	if l.store.lastEntry().before(j.guard.floor.Last) {
		return errors.New("catching up with the leader")
	}
	return nil
}

// Apply records an entry on a quorum's disks, applies it, and returns the
// result. It sets the entry's time.
func (l *Ledger) Apply(ctx context.Context, entry command.Entry) (command.Result, error) {
	lead, leading := l.Leading()
	if !leading {
		return command.Result{}, ErrNotLeader
	}
	if err := l.checkTicket(ctx, lead, entry.Ticket); err != nil {
		return command.Result{}, err
	}
	var result command.Result
	var answered bool
	var err error
	l.View(func(s *command.State) { result, answered, err = s.Recall(entry) }) // A retry need not wait for slow disks again.
	if !answered {
		result, answered, err = l.answerFinished(entry)
	}
	if answered {
		return result, err
	}
	return l.apply(ctx, l.joined.Load(), entry)
}

func (l *Ledger) apply(ctx context.Context, j *joined, entry command.Entry) (command.Result, error) {
	entry.At = l.Now()
	if entry.Submit != nil {
		entry.ClockScale = l.cfg.Clock.Scale()
	}
	data, err := encodeEntry(entry)
	if err != nil {
		return command.Result{}, fmt.Errorf("%w: %w", command.ErrInvalid, err)
	}
	var future raft.ApplyFuture
	err = await(ctx, futureFunc(func() error {
		future = j.raft.Apply(data, peerTimeout) // Even to queue it waits for the write in progress.
		return future.Error()
	}))
	switch {
	case err == nil:
		answer, _ := future.Response().(applied)
		return answer.result, answer.err
	case errors.Is(err, raft.ErrNotLeader), errors.Is(err, raft.ErrLeadershipTransferInProgress), errors.Is(err, raft.ErrEnqueueTimeout):
		return command.Result{}, ErrNotLeader
	default:
		return command.Result{}, fmt.Errorf("%w: %w", ErrUnknown, err)
	}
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

// View calls read with this member's copy of the state, which read must not
// change or keep. The copy is current only after Confirm.
func (l *Ledger) View(read func(*command.State)) {
	l.machine.mu.RLock()
	defer l.machine.mu.RUnlock()
	read(&l.machine.state)
}

// Order is the command in force or being released, or nil.
func (l *Ledger) Order() (order *plan.Order) {
	l.View(func(s *command.State) { order = s.Order(l.Now(), l.cfg.Clock.NowS()) })
	return order
}

// Agenda copies what plans are made from. Like View, it is current only after Confirm.
func (l *Ledger) Agenda() (agenda command.Agenda) {
	l.View(func(s *command.State) { agenda = s.Agenda() })
	return agenda
}

// Calls accepts the connections that other members make with Call.
func (l *Ledger) Calls() net.Listener { return l.peers.calls }

// Call connects to another member's Calls.
func (l *Ledger) Call(ctx context.Context, name string) (net.Conn, error) {
	return l.peers.dial(ctx, name, kindCall)
}

func (c Config) checkVotes() error {
	if !slices.Contains(c.Members, c.Name) {
		return fmt.Errorf("%q is not among the voting controllers %v", c.Name, c.Members)
	}
	return nil
}

func (c Config) others() []string {
	return slices.DeleteFunc(slices.Clone(c.Members), func(name string) bool { return name == c.Name })
}

func (c Config) quorum() int { return len(c.Members)/2 + 1 }

// patience is how long a follower waits for a leader, and a leader for a
// quorum. Its floor is there because disks and schedulers do not speed up
// with a scaled clock.
func (c Config) patience() time.Duration {
	const patienceS, floor = 0.2, 100 * time.Millisecond
	return max(c.Clock.Real(patienceS), floor)
}

// RetryPause is a sensible wait before trying the leader again.
func (l *Ledger) RetryPause() time.Duration { return l.cfg.patience() / 10 }

// pause waits in real time, and reports false if ctx ended first.
func pause(ctx context.Context, d time.Duration) bool { return clock.New(1).Sleep(ctx, d.Seconds()) }
