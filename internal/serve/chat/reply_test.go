package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAClientThatDoesNotStreamGetsItsEnginesReply(t *testing.T) {
	const choices = `[{"index":0,"message":{"role":"assistant","content":null,"reasoning_content":"Hm.","tool_calls":` +
		`[{"id":"a","type":"function","function":{"name":"pay","arguments":"{\"amount\": 1250.75}"}}]},"finish_reason":"tool_calls"}]`
	answer := start(t, parse(t, body(`,"prompt_logprobs":0,"include_reasoning":true,"stream_options":{}`)), chat.Progress{})
	asked := gjson.ParseBytes(answer.EngineBody())
	assert.JSONEq(t, `{"prompt_logprobs":0,"include_reasoning":true}`, asked.Get("{stream,stream_options,prompt_logprobs,include_reasoning}").Raw)

	out, err := answer.Feed([]byte(counted(`{"object":"chat.completion","choices":`+choices+`,"prompt_logprobs":[null,{}]}`, 7, 20)))
	require.NoError(t, err)
	assert.Equal(t, 20, out.Tokens)
	out, err = answer.End()
	require.NoError(t, err)
	reply := gjson.ParseBytes(out.Bytes)
	assert.JSONEq(t, choices, reply.Get("choices").Raw)
	assert.JSONEq(t, `{"object":"chat.completion","model":"org/model 8B","prompt_logprobs":[null,{}],`+
		`"usage":{"prompt_tokens":7,"completion_tokens":20,"total_tokens":27}}`, reply.Get("{object,model,prompt_logprobs,usage}").Raw)
}

func TestAReplyWithNoChoiceIsNoAnswer(t *testing.T) {
	answer := start(t, parse(t, body("")), chat.Progress{})
	_, err := answer.Feed([]byte(counted(`{"choices":[]}`, 7, 0)))
	require.NoError(t, err)
	_, err = answer.End()
	assert.ErrorIs(t, err, chat.ErrIncomplete)
}

func TestAClientMayNotDirectAnEnginesNetworking(t *testing.T) {
	for param, members := range map[string]string{
		"kv_transfer_params":            `"kv_transfer_params":{"remote_host":"elsewhere"}`,
		"vllm_xargs.kv_transfer_params": `"vllm_xargs":{"kv_transfer_params":"x"}`,
		"bootstrap_host":                `"bootstrap_host":"elsewhere"`,
		"routed_dp_rank":                `"routed_dp_rank":0`,
	} {
		for _, endpoint := range []chat.Endpoint{chat.Chat, chat.Completions} {
			_, rejection := endpoint.Parse([]byte(body(`,"prompt":"hi",` + members)))
			require.NotNil(t, rejection, param)
			assert.Equal(t, param, rejection.Param)
			assert.Contains(t, rejection.Message, "networking")
		}
	}
	parse(t, body(`,"kv_transfer_params":null,"vllm_xargs":{"other":1}`))
}

func TestPromptsWithDifferentExtraKeysShareNoPrefix(t *testing.T) {
	long := `{"model":"m","messages":[{"role":"user","content":"` + strings.Repeat("word ", 4000) + `"}],"extra_key":`
	assert.NotEqual(t, parse(t, long+`"a"}`).Chain[0], parse(t, long+`"b"}`).Chain[0])
}

func TestEmbeddingsArePassedOnWholeOrNotAtAll(t *testing.T) {
	request, _ := chat.Embeddings.Parse([]byte(`{"model":"large","input":"a","dimensions":202}`))
	reply := func(number, model string) string {
		others := strings.Repeat("-0.0123456789,", 100)
		return `{"data":[{"embedding":[` + others + number + "," + others + `1]}],"model":"` + model + `"}`
	}
	whole := reply("1e-05", settings.Model)
	for sent, passes := range map[string]bool{
		whole: true, reply("1e-05", ""): true,
		reply("NaN", settings.Model): false, reply("1e-05", "other"): false, whole[:len(whole)/2]: false,
	} {
		owner, borrower, lent := start(t, request, chat.Progress{}), start(t, request, chat.Progress{}), []byte(sent)
		_, _ = owner.FeedOwned([]byte(sent)) // End repeats the errors
		_, _ = borrower.Feed(lent)
		clear(lent)
		for _, answer := range []*chat.Answer{owner, borrower} {
			out, err := answer.End()
			if assert.Equal(t, passes, err == nil, sent) && passes {
				assert.Equal(t, whole, string(out.Bytes))
			}
		}
	}
}
