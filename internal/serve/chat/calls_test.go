package chat_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

var rejection = chat.Invalid("", "not like that")

func clientFault(err error) bool {
	told, ok := errors.AsType[*chat.Error](err)
	return ok && told.ClientFault()
}

func TestAnEngineThatWillNotContinue(t *testing.T) {
	request, c := parse(t, body(streamed)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, thought("x"), text("ab"))
	retried := func(c *client) *chat.Answer {
		answer := startOn(t, chat.Seam{Text: true, Reasoning: true}, request, c.progress())
		again, err := answer.Next(rejection)
		require.NoError(t, err)
		require.NotContains(t, string(again), "continue_final_message")
		return answer
	}
	for had, reasoning := range map[int]string{2: "y", 3: "x"} {
		back := c.upTo(had)
		back.finish(retried(back), role, thought("y"), text("a"), text("bc"))
		back.requireText("abc", 1, 3)
		assert.Equal(t, reasoning, back.reasoning())
	}
	_, err := retried(c).Feed([]byte(text("ax")))
	assert.ErrorContains(t, err, "wrote another")
	_, err = retried(c).Next(rejection)
	assert.False(t, err == nil || clientFault(err), "an engine has accepted this request")
}

func TestAnEngineThatStartsANewTurnRepeatsNoText(t *testing.T) {
	request, c := parse(t, body(streamed)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, text("ab"))
	_, err := startOn(t, chat.Seam{}, request, c.progress()).Feed([]byte(text("ax")))
	require.ErrorContains(t, err, "wrote another")

	answer := startOn(t, chat.Seam{}, request, c.progress())
	assert.NotContains(t, string(answer.EngineBody()), "continue_final_message")
	c.finish(answer, role, text("a"), text("bc"))
	c.requireText("abc", 1, 2)
}

func TestNoRequestIsRejectedAfterItsWork(t *testing.T) {
	worked := func(content string, times int) (answer *chat.Answer, err error) {
		answer = start(t, parse(t, body("")), chat.Progress{})
		for chunk := []byte(text(content)); times > 0 && err == nil; times-- {
			_, err = answer.Feed(chunk)
		}
		return answer, err
	}
	answer, _ := worked("a", 1)
	again, err := answer.Next(rejection)
	assert.Nil(t, again)
	assert.False(t, err == nil || clientFault(err))

	full, _ := worked("a", 1)
	_, err = full.Feed([]byte(`{"error":{"code":400,"message":"past the context size"}}`))
	again, _ = full.Next(err)
	assert.Nil(t, again)
	large, err := worked(strings.Repeat("a", 1<<20), 100)
	require.ErrorIs(t, err, io.EOF)
	for _, answer := range []*chat.Answer{full, large} {
		out, err := answer.End()
		require.NoError(t, err)
		assert.Equal(t, "length", gjson.GetBytes(out.Bytes, "choices.0.finish_reason").Str)
	}
}
