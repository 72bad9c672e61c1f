package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMembersThatCannotWinHoldNobodyBack(t *testing.T) {
	for i := range 8 {
		turn, askedFirst := i%4, i >= 4
		t.Run(fmt.Sprint(turn, askedFirst), func(t *testing.T) {
			withCluster(t, 5, func(t *testing.T, c *cluster) {
				c.probePeriod = 4 * time.Second
				old, followers := c.StartAll()
				for _, name := range c.Names {
					c.WriteTimes.Store(name, time.Second)
				}
				c.submit(old, "a")
				time.Sleep(3 * time.Second)
				hub := followers[turn]
				if askedFirst { // Otherwise chance decides whether a loser asks before the hub campaigns.
					g := c.Member(hub).joined.Load().guard
					g.mu.Lock()
					g.preVotes[old] = contact{c.lead(old).Term + 1, time.Now()}
					g.mu.Unlock()
				}
				for _, leaf := range c.Except(hub) {
					c.Cut(leaf, c.Except(hub, leaf)...)
				}
				assert.Equal(t, hub, c.LeaderWithin(7*time.Second, hub), "an election and a first entry are four writes")
			})
		})
	}
}

func TestAMemberDoesNotCampaignWhileAnotherWritesItsTerm(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		for _, name := range followers {
			c.WriteTimes.Store(name, 2*time.Second)
		}
		c.submit(old, "a")
		time.Sleep(3 * time.Second)
		term := c.lead(old).Term
		c.Crash(old)
		time.Sleep(time.Second) // The last election was lately too, but it is over.
		for i, name := range followers {
			if c.Member(name).store.nextTerm.Load() > term {
				assert.True(t, c.Member(followers[1-i]).joined.Load().guard.electionUnderWay())
				return
			}
		}
		t.Error("nobody has begun a term")
	})
}

func TestOnlyAPreVoteThatWasGrantedAndLedToATermHoldsAMemberBack(t *testing.T) {
	for name, test := range map[string]struct {
		granted, holds bool
		asker          position
		err            error
	}{
		"it writes its term": {granted: true, asker: position{Term: 1, NextTerm: 2}, holds: true},
		"it lost":            {granted: true, asker: position{Term: 1, NextTerm: 1}},
		"it cannot be asked": {granted: true, err: errors.New("cut off")},
		"it was turned down": {asker: position{Term: 1, NextTerm: 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &guard{done: t.Context().Done(), retry: time.Millisecond, preVotes: map[string]contact{}}
			g.ask = func(string) (position, error) { return test.asker, test.err }
			g.floor.Store(&position{})
			g.voting.Store(int64(time.Hour))
			replies := make(chan raft.RPCResponse, 1)
			rpc := g.notingPreVote(raft.RPC{Command: &raft.RequestPreVoteRequest{Term: 2}, RespChan: replies})
			rpc.Respond(&raft.RequestPreVoteResponse{Granted: test.granted}, nil)
			assert.Equal(t, &raft.RequestPreVoteResponse{Granted: test.granted}, (<-replies).Response)
			require.Equal(t, test.holds, g.electionUnderWay(), name)
			if test.holds {
				assert.ErrorIs(t, g.RequestPreVote("other", "other", &raft.RequestPreVoteRequest{}, &raft.RequestPreVoteResponse{}), errVoting)
			}
		})
	}
}

// Elections allow four times what a write takes.
func TestAStallThatIsOverIsNotTakenForASlowDisk(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.probePeriod = 4 * time.Second
		_, followers := c.StartAll()
		c.WriteTimes.Store(followers[0], time.Hour)
		time.Sleep(12 * time.Second)
		require.True(t, c.Member(followers[0]).Slow())
		c.WriteTimes.Delete(followers[0])
		time.Sleep(500 * time.Millisecond)
		assert.False(t, c.Member(followers[0]).Slow())
	})
}

func TestAHandoverThatCameToNothingIsSoonTriedAgain(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		term, quick, slow := c.lead(old).Term, followers[0], followers[1:]
		for _, name := range slow {
			c.WriteTimes.Store(name, 1500*time.Millisecond)
		}
		c.WriteTimes.Store(old, time.Hour)
		go c.Member(old).store.probeNow()
		time.Sleep(5500 * time.Millisecond) // It has just been chosen.
		c.Crash(quick)
		time.Sleep(6 * time.Second)
		assert.True(t, slices.ContainsFunc(slow, func(name string) bool { return c.Member(name).store.nextTerm.Load() > term }))
	})
}

func TestASuccessorThatLosesItsElectionLetsAnotherWin(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		behind := followers[0]
		c.FullDisks.Store(behind, true)
		c.submit(old, "a")
		c.WriteTimes.Store(behind, 300*time.Millisecond)
		request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(old)}}
		require.NoError(t, c.Member(old).joined.Load().guard.TimeoutNow(raft.ServerID(behind), raft.ServerAddress(behind), request, &raft.TimeoutNowResponse{}))
		time.Sleep(200 * time.Millisecond) // Heartbeats come while it writes its term.
		c.Crash(old)
		c.FullDisks.Delete(behind)
		c.WriteTimes.Delete(behind)
		assert.Equal(t, followers[1], c.LeaderWithin(10*time.Second, followers...))
	})
}
