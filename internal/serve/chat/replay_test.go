package chat_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestARepeatGetsExactlyTheRest(t *testing.T) {
	request, whole := parse(t, body(streamed)), &client{t: t}
	first := start(t, request, chat.Progress{})
	whole.feed(first, role, text("a"), text("世"))
	// The client may be further behind than the point from which this run began.
	second := start(t, request, whole.progress())
	whole.feed(second, role, text("c"), delta(0, `"content":"d"`, "stop"))
	whole.take(second.End())
	for had := range len(whole.events) + 1 {
		c := whole.upTo(had)
		c.take(second.Replay(c.progress()))
		c.requireText("a世cd", 1, 4)
	}
}

func TestAClientPastTheFinishNeedsNoEngine(t *testing.T) {
	request, whole := parse(t, body(streamed)), &client{t: t}
	first := start(t, request, chat.Progress{})
	whole.feed(first, role, text("a"), delta(0, `"content":"b"`, "stop"))
	whole.take(first.End())
	for had := 3; had < len(whole.events); had++ {
		c := whole.upTo(had)
		rest := start(t, request, c.progress())
		require.Nil(t, rest.EngineBody())
		c.take(rest.End())
		assert.Equal(t, whole.events, c.events)
	}
}

func TestAnOrphanedRunIsNotSplicedOntoAnother(t *testing.T) {
	request, c := parse(t, body(streamed)), &client{t: t}
	orphan := start(t, request, chat.Progress{})
	c.feed(orphan, role, text("a"))
	(&client{t: t}).feed(orphan, text("x"), text("y"))
	c.feed(start(t, request, c.progress()), text("b"))
	_, err := orphan.Replay(c.progress())
	assert.ErrorIs(t, err, chat.ErrDiverged)

	stranger := start(t, request, chat.Progress{})
	(&client{t: t}).feed(stranger, role, text("a"), text("b"))
	_, err = stranger.Replay(c.progress())
	assert.ErrorIs(t, err, chat.ErrDiverged)
}

func TestProgressIsChecked(t *testing.T) {
	request, c := parse(t, body(streamed)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, text("ab"))
	mark := c.ids[1]
	assert.Equal(t, settings.Pool, c.progress().Pool)

	for _, bad := range [][2]string{{mark, "ax"}, {mark, "a"}, {"", "ab"}, {"17", ""}, {mark[:len(mark)-9], ""}, {"e1t.-" + mark[4:], ""}} {
		_, err := chat.ParseProgress(bad[0], bad[1])
		assert.True(t, err != nil && err.ClientFault(), bad)
	}

	textless, err := chat.ParseProgress(mark, "")
	require.Nil(t, err)
	assert.Contains(t, textless.CheckContinuable().Message, chat.ReceivedField)

	upgraded := settings
	upgraded.Revision = "r2"
	_, err = chat.NewAnswer(request, upgraded, c.progress())
	assert.Contains(t, err.Message, "revision")
}

func TestAReplayHasTheCountsOfALiveStream(t *testing.T) {
	request := parse(t, body(`,"stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`))
	answer, live := start(t, request, chat.Progress{}), &client{t: t}
	live.feed(answer, role, counted(text("a"), 43, 1), counted(text("b"), 43, 2))
	// After one event, the client has only an estimate of the prompt.
	for had, want := range [][]string{{"[43,0]", "[43,2]"}, {"[43,2]"}, {"[2]"}} {
		c := live.upTo(had)
		c.take(answer.Replay(c.progress()))
		var got []string
		for _, event := range c.events[had:] {
			got = append(got, gjson.Get(event, "["+chat.PromptTokensField+",usage.completion_tokens]").Raw)
		}
		assert.Equal(t, want, got)
	}
}

// llama.cpp counts the tokens of a stop string only in the event after its finish reason.
func TestUsageIsWholeIfAnEngineDiesBeforeGivingIt(t *testing.T) {
	for _, test := range []struct {
		last          string
		end           error
		unsafe, known bool
	}{
		{text("b"), io.ErrUnexpectedEOF, false, false},
		{text("b"), chat.ErrNoDone, false, true},
		{counted(text("b"), 5, 2), chat.ErrNoDone, false, false},
		{counted(text("b"), 5, 2), io.ErrUnexpectedEOF, true, false},
	} {
		request, c, own := parse(t, body(streamed+`,"stop":"cde"`)), &client{t: t}, settings
		own.StreamUnsafe, own.GivesUsage = test.unsafe, test.known
		answer, rejection := chat.NewAnswer(request, own, chat.Progress{})
		require.Nil(t, rejection)
		c.feed(answer, text("a"), test.last, stop)
		_, _ = answer.Next(test.end)
		_, err := answer.End()
		require.Error(t, err, test)

		answer = start(t, request, c.progress())
		c.feed(answer, stop, counted(`{"choices":[]}`, 7, 3))
		c.take(answer.End())
		whole, _ := c.read()
		assert.Equal(t, "ab", whole.Choices[0].Message.Content)
		assert.EqualValues(t, 5, whole.Usage.CompletionTokens)
	}
}
