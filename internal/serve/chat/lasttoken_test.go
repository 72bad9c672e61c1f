package chat_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswerThatBreaksAsItFillsTheContextEndsForItsLength(t *testing.T) {
	request := parse(t, body(streamed))
	startWith := func(contextTokens int, from chat.Progress) *chat.Answer {
		settings := settings
		settings.ContextTokens = contextTokens
		answer, err := chat.NewAnswer(request, settings, from)
		require.Nil(t, err)
		return answer
	}
	for _, gateDies := range []bool{false, true} {
		answer, c := startWith(7, chat.Progress{}), &client{t: t}
		c.feed(answer, counted(role, 5, 0), counted(text("One"), 5, 1), counted(text(" two"), 5, 2))
		if gateDies {
			assert.NotNil(t, startWith(8, c.progress()).EngineBody(), "a longer context goes on")
			assert.NotNil(t, startWith(6, c.progress()).EngineBody(), "a shorter one does not end it")
			answer = startWith(7, c.progress())
			require.Nil(t, answer.EngineBody())
		} else {
			next, _ := answer.Next(io.ErrUnexpectedEOF)
			require.Nil(t, next)
		}
		c.take(answer.End())
		c.requireText("One two", 5, 2)
		whole, _ := c.read()
		assert.Equal(t, "length", whole.Choices[0].FinishReason)
	}
}

func TestTheLogprobsOfAnOpeningTagComeOnce(t *testing.T) {
	opening := counted(`{"choices":[{"index":0,"delta":{"role":"assistant"},"logprobs":{"content":[{"token":"[THINK]"}]}}]}`, 5, 1)
	request, c := parse(t, body(streamed+`,"logprobs":true`)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), opening)
	c.finish(start(t, request, c.progress()), opening, thought("Hm"), text("One"))
	assert.Equal(t, 1, strings.Count(strings.Join(c.events, ""), "[THINK]"))
}
