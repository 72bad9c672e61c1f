package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file is the first router's end of a request that runs at another site, and guest.go is the other end.

// forwarded is a call's open stream to another site.
type forwarded struct {
	link   *peerLink
	stream uint64
	// severedS, unless 0, is when the router at either end was cut off.
	severedS float64
}

func (c *call) forward(a *action.Forward) {
	r := c.client
	l := r.world.member.linkTo(a.Site)
	l.streams++
	stream := l.streams
	c.away, l.away[stream] = forwarded{link: l, stream: stream}, c
	c.need, c.flowing = a.Need, false
	sent := parcel{stream: stream, forward: a.Forward, arrival: r.arrival, seen: r.Request, router: c.router.index}
	if c.router.cutOff == 0 {
		l.send(func(there *peerLink, _ float64) { there.host(&sent) })
	}
	c.router.later(a.WaitS, func() {
		if l.away[stream] != nil && awaits[*action.Forward](c) {
			c.step(event.Unanswered{Symptom: reach.NoReply})
		}
	})
}

// closeAway forgets the call's stream, if it has one. The other site is told unless it has ended the stream itself.
func (c *call) closeAway(tell bool) {
	l, stream := c.away.link, c.away.stream
	if l == nil {
		return
	}
	c.away = forwarded{}
	delete(l.away, stream)
	if tell {
		l.send(func(there *peerLink, _ float64) { there.dismiss(stream) })
	}
}

// onStream does something for a stream's call once its router runs, unless the stream has been closed by then.
func (l *peerLink) onStream(stream uint64, do func(*call)) {
	c := l.away[stream]
	switch {
	case c == nil:
	case c.router.paused == 0:
		do(c)
	default:
		c.router.later(0, func() {
			if l.away[stream] != nil {
				c.client.resumedS = l.site.nowS
				do(c)
			}
		})
	}
}

func (c *call) takeVerdict(verdict wire.Verdict) {
	if verdict.Refusal != fleet.Admitted {
		c.closeAway(false)
	}
	c.step(event.Forwarded{Verdict: verdict})
}

// streamAway begins to relay another site's run.
func (c *call) streamAway() {
	if c.holdsEnd() {
		c.keepRecord()
	}
	c.flowing = false
	c.router.advise()
}

// relayAway gives the client tokens that took lagS to cross between the sites.
func (c *call) relayAway(told *delivery, lagS float64) {
	r := c.client
	if r.model == nil {
		model := c.relay.Source.Model
		r.Pool, r.model = told.pool, &model
	}
	r.WantTokens, r.lastRun, r.Foreign = told.wantTokens, nil, r.Foreign+told.foreign
	pathS := lagS + hopS + c.router.queueS
	for _, b := range told.bursts {
		if b.restarts {
			r.Restart()
			continue
		}
		if c.holdsEnd() {
			b.count = min(b.count, r.WantTokens-1-r.Tokens)
		}
		r.resumedS = max(r.resumedS, b.resumedS+pathS)
		r.receive(b.atS+pathS, b.everyS, b.count)
	}
	r.search.Progressed()
	c.flowing = true
	c.Step(r.SentS+r.LastS, event.Advanced{})
}

// takeEnd takes the End of the guest that the call was at the other site.
func (c *call) takeEnd(end wire.End) {
	c.closeAway(false)
	switch {
	case end.Outcome != wire.Completed:
		c.step(event.PeerEnded{End: end, Progress: c.progress()})
	case c.holdsEnd():
		c.step(event.ReachedHold{Progress: c.progress()})
	default:
		c.step(event.Finished{})
	}
}

// loseAway gives up a stream whose link has failed.
func (c *call) loseAway(cause fleet.Cause) {
	c.closeAway(true)
	if awaits[*action.Forward](c) {
		c.step(event.Unanswered{Symptom: reach.LinkBroken})
	} else {
		c.fail(cause, false)
	}
}

// outwaited reports whether a stream can wait no longer for its silent link.
func (c *call) outwaited(silentS float64) bool {
	contextTokens := 0
	if c.flowing {
		contextTokens = c.client.PromptTokens + c.client.Tokens
	}
	waits := awaits[*action.Relay](c) || awaits[*action.Forward](c)
	allSilent := c.router.core.Senses.AwakeS() > c.router.core.Peers.AllSilentS()
	return waits && silentS > c.need.PeerSilenceS(c.client.world.nowS-silentS, contextTokens, allSilent)
}

func (l *peerLink) failAway(lost func(*call) bool, cause fleet.Cause) {
	for _, stream := range inOrder(l.away) {
		if c := l.away[stream]; c != nil && lost(c) {
			l.onStream(stream, func(c *call) { c.loseAway(cause) })
		}
	}
}
