package chat_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnOverlapIsShortInAnyText(t *testing.T) {
	for unit, want := range map[string]string{`12,144\n`: "\n12,144\n", `{\"a\":[12]},`: "]},", "deadbeef": "f", `\tx`: "\tx", "é": "é"} {
		answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("It is "), text(strings.Repeat(unit, 200)))
		sent := c.progress().Text
		next := gjson.ParseBytes(answer.EngineBody())
		for range 3 {
			assert.Equal(t, want, strings.TrimPrefix(sent, next.Get("messages.1.content").Str))
			next, _ = c.play(answer, text("?"))
		}
	}
}

func TestAnOverlapInMislabelledTextIsMatchedAsItComes(t *testing.T) {
	mislabels := chat.Seam{Text: true, Mislabels: true}
	answer, c := moved(t, mislabels, offersTool+`,"max_tokens":4`, text("See"), text(" documentation"))
	_, err := answer.Feed([]byte(thought(" other")))
	require.Error(t, err, "another word ends the call at once")
	_, err = answer.Next(err)
	require.NoError(t, err)

	_, err = c.play(answer, thought(" documentation"), thought(" a"), thought(" b"), thought(" c"), delta(0, "", "length"))
	require.ErrorIs(t, err, io.EOF)
	c.take(answer.End())
	c.requireText("See documentation a b", 5, 4)
}

func TestAnOverlapNeedsNoMoreContextThanTheRequest(t *testing.T) {
	pastContext := chat.Errorf(http.StatusBadRequest, chat.CodePastContext, "too long")
	answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"max_tokens":5`, text("See"), text(" documentation"))
	tight, err := answer.Next(pastContext)
	require.NoError(t, err)
	assert.JSONEq(t, `["See",3]`, gjson.GetBytes(tight, "[messages.1.content,max_tokens]").Raw)
	_, err = answer.Next(pastContext)
	require.ErrorIs(t, err, pastContext, "this one is the request's own")

	last, err := c.play(answer, text(" documentation"), text(" a"), delta(0, `"content":" b"`, "length"))
	require.NoError(t, err)
	assert.JSONEq(t, `["See documentation a b",1]`, last.Get("[messages.1.content,max_tokens]").Raw)
	c.feed(answer, delta(0, `"content":" c"`, "length"))
	c.take(answer.End())
	c.requireText("See documentation a b c", 5, 5)
}

func TestAStopStringsTokensAreNotTakenForLostText(t *testing.T) {
	const stops = `,"stop":["</score>"]`
	for _, test := range []struct {
		seam    chat.Seam
		members string
		tokens  int
		whole   bool
	}{
		{chat.Seam{Text: true}, stops, 3, true},
		{findsCalls, stops + offersTool, 3, true},
		{chat.Seam{Text: true}, stops + offersTool, 3, false},
		{chat.Seam{Text: true}, stops, 9, false},
	} {
		for _, chunks := range [][]string{{counted(stop, 6, test.tokens)}, {stop, counted(`{"choices":[]}`, 6, test.tokens)}} {
			answer, c := moved(t, test.seam, test.members, text("0.71"))
			_, _ = c.play(answer, chunks...)
			_, err := answer.End()
			assert.Equal(t, test.whole, err == nil, test)
		}
	}
}

func TestAnAnswerOfOnlyWhitespaceIsWrittenAfresh(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true, Mislabels: true}, "", text(`\n`))
	assert.NotContains(t, string(answer.EngineBody()), "continue_final_message")
	c.finish(answer, text(`\n`), text("Hello"))
	c.requireText("\nHello", 5, 2)
}

func TestAnOverlapKeepsTheCapWhenAChunkHasSeveralTokens(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"max_tokens":5`, text("See"), text(" documentation"))
	last, err := c.play(answer, counted(text(" documentation"), 6, 1), counted(text(" a"), 6, 2), counted(text(" b c d e"), 6, 6))
	require.NoError(t, err)
	assert.JSONEq(t, `["See documentation a",2]`, last.Get("[messages.1.content,max_tokens]").Raw)
	c.feed(answer, counted(delta(0, `"content":" b c"`, "length"), 8, 2))
	c.take(answer.End())
	c.requireText("See documentation a b c", 5, 5)
}

