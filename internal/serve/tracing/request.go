package tracing

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/ebbgate/ebbgate/internal/core/attempt/trail"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

var names = [...]string{
	trail.Keys: "check keys", trail.Queue: "wait", trail.Search: "find room", trail.Join: "find earlier run",
	trail.Run: "run", trail.Peer: "peer", trail.Move: "move",
}

// Request has one request's span, and under that one for each leg of its trail. A nil one does nothing.
type Request struct {
	tracer *Tracer
	root   trace.Span
	// joined is set if the caller has given a trace.
	joined bool
	// leg is the span of the trail's leg number begun, counted from 1. It began at legBegan, and is nil before the first.
	leg      trace.Span
	legBegan time.Time
	begun    int
	way      *trail.Trail
}

// headers are W3C's, by their canonical names.
type headers map[string]string

func (h headers) Get(name string) string { return h[http.CanonicalHeaderKey(name)] }
func (h headers) Set(name, value string) { h[http.CanonicalHeaderKey(name)] = value }
func (headers) Keys() []string           { return propagation.TraceContext{}.Fields() }

// Begin starts a request's span, in the trace that the caller's headers name.
func (t *Tracer) Begin(name string, began time.Time, given map[string]string) *Request {
	if t == nil {
		return nil
	}
	caller := propagation.TraceContext{}.Extract(context.Background(), headers(given))
	_, root := t.tracer.Start(caller, name, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(began))
	return &Request{tracer: t, root: root, joined: trace.SpanContextFromContext(caller).IsValid()}
}

func (r *Request) traced() bool { return r != nil && r.root.SpanContext().IsSampled() }

// TraceID is empty unless the request is traced.
func (r *Request) TraceID() string {
	if !r.traced() {
		return ""
	}
	return r.root.SpanContext().TraceID().String()
}

// Pass returns the headers that put an engine's or a peer's spans under the present leg.
// A request that is not traced passes on its caller's. If it has none, it says that it was not sampled, so that nobody draws again.
func (r *Request) Pass(given map[string]string) map[string]string {
	if r == nil || r.joined && !r.traced() {
		return given
	}
	passed := headers{}
	maps.Copy(passed, given)
	delete(passed, "Tracestate") // it may belong to a malformed parent, and the span has it otherwise
	propagation.TraceContext{}.Inject(trace.ContextWithSpan(context.Background(), cmp.Or(r.leg, r.root)), passed)
	return passed
}

// Follow is due after each step that can begin a leg.
func (r *Request) Follow(way *trail.Trail) {
	if !r.traced() {
		return
	}
	legs, parent := way.Legs(), trace.ContextWithSpan(context.Background(), r.root)
	for r.way = way; r.begun < way.Begun(); r.begun++ {
		at, now := len(legs)-(way.Begun()-r.begun), time.Now()
		if r.leg != nil {
			r.endLeg(&legs[at-1], now)
		}
		kind := trace.SpanKindInternal
		if legs[at].Kind == trail.Run || legs[at].Kind == trail.Peer {
			kind = trace.SpanKindClient
		}
		_, r.leg = r.tracer.tracer.Start(parent, names[legs[at].Kind], trace.WithSpanKind(kind), trace.WithTimestamp(now))
		r.legBegan = now
	}
}

func (r *Request) endLeg(leg *trail.Leg, now time.Time) {
	var a attributes
	a.text("ebbgate.instance", leg.Place.String())
	a.text("ebbgate.cause", string(leg.Cause))
	a.count("ebbgate.rounds", leg.Rounds)
	a.count("ebbgate.proposals", leg.Proposals)
	if leg.Declined != fleet.Admitted {
		a.text("ebbgate.declined", leg.Declined.String())
	}
	if leg.Woke {
		a = append(a, attribute.Bool("ebbgate.woke", true))
	}
	a.count("ebbgate.tokens", leg.Tokens)
	a.figure("ebbgate.engine_slowdown", float64(leg.Usage.Slowdown))
	a.count("ebbgate.engine_requests", int(leg.Usage.Running))
	a.figure("ebbgate.energy_j", float64(leg.Usage.Joules))
	if leg.FirstS > 0 {
		r.leg.AddEvent("first token", trace.WithTimestamp(r.legBegan.Add(r.tracer.clock.Real(leg.FirstS-leg.FromS))))
	}
	if leg.Cause != "" && leg.Kind != trail.Move {
		r.leg.SetStatus(codes.Error, string(leg.Cause))
	}
	r.end(r.leg, a, now)
}

// End closes the request's spans. The row is the one that its log gets.
func (r *Request) End(row *requestlog.Row) {
	if !r.traced() {
		return
	}
	now := time.Now()
	if r.leg != nil {
		legs := r.way.Legs()
		r.endLeg(&legs[len(legs)-1], now)
	}
	a := attributes{attribute.Bool("ebbgate.late", row.Late)}
	a.text("ebbgate.request_id", row.RequestID)
	a.text("ebbgate.key", row.KeyName)
	a.text("ebbgate.command", row.CommandID)
	a.text("ebbgate.outcome", string(row.Outcome))
	a.text("ebbgate.reason", row.Reason)
	a.count("ebbgate.moves", len(row.Moves))
	a.figure("ebbgate.earlier_s", row.EarlierS)
	a.figure("ebbgate.keys_s", row.KeysS)
	a.figure("ebbgate.client_wait_s", row.ClientWaitS)
	a.figure("ebbgate.longest_gap_s", row.LongestGapS)
	a.figure("ebbgate.energy_j", float64(row.EnergyJ))
	a.text("gen_ai.request.model", row.Class)
	a.count("gen_ai.request.max_tokens", row.MaxTokens)
	a.text("gen_ai.response.model", row.Model)
	a.count("gen_ai.usage.input_tokens", cmp.Or(row.EnginePromptTokens, row.PromptTokens))
	a.count("gen_ai.usage.output_tokens", row.OutputTokens)
	if row.Outcome == requestlog.Failed || row.Outcome == requestlog.Refused {
		a.text("error.type", cmp.Or(row.Reason, string(row.Outcome)))
		r.root.SetStatus(codes.Error, string(row.Outcome))
	}
	r.end(r.root, a, now)
}

func (r *Request) end(span trace.Span, a attributes, now time.Time) {
	span.SetAttributes(a...)
	span.End(trace.WithTimestamp(now))
	r.tracer.ended.Inc()
}

// attributes leave out what is empty or zero.
type attributes []attribute.KeyValue

func (a *attributes) text(name, value string) {
	if value != "" {
		*a = append(*a, attribute.String(name, value))
	}
}

func (a *attributes) count(name string, value int) {
	if value != 0 {
		*a = append(*a, attribute.Int(name, value))
	}
}

func (a *attributes) figure(name string, value float64) {
	if value = math.Round(1000*value) / 1000; value != 0 {
		*a = append(*a, attribute.Float64(name, value))
	}
}
