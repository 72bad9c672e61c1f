package chat

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyAPromptThatTwoEnginesMustReadAlikeIsHandedOver(t *testing.T) {
	const text = `"messages":[{"role":"user","content":"hi"}]`
	image := func(value string) string {
		return `"messages":[{"role":"user","content":[{"type":"image_url","image_url":` + value + `}]}]`
	}
	for members, want := range map[string]bool{
		text + `,"n":3,"logprobs":true`:                              true,
		image(`{"url":"data:image/png;base64,AA"}`):                  true,
		image(`"https://example.com/a.png"`):                         false,
		image(`{"url":"data:,","url":"https://example.com/a.png"}`):  false,
		text + `,"chat_template":"{{ lipsum() }}"`:                   false,
		text + `,"truncate_prompt_tokens":-1`:                        false,
		text + `,"prompt_logprobs":0`:                                false,
		text + `,"echo":true`:                                        false,
		text + `,"chat_template_kwargs":{"chat_template":"{{ x }}"}`: false,
	} {
		request, err := Parse([]byte(`{"model":"large",` + members + `}`))
		require.Nil(t, err, members)
		assert.Equal(t, want, request.CanHandOver(), members)
	}
}

func TestACallOfOneTokenNeverHasToBeAToolCall(t *testing.T) {
	for choice, kept := range map[string]bool{`"none"`: true, `"required"`: false, `{"type":"function","function":{"name":"run"}}`: false} {
		assert.Equal(t, kept, view(PromptOnly([]byte(`{"model":"large","tool_choice":`+choice+`}`))).Get("tool_choice").Exists(), choice)
	}
}

func TestEachLegHasOnlyTheGatesOwnDirections(t *testing.T) {
	body := []byte(`{"prompt":"hi","kv_transfer_params":{},"cache_salt":"tenant","stream":true,"min_tokens":5,"max_completion_tokens":9}`)
	assert.JSONEq(t, `{"prompt":"hi","cache_salt":"tenant","max_tokens":1,"ignore_eos":true,
		"kv_transfer_params":{"do_remote_decode":true,"do_remote_prefill":false}}`, string(PrefillBody(body)))
	assert.JSONEq(t, `{"prompt":"hi","stream":true,"min_tokens":5,"max_completion_tokens":9,"kv_transfer_params":{"a":1},"cache_salt":"own"}`,
		string(DecodeBody(body, []byte(`{"a":1}`), "own")))
}