func TestAnOverlapKeepsTheCapInAToolCall(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"max_tokens":5`, text("I"), text(" look."))
	_, _ = c.play(answer, counted(text(" look."), 6, 1), counted(piece(0, `"name":"look_up","arguments":"{"`), 6, 3),
		counted(piece(0, `"arguments":"\"late\":1}"`), 6, 7))
	c.take(answer.End())
	whole, _ := c.read()
	assert.Equal(t, "length", whole.Choices[0].FinishReason)
	assert.EqualValues(t, 5, whole.Usage.CompletionTokens)
	assert.NotContains(t, strings.Join(c.events, ""), "late")
}

// A parser shows nothing of a call's first tokens, so asking again for just those that are left would give nothing.
func TestACapInTheHiddenOpeningOfACallEndsAMovedAnswerForItsLength(t *testing.T) {
	for _, past := range []string{piece(0, `"name":"look_up","arguments":"{"`), delta(0, "", "length")} {
		answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"max_tokens":4`, text("I"), text(" look."))
		next, _ := c.play(answer, counted(text(" look."), 6, 1), counted(text(" Now"), 6, 2), counted(past, 6, 7))
		require.False(t, next.Exists(), past)
		c.take(answer.End())
		whole, _ := c.read()
		assert.Equal(t, "I look. Now", whole.Choices[0].Message.Content)
		assert.Empty(t, whole.Choices[0].Message.ToolCalls)
		assert.Equal(t, "length", whole.Choices[0].FinishReason)
		assert.EqualValues(t, 4, whole.Usage.CompletionTokens)
	}
}

func TestACallWhoseCountComesLastKeepsTheCap(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"max_tokens":5`, text("I"), text(" look."))
	next, _ := c.play(answer, text(" look."), piece(0, `"name":"look_up","arguments":"{}"`), delta(0, "", "tool_calls"), counted(`{"choices":[]}`, 6, 9))
	assert.JSONEq(t, `["I look.",3]`, next.Get("[messages.1.content,max_tokens]").Raw)
	assert.NotContains(t, strings.Join(c.events, ""), "look_up")
}

func TestTextThatMayHaveBeenInAnotherKindOfMessageIsWrittenAfresh(t *testing.T) {
	for _, test := range []struct {
		members, text string
		continued     bool
	}{
		{"", "I look now.", true},
		{offersTool, "I look now.", false},
		{"", "<|channel|>analysis<|message|>Hm", false},
	} {
		answer, _ := moved(t, chat.Seam{Text: true, Framed: true}, test.members, text(test.text))
		next := gjson.ParseBytes(answer.EngineBody())
		assert.Equal(t, test.continued, next.Get("continue_final_message").Bool(), test)
		assert.True(t, next.Get("seed").Exists())
	}
}

func TestAContinuationWhoseLastTokensGaveNothingIsWrittenAfresh(t *testing.T) {
	for _, end := range [][]string{{counted(stop, 6, 30)}, {stop, counted(`{"choices":[]}`, 6, 30)}} {
		answer, c := moved(t, chat.Seam{Text: true}, "", text("One"))
		next, _ := c.play(answer, append([]string{counted(text(" two"), 6, 1)}, end...)...)
		require.True(t, next.Exists())
		assert.False(t, next.Get("continue_final_message").Bool())
		c.finish(answer, text("One"), text(" two"), text(" three"))
		c.requireText("One two three", 5, 3)
	}
}

func TestACapInsideACharacterEndsAMovedAnswerForItsLength(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, `,"max_tokens":4`, text("See"), text(" this"))
	cut := counted(delta(0, "", "length"), 7, 2)
	_, _ = c.play(answer, cut)
	_, _ = c.play(answer, counted(text(" this"), 6, 1), counted(text("😀"), 6, 5))
	_, _ = c.play(answer, cut)
	c.take(answer.End())
	c.requireText("See this", 5, 4)
}

func TestChoicesOpenInOrderAfterAFailover(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, `,"n":3`, text("a"))
	_, _ = c.play(answer, delta(0, `"content":"b"`, "stop"))
	_, _ = c.play(answer, delta(1, `"content":"z"`, "stop"), delta(0, `"content":"y"`, "stop"))
	c.take(answer.End())
	var opened int64
	for _, event := range c.events {
		index := gjson.Get(event, "choices.0.index").Int()
		require.LessOrEqual(t, index, opened+1)
		opened = max(opened, index)
	}
	assert.EqualValues(t, 2, opened)
}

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
		assert.Equal(t, c.tokens, answer.SilentTokens(), name)
	}
}
