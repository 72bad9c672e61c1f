package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// A member that starts cannot tell whether its disk has lost a vote or an entry. But some other member knows of every
// vote and entry that counted. So before it answers any Raft message, a member learns its floor: the highest term and
// last entry among all members, or those of a leader that has just committed without it. From then on it behaves as if it
// had voted in that term, and held that entry.
//
// That entry may never have been committed, and may be lost with the one disk that had it. Nobody could then lead. So the floor
// falls to the last entry on any disk once every member says that it lacks the floor's, unless that is a sign of a greater loss.

// entryID identifies a log entry.
type entryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (m entryID) before(other entryID) bool {
	return cmp.Or(cmp.Compare(m.Term, other.Term), cmp.Compare(m.Index, other.Index)) < 0
}

// position is a member's account of its log, disk and clocks. Members ask each other for it when they join, and then each
// second.
type position struct {
	Format  uint64   `json:"format"`
	Members []string `json:"members"`
	// Generation is 0 until the member has one. Its JSON name differs from that in releases before 0.5.0, which counted
	// seconds.
	Generation uint64 `json:"generation_us"`
	// Recovered is set from a recovery until the next entry.
	Recovered     bool      `json:"recovered"`
	RecoveredFrom *Position `json:"recovered_from,omitempty"`
	// Term, Last and Applied include the member's floor. The entries up to the index Applied are known to be committed.
	Term    uint64  `json:"term"`
	Last    entryID `json:"last"`
	Applied uint64  `json:"applied,omitempty"`
	// Held is the last entry on its disk.
	Held entryID `json:"held"`
	// Copying is set while a member that joined with a blank disk has yet to catch up.
	Copying bool `json:"copying,omitempty"`
	Leading bool `json:"leading"`
	// Leaving is set while it is about to stop: see AwaitSpared.
	Leaving bool `json:"leaving,omitempty"`
	// Lagging names the followers that answer a leader, but lack entries that it has committed.
	Lagging []string `json:"lagging,omitempty"`
	// Unheard names the members that it cannot connect to.
	Unheard []string `json:"unheard,omitempty"`
	// NextTerm is the last term that it has begun to write.
	NextTerm uint64 `json:"next_term,omitempty"`
	// RecordedAt is the time of the last entry in its log that has one.
	RecordedAt time.Time `json:"recorded_at,omitzero"`
	// Mending is set while the member has yet to replace data that it found damaged. Damage is what it tells operators.
	Mending bool   `json:"mending"`
	Damage  string `json:"damage,omitempty"`
	// WriteError is why its last write failed, if it did.
	WriteError string `json:"write_error,omitempty"`
	// WriteTook is how long its writes take.
	WriteTook time.Duration `json:"write_ns,omitempty"`
	// Committed is set if the member, asked to, has just committed an entry as leader.
	Committed bool `json:"committed"`
	// Vouched is what Member.Vouched reports.
	Vouched bool `json:"vouched,omitempty"`
	// Intact is set if its disk is known not to have been rolled back.
	Intact bool `json:"intact,omitempty"`
	// Wall is its own wall clock, and Site the site's time, if it has led or been told it.
	Wall time.Time `json:"wall"`
	Site time.Time `json:"site"`
}

// blank reports whether the member has never joined with this disk.
func (p position) blank() bool { return p.Term == 0 }

func (p *position) raiseTo(other position) {
	p.Term, p.Applied = max(p.Term, other.Term), max(p.Applied, other.Applied)
	if p.Last.before(other.Last) {
		p.Last = other.Last
	}
}

// lossError says that waiting will not help, because no quorum still has the history that this member's data belongs to.
type lossError string

const errMostLost = lossError("most controllers have lost their data, and commands may be missing: run `ebbgate recover` on one that has not")

func (e lossError) Error() string { return string(e) }

// Lost reports whether the member holds data that can never be used again without a recovery, because it is of another
// generation, or because most members have lost theirs. A group whose data is expendable empties such a member.
func (m *Member) Lost(ctx context.Context) bool {
	own := m.answer(ctx, kindPosition)
	if m.Leader() != "" || own.blank() && !own.Mending {
		return false
	}
	_, err := floorOf(m.cfg, m.askOthers(ctx, own))
	_, lost := errors.AsType[lossError](err)
	return lost
}

