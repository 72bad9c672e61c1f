package vllm_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// broken asks the site, and breaks the answer's streams as compare does.
func (c *comparison) broken(q question, breaks ...int) answer {
	c.turns <- struct{}{}
	defer func() { <-c.turns }()
	return q.ask(c.site.URL, c.site.APIKey, vllm.Class, c.site.Tap.Watch(breaks...))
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

// checkFullContext has a cap that just fits. With a stop string, vLLM's parser splits the tags, so the output is more tokens when it is read again.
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

func TestAMoveKeepsWhatOnlyTheEngineSaw(t *testing.T) {
	t.Parallel()
	c := newComparison(t, vllm.Options{ToolParser: "seed_oss"})
	const thought = "<seed:think>Hm.</seed:think>\n"
	for bug, q := range map[string]question{
		"X6002": {Tools: true, Script: vllm.Say(thought, "Let me check the value of it.\n<seed:tool_call>\n<function=run>\n</function>\n</seed:tool_call>")},
		"X6003": {Script: vllm.Say(thought, "It is <|im_start|> the value of the object in it.")},
	} {
		q.API, q.Stream = chatAPI, true
		want := c.direct(q)
		require.Equal(t, want, c.broken(q))
		got := c.broken(q, 13)
		require.Empty(t, got.Error)
		knownbug.Expect(t, bug, func(t knownbug.T) { assert.Equal(t, want, got) })
	}
}
