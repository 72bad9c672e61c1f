package virtual

import (
	"encoding/binary"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// tableWriteS is what a healthy key table takes to batch an entry and sync it on most of its members.
	tableWriteS = 0.002
	// tableRetryS is how often a router looks for the table's leader while it has none.
	tableRetryS = 0.05
)

// key is private, as those are that package resume makes, but for Options.CallersKeyShare of the requests.
func (r *request) key() (key wire.Key) {
	binary.BigEndian.PutUint64(key[:], r.ID+1)
	_, spread := math.Modf(float64(r.ID) * math.Phi)
	return key.WithPrivate(spread >= r.world.options.CallersKeyShare)
}

// keyTable returns the site's table. Its group has the controllers' hosts, so it is taken to share their leader and their quorum.
func (w *world) keyTable() *keytable.Table {
	if w.keys == nil {
		w.keys = keytable.New()
		w.keys.Open()
		w.every(w.nowS+1, 1, func() {
			if w.tableLeader() != nil {
				w.keys.Tick()
			}
		})
	}
	return w.keys
}

// tableLeader is nil while no write can be committed.
func (w *world) tableLeader() *controller {
	if leader := w.control.leader; leader != nil && w.hasQuorum(leader) {
		return leader
	}
	return nil
}

// askTable calls done with the table's reply, or with the Outcome Unknown at untilS. The Op may have taken effect even then.
func (r *router) askTable(op keytable.Op, untilS float64, done func(keytable.Result)) {
	w := r.world
	again := func() {
		if w.nowS+tableRetryS > untilS {
			r.later(max(untilS-w.nowS, 0), func() { done(keytable.Result{}) })
		} else {
			r.later(tableRetryS, func() { r.askTable(op, untilS, done) })
		}
	}
	leader := w.tableLeader()
	if leader == nil || !w.carries(&r.node, &leader.node) {
		again()
		return
	}
	result := w.keyTable().Apply(&op)
	replyS := w.delayS(&r.node, &leader.node) + 2*hopS + tableWriteS + w.diskWaitS(leader) + w.delayS(&leader.node, &r.node)
	if w.nowS+replyS > untilS || !w.carries(&leader.node, &r.node) {
		again()
		return
	}
	r.later(replyS, func() { done(result) })
}

func (r *router) tellTable(op keytable.Op) { r.askTable(op, r.world.nowS, func(keytable.Result) {}) }

func (c *call) consult(a *action.Consult) {
	w := c.client.world
	c.router.askTable(a.Op, w.nowS+a.WaitS, func(result keytable.Result) {
		if awaits[*action.Consult](c) {
			c.step(event.Consulted{Result: result})
		}
	})
}

// keepRecord renews the key's record for as long as the call relays a run.
func (c *call) keepRecord() {
	renewal, firstS, everyS := c.relay.Renewal.Op, c.relay.Renewal.FirstS, c.relay.Renewal.EveryS
	source, away := c.source, c.away
	var renew func()
	renew = func() {
		if c.source == source && c.away == away && c.Key == wire.Key(renewal.Key) { // the call and the run may have been used again
			c.router.tellTable(renewal)
			c.router.later(everyS, renew)
		}
	}
	c.router.later(firstS, renew)
}

// copyHome takes the time that a gate needs to keep a peer's answer.
func (c *call) copyHome(a *action.CopyHome) {
	c.router.ask(a.Gate, a.Wait, func(*machine) {}, func(taken bool, _ reach.Symptom) {
		if awaits[*action.CopyHome](c) {
			c.step(event.Copied{Taken: taken})
		}
	})
}

// finish gives the client all but the last token of a whole run, and asks the table whether it may have that one.
func (c *call) finish() {
	c.collect()
	c.ending = c.source
	c.closeSource()
	c.step(event.ReachedHold{Progress: c.progress()})
}

// sendEnd gives it that token.
func (c *call) sendEnd() {
	r := c.client
	if c.relay.Source.Site != "" {
		r.receive(r.world.nowS+hopS+c.router.queueS, 0, r.WantTokens-r.Tokens)
	} else {
		c.ending.endHeld, r.resumedS = false, r.world.nowS
		r.take(c.ending, hopS+c.router.queueS)
	}
	c.step(event.Finished{})
}
