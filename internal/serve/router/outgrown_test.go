package router_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const scoreBytes = 2300

// scoring makes an engine give so many tokens, each with logprobs as large as 20 alternatives that hardly compress, and then keep the answer open.
// All but the first wait for proceed.
func scoring(e *engine, tokens int, proceed <-chan struct{}) {
	noise := make([]byte, 100*scoreBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	notes := base64.StdEncoding.EncodeToString(noise)
	const event = `data: {"model":%q,"choices":[{"index":0,"delta":{"content":"a"},"logprobs":{"content":[{"token":"a","note":"%s"}]}}]}` + "\n\n"
	e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Request-Id") == "" { // a gate's own requests have none
			e.chat(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Type", "text/event-stream")
		for k := range tokens {
			fmt.Fprintf(w, event, e.model.Load(), notes[k%100*scoreBytes:][:scoreBytes])
			if k == 0 {
				w.(http.Flusher).Flush()
				run{Request: r}.await(proceed)
			}
		}
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
}

func TestResponsesLogprobsWithNoCapStayWithinARoutersBudget(t *testing.T) {
	longtest.Only(t)
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const tokens = 25_000
		proceed := make(chan struct{})
		s := newSite(t, layout{machines: 1, memoryBytes: 256 << 20, prepare: func(m *machine) { scoring(m.large, tokens, proceed) }})
		var streams []*bufio.Scanner
		for _, secret := range s.secrets {
			body := strings.NewReader(`{"model":"large","input":"hi","stream":true,"top_logprobs":20}`)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+"/v1/responses", body)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+secret)
			response, err := s.client.Do(request)
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			require.Equal(t, http.StatusOK, response.StatusCode)
			streams = append(streams, bufio.NewScanner(response.Body))
		}
		router := s.routers[0]
		usedBytes := func() float64 { return total(router.metrics, "ebbgate_router_budget_used_bytes", "requests") }
		reservedBytes, free := usedBytes(), router.FillMemory(t.Context())
		close(proceed)
		var readers sync.WaitGroup
		var allRead atomic.Int64
		for _, lines := range streams {
			readers.Go(func() {
				read := 0
				for read < tokens && lines.Scan() {
					if lines.Text() == "event: response.output_text.delta" {
						read++
						allRead.Add(1)
					}
				}
				assert.Equal(t, tokens, read)
			})
		}
		// The router keeps all that it has sent. Base64 of noise packs to no less than three quarters.
		keptBytes := func() float64 { return float64(allRead.Load()) * scoreBytes * 3 / 4 }
		for last := -1.0; keptBytes() > last; time.Sleep(time.Second) {
			last = keptBytes()
		}
		assert.LessOrEqual(t, keptBytes(), reservedBytes, "while the router is full")
		free()
		readers.Wait()
		require.Greater(t, keptBytes(), reservedBytes, "the streams outgrow their reservations")
		assert.GreaterOrEqual(t, usedBytes(), keptBytes())
		assert.LessOrEqual(t, usedBytes(), total(router.metrics, "ebbgate_router_budget_bytes", "requests"))
	})
}

// bulky makes an engine give so many tokens of a choice, each with far more logprobs than were asked for. It counts its runs.
// Its first choice is one word if that is another.
func bulky(e *engine, choice, tokens, scoreBytes int, runs *atomic.Int64) {
	scores := fmt.Sprintf(`{"content":[{"token":"a","note":%q}]}`, strings.Repeat("x", scoreBytes))
	e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Request-Id") == "" { // a gate's own requests have none
			e.chat(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		runs.Add(1)
		w.Header().Set("Content-Type", "text/event-stream")
		send := func(index int, members string) {
			fmt.Fprintf(w, `data: {"model":%q,"choices":[{"index":%d,%s}]}`+"\n\n", e.model.Load(), index, members)
		}
		send(0, `"delta":{"role":"assistant","content":""}`)
		from := 0
		if gjson.GetBytes(body, "continue_final_message").Bool() {
			from = len(strings.Fields(gjson.GetBytes(body, "messages.@reverse.0.content").Str))
		}
		for k := from; k < tokens && r.Context().Err() == nil; k++ {
			send(choice, fmt.Sprintf(`"delta":{"content":" %d.a"},"logprobs":%s`, k, scores))
		}
		for index := range choice + 1 {
			send(index, `"delta":{},"finish_reason":"stop"`)
		}
		_, _ = io.WriteString(w, "data: [DONE]\n\n")
	}))
}

func TestAStreamThatOutgrowsItsGateEndsWhole(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const tokens = 600
		var runs atomic.Int64
		s := newSite(t, layout{machines: 1, gateBytes: 128 << 20, prepare: func(m *machine) { bulky(m.large, 0, tokens, 100<<10, &runs) }})
		got := s.send(ask{extra: map[string]any{"logprobs": true, "temperature": 0}})
		s.await("the run's end, since its client does not read", func() bool {
			return total(s.machines[0].metrics, "ebbgate_gate_runs_total", "gate_full") > 0
		})
		got.requireWhole(t, tokens)
		assert.EqualValues(t, 2, runs.Load())
	})
}

func TestHeldOutputThatFitsNoGateEndsInAnError(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var runs atomic.Int64
		s := newSite(t, layout{machines: 1, gateBytes: 128 << 20, prepare: func(m *machine) { bulky(m.large, 1, 600, 100<<10, &runs) }})
		got := s.send(ask{extra: map[string]any{"logprobs": true, "n": 2}}).readAll()
		require.NotNil(t, got.failure)
		assert.Equal(t, chat.CodeFailed, got.failure.Code)
		assert.Contains(t, got.failure.Message, "memory")
		assert.Zero(t, got.finishes)
		assert.EqualValues(t, 2, runs.Load())
	})
}
