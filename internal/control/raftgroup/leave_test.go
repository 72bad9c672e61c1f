package raftgroup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// askToStop returns a function that waits, and then reports whether the member has been let go.
func (c *cluster) askToStop(name string) (sparedAfter func(time.Duration) bool) {
	spared, member := make(chan struct{}), c.Member(name)
	go func() {
		defer close(spared)
		member.AwaitSpared(c.T.Context())
	}()
	return func(patience time.Duration) bool {
		select {
		case <-spared:
			return true
		case <-time.After(patience):
			return false
		}
	}
}

func TestAMemberThatTheQuorumNeedsStopsOnlyOnceTheMissingOneHasCaughtUp(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.Crash(followers[0])
		c.Wipe(followers[0])
		c.submit(leader, "a")
		sparedAfter := c.askToStop(followers[1])
		assert.False(t, sparedAfter(time.Minute))
		c.submit(leader, "b")

		c.intercept(func(m message) bool { return m.asked != followers[0] })
		c.Start(followers[0])
		assert.False(t, sparedAfter(5*time.Second), "it answers, but has no entries")
		c.passAll()
		assert.True(t, sparedAfter(10*time.Second))
		c.Crash(followers[1])
		c.submit(leader, "c")
	})
}

func TestAMemberIsNotHeldUnlessThatKeepsALeader(t *testing.T) {
	for name, test := range map[string]struct {
		size, lost, asked int
		within            time.Duration
	}{
		"alone":              {1, 0, 1, time.Second},
		"all answer":         {3, 0, 1, time.Second},
		"there is a spare":   {5, 1, 1, 5 * time.Second},
		"all stop":           {5, 0, 5, time.Second},
		"all the rest stop":  {3, 1, 2, 5 * time.Second},
		"the quorum is lost": {3, 2, 1, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, test.size, func(t *testing.T, c *cluster) {
				c.StartAll()
				time.Sleep(time.Second)
				c.Crash(c.Names[:test.lost]...)
				var asked []func(time.Duration) bool
				for _, name := range c.Names[test.lost:][:test.asked] {
					asked = append(asked, c.askToStop(name))
				}
				for _, sparedAfter := range asked {
					assert.True(t, sparedAfter(test.within))
				}
			})
		})
	}
}

func TestTwoMembersDoNotEachStopByCountingOnTheOther(t *testing.T) {
	withCluster(t, 5, func(t *testing.T, c *cluster) {
		_, followers := c.StartAll()
		c.Crash(followers[0])
		first, second := c.askToStop(followers[1]), c.askToStop(followers[2])
		assert.False(t, first(5*time.Second) && second(time.Second))
	})
}

func TestAMemberWhoseCallerGaveUpIsNotTakenToBeStopping(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		c.Crash(followers[0])
		ctx, giveUp := context.WithTimeout(t.Context(), 5*time.Second)
		defer giveUp()
		c.Member(leader).AwaitSpared(ctx)
		assert.False(t, c.askToStop(followers[1])(time.Minute))
	})
}
