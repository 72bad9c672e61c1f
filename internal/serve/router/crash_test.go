package router_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const engineDead = `{"error":{"message":"EngineCore encountered an issue.","type":"InternalServerError","code":%d}}`

// crashes are the last words of an engine that a request has brought down. Its web server outlives it.
var crashes = map[string]func(w http.ResponseWriter){
	"an error event":    func(w http.ResponseWriter) { fmt.Fprintf(w, "data: "+engineDead+"\n\ndata: [DONE]\n\n", 500) },
	"an event with 503": func(w http.ResponseWriter) { fmt.Fprintf(w, "data: "+engineDead+"\n\ndata: [DONE]\n\n", 503) },
	"status 500": func(w http.ResponseWriter) {
		http.Error(w, fmt.Sprintf(engineDead, 500), http.StatusInternalServerError)
	},
	"a proxy's 503":      func(w http.ResponseWriter) { http.Error(w, "reset before headers", http.StatusServiceUnavailable) },
	"a reset connection": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
}

// crashOn makes every large engine die of a private question. The nth to do so says lastWords(n).
func (s *site) crashOn(lastWords func(nth int64, w http.ResponseWriter)) *atomic.Int64 {
	var dead atomic.Int64
	for _, m := range s.machines {
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if !bytes.Contains(body, []byte("private")) {
				r.Body = io.NopCloser(bytes.NewReader(body))
				m.large.chat(w, r)
				return
			}
			m.large.down.Store(true)
			w.Header().Set("Content-Type", "text/event-stream")
			lastWords(dead.Add(1), w)
		}))
	}
	return &dead
}

func TestARequestBringsDownAtMostSixEnginesHoweverTheyDie(t *testing.T) {
	for name, crash := range crashes {
		for _, moved := range []bool{false, true} {
			sockettest.RunOnFakeTime(t, fmt.Sprintf("%s, moved %t", name, moved), func(t *testing.T) {
				s := newSite(t, layout{machines: 8, clockScale: 1})
				dead := s.crashOn(func(nth int64, w http.ResponseWriter) {
					if moved && nth == 1 {
						panic(http.ErrAbortHandler)
					}
					crash(w)
				})
				r := s.send(ask{whole: true})
				r.requireError(t, http.StatusBadGateway, chat.CodeFailed)
				assert.Equal(t, "false", r.Header.Get("X-Should-Retry"))
				assert.LessOrEqual(t, dead.Load(), int64(6))
			})
		}
	}
}

func TestARequestThatBringsDownASmallPoolIsNotToBeRepeated(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 4})
		s.crashOn(func(_ int64, w http.ResponseWriter) { crashes["an error event"](w) })
		s.send(ask{whole: true}).requireError(t, http.StatusBadGateway, chat.CodeFailed)
	})
}

func TestAnEnginesWordsStayOutOfTheRoutersLog(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		file, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		s := newSite(t, layout{machines: 2, clockScale: 1, log: slog.New(slog.NewTextHandler(file, nil))})
		s.setScript(func(r run, k int) step {
			if k == r.from+1 {
				return errorEvent
			}
			return emit
		})
		r := s.send(ask{}).readAll()
		require.NotNil(t, r.failure)
		assert.Equal(t, "the engine died", r.failure.Message)
		<-s.routers[0].rows
		log, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		assert.Contains(t, string(log), chat.CodeFailed)
		assert.NotContains(t, string(log), "the engine died")
	})
}

func TestTheVercelSDKIsGivenAStatusThatItDoesNotRepeat(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 8, clockScale: 1})
		s.crashOn(func(_ int64, w http.ResponseWriter) { crashes["an error event"](w) })
		request := s.request(ask{whole: true})
		request.Header.Set("User-Agent", "ai/6.0.357 ai-sdk/provider-utils/4.0.0 runtime/node.js/22")
		response, err := s.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		assert.Equal(t, http.StatusFailedDependency, response.StatusCode)
		assert.Contains(t, string(body), chat.CodeFailed)
	})
}
