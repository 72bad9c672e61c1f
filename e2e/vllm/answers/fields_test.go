//go:build long

package answers_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

// everyField switches on each field of vLLM's requests. WORDS stands for the ids of the rivals.
var everyField = []string{
	``, `"frequency_penalty":1.5`, `"presence_penalty":2`, `"repetition_penalty":1.02`, `"bad_words":["the","of of"]`,
	`"temperature":0.9,"seed":5`, `"temperature":0.9,"seed":5,"top_k":3,"top_p":0.9,"min_p":0.05`,
	`"stop_token_ids":WORDS,"min_tokens":12`, `"ignore_eos":true,"max_completion_tokens":20`,
	`"stop":["zzz"],"include_stop_str_in_output":true`, `"skip_special_tokens":false,"spaces_between_special_tokens":false`,
	`"logprobs":true,"top_logprobs":1,"return_tokens_as_token_ids":true`, `"return_token_ids":true`, `"echo":true`,
	`"truncate_prompt_tokens":20`, `"add_special_tokens":true`, `"add_generation_prompt":false`,
	`"reasoning_effort":"high","include_reasoning":true,"documents":[{"title":"a","text":"b"}],"mm_processor_kwargs":{}`,
	`"chat_template":"{{ messages[0].content }} <|im_start|>assistant\n"`,
	`"tools":[{"type":"function","function":{"name":"run"}}],"tool_choice":"none","parallel_tool_calls":false`,
	`"response_format":{"type":"json_object"}`, `"guided_json":{},"guided_whitespace_pattern":" "`, `"guided_regex":"[a-z ]+"`,
	`"guided_choice":[" the value of it is the value"]`, `"guided_grammar":"root ::= [a-z ]+"`,
	`"user":"u","priority":0,"request_id":"r","cache_salt":"s","best_of":1,"length_penalty":0.5`, `"vllm_xargs":{"a":1}`,
	`"guided_regex":"[a-z ]+","guided_decoding_backend":"guidance"`, `"a_later_releases_field":1`,
}

// untried are the fields that no stream of this engine can have, or no client may send.
var untried = []string{
	"use_beam_search", "prompt_logprobs", "prompt_embeds", "suffix", "logits_processors", "kv_transfer_params", "structural_tag",
	"allowed_token_ids",
}

