package router_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// rejecting has an engine give a 400 to the requests that match.
func rejecting(e *engine, matches func(body gjson.Result) bool) {
	e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if matches(gjson.ParseBytes(body)) {
			http.Error(w, `{"error":{"message":"not supported","code":400}}`, http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		e.chat(w, r)
	}))
}

func TestAnEngineThatTakesNoSwitchForThinkingIsSentNone(t *testing.T) {
	s := newSite(t, layout{machines: 2, prepare: func(m *machine) {
		rejecting(m.large, func(body gjson.Result) bool { return body.Get("chat_template_kwargs").Exists() })
	}})
	s.setScript(func(r run, k int) step {
		if r.number%2 == 1 && k == 5 {
			return reset
		}
		return emit
	})
	for _, on := range []bool{false, true} {
		translated := map[string]any{"enable_thinking": on, "thinking": on}
		s.send(ask{extra: map[string]any{"chat_template_kwargs": translated}}).requireWhole(t, answerTokens)
	}
	own := s.send(ask{extra: map[string]any{"chat_template_kwargs": map[string]any{"style": "terse"}}})
	assert.Equal(t, http.StatusBadRequest, own.StatusCode, "a client's own arguments are not dropped")
}

func TestAGateOffersAnAdapterThatAnEditAdds(t *testing.T) {
	s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) {
		m.large.adapter.Store("sql")
		rejecting(m.large, func(body gjson.Result) bool {
			return !slices.Contains([]string{largeModel, "sql"}, body.Get("model").Str)
		})
	}})
	g := s.machines[0].gate
	offers := func() bool { return slices.Contains(g.Declaration().Instances[0].Adapters, "sql") }
	require.False(t, offers())
	classes := fleet.DefaultClasses()
	classes.Named("large").Adapters = []string{"sql"}
	require.NoError(t, g.SetClasses(classes))
	s.await("the adapter to be offered", offers)
}
