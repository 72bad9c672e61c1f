package raftgroup

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The key table starts once the ledger has a generation, and must keep its quorum while the ledger's format changes.
func TestAMemberThatWaitsForOthersToUpgradeKnowsItsGeneration(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.StartAll()
		c.Crash("c0")
		c.Open = func(name string, listener net.Listener) (*Member, error) {
			cfg, group := c.config(name), new(names).group()
			cfg.Listener, group.EntryFormat = listener, group.EntryFormat+1
			m, err := Open(cfg, group)
			if err == nil {
				m.Start()
			}
			return m, err
		}
		c.Start("c0")
		time.Sleep(5 * time.Second)
		assert.ErrorContains(t, c.Member("c0").Ready(), "must run one release")
		assert.Equal(t, c.Member("c1").Generation(), c.Member("c0").Generation())
	})
}
