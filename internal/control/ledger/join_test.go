package ledger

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
	leader, rest = c.startAll()
	forgetful, lagging := rest[0], rest[1]
	c.crash(forgetful)
	restore := c.backUp(forgetful)
	c.start(forgetful)
	time.Sleep(time.Second)

	c.Cut(leader, lagging)
	c.submit(leader, "acknowledged")
	c.crash(forgetful)
	if c.wipe(forgetful); restoreOldDisk {
		restore()
	}
	if hearsLeaderFirst {
		// It learns every position, and is cut off before any entry reaches it.
		c.startUntilJoined(forgetful)
		c.Cut(leader, forgetful)
	} else {
		c.Cut(leader, forgetful)
		c.start(forgetful)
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
				assert.Empty(t, c.ids(c.leader(rest...)))
			})
		})
		t.Run(name+" loses nothing with it", func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				_, rest := forgetAnAcknowledgedWrite(c, story.restored, story.hearsLeader)
				assert.Empty(t, c.leaderWithin(10*time.Second, rest...))
				assert.Error(t, c.member(rest[0]).Ready())

				c.Heal()
				time.Sleep(5 * time.Second)
				for _, name := range c.names {
					assert.Equal(t, []string{"acknowledged"}, c.ids(name))
					assert.NoError(t, c.member(name).Ready())
				}
			})
		})
	}
}

func (c *cluster) startUntilJoined(name string) {
	c.start(name)
	for c.member(name).joined.Load() == nil {
		time.Sleep(100 * time.Microsecond)
	}
}

func TestWipedMemberKeepsThePromisesThatItMayHaveMade(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		wiped, other, term := followers[0], followers[1], c.lead(leader).Term
		c.crash(wiped)
		c.wipe(wiped)
		c.startUntilJoined(wiped)
		c.Cut(leader, wiped)
		c.crash(leader, other)
		generation := c.member(wiped).store.position().Generation

		id, address := raft.ServerID(wiped), raft.ServerAddress(wiped)
		header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(other), Addr: []byte(other)}
		peer := func(generation uint64) *raft.NetworkTransport {
			transport := newPeers(t.Context(), c.config(other), nil).transport(generation)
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
		c.start("c0", "c1")
		assert.Empty(t, c.leaderWithin(5*time.Second, c.names...))
		assert.ErrorContains(t, c.member("c0").Ready(), "waiting to hear from c2")
		c.start("c2")
		c.submit(c.leader(c.names...), "a")
	})
}

func TestLeaderWithAQuorumVouchesWhileAMemberIsDown(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		c.submit(leader, "a")
		c.crash(followers[0], followers[1])
		c.wipe(followers[1])
		c.start(followers[1])
		time.Sleep(time.Second)
		require.NoError(t, c.member(followers[1]).Ready())

		c.crash(leader)
		assert.Equal(t, []string{"a"}, c.ids(c.leader(followers...)), "the wiped member's vote was needed")
	})
}

func TestRecoveryFromALostQuorum(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		survivor, before := followers[0], c.lead(leader)
		c.submit(leader, "kept")
		time.Sleep(time.Second)
		_, err := Recover(c.config(survivor))
		assert.ErrorContains(t, err, "in use by a running controller")
		c.crash(survivor)
		c.submit(leader, "lost")
		c.crash(c.names...)
		restoreLeader := c.backUp(leader)
		c.wipe(c.except(survivor)...)

		c.start(c.names...)
		assert.Empty(t, c.leaderWithin(5*time.Second, c.names...), "to lose a command is for an operator to decide")
		assert.ErrorContains(t, c.member(leader).Ready(), "ebbgate recover")
		c.crash(c.names...)
		_, err = Recover(c.config(leader))
		assert.ErrorContains(t, err, "holds no controller's data")

		seen, err := Inspect(c.config(survivor))
		require.NoError(t, err)
		assert.Equal(t, before.Epoch, seen.State.Epoch)
		_, err = Recover(c.config(survivor))
		require.NoError(t, err)
		now, _ := c.startAll()
		assert.Greater(t, c.lead(now).Epoch, before.Epoch)
		assert.Equal(t, []string{"kept"}, c.ids(now))

		c.crash(leader)
		restoreLeader()
		c.start(leader)
		time.Sleep(5 * time.Second)
		assert.ErrorContains(t, c.member(leader).Ready(), "from before a recovery")
		c.submit(c.leader(c.except(leader)...), "later")
	})
}

func TestChangingTheMembersTakesARecovery(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		five := c.names
		c.names = five[:3]
		leader, followers := c.startAll()
		c.submit(leader, "a")
		c.crash(c.names...)

		c.names = five
		_, err := Open(c.config(leader))
		assert.ErrorContains(t, err, "belongs to the controllers [c0 c1 c2]")
		_, err = Recover(c.config(leader))
		require.NoError(t, err)
		c.wipe(followers...)
		c.startAll()
		c.crash(leader, followers[0])
		assert.Equal(t, []string{"a"}, c.ids(c.leader(five...)))
	})
}

func TestTheDataOfAMemberThatIsRemovedCanBeReadAndKept(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		c.crash(followers[0])
		c.submit(leader, "a")
		c.crash(c.names...)
		c.names = followers[:1]

		seen, err := Inspect(c.config(leader))
		require.NoError(t, err)
		assert.Len(t, seen.State.Commands, 1)
		_, err = Recover(c.config(leader))
		assert.ErrorContains(t, err, "copy its directory")
		c.wipe(followers[0])
		require.NoError(t, os.CopyFS(c.config(followers[0]).Dir, os.DirFS(c.config(leader).Dir)))
		_, err = Recover(c.config(followers[0]))
		require.NoError(t, err)
		c.startAll()
		assert.Equal(t, []string{"a"}, c.ids(followers[0]))
	})
}

func TestStartingAgainFromNothingOutranksOldPlans(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, _ := c.startAll()
		before := c.lead(leader)
		c.crash(c.names...)
		c.wipe(c.names...)
		time.Sleep(time.Second)
		leader, _ = c.startAll()
		assert.Greater(t, c.lead(leader).Epoch, before.Epoch)
	})
}
