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

const (
	hidesReasoning = `,"include_reasoning":false`
	reasonedScript = openThink + "Perhaps seven" + closeThink + "\nIt is the value of it and no more."
)

func TestASampledAnswerNeverGoesOnWithoutItsHiddenReasoning(t *testing.T) {
	for _, members := range []string{sampled, sampled + offersTool, sampled + `,"logprobs":true`, ""} {
		request := parse(t, body(streamed+hidesReasoning+members))
		for events := range len(tokenize(reasonedScript)) {
			engine, c := vllm{reasoning: "qwen3", tools: "hermes", script: tokenize(reasonedScript)}, &client{t: t}
			var last *chat.Answer
			for _, left := range []int{events, 3, -1} {
				last, _ = chat.NewAnswer(request, engine.settings(), c.atRouter())
				hadText := strings.Contains(c.progress().Text, "It")
				ended := engine.run(c, last, left)
				if prompt := strings.Join(engine.prompts[len(engine.prompts)-1], ""); hadText {
					require.Contains(t, prompt, "Perhaps seven"+closeThink+"\nIt", "%s, broken after %d", members, events)
				}
				if ended {
					break
				}
			}
			c.take(last.End())
			c.requireText("\nIt is the value of it and no more.", int64(len(engine.prompts[0])), int64(len(engine.script)+1))
			unpacked, err := last.Pack().Unpack()
			require.NoError(t, err)
			last.Trim()
			c.take(last.Replay(chat.Progress{}))
			c.take(unpacked.Replay(chat.Progress{}))
			require.NotRegexp(t, "Perhap|seven|"+chat.RestartField, strings.Join(c.events, ""), "no event has it, nor does a replay")
		}
	}
}

func TestAnAnswerWhoseHiddenReasoningIsLostEndsInAnError(t *testing.T) {
	engine := vllm{reasoning: "qwen3", script: tokenize(reasonedScript)}
	c, second, _ := engine.move(t, body(streamed+sampled+hidesReasoning), 8) // from what its client has
	require.NotEmpty(t, c.progress().Text)
	c.requireOnlyARepeat(second, "reasoning, which the request hid")
}

func TestASampledAnswerNeverGoesOnWithoutReasoningThatItsClientLeftOut(t *testing.T) {
	engine, c := vllm{reasoning: "qwen3", script: tokenize(reasonedScript)}, &client{t: t}
	request := parse(t, body(streamed+sampled))
	first, _ := chat.NewAnswer(request, engine.settings(), chat.Progress{})
	require.False(t, engine.run(c, first, 8))
	from := c.progress()
	from.Text = strings.TrimPrefix(from.Text, c.reasoning())
	second, _ := chat.NewAnswer(request, engine.settings(), from)
	require.True(t, engine.run(c, second, -1))
	prompt := strings.Join(engine.prompts[len(engine.prompts)-1], "")
	knownbug.Expect(t, "WA3", func(t knownbug.T) {
		assert.Equal(t, strings.Contains(prompt, "It"), strings.Contains(prompt, "Perhaps seven"), "the model got its text without its reasoning: %q", prompt)
	})
}
