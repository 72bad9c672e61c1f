package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Lead is one spell of leadership. A later one has a higher Epoch, or the same and a higher Term.
type Lead struct {
	Epoch uint64
	Term  uint64
}

// Leading reports whether this member leads, has applied all that was
// recorded before, and was in touch with a quorum a moment ago. So a leader
// that wakes from a pause stops planning even before it hears of its successor.
func (l *Ledger) Leading() (Lead, bool) {
	return l.ledSince(l.cfg.lately())
}

// lately is the earliest contact with a follower that a leader still counts on.
func (c Config) lately() time.Time { return time.Now().Add(-2 * c.patience()) }

func (l *Ledger) ledSince(since time.Time) (Lead, bool) {
	lead, j := l.lead.Load(), l.joined.Load()
	if lead == nil || !l.electedIn(j, lead.Term, since) {
		return Lead{}, false
	}
	return *lead, true
}

// electedIn reports whether this member is Raft's leader in term, and has been in touch with a quorum since the time given.
func (l *Ledger) electedIn(j *joined, term uint64, since time.Time) bool {
	return j.raft.State() == raft.Leader && j.raft.CurrentTerm() == term && 1+len(j.guard.followers(term, since)) >= l.cfg.quorum()
}

// Confirm returns nil if this member led at some moment after the call began,
// so that its state holds all that was acknowledged before. Otherwise it
// returns ErrNotLeader. It never waits for a disk.
//
// Raft's VerifyLeader is not enough: it counts replies to heartbeats that were
// sent before the call, such as those waiting in a paused leader's sockets.
// It also queues behind writes, so here it only hurries the next heartbeats.
func (l *Ledger) Confirm(ctx context.Context) error {
	began := time.Now()
	if _, leading := l.Leading(); !leading {
		return ErrNotLeader
	}
	if j := l.joined.Load(); j.prompting.CompareAndSwap(false, true) {
		go func() {
			j.raft.VerifyLeader()
			j.prompting.Store(false)
		}()
	}
	for {
		if _, led := l.ledSince(began); led {
			return nil
		}
		if _, leading := l.Leading(); !leading || !pause(ctx, time.Millisecond) {
			return ErrNotLeader
		}
	}
}

// Leader names the member that this one believes to lead, or is empty.
func (l *Ledger) Leader() string {
	j := l.joined.Load()
	if j == nil {
		return ""
	}
	// Raft names a new leader only once its term is on the disk.
	if beat := j.guard.heartbeat.Load(); beat != nil && beat.Term >= j.raft.CurrentTerm() {
		return string(beat.ID)
	}
	// While Raft waits for a disk, it goes on naming a leader that has lost its quorum or fallen silent.
	_, id := j.raft.LeaderWithID()
	hung := l.store.timer.hung()
	switch {
	case string(id) == l.cfg.Name:
		if _, leading := l.Leading(); !leading && (hung || l.lead.Load() != nil && l.Slow()) {
			return ""
		}
	case hung:
		return l.leaderByHearsay()
	case l.Slow() && time.Since(j.raft.LastContact()) > 3*l.cfg.patience():
		return ""
	}
	return string(id)
}

// leaderByHearsay is for a member that takes no heartbeats.
func (l *Ledger) leaderByHearsay() string {
	for _, name := range l.cfg.others() {
		if p := l.peers.lastPosition(name); p.Leading && l.peers.clocks.heardLately(name) && l.store.position().foreign(p.Generation) == "" {
			return name
		}
	}
	return ""
}

// Absent names the members that this one is not in touch with, and says how many more may fail with entries
// still being recorded. To a leader, a member that has not joined since it started is absent.
func (l *Ledger) Absent() (names []string, spare int) {
	const silence = 500 * time.Millisecond
	if lead, leading := l.Leading(); leading {
		present := l.joined.Load().guard.followers(lead.Term, time.Now().Add(-max(silence, 2*l.cfg.patience())))
		names = slices.DeleteFunc(l.cfg.others(), func(name string) bool { return slices.Contains(present, name) })
	} else {
		names = slices.DeleteFunc(l.cfg.others(), l.peers.clocks.heardLately)
	}
	if l.Leader() == "" {
		return names, 0
	}
	able := slices.DeleteFunc(slices.Clone(l.cfg.Members), func(name string) bool { return slices.Contains(names, name) || l.unfit(name) != "" })
	return names, max(len(able)-l.cfg.quorum(), 0)
}

// Unfit names the members that answer but can store no entry, or returns nil.
func (l *Ledger) Unfit() error {
	var found []error
	for _, name := range l.cfg.Members {
		if why := l.unfit(name); why != "" {
			found = append(found, fmt.Errorf("controller %s %s", name, why))
		}
	}
	return errors.Join(found...)
}

func (l *Ledger) unfit(name string) (why string) {
	p := l.store.position()
	if name != l.cfg.Name {
		if !l.peers.clocks.heardLately(name) {
			return ""
		}
		generation := p.Generation
		p = l.peers.lastPosition(name)
		why = p.mismatch(l.cfg)
		if why == "" && l.joined.Load() != nil {
			why = p.foreign(generation)
		}
	}
	if why == "" && p.WriteError != "" {
		return "cannot write its ledger: " + p.WriteError
	}
	return why
}

// Others names the other members.
func (l *Ledger) Others() []string { return l.cfg.others() }

// Changed signals to one reader that this member gained or lost the lead.
func (l *Ledger) Changed() <-chan struct{} { return l.changed }

func (l *Ledger) followLeadership(ctx context.Context, j *joined) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-j.raft.LeaderCh():
		}
		if l.lead.Swap(nil) != nil {
			l.cfg.Log.Warn("no longer leading")
		}
		for j.raft.State() == raft.Leader && !l.takeLead(ctx, j) && pause(ctx, l.RetryPause()) {
			l.cfg.Log.Debug("elected, but cannot commit yet")
		}
		select {
		case l.changed <- struct{}{}:
		default:
		}
	}
}

// takeLead waits until everything from earlier terms is applied.
func (l *Ledger) takeLead(ctx context.Context, j *joined) bool {
	term := j.raft.CurrentTerm()
	if await(ctx, j.raft.Barrier(peerTimeout)) != nil {
		return false
	}
	if l.machine.epoch() == 0 {
		if _, err := l.apply(ctx, j, command.Entry{RaiseEpoch: new(epochAt(l.Now()))}); err != nil {
			return false
		}
	}
	if j.raft.CurrentTerm() != term {
		return false
	}
	lead := Lead{Epoch: l.machine.epoch(), Term: term}
	l.lead.Store(&lead)
	l.cfg.Log.Info("leading", "epoch", lead.Epoch, "term", lead.Term)
	return true
}

// epochAt takes a new epoch from the calendar, so that even a ledger that
// starts again from nothing outranks the plans that running nodes still hold.
func epochAt(now time.Time) uint64 { return uint64(max(now.Unix(), 1)) }

// handOver spares the site an election timeout when a leader stops on purpose.
func (l *Ledger) handOver() {
	lead, leading := l.Leading()
	if !leading {
		return
	}
	j := l.joined.Load()
	for _, name := range j.guard.followers(lead.Term, time.Now().Add(-l.cfg.patience())) {
		err := j.raft.LeadershipTransferToServer(raft.ServerID(name), raft.ServerAddress(name)).Error()
		if err == nil {
			l.cfg.Log.Info("handed leadership over", "to", name)
			return
		}
		l.cfg.Log.Warn("could not hand leadership over", "to", name, "error", err)
	}
}
