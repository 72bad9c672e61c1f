package upstream_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// adapterSets is vLLM's page after it has run so many sets of adapters. The newest is in the middle, and the gauge that a gate needs comes last.
func adapterSets(count int) string {
	var page strings.Builder
	const series = "vllm:lora_requests_info{max_lora=\"32\",running_lora_adapters=%q,waiting_lora_adapters=\"\"} %g\n"
	for n := range count {
		fmt.Fprintf(&page, series, fmt.Sprint(n, strings.Repeat(",adapter-name", 75)), 1.7e9+float64(n))
		if n == count/2 {
			fmt.Fprintf(&page, series, "a,b", 1.8e9)
		}
	}
	return page.String() + "other{text=\"" + strings.Repeat("vllm:num_requests_running 9 ", 20000) + "\"} 1\nvllm:num_requests_running 3"
}

func TestAPageOfAnySizeIsRead(t *testing.T) {
	page := adapterSets(12_000)
	require.Greater(t, len(page), 12<<20)
	for name, filters := range map[string]bool{"the engine writes only what is asked for": true, "it gives nothing when asked for less": false} {
		t.Run(name, func(t *testing.T) {
			var wholePages atomic.Int64
			engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if asked := r.URL.Query()["name[]"]; asked == nil {
					wholePages.Add(1)
					_, _ = io.WriteString(w, page)
				} else if assert.NotContains(t, asked, "vllm:lora_requests_info"); filters {
					_, _ = io.WriteString(w, "vllm:num_requests_running 3\n")
				}
			})
			for scrape := range 3 {
				gauges, err := engine.Gauges(t.Context())
				require.NoError(t, err)
				assert.Equal(t, 3, gauges.Running)
				assert.Equal(t, 32, engine.AdapterPlaces().Count)
				if scrape == 0 {
					assert.Equal(t, []string{"a", "b"}, engine.AdapterPlaces().Wanted)
				}
			}
			assert.Equal(t, filters, wholePages.Load() == 1)
		})
	}
}

func BenchmarkAPageWithManySetsOfAdapters(b *testing.B) {
	page := []byte(adapterSets(6000))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) }))
	defer server.Close()
	engine, err := upstream.New(server.URL, "")
	require.NoError(b, err)
	b.SetBytes(int64(len(page)))
	for b.Loop() {
		_, err := engine.Gauges(b.Context())
		require.NoError(b, err)
	}
}

func TestTheRustFrontendIsVLLM(t *testing.T) {
	engine := serve(t, reply(200, `{"data":[{"id":"m","owned_by":"vllm-frontend-rs"}]}`))
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	assert.True(t, engine.HandsOver() && engine.GivesUsage())
}

func TestSGLangsFlagsAreReadWithItsModel(t *testing.T) {
	for info, promptsFirst := range map[string]bool{
		`{"max_loras_per_batch":8,"enable_mixed_chunk":false,"chunked_prefill_size":8192}`: true,
		`{"max_loras_per_batch":8,"enable_mixed_chunk":true,"chunked_prefill_size":-1}`:    true,
		`{"max_loras_per_batch":8,"enable_mixed_chunk":true,"chunked_prefill_size":8192}`:  false,
	} {
		mux := http.NewServeMux()
		mux.Handle("/v1/models", reply(200, `{"data":[{"id":"m","owned_by":"sglang"}]}`))
		mux.Handle("/get_server_info", reply(200, info))
		engine := serve(t, mux.ServeHTTP)
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		assert.Equal(t, promptsFirst, engine.ReadsPromptsFirst(), info)
		assert.Equal(t, 8, engine.AdapterPlaces().Count)
	}
}
