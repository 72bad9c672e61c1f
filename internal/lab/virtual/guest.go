package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// A request from another site is served like a client's, but what that client would get is sent back over the link.
// As within a site, tokens are not carried one by one. They go with their times, when the answer ends or a fault is about to matter.

// parcel is what crosses with a Forward. arrival and seen stand for the body and the text so far.
type parcel struct {
	stream  uint64
	forward wire.Forward
	arrival traffic.Arrival
	seen    record.Request
	router  int
}

// guest is the link's end of a request that another site has forwarded.
type guest struct {
	link   *peerLink
	stream uint64
	// unsent has the tokens that have been collected since the last delivery.
	unsent []burst
}

// burst is one call of request.receive, or else marks that reasoning starts again.
type burst struct {
	atS, everyS, resumedS float64
	count                 int
	restarts              bool
}

// delivery is some of a guest's answer.
type delivery struct {
	bursts              []burst
	pool                larkspur.Pool
	wantTokens, foreign int
}

// host gives a forwarded request to the router that has the sender's link: any that the sender has not given up. A silent one loses it.
func (l *peerLink) host(p *parcel) {
	w := l.site.world
	for i := range w.routers {
		to := w.routers[(p.router+i)%len(w.routers)]
		if to.killed > 0 || to.stopped > 0 || to.givenUp(w.nowS) {
			continue
		}
		if to.silent() {
			return
		}
		r := w.newRequest(p.arrival)
		r.Request, r.model, r.guest = p.seen, p.forward.Begun, &guest{link: l, stream: p.stream}
		r.Foreign, l.guests[p.stream] = 0, r
		if p.forward.Join != nil {
			r.adopt(l.orphans[p.forward.Run])
		}
		r.call = reuse(&w.spareCalls)
		*r.call = call{client: r, router: to}
		r.call.Router = to.core
		r.call.step(event.GuestArrived{From: l.name(), Class: w.classes.Named(p.forward.Class), Forward: &p.forward})
		return
	}
}

// keepOrphan lets a later guest join the run of a caller's key, which outlives its stream.
func (l *peerLink) keepOrphan(res *reservation) {
	if l.orphans == nil {
		l.orphans = map[wire.RunID]*reservation{}
	}
	id := res.id
	l.orphans[id] = res
	l.site.after(wire.KeepS, func() { delete(l.orphans, id) })
}

// adopt gives a guest such a run, from where its client is. Tokens that were on their way to the earlier guest's router are sent again.
func (r *request) adopt(res *reservation) {
	if res != nil && r.Tokens >= res.prefixTokens {
		res.request, r.reservations = r, append(r.reservations, res)
		res.relayed = min(res.relayed, r.Tokens-res.prefixTokens)
	}
}

// reply does something for the guest's call at its own site.
func (g *guest) reply(do func(c *call, lagS float64)) {
	stream := g.stream
	g.link.send(func(there *peerLink, lagS float64) {
		there.onStream(stream, func(c *call) {
			if c.away.severedS == 0 {
				do(c, lagS)
			}
		})
	})
}

func (c *call) sendVerdict(verdict wire.Verdict) {
	c.client.guest.reply(func(c *call, _ float64) { c.takeVerdict(verdict) })
}

// pass keeps a guest's tokens for the next delivery.
func (r *request) pass(b burst) {
	if r.guest != nil && (b.count > 0 || b.restarts) {
		r.guest.unsent = append(r.guest.unsent, b)
	}
}

func (r *request) deliver() {
	told := &delivery{bursts: r.guest.unsent, pool: r.Pool, wantTokens: r.WantTokens, foreign: r.Foreign}
	r.guest.unsent, r.Foreign = nil, 0
	r.guest.reply(func(c *call, lagS float64) { c.relayAway(told, lagS) })
}

// endGuest passes on the End of a guest's call. A stream that was declined has been closed, and does not hear of it.
func (r *request) endGuest(end wire.End) {
	r.guest.reply(func(c *call, _ float64) { c.takeEnd(end) })
	r.call = nil
	if end.Outcome == wire.Completed {
		r.end(record.Completed)
	} else {
		r.end(record.Failed)
	}
}

// dismiss stops a guest whose stream has been closed.
func (l *peerLink) dismiss(stream uint64) {
	if r := l.guests[stream]; r != nil {
		c := r.call
		r.call = nil
		if c.Keyed() && c.source != nil {
			l.keepOrphan(c.source)
		}
		c.cancel()
		r.end(record.Failed)
	}
}

// dropGuest stops a guest whose router or link has failed, and tells its own site if that can still hear.
func (r *request) dropGuest() {
	r.guest.reply(func(c *call, _ float64) { c.loseAway(fleet.CauseLinkBroken) })
	r.guest.link.dismiss(r.guest.stream)
}

func (l *peerLink) dropGuests() {
	for _, stream := range inOrder(l.guests) {
		if r := l.guests[stream]; r != nil {
			r.dropGuest()
		}
	}
}

// flush sends the other site all the tokens that its guests have had so far.
func (l *peerLink) flush() {
	for _, stream := range inOrder(l.guests) {
		if r := l.guests[stream]; r != nil && r.call.source != nil {
			r.call.source.instance.catchUp()
			r.call.collect()
		}
	}
}

// scheduleFlushes has those tokens arrive just before each fault at the other site or on the link, as a real stream's would have.
func (l *peerLink) scheduleFlushes() {
	const justS = 0.001
	m := l.site
	for _, f := range m.siteLinkFaults {
		if f.Joins(m.index, l.to) {
			m.at(f.AtS-justS, l.flush)
		}
	}
	for _, e := range m.members[l.to].scenario.Events {
		if e.Kind().IsFault() {
			m.at(e.AtS-m.network.OneWayS(m.index, l.to)-justS, l.flush)
		}
	}
}
