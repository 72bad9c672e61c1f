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
	errBehind   = errors.New("not campaigning: this controller's log is behind its floor")
	errStuck    = errors.New("this controller cannot write to its disk")
	errVoting   = errors.New("not campaigning: another controller's election may still succeed")
	errTermOver = errors.New("the message is of a term or role that this controller has left")
)

// guard is the transport that Raft sees. It embeds the concrete transport, or Raft would silently do without pre-votes.
// It notes when each follower was last in touch, and enforces the member's floor (see join.go).
//
// Invariants: the member grants no vote in a term up to floor.Term, and none to a log that ends before floor.Last. It
// does not campaign while its own log ends before floor.Last.
type guard struct {
	*raft.NetworkTransport
	// bulk sends snapshots.
	bulk     *raft.NetworkTransport
	store    *store
	floor    atomic.Pointer[position]
	retry    time.Duration
	done     <-chan struct{}
	incoming chan raft.RPC
	// copied takes the entries that the member has fetched for itself: see tail.go.
	copied chan *raft.AppendEntriesRequest
	node   atomic.Pointer[raft.Raft]
	// heartbeat is the last one accepted, if any. unreadHeartbeat signals that Raft has yet to get it.
	heartbeat       atomic.Pointer[heartbeat]
	unreadHeartbeat chan struct{}
	// installing is set while Raft has a snapshot to install.
	installing atomic.Bool
	// voting is the time.Duration that an election takes.
	voting atomic.Int64
	// ask gets another member's position.
	ask func(name string) (position, error)

	mu       sync.Mutex
	contacts map[string]contact
	// caughtUp has the last append that left each follower with all that was committed, unless it has refused one since.
	caughtUp map[string]contact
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

func newGuard(ctx context.Context, peers *peers, store *store, floor position, retry time.Duration) *guard {
	g := &guard{
		NetworkTransport: peers.transport(floor.Generation), bulk: peers.bulkTransport(),
		store: store, retry: retry, done: ctx.Done(),
		ask:      func(name string) (position, error) { return peers.ask(ctx, name, kindPosition) },
		incoming: make(chan raft.RPC), copied: make(chan *raft.AppendEntriesRequest), unreadHeartbeat: make(chan struct{}, 1),
		contacts: map[string]contact{}, caughtUp: map[string]contact{}, preVotes: map[string]contact{},
	}
	g.floor.Store(&floor)
	g.NetworkTransport.SetHeartbeatHandler(g.answerHeartbeat)
	return g
}

// serve starts to pass messages to Raft.
func (g *guard) serve(node *raft.Raft) {
	g.node.Store(node)
	go g.filter()
	go g.passHeartbeats()
}

// Close is called by Raft as it stops.
func (g *guard) Close() error { return errors.Join(g.NetworkTransport.Close(), g.bulk.Close()) }

// Consumer yields the messages that pass the filter.
func (g *guard) Consumer() <-chan raft.RPC { return g.incoming }

func (g *guard) filter() {
	for {
		select {
		case <-g.done:
			return
		case r := <-g.copied:
			g.appendCopied(r)
		case rpc := <-g.NetworkTransport.Consumer():
			switch r := rpc.Command.(type) {
			case *raft.InstallSnapshotRequest:
				go g.receiveSnapshot(rpc, r)
				continue
			case *raft.AppendEntriesRequest:
				g.fitAppend(r)
			}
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

// deliver gives a message to Raft, or refuses it once Raft is stuck: it would hold its connection open meanwhile.
func (g *guard) deliver(rpc raft.RPC) {
	for !g.store.stuck() {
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

// refusal returns the reply that denies a vote or pre-vote which the floor forbids. For any other message it returns nil.
func (g *guard) refusal(request any) any {
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		if r.Term <= g.floor.Load().Term || g.behind(r.LastLogTerm, r.LastLogIndex) {
			return &raft.RequestVoteResponse{Term: g.floor.Load().Term}
		}
		g.mu.Lock()
		g.asked = contact{r.Term, time.Now()}
		g.mu.Unlock()
	case *raft.RequestPreVoteRequest:
		if g.behind(r.LastLogTerm, r.LastLogIndex) {
			return &raft.RequestPreVoteResponse{Term: g.floor.Load().Term}
		}
	}
	return nil
}

func (g *guard) behind(term, index uint64) bool {
	return entryID{term, index}.before(g.floor.Load().Last)
}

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
	madeAt := time.Now()
	return g.sendUntilAnswered(raft.Leader, r.Term, func() error {
		sentAt := time.Now()
		err := g.NetworkTransport.AppendEntries(id, to, r, reply)
		if err == nil && reply.Term == r.Term {
			g.note(string(id), contact{r.Term, sentAt})
			g.noteAppend(string(id), r, reply, madeAt)
		}
		return err
	})
}

// sendUntilAnswered sends until there is an answer, for as long as the member keeps its state and term. That holds for the
// first try too: a deposed leader's goroutines can still make an append of the old term, from a log that has changed since.
func (g *guard) sendUntilAnswered(state raft.RaftState, term uint64, send func() error) error {
	for g.still(state, term) {
		err := send()
		if err == nil {
			return nil
		}
		select {
		case <-g.done:
			return err
		case <-time.After(2 * g.retry):
		}
	}
	return errTermOver
}

func (g *guard) still(state raft.RaftState, term uint64) bool {
	node := g.node.Load()
	return node != nil && node.State() == state && node.CurrentTerm() == term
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
