package ledger

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestCommandSurvivesTheLeaderAndThenEveryone(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		first, followers := c.startAll()
		recorded, firstLead := c.submit(first, "a"), c.lead(first)
		_, err := c.member(followers[0]).Apply(t.Context(), submission("b"))
		assert.ErrorIs(t, err, ErrNotLeader)

		c.crash(first)
		second := c.leader(followers...)
		assert.Equal(t, firstLead.Epoch, c.lead(second).Epoch)
		assert.Greater(t, c.lead(second).Term, firstLead.Term)
		assert.Equal(t, "a", c.member(second).Order().CommandID)

		c.crash(c.names...)
		time.Sleep(time.Minute)
		third, _ := c.startAll()
		again, err := c.member(third).Apply(t.Context(), submission("a"))
		require.NoError(t, err)
		assert.Equal(t, command.Result{Command: recorded, Repeat: true}, again, "its baseline and its end are as they were")
	})
}

func TestOneControllerIsEnough(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		only, _ := c.startAll()
		c.submit(only, "a")
		require.NoError(t, c.member(only).Close())
		c.startAll()
		assert.Equal(t, []string{"a"}, c.ids(only))
	})
}

func TestCloseHandsOverWithoutAnElectionTimeout(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		began := time.Now()
		require.NoError(t, c.member(leader).Close())
		c.leader(followers...)
		assert.Less(t, time.Since(began), c.config(leader).patience(), "on fake time")
	})
}

func TestCutOffLeaderAcknowledgesAndConfirmsNothing(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		old, followers := c.startAll()
		c.Cut(old, followers...)
		confirmed := make(chan error)
		go func() { confirmed <- c.member(old).Confirm(t.Context()) }()
		_, err := c.member(old).Apply(t.Context(), submission("lonely"))
		assert.ErrorIs(t, err, ErrUnknown)
		assert.ErrorIs(t, <-confirmed, ErrNotLeader)

		c.submit(c.leader(followers...), "a")
		_, leading := c.member(old).Leading()
		assert.False(t, leading)
		assert.ErrorContains(t, c.member(old).Ready(), "no controller leads")

		c.Heal()
		time.Sleep(time.Second)
		assert.Equal(t, []string{"a"}, c.ids(old))
	})
}

// A paused leader wakes to replies that its followers sent before they deposed it.
func TestConfirmIgnoresRepliesToEarlierHeartbeats(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		for _, name := range followers {
			c.CutOneWay(name, leader)
		}
		time.Sleep(c.config(leader).patience() / 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		confirmed, verified := make(chan error), make(chan error)
		go func() { confirmed <- c.member(leader).Confirm(ctx) }()
		go func() { verified <- await(ctx, c.member(leader).joined.Load().raft.VerifyLeader()) }()
		time.Sleep(time.Millisecond)

		c.Heal()
		c.CutOneWay(leader, followers...)
		assert.NoError(t, <-verified, "Raft's own check is satisfied by the old replies")
		assert.ErrorIs(t, <-confirmed, ErrNotLeader)
	})
}

func TestFollowerIsUsefulAsSoonAsItIsBack(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		for _, outage := range []time.Duration{15 * time.Second, 18 * time.Second, 25 * time.Second} {
			c.crash(followers[0])
			c.submit(leader, outage.String())
			time.Sleep(outage)
			c.start(followers[0])
			began := time.Now()
			require.Eventually(t, func() bool { return slices.Contains(c.ids(followers[0]), outage.String()) }, time.Minute, 10*time.Millisecond)
			assert.Less(t, time.Since(began), 500*time.Millisecond, "on fake time")
		}
	})
}

func TestFullDisksAcknowledgeNothing(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		for _, name := range followers {
			c.fullDisks.Store(name, true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := c.member(leader).Apply(ctx, submission("a"))
		assert.ErrorIs(t, err, ErrUnknown)
		assert.Nil(t, c.member(leader).Order())
		assert.ErrorContains(t, c.member(followers[0]).Ready(), "no space left")

		c.fullDisks.Clear()
		time.Sleep(15 * time.Second)
		c.submit(c.leader(c.names...), "a")
	})
}

func TestLeaderWithAFullDiskGivesWay(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		c.fullDisks.Store(leader, true)
		_, err := c.member(leader).Apply(t.Context(), submission("a"))
		assert.Error(t, err)
		c.submit(c.leader(followers...), "a")
	})
}

func TestEmptyDiskCatchesUpFromASnapshot(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		node := c.member(leader).joined.Load().raft
		settings := node.ReloadableConfig()
		settings.TrailingLogs = 1
		require.NoError(t, node.ReloadConfig(settings))
		for i := range 5 {
			c.submit(leader, fmt.Sprint("id", i))
		}
		require.NoError(t, node.Snapshot().Error())
		want := c.ids(leader)

		c.crash(followers[0])
		c.wipe(followers[0])
		c.start(followers[0])
		time.Sleep(time.Second)
		assert.Equal(t, want, c.ids(followers[0]))

		c.crash(c.names...)
		leader, _ = c.startAll()
		assert.Equal(t, want, c.ids(leader))
	})
}

