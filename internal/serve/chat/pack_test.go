package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// movedAnswer returns an answer that has ended in its second run, and a client that has read all of it.
func movedAnswer(t *testing.T, fields string) (*chat.Answer, *client) {
	t.Helper()
	request, whole := parse(t, body(streamed+fields)), &client{t: t}
	whole.feed(start(t, request, chat.Progress{}), role, delta(0, `"reasoning_content":"hm"`, ""), text("a"), text("世"))
	second := start(t, request, whole.progress())
	whole.feed(second, role, text("c"), delta(0, `"content":"d"`, "stop"))
	whole.take(second.End())
	return second, whole
}

func TestARepeatOfAMovedAnswerWithLogprobsGetsAllItsText(t *testing.T) {
	answer, whole := movedAnswer(t, `,"logprobs":true`)
	for had := range len(whole.events) + 1 {
		c := whole.upTo(had)
		c.take(answer.Replay(c.progress()))
		c.requireText("a世cd", 1, 5)
	}
}

func TestAnAnswerThatHasBeenPassedOnOrTrimmedReplaysAsBefore(t *testing.T) {
	for _, fields := range []string{"", `,"logprobs":true`} {
		answer, whole := movedAnswer(t, fields)
		inherited, err := answer.Pack().Unpack()
		require.NoError(t, err)
		assert.Equal(t, answer.Tokens(), inherited.Tokens())
		trimmed := *answer
		trimmed.Trim()
		for had := range len(whole.events) + 1 {
			from := whole.upTo(had).progress()
			want, err := answer.Replay(from)
			require.NoError(t, err)
			for _, kept := range []*chat.Answer{inherited, &trimmed} {
				got, err := kept.Replay(from)
				require.NoError(t, err)
				assert.Equal(t, string(want.Bytes), string(got.Bytes), "after %d events", had)
				assert.Equal(t, string(want.Text), string(got.Text))
			}
		}
	}
}
