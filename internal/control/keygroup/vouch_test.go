package keygroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

func TestControllersThatRestartInTurnVouchForEachOther(t *testing.T) {
	withCluster(t, 3, func(_ *testing.T, c *cluster) {
		c.StartAll()
		for _, name := range c.Names {
			c.Crash(name)
			c.Start(name)
			time.Sleep(2 * time.Second)
		}
		client, _ := c.client("new")
		c.answer(client, 1)
	})
}

func TestARouterThatHasOnlyHeardADoubtedTableCannotVouchForIt(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.StartAll()
		c.Crash(c.Names...)
		leader, _ := c.StartAll()
		client, _ := c.client("new")
		refused := within(time.Second, client, claim(1, 1))
		require.Equal(t, keytable.Closed, refused.Outcome)
		assert.InDelta(t, keytable.KeepS, refused.OpensInS, 5)
		c.Crash(leader)
		assert.Equal(t, keytable.Closed, do(client, claim(1, 1)))
	})
}

func TestOneRouterThatHasRunOnVouchesForThoseThatRestart(t *testing.T) {
	withCluster(t, 1, func(_ *testing.T, c *cluster) {
		c.StartAll()
		old, _ := c.client("old")
		c.answer(old, 1)
		c.Crash("c0")
		c.Start("c0")
		restarted, _ := c.client("new")
		c.answer(restarted, 2)
	})
}
