//go:build long

package answers_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/config"
)

// The model reads its prompt from KV memory, so only a context that arrived whole gives the same answer.
func TestEveryAPIIsServedThroughAPrefillWorker(t *testing.T) {
	t.Parallel()
	const promptTokens, blockTokens = 1500, 16
	// The hermes parser would drop the last brace of a streamed call, which the Messages API then cannot give.
	options := vllm.Options{Template: vllm.ThinkingSwitch, ToolParser: "deepseek_v31", ReasoningParser: "qwen3", Role: config.RoleDecode}
	options.Env = []string{"UNMERGED_STEPS=1"} // or what a streaming parser makes of a call depends on timing
	prefills := options
	prefills.Role = config.RolePrefill
	engines := vllm.Start(t, prefills, options)
	worker, decoder := engines[0], engines[1]
	site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true})

	compare := func(t *testing.T, q question, breaks ...int) (requestID string) {
		q.Script = rand.Text() + strings.Repeat(" the", promptTokens) + q.Script
		requestID = site.Tap.Watch(breaks...)
		got, direct := q.ask(site.URL, site.APIKey, vllm.Class, requestID), q
		if q.translated() {
			direct.API = chatAPI
		}
		want := direct.ask(decoder.URL, "none", vllm.Model, rand.Text())
		if q.translated() {
			got, want = got.asTranslated(), want.asTranslated()
		}
		require.Empty(t, want.Error)
		assert.Equal(t, want, got)
		assert.False(t, worker.HoldsBlocks(t))
		return requestID
	}
	words := vllm.Ramble(30)
	call := vllm.Say("<think>\nHm.\n</think>\n\nI look.", `<｜tool▁calls▁begin｜><｜tool▁call▁begin｜>run<｜tool▁sep｜>{"city": "Oslo"}<｜tool▁call▁end｜><｜tool▁calls▁end｜>`)
	var questions []question
	for _, stream := range []bool{true, false} {
		for _, api := range []string{chatAPI, completionsAPI, messagesAPI, responsesAPI} {
			questions = append(questions, question{API: api, Stream: stream, Script: words, MaxTokens: 40})
			if api != completionsAPI {
				questions = append(questions, question{API: api, Stream: stream, Script: call, MaxTokens: 100, Tools: true, Thinks: true})
			}
		}
		questions = append(questions, question{
			API: chatAPI, Stream: stream, MaxTokens: 100, Tools: true, Sampling: members{"tool_choice": "required"},
			Script: vllm.Say(`[{"name": "run", "parameters": {"city": "Oslo"}}]`),
		})
		for _, api := range []string{chatAPI, completionsAPI} {
			questions = append(questions,
				question{API: api, Stream: stream, Script: words, MaxTokens: 40, Choices: 3},
				question{API: api, Stream: stream, Script: words, MaxTokens: 1, Logprobs: true},
				question{API: api, Stream: stream, Script: vllm.Say("one two"), Stop: []string{"one"}})
		}
	}
	for _, q := range questions {
		t.Run(fmt.Sprint(q.API, " stream ", q.Stream, " tools ", q.Tools, " n ", q.Choices), func(t *testing.T) {
			id := compare(t, q)
			assert.Greater(t, worker.PromptTokensRead(t, id), promptTokens)
			mostRead := 1 // vLLM samples from a prompt's last token
			if !q.Stream || q.Choices > 1 {
				mostRead += blockTokens * max(q.Choices, 1)
			}
			assert.LessOrEqual(t, decoder.PromptTokensRead(t, id), mostRead)
		})
	}
	t.Run("a chat with echo, for which vLLM scores the prompt", func(t *testing.T) {
		id := compare(t, question{API: chatAPI, Stream: true, Script: words, MaxTokens: 40, Sampling: members{"echo": true}})
		assert.Zero(t, worker.PromptTokensRead(t, id))
	})
	for _, api := range []string{chatAPI, completionsAPI, messagesAPI, responsesAPI} {
		t.Run("a moved answer of "+api, func(t *testing.T) {
			id := compare(t, question{API: api, Stream: true, Script: words, MaxTokens: 40}, vllm.Unbroken, 10)
			assert.Equal(t, 2, decoder.PromptTokensRead(t, id), "one token for each run")
		})
	}
}
