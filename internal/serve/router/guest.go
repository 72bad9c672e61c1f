package router

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/crc32"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// guestBodyTimeout, in real time, frees the memory of a Forward whose rest never comes.
const guestBodyTimeout = 10 * time.Second

// serveGuests takes other sites' links on the peer port until ctx ends.
func (rt *Router) serveGuests(ctx context.Context, listener net.Listener) {
	pins := func() pki.Pins { return rt.fleetConfig().PeerPins() }
	secured := rt.Identity.ForeignServerConfig(pins, pki.Router)
	secured.NextProtos = []string{peerProtocol}
	server := &gatelink.Server{Identity: rt.Identity, Clock: rt.Clock, Strain: rt.Strain, Log: rt.Log}
	server.ServeWith(ctx, listener, secured, func(conn *tls.Conn) error {
		trusted := pins()
		from, err := rt.Identity.Identify(conn.ConnectionState(), trusted, pki.Router)
		if err != nil || conn.ConnectionState().NegotiatedProtocol != peerProtocol {
			return errors.Join(err, errors.New("it is not a peer's link"))
		}
		defer rt.Clock.Repeat(housekeepingS, func() float64 {
			if !rt.trusts(from.Site, trusted[from.Site]) {
				conn.NetConn().Close()
			}
			return rt.Clock.Seconds(directoryPeriod)
		})()
		server.AdoptFor(conn, func(stream *gatelink.Stream) { rt.servePeer(from.Site, stream) })
		return nil
	})
}

// servePeer serves one stream from another site. All of a site's requests share the memory that one API key would have.
func (rt *Router) servePeer(site string, stream *gatelink.Stream) {
	charge := rt.newCharge(&auth.Key{Name: "peer " + site}, nil) // no key's name has a space
	defer charge.release()
	deadline := time.AfterFunc(guestBodyTimeout, stream.Close)
	defer deadline.Stop()
	message, err := stream.ReceiveFromPeer()
	forward, isForward := message.(*gatelink.Forward)
	switch {
	case err != nil:
		rt.Log.Debug("a peer's message was not read", "peer", site, "error", err)
	case !isForward:
		_ = stream.Send(rt.pong(site, message)) // the peer notices a dead stream
	default:
		rt.open.Add(1)
		defer rt.open.Add(-1)
		guest := &guest{call: call{rt: rt, charge: charge, apiKey: charge.key}, site: site, stream: stream, joins: forward.Join != nil}
		if verdict := guest.read(forward); verdict.Refusal != fleet.Admitted {
			guest.tell(verdict)
		} else if deadline.Stop() {
			guest.serve(forward)
		}
	}
}

func (rt *Router) pong(site string, message gatelink.Message) *gatelink.PeerPing {
	reply := &gatelink.PeerPing{Ready: rt.Ready() == nil, KeepsText: true}
	if ping, ok := message.(*gatelink.PeerPing); ok && ping.WantsCensus {
		rt.decide(func(float64) { reply.Census = rt.core.Peers.Census(site) })
	}
	return reply
}

// guest is a call that another site has forwarded. Its answer goes back on the stream that brought it.
type guest struct {
	call
	site   string
	stream *gatelink.Stream
	// admitted is set once the peer has been told so.
	admitted bool
	// joins is set if it only asks for the rest of a run.
	joins bool
	// wantsUsage is its first router's word that it can read that.
	wantsUsage bool
	// keepText, if set, is due once it has been admitted.
	keepText func()
}

// read takes the rest of a forward, if there is room for it. What the body itself gives is not taken on the peer's word.
func (g *guest) read(f *gatelink.Forward) wire.Verdict {
	arrivedS, commit := g.rt.Clock.NowS(), &f.Commit
	full := wire.Verdict{Refusal: fleet.RefusedBusy}
	if !g.charge.request.Try(g.charge.fixedBytes+readingCopies*commit.BodyBytes+receivedCopies*f.TextBytes) || g.stream.ReadRest(f) != nil {
		return full
	}
	g.charge.fixedBytes += receivedCopies * f.TextBytes
	if f.Join != nil {
		g.id, g.trace, g.mark, g.request = requestID(commit.RequestID), onlyTrace(commit.Trace), []byte(commit.Mark), new(chat.Request)
		return wire.Verdict{}
	}
	if !g.restoreText(f) {
		return wire.Verdict{Refusal: fleet.RefusedBusy, LacksText: true}
	}
	if !g.charge.request.Try(g.charge.parsingBytes(commit.Body, false)) {
		return full
	}
	if commit.Endpoint > chat.Embeddings {
		return wire.Verdict{Refusal: fleet.RefusedModel, Reason: "this site does not know the request's API"}
	}
	var err *chat.Error
	if g.request, err = commit.Endpoint.ParseAgain(commit.Body, nil); err != nil {
		return wire.Verdict{Refusal: fleet.RefusedModel, Reason: "this site does not accept the request's body"}
	}
	if owner := g.textOwner(f); f.KeepUnder != 0 {
		g.keepText = func() { g.rt.keepText(f, owner, g.request) }
	}
	g.charge.fixedBytes += cap(g.request.Body)
	g.charge.keepText(0)
	g.charge.namespace = chat.Namespace(f.Traits.Key)
	g.request.ScopeChain(g.charge.namespace)
	g.id, g.trace, g.mark, g.text = requestID(commit.RequestID), onlyTrace(commit.Trace), []byte(commit.Mark), commit.Text
	g.apiKey.StreamUnsafe, g.eventIDs, g.replyBytes = commit.StreamUnsafe, commit.EventIDs, g.request.ReplyBytes()
	markedTokens := g.progress().Tokens
	f.Tokens = min(f.Tokens, markedTokens)
	g.unvouchedTokens = markedTokens - max(f.Tokens, 0)

	f.PromptTokens, f.MaxTokens, f.Choices, f.Prompts = g.request.PromptTokens, g.request.MaxTokens, g.request.Choices, g.request.Prompts()
	f.Batch, f.Chain = g.request.Batch, g.request.Chain
	if sender, standing, known := g.rt.Keys.FindGuest(f.Traits.Key, f.Tenant.Rank); known {
		f.Traits.Key, f.Tenant.ID, f.Tenant.Rank = sender, standing.Among, standing.Rank
	} else { // it is learned apart from this site's keys, and gates share out room as if all such keys of a peer were one
		f.Traits.Key, f.Tenant.ID = g.site+" "+f.Traits.Key, crc32.ChecksumIEEE([]byte(g.apiKey.Name))|1
	}
	readingS := g.rt.Clock.NowS() - arrivedS
	f.WaitedS, f.FirstLeftS, f.DecideS = f.WaitedS+readingS, f.FirstLeftS-readingS, max(f.DecideS-readingS, 0)
	return wire.Verdict{}
}

