package router_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/codes"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/tracing"
)

const (
	callersTrace, callersSpan = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"
	callersParent             = "00-" + callersTrace + "-" + callersSpan + "-01"
)

// newTracer returns the spans in the order in which they began.
func newTracer(t *testing.T, exporter sdk.SpanExporter, options ...sdk.TracerProviderOption) (*tracing.Tracer, func() tracetest.SpanStubs) {
	recorder := tracetest.NewSpanRecorder()
	tracer := tracing.New(exporter, clock.New(1), prometheus.NewRegistry(), append(options, sdk.WithSpanProcessor(recorder))...)
	t.Cleanup(func() { tracer.Close(context.WithoutCancel(t.Context())) })
	return tracer, func() (spans tracetest.SpanStubs) {
		require.Len(t, recorder.Ended(), len(recorder.Started()), "every span ends")
		for _, span := range recorder.Started() {
			spans = append(spans, tracetest.SpanStubFromReadOnlySpan(span))
		}
		return spans
	}
}

func spanNames(spans tracetest.SpanStubs) (names []string) {
	for _, span := range spans {
		names = append(names, span.Name)
	}
	return names
}

func attributeOf(span tracetest.SpanStub, name string) string {
	for _, a := range span.Attributes {
		if string(a.Key) == name {
			return a.Value.String()
		}
	}
	return ""
}

func asParent(span tracetest.SpanStub) string {
	return fmt.Sprintf("00-%s-%s-01", span.SpanContext.TraceID(), span.SpanContext.SpanID())
}

// engineHeaders has the site's engines follow a script, and gives the headers of each run.
func (s *site) engineHeaders(next script) <-chan http.Header {
	seen := make(chan http.Header, 100)
	s.setScript(func(r run, k int) step {
		if r.number > 0 && k == r.from {
			seen <- r.Header
		}
		return next(r, k)
	})
	return seen
}

func always(run, int) step { return emit }

func TestSpansAndTheLogExplainAMovedAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		tracer, spans := newTracer(t, tracetest.NewNoopExporter())
		s := newSite(t, layout{machines: 2, clockScale: 1, tracer: tracer})
		script, reached, release := gap(5)
		defer release()
		seen := s.engineHeaders(script)
		header := http.Header{"Traceparent": {callersParent}, "Tracestate": {"vendor=1"}, "Baggage": {"user=ann"}}
		r := s.send(ask{key: "a private key", header: header}).readTo(4)
		lost := (<-reached).machine
		lost.kill()
		r.requireWhole(t, answerTokens)
		row, all := <-s.routers[0].rows, spans()

		require.Equal(t, []string{"POST /v1/chat/completions", "find room", "check keys", "run", "move", "run"}, spanNames(all))
		root, first, move, second := all[0], all[3], all[4], all[5]
		assert.Equal(t, callersSpan, root.Parent.SpanID().String())
		for at, leg := range all[1:] {
			assert.Equal(t, root.SpanContext, leg.Parent)
			assert.True(t, at == 0 || leg.StartTime.Equal(all[at].EndTime), "each leg begins as the last ends")
		}
		for _, span := range []tracetest.SpanStub{first, second} {
			got := <-seen
			assert.Equal(t, asParent(span), got.Get("Traceparent"))
			assert.Equal(t, "vendor=1 user=ann", got.Get("Tracestate")+" "+got.Get("Baggage"))
			assert.Len(t, span.Events, 1, "its first token")
		}
		assert.Equal(t, codes.Error, first.Status.Code)
		assert.Equal(t, []string{"5", "7"}, []string{attributeOf(first, "ebbgate.tokens"), attributeOf(second, "ebbgate.tokens")})
		assert.Equal(t, "link_broken", attributeOf(move, "ebbgate.cause"))
		assert.Equal(t, lost.name+"/large", attributeOf(move, "ebbgate.instance"))

		assert.Equal(t, callersTrace, row.TraceID)
		assert.Equal(t, attributeOf(second, "ebbgate.instance"), row.Instance)
		assert.NotContains(t, row.Instance, lost.name)
		require.Len(t, row.Moves, 1)
		assert.Equal(t, "link_broken "+lost.name+"/large", row.Moves[0].Cause+" "+row.Moves[0].Instance)
		assert.Positive(t, row.Moves[0].EngineSlowdown)
		assert.InDelta(t, move.EndTime.Sub(move.StartTime).Seconds(), row.MovingS, 1e-6)
		assert.False(t, row.Late)
		for _, secret := range []string{"private", s.secrets[0], r.tokens()[0], "user=ann"} {
			assert.NotContains(t, fmt.Sprintf("%+v", all), secret)
		}
	})
}

