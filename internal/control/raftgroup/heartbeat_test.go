package raftgroup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// speakAs returns a transport, and the header of its messages, in place of a member that is down.
func (c *cluster) speakAs(name string, generation uint64) (*raft.NetworkTransport, raft.RPCHeader) {
	transport := newPeers(c.T.Context(), c.settings(name), nil).transport(generation)
	c.T.Cleanup(func() { _ = transport.Close() })
	return transport, raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(name), Addr: []byte(name)}
}

func TestALateVoteWinsNoLaterTerm(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, _ := c.StartAll()
		rival, header := c.speakAs(old, c.Member(old).Generation())
		votes, late := make(chan message, 1), make(chan struct{})
		var voted atomic.Bool
		c.intercept(func(m message) bool {
			if m.kind != voteMessage || !m.isReply {
				return true
			}
			if voted.Swap(true) {
				return false
			}
			votes <- m
			<-late
			return true
		})
		c.Crash(old)
		vote := <-votes
		beat := &raft.AppendEntriesRequest{RPCHeader: header, Term: vote.Term + 1}
		require.NoError(t, rival.AppendEntries("", raft.ServerAddress(vote.asker), beat, &raft.AppendEntriesResponse{}))
		close(late)
		time.Sleep(time.Millisecond)
		node := c.Member(vote.asker).joined.Load().raft
		assert.Equal(t, beat.Term, node.CurrentTerm())
		assert.NotEqual(t, raft.Leader, node.State())
	})
}

func TestAHeartbeatThatWaitsForTheDiskLowersNoTerm(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		name, term := followers[0], c.lead(old).Term
		rival, header := c.speakAs(old, c.Member(old).Generation())
		c.Crash(old, followers[1])
		beat := func(term uint64) {
			_ = rival.AppendEntries("", raft.ServerAddress(name), &raft.AppendEntriesRequest{RPCHeader: header, Term: term}, &raft.AppendEntriesResponse{})
		}
		answers := make(chan struct{})
		c.HungDisks.Store(name, answers)
		go beat(term + 1)
		time.Sleep(50 * time.Millisecond)
		c.HungDisks.Clear()
		go beat(term + 2)
		time.Sleep(50 * time.Millisecond)
		close(answers)
		time.Sleep(50 * time.Millisecond)
		assert.Equal(t, term+2, c.Member(name).store.position().Term)
	})
}
