package router_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// askWithTools has engines play each call of one answer, which has a long context and tools on offer.
func askWithTools(t *testing.T, play func(call int64, r *http.Request, send func(content, finish string))) (text string, called int64) {
	var calls atomic.Int64
	s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) {
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			raw, _ := io.ReadAll(r.Body)
			if !gjson.GetBytes(raw, "tools").Exists() {
				r.Body = io.NopCloser(bytes.NewReader(raw))
				m.large.chat(w, r)
				return
			}
			w.Header().Set("Content-Type", "text/event-stream")
			send := func(content, finish string) {
				fmt.Fprintf(w, `data: {"model":%q,"choices":[{"index":0,"delta":{"content":%q},"finish_reason":%s}],"usage":{"prompt_tokens":20000}}`+"\n\n",
					largeModel, content, finish)
				w.(http.Flusher).Flush()
			}
			send("", "null")
			play(calls.Add(1), r, send)
		}))
	}})
	begun := time.Now()
	got := s.send(ask{extra: map[string]any{"tools": []any{map[string]any{"type": "function", "function": map[string]any{"name": "f"}}}}}).readAll()
	require.Nil(t, got.failure)
	assert.Less(t, time.Since(begun), 10*time.Second)
	return got.text, calls.Load()
}

func TestAContinuationThatAParserSwallowsIsGivenUpAtOnce(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		text, calls := askWithTools(t, func(call int64, r *http.Request, send func(content, finish string)) {
			switch call {
			case 1:
				send("See this", "null")
			case 2:
				send(" that", "null")
			case 3: // from the end, where a brace follows
				<-r.Context().Done()
			default:
				send(" this {}", `"stop"`)
			}
		})
		assert.Equal(t, "See this {}", text)
		assert.EqualValues(t, 4, calls)
	})
}

func TestAContinuationWhoseEventsKeepComingIsNotGivenUp(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		text, calls := askWithTools(t, func(call int64, _ *http.Request, send func(content, finish string)) {
			if call == 1 {
				send("Sure!", "null")
				return
			}
			for range 3 {
				time.Sleep(450 * time.Millisecond)
				send("\n", "null")
			}
			send("Here", `"stop"`)
		})
		assert.Equal(t, "Sure!\n\n\nHere", text)
		assert.EqualValues(t, 2, calls)
	})
}
