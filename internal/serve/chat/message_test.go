package chat_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// answerWith plays each of an answer's calls with what the engine makes of its request, and returns the last error.
func (c *client) answerWith(answer *chat.Answer, engine func(request gjson.Result, given string) []string) (err error) {
	c.t.Helper()
	for next, calls := gjson.ParseBytes(answer.EngineBody()), 0; next.Exists(); calls++ {
		require.Less(c.t, calls, 15)
		next, err = c.play(answer, engine(next, next.Get("messages.1.content").Str)...)
	}
	return err
}

// The model samples another last word in each overlap, and its parser takes any output that opens with a call's JSON for one.
func TestProseThatQuotesACallStaysProseAfterAFailover(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("An"), text(" example:"))
	err := c.answerWith(answer, func(_ gjson.Result, given string) []string {
		if given == "An example:" {
			return []string{callOf("look_up"), delta(0, "", "tool_calls")}
		}
		return []string{text(" instance:"), text(`{\"name\":\"look_up\"}`), stop}
	})
	told, _ := errors.AsType[*chat.Error](err)
	require.NotNil(t, told)
	assert.Equal(t, chat.CodeFailed, told.Code)
	_, err = answer.End()
	require.Error(t, err)
	assert.NotContains(t, strings.Join(c.events, ""), "look_up")
}

func TestTextThatAlsoOccursInATemplatesClosingTagIsWrittenAfresh(t *testing.T) {
	settings := settings
	settings.CutsAtLastMatch = true
	for sent, continued := range map[string]bool{"<": false, "end": false, "The": true} {
		request, c := parse(t, body(streamed)), &client{t: t}
		c.feed(start(t, request, chat.Progress{}), role, text(sent))
		answer, _ := chat.NewAnswer(request, settings, c.progress())
		assert.Equal(t, continued, gjson.GetBytes(answer.EngineBody(), "continue_final_message").Bool(), sent)
	}
}

func TestAnEnginesOwnCapDoesNotStartAgainForAContinuedMessage(t *testing.T) {
	for own, want := range map[int]string{40: "38", 995: ""} { // the second is only what the context has room for
		settings := settings
		settings.CapTokens, settings.ContextTokens = own, 1000
		request, c := parse(t, body(streamed)), &client{t: t}
		c.feed(start(t, request, chat.Progress{}), counted(role, 5, 0), text("a"), text(" b"))
		answer, _ := chat.NewAnswer(request, settings, c.progress())
		assert.Equal(t, want, gjson.GetBytes(answer.EngineBody(), "max_tokens").Raw)
	}
}

func TestATagThatSharedAStepWithTextCountsForTheCapAndNotForTheUsage(t *testing.T) {
	answer, c := moved(t, findsCalls, offersTool+`,"max_tokens":9`, counted(text("Sure"), 5, 2))
	assert.EqualValues(t, 9-2, gjson.GetBytes(answer.EngineBody(), "max_tokens").Int())
	c.feed(answer, callOf("look_up"), counted(delta(0, "", "tool_calls"), 0, 4))
	c.take(answer.End())
	c.requireText("Sure", 5, 1+4)
}

func TestReasoningIsCountedApartFromTextInTheSameChunk(t *testing.T) {
	answer, c := start(t, parse(t, body(streamed)), chat.Progress{}), &client{t: t}
	c.feed(answer, counted(thought("one "), 5, 1), counted(delta(0, `"reasoning":"two six ","content":"red big hat"`, "stop"), 5, 6))
	c.take(answer.End())
	whole, _ := c.read()
	assert.EqualValues(t, 3, whole.Usage.CompletionTokensDetails.ReasoningTokens)
}
