package ledger

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// outliveABackup gives a ledger many terms and backs up c2. Then all data is lost, and the site starts empty.
func outliveABackup(c *cluster, meanwhile func()) (restore func()) {
	c.startAll()
	for range 5 {
		leader := c.leader(c.names...)
		c.crash(leader)
		c.start(leader)
		time.Sleep(2 * time.Second)
	}
	c.submit(c.leader(c.names...), "old")
	time.Sleep(time.Second)
	c.crash(c.names...)
	restore = c.backUp("c2")
	c.wipe(c.names...)
	meanwhile()
	leader, _ := c.startAll()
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
					for _, name := range c.names {
						c.skews.Store(name, story.step)
					}
				})
				c.crash(story.stopped...)
				restore()
				c.start(story.stopped...)
				time.Sleep(5 * time.Second)
				leader := c.leader(c.names...)
				assert.Equal(t, []string{"new"}, c.ids(leader))
				assert.ErrorContains(t, c.member("c2").Ready(), "c2 holds another ledger")
				assert.ErrorContains(t, c.member(leader).Unfit(), "c2 holds another ledger")

				c.crash("c2")
				c.wipe("c2")
				c.start("c2")
				time.Sleep(3 * time.Second)
				assert.Equal(t, []string{"new"}, c.ids("c2"))
				assert.NoError(t, c.member(leader).Unfit())
			})
		})
	}
}

func TestMostControllersOnAnEarlierLedgerWaitForAPerson(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		restore := outliveABackup(c, func() {})
		c.crash(c.names...)
		restore()
		c.wipe("c1")
		c.start(c.names...)
		assert.Empty(t, c.leaderWithin(5*time.Second, c.names...))
		assert.ErrorContains(t, c.member("c0").Ready(), "ebbgate recover")
	})
}

func TestAStaleMemberKeepsNoHealthyOneOut(t *testing.T) {
	for name, spoil := range map[string]func(c *cluster, restore func()){
		"with data from before a recovery": func(c *cluster, restore func()) {
			restore()
			c.start("c4")
		},
		"with other members in its config": func(c *cluster, _ func()) {
			c.wipe("c4")
			all := c.names
			c.names = all[2:]
			c.start("c4")
			c.names = all
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 5, func(t *testing.T, c *cluster) {
				c.startAll()
				c.crash(c.names...)
				restore := c.backUp("c4")
				_, err := Recover(c.config("c0"))
				require.NoError(t, err)
				c.wipe(c.except("c0")...)
				c.startAll()
				c.crash("c4")
				spoil(c, restore)
				for _, name := range c.except("c4") {
					c.leader(c.names...)
					c.crash(name)
					c.start(name)
					time.Sleep(3 * time.Second)
					assert.NoError(t, c.member(name).Ready())
				}
				assert.Error(t, c.member("c4").Ready())
			})
		})
	}
}

func TestAMemberThatHasOnlyASnapshotWithTheFormerMembersStartsAgain(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		leader, _ := c.startAll()
		c.submit(leader, "a")
		time.Sleep(time.Second)
		require.NoError(t, c.member("c0").joined.Load().raft.Snapshot().Error())
		c.crash(c.names...)
		c.names = c.names[:3]
		recovered, err := Recover(c.config("c0"))
		require.NoError(t, err)
		c.wipe("c1", "c2")
		c.startAll()
		c.crash(c.names...)

		// c2 is as it was when killed just after it took the leader's snapshot.
		c.wipe("c2")
		require.NoError(t, os.CopyFS(c.config("c2").Dir, os.DirFS(c.config("c0").Dir)))
		_, err = withStopped(c.config("c2"), func(s *store) error { return s.DeleteRange(1, recovered.Index+100) })
		require.NoError(t, err)
		c.startAll()
		assert.Equal(t, []string{"a"}, c.ids("c2"))
	})
}

func TestARecoveryThatTheOthersHaveOutlivedKeepsNoneOfThemOut(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		c.submit(leader, "before")
		time.Sleep(time.Second)
		mistaken := followers[0]
		c.crash(mistaken)
		_, err := Recover(c.config(mistaken))
		require.NoError(t, err)
		c.start(mistaken)
		time.Sleep(time.Second)
		c.submit(leader, "after")

		c.crash(c.names...)
		c.start(c.names...)
		leader = c.leaderWithin(10*time.Second, c.names...)
		require.NotEmpty(t, leader)
		assert.Equal(t, []string{"before", "after"}, c.ids(leader))
		assert.ErrorContains(t, c.member(mistaken).Ready(), mistaken+" holds another ledger")

		c.crash(c.names...)
		c.wipe(followers[1])
		c.start(c.names...)
		assert.Empty(t, c.leaderWithin(5*time.Second, c.names...), "nor does it make a quorum with one that has lost its disk")
	})
}
