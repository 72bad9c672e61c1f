//go:build long

package e2e_test

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	otlp "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestARouterSendsSpansOfTheRequestsThatItLogs(t *testing.T) {
	var traces sync.Map // by the span's name
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var export otlp.ExportTraceServiceRequest
		assert.NoError(t, proto.Unmarshal(body, &export))
		assert.NotContains(t, string(body), "private words")
		for _, span := range export.GetResourceSpans()[0].GetScopeSpans()[0].GetSpans() {
			traces.Store(span.GetName(), hex.EncodeToString(span.GetTraceId()))
		}
	}))
	defer collector.Close()
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", collector.URL)
	cluster := startClusterInTurn(t, oneController, func(o *local.Options) { o.LogRequests = true })
	router := cluster.Routers[0]
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, router.URL+"/v1/chat/completions",
		strings.NewReader(`{"model":"large","sim_output_tokens":20,"messages":[{"role":"user","content":"private words"}]}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.APIKey)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)

	var trace any
	require.Eventually(t, func() (sent bool) {
		trace, sent = traces.Load("POST /v1/chat/completions")
		return sent
	}, patience, poll)
	ofRun, _ := traces.Load("run")
	assert.Equal(t, trace, ofRun)
	require.Eventually(t, func() bool {
		rows, _ := os.ReadFile(cluster.RequestLogPath(router))
		return strings.Contains(string(rows), ","+trace.(string)+"\n")
	}, patience, poll)
	metrics, err := router.Get(t.Context(), "/metrics")
	require.NoError(t, err)
	assert.Regexp(t, `(?m)^ebbgate_energy_joules_total\{key="client",pool="large"\} [1-9]`, metrics)
}
