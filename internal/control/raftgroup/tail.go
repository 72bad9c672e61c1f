package raftgroup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// Only a member that holds the floor's entry can be elected. If every such member's disk is full, none can. The others may not
// drop that entry, since they cannot tell it from a committed one that a restored disk has lost. So they copy it before they
// join. The floor's log is the most complete of all, and so it has every entry that was committed.

// tail answers an extent with the entries that follow the last one which both members have.
type tail struct {
	Generation uint64     `json:"generation_us"`
	Entries    []logEntry `json:"entries"`
}

// entriesAfter is empty if a snapshot has replaced some of them.
func (f *logFile) entriesAfter(index uint64) []logEntry {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if at, found := f.held.find(index + 1); found && index > 0 {
		return slices.Clone(f.held.Entries[at:])
	}
	return nil
}

// tellTail answers a connection of kindTail.
func (s *store) tellTail(conn net.Conn) {
	var asker extent
	if json.NewDecoder(io.LimitReader(conn, maxCompareBytes)).Decode(&asker) == nil {
		_ = json.NewEncoder(conn).Encode(tail{s.position().Generation, s.entriesAfter(s.extent().lastShared(asker))}) // The other end asks again.
	}
}

// copyStrandedTail brings this member's log up to its floor, if only members that cannot write hold the floor's entry.
func (m *Member) copyStrandedTail(ctx context.Context, floor position, heard map[string]position) error {
	var holders []string
	for name, p := range heard {
		if p.Leading {
			return nil
		}
		if p.Generation == floor.Generation && p.Held != nil && *p.Held == floor.Last {
			holders = append(holders, name)
		}
	}
	if heard[m.cfg.Name].Generation != floor.Generation || len(holders) == 0 || slices.Contains(holders, m.cfg.Name) ||
		slices.ContainsFunc(holders, func(name string) bool { return !m.cannotWrite(ctx, name) }) {
		return nil
	}
	found, err := askAbout[tail](ctx, m.peers, holders[0], kindTail, m.store.extent(), peerTimeout)
	var logs []*raft.Log
	var last entryID
	for _, entry := range found.Entries {
		logs, last = append(logs, entry.log()), entryID{entry.Term, entry.Index}
	}
	if err == nil && found.Generation == floor.Generation && last == floor.Last {
		err = m.store.StoreLogs(logs)
	}
	if err != nil {
		return fmt.Errorf("waiting to copy the last entries of %s, which cannot write: %w", holders[0], err)
	}
	return nil
}

// cannotWrite has a member try its disk. One that is slow to say may yet lead, and is not waited for.
func (m *Member) cannotWrite(ctx context.Context, name string) bool {
	failed := make(chan bool, 1)
	m.running.Go(func() {
		p, _ := m.peers.ask(ctx, name, kindProbe)
		failed <- p.WriteError != ""
	})
	select {
	case cannot := <-failed:
		return cannot
	case <-time.After(peerTimeout):
		return false
	}
}
