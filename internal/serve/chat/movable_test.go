package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswerIsMovedByChoiceOnlyIfItsClientHasNothingThatCannotBeContinued(t *testing.T) {
	for name, test := range map[string]struct {
		members         string
		unsafe, framed  bool
		chunks          []string
		movable, unsent bool
	}{
		"text":                {chunks: []string{text("a")}, movable: true},
		"a call held back":    {members: offersTool, chunks: toolCalls[:2], movable: true, unsent: true},
		"a call streamed":     {members: offersTool, unsafe: true, chunks: toolCalls[:2]},
		"text in a frame":     {members: offersTool, framed: true, chunks: []string{text("a")}},
		"JSON held back":      {members: `,"response_format":{"type":"json_object"}`, chunks: []string{text("{")}, unsent: true},
		"text to write again": {members: `,"seed":1`, chunks: []string{text("a")}},
	} {
		own := settings
		own.StreamUnsafe, own.Seam = test.unsafe, chat.Seam{Text: true, Framed: test.framed}
		answer, rejection := chat.NewAnswer(parse(t, body(streamed+test.members)), own, chat.Progress{})
		require.Nil(t, rejection)
		(&client{t: t}).feed(answer, append([]string{role}, test.chunks...)...)
		assert.Equal(t, []bool{test.movable, test.unsent}, []bool{answer.Movable(), answer.Unsent()}, name)
	}
}
