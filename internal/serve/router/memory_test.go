package router_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// announce sends only the headers of a request with a body of so many bytes. It gets 100 once the router starts to read it.
func (s *site) announce(tenant, bytes int, headers string) (*reply, net.Conn) {
	conn := sockettest.Dial(s.t, s.routers[0].listener.Addr().String())
	fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n%s\r\n",
		s.secrets[tenant], bytes, headers)
	return new(reply).open(http.ReadResponse(bufio.NewReader(conn), nil)), conn
}

func (s *site) budgetUsed() float64 {
	return total(s.routers[0].metrics, "ebbgate_router_budget_used_bytes")
}

func TestAKeysCapAppliesBeforeItsBodyIsRead(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MaxConcurrent = 2 }})
		for _, headers := range []string{"", "Idempotency-Key: k\r\n", "Idempotency-Key: k\r\nEbbgate-Repeat: 1\r\n"} {
			for range 2 {
				r, _ := s.announce(1, 1000, headers)
				assert.Equal(t, http.StatusContinue, r.StatusCode)
			}
			r, _ := s.announce(1, 1000, headers)
			r.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
			assert.Contains(t, r.failure.Message, "cap")
		}
		r, _ := s.announce(1, 1000, "Idempotency-Key: k\r\nLast-Event-ID: x\r\n")
		r.requireError(t, http.StatusBadGateway, chat.CodeInterrupted)
	})
}

func TestOneKeysBodiesLeaveRoomForAnother(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, memoryBytes: 256 << 20})
		first, conn := s.announce(1, chat.MaxBodyBytes, "")
		require.Equal(t, http.StatusContinue, first.StatusCode, "the largest body fits on the smallest machine")
		second, _ := s.announce(1, chat.MaxBodyBytes, "")
		second.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		assert.Contains(t, second.failure.Message, "memory")
		assert.NotEmpty(t, second.Header.Get(chat.HeaderBusy))

		chunked := s.request(ask{tenant: 1})
		chunked.ContentLength, chunked.Body = -1, io.NopCloser(strings.NewReader(strings.Repeat(" ", 10<<20)))
		new(reply).open(s.client.Do(chunked)).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)

		s.send(ask{extra: map[string]any{"padding": strings.Repeat("x", 1<<20)}}).requireWhole(t, answerTokens)
		conn.Close()
		s.await("the budget to empty", func() bool { return s.budgetUsed() == 0 })
	})
}

func TestRepeatsThatWaitForRoomAreBounded(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, maxRunning: 1, memoryBytes: 256 << 20})
		release := s.holdAll()
		running := s.send(ask{})
		for range 2 { // most of the key's share, so that a few waiters fill the rest
			s.announce(1, 13<<20, "")
		}
		const sent = 50
		replies := s.sendAll(sent, func(i int) ask { return ask{tenant: 1, key: fmt.Sprint(i), repeat: true, whole: true} })
		(<-replies).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		assert.LessOrEqual(t, s.budgetUsed(), float64(81<<20))
		release()
		running.requireWhole(t, answerTokens)
	})
}

func TestAnAnswerThatNobodyReadsHoldsUpNoOther(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const tokens, answerBytes = 100, 10 << 20
		s := newSite(t, layout{machines: 1, memoryBytes: 16 * answerBytes})
		large := ask{tenant: 1, whole: true, extra: map[string]any{"length": tokens, "padding": answerBytes / tokens}}
		unread, err := s.client.Do(s.request(large))
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		for tenant := range 2 {
			large.tenant, large.ctx = tenant, ctx
			s.send(large).requireWhole(t, tokens)
		}
		unread.Body.Close()
		s.await("the budget to empty", func() bool { return s.budgetUsed() == 0 })
	})
}

