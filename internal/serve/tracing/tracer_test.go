package tracing_test

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	otlp "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/tracing"
)

func fromEnvironment(t *testing.T, log io.Writer, metrics prometheus.Registerer, variables ...string) (*tracing.Tracer, error) {
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv("OTEL_"+name, value)
	}
	return tracing.FromEnvironment(t.Context(), "1.2.3", "south", clock.New(1), slog.New(slog.NewTextHandler(log, nil)), metrics)
}

func TestTheStandardVariablesSendSpansToACollector(t *testing.T) {
	received := make(chan *otlp.ExportTraceServiceRequest, 1)
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request := new(otlp.ExportTraceServiceRequest)
		assert.NoError(t, proto.Unmarshal(body, request))
		assert.Equal(t, "/v1/traces hunter2", r.URL.Path+" "+r.Header.Get("X-Token"))
		received <- request
	}))
	defer collector.Close()
	metrics := prometheus.NewRegistry()
	tracer, err := fromEnvironment(t, io.Discard, metrics, "EXPORTER_OTLP_ENDPOINT="+collector.URL, "EXPORTER_OTLP_HEADERS=x-token=hunter2",
		"SERVICE_NAME=front", "TRACES_SAMPLER=parentbased_traceidratio", "TRACES_SAMPLER_ARG=0", "BSP_SCHEDULE_DELAY=1")
	require.NoError(t, err)
	defer tracer.Close(t.Context())
	tracer.Begin("not drawn", time.Now(), nil).End(&requestlog.Row{})
	sampled := map[string]string{"Traceparent": "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"}
	tracer.Begin("asked for", time.Now(), sampled).End(&requestlog.Row{KeyName: "not UTF-8: \xff"})

	got := (<-received).GetResourceSpans()[0]
	service := map[string]string{}
	for _, a := range got.GetResource().GetAttributes() {
		service[a.GetKey()] = a.GetValue().GetStringValue()
	}
	assert.Subset(t, service, map[string]string{"service.name": "front", "service.version": "1.2.3", "ebbgate.site": "south"})
	spans := got.GetScopeSpans()[0].GetSpans()
	require.Len(t, spans, 1)
	assert.Equal(t, "asked for", spans[0].GetName())
	const exported = "ebbgate_router_spans_exported_total"
	want := "# HELP " + exported + " Spans that the collector has taken.\n# TYPE " + exported + " counter\n" + exported + " 1\n"
	assert.Eventually(t, func() bool { return testutil.GatherAndCompare(metrics, strings.NewReader(want), exported) == nil }, time.Minute, time.Millisecond)
}

func TestVariablesThatAskForNoSpansOrCannotWork(t *testing.T) {
	const endpoint = "EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:4318"
	for variables, complaint := range map[string]string{
		"EXPORTER_OTLP_ENDPOINT=":                        "",
		endpoint + " SDK_DISABLED=true":                  "",
		endpoint + " TRACES_EXPORTER=none":               "",
		endpoint + " TRACES_EXPORTER=zipkin":             "must be otlp or none",
		endpoint + " EXPORTER_OTLP_TRACES_PROTOCOL=grpc": "port 4318",
		"EXPORTER_OTLP_ENDPOINT=me:hunter2@host:4318":    "must be a URL",
	} {
		t.Run(variables, func(t *testing.T) {
			tracer, err := fromEnvironment(t, io.Discard, nil, strings.Fields(variables)...)
			assert.Nil(t, tracer)
			if complaint == "" {
				assert.NoError(t, err)
			} else if assert.ErrorContains(t, err, complaint) {
				assert.NotContains(t, err.Error(), "hunter2")
			}
		})
	}
}

func TestARouterStopsThoughItsCollectorHangs(t *testing.T) {
	gone := make(chan struct{})
	collector := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-gone }))
	defer collector.Close()
	defer close(gone)
	var log bytes.Buffer
	tracer, err := fromEnvironment(t, &log, nil, "EXPORTER_OTLP_ENDPOINT="+collector.URL, "EXPORTER_OTLP_HEADERS=Bearer hunter2",
		"EXPORTER_OTLP_TIMEOUT=3600000", "BSP_EXPORT_TIMEOUT=3600000")
	require.NoError(t, err)
	tracer.Begin("request", time.Now(), nil).End(&requestlog.Row{})
	tracer.Close(t.Context())
	assert.Contains(t, log.String(), "parse headers")
	assert.Contains(t, log.String(), "spans may be lost")
	assert.NotContains(t, log.String(), "hunter2")
}
