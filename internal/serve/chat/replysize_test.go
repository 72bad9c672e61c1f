package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswersSizeIsForeseenFromItsRequest(t *testing.T) {
	const scoreBytes = len(`{"token":" example","logprob":-1.2345678901234567,"bytes":[32,101,120,97,109,112,108,101]},`)
	for more, least := range map[string]int{
		`,"max_tokens":1000,"logprobs":true,"top_logprobs":20`:       1000 * 21 * scoreBytes,
		`,"max_tokens":1000,"logprobs":true,"top_logprobs":20,"n":4`: 4 * 1000 * 21 * scoreBytes,
		`,"max_tokens":1000,"n_probs":50`:                            1000 * 51 * scoreBytes,
		`,"logprobs":true,"top_logprobs":20`:                         8000 * 21 * scoreBytes,
		`,"max_tokens":1000,"n":100,"stream":true`:                   99 * 1000 * 250,
		`,"max_tokens":2e9,"logprobs":true,"top_logprobs":1e300`:     chat.MaxAnswerBytes,
		`,"max_tokens":1000,"logprobs":true,"top_logprobs":-1`:       chat.MaxAnswerBytes,
	} {
		foreseen := parse(t, body(more)).ReplyBytes()
		assert.GreaterOrEqual(t, foreseen, least, more)
		assert.LessOrEqual(t, foreseen, 2*least, more)
	}
	assert.Zero(t, parse(t, body(`,"max_tokens":100000,"stream":true`)).ReplyBytes(), "an engine's own memory bounds plain text")
}
