package router

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// This file is the first router's part in a request that runs at another site. guest.go is that site's.

// away is a forward that a peer has taken.
type away struct {
	link   *peerLink
	stream *gatelink.Stream
}

func (a *away) close() {
	if a.link != nil {
		if a.stream != nil {
			a.stream.Close()
		}
		a.link.answers.Add(-1)
	}
	*a = away{}
}

// forward sends the request to the peer that was chosen, and waits for its verdict.
func (c *call) forward(a *action.Forward) event.Event {
	rt, site := c.rt, a.Site
	rt.decide(func(float64) { c.away.link = rt.takeLink(site) })
	ctx, cancel := rt.Strain.WithTimeout(c.ctx, a.WaitS)
	defer cancel()
	if !c.openAway(ctx, a) { // nothing has left
		return event.Forwarded{Verdict: wire.Verdict{Refusal: fleet.RefusedDown}}
	}
	message, sentS := c.forwardMessage(a), rt.Clock.NowS()
	c.offerText(&message, a)
	verdict, err := c.away.exchange(ctx, message)
	if err == nil && verdict.LacksText && len(message.Omitted) > 0 {
		c.away.stream.Close()
		lostS := rt.Clock.NowS() - sentS
		message.Omitted, message.WaitedS, message.FirstLeftS = nil, message.WaitedS+lostS, message.FirstLeftS-lostS
		if message.DecideS -= lostS; message.DecideS > 0 && c.openAway(ctx, a) {
			verdict, err = c.away.exchange(ctx, message)
		}
	}
	count := func(outcome string) {
		if a.Forward.Join == nil {
			rt.metrics.forwards.WithLabelValues(site, outcome).Inc()
		}
	}
	if err == nil && verdict.Refusal == fleet.Admitted && (a.Forward.Join == nil || verdict.Fate == wire.Joined) {
		count("taken")
		return event.Forwarded{Verdict: verdict}
	}
	if err != nil {
		count("unanswered")
		return event.Unanswered{Symptom: symptomOf(err)}
	}
	count("declined")
	if verdict.Reason != "" {
		rt.Log.Debug("a peer declined a request", "request_id", c.id, "peer", site, "reason", verdict.Reason)
	}
	if verdict.Refusal >= fleet.RefusalCount { // a later release may have more
		verdict.Refusal = fleet.RefusedBusy
	}
	return event.Forwarded{Verdict: verdict}
}

// openAway opens a stream on the request's link, if it has one.
func (c *call) openAway(ctx context.Context, a *action.Forward) (opened bool) {
	if link := c.away.link; link != nil {
		c.away.stream, _ = link.Open(ctx, link.router) // the link's pings report why it has failed
	}
	stream, need := c.away.stream, a.Need
	if stream == nil {
		return false
	}
	if !c.request.Stream { // the answer comes in one piece, which should not wait a round trip for each window
		stream.Widen()
	}
	// A long prompt may wait long for its verdict. From a silent link it must still come home before shorter answers fill the room.
	stream.SetPatience(func(silentS float64) float64 { return c.rt.peerPatienceS(need, silentS, 0) })
	return true
}

// peerPatienceS is how long a stream waits for a link that has been silent for silentS. Any goroutine may call it.
func (rt *Router) peerPatienceS(need gap.Need, silentS float64, contextTokens int) float64 {
	allSilentS := rt.peersSilentS.Load()
	return need.PeerSilenceS(rt.Clock.NowS()-silentS, contextTokens, allSilentS != nil && rt.Strain.AwakeS() > *allSilentS)
}

func (a *away) exchange(ctx context.Context, message gatelink.Forward) (wire.Verdict, error) {
	verdict := wire.Verdict{Refusal: fleet.RefusedDown}
	keep := context.AfterFunc(ctx, a.stream.Close)
	err := a.stream.Forward(message)
	if err == nil {
		err = a.stream.Expect(&verdict)
	}
	if !keep() {
		err = context.Cause(ctx)
	}
	return verdict, err
}

// forwardMessage leaves out the API key's name, and the hashes of the prompt, which the peer makes again from the body.
func (c *call) forwardMessage(a *action.Forward) gatelink.Forward {
	message := gatelink.Forward{Forward: a.Forward, Commit: *c.commit(a.Silences)}
	message.Traits.Key, message.Tenant, message.Chain = c.apiKey.Alias(), admit.Tenant{Rank: c.Tenant.Rank}, nil
	message.Commit.EventIDs = c.Keyed()
	if message.Join != nil {
		message.Commit = gatelink.Commit{RequestID: c.id, Trace: message.Commit.Trace, Mark: message.Commit.Mark, WantsUsage: true}
	}
	return message
}

// relayAway passes a peer's events to the client, until the answer is whole, the peer gives up or its link fails.
func (c *call) relayAway(a *action.Relay) event.Event {
	to := &delivery{call: c, stream: c.away.stream, far: true, hold: a.Hold}
	defer c.away.close()
	defer c.charge.piece.Set(0)
	defer context.AfterFunc(c.ctx, to.stream.Close)()
	c.beginRelay(a)
	need := a.Need
	to.stream.SetPatience(func(silentS float64) float64 {
		return c.rt.peerPatienceS(need, silentS, int(to.contextTokens.Load()))
	})
	failure := to.follow()
	switch {
	case to.dropped:
		return nil
	case failure == nil && to.delivered:
		if kept := c.wholeAnswer(wire.HomeCopies - 1); to.uncopied && kept.Answer != nil {
			c.rt.runErrand(func() { c.rt.passOn(kept, reach.Gate{}) })
		}
		return event.Finished{}
	case failure == nil || c.ctx.Err() != nil || c.to.gone():
		c.leaveWithRunAway()
		return event.Cancelled{}
	}
	c.rt.metrics.movedFromPeers.WithLabelValues(c.ranAt).Inc()
	c.reason = failure.Reason
	progress := c.progress()
	if failure.End != nil {
		return event.PeerEnded{End: *failure.End, Progress: progress}
	}
	return event.Failed{Failure: event.Failure{Cause: failure.Cause}, Progress: progress}
}

// wholeAnswer has no Answer unless the peer has sent it.
func (c *call) wholeAnswer(copies uint8) *gatelink.KeptAnswer {
	return &gatelink.KeptAnswer{
		Key: c.Key, Answer: c.away.stream.WholeAnswer(), LeftS: wire.KeepS,
		Run: gatelink.KeptRun{ID: c.source.Run, Model: c.source.Model, Digest: c.Digest, Copies: copies},
	}
}

// copyHome gives a gate of this site the whole answer, if the peer has sent it.
func (c *call) copyHome(a *action.CopyHome) event.Event {
	kept := c.wholeAnswer(wire.HomeCopies)
	var stream *gatelink.Stream
	if kept.Answer != nil {
		stream, _ = c.rt.ask(c.ctx, a.Gate, a.Wait, kept, &gatelink.Kept{}) // pings find a gate that has failed
	}
	taken := stream != nil
	if closeStream(&stream); taken { // until then the peer keeps its text for as long as this stream is open
		c.away.stream.Close()
	}
	return event.Copied{Taken: taken}
}