// floorOf computes a member's floor from the positions heard since it started, its own included. The error says what the
// member must wait for.
func floorOf(cfg settings, heard map[string]position) (position, error) {
	floor := position{Generation: siteGeneration(cfg, heard)}
	if why := heard[cfg.Name].foreign(cfg.Noun, floor.Generation); why != "" {
		return floor, lossError(cfg.Name + " " + why + heard[cfg.Name].aheadOfRecovery(heard))
	}
	var silent []string
	var blanks, incomplete int
	var held position
	var mending []string
	var committed, recovered bool
	for _, name := range cfg.Members {
		p, ok := heard[name]
		switch {
		case !ok:
			silent = append(silent, name)
			continue
		case p.mismatch(cfg) != "":
			silent = append(silent, fmt.Sprintf("%s (it %s)", name, p.mismatch(cfg)))
			continue
		case p.foreign(cfg.Noun, floor.Generation) != "":
			p = position{} // It knows as much of this history as one that was wiped.
		}
		if p.blank() || p.Mending {
			blanks++
		}
		if p.blank() || p.Mending || p.Copying {
			incomplete++
		}
		if p.Mending {
			mending = append(mending, name)
		}
		floor.raiseTo(p)
		held.raiseTo(position{Last: p.Held})
		committed, recovered = committed || p.Committed, recovered || p.Recovered
	}
	switch {
	case committed:
	case len(silent) > 0:
		return floor, fmt.Errorf("waiting to hear from %s, or from a leader that has a quorum without this controller",
			strings.Join(silent, ", "))
	case blanks < cfg.quorum() || recovered:
	case len(mending) > 0:
		return floor, lossError("the data of " + strings.Join(mending, ", ") + " was damaged, so commands may be missing from most controllers: " +
			"run `ebbgate recover` on one whose data is whole, or on a backup")
	case floor.Last.Index > 1:
		return floor, errMostLost
	}
	if len(silent) == 0 && held.Last.before(floor.Last) {
		if incomplete >= cfg.quorum() || held.Last.Index < floor.Applied {
			return floor, errMostLost
		}
		floor.Last = held.Last
	}
	return floor, nil
}

// reviewFloor copies the floor's entry while nobody leads, or lowers the floor if no member holds that entry any longer. It returns
// once this member does, or ctx ends.
func (m *Member) reviewFloor(ctx context.Context, j *joined) {
	defer j.loss.Store(nil)
	for clock.Wait(ctx, time.Second) && m.store.lastEntry().before(j.guard.floor.Load().Last) {
		var loss *lossError
		if m.Leader() == "" {
			heard := m.askOthers(ctx, m.answer(ctx, kindPosition))
			m.copyTail(ctx, j.guard, heard)
			found, err := floorOf(m.cfg, heard)
			if floor := *j.guard.floor.Load(); err == nil && found.Last.before(floor.Last) {
				m.cfg.Log.Warn("no longer waiting for entries that only a lost disk had", "after", found.Last.Index, "last", floor.Last.Index)
				floor.Last = found.Last
				j.guard.floor.Store(&floor)
			} else if why, lost := errors.AsType[lossError](err); lost {
				loss = &why
			}
		}
		j.loss.Store(loss)
	}
}

// join returns once the member takes part in Raft, or nil if ctx ends first.
func (m *Member) join(ctx context.Context) *joined {
	var logged string
	var loggedAt time.Time
	for began := time.Now(); ; {
		j, err := m.tryJoin(ctx)
		if err == nil {
			m.generation.Store(j.guard.floor.Load().Generation)
			m.joined.Store(j)
			m.cfg.Log.Info("joined the controllers", "term", j.guard.floor.Load().Term, "index", j.guard.floor.Load().Last.Index)
			return j
		}
		if m.store.position().Mending {
			err = fmt.Errorf("this controller %s: %w", m.store.damage(), err)
		}
		m.waiting.Store(&err)
		// An error can differ at every try, as by a temporary file's name.
		if err.Error() != logged && min(time.Since(began), time.Since(loggedAt)) > peerTimeout {
			logged, loggedAt = err.Error(), time.Now()
			m.cfg.Log.Warn("cannot join the controllers yet", "reason", err)
		}
		pause := 2 * m.RetryPause()
		if _, differs := errors.AsType[differError](err); differs {
			pause = mendPause // Each try replays the history.
		}
		if !clock.Wait(ctx, pause) {
			return nil
		}
	}
}

func (m *Member) tryJoin(ctx context.Context) (*joined, error) {
	var err error
	floor := position{}
	if !m.cfg.Unguarded {
		floor, err = m.findFloor(ctx)
		if err != nil {
			return nil, err
		}
	}
	if err := m.store.adopt(floor, m.cfg.Members); err != nil {
		if floor.Generation == m.store.position().Generation {
			m.generation.Store(floor.Generation) // So another group on this full disk can start, and answer for its own data.
		}
		return nil, fmt.Errorf("cannot write to %s: %w", m.cfg.Dir, err)
	}
	guard := newGuard(ctx, m.peers, m.store, floor, m.RetryPause())
	votes := voteStore{raft.NewInmemStore(), m.store, ctx}
	node, err := raft.NewRaft(raftConfig(m.cfg.Config), machineView{m.cfg.Machine, m.store.logFile},
		logView{m.store, guard.settled}, votes, snapshotView{m.store.snapshots, m.cfg.Members}, guard)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot read %s: %w", m.cfg.Dir, err), guard.Close())
	}
	guard.serve(node)
	return &joined{raft: node, guard: guard}, nil
}

