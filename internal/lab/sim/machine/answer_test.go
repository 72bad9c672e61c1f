package machine

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func continuing(prefix string) string {
	return `"continue_final_message":true,"add_generation_prompt":false,` +
		`"messages":[{"role":"user","content":"hello"},{"role":"assistant","content":"` + prefix + `"}]`
}

func TestLengthIsSeededByThePrompt(t *testing.T) {
	r := newRig(t, 1000)
	ask := func(fields string) string {
		_, body := r.chat(r.small, fields)
		return gjson.Get(body, "choices.0.message.content").Str
	}
	whole := ask(hello)
	assert.Equal(t, whole, "S0.2cf2 "+ask(continuing("S0.2cf2 ")+`,"sim_request_id":4`))
	assert.NotEqual(t, len(whole), len(ask(`"messages":[{"role":"user","content":"other"}]`)))
	log := r.logged()
	require.Len(t, log, 2)
	assert.Equal(t, [2]int{1, len(strings.Fields(whole)) - 1}, [2]int{log[0].PrefixTokens, log[0].OutputTokens})
	assert.Equal(t, record.End, log[1].Step)
}

func TestReasoningAndRunningUsage(t *testing.T) {
	r := newRig(t, 100)
	fields := hello + `,"sim_reasoning_tokens":2,"sim_output_tokens":40`
	_, body := r.chat(r.large, fields+`,"stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`)
	events, ok := strings.CutSuffix(body, "\n\ndata: [DONE]\n\n")
	require.True(t, ok)
	var text strings.Builder
	for event := range strings.SplitSeq(events, "\n\n") {
		chunk := strings.TrimPrefix(event, "data: ")
		require.True(t, json.Valid([]byte(chunk)), chunk)
		text.WriteString(gjson.Get(chunk, "choices.0.delta.reasoning").Str + gjson.Get(chunk, "choices.0.delta.content").Str)
		require.Len(t, strings.Fields(text.String()), int(gjson.Get(chunk, "usage.completion_tokens").Int()))
	}
	assert.Regexp(t, `^R0.2cf2 R1.2cf2 L0.2cf2 .* L39.2cf2 $`, text.String())

	_, body = r.chat(r.large, fields+`,"max_tokens":1`)
	assert.JSONEq(t, `{"role":"assistant","content":null,"reasoning":"R0.2cf2 "}`, gjson.Get(body, "choices.0.message").Raw)
}

func TestLaterTurnsReportCachedTokens(t *testing.T) {
	r := newRig(t, 100)
	cached := func(base, first, more string) int64 {
		_, body := r.chat(base, `"max_tokens":1,"messages":[{"role":"user","content":"`+first+strings.Repeat("x", 4000)+`"}`+more+`]`)
		return gjson.Get(body, "usage.prompt_tokens_details.cached_tokens").Int()
	}
	const turn = `,{"role":"assistant","content":"yes"},{"role":"user","content":"and?"}`
	assert.Zero(t, cached(r.large, "a", ""))
	assert.EqualValues(t, 992, cached(r.large, "a", turn))
	assert.Zero(t, cached(r.large, "b", turn), "another opening")
	assert.Zero(t, cached(r.small, "a", turn), "another engine")
}
