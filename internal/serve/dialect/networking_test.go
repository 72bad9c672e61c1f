package dialect_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// Go's JSON decoder ignores case, and the proxies that route KV transfers are often written in Go.
func TestNoAPIOrSpellingLetsAClientDirectAnEnginesNetworking(t *testing.T) {
	for _, member := range []string{
		`"kv_transfer_params":{"remote_host":"elsewhere"}`, `"kv_transfer_param\u0073":{"remote_host":"elsewhere"}`,
		`"KV_Transfer_Params":{"remote_host":"elsewhere"}`, `"Bootstrap_Host":"elsewhere"`,
		`"vllm_xargs":{"kv_transfer_params":"elsewhere"}`, `"VLLM_XARGS":{"kv_transfer_params":"elsewhere"}`,
	} {
		const messages = `"max_tokens":9,"messages":[{"role":"user","content":"hi"}]`
		for path, prompt := range map[string]string{"/v1/chat/completions": messages, "/v1/messages": messages, "/v1/responses": `"input":"hi"`} {
			body := []byte(`{"model":"m",` + prompt + "," + member + "}")
			var rejection *chat.Error
			if translator := dialect.For(path); translator != nil {
				body, rejection = translator.Request(body)
			}
			if rejection == nil {
				_, rejection = chat.Parse(body)
			}
			if assert.NotNil(t, rejection, "%s %s", path, member) {
				assert.Regexp(t, "networking|must be spelled", rejection.Message)
			}
		}
	}
}
