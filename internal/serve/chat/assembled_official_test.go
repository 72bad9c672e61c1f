//go:build long

package chat_test

import (
	"encoding/json"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/stretchr/testify/require"
)

// assemble uses the official client's accumulator.
func assemble(t testing.TB, chunks []string) assembled {
	t.Helper()
	var sum openai.ChatCompletionAccumulator
	for _, text := range chunks {
		var chunk openai.ChatCompletionChunk
		require.NoError(t, json.Unmarshal([]byte(text), &chunk))
		require.True(t, sum.AddChunk(chunk), "the id changed at %s", text)
	}
	whole := assembled{ID: sum.ID, Model: sum.Model, Usage: assembledUsage{
		PromptTokens: sum.Usage.PromptTokens, CompletionTokens: sum.Usage.CompletionTokens, TotalTokens: sum.Usage.TotalTokens,
	}}
	whole.Usage.CompletionTokensDetails.ReasoningTokens = sum.Usage.CompletionTokensDetails.ReasoningTokens
	for _, official := range sum.Choices {
		choice := assembledChoice{FinishReason: official.FinishReason}
		choice.Message.Content = official.Message.Content
		for _, officialCall := range official.Message.ToolCalls {
			call := assembledCall{ID: officialCall.ID, Type: officialCall.Type}
			call.Function.Name, call.Function.Arguments = officialCall.Function.Name, officialCall.Function.Arguments
			choice.Message.ToolCalls = append(choice.Message.ToolCalls, call)
		}
		whole.Choices = append(whole.Choices, choice)
	}
	return whole
}
