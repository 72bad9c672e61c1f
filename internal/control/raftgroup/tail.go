package raftgroup

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"math"
	"net"
	"slices"

	"github.com/hashicorp/raft"
)

// Only a member that holds the floor's entry can be elected. If every such member's disk is full, none can. The others may not
// drop that entry, since they cannot tell it from a committed one that a restored disk has lost. So they copy it while nobody
// leads. The floor's log is the most complete of all, and so it has every entry that was committed.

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

// copyTail brings this member's log up to its floor, from a member that holds the floor's entry. After a failure the caller tries again.
func (m *Member) copyTail(ctx context.Context, g *guard, heard map[string]position) {
	if slices.ContainsFunc(slices.Collect(maps.Values(heard)), func(p position) bool { return p.Leading }) {
		return
	}
	floor, own := g.floor.Load(), m.store.extent()
	for name, p := range heard {
		if p.Generation != floor.Generation || p.Held.before(floor.Last) {
			continue
		}
		found, err := askAbout[tail](ctx, m.peers, name, kindTail, own, peerTimeout)
		if err != nil || found.Generation != floor.Generation || len(found.Entries) == 0 {
			continue
		}
		shared, last := found.Entries[0].Index-1, found.Entries[len(found.Entries)-1]
		if g.behind(last.Term, last.Index) || last.Term > g.node.Load().CurrentTerm() {
			continue
		}
		r := &raft.AppendEntriesRequest{RPCHeader: fromNobody, Term: g.node.Load().CurrentTerm(), PrevLogEntry: shared, PrevLogTerm: own.termAt(shared)}
		for _, entry := range found.Entries {
			r.Entries = append(r.Entries, entry.log())
		}
		select {
		case g.copied <- r:
		case <-ctx.Done():
		}
		return
	}
}

// appendCopied gives Raft a copied tail, as an append that names no leader and commits nothing. A log may always give way
// to a more complete one, so the member must still be behind when Raft reads that. Only filter may call this, since it
// holds back every leader's appends meanwhile.
func (g *guard) appendCopied(r *raft.AppendEntriesRequest) {
	idle := make(chan raft.RPCResponse, 1)
	g.deliver(raft.RPC{Command: &raft.AppendEntriesRequest{RPCHeader: fromNobody}, RespChan: idle}) // Its term is too old to do anything.
	select {
	case reply := <-idle:
		if reply.Error != nil || !g.installing.CompareAndSwap(false, true) { // That holds back snapshots too.
			return
		}
		defer g.installing.Store(false)
		if last := g.store.lastEntry(); g.behind(last.Term, last.Index) {
			g.fitAppend(r)
			g.deliver(unanswered(r))
		}
	case <-g.done:
	}
}

// termAt is the term of an entry within the extent.
func (e extent) termAt(index uint64) uint64 {
	earliest := uint64(math.MaxUint64)
	for term, end := range e.Ends {
		if end >= index {
			earliest = min(earliest, term)
		}
	}
	return earliest
}
