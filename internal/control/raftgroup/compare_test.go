package raftgroup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func namesIn(history History) (list []string, err error) {
	err = history(AllEntries, func(_ uint64, snapshot io.Reader) error { return json.NewDecoder(snapshot).Decode(&list) },
		func(entry []byte) error {
			list = append(list, decode(entry).Name)
			return nil
		})
	return list, err
}

func (c *cluster) alter(name string, edit func(*change)) {
	_, err := withStopped(c.settings(name), func(s *store) error {
		edit(&s.held)
		return s.replace()
	})
	require.NoError(c.T, err)
}

func (c *cluster) makeOld() {
	for _, name := range c.Names {
		c.alter(name, func(held *change) { delete(held.Values, keyCompared) })
	}
}

func TestOldHistoriesThatDifferWaitForAPerson(t *testing.T) {
	for _, snapshots := range [][]string{nil, {"c0"}, {"c0", "c1", "c2"}} {
		t.Run(fmt.Sprint(snapshots), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				leader, _ := c.StartAll()
				c.submit(leader, "peak")
				time.Sleep(time.Second)
				c.Crash(c.Names...)
				c.alter("c0", func(held *change) {
					last := &held.Entries[len(held.Entries)-1]
					last.Data = bytes.Replace(last.Data, []byte("peak"), []byte("rival"), 1)
				})
				leader, _ = c.StartAll()
				for _, name := range snapshots {
					c.submit(leader, name)
					time.Sleep(time.Second)
					require.NoError(t, c.Member(name).Snapshot(t.Context(), 0))
				}
				c.Crash(c.Names...)
				c.makeOld()

				c.Start(c.Names...)
				assert.Empty(t, c.LeaderWithin(3*time.Second, c.Names...))
				assert.ErrorContains(t, c.Member("c0").Ready(), "Only on c0: rival. Only on c1: peak.")
				assert.ErrorContains(t, c.Member("c2").Ready(), "Only on c2: peak. Only on c0: rival.")

				c.Crash(c.Names...)
				_, err := c.recover(c.config("c0"))
				require.NoError(t, err)
				c.Wipe("c1", "c2")
				leader, _ = c.StartAll()
				assert.Contains(t, c.ids(leader), "rival")
			})
		})
	}
}

func TestOldHistoriesThatRaftCanMendDoNotDiffer(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		c.Crash(followers[0])
		c.submit(old, "a")
		leader := c.strandEntries(old, 5)
		c.submit(leader, "b")
		require.NoError(t, c.Member(leader).Snapshot(t.Context(), 0))
		c.Crash(c.Names...)
		c.Heal()
		c.makeOld()
		leader, _ = c.StartAll()
		time.Sleep(2 * time.Second)
		c.requireCaughtUp(leader)
	})
}
