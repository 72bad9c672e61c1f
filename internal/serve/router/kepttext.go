package router

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// A long conversation's turn crosses to a peer without the text that its last turn had. The first router does not know that the
// peer has that text, and only expects it to. If it has not, it says so at once, and the whole body follows.
// See journal/sending-only-new-text.md.

const (
	// A part of under leastKeptBytes crosses, once compressed, in a round trip or less even on a new link.
	leastKeptBytes = 16 << 10
	// textKeepers is how far down its ranking a conversation looks for a gate that is up.
	textKeepers = 2
)

// offerText has a peer keep the request's long parts, and leaves out those that it should have already.
func (c *call) offerText(message *gatelink.Forward, a *action.Forward) {
	if message.Join != nil || len(c.request.Body) < leastKeptBytes || !c.away.link.keepsText.Load() {
		return
	}
	message.KeepUnder = c.request.Conversation | 1
	// A wrong guess costs a round trip, which must leave the peer most of its time to decide. A moved answer has none to spare.
	if tripS := a.WaitS - a.Forward.DecideS; a.Forward.Moved || a.Forward.DecideS < 2*tripS {
		return
	}
	reuse := c.request.Reuse()
	if reuse.Earlier.Bytes() == 0 { // it is the first turn
		return
	}
	for _, span := range []chat.Span{reuse.Earlier, reuse.Tools} {
		if span.Bytes() >= leastKeptBytes {
			digest := gatelink.DigestOf(c.request.Body[span.From:span.To])
			message.Omitted = append(message.Omitted, gatelink.Omission{Span: span, Digest: digest, Drop: span == reuse.Earlier})
		}
	}
	slices.SortFunc(message.Omitted, func(a, b gatelink.Omission) int { return a.From - b.From })
}

// textKeeper returns the gate that has a forwarded conversation's text, if any is up.
func (rt *Router) textKeeper(f *gatelink.Forward) (keeper reach.Gate, found bool) {
	rt.decide(func(float64) {
		ranked := rt.core.Gates.Ranked(binary.BigEndian.AppendUint64(nil, f.KeepUnder), textKeepers)
		if ranked = slices.DeleteFunc(ranked, rt.core.Reach.IsDown); len(ranked) > 0 {
			keeper, found = ranked[0], true
		}
	})
	return keeper, found
}

// openToKeeper returns nil if it cannot. The stream closes itself once a gate that is well would long have answered.
func (rt *Router) openToKeeper(f *gatelink.Forward) (stream *gatelink.Stream, done func()) {
	ctx, cancel := rt.Strain.WithTimeout(rt.life, reach.PromptS*max(rt.Clock.Scale(), 1))
	if keeper, found := rt.textKeeper(f); found {
		if stream, _ = rt.links.Open(ctx, keeper); stream != nil { // pings find a gate that has failed
			context.AfterFunc(ctx, stream.Close)
		}
	}
	return stream, cancel
}

// textOwner is due before the forward's key is renamed for this site.
func (g *guest) textOwner(f *gatelink.Forward) string { return g.site + " " + f.Traits.Key }

// restoreText reports whether the body is whole.
func (g *guest) restoreText(f *gatelink.Forward) bool {
	omittedBytes := f.Commit.BodyBytes - len(f.Commit.Body)
	whole := f.Restore(func(omitted gatelink.Omission) (text []byte) {
		stream, done := g.rt.openToKeeper(f)
		defer done()
		if stream == nil {
			return nil
		}
		stream.Widen()
		var kept gatelink.KeepText
		name := gatelink.TextName{Owner: g.textOwner(f), Digest: omitted.Digest}
		if stream.Send(&gatelink.RecallText{TextName: name, Drop: omitted.Drop}) == nil && stream.Expect(&kept) == nil && kept.Bytes == omitted.Bytes() {
			text, _ = stream.ReadText(&kept) // Restore checks it
		}
		return text
	})
	if omittedBytes > 0 {
		outcome := map[bool]string{true: "found", false: "missing"}[whole]
		g.rt.metrics.keptTextBytes.WithLabelValues(g.site, outcome).Add(float64(omittedBytes))
	}
	return whole
}

// keepText gives a gate the long parts of a guest that has been admitted.
func (rt *Router) keepText(f *gatelink.Forward, owner string, request *chat.Request) {
	reuse := request.Reuse()
	for _, span := range []chat.Span{reuse.Messages, reuse.Tools} {
		if span.Bytes() < leastKeptBytes {
			continue
		}
		text := request.Body[span.From:span.To]
		stream, done := rt.openToKeeper(f)
		if stream != nil {
			_ = stream.SendText(gatelink.TextName{Owner: owner, Digest: gatelink.DigestOf(text)}, text) // its loss costs only time
		}
		done()
	}
}
