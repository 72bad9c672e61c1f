package raftgroup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"
)

// Releases up to 0.6.0 could leave members with different entries of one index and term, or with different snapshots. Raft
// takes such histories for equal, so each leader would answer from its own. Before it first joins, a member with data from
// those releases therefore compares its Facts with each other member's, at the last entry that both have. If they differ, it
// waits for a person. See journal/ledgers-that-differ.md.

const (
	// compareTime allows for reading a large snapshot.
	compareTime = 2 * time.Minute
	// maxCompareBytes is far over the facts of any state.
	maxCompareBytes = 64 << 20
)

// extent names the entries at which a member can give its facts.
type extent struct {
	// First is the index of its snapshot, or 0.
	First uint64 `json:"first"`
	// Ends has the last index of each term.
	Ends map[uint64]uint64 `json:"ends"`
}

// facts answers an extent. Index is 0 if the members have no entry in common.
type facts struct {
	Index uint64   `json:"index"`
	Facts []string `json:"facts"`
}

func (f *logFile) extent() extent {
	f.mu.RLock()
	defer f.mu.RUnlock()
	e := extent{Ends: map[uint64]uint64{}}
	if meta := f.held.Snapshot; meta != nil {
		e.First, e.Ends[meta.Term] = meta.Index, meta.Index
	}
	for _, entry := range f.held.Entries {
		e.Ends[entry.Term] = max(e.Ends[entry.Term], entry.Index)
	}
	return e
}

func (e extent) lastShared(other extent) (index uint64) {
	for term, end := range e.Ends {
		if shared := min(end, other.Ends[term]); shared >= max(e.First, other.First) {
			index = max(index, shared)
		}
	}
	return index
}

func (s *store) factsAt(index uint64) ([]string, error) {
	if index == 0 || s.cfg.Facts == nil {
		return nil, nil
	}
	return s.cfg.Facts(func(last uint64, restore func(uint64, io.Reader) error, apply func([]byte) error) error {
		return s.history(min(last, index), func(at uint64, snapshot io.Reader) error {
			if at > index {
				return fmt.Errorf("a snapshot has just replaced entry %d", index)
			}
			return restore(at, snapshot)
		}, apply)
	})
}

// tellFacts answers a connection of kindFacts. After a failure the other end asks again.
func (s *store) tellFacts(conn net.Conn) {
	var asker extent
	if json.NewDecoder(io.LimitReader(conn, maxCompareBytes)).Decode(&asker) != nil {
		return
	}
	_ = conn.SetDeadline(time.Now().Add(compareTime))
	index := s.extent().lastShared(asker)
	if found, err := s.factsAt(index); err == nil {
		_ = json.NewEncoder(conn).Encode(facts{index, found})
	}
}

// askAbout tells a member this one's extent, and returns its answer.
func askAbout[Answer any](ctx context.Context, p *peers, name string, k kind, own extent, patience time.Duration) (answer Answer, err error) {
	conn, err := p.dial(ctx, name, k)
	if err != nil {
		return answer, err
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(patience))
	if err = json.NewEncoder(conn).Encode(own); err == nil {
		err = json.NewDecoder(io.LimitReader(conn, maxCompareBytes)).Decode(&answer)
	}
	return answer, err
}

// compare returns an error unless this member agrees with each member of its history that it has heard.
func (m *Member) compare(ctx context.Context, heard map[string]position) error {
	own := heard[m.cfg.Name]
	if m.cfg.Facts == nil || own.blank() || m.store.number(keyCompared) != 0 {
		return nil
	}
	for _, name := range m.cfg.others() {
		if p := heard[name]; p.blank() || p.mismatch(m.cfg) != "" || p.Generation != own.Generation {
			continue
		}
		theirs, err := askAbout[facts](ctx, m.peers, name, kindFacts, m.store.extent(), compareTime)
		var ours []string
		if err == nil {
			ours, err = m.store.factsAt(theirs.Index)
		}
		if err != nil {
			return fmt.Errorf("waiting to compare its %s with that of %s: %w", m.cfg.Noun, name, err)
		}
		if extra, missing := without(ours, theirs.Facts), without(theirs.Facts, ours); len(extra)+len(missing) > 0 {
			return differError(fmt.Sprintf("an earlier release left this controller and %s with different %ss. Only on %s: %s. Only on %s: %s. "+
				"Run `ebbgate recover` on the one to keep, and then repeat what it lacks",
				name, m.cfg.Noun, m.cfg.Name, listed(extra), name, listed(missing)))
		}
	}
	return nil
}

// differError says how two members' histories differ.
type differError string

func (e differError) Error() string { return string(e) }

func without(all, others []string) []string {
	others = slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(slices.Clone(all), func(fact string) bool {
		_, found := slices.BinarySearch(others, fact)
		return found
	})
}

func listed(facts []string) string {
	const most = 20
	switch {
	case len(facts) == 0:
		return "nothing"
	case len(facts) > most:
		return fmt.Sprintf("%s; and %d more", strings.Join(facts[:most], "; "), len(facts)-most)
	}
	return strings.Join(facts, "; ")
}
