package router_test

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/health"
)

// withholdSeams has an engine refuse the proof of its seams until ready is set.
func withholdSeams(m *machine, ready *atomic.Bool) {
	m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		raw, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(raw))
		if !bytes.Contains(raw, []byte("cache_salt")) && !bytes.Contains(raw, []byte("logprobs")) && !ready.Load() { // that proof has neither
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		m.large.chat(w, r)
	}))
}

func TestNewRequestsAvoidAnEngineWhoseParsersAreNotYetProved(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var ready atomic.Bool
		var slow *machine
		s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) {
			if slow == nil {
				slow = m
				withholdSeams(m, &ready)
			}
		}})
		s.setScript(func(r run, _ int) step {
			assert.False(t, r.number > 0 && r.engine == slow.large, "it got a client's request")
			return emit
		})
		for range 10 {
			s.send(ask{}).requireWhole(t, answerTokens)
		}
		assert.ErrorContains(t, slow.gate.Ready(), "are being tried")
		ready.Store(true)
		s.await("the gate to be ready", func() bool { return slow.gate.Ready() == nil })
	})
}

func TestAMovedAnswerWaitsForAnEngineThatIsNotYetProved(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var ready atomic.Bool
		s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) { withholdSeams(m, &ready) }})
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
	})
}

func TestAnEngineWhoseProofOutlastsAProbeStillTakesMovedAnswers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const firstToken = time.Duration(health.CheckTimeoutS*float64(time.Second)) / 6 // a proof has more requests than that
		s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) {
			m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("X-Request-Id") == "" {
					time.Sleep(firstToken)
				}
				m.large.chat(w, r)
			}))
		}})
		s.setScript(func(r run, k int) step {
			if r.number > 1 || k < 5 {
				return emit
			}
			return reset
		})
		s.send(ask{}).requireWhole(t, answerTokens)
		assert.EqualValues(t, 2, s.runs.Load(), "no run wrote the answer afresh")
	})
}
