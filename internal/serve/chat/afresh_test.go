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

// move breaks an answer after so many events, and takes the next engine past its lookups.
func (v *vllm) move(t *testing.T, request string, events int) (c *client, second *chat.Answer, firstBody gjson.Result) {
	parsed, c := parse(t, request), &client{t: t}
	first, _ := chat.NewAnswer(parsed, v.settings(), chat.Progress{})
	firstBody = gjson.ParseBytes(first.EngineBody())
	require.False(t, v.run(c, first, events))
	second, _ = chat.NewAnswer(parsed, v.settings(), c.progress())
	v.lookUp(c, second)
	return c, second, firstBody
}

func (v *vllm) lookUp(c *client, answer *chat.Answer) {
	for answer.LooksUp() {
		reply, _ := v.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
		_, _ = c.play(answer, reply...)
	}
}

const (
	skipping     = "It is" + specialToken + " the value of it and no more."
	shown        = "It is the value of it and no more."
	sampled      = `,"temperature":0.7`
	imageRequest = `{"model":"m"` + streamed + `,"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:,"}}]}]}`
)

func TestTokensThatAStreamLeavesOutAreNotLostInAMove(t *testing.T) {
	for _, script := range []string{
		"<think>" + thinking + skipping,
		"<think>\nIt is<think> the value.\n</think>\n\nYes it is.",
		"<think>" + thinking + "It is</think> the value of it.",
	} {
		engine := vllm{reasoning: "qwen3", tools: "hermes", script: tokenize(script)}
		engine.eachBreak(t, "", func(want, got outcome, where string) {
			require.Equal(t, want, got, "%q%s", script, where)
		})
	}
	for perChunk := 1; perChunk <= 3; perChunk++ {
		engine := vllm{tools: "hermes", perChunk: perChunk, script: tokenize(skipping)}
		for _, members := range []string{"", offersTool, stops, `,"logprobs":true`} {
			engine.eachBreak(t, members, func(want, got outcome, where string) {
				require.Equal(t, want.Text, got.Text, "%d to a chunk%s", perChunk, where)
			})
		}
	}
}

func TestAStreamToVLLMIsGivenNoSeed(t *testing.T) {
	engine := vllm{script: tokenize(skipping)}
	for _, request := range []string{body(streamed), body(streamed + offersTool + sampled), imageRequest} {
		_, _, firstBody := engine.move(t, request, 1)
		assert.False(t, firstBody.Get("seed").Exists(), request)
	}
}

func TestAnAnswerWithUnshownTokensGoesOnFromItsTextIfARepeatDiffers(t *testing.T) {
	for _, request := range []string{body(streamed), body(streamed + `,"temperature":0`), body(streamed + sampled + `,"seed":7`), imageRequest} {
		engine := vllm{script: tokenize(skipping), grammarField: chat.VLLMRegexField}
		c, second, firstBody := engine.move(t, request, 7)
		require.JSONEq(t, firstBody.Raw, string(second.EngineBody()))

		next, err := c.play(second, counted(text("Other"), 4, 1))
		require.NoError(t, err)
		assert.False(t, next.Get("guided_regex").Exists())
		require.True(t, engine.run(c, second, -1))
		c.take(second.End())
		whole, _ := c.read()
		assert.Equal(t, shown, whole.Choices[0].Message.Content)
		assert.EqualValues(t, len(tokenize(skipping))+1, whole.Usage.CompletionTokens)
	}
}

func TestASampledAnswerWithUnshownTokensIsNotRepeated(t *testing.T) {
	engine := vllm{script: tokenize(skipping)}
	_, second, _ := engine.move(t, body(streamed+sampled), 7)
	assert.Equal(t, chat.Completions.Path(), second.Path())
}

func TestARepeatEndsAtTheFirstWordOfOtherReasoning(t *testing.T) {
	engine := vllm{reasoning: "qwen3", script: tokenize("<think>" + skipping + "</think>Yes it is.")}
	for _, events := range []int{7, len(engine.script) - 3} { // in the reasoning, and in the text
		c, second, firstBody := engine.move(t, body(streamed), events)
		require.JSONEq(t, firstBody.Raw, string(second.EngineBody()))
		sent := len(c.events)
		_, err := c.play(second, counted(thought("It"), 4, 2), counted(thought(" was"), 4, 3))
		require.NoError(t, err)
		assert.True(t, second.LooksUp(), "it goes on from ids")
		assert.Len(t, c.events, sent)
	}
}

func TestASampledAnswerThatQuotesACallInABlockSurvivesAMoveAnywhere(t *testing.T) {
	const quoting = "So you send this:\n```json\n{\"name\": \"look_up\"}\n```\nAnd that is all."
	for _, members := range []string{"", sampled} {
		requireSurvivesAnyMove(t, members, quoting)
	}
}

