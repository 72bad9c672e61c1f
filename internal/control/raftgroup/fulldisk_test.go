package raftgroup

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFollowerThatCannotWriteIsNotSpare(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.FullDisks.Store(followers[0], true)
		c.submit(leader, "a")
		time.Sleep(2 * time.Second)
		_, spare := c.Member(leader).Absent()
		assert.Zero(t, spare)
		assert.ErrorContains(t, c.Member(leader).Unfit(), followers[0]+" cannot write")

		c.FullDisks.Clear()
		time.Sleep(15 * time.Second)
		_, spare = c.Member(leader).Absent()
		assert.Equal(t, 1, spare)
		assert.NoError(t, c.Member(leader).Unfit())
	})
}

func TestNoneIsSpareWhileNoneLeads(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		c.Start(c.Names[:4]...)
		time.Sleep(3 * time.Second)
		_, spare := c.Member("c0").Absent()
		assert.Zero(t, spare)
	})
}

func TestAVoteIsKeptWholeThoughTheDiskFailsAfterItsTerm(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		cfg := c.config("c0")
		s, err := lockStore(c.settings("c0"))
		require.NoError(t, err)
		defer s.Close()
		votes := voteStore{raft.NewInmemStore(), s, t.Context()}
		require.NoError(t, votes.SetUint64([]byte(keyTerm), 7))
		require.NoError(t, votes.SetUint64([]byte("LastVoteTerm"), 7))
		require.NoError(t, os.RemoveAll(cfg.Dir))
		require.NoError(t, votes.Set([]byte("LastVoteCand"), []byte("c1")))
		kept, err := votes.Get([]byte("LastVoteCand"))
		require.NoError(t, err)
		assert.Equal(t, "c1", string(kept))
		assert.Equal(t, uint64(7), s.position().Term, "a start takes its floor from this")
	})
}

func TestAFollowerThatCannotSaveATermHoldsNoMoreConnections(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		full := c.Member(followers[0])
		c.FullDisks.Store(followers[0], true)
		c.Crash(leader)
		leader = c.Leader(followers[1:]...)
		c.submit(leader, "a")
		time.Sleep(10 * time.Second)
		before := raftConnections()
		time.Sleep(time.Minute)
		assert.LessOrEqual(t, raftConnections(), before+6)

		c.FullDisks.Clear()
		time.Sleep(15 * time.Second)
		assert.Equal(t, []string{"a"}, c.ids(followers[0]))
		assert.Equal(t, c.Member(leader).store.position().Term, full.store.position().Term)
	})
}

func TestAFollowerWhoseDiskHangsHoldsNoMoreConnections(t *testing.T) {
	for name, newTerm := range map[string]bool{"on an entry": false, "on a term": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 5, func(t *testing.T, c *cluster) {
				leader, followers := c.StartAll()
				answers := make(chan struct{})
				c.HungDisks.Store(followers[0], answers)
				if newTerm {
					c.Crash(leader)
					leader = c.Leader(followers[1:]...)
				}
				c.submit(leader, "a")
				time.Sleep(15 * time.Second)
				before := raftConnections()
				time.Sleep(time.Minute)
				assert.LessOrEqual(t, raftConnections(), before+6)

				close(answers)
				time.Sleep(15 * time.Second)
				assert.Equal(t, []string{"a"}, c.ids(followers[0]))
			})
		})
	}
}

func TestNobodyIsTakenToLeadOnceEveryDiskHangs(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		answers := make(chan struct{})
		hang := func(names ...string) {
			for _, name := range names {
				c.HungDisks.Store(name, answers)
			}
			go func() { _, _ = c.Member(leader).Propose(t.Context(), nil) }()
		}
		hang(followers[0])
		time.Sleep(15 * time.Second)
		assert.Equal(t, leader, c.Member(followers[0]).Leader(), "one that hangs alone still knows who leads")
		hang(followers[1])
		time.Sleep(2 * time.Second)
		hang(leader)
		for _, leading := c.Member(leader).Leading(); leading; _, leading = c.Member(leader).Leading() {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(1100 * time.Millisecond)
		for _, name := range c.Names {
			assert.Empty(t, c.Member(name).Leader(), name)
		}
		close(answers)
		time.Sleep(4 * time.Second)
		for _, name := range c.Names {
			c.Member(name).store.probeNow() // as a controller does, and this cluster does not
		}
		c.submit(c.Leader(c.Names...), "a")
	})
}

// raftConnections counts those that are being served in the caller's bubble.
func raftConnections() (count int) {
	dump := make([]byte, 64<<20)
	stacks := strings.Split(string(dump[:runtime.Stack(dump, true)]), "\n\n")
	bubble := regexp.MustCompile(`synctest bubble \d+\b[^\d]`).FindString(stacks[0])
	for _, stack := range stacks {
		if strings.Contains(stack, bubble) && strings.Contains(stack, "NetworkTransport).handleConn(") {
			count++
		}
	}
	return count
}

func TestAMemberThatCannotSaveANewTermStillKnowsWhoLeads(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		c.FullDisks.Store(followers[0], true)
		c.Crash(old)
		leader := c.Leader(followers[1:]...)
		time.Sleep(5 * time.Second)
		assert.Equal(t, leader, c.Member(followers[0]).Leader())
	})
}

func TestAMemberWhoseDiskTakesNoNewFileStillStartsAndAnswers(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.submit(leader, "a")
		require.NoError(t, c.Member(leader).Snapshot(t.Context(), 0))
		c.Crash(c.Names...)
		// Raft's store of snapshots tests the disk by making a file of this name.
		require.NoError(t, os.Mkdir(filepath.Join(c.Host(leader).Dir, snapshotsDir, "permTest"), 0o700))
		c.FullDisks.Store(leader, true)
		c.Start(c.Names...)
		c.submit(c.Leader(followers...), "b")
	})
}
