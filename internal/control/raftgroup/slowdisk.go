package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// A Raft leader writes each entry to its own disk before it sends it, and its heartbeats go on meanwhile. So a slow
// or hung disk delays every command, and deposes nobody. Each member therefore times its writes, and a
// leader whose write is overdue has another member campaign, without waiting for that write.

// slowWrite is far over what a healthy disk takes for a write's two syncs, and leaves
// time for an election and a first plan within the 2 s in which a command is acknowledged.
const slowWrite = 400 * time.Millisecond

// hungWrite is far over the longest write with which a command can still be acknowledged.
const hungWrite = 10 * time.Second

// handoverWrites is how many of the followers' writes a handover costs: two for the election, and two for the first entry.
const handoverWrites = 4

// writeTimer knows how long the disk takes.
type writeTimer struct {
	mu sync.Mutex
	// pending has the start of each write in progress, oldest first.
	pending  []time.Time
	lastTook time.Duration
	lastAt   time.Time
	// slowed is set if the last write was slow, and far slower than the one before. It may have met a stall that is over.
	slowed bool
}

func (w *writeTimer) time(write func() error) error {
	w.mu.Lock()
	began := time.Now()
	w.pending = append(w.pending, began)
	w.mu.Unlock()

	err := write()

	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.pending, began)
	w.pending = slices.Delete(w.pending, i, i+1)
	took := time.Since(began)
	w.slowed = took >= slowWrite && (took > 2*w.lastTook || w.slowed && began.Before(w.lastAt))
	w.lastTook, w.lastAt = took, time.Now()
	return err
}

// writeTook is how long the last write took, or one in progress has taken so far.
func (w *writeTimer) writeTook() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	took := w.lastTook
	if len(w.pending) > 0 {
		took = max(took, time.Since(w.pending[0]))
	}
	return took
}

// pendingFor is how long the oldest write in progress has taken so far, or zero.
func (w *writeTimer) pendingFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.pending) == 0 {
		return 0
	}
	return time.Since(w.pending[0])
}

func (w *writeTimer) hung() bool { return w.pendingFor() > hungWrite }

// stale reports whether the disk needs a probe: it is idle, and its last write is older than span or was unusually slow.
func (w *writeTimer) stale(span time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.pending) == 0 && (w.slowed || time.Since(w.lastAt) >= span)
}

// probeDisk times a write whenever there has been none for a while, so that a slow or full disk
// is found before a command needs it, and one that has recovered is trusted again.
func (m *Member) probeDisk(ctx context.Context) {
	for clock.Wait(ctx, min(m.cfg.ProbePeriod/4, m.cfg.Patience())) {
		if m.store.timer.stale(m.cfg.ProbePeriod) {
			m.store.probeNow()
		}
	}
}

func (s *store) probeNow() { s.unprobed.Store(new(s.timed(s.probe))) }

// probe syncs twice, as a write to the log does, in a file that has no name.
func (s *store) probe() error {
	file, err := os.CreateTemp(s.cfg.Dir, "probe-")
	if err != nil {
		return err
	}
	err = os.Remove(file.Name())
	for range 2 {
		_, writeErr := file.WriteAt([]byte{1}, 0)
		err = errors.Join(err, writeErr, file.Sync())
	}
	return errors.Join(err, file.Close())
}

// yieldWhenSlow hands the lead over while this member's disk is slow, until ctx ends.
func (m *Member) yieldWhenSlow(ctx context.Context, j *joined) {
	for clock.Wait(ctx, slowWrite/8) {
		// It need not be Leading: the write that hangs may be its first entry's.
		term := j.raft.CurrentTerm()
		elected := func() bool { return m.electedIn(j, term, m.cfg.lately()) }
		if !m.Slow() || !elected() {
			continue
		}
		nextProbe := time.Now().Add(slowWrite/2 + peerTimeout) // Probes add to the load on slow disks.
		successor, theirWrite := m.probeFollowers(ctx)
		// A successor whose disk is slow too takes over only once this leader's write has cost more than the handover will. So
		// the lead does not circulate among disks that are all slow.
		worthIt := func() bool {
			return successor != "" && (theirWrite <= slowWrite/2 || m.store.timer.pendingFor() >= handoverWrites*theirWrite)
		}
		for !worthIt() && time.Now().Before(nextProbe) {
			if !clock.Wait(ctx, slowWrite/8) {
				return
			}
		}
		if !elected() || !worthIt() {
			continue
		}
		// Raft's own transfer would queue behind the write. An election is safe at any time.
		request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(m.cfg.Name)}}
		err := j.guard.TimeoutNow(raft.ServerID(successor), raft.ServerAddress(successor), request, &raft.TimeoutNowResponse{})
		m.cfg.Log.Warn("handing leadership over, since this controller's disk is slow",
			"to", successor, "dir", m.cfg.Dir, "write_s", m.store.timer.writeTook().Seconds(), "error", err)
		// A second request would spoil this election, so wait while the successor is writing a new term. A heartbeat may
		// instead have called the election off.
		until := time.Now().Add(handoverWrites * theirWrite)
		for wait := peerTimeout; clock.Wait(ctx, wait); wait = slowWrite {
			if time.Now().After(until) || m.peers.lastPosition(successor).NextTerm <= term {
				break
			}
		}
	}
}

// probeFollowers has a quorum of followers time a write, and names the quickest of those with the longest log, or nobody.
// Their earlier writes would mislead: a leader writes first, so it is the first to notice when shared storage slows down.
func (m *Member) probeFollowers(ctx context.Context) (successor string, took time.Duration) {
	type proof struct {
		name string
		position
	}
	began := time.Now()
	absent, _ := m.Absent()
	present := slices.DeleteFunc(m.cfg.others(), func(name string) bool { return slices.Contains(absent, name) })
	proofs := make(chan proof, len(present))
	for _, name := range present {
		go func() {
			if p, err := m.peers.ask(ctx, name, kindProbe); err == nil && p.WriteError == "" {
				proofs <- proof{name, p}
			}
		}()
	}
	var best proof
	overdue := time.After(min(max(peerTimeout, m.store.timer.pendingFor()/handoverWrites), hungWrite))
	for range m.cfg.quorum() {
		select {
		case next := <-proofs:
			if best.name == "" || next.Last.Index > best.Last.Index {
				best = next
			}
		case <-overdue:
			return "", 0
		case <-ctx.Done():
			return "", 0
		}
	}
	return best.name, time.Since(began)
}

// Slow reports whether this member's disk is slow.
func (m *Member) Slow() bool { return m.store.timer.writeTook() >= slowWrite }

// SlowDisks names the members whose disks are slow, or returns nil.
func (m *Member) SlowDisks() error {
	var found []error
	for _, name := range m.cfg.Members {
		took := m.peers.lastPosition(name).WriteTook
		effect := "it leaves the lead to others"
		switch {
		case name == m.cfg.Name:
			took = m.store.timer.writeTook()
			effect = "commands wait for it unless most controllers have quick disks"
		case !m.peers.heardLately(name):
			continue
		}
		if took >= slowWrite {
			found = append(found, fmt.Errorf("the disk of controller %s is slow, at %.1f s for a write: %s", name, took.Seconds(), effect))
		}
	}
	return errors.Join(found...)
}
