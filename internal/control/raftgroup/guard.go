package raftgroup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

var (
	errBehind = errors.New("not campaigning: this controller's log is behind its floor")
	errStuck  = errors.New("this controller cannot write to its disk")
	errVoting = errors.New("not campaigning: another controller's election may still succeed")
)

// guard is the transport that Raft sees. It embeds the concrete transport, or Raft would silently do without pre-votes.
// It notes when each follower was last in touch, and enforces the member's floor (see join.go).
//
// Invariants: the member grants no vote in a term up to floor.Term, and none to a log that ends before floor.Last. It
// does not campaign while its own log ends before floor.Last.
type guard struct {
	*raft.NetworkTransport
	floor    position
	retry    time.Duration
	done     <-chan struct{}
	incoming chan raft.RPC
	node     atomic.Pointer[raft.Raft]
	// stuck reports whether Raft waits for the disk. A message given to it then would hold its connection open meanwhile.
	stuck func() bool
	// heartbeat is the one that Raft is handling, if any.
	heartbeat atomic.Pointer[raft.AppendEntriesRequest]
	// voting is the time.Duration that an election takes.
	voting atomic.Int64
	// ask gets another member's position.
	ask func(name string) (position, error)

	mu       sync.Mutex
	contacts map[string]contact
	// preVotes has the last pre-vote that this member granted to each other member.
	preVotes map[string]contact
	// asked is the last request for this member's vote. ledTerm is the latest term that is known to have had a leader.
	asked   contact
	ledTerm uint64
}

// contact is the last message that a follower accepted. The time is when it
// was sent: the reply may have waited in a socket for any length of time.
type contact struct {
	term   uint64
	sentAt time.Time
}

func newGuard(ctx context.Context, inner *raft.NetworkTransport, floor position, retry time.Duration, stuck func() bool) *guard {
	g := &guard{
		NetworkTransport: inner, floor: floor, retry: retry, stuck: stuck, done: ctx.Done(),
		incoming: make(chan raft.RPC), contacts: map[string]contact{}, preVotes: map[string]contact{},
	}
	go g.filter()
	return g
}

// Consumer yields the messages that pass the filter.
func (g *guard) Consumer() <-chan raft.RPC { return g.incoming }

// SetHeartbeatHandler keeps each heartbeat in g.heartbeat while Raft handles it, so that Leader can name a new leader
// before a slow disk has saved its term.
func (g *guard) SetHeartbeatHandler(handle func(raft.RPC)) {
	g.NetworkTransport.SetHeartbeatHandler(func(rpc raft.RPC) {
		if g.stuck() {
			rpc.Respond(nil, errStuck)
			return
		}
		beat, _ := rpc.Command.(*raft.AppendEntriesRequest)
		g.mu.Lock()
		g.ledTerm = max(g.ledTerm, beat.Term)
		g.mu.Unlock()
		if pending := g.heartbeat.Load(); pending == nil || beat.Term > pending.Term {
			g.heartbeat.Store(beat)
			defer g.heartbeat.CompareAndSwap(beat, nil)
		}
		handle(rpc)
	})
}

func (g *guard) filter() {
	for {
		select {
		case <-g.done:
			return
		case rpc := <-g.NetworkTransport.Consumer():
			if refusal := g.refusal(rpc.Command); refusal != nil {
				rpc.Respond(refusal, nil)
				continue
			}
			g.deliver(g.notingPreVote(rpc))
		}
	}
}

// notingPreVote notes each pre-vote that Raft grants.
func (g *guard) notingPreVote(rpc raft.RPC) raft.RPC {
	request, ok := rpc.Command.(*raft.RequestPreVoteRequest)
	if !ok {
		return rpc
	}
	asker, replies := rpc, make(chan raft.RPCResponse, 1)
	rpc.RespChan = replies
	go func() {
		select {
		case reply := <-replies:
			if vote, ok := reply.Response.(*raft.RequestPreVoteResponse); ok && vote.Granted {
				g.mu.Lock()
				g.preVotes[string(request.ID)] = contact{request.Term, time.Now()}
				g.mu.Unlock()
			}
			asker.Respond(reply.Response, reply.Error)
		case <-g.done:
		}
	}()
	return rpc
}

// deliver gives a message to Raft, or refuses it once Raft is stuck.
func (g *guard) deliver(rpc raft.RPC) {
	for !g.stuck() {
		select {
		case g.incoming <- rpc:
			return
		case <-g.done:
			return
		case <-time.After(peerTimeout):
		}
	}
	rpc.Respond(nil, errStuck)
}

// forgetLeader clears Raft's idea of the leader, with a heartbeat that names nobody. A member that is handed the lead
// goes on taking the old leader's heartbeats while it writes its term. If it then loses the election, it would name that
// leader for as long as it campaigns, and so vote for nobody else.
func (g *guard) forgetLeader(term uint64) {
	beat := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: term}
	select {
	case g.incoming <- raft.RPC{Command: beat, RespChan: make(chan raft.RPCResponse, 1)}:
	case <-time.After(g.retry): // It is writing, and the caller tries again.
	}
}

