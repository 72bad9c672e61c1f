package raftgroup

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// requireCaughtUp checks that all members have the leader's state and entries, and count as spares.
func (c *cluster) requireCaughtUp(leader string) {
	c.T.Helper()
	truth := c.Member(leader).store
	for _, name := range c.Names {
		own := c.Member(name).store
		require.Equal(c.T, truth.lastEntry(), own.lastEntry(), "%s has not caught up", name)
		require.Equal(c.T, c.ids(leader), c.ids(name), "%s has another state", name)
		for index := range truth.lastEntry().Index + 1 {
			var want, got raft.Log
			if truth.GetLog(index, &want) == nil && own.GetLog(index, &got) == nil && want.Type != raft.LogConfiguration {
				require.Equal(c.T, want, got, "%s has another entry", name)
			}
		}
		require.NoError(c.T, c.Member(name).Ready())
	}
	_, spare := c.Member(leader).Absent()
	require.Equal(c.T, len(c.Names)/2, spare)
}

// leaveBehindASnapshot stops a follower, and drops the entries that it then misses.
func (c *cluster) leaveBehindASnapshot() (leader, behind string) {
	leader, followers := c.StartAll()
	c.Crash(followers[0])
	c.submit(leader, "a")
	c.submit(leader, "b")
	require.NoError(c.T, c.Member(leader).Snapshot(c.T.Context(), 0))
	c.submit(leader, "c")
	return leader, followers[0]
}

// strandEntries cuts the leader off with entries that nobody else has, and returns its successor.
func (c *cluster) strandEntries(old string, count int) string {
	c.Cut(old, c.Except(old)...)
	for i := range count {
		go func() { _, _ = c.Member(old).Propose(c.T.Context(), fmt.Append(nil, "stranded", i)) }()
	}
	return c.Leader(c.Except(old)...)
}

func TestAMemberThatWasOnceAloneDoesNotLeadInMidCopy(t *testing.T) {
	for _, from := range []string{"entry", "snapshot"} {
		t.Run(from, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				three := c.Names
				recoverAs := func(members []string) {
					c.Crash("c0")
					c.Names = members
					_, err := c.recover(c.config("c0"))
					require.NoError(t, err)
					c.StartAll()
				}
				c.Names = three[:1]
				c.StartAll()
				recoverAs(three[:1])
				for i := range 100 {
					c.submit("c0", fmt.Sprint(i))
				}
				if from == "snapshot" {
					require.NoError(t, c.Member("c0").Snapshot(t.Context(), 0))
				}
				c.submit("c0", "last")
				recoverAs(three)
				c.Crash("c0")
				c.Wipe("c0")
				leader := c.Leader("c1", "c2")
				c.intercept(func(m message) bool {
					copier := c.Member("c0")
					return m.asked != "c0" || copier == nil || copier.store.lastEntry().Index <= 1
				})
				c.Start("c0")
				assert.Empty(t, c.LeaderWithin(2*time.Second, "c0"))
				require.Greater(t, c.Member("c0").store.lastEntry().Index, uint64(1))
				c.passAll()
				time.Sleep(3 * time.Second)
				c.requireCaughtUp(leader)
			})
		})
	}
}

func TestALostReplyAfterASnapshotStrandsNobody(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, behind := c.leaveBehindASnapshot()
		var installed, lost atomic.Bool
		c.intercept(func(m message) bool {
			installed.CompareAndSwap(false, m.kind == snapshotMessage)
			return m.asked != behind || !installed.Load() || !m.isReply || len(m.Entries) == 0 || lost.Swap(true)
		})
		c.Start(behind)
		time.Sleep(2 * time.Second)
		c.submit(leader, "d")
		time.Sleep(2 * time.Second)
		require.True(t, lost.Load())
		c.requireCaughtUp(leader)
	})
}

func TestASlowMemberGetsPastASnapshot(t *testing.T) {
	for _, takes := range []time.Duration{3 * time.Second, 15 * time.Second} {
		t.Run(takes.String(), func(t *testing.T) {
			withCluster(t, 3, func(_ *testing.T, c *cluster) {
				leader, behind := c.leaveBehindASnapshot()
				c.restoreFault = func() error {
					time.Sleep(takes)
					return nil
				}
				c.Start(behind)
				time.Sleep(takes + 12*time.Second)
				c.requireCaughtUp(leader)
			})
		})
	}
}

func TestASnapshotThatIsStoredButNotRestoredIsInstalledAgain(t *testing.T) {
	withCluster(t, 3, func(_ *testing.T, c *cluster) {
		leader, behind := c.leaveBehindASnapshot()
		var tries atomic.Int32
		c.restoreFault = func() error {
			if tries.Add(1) < 3 {
				return syscall.ENOSPC
			}
			return nil
		}
		c.Start(behind)
		time.Sleep(3 * time.Second)
		c.requireCaughtUp(leader)
	})
}

func TestAnAppendThatFailsOverAStaleEntryIsTakenLater(t *testing.T) {
	withCluster(t, 3, func(_ *testing.T, c *cluster) {
		old, _ := c.StartAll()
		leader := c.strandEntries(old, 1)
		c.intercept(func(m message) bool { return m.kind != appendMessage || m.asked != old })
		c.Heal()
		time.Sleep(time.Second) // It saves the new term.
		c.FullDisks.Store(old, true)
		c.passAll()
		time.Sleep(time.Second)
		c.FullDisks.Clear()
		time.Sleep(5 * time.Second)
		c.requireCaughtUp(leader)
	})
}

