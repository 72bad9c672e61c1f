package raftgroup

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// outliveABackup gives a ledger many terms and backs up c2. Then all data is lost, and the site starts empty.
func outliveABackup(c *cluster, meanwhile func()) (restore func()) {
	c.StartAll()
	for range 5 {
		leader := c.Leader(c.Names...)
		c.Crash(leader)
		c.Start(leader)
		time.Sleep(2 * time.Second)
	}
	c.submit(c.Leader(c.Names...), "old")
	time.Sleep(time.Second)
	c.Crash(c.Names...)
	restore = c.BackUp("c2")
	c.Wipe(c.Names...)
	meanwhile()
	leader, _ := c.StartAll()
	c.submit(leader, "new")
	time.Sleep(time.Second)
	return restore
}

func TestABackupOfAnEarlierLedgerIsKeptOut(t *testing.T) {
	for name, story := range map[string]struct {
		stopped []string
		step    time.Duration
	}{
		"beside a leader":                  {stopped: []string{"c2"}},
		"when all start together":          {stopped: []string{"c0", "c1", "c2"}},
		"though its clock was a day ahead": {stopped: []string{"c2"}, step: -24 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				restore := outliveABackup(c, func() {
					for _, name := range c.Names {
						c.Skews.Store(name, story.step)
					}
				})
				c.Crash(story.stopped...)
				restore()
				c.Start(story.stopped...)
				time.Sleep(5 * time.Second)
				leader := c.Leader(c.Names...)
				assert.Equal(t, []string{"new"}, c.ids(leader))
				assert.ErrorContains(t, c.Member("c2").Ready(), "c2 holds another ledger")
				assert.ErrorContains(t, c.Member(leader).Unfit(), "c2 holds another ledger")

				c.Crash("c2")
				c.Wipe("c2")
				c.Start("c2")
				time.Sleep(3 * time.Second)
				assert.Equal(t, []string{"new"}, c.ids("c2"))
				assert.NoError(t, c.Member(leader).Unfit())
			})
		})
	}
}

func TestMostControllersOnAnEarlierLedgerWaitForAPerson(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		restore := outliveABackup(c, func() {})
		c.Crash(c.Names...)
		restore()
		c.Wipe("c1")
		c.Start(c.Names...)
		assert.Empty(t, c.LeaderWithin(5*time.Second, c.Names...))
		assert.ErrorContains(t, c.Member("c0").Ready(), "ebbgate recover")
	})
}

func TestAStaleMemberKeepsNoHealthyOneOut(t *testing.T) {
	for name, spoil := range map[string]func(c *cluster, restore func()){
		"with data from before a recovery": func(c *cluster, restore func()) {
			restore()
			c.Start("c4")
		},
		"with other members in its config": func(c *cluster, _ func()) {
			c.Wipe("c4")
			all := c.Names
			c.Names = all[2:]
			c.Start("c4")
			c.Names = all
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 5, func(t *testing.T, c *cluster) {
				c.StartAll()
				c.Crash(c.Names...)
				restore := c.BackUp("c4")
				_, err := c.recover(c.config("c0"))
				require.NoError(t, err)
				c.Wipe(c.Except("c0")...)
				c.StartAll()
				c.Crash("c4")
				spoil(c, restore)
				for _, name := range c.Except("c4") {
					c.Leader(c.Names...)
					c.Crash(name)
					c.Start(name)
					time.Sleep(3 * time.Second)
					assert.NoError(t, c.Member(name).Ready())
				}
				assert.Error(t, c.Member("c4").Ready())
			})
		})
	}
}

func TestAMemberThatHasOnlyASnapshotWithTheFormerMembersStartsAgain(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		leader, _ := c.StartAll()
		c.submit(leader, "a")
		time.Sleep(time.Second)
		require.NoError(t, c.Member("c0").joined.Load().raft.Snapshot().Error())
		c.Crash(c.Names...)
		c.Names = c.Names[:3]
		recovered, err := c.recover(c.config("c0"))
		require.NoError(t, err)
		c.Wipe("c1", "c2")
		c.StartAll()
		c.Crash(c.Names...)

		// c2 is as it was when killed just after it took the leader's snapshot.
		c.Wipe("c2")
		require.NoError(t, os.CopyFS(c.config("c2").Dir, os.DirFS(c.config("c0").Dir)))
		_, err = withStopped(c.settings("c2"), func(s *store) error { return s.DeleteRange(1, recovered.Index+100) })
		require.NoError(t, err)
		c.StartAll()
		assert.Equal(t, []string{"a"}, c.ids("c2"))
	})
}

func TestARecoveryThatTheOthersHaveOutlivedKeepsNoneOfThemOut(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.submit(leader, "before")
		time.Sleep(time.Second)
		mistaken := followers[0]
		c.Crash(mistaken)
		_, err := c.recover(c.config(mistaken))
		require.NoError(t, err)
		c.Start(mistaken)
		time.Sleep(time.Second)
		c.submit(leader, "after")

		c.Crash(c.Names...)
		c.Start(c.Names...)
		leader = c.LeaderWithin(10*time.Second, c.Names...)
		require.NotEmpty(t, leader)
		assert.Equal(t, []string{"before", "after"}, c.ids(leader))
		assert.ErrorContains(t, c.Member(mistaken).Ready(), mistaken+" holds another ledger")

		c.Crash(c.Names...)
		c.Wipe(followers[1])
		c.Start(c.Names...)
		assert.Empty(t, c.LeaderWithin(5*time.Second, c.Names...), "nor does it make a quorum with one that has lost its disk")
	})
}

func TestARecoveryByAnEarlierReleaseOutranksTheDataFromBeforeIt(t *testing.T) {
	const bornS = 1_800_000_000
	assert.Greater(t, inheritedGeneration(bornS, bornS+1), inheritedGeneration(0, bornS))
	assert.Equal(t, inheritedGeneration(bornS+9, 0), inheritedGeneration(bornS+9, bornS+9), "a member that had yet to catch up")
	assert.Greater(t, inheritedGeneration(0, bornS+10), inheritedGeneration(bornS+9, bornS+9), "a later empty start")
}
