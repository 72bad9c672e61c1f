package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// laggedStream is what qwen3_coder streams, beside a stop string that the gate does not trim, of a model that writes "So.\n" and then so many calls.
type laggedStream struct {
	before, arguments, later string
	calls, choices           int
}

// text returns what the client gets as the first choice's text.
func (s laggedStream) text(t *testing.T) string {
	engine, c := vllm{tools: "hermes", script: tokenize("So.\n" + paymentCall)}, &client{t: t}
	const function = `"function":{"name":"look_up","arguments":%q}`
	if call := "{" + fmt.Sprintf(function, payment) + "}"; s.calls > 1 { // the mock's parser finds only one
		engine.misreads = "[" + call + strings.Repeat(","+call, s.calls-1) + "]"
	}
	members := fmt.Sprintf(`,"stop":["</function>"],"n":%d`, max(s.choices, 1))
	answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+sampled+members)), engine.settings(), chat.Progress{})
	events := []string{counted(role, 3, 0)}
	for made, delta := range []string{
		fmt.Sprintf(`"content":%q},`, s.before), fmt.Sprintf(`"tool_calls":[{"index":0,"id":"a",`+function+"}]},", s.arguments),
		fmt.Sprintf(`"content":%q},`, s.later), `},"finish_reason":"tool_calls",`,
	} {
		events = append(events, counted(`{"choices":[{"index":0,"delta":{`+delta+`"token_ids":[0]}]}`, 3, made+1))
	}
	if s.choices > 1 {
		events = append(events, counted(`{"choices":[{"index":1,"delta":{"content":"No."},"finish_reason":"stop","token_ids":[0]}]}`, 3, 1))
	}
	_, _ = c.play(answer, events...)
	require.True(t, engine.run(c, answer, -1))
	c.take(answer.End())
	whole, _ := c.read()
	require.Len(t, whole.Choices[0].Message.ToolCalls, s.calls)
	return whole.Choices[0].Message.Content
}

func TestCallsThatWereStreamedAsTextComeOnlyAsCalls(t *testing.T) {
	text := func(later string, calls int) string {
		return laggedStream{before: "So.\n", arguments: payment, later: later, calls: calls}.text(t)
	}
	assert.Equal(t, "So.\n", text(paymentCall+"\n", 2))
	assert.Equal(t, "So.\n", text(paymentCall+"\n"+paymentCall, 3))
	assert.Contains(t, text(paymentCall+"And then"+paymentCall, 3), "And then", "no reread gives that text again")
	assert.Contains(t, text(paymentCall+paymentCall, 2), paymentCall, "one of those has no call in its place")
}

func TestTheEndOfAClosingTagIsNoTextOfOneOfSeveralChoices(t *testing.T) {
	for later, want := range map[string]string{"all>\n": "So.\n", "That is all": "So.\nThat is all"} {
		assert.Equal(t, want, laggedStream{before: "So.\n", arguments: `{"text":"spoilt"}`, later: later, calls: 1, choices: 2}.text(t))
	}
}

func TestACallThatWasStreamedAsTextBeforeProseComesOnlyAsACall(t *testing.T) {
	got := laggedStream{before: "So.\n", arguments: payment, later: paymentCall + "Done.", calls: 2}.text(t)
	require.Equal(t, "So.\nDone.", strings.Replace(got, paymentCall, "", 1))
	knownbug.Expect(t, "X9702", func(t knownbug.T) { assert.NotContains(t, got, openCall) })
}

func TestTextThatAStopStringHeldBackComesBeforeItsCall(t *testing.T) {
	got := laggedStream{before: "S", arguments: payment, calls: 1}.text(t)
	require.Contains(t, []string{"S", "So.\n"}, got)
	knownbug.Expect(t, "X9703", func(t knownbug.T) { assert.Equal(t, "So.\n", got) })
}

// While the first tokens' text lags, qwen3_coder sends no event. So the first has three tokens and one id.
func TestTokensThatOnlyLagAreNotTakenForALostClosingTag(t *testing.T) {
	const prefill = `{"model":"m","continue_final_message":true,"messages":[{"role":"user","content":"x"},{"role":"assistant","content":"` + openThink + `"}]`
	textBytes := func(firstTokens int) int {
		engine, c := vllm{tools: "hermes", prefillsThinking: true, script: tokenize(openThink + "So now" + closeThink)}, &client{t: t}
		answer, _ := chat.NewAnswer(parse(t, prefill+streamed+offersTool+sampled+`,"stop":["</function>"]}`), engine.settings(), chat.Progress{})
		c.feed(answer, counted(role, 3, 0))
		for step := range 40 {
			c.feed(answer, counted(`{"choices":[{"index":0,"delta":{"content":"so "},"token_ids":[999]}]}`, 3, firstTokens+step))
		}
		return c.progress().TextBytes
	}
	require.Positive(t, textBytes(1))
	lagged := textBytes(3)
	knownbug.Expect(t, "X10413", func(t knownbug.T) { assert.Positive(t, lagged) })
}
