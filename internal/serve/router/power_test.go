package router_test

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStartingGateWakesOneEngineAtATime(t *testing.T) {
	var mu sync.Mutex
	var woken []*engine
	newSite(t, layout{machines: 1, clockScale: 0.1, prepare: func(m *machine) { // the slow clock makes a turn outlast any proof
		for _, e := range []*engine{m.large, m.small} {
			e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				mu.Lock()
				if len(woken) == 0 || woken[len(woken)-1] != e {
					woken = append(woken, e)
				}
				mu.Unlock()
				time.Sleep(5 * time.Millisecond)
				e.chat(w, r)
			}))
		}
	}})
	mu.Lock()
	defer mu.Unlock()
	assert.Equal(t, 2, len(woken), "changes of the engine at work") //nolint:testifylint // Len would print the engines
}

func TestAGateReportsThatAnEngineHangs(t *testing.T) {
	s := newSite(t, layout{machines: 2, clockScale: 1})
	var hangs atomic.Pointer[machine]
	for _, m := range s.machines {
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if hangs.CompareAndSwap(nil, m); hangs.Load() != m {
				m.large.chat(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}))
	}
	s.send(ask{}).requireWhole(t, answerTokens)
	assert.Eventually(t, func() bool { return hangs.Load().gate.Report(s.clock.NowS())[0].Hung }, 20*time.Second, 50*time.Millisecond)
	assert.False(t, hangs.Load().gate.Report(s.clock.NowS())[1].Hung)
}
