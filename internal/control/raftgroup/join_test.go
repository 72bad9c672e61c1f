package raftgroup

import (
	"os"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// forgetAnAcknowledgedWrite has the leader and one follower alone record a
// command. That follower then loses it, and the leader is cut off.
func forgetAnAcknowledgedWrite(c *cluster, restoreOldDisk, hearsLeaderFirst bool) (leader string, rest []string) {
	leader, rest = c.StartAll()
	forgetful, lagging := rest[0], rest[1]
	c.Crash(forgetful)
	restore := c.BackUp(forgetful)
	c.Start(forgetful)
	time.Sleep(time.Second)

	c.Cut(leader, lagging)
	c.submit(leader, "acknowledged")
	c.Crash(forgetful)
	if c.Wipe(forgetful); restoreOldDisk {
		restore()
	}
	if hearsLeaderFirst {
		// It learns every position, and is cut off before any entry reaches it.
		c.startUntilJoined(forgetful)
		c.Cut(leader, forgetful)
	} else {
		c.Cut(leader, forgetful)
		c.Start(forgetful)
	}
	return leader, rest
}

func TestForgetfulDisk(t *testing.T) {
	for name, story := range map[string]struct{ restored, hearsLeader bool }{
		"wiped": {}, "restored": {restored: true}, "restored and joined": {true, true},
	} {
		t.Run(name+" loses a command without the guard", func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				c.unguarded = true
				_, rest := forgetAnAcknowledgedWrite(c, story.restored, story.hearsLeader)
				assert.Empty(t, c.ids(c.Leader(rest...)))
			})
		})
		t.Run(name+" loses nothing with it", func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				_, rest := forgetAnAcknowledgedWrite(c, story.restored, story.hearsLeader)
				assert.Empty(t, c.LeaderWithin(10*time.Second, rest...))
				assert.Error(t, c.Member(rest[0]).Ready())

				c.Heal()
				time.Sleep(5 * time.Second)
				for _, name := range c.Names {
					assert.Equal(t, []string{"acknowledged"}, c.ids(name))
					assert.NoError(t, c.Member(name).Ready())
				}
			})
		})
	}
}

func (c *cluster) startUntilJoined(name string) {
	c.Start(name)
	for c.Member(name).joined.Load() == nil {
		time.Sleep(100 * time.Microsecond)
	}
}

func TestWipedMemberKeepsThePromisesThatItMayHaveMade(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		wiped, other, term := followers[0], followers[1], c.lead(leader).Term
		c.Crash(wiped)
		c.Wipe(wiped)
		c.startUntilJoined(wiped)
		c.Cut(leader, wiped)
		c.Crash(leader, other)
		generation := c.Member(wiped).store.position().Generation

		id, address := raft.ServerID(wiped), raft.ServerAddress(wiped)
		header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(other), Addr: []byte(other)}
		peer := func(generation uint64) *raft.NetworkTransport {
			transport := newPeers(t.Context(), c.settings(other), nil).transport(generation)
			t.Cleanup(func() { _ = transport.Close() })
			return transport
		}
		var appended raft.AppendEntriesResponse
		require.NoError(t, peer(generation).AppendEntries(id, address, &raft.AppendEntriesRequest{RPCHeader: header, Term: term - 1}, &appended))
		assert.False(t, appended.Success, "it must not count toward a deposed leader's quorum")

		for _, inTerm := range []uint64{term, term + 1} {
			var vote raft.RequestVoteResponse
			request := &raft.RequestVoteRequest{RPCHeader: header, Term: inTerm, LastLogTerm: term, LastLogIndex: 1000}
			assert.Error(t, peer(7).RequestVote(id, address, request, &vote), "from another generation")
			require.NoError(t, peer(generation).RequestVote(id, address, request, &vote))
			assert.Equal(t, inTerm > term, vote.Granted, "it must not vote twice in a term")
		}
	})
}

func TestFirstStartWaitsForEveryMember(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.Start("c0", "c1")
		assert.Empty(t, c.LeaderWithin(5*time.Second, c.Names...))
		assert.ErrorContains(t, c.Member("c0").Ready(), "waiting to hear from c2")
		c.Start("c2")
		c.submit(c.Leader(c.Names...), "a")
	})
}

func TestLeaderWithAQuorumVouchesWhileAMemberIsDown(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.submit(leader, "a")
		c.Crash(followers[0], followers[1])
		c.Wipe(followers[1])
		c.Start(followers[1])
		time.Sleep(time.Second)
		require.NoError(t, c.Member(followers[1]).Ready())

		c.Crash(leader)
		assert.Equal(t, []string{"a"}, c.ids(c.Leader(followers...)), "the wiped member's vote was needed")
	})
}

func TestChangingTheMembersTakesARecovery(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		five := c.Names
		c.Names = five[:3]
		leader, followers := c.StartAll()
		c.submit(leader, "a")
		c.Crash(c.Names...)

		c.Names = five
		_, err := c.open(c.config(leader))
		assert.ErrorContains(t, err, "belongs to the controllers [c0 c1 c2]")
		_, err = c.recover(c.config(leader))
		require.NoError(t, err)
		c.Wipe(followers...)
		c.StartAll()
		c.Crash(leader, followers[0])
		assert.Equal(t, []string{"a"}, c.ids(c.Leader(five...)))
	})
}

func TestTheDataOfAMemberThatIsRemovedCanBeReadAndKept(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.Crash(followers[0])
		c.submit(leader, "a")
		last := c.Member(leader).store.lastEntry().Index
		c.Crash(c.Names...)
		c.Names = followers[:1]

		seen, err := Inspect(c.config(leader), (&names{}).group())
		require.NoError(t, err)
		assert.Equal(t, last, seen.Index)
		_, err = c.recover(c.config(leader))
		assert.ErrorContains(t, err, "copy its directory")
		c.Wipe(followers[0])
		require.NoError(t, os.CopyFS(c.config(followers[0]).Dir, os.DirFS(c.config(leader).Dir)))
		_, err = c.recover(c.config(followers[0]))
		require.NoError(t, err)
		c.StartAll()
		assert.Equal(t, []string{"a"}, c.ids(followers[0]))
	})
}
