package ledger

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
				old, followers := c.startAll()
				for _, name := range c.names {
					c.writeTimes.Store(name, time.Second)
				}
				c.submit(old, "a")
				time.Sleep(3 * time.Second)
				hub := followers[turn]
				if askedFirst { // Otherwise chance decides whether a loser asks before the hub campaigns.
					g := c.member(hub).joined.Load().guard
					g.mu.Lock()
					g.preVotes[old] = contact{c.lead(old).Term + 1, time.Now()}
					g.mu.Unlock()
				}
				for _, leaf := range c.except(hub) {
					c.Cut(leaf, c.except(hub, leaf)...)
				}
				assert.Equal(t, hub, c.leaderWithin(7*time.Second, hub), "an election and a first entry are four writes")
			})
		})
	}
}

func TestAMemberDoesNotCampaignWhileAnotherWritesItsTerm(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.startAll()
		for _, name := range followers {
			c.writeTimes.Store(name, 2*time.Second)
		}
		c.submit(old, "a")
		time.Sleep(3 * time.Second)
		term := c.lead(old).Term
		c.crash(old)
		time.Sleep(time.Second) // The last election was lately too, but it is over.
		for i, name := range followers {
			if c.member(name).store.nextTerm.Load() > term {
				assert.True(t, c.member(followers[1-i]).joined.Load().guard.electionUnderWay())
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
		_, followers := c.startAll()
		c.writeTimes.Store(followers[0], time.Hour)
		time.Sleep(12 * time.Second)
		require.True(t, c.member(followers[0]).Slow())
		c.writeTimes.Delete(followers[0])
		time.Sleep(500 * time.Millisecond)
		assert.False(t, c.member(followers[0]).Slow())
	})
}

func TestAHandoverThatCameToNothingIsSoonTriedAgain(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		old, followers := c.startAll()
		term, quick, slow := c.lead(old).Term, followers[0], followers[1:]
		for _, name := range slow {
			c.writeTimes.Store(name, 1500*time.Millisecond)
		}
		c.writeTimes.Store(old, time.Hour)
		go c.member(old).store.probeNow()
		time.Sleep(5500 * time.Millisecond) // It has just been chosen.
		c.crash(quick)
		time.Sleep(6 * time.Second)
		assert.True(t, slices.ContainsFunc(slow, func(name string) bool { return c.member(name).store.nextTerm.Load() > term }))
	})
}

func TestASuccessorThatLosesItsElectionLetsAnotherWin(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.startAll()
		behind := followers[0]
		c.fullDisks.Store(behind, true)
		c.submit(old, "a")
		c.writeTimes.Store(behind, 300*time.Millisecond)
		request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(old)}}
		require.NoError(t, c.member(old).joined.Load().guard.TimeoutNow(raft.ServerID(behind), raft.ServerAddress(behind), request, &raft.TimeoutNowResponse{}))
		time.Sleep(200 * time.Millisecond) // Heartbeats come while it writes its term.
		c.crash(old)
		c.fullDisks.Delete(behind)
		c.writeTimes.Delete(behind)
		assert.Equal(t, followers[1], c.leaderWithin(10*time.Second, followers...))
	})
}
