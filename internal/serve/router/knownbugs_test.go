package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

func TestASampledAnswerSurvivesAFailoverToAnEngineThatCannotContinueIt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, prepare: func(m *machine) {
			rejecting(m.large, func(body gjson.Result) bool { return body.Get("continue_final_message").Bool() })
		}})
		s.setScript(func(r run, k int) step {
			if r.number == 1 && k == 5 {
				return reset
			}
			return emit
		})
		got := s.send(ask{}).readAll()
		require.NoError(t, got.broken)
		require.Equal(t, http.StatusOK, got.StatusCode)
		assert.Nil(t, got.failure)
	})
}
