package chat_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// movedTo returns a sampled answer that goes on after chunks, on an engine that takes messages and has a tokenizer. Its prompt has 5 tokens.
func movedTo(t *testing.T, seams chat.Seams, members string, chunks ...string) (*chat.Answer, *client) {
	request, c, with := parse(t, body(streamed+sampled+members)), &client{t: t}, settings
	c.feed(start(t, request, chat.Progress{}), append([]string{counted(role, 5, 0)}, chunks...)...)
	with.Seam, with.Tokenizes, with.GrammarField = seams.For(request, c.progress()), true, "ebnf"
	answer, problem := chat.NewAnswer(request, with, c.progress())
	require.Nil(t, problem)
	return answer, c
}

func tokenized(tokens int) string { return `{"tokens":[7` + strings.Repeat(",7", tokens-1) + "]}" }

func TestASampledMessageGoesOnOnlyIfItsTokenizerExplainsItsLength(t *testing.T) {
	// The model made 30 tokens, of which the first 20 may be reasoning. Its tokenizer spells the same output in 24.
	plain := []string{counted(text("One two"), 5, 30)}
	reasoned := []string{counted(thought("Hm"), 5, 20), counted(text("One two"), 5, 30)}
	inText := chat.Seam{Text: true, ThoughtOpen: "<think>", ThoughtClose: "</think>"}
	for name, test := range map[string]struct {
		seam            chat.Seam
		chunks          []string
		goesOn, refused []int
	}{
		"plain text":                      {chat.Seam{Text: true}, plain, []int{30, 23, 24, 25}, []int{22, 33}},
		"a template that keeps reasoning": {chat.Seam{Text: true, Reasoning: true}, reasoned, []int{30, 26, 32}, []int{10, 34}},
		"one that drops it":               {chat.Seam{Text: true}, reasoned, nil, []int{10, 24}},
		"reasoning in the message's text": {inText, reasoned, []int{30, 26, 27}, []int{10, 24, 33}},
	} {
		for at, given := range append(test.goesOn, test.refused...) {
			answer, c := movedTo(t, chat.Seams{Default: test.seam}, "", test.chunks...)
			require.Equal(t, chat.TokenizePath, answer.Path())
			_, _ = c.play(answer, tokenized(24))
			next, _ := c.play(answer, counted(text(" three"), 5+given, 1))
			where := fmt.Sprintf("%s, with %d tokens", name, given)
			assert.Equal(t, at < len(test.goesOn), strings.Contains(strings.Join(c.events, ""), "three"), where)
			assert.False(t, next.Get("continue_final_message").Exists(), where)
		}
	}
}

func TestAMessageOfTheRightLengthNeedsNoTokenizer(t *testing.T) {
	answer, c := movedTo(t, chat.Seams{Default: chat.Seam{Text: true}}, "", counted(text("One two"), 5, 2))
	_, err := answer.Next(chat.Errorf(http.StatusNotFound, "engine_error", "no such path"))
	require.NoError(t, err)
	c.finish(answer, counted(text(" three"), 7, 1))
	c.requireText("One two three", 5, 3)
}

func TestSGLangIsGivenTheReasoningInTheMessagesText(t *testing.T) {
	off := chat.Seam{Text: true, ThinkingOff: true}
	for opening, want := range map[string]string{"<think>": "<think>Hm</think>One", "": "Hm</think>One"} {
		seam := off
		seam.ThoughtOpen, seam.ThoughtClose = opening, "</think>"
		answer, c := movedTo(t, chat.Seams{Default: seam, Off: off}, `,"separate_reasoning":true`, counted(thought("Hm"), 5, 2), counted(text("One"), 5, 4))
		next, _ := c.play(answer, tokenized(2))
		assert.Equal(t, want, next.Get("messages.1.content").Str)
		assert.JSONEq(t, `{"separate_reasoning":false}`, next.Get("{separate_reasoning,chat_template_kwargs}").Raw)
		assert.Equal(t, 1, strings.Count(next.Raw, "separate_reasoning"))
		c.finish(answer, counted(text(" two"), 9, 1))
		c.requireText("One two", 5, 5)
	}
}

func TestAPenaltyThatNoMessageKeepsIsKeptByAGrammarOrEndsTheAnswer(t *testing.T) {
	for _, penalty := range []string{`,"presence_penalty":1.5`, `,"repetition_penalty":1.1`} {
		for members, bound := range map[string]bool{penalty: true, penalty + offersTool: false} {
			answer, c := movedTo(t, chat.Seams{Default: chat.Seam{Text: true}}, members, counted(text("One two"), 5, 2))
			_, _ = c.play(answer, text("Other"))
			_, _ = c.play(answer, tokenized(2))
			if !bound {
				c.requireOnlyARepeat(answer, "penalties would start again")
				continue
			}
			_, _ = c.play(answer, text("Other"))
			assert.Contains(t, gjson.GetBytes(answer.EngineBody(), "ebnf").Str, `"One two"`)
			c.finish(answer, counted(text("One two three"), 5, 3))
			c.requireText("One two three", 5, 3)
		}
	}
}

func TestASampledAnswerNeverGoesOnWithoutItsHiddenReasoning(t *testing.T) {
	engine := vllm{reasoning: "qwen3", script: tokenize(openThink + "Perhaps seven" + closeThink + "It is the value of it and no more.")}
	c, second, _ := engine.move(t, body(streamed+sampled+`,"include_reasoning":false`), 8)
	require.NotEmpty(t, c.progress().Text)
	require.Positive(t, c.progress().ReasoningTokens)
	require.True(t, engine.run(c, second, 100))
	prompt := strings.Join(engine.prompts[len(engine.prompts)-1], "")
	knownbug.Expect(t, "WA3", func(t knownbug.T) {
		assert.Equal(t, strings.Contains(prompt, "It is"), strings.Contains(prompt, "Perhaps seven"), "the model got its text without its reasoning: %q", prompt)
	})
}

// The gate turns down no draw inside a call, so only the engine could penalize a token that is new there.
func TestAPresencePenaltyCoversTheNewTokensOfAToolCallAfterAMove(t *testing.T) {
	engine := vllm{tools: "hermes"}
	c, second := movePenalized(t, &engine, offersTool)
	_, _ = c.play(second, `{"choices":[{"index":0,"text":"`+openCall+`"}]}`)
	engine.lookUp(c, second)
	require.Equal(t, chat.Chat.Path(), second.Path(), "the parser has taken over")
	knownbug.Expect(t, "WA3", func(t knownbug.T) {
		assert.InDelta(t, 0.5, gjson.GetBytes(second.EngineBody(), "presence_penalty").Num, 0)
	})
}
