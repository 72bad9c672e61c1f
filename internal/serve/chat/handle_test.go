package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnEventIDHasTheHandleOfTheRunThatWroteIt(t *testing.T) {
	request, reader := parse(t, body(streamed)), &client{t: t}
	var from chat.Progress
	for _, handle := range []chat.Handle{{'7', ' ', '\n', 0xff, 11: 1}, {}, {0xc3, 11: ' '}} {
		with := settings
		with.Handle = handle
		answer, problem := chat.NewAnswer(request, with, from)
		require.Nil(t, problem)
		reader.feed(answer, role, counted(text("a"), 12+from.Tokens, 1))

		from, problem = chat.ParseProgress(reader.ids[len(reader.ids)-1], from.Text+"a")
		require.Nil(t, problem)
		assert.Equal(t, handle, from.Handle)
		assert.Equal(t, settings.Revision, from.Revision)
		assert.Equal(t, 12, from.PromptTokens)
	}
}
