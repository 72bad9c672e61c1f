//go:build long

package machine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// bothWays has the official client ask the large engine, whole and streamed, and checks each answer.
func (r *rig) bothWays(fields string, check func(openai.ChatCompletion)) {
	client := openai.NewClient(option.WithBaseURL(r.large+"/v1"), option.WithMaxRetries(0))
	body := func(more string) option.RequestOption {
		return option.WithRequestBody("application/json", []byte("{"+fields+more+"}"))
	}
	whole, err := client.Chat.Completions.New(r.Context(), openai.ChatCompletionNewParams{}, body(""))
	require.NoError(r, err)
	check(*whole)

	stream := client.Chat.Completions.NewStreaming(r.Context(), openai.ChatCompletionNewParams{},
		body(`,"stream":true,"stream_options":{"include_usage":true}`))
	var sum openai.ChatCompletionAccumulator
	for stream.Next() {
		require.True(r, sum.AddChunk(stream.Current()))
	}
	require.NoError(r, stream.Err())
	check(sum.ChatCompletion)
}

func TestPlainAnswers(t *testing.T) {
	r := newRig(t, 100)
	for _, c := range []struct {
		fields, want, reason string
		prompt               int64
	}{
		{hello + `,"sim_output_tokens":3`, "L0.2cf2 L1.2cf2 L2.2cf2 ", "stop", 2},
		{hello + `,"sim_output_tokens":2,"max_tokens":2`, "L0.2cf2 L1.2cf2 ", "stop", 2},
		{hello + `,"sim_output_tokens":9,"max_tokens":5,"max_completion_tokens":1`, "L0.2cf2 ", "length", 2},
		{hello + `,"sim_output_tokens":1,"max_tokens":2,"ignore_eos":true`, "L0.2cf2 L1.2cf2 ", "length", 2},
		{`"messages":[{"role":"user","content":"1234567"},{"role":"assistant","content":null},{"role":"user","content":` +
			`[{"type":"text","text":"hel"},{"type":"image_url"},{"type":"text","text":"lo"}]}],"max_tokens":1`, "L0.2cf2 ", "length", 3},
		{continuing("L0.2cf2 L1.2cf2 ") + `,"sim_output_tokens":4`, "L2.2cf2 L3.2cf2 ", "stop", 4},
		{continuing("L0.beef ") + `,"sim_output_tokens":9,"max_tokens":1,"sim_sampled":true`, "L1.beef ", "length", 3},
		{continuing("L0.2cf2 ") + `,"sim_output_tokens":1`, "", "stop", 3},
	} {
		r.bothWays(c.fields, func(got openai.ChatCompletion) {
			assert.Equal(t, "larkspur-large", got.Model)
			assert.Equal(t, c.want, got.Choices[0].Message.Content, c.fields)
			assert.Equal(t, c.reason, got.Choices[0].FinishReason, c.fields)
			assert.Equal(t, c.prompt, got.Usage.PromptTokens, c.fields)
			assert.Len(t, strings.Fields(c.want), int(got.Usage.CompletionTokens), c.fields)
		})
	}
}

func TestSampledChoicesDiffer(t *testing.T) {
	newRig(t, 100).bothWays(hello+`,"n":4,"sim_output_tokens":2,"sim_sampled":true`, func(got openai.ChatCompletion) {
		texts := map[string]bool{}
		for _, choice := range got.Choices {
			tag := choice.Message.Content[3:7]
			assert.Equal(t, "L0."+tag+" L1."+tag+" ", choice.Message.Content)
			assert.Equal(t, "stop", choice.FinishReason)
			texts[tag] = true
		}
		assert.Greater(t, len(texts), 1)
		assert.EqualValues(t, 8, got.Usage.CompletionTokens)
	})
}

func TestParallelToolCalls(t *testing.T) {
	const tools = `,"sim_output_tokens":9,"tools":[{"function":{"name":"find"}},` +
		`{"function":{"name":"count","parameters":{"properties":{"n":{"type":"integer","minimum":3}}}}}]`
	for _, scale := range []float64{3, 1000} { // a token a chunk, and many
		r := newRig(t, scale)
		r.bothWays(hello+tools+`,"sim_tool_calls":3`, func(got openai.ChatCompletion) {
			var calls []string
			for _, call := range got.Choices[0].Message.ToolCalls {
				calls = append(calls, call.Function.Name+call.Function.Arguments)
			}
			const find = `find{"text":"L0.2cf2 L1.2cf2 L2.2cf2 "}`
			assert.Equal(t, []string{find, `count{"n":3}`, find}, calls)
			assert.Equal(t, "tool_calls", got.Choices[0].FinishReason)
			assert.EqualValues(t, 8, got.Usage.CompletionTokens)
		})
		r.bothWays(hello+tools+`,"tool_choice":{"function":{"name":"count"}}`, func(got openai.ChatCompletion) {
			assert.Equal(t, "count", got.Choices[0].Message.ToolCalls[0].Function.Name)
			assert.Equal(t, "stop", got.Choices[0].FinishReason)
		})
		r.bothWays(hello+tools+`,"tool_choice":"none"`, func(got openai.ChatCompletion) {
			assert.Empty(t, got.Choices[0].Message.ToolCalls)
		})
	}
}

func TestAnswersFitTheirSchema(t *testing.T) {
	r := newRig(t, 100)
	for schema, want := range map[string]string{
		`{"type":"boolean"}`: `true`,
		`{"properties":{"kind":{"enum":["é\"","b"]},"code":{"type":"string","minLength":2,"maxLength":2},` +
			`"notes":{"type":"array","minItems":2,"items":{"$ref":"#/$defs/note"}}},"$defs":{"note":{"type":["string","null"]}}}`: `{"kind":"é\"","code":"xx","notes":["L0.2cf2 L1.2cf2 ",""]}`,
		`{"required":["next"],"properties":{"next":{"anyOf":[{"$ref":"#"},{"type":"null"}]}}}`: `{"next":{"next":{"next":null}}}`,
	} {
		fields := fmt.Sprintf(`%s,"sim_output_tokens":2,"response_format":{"type":"json_schema","json_schema":{"schema":%s}}`, hello, schema)
		r.bothWays(fields, func(got openai.ChatCompletion) { assert.JSONEq(t, want, got.Choices[0].Message.Content) })
	}
}

func TestTextAndThenACall(t *testing.T) {
	r := newRig(t, 100)
	for _, fields := range []string{hello, continuing("L0.2cf2 ")} {
		r.bothWays(fields+withCall+`2,"sim_output_tokens":4`, func(got openai.ChatCompletion) {
			assert.Regexp(t, `^(L0.2cf2 )?L1.2cf2 $`, got.Choices[0].Message.Content)
			assert.JSONEq(t, `{"text":"L2.2cf2 L3.2cf2 "}`, got.Choices[0].Message.ToolCalls[0].Function.Arguments)
			assert.Equal(t, "tool_calls", got.Choices[0].FinishReason)
		})
	}
}
