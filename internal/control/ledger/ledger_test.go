package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestCommandSurvivesTheLeaderAndThenEveryone(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		first, followers := c.StartAll()
		recorded, firstLead := c.submit(first, "a"), c.lead(first)
		_, err := c.Member(followers[0]).Apply(t.Context(), submission("b"))
		assert.ErrorIs(t, err, ErrNotLeader)

		c.Crash(first)
		second := c.Leader(followers...)
		assert.Equal(t, firstLead.Epoch, c.lead(second).Epoch)
		assert.Greater(t, c.lead(second).Term, firstLead.Term)
		assert.Equal(t, "a", c.Member(second).Order().CommandID)

		c.Crash(c.Names...)
		time.Sleep(time.Minute)
		third, _ := c.StartAll()
		again, err := c.Member(third).Apply(t.Context(), submission("a"))
		require.NoError(t, err)
		assert.Equal(t, command.Result{Command: recorded, Repeat: true}, again, "its baseline and its end are as they were")
	})
}

func TestOneWrongClockEndsNoCommand(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.submit(leader, "a")
		c.Crash(followers[0])
		for _, skew := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
			c.Skews.Store(leader, skew)
			assert.WithinDuration(t, time.Now(), c.Member(leader).Now(), 10*time.Millisecond)
			assert.Equal(t, command.Active, c.submit(leader, "a").Outcome)
			assert.ErrorContains(t, c.Member(leader).WrongClock(), leader)
		}
	})
}

func TestALastingStepOfEveryClockIsACorrection(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, _ := c.StartAll()
		c.Member(leader).Now()
		for _, name := range c.Names {
			c.Skews.Store(name, 3*time.Hour)
		}
		time.Sleep(3 * time.Second)
		require.Zero(t, time.Until(c.Member(leader).Now()).Round(time.Second))

		clocks := &c.Member(leader).clocks
		clocks.mu.Lock()
		clocks.started = clocks.started.Add(-command.DoubtStepFor)
		clocks.mu.Unlock()
		c.Member(leader).FollowClockStep()
		time.Sleep(3 * time.Second)
		for _, name := range c.Names {
			assert.Equal(t, 3*time.Hour, time.Until(c.Member(name).Now()).Round(time.Second), name)
		}
	})
}

func TestAStepOfEveryClockIsNotFollowedThroughARestartOfAll(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		id, booted := "first", time.Now()
		c.boot = func() (string, time.Duration) { return id, time.Since(booted) }
		leader, _ := c.StartAll()
		c.submit(leader, "a")
		time.Sleep(3 * time.Second)
		c.Crash(c.Names...)
		for _, name := range c.Names {
			c.Skews.Store(name, 3*time.Hour)
		}
		time.Sleep(5 * time.Second)
		leader, _ = c.StartAll()
		assert.Zero(t, time.Until(c.Member(leader).Now()).Round(time.Second))
		assert.Equal(t, command.Active, c.submit(leader, "a").Outcome)
		require.ErrorContains(t, c.Member(leader).WrongClock(), "10800 s")

		c.Crash(c.Names...)
		id, booted = "second", time.Now()
		leader, _ = c.StartAll()
		assert.Equal(t, 3*time.Hour, time.Until(c.Member(leader).Now()).Round(time.Second), "another boot's uptime says nothing")

		c.Member(leader).RecallTime(time.Now())
		time.Sleep(3 * time.Second)
		assert.Equal(t, command.Active, c.submit(leader, "a").Outcome)
		for _, name := range c.Names {
			assert.Zero(t, time.Until(c.Member(name).Now()).Round(time.Second), "%s has the time that gates kept", name)
		}
	})
}

func TestACommandRecordedUnderAWrongTimeDoesNotOutrankTheNodes(t *testing.T) {
	const ahead = 3 * time.Hour
	for name, bootSkew := range map[string]time.Duration{"they correct the clocks": ahead, "they confirm the clocks": 0} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				skewAll := func(by time.Duration) {
					for _, name := range c.Names {
						c.Skews.Store(name, by)
					}
				}
				skewAll(ahead)
				leader, _ := c.StartAll()
				c.submit(leader, "a")
				c.Crash(c.Names...)
				skewAll(bootSkew)
				leader, _ = c.StartAll()
				c.Member(leader).RecallTime(time.Now())
				skewAll(ahead)
				assert.Zero(t, c.offOnceStepIsSeen(leader))

				c.Crash(leader)
				assert.Zero(t, c.offOnceStepIsSeen(c.Leader(c.Except(leader)...)), "under the next leader")
			})
		})
	}
}

func TestAStepOfEveryClockIsNotFollowedThroughElectionsAndRestarts(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		offBy := func(name string) time.Duration { return time.Until(c.Member(name).Now()).Round(time.Second) }
		leader, followers := c.StartAll()
		for _, step := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
			for _, name := range c.Names {
				c.Skews.Store(name, step)
			}
			time.Sleep(3 * time.Second)
			c.Member(leader).FollowClockStep()
			for _, name := range c.Names {
				assert.Zero(t, offBy(name))
			}
			c.Crash(leader)
			next := c.Leader(followers...)
			assert.Equal(t, command.Active, c.submit(next, "a").Outcome)
			assert.ErrorContains(t, c.Member(next).WrongClock(), "10800 s")
			c.Start(leader)
			time.Sleep(3 * time.Second)
			assert.Zero(t, offBy(leader), "a member that restarts takes the others' time")
			leader, followers = next, c.Except(next)
		}
	})
}

func TestRecoveryFromALostQuorum(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		survivor, before := followers[0], c.lead(leader)
		c.submit(leader, "kept")
		time.Sleep(time.Second)
		_, err := Recover(c.config(survivor))
		assert.ErrorContains(t, err, "in use by a running controller")
		c.Crash(survivor)
		c.submit(leader, "lost")
		c.Crash(c.Names...)
		restoreLeader := c.BackUp(leader)
		c.Wipe(c.Except(survivor)...)

		c.Start(c.Names...)
		assert.Empty(t, c.LeaderWithin(5*time.Second, c.Names...), "to lose a command is for an operator to decide")
		assert.ErrorContains(t, c.Member(leader).Ready(), "ebbgate recover")
		c.Crash(c.Names...)
		_, err = Recover(c.config(leader))
		assert.ErrorContains(t, err, "holds no controller's data")

		seen, err := Inspect(c.config(survivor))
		require.NoError(t, err)
		assert.Equal(t, before.Epoch, seen.State.Epoch)
		_, err = Recover(c.config(survivor))
		require.NoError(t, err)
		now, _ := c.StartAll()
		assert.Greater(t, c.lead(now).Epoch, before.Epoch)
		assert.Equal(t, []string{"kept"}, c.ids(now))

		c.Crash(leader)
		restoreLeader()
		c.Start(leader)
		time.Sleep(5 * time.Second)
		assert.ErrorContains(t, c.Member(leader).Ready(), "from before a recovery")
		c.submit(c.Leader(c.Except(leader)...), "later")
	})
}

func TestStartingAgainFromNothingOutranksOldPlans(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, _ := c.StartAll()
		before := c.lead(leader)
		c.Crash(c.Names...)
		c.Wipe(c.Names...)
		time.Sleep(time.Second)
		leader, _ = c.StartAll()
		assert.Greater(t, c.lead(leader).Epoch, before.Epoch)
	})
}
