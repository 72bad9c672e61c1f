//go:build !long

package chat_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

// assemble follows the rules of the official client's accumulator: texts are joined, and usage is summed.
func assemble(t testing.TB, chunks []string) (whole assembled) {
	t.Helper()
	for _, text := range chunks {
		require.True(t, gjson.Valid(text), text)
		chunk := gjson.Parse(text)
		id, usage := chunk.Get("id").Str, chunk.Get("usage")
		whole.ID, whole.Model = cmp.Or(whole.ID, id), cmp.Or(chunk.Get("model").Str, whole.Model)
		require.Equal(t, whole.ID, cmp.Or(id, whole.ID), "the id changed at %s", text)
		for _, piece := range chunk.Get("choices").Array() {
			choice := elementAt(&whole.Choices, piece.Get("index").Int())
			choice.FinishReason = cmp.Or(piece.Get("finish_reason").Str, choice.FinishReason)
			choice.Message.Content += piece.Get("delta.content").Str
			for _, part := range piece.Get("delta.tool_calls").Array() {
				call := elementAt(&choice.Message.ToolCalls, part.Get("index").Int())
				call.ID, call.Type = cmp.Or(part.Get("id").Str, call.ID), cmp.Or(part.Get("type").Str, call.Type)
				call.Function.Name += part.Get("function.name").Str
				call.Function.Arguments += part.Get("function.arguments").Str
			}
		}
		whole.Usage.PromptTokens += usage.Get("prompt_tokens").Int()
		whole.Usage.CompletionTokens += usage.Get("completion_tokens").Int()
		whole.Usage.TotalTokens += usage.Get("total_tokens").Int()
		whole.Usage.CompletionTokensDetails.ReasoningTokens += usage.Get("completion_tokens_details.reasoning_tokens").Int()
	}
	return whole
}

func elementAt[T any](list *[]T, index int64) *T {
	for int64(len(*list)) <= index {
		*list = append(*list, *new(T))
	}
	return &(*list)[index]
}
