package raftgroup

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// wipeOnceHeard starts all members, and wipes one after the others have taken their floors from it, before any election.
func (c *cluster) wipeOnceHeard(name string) {
	c.intercept(func(message) bool { return false })
	c.Heal()
	c.Start(c.Names...)
	time.Sleep(time.Second)
	c.Crash(name)
	c.Wipe(name)
	c.passAll()
	c.Start(name)
}

func TestNobodyWaitsForAnUncommittedEntryThatWasLostWithItsDisk(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, _ := c.StartAll()
		c.submit(old, "a")
		c.intercept(func(message) bool { return false })
		_, err := c.Member(old).Propose(t.Context(), []byte("stranded"))
		require.ErrorIs(t, err, ErrUnknown)
		c.Crash(c.Names...)
		c.wipeOnceHeard(old)
		leader := c.Leader(c.Names...)
		time.Sleep(2 * time.Second)
		c.requireCaughtUp(leader)
		assert.Equal(t, []string{"a"}, c.ids(leader))
	})
}

func TestAnEntryThatWasLostWithMostDisksInTurnTakesARecovery(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		c.Crash(followers[1])
		c.submit(old, "acknowledged")
		c.Crash(c.Names...)
		c.Wipe(followers[0])
		c.wipeOnceHeard(old)
		assert.Empty(t, c.LeaderWithin(10*time.Second, c.Names...))
		for _, name := range c.Names {
			assert.ErrorContains(t, c.Member(name).Ready(), "ebbgate recover")
		}
	})
}

func TestTheFloorNeverFallsBelowAnEntryThatWasApplied(t *testing.T) {
	cfg := newSettings(Config{Name: "a", Members: []string{"a", "b", "c"}}, Group{})
	waiting := position{Members: cfg.Members, Term: 2, Last: entryID{2, 9}, Held: entryID{2, 7}, Applied: 8}
	_, err := floorOf(cfg, map[string]position{"a": waiting, "b": waiting, "c": {Members: cfg.Members}})
	assert.ErrorIs(t, err, errMostLost)
}

func TestAnAppliedEntryThatMostDisksLostToBackupsTakesARecovery(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		backups, witness := map[string]string{old: t.TempDir(), followers[0]: t.TempDir()}, followers[1]
		time.Sleep(time.Second)
		for name, backup := range backups {
			require.NoError(t, os.CopyFS(backup, os.DirFS(c.Host(name).Dir)))
		}
		c.Crash(witness)
		c.submit(old, "acknowledged")
		c.intercept(func(message) bool { return false }) // The witness learns that the entry was applied, but does not get it.
		c.Start(witness)
		time.Sleep(time.Second)
		c.Crash(old, followers[0])
		for name, backup := range backups {
			c.Wipe(name)
			require.NoError(t, os.CopyFS(c.Host(name).Dir, os.DirFS(backup)))
		}
		c.passAll()
		c.Start(old, followers[0])
		assert.Empty(t, c.LeaderWithin(10*time.Second, c.Names...))
		assert.ErrorContains(t, c.Member(witness).Ready(), "ebbgate recover")
	})
}

func TestAMemberThatStartsOnAFullDiskKeepsNobodyWaiting(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.oneSync = true
		leader, followers := c.StartAll()
		c.Crash(followers[0])
		c.writeFault = func() error { return syscall.ENOSPC }
		c.Start(followers[0])
		c.writeFault = nil
		c.Crash(leader)
		c.Start(leader)
		c.submit(c.Leader(leader, followers[1]), "a")
		assert.Equal(t, c.Member(leader).Generation(), c.Member(followers[0]).Generation(), "the key table waits for the ledger's")
	})
}

func TestAMemberThatIsAheadOfARecoverySaysSo(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.Crash(followers[0])
		c.submit(leader, "a")
		c.Crash(c.Names...)
		before, err := Inspect(c.config(followers[0]), new(names).group())
		require.NoError(t, err)
		for range 2 {
			after, err := c.recover(c.config(followers[0]))
			require.NoError(t, err)
			assert.Equal(t, &before.Position, after.RecoveredFrom)
		}
		c.Start(c.Names...)
		time.Sleep(time.Second)
		assert.ErrorContains(t, c.Member(leader).Ready(), "recover from this controller instead")
	})
}

func TestNobodyWaitsForAnUncommittedEntryOnAFullDisk(t *testing.T) {
	for name, fillsAfter := range map[string]time.Duration{"as it starts": 0, "once all have joined": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				old, followers := c.StartAll()
				c.submit(old, "a")
				c.intercept(func(message) bool { return false })
				_, err := c.Member(old).Propose(t.Context(), []byte("stranded"))
				require.ErrorIs(t, err, ErrUnknown)
				c.Crash(c.Names...)
				if fillsAfter == 0 {
					c.FullDisks.Store(old, true)
				}
				c.Start(c.Names...)
				time.Sleep(fillsAfter)
				c.FullDisks.Store(old, true)
				c.passAll()
				leader := c.LeaderWithin(20*time.Second, followers...)
				require.NotEmpty(t, leader)
				assert.Equal(t, []string{"a", "stranded"}, c.ids(leader), "the entry may have been acknowledged, for all that they know")
				c.FullDisks.Clear()
				assert.Contains(t, c.ids(c.Leader(c.Names...)), "a")
			})
		})
	}
}
