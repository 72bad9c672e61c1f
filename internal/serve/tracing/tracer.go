// Package tracing turns requests' trails into OpenTelemetry spans. Only routers have spans: a gate tells its router what it knows.
// No span holds a prompt, an answer, an engine's words or a secret.
package tracing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/go-logr/logr"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// farewell is the longest that a stopping router waits for its collector.
const farewell = time.Second

// Tracer is a router's source of spans. A nil one makes none.
type Tracer struct {
	provider *sdk.TracerProvider
	tracer   trace.Tracer
	clock    clock.Clock
	ended    prometheus.Counter
}

// FromEnvironment returns nil unless OpenTelemetry's variables ask for spans. It does not wait for the collector.
func FromEnvironment(ctx context.Context, version, site string, siteClock clock.Clock, log *slog.Logger, metrics prometheus.Registerer) (*Tracer, error) {
	if wanted, err := wanted(); !wanted {
		return nil, err
	}
	warnings := &rate.Sometimes{Interval: time.Minute}
	otel.SetLogger(logr.FromSlogHandler(log.Handler()).V(1)) // which leaves out all but its errors, unless the log is at debug
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { warnings.Do(func() { log.Warn("spans may be lost", "error", err) }) }))
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return nil, err
	}
	own := []attribute.KeyValue{attribute.String("service.name", "ebbgate"), attribute.String("service.version", version)}
	if site != "" {
		own = append(own, attribute.String("ebbgate.site", site))
	}
	service, err := resource.New(ctx, resource.WithAttributes(own...), resource.WithTelemetrySDK(), resource.WithHost(), resource.WithFromEnv())
	if err != nil && !errors.Is(err, resource.ErrPartialResource) { // the provider reports such a one itself
		return nil, err
	}
	return New(exporter, siteClock, metrics, sdk.WithResource(service)), nil
}

// wanted reads the variables that the library leaves to its caller, or that it would misread in silence.
func wanted() (bool, error) {
	setting := func(name string) string {
		return strings.TrimSpace(cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name)))
	}
	endpoint, exporter := setting("ENDPOINT"), strings.ToLower(os.Getenv("OTEL_TRACES_EXPORTER"))
	address, err := url.Parse(endpoint)
	switch protocol := setting("PROTOCOL"); {
	case strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true"), exporter == "none", exporter == "" && endpoint == "":
		return false, nil
	case exporter != "" && exporter != "otlp":
		return false, fmt.Errorf("OTEL_TRACES_EXPORTER is %q, but must be otlp or none", exporter)
	case protocol != "" && protocol != "http/protobuf" && protocol != "http/json":
		return false, fmt.Errorf("OTEL_EXPORTER_OTLP_PROTOCOL is %q, but must be http/protobuf or http/json. Collectors take those on port 4318", protocol)
	case endpoint != "" && (err != nil || address.Host == "" || address.Scheme != "http" && address.Scheme != "https"):
		return false, errors.New("OTEL_EXPORTER_OTLP_ENDPOINT must be a URL such as http://collector:4318") // it may hold a password
	}
	return true, nil
}

// New returns a tracer whose spans wait for the exporter in a bounded queue. When that is full they are dropped, so no request waits.
func New(exporter sdk.SpanExporter, siteClock clock.Clock, metrics prometheus.Registerer, options ...sdk.TracerProviderOption) *Tracer {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "ebbgate_router_" + name, Help: help})
	}
	exporter = countedExporter{exporter, counter("spans_exported_total", "Spans that the collector has taken.")}
	provider := sdk.NewTracerProvider(append(options, sdk.WithBatcher(exporter))...)
	return &Tracer{
		provider: provider, tracer: provider.Tracer("github.com/ebbgate/ebbgate"), clock: siteClock,
		ended: counter("spans_total", "Spans that have ended. Those that are never exported were dropped."),
	}
}

// Close sends the spans that are left, if the collector takes them soon.
func (t *Tracer) Close(ctx context.Context) {
	if t == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, farewell)
	defer cancel()
	if err := t.provider.Shutdown(ctx); err != nil {
		otel.Handle(err)
	}
}

type countedExporter struct {
	sdk.SpanExporter
	exported prometheus.Counter
}

func (e countedExporter) ExportSpans(ctx context.Context, spans []sdk.ReadOnlySpan) error {
	err := e.SpanExporter.ExportSpans(ctx, spans)
	if err == nil {
		e.exported.Add(float64(len(spans)))
	}
	return err
}
