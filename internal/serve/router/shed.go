package router

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A router that is short of CPU refuses a request by its headers, since reading and parsing the body cost most of
// what an answer does. A request that might not be refusable is read, and package attempt decides. See journal/bearing-overload.md.

const (
	// bytesPerRequest of a body take about as much CPU as all the rest of a short request.
	bytesPerRequest = 35_000
	// Bodies that share a connection of HTTP/2 wait at their client, where no lag shows them. A busy router begins to refuse
	// once it has calmUploadBytes still to read on the connection, and refuses all at twice that.
	calmUploadBytes = 8 << 20
	// handshakeShare of the time for a first token may go in waiting for a handshake.
	handshakeShare = 0.5
)

// plainlyNew reports whether the headers show that a request is new work, of a key that does not wait for a better time.
// A caller's own idempotency key may belong to an answer that has started, which only the key table knows.
func (c *charge) plainlyNew() bool {
	key := c.header.Get(chat.HeaderIdempotencyKey)
	return !c.saysRepeat() && (key == "" || strings.HasPrefix(key, chat.PrivateKeyPrefix)) && c.key.MayWaitS == 0
}

// shed returns the refusal of a request for which the router has no CPU, or nil. It is due before the body is read.
func (c *charge) shed(w http.ResponseWriter, r *http.Request) *chat.Error {
	if !c.plainlyNew() {
		return nil
	}
	c.shedShare = c.rt.Strain.RefusedShare()
	if c.rt.Strain.Busy() {
		c.shedShare = max(c.shedShare, float64(node.UploadingBytes(r))/calmUploadBytes-1)
	}
	if slices.ContainsFunc(*c.rt.classes.Load(), func(class fleet.Class) bool { return class.MayWaitS > 0 }) {
		return nil
	}
	err := c.screen(w, r.ContentLength)
	if err != nil {
		node.SkipBody(w, r)
	}
	return err
}

// shedByClass finishes what shed could not, at a site where some class can wait. It is due before the body is parsed.
func (c *charge) shedByClass(w http.ResponseWriter, body []byte) *chat.Error {
	if c.screened || c.shedShare <= 0 {
		return nil
	}
	if class, _ := c.rt.classes.Load().Resolve(gjson.GetBytes(body, "model").Str); class == nil || class.MayWaitS > 0 {
		return nil
	}
	return c.screen(w, int64(len(body)))
}

// screen draws whether a request is in the share that is refused.
func (c *charge) screen(w http.ResponseWriter, bodyBytes int64) *chat.Error {
	c.screened = true
	cost := 1 + float64(min(max(bodyBytes, 0), chat.MaxBodyBytes))/bytesPerRequest
	if !c.rt.triage.Refuses(c.shedShare, int(c.key.Standing().Rank), cost, rand.Float64()) {
		return nil
	}
	return c.refuseForCPU(w)
}

// shedOverdue refuses a request that has waited so long to shake hands that it would probably be late.
// The wait is in real time, since a fast clock does not make handshakes faster.
func (c *charge) shedOverdue(w http.ResponseWriter, waited time.Duration, class *fleet.Class, promptTokens int) *chat.Error {
	if waited.Seconds() > handshakeShare*class.FirstTokenS(promptTokens) && class.MayWaitS == 0 && c.plainlyNew() {
		return c.refuseForCPU(w)
	}
	return nil
}

func (c *charge) refuseForCPU(w http.ResponseWriter) *chat.Error {
	return c.refuseFor(w, fleet.RefusedBusy, wire.ShortOfCPUMessage).Because(wire.RouterShortOfCPU)
}