func TestOneWrongClockEndsNoCommand(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.startAll()
		c.submit(leader, "a")
		c.crash(followers[0])
		for _, skew := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
			c.skews.Store(leader, skew)
			assert.WithinDuration(t, time.Now(), c.member(leader).Now(), 10*time.Millisecond)
			assert.Equal(t, command.Active, c.submit(leader, "a").Outcome)
			assert.ErrorContains(t, c.member(leader).WrongClock(), leader)
		}
	})
}

func TestALastingStepOfEveryClockIsACorrection(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, _ := c.startAll()
		c.member(leader).Now()
		for _, name := range c.names {
			c.skews.Store(name, 3*time.Hour)
		}
		time.Sleep(3 * time.Second)
		require.Zero(t, time.Until(c.member(leader).Now()).Round(time.Second))

		clocks := &c.member(leader).peers.clocks
		clocks.mu.Lock()
		clocks.started = clocks.started.Add(-command.DoubtStepFor)
		clocks.mu.Unlock()
		c.member(leader).FollowClockStep()
		time.Sleep(3 * time.Second)
		for _, name := range c.names {
			assert.Equal(t, 3*time.Hour, time.Until(c.member(name).Now()).Round(time.Second), name)
		}
	})
}

func TestAStepOfEveryClockIsNotFollowedThroughARestartOfAll(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		id, booted := "first", time.Now()
		c.boot = func() (string, time.Duration) { return id, time.Since(booted) }
		leader, _ := c.startAll()
		c.submit(leader, "a")
		time.Sleep(3 * time.Second)
		c.crash(c.names...)
		for _, name := range c.names {
			c.skews.Store(name, 3*time.Hour)
		}
		time.Sleep(5 * time.Second)
		leader, _ = c.startAll()
		assert.Zero(t, time.Until(c.member(leader).Now()).Round(time.Second))
		assert.Equal(t, command.Active, c.submit(leader, "a").Outcome)
		require.ErrorContains(t, c.member(leader).WrongClock(), "10800 s")

		c.crash(c.names...)
		id, booted = "second", time.Now()
		leader, _ = c.startAll()
		assert.Equal(t, 3*time.Hour, time.Until(c.member(leader).Now()).Round(time.Second), "another boot's uptime says nothing")

		c.member(leader).RecallTime(time.Now())
		time.Sleep(3 * time.Second)
		assert.Equal(t, command.Active, c.submit(leader, "a").Outcome)
		for _, name := range c.names {
			assert.Zero(t, time.Until(c.member(name).Now()).Round(time.Second), "%s has the time that gates kept", name)
		}
	})
}

func TestACommandRecordedUnderAWrongTimeDoesNotOutrankTheNodes(t *testing.T) {
	const ahead = 3 * time.Hour
	for name, bootSkew := range map[string]time.Duration{"they correct the clocks": ahead, "they confirm the clocks": 0} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				skewAll := func(by time.Duration) {
					for _, name := range c.names {
						c.skews.Store(name, by)
					}
				}
				skewAll(ahead)
				leader, _ := c.startAll()
				c.submit(leader, "a")
				c.crash(c.names...)
				skewAll(bootSkew)
				leader, _ = c.startAll()
				c.member(leader).RecallTime(time.Now())
				skewAll(ahead)
				assert.Zero(t, c.offOnceStepIsSeen(leader))

				c.crash(leader)
				assert.Zero(t, c.offOnceStepIsSeen(c.leader(c.except(leader)...)), "under the next leader")
			})
		})
	}
}

func TestAStepOfEveryClockIsNotFollowedThroughElectionsAndRestarts(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		offBy := func(name string) time.Duration { return time.Until(c.member(name).Now()).Round(time.Second) }
		leader, followers := c.startAll()
		for _, step := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
			for _, name := range c.names {
				c.skews.Store(name, step)
			}
			time.Sleep(3 * time.Second)
			c.member(leader).FollowClockStep()
			for _, name := range c.names {
				assert.Zero(t, offBy(name))
			}
			c.crash(leader)
			next := c.leader(followers...)
			assert.Equal(t, command.Active, c.submit(next, "a").Outcome)
			assert.ErrorContains(t, c.member(next).WrongClock(), "10800 s")
			c.start(leader)
			time.Sleep(3 * time.Second)
			assert.Zero(t, offBy(leader), "a member that restarts takes the others' time")
			leader, followers = next, c.except(next)
		}
	})
}
