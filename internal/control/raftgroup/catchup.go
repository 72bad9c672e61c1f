package raftgroup

import (
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// This file is the guard's part in bringing a follower's log up to the leader's, and in knowing whether it is.

var errInstalling = errors.New("this controller is still installing a snapshot")

// settled is the index up to which this member's snapshot stands for its log. Those entries are committed, so every later
// leader has the same ones.
func (g *guard) settled() uint64 {
	meta, node := g.store.snapshot(), g.node.Load()
	if meta == nil || node == nil {
		return 0
	}
	return min(meta.Index, node.AppliedIndex()) // A snapshot may be stored and yet fail to be restored.
}

// fitAppend rewrites an append so that the library treats it as the Raft paper says.
func (g *guard) fitAppend(r *raft.AppendEntriesRequest) {
	// The library commits up to its own last entry, though only those up to the append's last are known to be the leader's.
	r.LeaderCommitIndex = min(r.LeaderCommitIndex, lastIndexOf(r))
	// It also refuses an append that begins within its snapshot, however often that is repeated.
	if settled := g.settled(); r.PrevLogEntry <= settled {
		r.PrevLogEntry, r.PrevLogTerm = 0, 0
		r.Entries = slices.DeleteFunc(r.Entries, func(log *raft.Log) bool { return log.Index <= settled })
	}
	for _, log := range r.Entries {
		g.store.cfg.pinMembers(log)
	}
}

func lastIndexOf(r *raft.AppendEntriesRequest) uint64 { return r.PrevLogEntry + uint64(len(r.Entries)) }

// receiveSnapshot answers a request to install a snapshot. Raft reads it on its main goroutine with no deadline, so it is given
// a pipe that has one. Otherwise a sender that was cut off would stop this member too.
func (g *guard) receiveSnapshot(rpc raft.RPC, r *raft.InstallSnapshotRequest) {
	in, out := net.Pipe()
	replies := make(chan raft.RPCResponse, 1)
	go func() {
		defer out.Close()
		replies <- g.install(r, patientConn{out, snapshotSilence})
	}()
	_, _ = io.Copy(in, rpc.Reader) // Raft checks the length.
	_ = in.Close()
	_, _ = io.Copy(io.Discard, rpc.Reader) // The transport would read what is left as a message.
	reply := <-replies
	rpc.Respond(reply.Response, reply.Error)
}

// install acknowledges at once a snapshot that holds nothing new, so that a leader that gave up waiting gets further with its
// next try.
func (g *guard) install(r *raft.InstallSnapshotRequest, body io.Reader) raft.RPCResponse {
	if !g.installing.CompareAndSwap(false, true) {
		return raft.RPCResponse{Error: errInstalling}
	}
	defer g.installing.Store(false)
	if node := g.node.Load(); r.LastLogIndex <= node.AppliedIndex() && r.Term == node.CurrentTerm() {
		return raft.RPCResponse{Response: &raft.InstallSnapshotResponse{Term: r.Term, Success: true}}
	}
	r.Configuration = raft.EncodeConfiguration(configurationOf(g.store.cfg.Members))
	replies := make(chan raft.RPCResponse, 1)
	g.deliver(raft.RPC{Command: r, Reader: body, RespChan: replies})
	select {
	case reply := <-replies:
		return reply
	case <-g.done:
		return raft.RPCResponse{Error: raft.ErrRaftShutdown}
	}
}

// InstallSnapshot sends a snapshot for as long as it makes progress. The library's own limit goes by size alone.
func (g *guard) InstallSnapshot(
	id raft.ServerID, to raft.ServerAddress, r *raft.InstallSnapshotRequest, reply *raft.InstallSnapshotResponse, body io.Reader,
) error {
	if !g.still(raft.Leader, r.Term) {
		return errTermOver
	}
	g.noteCaughtUp(string(id), contact{})
	return g.bulk.InstallSnapshot(id, to, r, reply, body)
}

// noteAppend records what a follower's reply shows of its log. The append was made at the time given.
func (g *guard) noteAppend(name string, r *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse, madeAt time.Time) {
	switch last := lastIndexOf(r); {
	case !reply.Success:
		g.noteCaughtUp(name, contact{})
	case last > 0 && last >= r.LeaderCommitIndex: // A heartbeat names no entry.
		g.noteCaughtUp(name, contact{r.Term, madeAt})
	}
}

func (g *guard) noteCaughtUp(name string, c contact) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.caughtUp[name] = c
}

// keepsUp reports whether a follower has shown, in this term, that it holds all that was committed a moment ago.
func (g *guard) keepsUp(name string, term uint64) bool {
	const longestLag = 5 * time.Second
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.caughtUp[name].term == term && time.Since(g.caughtUp[name].sentAt) < longestLag
}
