package router_test

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

const swapped = "from another model"

func swap(large *engine) {
	large.model.Store("unlisted")
	large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprintf(w, `data: {"model":%q,"choices":[{"delta":{"content":%q},"finish_reason":"stop"}]}`+"\n\n",
			gjson.GetBytes(body, "model").Str, swapped)
	}))
}

func TestASwappedEngineThatRepeatsTheRequestedNameServesNothing(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var large *engine
		s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) { large = m.large }})
		s.send(ask{}).requireWhole(t, answerTokens)

		swap(large)
		got := s.converse(t, speakers[0], []byte(`{"model":"large","messages":[{"role":"user","content":"Who are you?"}]}`))
		assert.NotEqual(t, swapped, got.Text[0])
	})
}

func TestASwappedEngineWhoseListIsSlowServesNothing(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var large *engine
		s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) { large = m.large }})
		s.send(ask{}).requireWhole(t, answerTokens)
		large.listsAfter.Store(int64(300 * time.Millisecond))
		swap(large)
		var burst sync.WaitGroup
		for k := range 16 {
			burst.Go(func() { s.send(ask{whole: k%2 == 0}).requireWhole(t, answerTokens) })
		}
		burst.Wait()
	})
}