func (c *comparison) page(method, path, body string) gjson.Result {
	request, _ := http.NewRequestWithContext(c.t.Context(), method, c.engine.URL+path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return gjson.ParseBytes(page)
}

// fieldQuestions give eight words about the odds of the dictated one, so that seeds and penalties matter.
func (c *comparison) fieldQuestions() (all []question) {
	rivals, bias := c.page(http.MethodPost, "/tokenize", `{"prompt":" the of is to and in for it"}`).Get("tokens"), members{}
	for _, id := range rivals.Array() {
		bias[id.Raw] = 59
	}
	for _, fields := range everyField {
		sampling := members{"logit_bias": bias}
		require.NoError(c.t, json.Unmarshal([]byte("{"+strings.ReplaceAll(fields, "WORDS", rivals.Raw)+"}"), &sampling))
		all = append(all, question{API: chatAPI, Script: vllm.Ramble(99), MaxTokens: 20, Sampling: sampling})
		if sampling["logprobs"] == nil { // it is a number there
			all = append(all, question{API: completionsAPI, Script: vllm.Ramble(99), MaxTokens: 20, Sampling: sampling})
		}
	}
	return append(all, question{API: chatAPI, Script: vllm.Ramble(99), MaxTokens: 20, Choices: 2, Sampling: members{"logit_bias": bias}})
}

// promptQuestions have answers that show any change in their prompt's ids, or in how tags are read.
func promptQuestions() (all []question) {
	const thought, command = "<think>\nI should check the value of it.\n</think>\n\n", "rm -r build ./cache && test a != b "
	prefill := members{"continue_final_message": true, "add_generation_prompt": false, "messages": []members{
		{"role": "user", "content": vllm.Ramble(20)}, {"role": "assistant", "content": "So  "},
	}}
	for _, temperature := range []float64{0, 0.7} {
		for _, q := range []question{
			{Script: command + vllm.Ramble(20)},
			{Script: command + vllm.Ramble(20), Logprobs: true},
			{Script: command + vllm.Ramble(20), Sampling: members{"a_later_releases_field": 1}},
			{Logprobs: true, Sampling: prefill},
			{Script: vllm.Say("The value is the value of it, and no more.")},
			{Thinks: true, Script: vllm.Say(thought + "The value is the value of it.")},
			{Thinks: true, Tools: true, Script: vllm.Say(thought + "It is the value, so use sub('<think>.*</think>') or <tool_response> now.")},
			{Thinks: true, Tools: true, Script: command + vllm.Say(thought+"Let me check the value.\n", tagged(`{"city": "Paris"}`))},
		} {
			sampling := members{"temperature": temperature}
			maps.Copy(sampling, q.Sampling)
			q.API, q.Sampling = chatAPI, sampling
			all = append(all, q)
		}
	}
	return all
}

// sweep breaks each answer early, midway, and twice.
func (c *comparison) sweep(questions []question) {
	var all sync.WaitGroup
	var failed, wrong atomic.Int32
	for _, q := range questions {
		q.Stream = true
		all.Go(func() {
			want := c.direct(q)
			for _, breaks := range [][]int{{3}, {int(want.Tokens) / 2}, {6, 9}} {
				got := c.broken(q, breaks...)
				if got.Error != "" {
					failed.Add(1)
				} else if !reflect.DeepEqual(want, got) {
					wrong.Add(1)
				}
				assert.Equal(c.t, want, got, "%+v, broken after %v events", q, breaks)
			}
		})
	}
	all.Wait()
	c.t.Logf("%d answers: %d wrong, %d errors", 3*len(questions), wrong.Load(), failed.Load())
}

func TestAMoveKeepsEveryFieldOfVLLM(t *testing.T) {
	t.Parallel()
	c := newComparison(t, vllm.Options{ToolParser: "hermes"})
	questions, tried := slices.Concat(c.fieldQuestions(), promptQuestions()), slices.Clone(untried)
	for _, q := range questions {
		q.Stream = true
		tried = slices.AppendSeq(tried, maps.Keys(q.body("")))
	}
	schemas := c.page(http.MethodGet, "/openapi.json", "").Get("components.schemas")
	names := schemas.Get("[ChatCompletionRequest.properties.@keys,CompletionRequest.properties.@keys]|@flatten").Array()
	require.NotEmpty(t, names)
	for _, name := range names {
		assert.True(t, slices.Contains(tried, name.Str), "no question has the field %s", name.Str)
	}
	// A change of truncation can fail another request's use of the tokenizer.
	disturbs := func(q question) bool {
		return q.Sampling["truncate_prompt_tokens"] != nil
	}
	for _, q := range questions {
		if disturbs(q) {
			c.sweep([]question{q})
		}
	}
	c.sweep(slices.DeleteFunc(questions, disturbs))
	c.checkSampledMoves()
	c.checkLostTag()
	c.checkIgnoredFields()
}

// checkSampledMoves begins each answer with digits that no repeat would give again.
func (c *comparison) checkSampledMoves() {
	digits := strings.Repeat(vllm.AnyDigit, 8)
	q := question{API: chatAPI, Stream: true, Sampling: members{"temperature": 0.1, "presence_penalty": 2}}
	q.Script = vllm.Say(digits + " it<|im_start|>, is the value of the value.")
	id := c.site.Tap.Watch(12)
	got := c.askSite(q, id)
	require.Empty(c.t, got.Error)
	assert.Regexp(c.t, `^\d{8} it, is the value of the value\.$`, got.Choices[0].Text)
	assert.Equal(c.t, c.direct(q).Tokens, got.Tokens)
	calls := c.site.Tap.Calls(id)
	last := gjson.ParseBytes(calls[len(calls)-1].Body)
	prompt := c.page(http.MethodPost, "/detokenize", `{"tokens":`+last.Get("prompt").Raw+"}").Get("prompt").Str
	assert.Regexp(c.t, ` it<\|im_start\|>, is the value of$`, prompt)
	for _, token := range c.page(http.MethodPost, "/tokenize", `{"prompt":" it is the value of"}`).Get("tokens").Array() {
		assert.Equal(c.t, "-2", last.Get("logit_bias").Map()[token.Raw].Raw)
	}
	q.Script = vllm.Say(digits + " it" + strings.Repeat(", is the value of it", 4))
	longContext := strings.Repeat(" it", 6500)
	for _, other := range []question{{Logprobs: true}, {Stop: []string{"END"}}, {Script: longContext}} {
		q.Logprobs, q.Stop, q.Script = other.Logprobs, other.Stop, other.Script+q.Script
		id = c.site.Tap.Watch(14)
		got, want := c.askSite(q, id), c.direct(q)
		require.Empty(c.t, got.Error)
		assert.Equal(c.t, want.Choices[0].Text[len(digits):], got.Choices[0].Text[len(digits):])
		assert.Equal(c.t, want.Tokens, got.Tokens)
		assert.Len(c.t, got.Choices[0].Logprobs, len(want.Choices[0].Logprobs))
		calls = c.site.Tap.Calls(id)
		assert.Contains(c.t, string(calls[len(calls)-1].Body), "logit_bias")
	}
}

func (c *comparison) checkIgnoredFields() {
	structured := members{"regex": "[a-z ]+"}
	for name, value := range (members{"structured_outputs": structured, "grammar": `root ::= "a"`, "modalities": []string{"text", "audio"}}) {
		got := c.broken(question{API: chatAPI, Script: vllm.Ramble(3), Sampling: members{name: value}})
		assert.Contains(c.t, got.Error, `"param":"`+name+`"`)
	}
	heeded := members{"structured_outputs": structured, "guided_regex": "[a-z ]+", "modalities": []string{"text"}}
	assert.Empty(c.t, c.broken(question{API: chatAPI, Script: vllm.Ramble(3), Sampling: heeded}).Error)
}

// checkLostTag has a special token whose place a stop string hides. That string may end inside <|im_end|>, so the text lags.
func (c *comparison) checkLostTag() {
	q := question{API: chatAPI, Stream: true, Stop: []string{"end"}, Sampling: members{"temperature": 0.7}}
	for middle, fails := range map[string]bool{"<|im_start|>": true, "<tool_response>": false} { // the second is shown
		q.Script = vllm.Say(strings.Repeat(vllm.AnyDigit, 12) + " it" + middle + strings.Repeat(", is the value", 8))
		got := c.broken(q, 36)
		assert.Equal(c.t, fails, strings.Contains(got.Error, "answer_failed"), "%+v", got)
	}
}

func TestAMoveKeepsThePromptWithEveryKindOfTokenizer(t *testing.T) {
	t.Parallel()
	for name, tokenizer := range map[string]members{
		"one that cleans up spaces, with special tags": {
			"tokenizer_config.json:clean_up_tokenization_spaces": true,
			"tokenizer_config.json:additional_special_tokens":    []string{"<think>", "</think>", "<tool_response>"},
		},
		"one that adds a leading space": {"tokenizer.json:normalizer": members{"type": "Prepend", "prepend": " "}},
		"SentencePiece":                 nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := models["hermes and qwen3"].Options
			if tokenizer == nil {
				options.Flags = vllm.SentencePieceFlags(t)
			} else {
				options.Flags = vllm.TokenizerFlags(t, tokenizer)
			}
			newComparison(t, options).sweep(promptQuestions())
		})
	}
}
