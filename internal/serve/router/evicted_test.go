package router_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

func TestAnAnswerThatItsEngineHasEvictedGoesOnAtAnother(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 2})
		s.setScript(func(r run, k int) step {
			if r.number > 1 || k < 3 {
				return emit
			}
			for steps := 0; r.Context().Err() == nil; steps++ { // the engine works on, for others
				r.engine.moreMetrics.Store(new(fmt.Sprint("vllm:num_requests_waiting 1\nvllm:kv_cache_usage_perc 0.99\nvllm:generation_tokens_total ", steps)))
				r.engine.foreign.Store(-1) // the answer no longer counts as running
				s.clock.Sleep(r.Context(), 0.05)
			}
			return hang
		})
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		s.send(ask{ctx: ctx}).requireWhole(t, answerTokens)
		assert.InDelta(t, 1, total(s.routers[0].metrics, "ebbgate_router_recoveries_total", "evicted"), 0)
	})
}