// requireSurvivesAnyMove has a second engine that never begins as the first did, so a repeat would fail.
func requireSurvivesAnyMove(t *testing.T, members, script string) {
	engine := vllm{tools: "hermes", script: tokenize(script)}
	for events := 3; events < len(engine.script); events++ {
		c, second, _ := engine.move(t, body(streamed+offersTool+members), events)
		other := engine
		other.drifts = true
		require.True(t, other.run(c, second, -1))
		c.take(second.End())
		whole, _ := c.read()
		require.Equal(t, script, whole.Choices[0].Message.Content, events)
		require.EqualValues(t, len(engine.script)+1, whole.Usage.CompletionTokens, events)
	}
}

func TestAnswersThatAreInNoDoubtStillGoOnFromIDs(t *testing.T) {
	script := tokenize("<think>" + thinking + "```json\n{} I look_up the value of it.")
	for name, engine := range map[string]vllm{
		"swallowed tags":         {reasoning: "qwen3", perChunk: 1},
		"tags in empty chunks":   {reasoning: "qwen3", perChunk: 1, namesAll: true},
		"chunks of three tokens": {perChunk: 3},
	} {
		engine.tools, engine.script = "hermes", script
		_, second, _ := engine.move(t, body(streamed+offersTool), (len(script)-2)/engine.perChunk)
		assert.Equal(t, chat.Completions.Path(), second.Path(), name)
	}
}

func TestReasoningInUnknownTagsIsWrittenAgain(t *testing.T) {
	engine := vllm{reasoning: "qwen3", unknownTags: true, script: tokenize("<think>" + thinking + prose)}
	_, second, firstBody := engine.move(t, body(streamed), 14)
	assert.JSONEq(t, firstBody.Raw, string(second.EngineBody()))
}

// xLAM's parser sends a call in a code block as text until it has seen the word "arguments".
func TestACallWhoseStartWasSentAsTextIsStillParsedAfterAMove(t *testing.T) {
	const sent = "Here:\n```json\n[{\"name\": \"look_up\", "
	engine := vllm{script: tokenize(sent + `"arguments": {}}]`)}
	_, second, firstBody := engine.move(t, body(streamed+offersTool), len(tokenize(sent)))
	assert.JSONEq(t, firstBody.Raw, string(second.EngineBody()))
}

func TestACallIsFoundByAParserThatWaitsForEarlierText(t *testing.T) {
	for _, distrusts := range []bool{false, true} {
		engine := vllm{tools: "hermes", awaits: "Ready", distrusts: distrusts, script: tokenize("Ready. Let me check it.\n" + tagCall)}
		engine.eachBreak(t, offersTool, func(want, got outcome, where string) {
			require.Equal(t, "tool_calls", want.Finish)
			require.Equal(t, want, got, where)
		})
	}
}

// In each of these, a count of the ids would miss the difference.
func TestAnAnswerIsWrittenAfreshUnlessItsTextGivesTheVeryIDs(t *testing.T) {
	for name, engine := range map[string]vllm{
		"one id too few, as if the last chunk ended in a tag": {perChunk: 2, script: tokenize("So it is" + specialToken + " the value.\n" + tagCall)},
		"a text that is one more token when it is read again": {script: []string{"So", specialToken, " therefore", " it", " is", "."}},
		"as many tokens, but others":                          {script: []string{"So", " the", "refore", " it", " is", "."}},
		"an engine that names no ids":                         {namesNone: true, script: tokenize(shown)},
	} {
		engine.tools = "hermes"
		_, second, firstBody := engine.move(t, body(streamed+offersTool), 5)
		assert.JSONEq(t, firstBody.Raw, string(second.EngineBody()), name)
	}
}

func TestAnAnswerThatHasMovedGoesOnFromIDsAgain(t *testing.T) {
	for _, members := range []string{"", offersTool, stops} {
		engine := vllm{tools: "hermes", perChunk: 2, script: tokenize(strings.Repeat(shown+" ", 4))}
		c, second, _ := engine.move(t, body(streamed+members), 6)
		require.False(t, engine.run(c, second, 6))
		third, _ := chat.NewAnswer(parse(t, body(streamed+members)), engine.settings(), c.progress())
		engine.lookUp(c, third)
		assert.Equal(t, chat.Completions.Path(), third.Path(), members)
	}
}

func TestAClientGetsIDsOnlyIfItAsksForThem(t *testing.T) {
	events := func(engine vllm, members string, breakAfter int) string {
		engine.reasoning, engine.tools, engine.script = "qwen3", "hermes", tokenize("<think>"+thinking+shown+tagCall)
		c, second, _ := engine.move(t, body(streamed+members), breakAfter)
		require.True(t, engine.run(c, second, -1))
		c.take(second.End())
		return fmt.Sprint(c.events)
	}
	for _, members := range []string{offersTool, `,"return_token_ids":false`, `,"logprobs":true`} {
		older, newer := events(vllm{}, members, 4), events(vllm{namesAll: true}, members, 5) // the opening tag has a chunk
		assert.NotContains(t, older+newer, `token_ids":[`)
		assert.Equal(t, strings.Count(older, `"choices"`), strings.Count(newer, `"choices"`))
	}
	assert.Contains(t, events(vllm{}, `,"return_token_ids":true`, 4), `"token_ids":[`)
}
