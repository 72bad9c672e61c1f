package router_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestWhateverStatusEnginesGiveARequestItRunsAtMostTwiceAndHarmsNobody(t *testing.T) {
	for _, status := range []int{400, 404, 408, 409, 415, 500, 501, 502} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(status), func(t *testing.T) {
			s := newSite(t, layout{machines: 2, clockScale: 0.5})
			for _, a := range []ask{{}, {whole: true}, {key: "k"}} {
				before := s.errors.Load()
				a.extra = map[string]any{"status": status}
				r := s.send(a)
				r.requireError(t, http.StatusBadRequest, "engine_error")
				assert.Equal(t, "not this one", r.failure.Message)
				assert.Equal(t, "false", r.Header.Get("X-Should-Retry"))
				assert.LessOrEqual(t, s.errors.Load()-before, int64(4), "each engine is asked at most once")
				for _, m := range s.machines {
					assert.True(t, m.gate.Report(s.clock.NowS())[0].Up)
				}
				s.send(ask{}).requireWhole(t, answerTokens)
			}
			s.awaitIdle()
		})
	}
}

func TestEnginesThatAllSay429GiveARefusal(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 4, clockScale: 0.5})
		for _, a := range []ask{{}, {whole: true}, {key: "k"}} {
			before := s.errors.Load()
			a.extra = map[string]any{"status": http.StatusTooManyRequests}
			r := s.send(a)
			r.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
			assert.NotEmpty(t, r.Header.Get("Retry-After"))
			assert.LessOrEqual(t, s.errors.Load()-before, int64(4), "each engine is asked at most once")
		}
		s.awaitIdle()
	})
}
