package chat_test

import (
	"io"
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

	_, err = c.play(answer, thought(" documentation"), thought(" a"), thought(" b"), delta(0, "", "length"))
	require.ErrorIs(t, err, io.EOF)
	c.take(answer.End())
	c.requireText("See documentation a b", 5, 4)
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

func TestAnOverlapNeverRaisesTheCapByMoreThanItsOwnTokens(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"max_tokens":6`, text("See"), text(" docu"), text("mentation"))
	assert.JSONEq(t, `["See",4]`, gjson.GetBytes(answer.EngineBody(), "[messages.1.content,max_tokens]").Raw)
	next, _ := c.play(answer, counted(text(" docu"), 6, 1), counted(text("mentation a"), 6, 3), counted(delta(0, `"content":" b"`, "length"), 6, 4))
	assert.JSONEq(t, `["See documentation a b",1]`, next.Get("[messages.1.content,max_tokens]").Raw)
	c.feed(answer, counted(delta(0, `"content":" c"`, "length"), 10, 1))
	c.take(answer.End())
	c.requireText("See documentation a b c", 5, 6)
}

func TestAFirstWordThatGivesNoTextIsWrittenAfresh(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("```json"), text(`\n`))
	next, err := c.play(answer, role, counted(stop, 7, 2))
	require.NoError(t, err)
	assert.False(t, next.Get("continue_final_message").Exists())
	c.finish(answer, text("```json"), text(`\n`), text("{}"))
	c.requireText("```json\n{}", 5, 3)
}
