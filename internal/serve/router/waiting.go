package router

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// peerLookS is how often a waiting request looks at its connection. net/http stops watching one at any byte past the request.
const peerLookS = 5

// A router's waiting requests may ask the key table earlyLooksPerS times a second before they must. Each waits earlyLookS for the
// reply, which is too short to make one miss its last turn.
const earlyLooksPerS, earlyLookS = 50, 0.2

// describeWait fills in the part of the request's Spec that concerns waiting.
func (c *call) describeWait() {
	c.MayWaitS = c.apiKey.MayWaitS
	if cmp.Or(c.MayWaitS, c.Class.MayWaitS) == 0 {
		return
	}
	ageMS, _ := strconv.ParseUint(c.client.request.Header.Get(chat.HeaderAge), 10, 32) // without it, this is the first try
	c.AgeS = c.rt.Clock.Seconds(time.Duration(ageMS) * time.Millisecond)
	c.turn = make(chan struct{}, 1) // a request is called once for each time that it is queued
	c.OnTurn = func() { c.turn <- struct{}{} }
}

// awaitTurn keeps a queued request. Its client is sent nothing meanwhile.
func (c *call) awaitTurn() event.Event {
	if !c.charge.beginWait() {
		return event.NoSpace{}
	}
	look := time.NewTicker(c.rt.Clock.Real(peerLookS))
	defer look.Stop()
	defer c.tellQueued()
	for {
		select {
		case <-c.turn:
			switch {
			case c.revoked() != nil:
				return event.Cancelled{}
			case c.charge.scored && !c.charge.reserveTranslation(c.request, c.client.translator):
				return event.NoSpaceYet{}
			}
			class, adapter := c.rt.classes.Load().Resolve(c.request.Model)
			if class != nil && c.request.Endpoint == chat.Embeddings && class.Flexible() {
				class = nil
			}
			return event.Called{Class: class, Adapter: adapter}
		case <-c.ctx.Done():
			return event.Cancelled{}
		case <-look.C:
			if socket.PeerLeft(node.Conn(c.client.request.Context())) || c.revoked() != nil {
				return event.Cancelled{}
			}
			if c.Key.Shared() && c.keyHasRecord() {
				return event.RecordSeen{}
			}
			if c.Key.Shared() {
				return event.StillWaiting{}
			}
		}
	}
}

// keyHasRecord reports whether another client of a waiting request's key is known to have had its turn. The request would find that
// answer before it lapsed in any case, but its text could be lost meanwhile.
func (c *call) keyHasRecord() bool {
	lookup := keytable.Op{Verb: keytable.Lookup, Key: keytable.Key(c.Key)}
	return c.rt.earlyLooks.Allow() && c.rt.askTable(c.ctx, lookup, earlyLookS).Outcome == keytable.Done
}

// tellQueued sets the header that gives the wait so far.
func (c *call) tellQueued() {
	waited := c.rt.Clock.Real(c.rt.Clock.NowS() - c.Status().ArrivedS)
	c.client.w.Header().Set(chat.HeaderQueued, strconv.FormatInt(waited.Milliseconds(), 10))
}

// revoked returns why the request's API key is no longer good, or nil. A wait may outlast it by hours.
func (c *call) revoked() *chat.Error {
	if key := c.rt.Keys.FindAlias(c.apiKey.Alias()); key != nil && key.Role.Allows(auth.Chat) {
		return nil
	}
	return chat.Errorf(http.StatusUnauthorized, "invalid_api_key", "the key was removed while the request waited")
}

// beginWait moves the request to the memory for those that wait, so that a backlog takes none from the others.
// Each counts for enough bytes that they cannot hold over a quarter of the router's open files either.
func (c *charge) beginWait() bool {
	c.translation.Set(0) // room for logprobs is taken again at its turn
	if c.waiting.Bytes() > 0 {
		return true
	}
	bytesIn := func(room *budget.Budget) int { return max(c.fixedBytes, room.Limit()/max(lobby.Shared().Files()/4, 1)) }
	if !c.waiting.Try(bytesIn(c.rt.memory.waiting)) {
		// A repeat may be of a job that was running, so it can stay in its key's memory for open requests.
		return c.saysRepeat() && c.request.Try(bytesIn(c.rt.memory.requests))
	}
	c.request.Set(0)
	return true
}

// endWait moves it back, once it is accepted.
func (c *charge) endWait() {
	if c.waiting.Bytes() > 0 {
		c.request.Set(c.fixedBytes)
		c.waiting.Set(0)
	}
}

// tellMayWait lets a client know how long a silence to allow, in the description of one model.
func (rt *Router) tellMayWait(w http.ResponseWriter, r *http.Request) {
	if class, _ := rt.classes.Load().Resolve(r.PathValue("name")); class != nil {
		wait := rt.Clock.Real(cmp.Or(auth.From(r.Context()).MayWaitS, class.MayWaitS))
		w.Header().Set(chat.HeaderMayWait, strconv.FormatInt(wait.Milliseconds(), 10))
	}
}

func (rt *Router) tickQueues(ctx context.Context) {
	rt.Clock.Every(ctx, queue.TickS, func() { rt.decide(rt.core.Queues.Tick) })
}
