package raftgroup

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALeaderThatCannotBeDialledHandsOverOnce(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		var barred atomic.Value
		c.Open = func(name string, listener net.Listener) (*Member, error) {
			cfg := c.config(name)
			cfg.Listener, cfg.Dial = listener, func(ctx context.Context, to string) (net.Conn, error) {
				if barred.Load() == to {
					return nil, net.ErrClosed
				}
				return c.Dialer(name)(ctx, to)
			}
			return c.open(cfg)
		}
		old, followers := c.StartAll()
		term := c.lead(old).Term
		c.Cut(followers[0], old)
		time.Sleep(10 * time.Second)
		c.Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, term, c.lead(old).Term, "a link that has healed is no reason")

		barred.Store(old)
		leader := c.Leader(followers...)
		term = c.lead(leader).Term
		time.Sleep(20 * time.Second)
		assert.Equal(t, term, c.lead(leader).Term)
	})
}
