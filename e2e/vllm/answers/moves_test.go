//go:build long

package answers_test

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

// broken asks the site, and breaks the answer's streams as compare does.
func (c *comparison) broken(q question, breaks ...int) answer {
	c.turns <- struct{}{}
	defer func() { <-c.turns }()
	return c.askSite(q, c.site.Tap.Watch(breaks...))
}

// These parsers read calls that are not JSON.
func TestACallSurvivesTwoMovesInARowAndKeepsItsCap(t *testing.T) {
	t.Parallel()
	for call, options := range map[string]vllm.Options{
		"<tool_call>\n<function=run>\n<parameter=city>\nParis\n</parameter>\n</function>\n</tool_call>": {
			Template: vllm.AlwaysThinking, ToolParser: "qwen3_coder", ReasoningParser: "step3",
		},
		`<｜tool▁calls▁begin｜><｜tool▁call▁begin｜>run<｜tool▁sep｜>{"city": "Paris"}<｜tool▁call▁end｜><｜tool▁calls▁end｜>`: {
			Template: vllm.ThinkingSwitch, ToolParser: "deepseek_v31", ReasoningParser: "deepseek_r1",
		},
	} {
		t.Run(options.ToolParser, func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, options)
			q := question{API: chatAPI, Stream: true, Tools: true, Thinks: true, Script: vllm.Say("<think>\nÀ 世界.\n</think>\n\nI look.\n", call)}
			want := c.direct(q)
			require.Len(t, want.Choices[0].Calls, 1)
			var all sync.WaitGroup
			for tokens := 1; tokens < int(want.Tokens); tokens++ {
				// The second break may come inside a character or a call, before the client has had anything more.
				all.Go(func() { c.compare(q, want, tokens, 2) })
				all.Go(func() {
					capped := q
					capped.MaxTokens = tokens
					unbroken := c.broken(capped) // its finish reason may have been corrected
					if unbroken.Error != "" {    // vLLM fails at a cap in the opening of a call
						assert.Contains(t, capped.ask(c.engine.URL, "none", vllm.Model, fmt.Sprint("capped-", tokens)).Error, "list index out of range")
						return
					}
					assert.EqualValues(t, tokens, unbroken.Tokens)
					assert.Equal(t, unbroken, c.broken(capped, tokens/2), "a cap of %d", tokens)
					assert.Equal(t, unbroken, c.broken(capped, tokens-1), "a cap of %d", tokens)
				})
			}
			all.Wait()
			c.checkFullContext()
		})
	}
}

// checkFullContext has a cap that just fits.
func (c *comparison) checkFullContext() {
	const contextTokens = 16384
	q := question{API: chatAPI, Stream: true, Thinks: true, Stop: []string{"the end"}}
	q.Script = vllm.Say("<think>\nI should check it.\n</think>\n\nThe value is returned and the end")
	want := c.direct(q)
	q.MaxTokens = contextTokens - int(want.PromptTokens)
	for events := range int(want.Tokens) {
		c.compare(q, want, events)
	}
}

// Each answer has tokens that vLLM leaves out of its stream, or a call that its parser finds only by what came before.
func TestAMoveKeepsWhatOnlyTheEngineSaw(t *testing.T) {
	t.Parallel()
	const (
		seedThought = "<seed:think>Hm.</seed:think>\n"
		special     = "It is <|im_start|> the value of it."
		calls       = `[{"name": "run", "arguments": {"city": "Paris"}}]`
	)
	for name, test := range map[string]struct {
		vllm.Options
		questions []question
	}{
		"seed_oss": {vllm.Options{ToolParser: "seed_oss"}, []question{
			{Tools: true, Script: vllm.Say(seedThought, "Let me check the value of it.\n<seed:tool_call>\n<function=run>\n</function>\n</seed:tool_call>")},
			{Script: vllm.Say(seedThought, special)},
			{Script: vllm.Say(special), Logprobs: true},
			{Script: vllm.Say(special), Stop: []string{"END"}},
			{Script: vllm.Say(special), API: completionsAPI},
		}},
		"xlam and qwen3": {vllm.Options{Template: vllm.ThinkingSwitch, ToolParser: "xlam", ReasoningParser: "qwen3"}, []question{
			{Tools: true, Script: vllm.Say("<think>\nHm.\n</think>\n\nHere it is:\n```json\n" + calls + "\n```")},
			{Script: vllm.Say("<think>\nIt is <think> the value.\n</think>\n\nIt is </think> the value of it.")},
		}},
		"hunyuan_a13b": {vllm.Options{ToolParser: "hunyuan_a13b"}, []question{
			{Tools: true, Script: vllm.Say("<tool_calls>", calls, "</tool_calls>")},
		}},
		"granite": {vllm.Options{ReasoningParser: "granite"}, []question{
			{Script: vllm.Say("Here is my thought process: I should check. Here is my response: It is the value.")},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, test.Options)
			var all sync.WaitGroup
			for _, q := range test.questions {
				q.API, q.Stream, q.Thinks = cmp.Or(q.API, chatAPI), true, true
				want := c.direct(q)
				require.Equal(t, q.Tools, len(want.Choices[0].Calls) == 1)
				for events := range int(want.Tokens) + 1 {
					all.Go(func() { c.compare(q, want, events) })
					all.Go(func() { c.compare(q, want, events, 3) })
				}
			}
			all.Wait()
			t.Logf("%d answers, of which %d moved", c.asked.Load(), c.moved.Load())
		})
	}
}

