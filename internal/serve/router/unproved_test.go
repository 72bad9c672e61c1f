package router_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAMovedAnswerWaitsForAnEngineThatIsNotYetProved(t *testing.T) {
	var ready atomic.Bool
	s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) {
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("X-Request-Id") == "" && !ready.Load() { // a gate's own requests have none
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			m.large.chat(w, r)
		}))
	}})
	s.setScript(func(r run, k int) step {
		if r.number > 1 || k < 5 {
			return emit
		}
		r.engine.down.Store(true)
		ready.Store(true)
		return reset
	})
	s.send(ask{}).requireWhole(t, answerTokens)
	assert.EqualValues(t, 2, s.runs.Load(), "no run wrote the answer afresh")
}
