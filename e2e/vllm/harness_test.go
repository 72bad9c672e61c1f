//go:build long

package vllm_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

func TestMain(m *testing.M) { vllm.Main(m) }

func chatClient(url, key string) *openai.ChatCompletionService {
	client := openai.NewClient(option.WithBaseURL(url+"/v1"), option.WithAPIKey(key), option.WithMaxRetries(8))
	return &client.Chat.Completions
}

func userSays(model, text string) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{Model: model, Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(text)}}
}

// The other tests trust the harness, so this one checks it against vLLM alone, and then through a site.
func TestHarness(t *testing.T) {
	t.Parallel()
	engines := vllm.Start(t, vllm.Options{Template: vllm.ThinkingSwitch, ToolParser: "hermes", ReasoningParser: "qwen3"})
	direct := func(t *testing.T, params openai.ChatCompletionNewParams, options ...option.RequestOption) *openai.ChatCompletion {
		whole, err := chatClient(engines[0].URL, "none").New(t.Context(), params, options...)
		require.NoError(t, err)
		return whole
	}

	t.Run("vLLM's parsers see what is dictated", func(t *testing.T) {
		script := vllm.Say("<think>\nWhere?\n</think>\n\nÀ 世界.<tool_call>\n", `{"name": "f", "arguments": {"x": 1250.75}}`, "\n</tool_call>")
		message := direct(t, userSays(vllm.Model, script), option.WithJSONSet("tools.0", map[string]any{
			"type": "function", "function": map[string]any{"name": "f"},
		})).Choices[0].Message
		assert.Equal(t, "\nWhere?\n", gjson.Get(message.RawJSON(), "reasoning_content").Str)
		assert.Equal(t, "À 世界.", strings.TrimSpace(message.Content))
		require.Len(t, message.ToolCalls, 1)
		assert.JSONEq(t, `{"x":1250.75}`, message.ToolCalls[0].Function.Arguments)
	})
	t.Run("parts are tokenized alone", func(t *testing.T) {
		assert.EqualValues(t, 2, direct(t, userSays(vllm.Model, vllm.Say(" the"))).Usage.CompletionTokens)
		assert.EqualValues(t, 3, direct(t, userSays(vllm.Model, vllm.Say(" t", "he"))).Usage.CompletionTokens)
	})
	t.Run("only a true start is continued", func(t *testing.T) {
		for begun, rest := range map[string]string{"No. 7 of th": "ese", "No. x": ""} {
			params := userSays(vllm.Model, vllm.Say("<think>\nHm.\n</think>\n\nNo. "+vllm.AnyDigit+" of these"))
			params.Messages = append(params.Messages, openai.AssistantMessage(begun))
			whole := direct(t, params, option.WithJSONSet("continue_final_message", true), option.WithJSONSet("add_generation_prompt", false))
			assert.Equal(t, rest, whole.Choices[0].Message.Content)
		}
	})
	t.Run("a grammar overrules the model", func(t *testing.T) {
		whole := direct(t, userSays(vllm.Model, vllm.Say("<think>\n\n</think>", "no")), option.WithJSONSet("guided_choice", []string{"yes"}))
		assert.Equal(t, "yes", whole.Choices[0].Message.Content)
	})
	t.Run("a site continues a stream that the tap breaks", func(t *testing.T) {
		site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true})
		text, id := strings.Repeat("one more word, ", 20)+"and no more", site.Tap.Watch(9)
		stream := chatClient(site.URL, site.APIKey).NewStreaming(t.Context(),
			userSays(vllm.Class, vllm.Say("<think>\nHm.\n</think>\n\n"+text)), option.WithHeader("X-Request-Id", id))
		var whole openai.ChatCompletionAccumulator
		for stream.Next() {
			whole.AddChunk(stream.Current())
		}
		require.NoError(t, stream.Err())
		assert.Equal(t, text, strings.TrimSpace(whole.Choices[0].Message.Content))
		assert.True(t, slices.ContainsFunc(site.Tap.Calls(id), func(call vllm.Call) bool { return call.Broken }))
	})
}