func TestASnapshotSupersedesAFormerLeadersEntries(t *testing.T) {
	for _, stranded := range []int{2, 4, 5, 1100} { // The snapshot is at the fourth.
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(stranded, restarts), func(t *testing.T) {
				withCluster(t, 3, func(t *testing.T, c *cluster) {
					c.writeFault = func() error { return nil }
					old, _ := c.StartAll()
					leader := c.strandEntries(old, stranded)
					c.submit(leader, "a")
					c.submit(leader, "b")
					require.NoError(t, c.Member(leader).Snapshot(t.Context(), 0))
					c.missOneAppend(old) // That one was made before the snapshot.
					if restarts {
						c.Crash(old)
						c.Start(old)
					}
					c.submit(leader, "c")
					time.Sleep(3 * time.Second)
					c.requireCaughtUp(leader)
					first, _ := c.Member(old).store.ends()
					assert.Equal(t, c.Member(leader).store.lastEntry(), first, "it could pass a stranded entry on")
				})
			})
		}
	}
}

// missOneAppend heals the network, and has a member take the leader's term but fail to store its first append.
func (c *cluster) missOneAppend(name string) {
	var termSaved atomic.Bool
	c.intercept(func(m message) bool {
		if m.kind == appendMessage && m.asked == name && m.isReply {
			c.FullDisks.Clear()
		}
		return m.kind != appendMessage || m.asked != name || termSaved.Load()
	})
	time.Sleep(3 * time.Second) // What was sent before times out.
	c.Crash(name)
	c.FullDisks.Clear()
	c.Heal()
	c.Start(name)
	time.Sleep(time.Second)
	c.FullDisks.Store(name, true)
	termSaved.Store(true)
	time.Sleep(3 * time.Second)
}

func TestAnAppendCommitsNothingBeyondItsOwnEntries(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		shared := c.Member(old).store.lastEntry()
		leader := c.strandEntries(old, 1)
		term := c.lead(leader).Term
		c.intercept(func(m message) bool { return m.Term > term })
		time.Sleep(3 * time.Second)
		c.Crash(followers...)
		rival, header := c.speakAs("outsider", c.Member(old).Generation())
		request := &raft.AppendEntriesRequest{
			RPCHeader: header, Term: term + 10, PrevLogEntry: shared.Index, PrevLogTerm: shared.Term, LeaderCommitIndex: shared.Index + 2,
		}
		var reply raft.AppendEntriesResponse
		require.NoError(t, rival.AppendEntries("", raft.ServerAddress(old), request, &reply))
		assert.True(t, reply.Success)
		assert.Empty(t, c.ids(old))
	})
}

func TestAFollowerThatOnlyAnswersHeartbeatsIsNoSpare(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.intercept(func(m message) bool { return m.asked != followers[0] || m.kind != appendMessage })
		c.submit(leader, "a")
		time.Sleep(7 * time.Second)
		for _, name := range c.Names {
			_, spare := c.Member(name).Absent()
			assert.Zero(t, spare, name)
			assert.ErrorContains(t, c.Member(name).Unfit(), followers[0]+" has yet to catch up", name)
		}
		assert.ErrorContains(t, c.Member(followers[0]).Ready(), "catching up")
		c.passAll()
		time.Sleep(time.Second)
		c.requireCaughtUp(leader)
	})
}

func TestASenderThatFallsSilentInASnapshotStopsNobody(t *testing.T) {
	withCluster(t, 3, func(_ *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		sender, header := c.speakAs(leader, c.Member(leader).Generation())
		request := &raft.InstallSnapshotRequest{
			RPCHeader: header, SnapshotVersion: 1, Term: c.lead(leader).Term, LastLogIndex: 100, Size: 1 << 30,
			Configuration: membersEntry(entryID{}, c.Names).Data,
		}
		silence, end := io.Pipe()
		defer end.Close()
		go func() {
			body := io.MultiReader(bytes.NewReader(make([]byte, 1<<19)), silence)
			_ = sender.InstallSnapshot("", raft.ServerAddress(followers[0]), request, &raft.InstallSnapshotResponse{}, body)
		}()
		time.Sleep(time.Second)
		c.submit(leader, "a")
		time.Sleep(6 * time.Second)
		c.requireCaughtUp(leader)
	})
}

func TestFailedSnapshotsAreRemoved(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		var full atomic.Bool
		c.writeFault = func() error {
			if full.Load() {
				return syscall.ENOSPC
			}
			return nil
		}
		c.StartAll()
		c.submit("c0", "a")
		dir := filepath.Join(c.config("c0").Dir, snapshotsDir)
		left := func() []string {
			found, err := filepath.Glob(filepath.Join(dir, "*"))
			require.NoError(t, err)
			return found
		}
		full.Store(true)
		for range 4 {
			time.Sleep(time.Second)
			require.Error(t, c.Member("c0").Snapshot(t.Context(), 0))
		}
		assert.Len(t, left(), 1, "the log's file may name only the first")

		full.Store(false)
		c.submit("c0", "b")
		c.Crash("c0")
		require.NoError(t, os.Mkdir(filepath.Join(dir, "2-3-4"+unfinishedSuffix), 0o700))
		c.StartAll()
		assert.Empty(t, left())
		assert.Equal(t, []string{"a", "b"}, c.ids("c0"))
	})
}
