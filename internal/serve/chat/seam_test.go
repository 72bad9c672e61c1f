package chat_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const offersTool = `,"tools":[{"function":{"name":"look_up"}}]`

// moved returns an answer that goes on after chunks, and its client.
func moved(t *testing.T, seam chat.Seam, members string, chunks ...string) (*chat.Answer, *client) {
	t.Helper()
	request, c := parse(t, body(streamed+members)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), append([]string{counted(role, 5, 0)}, chunks...)...)
	return startOn(t, seam, request, c.atRouter()), c
}

// play is one call to an engine. It returns what Next does.
func (c *client) play(answer *chat.Answer, chunks ...string) (gjson.Result, error) {
	c.t.Helper()
	cause := io.EOF
	for _, chunk := range chunks {
		out, err := answer.Feed([]byte(chunk))
		if err != nil {
			cause = err
			break
		}
		c.take(out, nil)
	}
	next, err := answer.Next(cause)
	return gjson.ParseBytes(next), err
}

func TestTheProofIsThatOfTheRequestsOwnSettings(t *testing.T) {
	seams := chat.Seams{Default: chat.Seam{Text: true}, On: chat.Seam{Text: true, Reasoning: true}, Off: chat.Seam{Text: true, ThinkingOff: true}}
	thought := chat.Progress{Position: chat.Position{ReasoningTokens: 3}}
	for _, test := range []struct {
		members string
		from    chat.Progress
		want    chat.Seam
	}{
		{"", chat.Progress{}, seams.Default},
		{"", thought, seams.Off},
		{`,"chat_template_kwargs":{"thinking":true}`, thought, seams.On},
		{`,"reasoning_effort":"high"`, chat.Progress{}, seams.On},
		{`,"reasoning_effort":"none"`, chat.Progress{}, seams.Off},
	} {
		assert.Equal(t, test.want, seams.For(parse(t, body(test.members)), test.from), test.members)
	}
}

func TestReasoningThatIsNotProvedToBeTextIsNeverSent(t *testing.T) {
	for name, end := range map[string]string{
		"an answer follows": text("It is"), "the block closes": text(`\n\n`), "the cap ends it": delta(0, "", "length"),
	} {
		answer, c := moved(t, chat.Seam{Text: true}, "", thought("x"), text("ab"))
		next, err := c.play(answer, role, thought("SECRET"), end)
		require.NoError(t, err, name)
		assert.False(t, next.Get("continue_final_message").Exists(), "it is written afresh")
		c.finish(answer, role, thought("y"), text("ab"), text("c"))
		c.requireText("abc", 5, 3)
		assert.NotContains(t, strings.Join(c.events, ""), "SECRET")
	}
}

func TestThinkingThatWasSentAsTextEndsTheAnswer(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true, Mislabels: true}, "", thought("x"), text("ab"))
	_, err := c.play(answer, role, thought("Hm"), text("Another answer"))
	told, _ := errors.AsType[*chat.Error](err)
	require.NotNil(t, told)
	assert.True(t, told.Final)
}

func TestHiddenReasoningCostsNoText(t *testing.T) {
	const hidden = `,"include_reasoning":false`
	answer, c := moved(t, chat.Seam{Text: true}, hidden, counted(thought("x"), 5, 40), counted(text("1"), 5, 41))
	c.finish(answer, text("1"), text("1"), text("0"))
	c.requireText("1110", 5, 44)

	answer, c = moved(t, chat.Seam{Text: true}, hidden, counted(thought("x"), 5, 40), counted(text(`\n\n`), 5, 41))
	assert.NotContains(t, string(answer.EngineBody()), "continue_final_message")
	c.finish(answer, thought("y"), text(`\n\n`), text("Safe"))
	c.requireText("\n\nSafe", 5, 3)
}

func callOf(name string) string {
	return delta(0, fmt.Sprintf(`"tool_calls":[{"index":0,"id":"a","function":{"name":%q,"arguments":"{}"}}]`, name), "")
}

var findsCalls = chat.Seam{Text: true, CallsAfterText: true}

func TestACallThatOpensAContinuationIsBelievedOnlyOfAParserThatFindsCallsAnywhere(t *testing.T) {
	for content, seen := range map[string]bool{"I look.": true, `\n`: false} {
		answer := start(t, parse(t, body(offersTool)), chat.Progress{})
		(&client{t: t}).feed(answer, text(content), callOf("look_up"), text("Done"), callOf("look_up"))
		assert.Equal(t, seen, answer.CalledAfterText())
	}
	answer, c := moved(t, findsCalls, offersTool, text("I"), text(" look."))
	assert.Equal(t, "I look.", gjson.GetBytes(answer.EngineBody(), "messages.1.content").Str)
	c.finish(answer, callOf("look_up"))
	assert.False(t, answer.CalledAfterText(), "this parser saw no text")

	answer, c = moved(t, chat.Seam{Text: true}, offersTool, text("Example:"))
	again, err := c.play(answer, callOf("look_up"))
	require.NoError(t, err)
	assert.True(t, again.Exists())
}

func TestAContinuationThatOpensWithNoTextGoesOnFromAWordEarlier(t *testing.T) {
	for name, chunks := range map[string][]string{
		"swallowed":        {counted(stop, 8, 6)},
		"its last token":   {counted(delta(0, "", "length"), 8, 1)},
		"taken for a call": {callOf("Ann")},
	} {
		answer, c := moved(t, findsCalls, offersTool+`,"max_tokens":5`, text("So"), text(" $"), text("frac"))
		next, err := c.play(answer, chunks...)
		require.NoError(t, err, name)
		assert.Equal(t, "So", next.Get("messages.1.content").Str)
		require.EqualValues(t, 3, next.Get("max_tokens").Int(), "the word is known to have one token")
		_, err = c.play(answer, text(" $"), text("frac"), delta(0, `"content":"{"`, "length"))
		require.NoError(t, err)
		_, err = c.play(answer, delta(0, `"content":"a"`, "length"))
		require.ErrorIs(t, err, io.EOF)
		c.take(answer.End())
		c.requireText("So $frac{a", 5, 5)
		assert.NotContains(t, strings.Join(c.events, ""), "tool_calls")
	}
}

