package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// HeaderRequestID names a request in the response, the request log and the engine's log.
const HeaderRequestID = "X-Request-Id"

const (
	maxRequestIDBytes = 128
	maxKeyBytes       = 255
	maxTraceBytes     = 8192 // W3C's limit for baggage
)

func (rt *Router) serveChat(w http.ResponseWriter, r *http.Request) {
	rt.open.Add(1)
	defer rt.open.Add(-1)
	id := requestID(r.Header.Get(HeaderRequestID))
	w.Header().Set(HeaderRequestID, id)
	if rt.stopping.Load() {
		node.Dismiss(w, r)
	}
	client := newClient(w, r)
	apiKey, err := rt.Keys.Check(r, auth.Chat)
	if err != nil {
		w.Header().Set("WWW-Authenticate", `Bearer realm="ebbgate"`)
		rt.turnDown(client, err)
		return
	}
	rt.tellTerms(w.Header(), apiKey, r.Header)
	charge := rt.newCharge(apiKey, r.Header)
	defer node.AfterReply(w, charge.release)
	client.chargeMemory = charge.keepTranslation
	c, err := rt.newCall(client, id, charge)
	if err != nil {
		rt.turnDown(client, err)
		rt.recordUnread(id, charge, err)
		return
	}
	if r.URL.Path == dialect.CountPath { // by the router's estimate, since no instance should be woken for a count
		client.stream = false
		client.write(fmt.Appendf(nil, `{"usage":{"prompt_tokens":%d}}`, c.request.PromptTokens), true)
		return
	}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithCancel(r.Context())
	defer cancel()
	client.cancel = cancel
	defer context.AfterFunc(rt.life, cancel)()

	c.spans = rt.Tracer.Begin(r.Pattern, client.began, c.trace)
	err = c.serve()
	if err == errCancelled && rt.life.Err() != nil {
		err = chat.Interrupted(wire.StoppedMessage).Because(wire.RouterStopped)
	}
	if status := c.Status(); err == errCancelled && status.Waited && !status.Accepted {
		err = cmp.Or(c.revoked(), err)
	}
	rt.heartbeats.stop(c.client)
	c.client.finish(err)
	c.responded()
	c.record(err)
}

// turnDown answers a request that never became a call.
func (rt *Router) turnDown(client *client, err *chat.Error) {
	if !err.Refusal() && err.Code != chat.CodeInterrupted {
		rt.metrics.invalid.Inc()
	}
	client.finish(err)
}

// requestID keeps the caller's own ID if it is plain enough for any log, and otherwise makes one.
func requestID(given string) string {
	unusual := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("-_.:", r)
	}
	if given == "" || len(given) > maxRequestIDBytes || given[0] == '-' || strings.ContainsFunc(given, unusual) {
		return "req_" + rand.Text()
	}
	return given
}

// traceHeaders picks out W3C's trace context, by which engines join their spans to the client's trace.
func traceHeaders(header http.Header) (trace map[string]string) {
	for _, name := range [...]string{"Traceparent", "Tracestate", "Baggage"} {
		if value := strings.Join(header[name], ","); value != "" && len(value) <= maxTraceBytes {
			if trace == nil {
				trace = map[string]string{}
			}
			trace[name] = strings.ToValidUTF8(value, "")
		}
	}
	return trace
}

// newCall checks a request. It starts no work.
func (rt *Router) newCall(client *client, id string, charge *charge) (*call, *chat.Error) {
	request, err := charge.read(client)
	if err != nil {
		return nil, err
	}
	classes := *rt.classes.Load()
	class, adapter := classes.Resolve(request.Model)
	if class == nil {
		var known []string
		for _, class := range classes {
			known = slices.Concat(known, class.Aliases, class.Adapters)
		}
		return nil, chat.UnknownModel(request.Model, known)
	}
	if request.Endpoint == chat.Embeddings && class.Flexible() {
		return nil, chat.Invalid("model", "%q may be served by more than one model, and their embeddings cannot be compared", request.Model)
	}
	if err := charge.shedOverdue(client.w, client.handshakeWait, class, request.PromptTokens); err != nil {
		return nil, err
	}
	client.stream, client.arrived = request.Stream, time.Now()
	c := &call{
		rt: rt, id: id, apiKey: charge.key, request: request, commandID: rt.commandInForce(rt.Clock.NowS()),
		to: client, client: client, from: client.peer, trace: traceHeaders(client.request.Header), charge: charge,
	}
	c.Router, c.Class, c.Adapter, c.BodyBytes = rt.core, class, adapter, len(request.Body)
	atArrival := narrowed(c.apiKey.MayRunIn, client.request.Header)
	c.MayRunInNow = func() fleet.Residency { return atArrival.Within(rt.Keys.MayRunIn(c.apiKey)) }
	return c, c.readResume(client.request.Header)
}

// readResume reads the headers and the field with which a request is repeated.
func (c *call) readResume(header http.Header) *chat.Error {
	key := header.Get(chat.HeaderIdempotencyKey)
	mark := header.Get(chat.HeaderLastEventID)
	from, err := chat.ParseProgress(mark, c.request.Received)
	switch {
	case len(key) > maxKeyBytes:
		return chat.Invalid("", "%s is longer than %d bytes", chat.HeaderIdempotencyKey, maxKeyBytes)
	case mark != "" && key == "":
		return chat.Invalid("", "%s needs the %s of the first request", chat.HeaderLastEventID, chat.HeaderIdempotencyKey)
	case err != nil:
		return err
	case from.Started() && (!c.request.Stream || !c.Class.Allows(from.Pool)):
		return chat.Invalid("", "%s belongs to another request", chat.HeaderLastEventID)
	}
	c.mark, c.text = []byte(mark), []byte(from.Text)
	c.unvouchedTokens = from.Tokens - from.VouchedTokens()
	if key == "" {
		return nil
	}
	if c.Key = gatelink.NewKey(c.apiKey.Name, key); c.apiKey.IsTenant() {
		c.Digest = c.request.DigestFor(c.apiKey.Name)
	} else {
		c.Digest = c.request.Digest()
	}
	if c.Key.Private() && c.apiKey.MayRunIn.Leaves() {
		sum := sha256.Sum256(binary.BigEndian.AppendUint64(c.Key[:], c.Digest))
		c.Seal = binary.BigEndian.Uint64(sum[:]) | 1
	}
	c.Repeated = header.Get(chat.HeaderRepeat) != ""
	try, err := chat.ParseTry(header.Get(chat.HeaderTry))
	if try.Call != "" {
		c.Try = wire.Try{Call: xxhash.Sum64String(try.Call) | 1, Number: uint32(min(try.Number, math.MaxUint32))}
	}
	return err
}