func TestAnswersWaitAtTheirGateOnceTheirKeysShareIsFull(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const tokens, answerBytes = 100, 10 << 20
		s := newSite(t, layout{machines: 1, memoryBytes: 16 * answerBytes})
		large := ask{tenant: 1, whole: true, extra: map[string]any{"length": tokens, "padding": answerBytes / tokens}}
		held := func() float64 { return total(s.routers[0].metrics, "ebbgate_router_budget_used_bytes", "answers") }
		_, firstUpload := s.announce(1, 12<<20, "")
		_, secondUpload := s.announce(1, 12<<20, "")
		unread, err := s.client.Do(s.request(large))
		require.NoError(t, err)
		waiting := s.sendAll(2, func(int) ask { return large })
		s.await("all three to end at the gate", func() bool { return s.runs.Load() == 3 && s.machines[0].large.running.Load() == 0 })
		s.send(ask{whole: true, extra: map[string]any{"padding": 100 << 10}}).requireWhole(t, answerTokens)
		assert.Empty(t, waiting)
		assert.Less(t, held(), 1.5*answerBytes)

		firstUpload.Close()
		secondUpload.Close()
		for range 2 {
			(<-waiting).requireWhole(t, tokens)
		}
		unread.Body.Close()
		s.await("the budget to empty", func() bool { return s.budgetUsed() == 0 })
	})
}

func TestAResponsesStreamReservesRoomForItsLogprobs(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, memoryBytes: 256 << 20})
		s.holdAll()
		post := func(tenant int, fields string) int {
			body := strings.NewReader(`{"model":"large","input":"hi","stream":true,"length":2,` + fields + `}`)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+"/v1/responses", body)
			request.Header.Set("Authorization", "Bearer "+s.secrets[tenant])
			response, err := s.client.Do(request)
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			return response.StatusCode
		}
		assert.Equal(t, http.StatusOK, post(1, `"top_logprobs":20,"max_output_tokens":10000`))
		assert.Equal(t, http.StatusTooManyRequests, post(1, `"top_logprobs":20,"max_output_tokens":10000`))
		assert.Equal(t, http.StatusTooManyRequests, post(1, `"top_logprobs":20`))
		assert.Equal(t, http.StatusOK, post(1, `"top_logprobs":20,"max_output_tokens":100`))
		assert.Equal(t, http.StatusOK, post(0, `"top_logprobs":20,"max_output_tokens":5000`))
	})
}

func TestALargeEstimateOfLogprobsFitsBesideAnotherKeysRequest(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, memoryBytes: 256 << 20})
		s.announce(0, 1<<20, "")
		body := strings.NewReader(`{"model":"large","input":"hi","stream":true,"length":2,"top_logprobs":20,"max_output_tokens":32000}`)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+"/v1/responses", body)
		request.Header.Set("Authorization", "Bearer "+s.secrets[1])
		response, err := s.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		assert.Equal(t, http.StatusOK, response.StatusCode)
	})
}

func TestABodysListsAreChargedBeforeItIsParsed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, memoryBytes: 256 << 20})
		many := ask{tenant: 1, extra: map[string]any{"list": make([]int, chat.MaxItems-1)}}
		s.send(many).requireWhole(t, answerTokens)
		s.announce(1, chat.MaxBodyBytes, "")
		s.send(many).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
	})
}

func TestALargeEmbeddingIsWholeAndOneTooLargeIsRejectedAfterOneRun(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		embed := func(fields string) (*http.Response, []byte) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+"/v1/embeddings", strings.NewReader(fields))
			request.Header.Set("Authorization", "Bearer "+s.secrets[0])
			response, err := s.client.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return response, body
		}
		response, body := embed(`{"model":"large","input":"a","length":500000}`)
		assert.Equal(t, http.StatusOK, response.StatusCode)
		assert.EqualValues(t, 500_000, gjson.GetBytes(body, "data.0.embedding.#").Int())

		response, body = embed(`{"model":"large","input":"a","declared":1000000000}`)
		assert.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
		assert.Contains(t, string(body), "base64")
		assert.EqualValues(t, 2, s.runs.Load())
		s.awaitIdle()
	})
}
