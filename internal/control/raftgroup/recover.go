package raftgroup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/raft"
)

// recoveryEntries is how many a recovery adds. The last names the members, as no other entry but a history's first does.
const recoveryEntries = 2

// Position is where a member's log ends. Of two members, the one with the higher Generation, then Term, then Index has the
// newer data.
type Position struct {
	Generation uint64 `json:"generation_us"`
	Term       uint64 `json:"term"`
	Index      uint64 `json:"index"`
}

func (p Position) String() string {
	if p.Generation == 0 {
		return fmt.Sprintf("an earlier generation, term %d, index %d", p.Term, p.Index)
	}
	return fmt.Sprintf("generation %d, term %d, index %d", p.Generation, p.Term, p.Index)
}

// Contents describes a stopped member's data.
type Contents struct {
	Position
	// RecoveredFrom is the position before a recovery that has yet to lead, if this is one.
	RecoveredFrom *Position
	// RecordedAt is the time of the last entry, not counting that recovery's. It is zero if only a snapshot has it.
	RecordedAt time.Time
	Members    []string
}

// recoveredFrom is Contents.RecoveredFrom. Releases up to 0.6.0 did not store it, so it is then read from the log, with no generation.
func (s *store) recoveredFrom() (from *Position) {
	own := s.position()
	if !own.Recovered {
		return nil
	}
	if stored, _ := s.Get([]byte(keyRecoveredFrom)); json.Unmarshal(stored, &from) == nil {
		return from
	}
	index, log := own.Last.Index, raft.Log{}
	for index > recoveryEntries && s.GetLog(index, &log) == nil && log.Type == raft.LogConfiguration {
		index -= recoveryEntries
	}
	return &Position{Term: s.extent().termAt(index), Index: index}
}

// Inspect reads a stopped member's data, even if it is no longer among the members. Only cfg's Dir and Log are used.
// The group's Check is given the history.
func Inspect(cfg Config, group Group) (Contents, error) {
	return withStopped(newSettings(cfg, group), func(*store) error { return nil })
}

// Recover makes a stopped member's data the truth for cfg.Members, who must
// then all start, the others with empty directories. It adds one entry, and raises the
// generation, so that the lost members cannot come back with their old data.
func Recover(cfg Config, group Group, entry []byte) (Contents, error) {
	if err := cfg.checkVotes(); err != nil {
		return Contents{}, fmt.Errorf("%w: to keep its data, copy its directory to one that is, and recover there", err)
	}
	return withStopped(newSettings(cfg, group), func(s *store) error {
		own := s.position()
		term, last := own.Term+1, own.Last.Index+recoveryEntries
		next := change{
			Entries: []logEntry{{Term: term, Index: last - 1, Type: raft.LogCommand, Data: entry}, membersEntry(entryID{term, last}, s.cfg.Members)},
			Values: numbers(map[string]uint64{
				keyGeneration: max(own.Generation+1, GenerationAt(cfg.Clock.UTC())), keyTerm: term, keyRecoveredIndex: last, keyMending: 0,
			}),
		}
		next.Values[keyMembers], _ = json.Marshal(s.cfg.Members) // Strings always can be.
		next.Values[keyRecoveredFrom], _ = json.Marshal(cmp.Or(s.recoveredFrom(), &Position{own.Generation, own.Last.Term, own.Last.Index}))
		return s.commit(next)
	})
}

func withStopped(cfg settings, alter func(*store) error) (contents Contents, err error) {
	if _, err := os.Stat(filepath.Join(cfg.Dir, cfg.logName())); err != nil {
		return contents, fmt.Errorf("%s holds no controller's data: %w", cfg.Dir, err)
	}
	s, err := lockStore(cfg)
	if err != nil {
		return contents, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if _, err := s.load(); err != nil {
		return contents, err
	}
	if s.lastEntry().Index == 0 {
		return contents, fmt.Errorf("%s holds no controller's data", cfg.Dir)
	}
	if err := alter(s); err != nil {
		return contents, err
	}
	_, members, err := s.check()
	own := s.position()
	contents = Contents{Position: Position{own.Generation, own.Last.Term, own.Last.Index}, RecoveredFrom: s.recoveredFrom(), Members: members}
	contents.RecordedAt = s.recordedAt(cmp.Or(contents.RecoveredFrom, &contents.Position).Index)
	return contents, err
}
