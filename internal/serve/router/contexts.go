package router

import (
	"net/http"
	"net/url"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// tellContexts gives a client that may go to a fallback the longest context of each of some pools.
func (rt *Router) tellContexts(header http.Header, pools []fleet.Pool) {
	byPool := url.Values{}
	rt.decide(func(float64) {
		for _, pool := range pools {
			byPool.Set(string(pool), strconv.Itoa(rt.core.LastPoolContext(pool)))
		}
	})
	header.Set(chat.HeaderContext, byPool.Encode())
}

func (c *call) tellContexts() { c.rt.tellContexts(c.client.w.Header(), c.Class.Pools) }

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
