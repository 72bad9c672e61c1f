package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// Lead identifies one period of leadership. A later one has a higher Epoch, or the same Epoch and a higher Term.
type Lead struct {
	Epoch uint64
	Term  uint64
}

// Leading reports whether this member leads, has applied all that was
// recorded before, and was in touch with a quorum a moment ago. So a leader
// that wakes from a pause stops planning even before it hears of its successor.
func (m *Member) Leading() (Lead, bool) {
	return m.ledSince(m.cfg.lately())
}

// lately is the earliest contact with a follower that a leader still counts on.
func (c Config) lately() time.Time { return time.Now().Add(-2 * c.Patience()) }

func (m *Member) ledSince(since time.Time) (Lead, bool) {
	lead, j := m.lead.Load(), m.joined.Load()
	if lead == nil || !m.electedIn(j, lead.Term, since) {
		return Lead{}, false
	}
	return *lead, true
}

// electedIn reports whether this member is Raft's leader in term, and has been in touch with a quorum since the time given.
func (m *Member) electedIn(j *joined, term uint64, since time.Time) bool {
	return j.guard.still(raft.Leader, term) && 1+len(j.guard.followers(term, since)) >= m.cfg.quorum()
}

// Confirm returns nil if this member led at some moment after the call began,
// so that its state holds all that was acknowledged before. Otherwise it
// returns ErrNotLeader. It never waits for a disk.
//
// Raft's VerifyLeader is not enough: it counts replies to heartbeats that were
// sent before the call, such as those waiting in a paused leader's sockets.
// It also queues behind writes, so here it only hurries the next heartbeats.
func (m *Member) Confirm(ctx context.Context) error {
	began := time.Now()
	if _, leading := m.Leading(); !leading {
		return ErrNotLeader
	}
	if j := m.joined.Load(); j.prompting.CompareAndSwap(false, true) {
		go func() {
			j.raft.VerifyLeader()
			j.prompting.Store(false)
		}()
	}
	for {
		if _, led := m.ledSince(began); led {
			return nil
		}
		if _, leading := m.Leading(); !leading || !clock.Wait(ctx, time.Millisecond) {
			return ErrNotLeader
		}
	}
}

// Leader names the member that this one believes to lead, or is empty.
func (m *Member) Leader() string {
	j := m.joined.Load()
	if j == nil {
		return ""
	}
	// Raft reads no heartbeat while it writes, and names a new leader only once its term is on the disk.
	var contact time.Time
	if beat := j.guard.heartbeat.Load(); beat != nil && beat.Term >= j.raft.CurrentTerm() {
		if contact = beat.at; time.Since(contact) < m.cfg.Patience() {
			return string(beat.ID)
		}
	}
	// While Raft waits for a disk, it goes on naming a leader that has lost its quorum or fallen silent.
	_, id := j.raft.LeaderWithID()
	hung := m.store.timer.hung()
	switch {
	case string(id) == m.cfg.Name:
		if _, leading := m.Leading(); !leading && (hung || m.lead.Load() != nil && m.Slow()) {
			return ""
		}
	case hung, id == "" && m.store.position().WriteError != "":
		return m.leaderByPositions()
	case m.Slow() && min(time.Since(contact), time.Since(j.raft.LastContact())) > 3*m.cfg.Patience():
		return ""
	}
	return string(id)
}

// leaderByPositions finds the leader from the other members' positions. A member whose disk hangs takes no heartbeats,
// and one whose disk is full takes none of a new term.
func (m *Member) leaderByPositions() string {
	for _, name := range m.cfg.others() {
		if p := m.peers.lastPosition(name); p.Leading && m.peers.heardLately(name) && m.store.position().foreign(m.cfg.Noun, p.Generation) == "" {
			return name
		}
	}
	return ""
}

// present names the followers that answer this leader.
func (m *Member) present(lead Lead) []string {
	const silence = 500 * time.Millisecond
	return m.joined.Load().guard.followers(lead.Term, time.Now().Add(-max(silence, 2*m.cfg.Patience())))
}

// lagging names the followers that answer this leader, but lack entries that it has committed.
func (m *Member) lagging(lead Lead) []string {
	return slices.DeleteFunc(m.present(lead), func(name string) bool { return m.joined.Load().guard.keepsUp(name, lead.Term) })
}

