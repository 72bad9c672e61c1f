package keygroup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

// RecordBytes is the memory that a record may cost at the worst moment: with its index, its copy during a snapshot, and its part of the log.
const RecordBytes = 256

// Ledger is the part of the controller's ledger that the table lives beside.
type Ledger interface {
	Generation() uint64
	Founded() bool
	OneFormat() bool
	SharePort() (net.Listener, func(ctx context.Context, name string) (net.Conn, error))
}

// Options describe one controller's part in the table.
type Options struct {
	// Config needs no Listener or Dial. The server removes all in its Dir that it does not use.
	raftgroup.Config
	Ledger Ledger
	// MemoryBytes is what the table may use. The leader's sets the table's capacity.
	MemoryBytes int
	// NewSite is asked if this process began the ledger, and reports whether no key can have had an answer before that.
	// The table then opens at once.
	NewSite func() bool
	// Restored, if set, reports whether a node has shown the ledger to be an old copy.
	Restored func() bool
}

// Server is one controller's part in the table. It is safe for concurrent use.
type Server struct {
	Options
	started time.Time
	counts  counts

	// replica is nil while the member is not running, and problem then says why.
	replica atomic.Pointer[replica]
	problem atomic.Pointer[error]
	// leader is nil unless this member leads.
	leader atomic.Pointer[leader]
	// restoredAtS is when this process first found the ledger to be an old copy, or nil.
	restoredAtS atomic.Pointer[float64]

	sessionsMu sync.Mutex
	sessions   map[*session]struct{}
}

// replica is one run of the Raft member.
type replica struct {
	*raftgroup.Member
	machine *machine
	// joinedS counts the seconds since the member joined, until it is vouched for.
	joinedS atomic.Uint32
}

// NewServer returns a server that does nothing until Run.
func NewServer(options Options) *Server {
	return &Server{Options: options, started: time.Now(), sessions: map[*session]struct{}{}}
}

// Run takes part in the table until ctx ends, and then hands over the lead. No fault of the table's stops the controller.
func (s *Server) Run(ctx context.Context) {
	for s.Ledger.Generation() == 0 {
		if !clock.Wait(ctx, s.Patience()/10) {
			return
		}
	}
	// A recovery gives the ledger another generation, and so begins a blank table, with whatever members the ledger then has.
	dir := filepath.Join(s.Dir, strconv.FormatUint(s.Ledger.Generation(), 10))
	for first := true; ctx.Err() == nil; first = false {
		err := s.runReplica(ctx, dir, first)
		if errors.Is(err, errLost) || errors.Is(err, raftgroup.ErrDamaged) || errors.Is(err, raftgroup.ErrLaterRelease) {
			s.Log.Warn("emptying this controller's copy of the key table", "reason", err)
			err = os.RemoveAll(dir)
		}
		if err != nil && s.problem.Swap(&err) == nil {
			s.Log.Error("cannot run the key table", "error", err)
		}
		clock.Wait(ctx, s.Patience())
	}
}

var errLost = errors.New("most controllers have lost theirs, or have begun another")

func (s *Server) runReplica(ctx context.Context, dir string, first bool) error {
	if err := removeAllBut(s.Dir, dir); err != nil {
		return err
	}
	cfg, r := s.Config, &replica{machine: newMachine(s.Clock)}
	cfg.Dir, cfg.Log = dir, s.Log.With("group", "keytable")
	cfg.Listener, cfg.Dial = s.Ledger.SharePort()
	defer cfg.Listener.Close()
	group := raftgroup.Group{Noun: "keytable", Format: format, EntryFormat: format, Machine: r.machine, OneSync: true}
	group.FirstGeneration = func() uint64 { return max(raftgroup.GenerationAt(s.Clock.UTC()), s.Ledger.Generation()+1) }
	if first && s.Ledger.Founded() && s.NewSite() {
		// Only the founder knows that the site is new. Whoever leads first learns it from the two generations being equal.
		group.FirstGeneration = s.Ledger.Generation
	}
	group.TakeLead = func(ctx context.Context, _ uint64) (uint64, error) {
		_, err := r.Propose(ctx, entryHeader{Capacity: s.capacity(r.machine.summary.Load()), NewSite: s.isFirst(r)}.encode())
		return 0, err
	}
	var err error
	if r.Member, err = raftgroup.Open(cfg, group); err != nil {
		return err
	}
	s.replica.Store(r)
	s.problem.Store(nil)
	defer s.replica.Store(nil)
	r.Start()
	r.Go(func(ctx context.Context) { s.followLead(ctx, r) })
	r.Go(func(ctx context.Context) { s.vouchAfterKeepS(ctx, r) })
	r.Go(r.compact)
	for clock.Wait(ctx, time.Second) {
		s.afterRestoreS() // so that the refusal begins without waiting for a key
		if r.Lost(ctx) {
			return errors.Join(errLost, r.Halt())
		}
	}
	return r.Close()
}