// generationStands reports whether the member's own generation is the site's: nobody has another, and a leader or everyone has been heard.
func generationStands(cfg settings, heard map[string]position) bool {
	enough := len(heard) == len(cfg.Members)
	for _, p := range heard {
		if p.Generation != heard[cfg.Name].Generation {
			return false
		}
		enough = enough || p.Leading
	}
	return enough && heard[cfg.Name].Generation != 0
}

// findFloor asks the others. If what they say is not enough, it has the leader commit an entry.
func (m *Member) findFloor(ctx context.Context) (position, error) {
	own := m.answer(ctx, kindPosition)
	heard := m.askOthers(ctx, own)
	if generationStands(m.cfg, heard) { // So another group need not wait while this one's members store different formats.
		m.generation.Store(own.Generation)
	}
	floor, err := floorOf(m.cfg, heard)
	for name, p := range heard {
		if err == nil || !p.Leading || p.mismatch(m.cfg) != "" || own.foreign(m.cfg.Noun, p.Generation) != "" {
			continue
		}
		if vouched, failed := m.peers.ask(ctx, name, kindCommit); failed == nil {
			heard[name] = vouched
			floor, err = floorOf(m.cfg, heard)
		}
	}
	if err == nil {
		err = m.compare(ctx, heard)
	}
	if err != nil || floor.Generation != 0 {
		return floor, err
	}
	// Every member has answered, and is blank. Only the first by name begins the history, so that all take the same
	// generation.
	if first := m.cfg.Members[0]; first != m.cfg.Name {
		return floor, fmt.Errorf("waiting for %s to begin the %s", first, m.cfg.Noun)
	}
	m.founded.Store(true)
	m.Vouch()
	floor.Generation = GenerationAt(m.cfg.Clock.UTC())
	if m.cfg.FirstGeneration != nil {
		floor.Generation = m.cfg.FirstGeneration()
	}
	return floor, nil
}

// askOthers collects positions.
func (m *Member) askOthers(ctx context.Context, own position) map[string]position {
	heard := map[string]position{m.cfg.Name: own}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, name := range m.cfg.others() {
		asking.Go(func() {
			if p, err := m.peers.ask(ctx, name, kindPosition); err == nil {
				mu.Lock()
				defer mu.Unlock()
				heard[name] = p
			}
		})
	}
	asking.Wait()
	return heard
}

// answer gives this member's position. It includes the member's own floor,
// which stands for promises that its disk may not show yet.
func (m *Member) answer(ctx context.Context, asked kind) position {
	if asked == kindProbe {
		m.store.probeNow()
	}
	j := m.joined.Load()
	committed := asked == kindCommit && j != nil && await(ctx, j.raft.Barrier(peerTimeout)) == nil
	var applied uint64
	if j != nil {
		applied = j.raft.AppliedIndex() // It is read first, so that it is never beyond Held.
	}
	p := m.store.position()
	p.Applied, p.RecoveredFrom = applied, m.store.recoveredFrom()
	p.RecordedAt = m.store.recordedAt(p.Last.Index)
	p.NextTerm = m.store.nextTerm.Load()
	p.Damage = m.store.damage()
	p.WriteTook = m.store.timer.writeTook()
	if j != nil {
		p.raiseTo(*j.guard.floor.Load())
	}
	p.Members, p.Unheard, p.Leaving = m.cfg.Members, m.peers.unheard(), m.leaving()
	p.Committed, p.Vouched, p.Intact = committed, m.Vouched(), m.store.bookmark.intact.Load()
	p.Wall = m.cfg.Clock.UTC()
	if m.cfg.SiteTime != nil {
		p.Site = m.cfg.SiteTime()
	}
	if lead, leading := m.Leading(); leading {
		p.Leading, p.Lagging = true, m.lagging(lead)
	}
	return p
}

func raftConfig(cfg Config) *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID = raft.ServerID(cfg.Name)
	c.HeartbeatTimeout = cfg.Patience()
	c.ElectionTimeout = cfg.Patience()
	c.LeaderLeaseTimeout = cfg.Patience()
	c.SnapshotInterval, c.SnapshotThreshold, c.TrailingLogs = time.Minute, 4096, 1024
	c.Logger = raftLogger(cfg.Log)
	return c
}
