package raftgroup

import (
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// Raft's terms and indexes can be compared only within one history. A site begins another whenever it starts
// empty or recovers, and a backup from before that may have the higher term. So each history has a generation:
// the time at which it began, in Unix microseconds. Members of two generations exchange no Raft message.

// GenerationAt is the generation of a history that begins at a time.
func GenerationAt(now time.Time) uint64 { return uint64(max(now.UnixMicro(), 1)) }

// inheritedGeneration is the generation of data that 0.4.0 or earlier wrote, from two facts in Unix seconds that all
// its members share: the time of its last recovery or, if it had none, its first epoch. It is 0 if there is neither.
func inheritedGeneration(recoveredAtS, epoch uint64) uint64 {
	const perSecond = uint64(time.Second / time.Microsecond)
	if recoveredAtS > 0 {
		return recoveredAtS*perSecond + 1 // after a start in that same second
	}
	return epoch * perSecond
}

// siteGeneration is the leader's generation or, with no leader, the latest generation that is not outlived. It is 0 if no
// history has begun.
func siteGeneration(cfg settings, heard map[string]position) (generation uint64) {
	for _, p := range heard {
		if p.mismatch(cfg) != "" {
			continue
		}
		if p.Leading {
			return p.Generation
		}
		if !p.outlived(heard) {
			generation = max(generation, p.Generation)
		}
	}
	return generation
}

// outlived reports whether a member holds a recovery that never led, while the history that it was to replace recorded
// later entries. That history had not lost its quorum, and has changes that the recovery lacks.
func (p position) outlived(heard map[string]position) bool {
	for _, other := range heard {
		if p.Recovered && other.Generation < p.Generation && GenerationAt(other.RecordedAt) > p.Generation {
			return true
		}
	}
	return false
}

// recordedAt is the time of the last entry in the log that has one, up to an index, or zero.
func (s *store) recordedAt(last uint64) time.Time {
	var log raft.Log
	for index := last; s.cfg.EntryTime != nil && s.GetLog(index, &log) == nil; index-- {
		if log.Type == raft.LogCommand {
			return s.cfg.EntryTime(log.Data)
		}
	}
	return time.Time{}
}

// foreign says why a member's data is of another generation, or is empty.
func (p position) foreign(noun string, generation uint64) string {
	if p.Generation == 0 || p.Generation == generation {
		return ""
	}
	began := func(generation uint64) string {
		return time.UnixMicro(int64(generation)).UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("holds another %s, such as one from before a recovery or an empty start: its own began at %s, and the site's at %s. "+
		"If the site's is the right one, stop that controller, move its data directory aside and start it again",
		noun, began(p.Generation), began(generation))
}

// aheadOfRecovery warns that a member has entries that a recovery, which has yet to lead, would drop. Otherwise it is empty.
func (p position) aheadOfRecovery(heard map[string]position) string {
	for name, other := range heard {
		switch from := other.RecoveredFrom; {
		case from == nil || !(entryID{from.Term, from.Index}).before(p.Last):
		case from.Generation == p.Generation:
			return ". But it has entries that " + name + " lacked when it was recovered: to keep those, recover from this controller instead"
		case from.Generation == 0 && p.Generation < other.Generation:
			return ". But unless it is from before an earlier recovery, it has entries that " + name +
				" lacked when an older release recovered it: to keep those, recover from this controller instead"
		}
	}
	return ""
}

// mismatch says why a member cannot work with this one whatever its data, or is empty.
func (p position) mismatch(cfg settings) string {
	switch {
	case p.Format != cfg.EntryFormat:
		return fmt.Sprintf("stores format %d, and this release format %d: all controllers must run one release", p.Format, cfg.EntryFormat)
	case !slices.Equal(p.Members, cfg.Members):
		return fmt.Sprintf("counts %v as the voting controllers, not %v", p.Members, cfg.Members)
	}
	return ""
}
