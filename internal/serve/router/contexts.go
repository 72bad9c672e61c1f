package router

import (
	"net/url"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// tellContexts gives a client that may go to a fallback the longest context of each of its class's pools.
func (c *call) tellContexts() {
	byPool := url.Values{}
	c.rt.decide(func(float64) {
		for _, pool := range c.Class.Pools {
			byPool.Set(string(pool), strconv.Itoa(c.rt.core.PoolContext(pool)))
		}
	})
	c.client.w.Header().Set(chat.HeaderContext, byPool.Encode())
}

// readHomeContexts takes those that a client has brought from its own site. One that cannot be read binds nothing.
func (c *call) readHomeContexts() {
	brought := c.client.request.Header.Get(chat.HeaderContext)
	if brought == "" {
		return
	}
	byPool, _ := url.ParseQuery(brought)
	c.HomeContextTokens = map[fleet.Pool]int{}
	for _, pool := range c.Class.Pools {
		c.HomeContextTokens[pool], _ = strconv.Atoi(byPool.Get(string(pool)))
	}
}
