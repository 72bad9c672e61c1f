package router_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"
)

func TestASwappedEngineThatRepeatsTheRequestedNameServesNothing(t *testing.T) {
	const swapped = "from another model"
	var large *engine
	s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) { large = m.large }})
	s.send(ask{}).requireWhole(t, answerTokens)

	large.model.Store("unlisted")
	large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprintf(w, `data: {"model":%q,"choices":[{"delta":{"content":%q},"finish_reason":"stop"}]}`+"\n\n",
			gjson.GetBytes(body, "model").Str, swapped)
	}))
	got := s.converse(t, speakers[0], []byte(`{"model":"large","messages":[{"role":"user","content":"Who are you?"}]}`))
	assert.NotEqual(t, swapped, got.Text[0])
}