// refusal returns the reply that denies a vote or pre-vote which the floor forbids. For any other message it returns nil.
func (g *guard) refusal(request any) any {
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		if r.Term <= g.floor.Term || g.behind(r.LastLogTerm, r.LastLogIndex) {
			return &raft.RequestVoteResponse{Term: g.floor.Term}
		}
		g.mu.Lock()
		g.asked = contact{r.Term, time.Now()}
		g.mu.Unlock()
	case *raft.RequestPreVoteRequest:
		if g.behind(r.LastLogTerm, r.LastLogIndex) {
			return &raft.RequestPreVoteResponse{Term: g.floor.Term}
		}
	}
	return nil
}

func (g *guard) behind(term, index uint64) bool { return entryID{term, index}.before(g.floor.Last) }

// RequestVote keeps the member from counting its own vote while it is behind. It waits for a voter whose disk is slow.
func (g *guard) RequestVote(id raft.ServerID, to raft.ServerAddress, r *raft.RequestVoteRequest, reply *raft.RequestVoteResponse) error {
	if g.behind(r.LastLogTerm, r.LastLogIndex) {
		return errBehind
	}
	return g.sendUntilAnswered(raft.Candidate, r.Term, func() error { return g.NetworkTransport.RequestVote(id, to, r, reply) })
}

// RequestPreVote also keeps a voter with a quick disk from spoiling an election that waits for a slow one.
func (g *guard) RequestPreVote(
	id raft.ServerID, to raft.ServerAddress, r *raft.RequestPreVoteRequest, reply *raft.RequestPreVoteResponse,
) error {
	if g.behind(r.LastLogTerm, r.LastLogIndex) {
		return errBehind
	}
	if g.electionUnderWay() {
		return errVoting
	}
	return g.NetworkTransport.RequestPreVote(id, to, r, reply)
}

// electionUnderWay reports whether another member has lately begun a term that has no leader yet. A candidate asks for
// votes only after writing its term, which may be slow, so each member that was granted a pre-vote is asked for its term.
// A pre-vote alone shows nothing: a member that cannot win asks for pre-votes for ever.
func (g *guard) electionUnderWay() bool {
	over := func(c contact) bool {
		return c.term <= g.ledTerm || time.Since(c.sentAt) >= time.Duration(g.voting.Load())
	}
	g.mu.Lock()
	maps.DeleteFunc(g.preVotes, func(_ string, granted contact) bool { return over(granted) })
	asked, preVotes := !over(g.asked), maps.Clone(g.preVotes)
	g.mu.Unlock()
	if asked {
		return true
	}
	begun := make(chan bool, len(preVotes))
	for name, granted := range preVotes {
		go func() {
			time.Sleep(2*g.retry - time.Since(granted.sentAt)) // It has yet to count its pre-votes.
			p, err := g.ask(name)
			begun <- err == nil && max(p.Term, p.NextTerm) >= granted.term
		}()
	}
	overdue := time.After(20 * g.retry)
	for range preVotes {
		select {
		case yes := <-begun:
			if yes {
				return true
			}
		case <-overdue:
			return false
		}
	}
	return false
}

// AppendEntries tries until the follower answers or the term is over. Told of
// failures, Raft would back off for up to 10 s, and a follower that came back
// would be useless for that long.
func (g *guard) AppendEntries(
	id raft.ServerID, to raft.ServerAddress, r *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse,
) error {
	return g.sendUntilAnswered(raft.Leader, r.Term, func() error {
		sentAt := time.Now()
		err := g.NetworkTransport.AppendEntries(id, to, r, reply)
		if err == nil && reply.Term == r.Term {
			g.note(string(id), contact{r.Term, sentAt})
		}
		return err
	})
}

// sendUntilAnswered sends until there is an answer, for as long as the member keeps its state and term.
func (g *guard) sendUntilAnswered(state raft.RaftState, term uint64, send func() error) error {
	for {
		err := send()
		if err == nil {
			return nil
		}
		select {
		case <-g.done:
			return err
		case <-time.After(2 * g.retry):
		}
		if node := g.node.Load(); node == nil || node.State() != state || node.CurrentTerm() != term {
			return err
		}
	}
}

func (g *guard) note(name string, c contact) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ledTerm = max(g.ledTerm, c.term)
	if !c.sentAt.Before(g.contacts[name].sentAt) {
		g.contacts[name] = c
	}
}

// followers names the members that accepted a message of this term sent at or after since.
func (g *guard) followers(term uint64, since time.Time) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	var names []string
	for name, c := range g.contacts {
		if c.term == term && !c.sentAt.Before(since) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
