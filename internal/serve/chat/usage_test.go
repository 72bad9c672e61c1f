package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// The answer is three tokens of reasoning and three of text, after a prompt of ten.
func TestUsageKeepsItsDetailsAcrossAFailover(t *testing.T) {
	tokens := []string{`"reasoning":"a"`, `"reasoning":"b"`, `"reasoning":"c"`, `"content":"d"`, `"content":"e"`, `"content":"f"`}
	for _, countsReasoning := range []bool{true, false} {
		// run is the chunks of an engine that was given so many tokens of the answer, and had all of its prompt cached.
		run := func(given int) (chunks []string) {
			usage := func(made int, more string) string {
				if countsReasoning {
					more += fmt.Sprintf(`,"completion_tokens_details":{"reasoning_tokens":%d}`, max(0, min(made, 3-given)))
				}
				return fmt.Sprintf(`,"usage":{"prompt_tokens":%d,"completion_tokens":%d%s}}`, 10+given, made, more)
			}
			for made, token := range tokens[given:] {
				chunks = append(chunks, strings.TrimSuffix(delta(0, token, ""), "}")+usage(made+1, ""))
			}
			cached := fmt.Sprintf(`,"prompt_tokens_details":{"cached_tokens":%d}`, 10+given)
			return append(chunks, delta(0, "", "stop"), `{"choices":[]`+usage(len(tokens)-given, cached))
		}
		for cut := range tokens {
			request, c := parse(t, body(streamed)), &client{t: t}
			seam := chat.Seam{Text: true, Reasoning: true}
			c.feed(startOn(t, seam, request, chat.Progress{}), run(0)[:cut]...)
			answer := startOn(t, seam, request, c.progress())
			c.feed(answer, run(cut)...)
			c.take(answer.End())
			assert.JSONEq(t, `{"prompt_tokens":10,"completion_tokens":6,"total_tokens":16,
				"prompt_tokens_details":{"cached_tokens":10},"completion_tokens_details":{"reasoning_tokens":3}}`,
				gjson.Get(c.events[len(c.events)-2], "usage").Raw, "cut after %d", cut)
		}
	}
}

// These ids are as 0.7.0 wrote them. A client may hold one during an upgrade.
func TestAMarkOfTheLastReleaseStillReads(t *testing.T) {
	const mark = "e1t.1.0.0.IkEiIDEgc21hbGwgIm9yZy9tb2RlbCA4QiIgInIxIiAz.1.3251651376.0.1.2.0.0.5"
	for _, end := range []string{"", ".7", ".7._r0-9"} {
		progress, err := chat.ParseProgress(mark+end, "a")
		require.Nil(t, err)
		assert.Equal(t, []any{1, 1, 1, "a"}, []any{progress.Tokens, progress.ReasoningBytes, progress.ReasoningTokens, progress.Text})
	}
}

func TestAStreamOpensWithItsPromptsLength(t *testing.T) {
	c := &client{t: t}
	c.feed(start(t, parse(t, body(streamed)), chat.Progress{}), role, counted(text("a"), 43, 1), counted(text("b"), 43, 2))
	all := gjson.Parse("[" + strings.Join(c.events, ",") + "]")
	assert.Equal(t, "[1,43]", all.Get("#."+chat.PromptTokensField).Raw, "first the estimate, then the engine's count")
	assert.Equal(t, "[]", all.Get("#.usage").Raw)
}

func TestRunningUsageIsGivenIfAsked(t *testing.T) {
	c := &client{t: t}
	request := parse(t, body(`,"stream":true,"stream_options":{"continuous_usage_stats":true}`))
	c.feed(start(t, request, chat.Progress{}), counted(text("a"), 5, 1), counted(text("b"), 5, 2))
	assert.Equal(t, "[6,7]", gjson.Get("["+strings.Join(c.events, ",")+"]", "#.usage.total_tokens").Raw)
}

func TestAPromptThatIsStillBeingReadIsCountedWhole(t *testing.T) {
	const timings = `"timings":{"cache_n":0,"prompt_n":64,"predicted_n":0}`
	answer, c := start(t, parse(t, body(streamed)), chat.Progress{}), &client{t: t}
	c.feed(answer, `{"choices":[{"delta":{"role":"assistant"}}],"prompt_progress":{"total":385,"processed":64},`+timings+`}`)
	assert.Equal(t, 385, c.progress().PromptTokens, "a failover would keep this")

	answer, c = start(t, parse(t, body(streamed)), chat.Progress{}), &client{t: t}
	c.feed(answer, `{"choices":[{"delta":{"role":"assistant"}}],`+timings+`}`, text("a"), stop, counted(`{"choices":[]}`, 385, 1))
	c.take(answer.End())
	c.requireText("a", 385, 1)
}

func TestChoicesHaveBegunOnceEachHasAToken(t *testing.T) {
	answer, c := start(t, parse(t, body(streamed+`,"n":2`)), chat.Progress{}), &client{t: t}
	c.feed(answer, role, delta(1, `"role":"assistant","content":""`, ""), text("a"), text("b"))
	assert.False(t, answer.ChoicesBegun())
	c.feed(answer, delta(1, `"content":"c"`, ""))
	assert.True(t, answer.ChoicesBegun())
}
