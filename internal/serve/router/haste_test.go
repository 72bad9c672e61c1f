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
)

func TestAContinuationThatAParserSwallowsIsGivenUpAtOnce(t *testing.T) {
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
			switch calls.Add(1) {
			case 1:
				send("See this", "null")
			case 2:
				send(" that", "null")
			case 3: // from the end, where a brace follows
				<-r.Context().Done()
			default:
				send(" this {}", `"stop"`)
			}
		}))
	}})
	begun := time.Now()
	got := s.send(ask{extra: map[string]any{"tools": []any{map[string]any{"type": "function", "function": map[string]any{"name": "f"}}}}}).readAll()
	require.Nil(t, got.failure)
	assert.Equal(t, "See this {}", got.text)
	assert.EqualValues(t, 4, calls.Load())
	assert.Less(t, time.Since(begun), 10*time.Second)
}
