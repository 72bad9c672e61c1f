package router_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

func TestASampledAnswerSurvivesAFailoverToAnEngineThatCannotContinueIt(t *testing.T) {
	s := newSite(t, layout{machines: 2, prepare: func(m *machine) {
		rejecting(m.large, func(body gjson.Result) bool { return body.Get("continue_final_message").Bool() })
	}})
	s.setScript(func(r run, k int) step {
		if r.number == 1 && k == 5 {
			return reset
		}
		return emit
	})
	got := s.send(ask{}).readAll()
	require.NoError(t, got.broken)
	require.Equal(t, http.StatusOK, got.StatusCode)
	knownbug.Expect(t, "R1", func(t knownbug.T) { assert.Nil(t, got.failure) })
}

func TestADeadRoutersRunKeepsItsPlaceUnderACap(t *testing.T) {
	s := newSite(t, layout{machines: 1, routers: 2, clockScale: 0.15, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
	orphans := make(chan context.Context, 1)
	s.setScript(func(r run, k int) step {
		if r.number == 1 {
			if k == 0 {
				orphans <- r.Context()
			}
			s.clock.Sleep(r.Context(), 0.02)
		}
		return emit
	})
	first := s.send(ask{tenant: 1, key: "orphan", extra: map[string]any{"length": 1_000_000}})
	require.Len(t, first.readTo(1).tokens(), 1)
	orphan := <-orphans
	require.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, router: 1}).StatusCode)

	// To its gate, a dead router is one whose connections break and that makes no new ones.
	s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: []string{"machine-0"}, Block: true})
	s.machines[0].listener.breakConnections()
	s.routers[0].kill()
	s.await("the other router's new link", func() bool { return s.send(ask{router: 1}).readAll().done })
	s.await("a place", func() bool { return s.send(ask{tenant: 1, router: 1}).readAll().done })
	stopped := orphan.Err() != nil
	knownbug.Expect(t, "S9", func(t knownbug.T) { assert.True(t, stopped, "two ran at once") })
}

// scoring makes an engine give so many tokens, each with 20 alternatives, and then keep the answer open.
// All but the first wait for proceed.
func scoring(e *engine, tokens int, proceed <-chan struct{}) {
	const score = `"token":"an example","logprob":-1.2345678901234567,"bytes":[97,110,32,101,120,97,109,112,108,101]`
	alternatives := strings.Repeat(",{"+score+"}", 20)[1:]
	event := fmt.Sprintf(`data: {"model":%q,"choices":[{"index":0,"delta":{"content":"a"},"logprobs":{"content":[{%s,"top_logprobs":[%s]}]}}]}`+"\n\n",
		e.model.Load(), score, alternatives)
	e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Request-Id") == "" { // a gate's own requests have none
			e.chat(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Type", "text/event-stream")
		for k := range tokens {
			_, _ = io.WriteString(w, event)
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
	const tokens = 25_000
	proceed := make(chan struct{})
	s := newSite(t, layout{machines: 1, memoryBytes: 256 << 20, prepare: func(m *machine) { scoring(m.large, tokens, proceed) }})
	var streams []*bufio.Scanner
	for _, secret := range s.secrets {
		body := strings.NewReader(`{"model":"large","input":"hi","stream":true,"top_logprobs":20}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+"/v1/responses", body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+secret)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
		streams = append(streams, bufio.NewScanner(response.Body))
	}
	close(proceed)
	var readers sync.WaitGroup
	for _, lines := range streams {
		readers.Go(func() {
			for read := 0; read < tokens && lines.Scan(); {
				if lines.Text() == "event: response.output_text.delta" {
					read++
				}
			}
		})
	}
	readers.Wait()
	limitBytes := total(s.routers[0].metrics, "ebbgate_router_budget_bytes", "requests")
	usedBytes := total(s.routers[0].metrics, "ebbgate_router_budget_used_bytes", "requests")
	require.Positive(t, limitBytes)
	knownbug.Expect(t, "S5", func(t knownbug.T) { assert.LessOrEqual(t, usedBytes, limitBytes) })
}
