package router

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// tellContexts gives a client that may go to a fallback the longest context of each pool of some classes.
func (rt *Router) tellContexts(header http.Header, classes ...fleet.Class) {
	byPool := url.Values{}
	rt.decide(func(float64) {
		for i := range classes {
			for _, pool := range classes[i].Pools {
				if !byPool.Has(string(pool)) {
					byPool.Set(string(pool), strconv.Itoa(max(rt.core.LastPoolContext(pool), rt.vacatedContext(pool, classes))))
				}
			}
		}
	})
	header.Set(chat.HeaderContext, byPool.Encode())
}

// vacatedContext is the context that the roster keeps for a pool with no instances. It is 0 if one of the classes was last served with
// a shorter one: the pool may have gone for good, and a fallback just like this site would then always refuse that class.
func (rt *Router) vacatedContext(pool fleet.Pool, classes []fleet.Class) int {
	roster := rt.feed.View().Roster
	if roster == nil {
		return 0
	}
	at := slices.IndexFunc(roster.Vacated, func(vacated plan.PoolContext) bool { return vacated.Pool == pool })
	if at < 0 {
		return 0
	}
	tokens := roster.Vacated[at].Tokens
	for i := range classes {
		served := 0
		for _, other := range classes[i].Pools {
			served = max(served, rt.core.LastPoolContext(other))
		}
		if classes[i].Allows(pool) && served > 0 && served < tokens {
			return 0
		}
	}
	return tokens
}

func (c *call) tellContexts() { c.rt.tellContexts(c.client.w.Header(), *c.Class) }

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
