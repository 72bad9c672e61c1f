package keygroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

func TestAClosedTableOpensOnTimeOnSlowDisks(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.oldSite = true
		c.StartAll()
		only := c.Member("c0")
		only.disk.slow.Store(true)
		leftS := only.replica.Load().machine.summary.Load().opensInS
		require.Greater(t, leftS, uint32(keytable.KeepS/2))
		time.Sleep(time.Duration(leftS-1) * time.Second)
		assert.Positive(t, only.replica.Load().machine.summary.Load().opensInS)
		time.Sleep(2 * time.Second)
		assert.Zero(t, only.replica.Load().machine.summary.Load().opensInS)
	})
}

func TestATableSaysWhenItsTimeStandsStill(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.StartAll()
		client, _ := c.client("router")
		c.answer(client, 1)
		time.Sleep(2 * time.Second)
		assert.False(t, c.Member("c0").Stands())
		c.Crash("c1", "c2")
		time.Sleep(2 * time.Second)
		assert.True(t, c.Member("c0").Stands())
	})
}

func TestAKeyWithNoRecordComesWithHowLongTheLastTicksTook(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.StartAll()
		client, _ := c.client("r")
		c.answer(client, 1)
		recentS := func() uint32 { return within(10*time.Second, client, keytable.Op{Key: keyOf(2)}).RecentS }
		time.Sleep(time.Minute)
		assert.InDelta(t, keytable.RecentTicks, recentS(), 1)
		c.Cut("c0", "c1", "c2")
		c.Cut("c1", "c2")
		time.Sleep(40 * time.Second)
		c.Heal()
		assert.InDelta(t, keytable.RecentTicks+40, recentS(), 3)
	})
}
