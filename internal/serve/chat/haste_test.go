package chat_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// movedWithLongContext has 20,000 tokens of prompt and tools on offer.
func movedWithLongContext(t *testing.T) (*chat.Answer, *client) {
	request, c := parse(t, body(streamed+offersTool)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), counted(role, 20_000, 0), text("I"), text(" look."))
	return start(t, request, c.progress()), c
}

// A parser that swallows an output says nothing until its end, so the client would wait for all the rest.
func TestALongContextTriesEveryOverlapIfItsEndGivesNoText(t *testing.T) {
	for name, end := range map[string]func(*chat.Answer, *client) gjson.Result{
		"silence": func(answer *chat.Answer, c *client) gjson.Result {
			c.feed(answer, role)
			require.True(t, answer.GiveUp())
			next, err := answer.Next(context.Canceled)
			require.NoError(t, err)
			return gjson.ParseBytes(next)
		},
		"a call": func(answer *chat.Answer, c *client) gjson.Result {
			next, _ := c.play(answer, piece(0, `"name":"look_up","arguments":"{}"`))
			return next
		},
	} {
		answer, c := movedWithLongContext(t)
		next, _ := c.play(answer, text(" see"))
		require.Equal(t, "I look.", next.Get("messages.1.content").Str, name)
		next = end(answer, c)
		for range 2 {
			require.Equal(t, "I", next.Get("messages.1.content").Str, name)
			next, _ = c.play(answer, text(" see"))
		}
		assert.Equal(t, "I look.", next.Get("messages.1.content").Str, name)
		assert.False(t, answer.GiveUp(), "nothing else is left to try")
	}
}

func TestALongContextIsReadFewTimesBeforeItGoesOn(t *testing.T) {
	answer, c := movedWithLongContext(t)
	readings := 1
	for next := gjson.ParseBytes(answer.EngineBody()); next.Get("messages.1.content").Str == "I"; readings++ {
		next, _ = c.play(answer, text(" see"))
	}
	assert.LessOrEqual(t, readings, 2)
	c.feed(answer, role, text(" Now"))
	assert.False(t, answer.GiveUp())
	c.finish(answer)
	c.requireText("I look. Now", 20_000, 3)
}

func TestAContinuationOfAFirstWordThatGivesNoTextIsWrittenAfreshAtOnce(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("```json"), text(`\n`))
	c.feed(answer, role)
	require.True(t, answer.GiveUp())
	next, err := answer.Next(context.Canceled)
	require.NoError(t, err)
	assert.NotContains(t, string(next), "continue_final_message")
	c.finish(answer, text("```json"), text(`\n`), text("{}"))
	c.requireText("```json\n{}", 5, 3)

	answer, _ = moved(t, findsCalls, offersTool, text("Okay"))
	assert.False(t, answer.GiveUp(), "such a parser keeps only a call to itself")
}

func TestASilentContinuationWaitsOnlyForWhatItsEngineMayHoldBackUnseen(t *testing.T) {
	empty := func(tokens int) string { return counted(delta(0, `"content":""`, ""), 5, tokens) }
	for name, c := range map[string]struct {
		holdsForStops bool
		events        []string
		tokens        int
	}{
		"it holds only a match":       {false, nil, 16},
		"it holds all, in silence":    {true, []string{empty(1), empty(1)}, 55},
		"it sends events as it holds": {true, []string{empty(1), empty(2)}, 0},
	} {
		settings, reader := settings, &client{t: t}
		settings.HoldsForStops = c.holdsForStops
		request := parse(t, body(streamed+offersTool+`,"stop":"`+strings.Repeat("#", 55)+`"`))
		reader.feed(start(t, request, chat.Progress{}), role, text("Okay"))
		answer, _ := chat.NewAnswer(request, settings, reader.progress())
		reader.feed(answer, append([]string{counted(role, 5, 0)}, c.events...)...)
		require.True(t, answer.AwaitsText(), name)
		assert.Equal(t, c.tokens, answer.StopBufferTokens(), name)
	}
}
