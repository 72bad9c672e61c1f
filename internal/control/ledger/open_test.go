package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestACutOutlastsAClockStepThatNoNodeLivesThrough(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, _ := c.startAll()
		require.Equal(t, command.Active, c.submit(leader, "a").Outcome)
		c.crash(c.names...)
		for _, name := range c.names {
			c.skews.Store(name, 3*time.Hour)
		}
		leader, _ = c.startAll()
		outcome := c.submit(leader, "a").Outcome
		knownbug.Expect(t, "D9", func(t knownbug.T) { assert.Equal(t, command.Active, outcome) })
	})
}
