package router_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func withContexts(large, small int64) func(*machine) {
	return func(m *machine) {
		m.large.contextTokens.Store(large)
		m.small.contextTokens.Store(small)
	}
}

// prompt has a token for each word.
func prompt(word string, tokens int) map[string]any {
	return map[string]any{"messages": []map[string]string{{"role": "user", "content": strings.Repeat(word+" ", tokens)}}}
}

func failFirstRunAt(token int) script {
	return func(r run, k int) step {
		if r.number == 1 && k == token {
			return reset
		}
		return emit
	}
}

func TestOnlyAnEngineCallsAPromptTooLong(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, prepare: withContexts(1000, 1000)})
		s.setScript(failFirstRunAt(5))
		s.send(ask{extra: prompt("incomprehensibilities", 900)}).requireWhole(t, answerTokens)
		assert.EqualValues(t, 2, s.runs.Load(), "its continuation fits too")
		s.send(ask{extra: prompt("word", 1000)}).requireError(t, http.StatusBadRequest, chat.CodePastContext)
		s.awaitIdle()
	})
}

func TestAPromptLongerThanItLooksMovesToALongerContext(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, prepare: withContexts(1000, 2000)})
		for _, key := range []string{"", "k"} {
			r := s.send(ask{class: "flex", key: key, extra: prompt("a", 1500)})
			r.requireWhole(t, answerTokens)
			assert.Equal(t, smallModel, r.model)
		}
		s.send(ask{class: "large", extra: prompt("a", 1500)}).requireError(t, http.StatusBadRequest, chat.CodePastContext)
		s.send(ask{class: "flex", extra: prompt("a", 2000)}).requireError(t, http.StatusBadRequest, chat.CodePastContext)
		s.awaitIdle()
	})
}

func TestATrimmingTemplateRepeatsNoSpaceAfterAFailure(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, prepare: func(m *machine) { m.large.trims.Store(true) }})
		s.setScript(failFirstRunAt(5))
		r := s.send(ask{})
		r.requireWhole(t, answerTokens)
		assert.NotContains(t, r.text, "  ")
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestAGateBelievesItsEnginesCountOfAPrompt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		defer s.holdAll()()
		s.send(ask{extra: map[string]any{"counted": 10_000_000}}).readTo(1)
		assert.Equal(t, http.StatusTooManyRequests, s.send(ask{}).StatusCode)
	})
}
