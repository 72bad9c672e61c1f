package raftgroup

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOneControllerIsEnough(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		only, _ := c.StartAll()
		c.submit(only, "a")
		require.NoError(t, c.Member(only).Close())
		c.StartAll()
		assert.Equal(t, []string{"a"}, c.ids(only))
	})
}

func TestCloseHandsOverWithoutAnElectionTimeout(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		began := time.Now()
		require.NoError(t, c.Member(leader).Close())
		c.Leader(followers...)
		assert.Less(t, time.Since(began), c.config(leader).Patience(), "on fake time")
	})
}

func TestCutOffLeaderAcknowledgesAndConfirmsNothing(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.StartAll()
		c.Cut(old, followers...)
		confirmed := make(chan error)
		go func() { confirmed <- c.Member(old).Confirm(t.Context()) }()
		_, err := c.Member(old).Propose(t.Context(), []byte("lonely"))
		assert.ErrorIs(t, err, ErrUnknown)
		assert.ErrorIs(t, <-confirmed, ErrNotLeader)

		c.submit(c.Leader(followers...), "a")
		_, leading := c.Member(old).Leading()
		assert.False(t, leading)
		assert.ErrorContains(t, c.Member(old).Ready(), "no controller leads")

		c.Heal()
		time.Sleep(time.Second)
		assert.Equal(t, []string{"a"}, c.ids(old))
	})
}

// A paused leader wakes to replies that its followers sent before they deposed it.
func TestConfirmIgnoresRepliesToEarlierHeartbeats(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		for _, name := range followers {
			c.CutOneWay(name, leader)
		}
		time.Sleep(c.config(leader).Patience() / 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		confirmed, verified := make(chan error), make(chan error)
		go func() { confirmed <- c.Member(leader).Confirm(ctx) }()
		go func() { verified <- await(ctx, c.Member(leader).joined.Load().raft.VerifyLeader()) }()
		time.Sleep(time.Millisecond)

		c.Heal()
		c.CutOneWay(leader, followers...)
		assert.NoError(t, <-verified, "Raft's own check is satisfied by the old replies")
		assert.ErrorIs(t, <-confirmed, ErrNotLeader)
	})
}

func TestFollowerIsUsefulAsSoonAsItIsBack(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		for _, outage := range []time.Duration{15 * time.Second, 18 * time.Second, 25 * time.Second} {
			c.Crash(followers[0])
			c.submit(leader, outage.String())
			time.Sleep(outage)
			c.Start(followers[0])
			began := time.Now()
			require.Eventually(t, func() bool { return slices.Contains(c.ids(followers[0]), outage.String()) }, time.Minute, 10*time.Millisecond)
			assert.Less(t, time.Since(began), 500*time.Millisecond, "on fake time")
		}
	})
}

func TestFullDisksAcknowledgeNothing(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		for _, name := range followers {
			c.FullDisks.Store(name, true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := c.Member(leader).Propose(ctx, []byte("a"))
		assert.ErrorIs(t, err, ErrUnknown)
		assert.Empty(t, c.ids(leader))
		assert.ErrorContains(t, c.Member(followers[0]).Ready(), "no space left")

		c.FullDisks.Clear()
		time.Sleep(15 * time.Second)
		c.submit(c.Leader(c.Names...), "a")
	})
}

func TestLeaderWithAFullDiskGivesWay(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.FullDisks.Store(leader, true)
		_, err := c.Member(leader).Propose(t.Context(), []byte("a"))
		assert.Error(t, err)
		c.submit(c.Leader(followers...), "a")
	})
}

func TestEmptyDiskCatchesUpFromASnapshot(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		node := c.Member(leader).joined.Load().raft
		settings := node.ReloadableConfig()
		settings.TrailingLogs = 1
		require.NoError(t, node.ReloadConfig(settings))
		for i := range 5 {
			c.submit(leader, fmt.Sprint("id", i))
		}
		require.NoError(t, node.Snapshot().Error())
		want := c.ids(leader)

		c.Crash(followers[0])
		c.Wipe(followers[0])
		c.Start(followers[0])
		time.Sleep(time.Second)
		assert.Equal(t, want, c.ids(followers[0]))

		c.Crash(c.Names...)
		leader, _ = c.StartAll()
		assert.Equal(t, want, c.ids(leader))
	})
}