func TestOnlyAnAnswerWhoseTextGivesOtherIDsIsWrittenAfresh(t *testing.T) {
	t.Parallel()
	const thought, end = "<think>\nÀ 世界.\n</think>\n\n", " is it, and the value, and the value, and the value, and the value."
	c := newComparison(t, models["hermes and qwen3"].Options)
	for script, afresh := range map[string]bool{
		vllm.Say(thought + "The 🙂" + end):           false,
		vllm.Say(thought+"The v", "al", "ue"+end):   true,
		vllm.Say(thought + "The<|im_start|>" + end): true,
	} {
		for _, q := range []question{{}, {Tools: true}, {Logprobs: true}, {Stop: []string{"END"}}, {API: completionsAPI, MaxTokens: 200}} {
			q.API, q.Script, q.Stream, q.Thinks = cmp.Or(q.API, chatAPI), script, true, true
			want := c.direct(q)
			id := c.site.Tap.Watch(int(want.Tokens) - 6)
			assert.Equal(t, want, c.askSite(q, id), "%+v", q)
			assert.Equal(t, afresh, c.wroteAfresh(id), "%+v", q)
		}
	}
}

// Each run writes other digits, so no repeat can give the client's text. The gate still has a doubt about each of these answers.
func TestASampledAnswerSurvivesADoubtfulMove(t *testing.T) {
	t.Parallel()
	const block = "```json\n" + `[{"name": "run", "arguments": {"city": "Paris"}}]` + "\n```"
	digits, anyDigit := strings.Repeat(vllm.AnyDigit, 6), regexp.MustCompile(`\d`)
	masked := func(a answer) answer {
		for i, choice := range a.Choices {
			a.Choices[i].Reasoning, a.Choices[i].Text = anyDigit.ReplaceAllString(choice.Reasoning, "0"), anyDigit.ReplaceAllString(choice.Text, "0")
		}
		return a
	}
	for _, parser := range []string{"xlam", "hermes"} { // the block is a call to the first, and prose to the second
		t.Run(parser, func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, vllm.Options{Template: vllm.ThinkingSwitch, ToolParser: parser, ReasoningParser: "qwen3"})
			var all sync.WaitGroup
			for _, q := range []question{
				{Tools: true, Script: vllm.Say("<think>\nHm.\n</think>\n\nFor " + digits + " it is this:\n" + block)},
				{Script: vllm.Say("<think>\nOf "+digits+" 世界 t", "he v", "al", "ue is it.\n</think>\n\nIt is "+digits+" now.")},
			} {
				q.API, q.Stream, q.Thinks = chatAPI, true, true
				want := masked(c.direct(q))
				for _, temperature := range []any{0.7, nil} {
					q := q
					q.Sampling = members{"temperature": temperature}
					for events := range int(want.Tokens) + 1 {
						all.Go(func() {
							c.asked.Add(1)
							assert.Equal(t, want, masked(c.broken(q, events)), "%+v, broken after %d events", q, events)
						})
					}
				}
			}
			all.Wait()
			t.Logf("%d answers", c.asked.Load())
		})
	}
}

// These are the settings that Qwen3's makers advise. The digits differ in each run, so no repeat could finish the answers.
func TestOrdinarySampledChatSurvivesAMoveAnywhere(t *testing.T) {
	t.Parallel()
	digits := strings.Repeat(vllm.AnyDigit, 6)
	c := newComparison(t, models["hermes and qwen3"].Options)
	var all sync.WaitGroup
	for _, q := range []question{
		{Sampling: members{"temperature": 0.6, "top_p": 0.95, "top_k": 20}, Stop: []string{"Observation:"}},
		{Sampling: members{"temperature": 0.7, "top_p": 0.8, "presence_penalty": 1.5, "repetition_penalty": 1.05}},
		{Sampling: members{"temperature": 0.7, "presence_penalty": 1.5, "frequency_penalty": 0.3, "enable_thinking": true}},
		{Sampling: members{"temperature": 0.7, "include_reasoning": false}},
	} {
		q.API, q.Stream, q.Thinks, q.Tools = chatAPI, true, true, true
		q.Script = vllm.Say("<think>\nOf "+digits+".\n</think>\n\nIt is "+digits+", and the value is the value of it.\n", tagged(arguments[0]))
		for events := range int(c.direct(q).Tokens) {
			all.Go(func() {
				got := c.broken(q, events)
				if assert.Empty(t, got.Error, "%+v, broken after %d events", q.Sampling, events) {
					assert.Regexp(t, `^\s*It is \d{6}, and the value is the value of it\.\n$`, got.Choices[0].Text)
					assert.Equal(t, []toolCall{{"run", `{"city":"Paris"}`}}, got.Choices[0].Calls)
				}
			})
		}
	}
	all.Wait()
}
