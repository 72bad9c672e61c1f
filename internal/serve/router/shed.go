package router

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A router that is short of CPU refuses a request by its headers, since reading and parsing the body cost most of
// what an answer does. A request that might not be refusable is read, and package attempt decides.

// bytesPerRequest of a body take about as much CPU as all the rest of a short request.
const bytesPerRequest = 35_000

// plainlyNew reports whether the headers show that a request is new work, and cannot wait for a better time.
// A caller's own idempotency key may belong to an answer that has started, which only the key table knows.
func (c *charge) plainlyNew() bool {
	key := c.header.Get(chat.HeaderIdempotencyKey)
	if c.saysRepeat() || key != "" && !strings.HasPrefix(key, chat.PrivateKeyPrefix) {
		return false
	}
	return c.key.MayWaitS == 0 && !slices.ContainsFunc(*c.rt.classes.Load(), func(class fleet.Class) bool { return class.MayWaitS > 0 })
}

// shed returns the refusal of a request for which the router has no CPU, or nil.
func (c *charge) shed(w http.ResponseWriter, r *http.Request) *chat.Error {
	c.screened = c.plainlyNew()
	cost := 1 + float64(min(max(r.ContentLength, 0), chat.MaxBodyBytes))/bytesPerRequest
	if !c.screened || !c.rt.triage.Refuses(c.rt.Strain.RefusedShare(), int(c.key.Standing().Rank), cost, rand.Float64()) {
		return nil
	}
	node.SkipBody(w, r)
	return c.refuseFor(w, fleet.RefusedBusy, wire.ShortOfCPUMessage).Because(wire.RouterShortOfCPU)
}