// lags reports whether the leader finds a member lagging. A follower's news of that is a moment old, so it also looks at where
// that member's log ends.
func (m *Member) lags(name string, last entryID) bool {
	if lead, leading := m.Leading(); leading {
		return slices.Contains(m.lagging(lead), name)
	}
	leader := m.peers.lastPosition(m.leaderByPositions())
	return slices.Contains(leader.Lagging, name) && last.before(leader.Last)
}

// Absent names the members that this one is not in touch with, and says how many more may fail with entries
// still being recorded. To a leader, a member that has not joined since it started is absent. One that lags is no spare.
func (m *Member) Absent() (names []string, spare int) {
	if lead, leading := m.Leading(); leading {
		present := m.present(lead)
		names = slices.DeleteFunc(m.cfg.others(), func(name string) bool { return slices.Contains(present, name) })
	} else {
		names = m.peers.unheard()
	}
	if m.Leader() == "" {
		return names, 0
	}
	able := slices.DeleteFunc(slices.Clone(m.cfg.Members), func(name string) bool { return slices.Contains(names, name) || m.unfit(name) != "" })
	return names, max(len(able)-m.cfg.quorum(), 0)
}

// Unfit names the members that answer but can store no entry, or returns nil.
func (m *Member) Unfit() error {
	var found []error
	for _, name := range m.cfg.Members {
		if why := m.unfit(name); why != "" {
			found = append(found, fmt.Errorf("controller %s %s", name, why))
		}
	}
	return errors.Join(found...)
}

func (m *Member) unfit(name string) (why string) {
	var p position
	switch own := m.store.position(); {
	case name == m.cfg.Name:
		p = own
	case m.peers.heardLately(name):
		p = m.peers.lastPosition(name).position
		why = p.mismatch(m.cfg)
		if why == "" && m.joined.Load() != nil {
			why = p.foreign(m.cfg.Noun, own.Generation)
		}
	}
	switch {
	case why != "":
		return why
	case p.WriteError != "":
		return "cannot write its " + m.cfg.Noun + ": " + p.WriteError
	case m.lags(name, p.Last):
		return "has yet to catch up with the leader's " + m.cfg.Noun
	}
	return ""
}

// Others names the other members.
func (m *Member) Others() []string { return m.cfg.others() }

// Changed signals to one reader that this member gained or lost the lead.
func (m *Member) Changed() <-chan struct{} { return m.changed }

func (m *Member) followLeadership(ctx context.Context, j *joined) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-j.raft.LeaderCh():
		}
		if m.lead.Swap(nil) != nil {
			m.cfg.Log.Warn("no longer leading")
		}
		for j.raft.State() == raft.Leader && !m.takeLead(ctx, j) && clock.Wait(ctx, m.RetryPause()) {
			m.cfg.Log.Debug("elected, but cannot commit yet")
		}
		select {
		case m.changed <- struct{}{}:
		default:
		}
	}
}

// takeLead waits until everything from earlier terms is applied.
func (m *Member) takeLead(ctx context.Context, j *joined) bool {
	term := j.raft.CurrentTerm()
	if await(ctx, j.raft.Barrier(peerTimeout)) != nil {
		return false
	}
	lead := Lead{Term: term}
	if m.cfg.TakeLead != nil {
		var err error
		if lead.Epoch, err = m.cfg.TakeLead(ctx, term); err != nil {
			return false
		}
	}
	if j.raft.CurrentTerm() != term {
		return false
	}
	m.lead.Store(&lead)
	m.cfg.Log.Info("leading", "epoch", lead.Epoch, "term", lead.Term)
	return true
}

// handOver spares the site an election timeout when a leader stops on purpose.
func (m *Member) handOver() {
	lead, leading := m.Leading()
	if !leading {
		return
	}
	j := m.joined.Load()
	for _, name := range j.guard.followers(lead.Term, time.Now().Add(-m.cfg.Patience())) {
		err := j.raft.LeadershipTransferToServer(raft.ServerID(name), raft.ServerAddress(name)).Error()
		if err == nil {
			m.cfg.Log.Info("handed leadership over", "to", name)
			return
		}
		m.cfg.Log.Warn("could not hand leadership over", "to", name, "error", err)
	}
}