func (s *Server) isFirst(r *replica) bool { return r.Generation() == s.Ledger.Generation() }

func removeAllBut(parent, keep string) error {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		if path := filepath.Join(parent, entry.Name()); path != keep {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// compact takes a snapshot whenever the log has grown as large as one. That bounds the log, which is also held in memory,
// and keeps the bytes of snapshots under those of entries.
func (r *replica) compact(ctx context.Context) {
	const (
		leastBytes, rowBytes = 4 << 20, 48
		// keepEntries lets a follower that is a moment behind do without the snapshot.
		keepEntries = 512
	)
	for clock.Wait(ctx, time.Second) {
		if r.machine.loggedBytes.Load() > max(leastBytes, rowBytes*int64(r.machine.summary.Load().records)) {
			_ = r.Snapshot(ctx, keepEntries) // A disk that fails is reported by the log's writes.
		}
	}
}

// Ready holds a rolling restart back until this member is of use to the table. It does so only for a while after the start,
// since a controller must take commands whatever becomes of the table.
func (s *Server) Ready() error {
	const longest = 30 * time.Second
	switch r, age := s.replica.Load(), time.Since(s.started); {
	case age > longest:
		return nil
	case r == nil || age < redialWait:
		return errors.New("starting the key table")
	default:
		if err := r.Ready(); err != nil {
			return fmt.Errorf("the key table: %w", err)
		}
		return nil
	}
}

// Stands reports whether the table may have records whose time is not passing, as with no quorum or on slow disks.
func (s *Server) Stands() bool {
	const lateTickS = 1.1
	r := s.replica.Load()
	if r == nil || r.Leader() == "" {
		return true
	}
	tickedAt := r.machine.tickedAt.Load()
	return r.machine.summary.Load().records > 0 && (tickedAt == nil || s.Clock.Seconds(time.Since(*tickedAt)) > lateTickS)
}

// Warning says why callers' keys are refused, or may soon be, or returns nil.
func (s *Server) Warning() error {
	const refused = "requests with a caller's own Idempotency-Key are refused"
	r := s.replica.Load()
	switch problem := s.problem.Load(); {
	case problem != nil:
		return fmt.Errorf("controller %s cannot run its part of the key table: %w", s.Name, *problem)
	case time.Since(s.started) < silence && (r == nil || r.Leader() == ""): // The first election is under way.
		return nil
	case r == nil || r.Leader() == "":
		return errors.New("the key table has no quorum, so " + refused + ": a majority of the controllers must reach each other and write to their disks")
	}
	table, found := r.machine.summary.Load(), []error{r.Unfit(), r.Damage()}
	switch {
	case s.afterRestoreS() > 0:
		found = append(found, fmt.Errorf("%s for another %d s: the controllers were restored, so the key table may lack earlier answers",
			refused, s.afterRestoreS()))
	case r.opensInS() > 0:
		found = append(found, fmt.Errorf("%s for another %d s: after a start of the whole site or a loss of data, the key table may lack earlier answers",
			refused, r.opensInS()))
	case table.records >= keytable.OneTenantsMost(table.capacity)*99/100: // each second, some lapse
		found = append(found, fmt.Errorf("the key table is nearly full, with %d keys of %d, so an API key that has most of them is refused new ones: %s",
			table.records, table.capacity, moreRoom(table.capacity)))
	case table.records > table.capacity/5*4:
		found = append(found, fmt.Errorf("the key table holds %d keys of %d, so the busiest API key's new ones will soon be refused: %s",
			table.records, table.capacity, moreRoom(table.capacity)))
	}
	return errors.Join(found...)
}