// onlyTrace keeps a peer from giving this site's engines any header that a client could not.
func onlyTrace(given map[string]string) map[string]string {
	header := http.Header{}
	for name, value := range given {
		if httpguts.ValidHeaderFieldValue(value) {
			header[name] = []string{value}
		}
	}
	return traceHeaders(header)
}

func (g *guest) serve(f *gatelink.Forward) {
	var cancel context.CancelFunc
	g.ctx, cancel = context.WithCancel(g.rt.life)
	defer cancel()
	defer context.AfterFunc(g.ctx, g.stream.Close)()
	go func() {
		defer cancel()
		_, _ = g.stream.Read(make([]byte, 1)) // the peer has nothing more to send, so this returns when it leaves
	}()
	g.stream.SendDeltas()
	g.wantsUsage = f.Commit.WantsUsage
	class := g.rt.classes.Load().Named(f.Class)
	g.to, g.releasePlace = g, func() {} // the first router holds the place under the key's cap
	g.Router, g.sendVerdict = g.rt.core, g.tell
	g.spans = g.rt.Tracer.Begin("serve a peer", time.Now(), g.trace)
	g.drive(event.GuestArrived{From: g.site, Class: class, Forward: &f.Forward})
	g.endSpans()
	defer g.responded()
	if g.admitted && g.end.Outcome != wire.Cancelled {
		if g.end.Outcome != wire.Completed {
			_ = g.stream.Send(&gatelink.Failure{End: &g.end, Reason: g.reason, Usage: g.wholeUsage(true)}) // the peer takes a dead stream in the same way
		}
		// A draining router stays until the end has arrived. The first site may wait long for its table, and have no copy of the text.
		for g.rt.Clock.Sleep(g.ctx, keytable.RenewS/2) {
			if g.end.Outcome == wire.Completed && g.Key.OfPeersCallers() {
				g.rt.tell(g.source.Gate, &gatelink.Watch{Run: g.source.Run, Key: g.Key, Prolongs: true})
			}
		}
	}
}

// endSpans describes a guest by the little that this site knows of it. Its first router has the rest.
func (g *guest) endSpans() {
	row := requestlog.Row{RequestID: g.id, KeyName: g.apiKey.Name, OutputTokens: g.tokens, Model: g.model.Name, Outcome: requestlog.Failed}
	switch {
	case g.end.Outcome == wire.Completed:
		row.Outcome = requestlog.Completed
	case g.end.Outcome == wire.Cancelled:
		row.Outcome = requestlog.Cancelled
	case !g.admitted:
		row.Outcome, row.Reason = requestlog.Refused, g.end.Refusal.String()
	}
	g.spans.End(&row)
}

func (g *guest) tell(verdict wire.Verdict) {
	g.admitted = verdict.Refusal == fleet.Admitted
	if !g.joins && !verdict.LacksText {
		g.rt.metrics.guests.WithLabelValues(g.site, verdict.Refusal.String()).Inc()
	}
	_ = g.stream.Send(&verdict) // a dead stream ends the request
	if g.admitted && g.keepText != nil {
		go g.keepText()
	}
}

// sendWholeAnswer lets the first site keep the answer of a caller's key.
func (g *guest) sendWholeAnswer() {
	var kept gatelink.KeptAnswer
	wait := reach.Wait{LeastS: reach.PromptS, MostS: reach.LongestWaitS * max(g.rt.Clock.Scale(), 1)}
	if stream, err := g.rt.ask(g.ctx, g.source.Gate, wait, &gatelink.Copy{Run: g.source.Run, Key: g.Key}, &kept); err == nil {
		stream.Close()
		_ = g.stream.Send(&kept) // the final events then fail too
	}
}

// The rest implements recipient.

func (g *guest) pass(events *gatelink.Events) bool {
	if events.Final && g.Key.OfPeersCallers() {
		g.sendWholeAnswer()
	}
	events.Usage = g.wholeUsage(events.Final)
	return g.stream.Send(events) == nil
}

func (g *guest) passNow(events *gatelink.Events) bool {
	events.Usage = wire.Usage{}
	return g.stream.SendNow(events, nil)
}

func (g *guest) gone() bool     { return g.ctx.Err() != nil }
func (g *guest) copies() int    { return 1 }
func (g *guest) withdraw() bool { return !g.admitted }

func (g *guest) answersWithin(context.Context, time.Duration) bool { return true }
