package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestACutOutlastsAClockStepThatNoNodeLivesThrough(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, _ := c.StartAll()
		require.Equal(t, command.Active, c.submit(leader, "a").Outcome)
		c.Crash(c.Names...)
		for _, name := range c.Names {
			c.Skews.Store(name, 3*time.Hour)
		}
		leader, _ = c.StartAll()
		outcome := c.submit(leader, "a").Outcome
		knownbug.Expect(t, "D9", func(t knownbug.T) { assert.Equal(t, command.Active, outcome) })
	})
}

func TestClocksThatBootBeforeTheRecordAreFollowedOnceTheyArePutRight(t *testing.T) {
	for _, commandMeanwhile := range []bool{false, true} {
		t.Run(fmt.Sprint(commandMeanwhile), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				const behind = 1000 * time.Hour
				leader := c.rebootInACut(-behind)
				var want time.Duration
				if commandMeanwhile { // It must end by the time by which it started.
					request := command.Request{ID: "b", CutKW: new(1.0), ForS: 600, Alongside: true}
					_, err := c.Member(leader).Apply(t.Context(), command.Entry{Submit: &request, Baseline: command.Baseline{KW: 7000, Measured: true}})
					require.NoError(t, err)
					want = -behind
				}
				assert.Equal(t, want, c.offOncePutRight(leader))
			})
		})
	}
}

func TestClocksThatBootALittleBehindAreFollowedOnceTheyArePutRight(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		off := c.offOncePutRight(c.rebootInACut(-30 * time.Second))
		knownbug.Expect(t, "X4204", func(t knownbug.T) { assert.Zero(t, off) })
	})
}

func TestClocksThatBootBehindAreFollowedByTheNextLeaderOnceTheyArePutRight(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		first := c.rebootInACut(-1000 * time.Hour)
		c.Crash(first)
		off := c.offOncePutRight(c.Leader(c.Except(first)...))
		knownbug.Expect(t, "X4204", func(t knownbug.T) { assert.Zero(t, off) })
	})
}

// rebootInACut returns the leader of controllers that have run for half a minute on clocks that are out.
func (c *cluster) rebootInACut(skew time.Duration) (leader string) {
	leader, _ = c.StartAll()
	require.Equal(c.T, command.Active, c.submit(leader, "a").Outcome)
	c.Crash(c.Names...)
	for _, name := range c.Names {
		c.Skews.Store(name, skew)
	}
	leader, _ = c.StartAll()
	time.Sleep(30 * time.Second)
	return leader
}

func (c *cluster) offOncePutRight(leader string) time.Duration {
	c.Skews.Clear()
	return c.offOnceStepIsSeen(leader)
}

func (c *cluster) offOnceStepIsSeen(leader string) time.Duration {
	time.Sleep(3 * time.Second)
	c.Member(leader).Now()
	c.Member(leader).FollowClockStep()
	return time.Until(c.Member(leader).Now()).Round(time.Second)
}
