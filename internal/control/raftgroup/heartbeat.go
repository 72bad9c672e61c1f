package raftgroup

import (
	"time"

	"github.com/hashicorp/raft"
)

// A heartbeat must be answered while Raft's main goroutine waits for the disk. The library does that by changing its state
// and term from another goroutine, which can give one term two leaders (hashicorp/raft issue 695). So the guard answers
// heartbeats itself, and Raft reads the latest on its main goroutine, like any other message.
//
// The answer says only that this member has not voted in a later term. It promises nothing, and so needs no write.

// heartbeat is one that the guard has accepted.
type heartbeat struct {
	*raft.AppendEntriesRequest
	at time.Time
}

// SetHeartbeatHandler leaves Raft's handler unused.
func (*guard) SetHeartbeatHandler(func(raft.RPC)) {}

func (g *guard) answerHeartbeat(rpc raft.RPC) {
	node := g.node.Load()
	if node == nil || g.store.stuck() {
		rpc.Respond(nil, errStuck)
		return
	}
	beat, _ := rpc.Command.(*raft.AppendEntriesRequest)
	term := max(node.CurrentTerm(), beat.Term)
	if beat.Term == term {
		g.noteHeartbeat(beat)
	}
	name := []byte(g.store.cfg.Name)
	rpc.Respond(&raft.AppendEntriesResponse{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: name, Addr: name},
		Term:      term, LastLog: node.LastIndex(), Success: beat.Term == term,
	}, nil)
}

func (g *guard) noteHeartbeat(beat *raft.AppendEntriesRequest) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if beat.Term < g.ledTerm {
		return
	}
	g.ledTerm = beat.Term
	g.heartbeat.Store(&heartbeat{beat, time.Now()})
	select {
	case g.unreadHeartbeat <- struct{}{}:
	default:
	}
}

// passHeartbeats gives Raft the latest heartbeat whenever it is free.
func (g *guard) passHeartbeats() {
	for {
		select {
		case <-g.done:
			return
		case <-g.unreadHeartbeat:
			g.deliver(unanswered(g.heartbeat.Load().AppendEntriesRequest))
		}
	}
}

// fromNobody heads a message that the guard makes for its own Raft.
var fromNobody = raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}

// unanswered is a message whose reply nobody reads.
func unanswered(request any) raft.RPC {
	return raft.RPC{Command: request, RespChan: make(chan raft.RPCResponse, 1)}
}

// forgetLeader clears Raft's idea of the leader, with a heartbeat that names nobody. A candidate that was handed the lead,
// or is sent a snapshot, names its term's leader and stays a candidate. If that leader then stops, the candidate would name
// it for as long as it campaigns, and so vote for nobody else.
func (g *guard) forgetLeader(term uint64) {
	beat := &raft.AppendEntriesRequest{RPCHeader: fromNobody, Term: term}
	select {
	case g.incoming <- unanswered(beat):
	case <-time.After(g.retry): // It is writing, and the caller tries again.
	}
}