func TestTheLogSaysThatAnAnswerWasLateWithNoTracer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		seen := s.engineHeaders(func(r run, k int) step {
			if r.number > 0 && k > 0 {
				s.clock.Sleep(r.Context(), 0.3)
			}
			return emit
		})
		s.send(ask{header: http.Header{"Traceparent": {callersParent}}}).requireWhole(t, answerTokens)
		row := <-s.routers[0].rows
		assert.True(t, row.Late)
		assert.Equal(t, "machine-0/large", row.Instance)
		assert.InDelta(t, 0.3, row.LongestGapS, 0.1)
		assert.Empty(t, row.TraceID)
		assert.Equal(t, callersParent, (<-seen).Get("Traceparent"))
	})
}

func TestTheLogHasTheTimeForWhichTheKeyTableHeldAnAnswersEnd(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		script, _, release := gap(5)
		s.setScript(script)
		r := s.send(ask{key: "one"}).readTo(4)
		time.AfterFunc(400*time.Millisecond, s.loseQuorum())
		release()
		r.requireWhole(t, answerTokens)
		row := <-s.routers[0].rows
		assert.InDelta(t, 0.4, row.KeysS, 0.1)
		assert.Empty(t, row.Moves)
	})
}

func TestAPeersSpansJoinTheTrace(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		tracer, spans := newTracer(t, tracetest.NewNoopExporter())
		p := newPair(t, layout{machines: 1, tracer: tracer})
		seen := p.east.engineHeaders(always)
		p.south.send(ask{}).requireWhole(t, answerTokens)
		p.awaitIdle()
		all := spans()
		require.Equal(t, []string{"POST /v1/chat/completions", "peer", "serve a peer", "find room", "run"}, spanNames(all))
		assert.Equal(t, all[1].SpanContext.SpanID(), all[2].Parent.SpanID())
		assert.Equal(t, all[0].SpanContext.TraceID(), all[4].SpanContext.TraceID())
		assert.Equal(t, asParent(all[4]), (<-seen).Get("Traceparent"))
		assert.Equal(t, "east:machine-0", (<-p.south.routers[0].rows).Instance)
		assert.NotContains(t, fmt.Sprintf("%+v", all[2:]), "tenant-0", "a peer never learns a key's name")
	})
}

func TestAWaitAndARefusalHaveSpans(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		tracer, spans := newTracer(t, tracetest.NewNoopExporter())
		s := newSite(t, layout{machines: 1, clockScale: 1, maxRunning: 1, tracer: tracer, adjust: func(key *auth.Key) { key.MayWaitS = 60 }})
		script, reached, release := gap(1)
		s.setScript(script)
		first := s.send(ask{})
		<-reached
		s.send(ask{})
		time.AfterFunc(300*time.Millisecond, release)
		s.send(ask{tenant: 1}).requireWhole(t, answerTokens)
		first.requireWhole(t, answerTokens)
		s.awaitIdle()
		all := spans()
		at := slices.Index(spanNames(all), "wait")
		require.Positive(t, at, spanNames(all))
		assert.Equal(t, "run", all[len(all)-1].Name)
		refused, search := all[3], all[4]
		assert.Equal(t, "refused batch", attributeOf(refused, "ebbgate.outcome")+" "+attributeOf(search, "ebbgate.declined"))
	})
}

func TestARequestThatIsNotSampledTellsItsEngineSo(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		tracer, spans := newTracer(t, tracetest.NewNoopExporter(), sdk.WithSampler(sdk.NeverSample()))
		s := newSite(t, layout{machines: 1, tracer: tracer})
		seen := s.engineHeaders(always)
		for given, passed := range map[string]string{"": "^00-.*-00$", "not a trace": "^00-.*-00$", callersParent: callersParent} {
			s.send(ask{header: http.Header{"Traceparent": {given}}}).requireWhole(t, answerTokens)
			assert.Regexp(t, passed, (<-seen).Get("Traceparent"))
			assert.Empty(t, (<-s.routers[0].rows).TraceID)
		}
		assert.Empty(t, spans())
	})
}

// stuckExporter is a collector that never answers.
type stuckExporter struct {
	sdk.SpanExporter
	calls, gone chan struct{}
}

func (e stuckExporter) ExportSpans(context.Context, []sdk.ReadOnlySpan) error {
	e.calls <- struct{}{}
	<-e.gone
	return context.Canceled
}

func TestAStuckCollectorDelaysNoRequest(t *testing.T) {
	t.Setenv("OTEL_BSP_MAX_QUEUE_SIZE", "4")
	t.Setenv("OTEL_BSP_MAX_EXPORT_BATCH_SIZE", "2")
	stuck := stuckExporter{tracetest.NewNoopExporter(), make(chan struct{}, 10), make(chan struct{})}
	tracer, _ := newTracer(t, stuck)
	defer close(stuck.gone)
	s := buildSite(t, layout{machines: 1, tracer: tracer})
	for range 20 {
		s.send(ask{}).requireWhole(t, answerTokens)
		<-s.routers[0].rows
	}
	s.await("the first export", func() bool { return len(stuck.calls) > 0 })
	assert.Len(t, stuck.calls, 1, "it has been stuck in that one")
}
