package router_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

func TestA400InAStreamIsTheRequestsFaultOnlyIfItsEngineLives(t *testing.T) {
	for _, dies := range []bool{true, false} {
		sockettest.RunOnFakeTime(t, fmt.Sprint("dies ", dies), func(t *testing.T) {
			s := newSite(t, layout{machines: 2, clockScale: 1})
			var runs atomic.Int64
			for _, m := range s.machines {
				m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.Header.Get("X-Request-Id") == "" || runs.Add(1) > 1 { // a gate's own requests have none
						m.large.chat(w, r)
						return
					}
					m.large.down.Store(dies)
					w.Header().Set("Content-Type", "text/event-stream")
					fmt.Fprintf(w, "data: "+engineDead+"\n\ndata: [DONE]\n\n", http.StatusBadRequest)
				}))
			}
			r := s.send(ask{})
			if dies {
				r.requireWhole(t, answerTokens)
				return
			}
			require.Equal(t, http.StatusBadRequest, r.StatusCode)
			assert.EqualValues(t, 1, runs.Load())
		})
	}
}