func TestAnOverlapNeedNotRepeatTheSpaceBeforeItsWord(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("a "), text("b "))
	c.finish(answer, text("b "), text("{c}"))
	c.requireText("a b {c}", 5, 3)
}

func TestAModelThatNeverWritesTheSameWordAgain(t *testing.T) {
	for _, test := range []struct {
		chunks []string
		whole  bool
	}{
		{[]string{stop, counted(`{"choices":[]}`, 7, 1)}, true},
		{[]string{callOf("Ann"), delta(0, "", "tool_calls")}, false},
		{[]string{counted(stop, 7, 6)}, false},
		{[]string{stop, counted(`{"choices":[]}`, 7, 6)}, false},
	} {
		answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("I"), text(" look."))
		next := gjson.ParseBytes(answer.EngineBody())
		require.Equal(t, "I", next.Get("messages.1.content").Str)
		for tries := 0; next.Get("messages.1.content").Str == "I"; tries++ {
			require.Less(t, tries, 5)
			next, _ = c.play(answer, text(" see"))
		}
		require.Equal(t, "I look.", next.Get("messages.1.content").Str)
		if next, _ = c.play(answer, test.chunks...); !test.whole {
			require.Len(t, next.Get("messages").Array(), 1, "the last try is the whole answer afresh")
			next, _ = c.play(answer, text("I see"))
		}
		require.False(t, next.Exists())
		_, err := answer.End()
		assert.Equal(t, test.whole, err == nil, test.chunks)
	}
}

func TestAStopStringEndsAnAnswerThatMovedInsideIt(t *testing.T) {
	const stops, kept = `,"stop":["x","</a>"]`, `,"include_stop_str_in_output":true`
	for _, test := range []struct {
		members, sent, want string
		chunks              []string
	}{
		{stops + kept, "4</", "4</a>", []string{text("a"), text(">!"), text("more")}},
		{stops + kept, "4<", "4</a>", []string{delta(0, `"content":"/a>!"`, "length")}},
		{stops + kept, "4</a>", "4</a>", nil},
		{stops, "4</", "4</", []string{text("a>"), text("more")}},
	} {
		answer, c := moved(t, chat.Seam{Text: true}, test.members, text(test.sent))
		assert.Equal(t, test.chunks == nil, answer.EngineBody() == nil)
		_, _ = c.play(answer, test.chunks...)
		c.take(answer.End())
		whole, _ := c.read()
		assert.Equal(t, []string{test.want, "stop"}, []string{whole.Choices[0].Message.Content, whole.Choices[0].FinishReason})
		assert.Equal(t, 1, strings.Count(strings.Join(c.events, ""), `"finish_reason":"`))
	}
	assert.False(t, parse(t, body(`,"stop_regex":"a+b"`)).Continuable)
}

func TestLogprobsSpellTheTextAcrossASeam(t *testing.T) {
	tokens := func(texts ...string) string {
		var entries []string
		for _, text := range texts {
			entries = append(entries, fmt.Sprintf(`{"token":%q}`, text))
		}
		return fmt.Sprintf(`{"choices":[{"delta":{"content":%q},"logprobs":{"content":[%s]}}]}`, strings.Join(texts, ""), strings.Join(entries, ","))
	}
	for _, chunks := range [][]string{{tokens("\n"), tokens("b")}, {tokens("\n", "b")}, {tokens("\nb")}} {
		answer, c := moved(t, chat.Seam{Text: true, Trims: true}, `,"logprobs":true`, tokens("a"), tokens("\n"))
		c.finish(answer, chunks...)
		spelled := gjson.Get("["+strings.Join(c.events[:len(c.events)-1], ",")+"]", "#.choices.0.logprobs.content.#.token|@flatten")
		assert.JSONEq(t, `["a","\n","b"]`, spelled.Raw)
	}
}

func TestEachChoicesReasoningIsCountedOnce(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, `,"n":2`, thought("x"), delta(1, `"reasoning":"y"`, ""), text("a"))
	_, err := c.play(answer, text("b"), stop)
	require.NoError(t, err)
	c.finish(answer, thought("y"), text("c"))
	whole, _ := c.read()
	assert.EqualValues(t, 2, whole.Usage.CompletionTokensDetails.ReasoningTokens)
}

func TestALimitOnThePromptThatIsFarOffDoesNotKeepAnAnswerFromBeingContinued(t *testing.T) {
	answer, _ := moved(t, chat.Seam{Text: true}, `,"truncate_prompt_tokens":4000`, text("a"), text("b"))
	assert.Contains(t, string(answer.EngineBody()), "continue_final_message")
}

func TestAnAnswerWhoseRequestMakesItsOwnPromptIsWrittenAfresh(t *testing.T) {
	for _, members := range []string{`,"input_ids":[1,2]`, `,"chat_template":"{{ messages[0].content }}"`, `,"truncate_prompt_tokens":4`} {
		answer, c := moved(t, chat.Seam{Text: true}, members, text("a"), text("b"))
		assert.NotContains(t, string(answer.EngineBody()), "continue_final_message")
		c.finish(answer, text("a"), text("b"), text("c"))
		c.requireText("abc", 5, 3)
	}
}
