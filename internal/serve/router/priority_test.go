package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

func TestInAnOverloadTheLastPlaceIsNotForALowPriority(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const places = 4
		s := newSite(t, layout{machines: 1, maxRunning: places, adjust: func(key *auth.Key) { key.Priority = auth.Low }})
		ends := make(chan struct{})
		s.setScript(func(r run, k int) step {
			if k == 1 && r.body.Get("batch").Bool() {
				select {
				case <-ends:
				case <-r.Context().Done():
				}
			}
			return emit
		})
		batch := ask{tenant: 1, extra: map[string]any{"batch": true}}
		for range places {
			require.Equal(t, http.StatusOK, s.send(batch).StatusCode, "no other key has come")
		}
		require.Equal(t, http.StatusTooManyRequests, s.send(batch).StatusCode)

		ends <- struct{}{}
		s.await("a place to come free", func() bool { return total(s.machines[0].metrics, "ebbgate_gate_streams") == places-1 })
		assert.Equal(t, http.StatusTooManyRequests, s.send(batch).StatusCode)
		assert.Equal(t, http.StatusOK, s.send(ask{}).StatusCode)
		close(ends)
	})
}
