package dialect_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func TestLogprobsAreRepeatedWithoutBeingCopiedWhole(t *testing.T) {
	const tokens = 2000
	token := chunk(`"content":"a"`, `,"logprobs":{"content":[{"token":"a","logprob":-1,"note":"`+strings.Repeat("x", 1000)+`"}]}`+open)
	stream := []byte(strings.Repeat(token, tokens) + chunk("", `,"finish_reason":"stop"}]`) + "data: [DONE]\n\n")
	translator := dialect.For(dialect.ResponsesPath)
	_, err := translator.Request([]byte(`{"model":"large","input":"hi","stream":true,"top_logprobs":1}`))
	require.Nil(t, err)

	var sent bytes.Buffer
	longest := 0
	send := func(part []byte) {
		longest = max(longest, len(part))
		sent.Write(part)
	}
	send(translator.SpillLines(nil, stream, send))
	assert.Less(t, longest, 128<<10)
	assert.True(t, translator.Large())
	assert.Greater(t, translator.PeakBytes(), tokens*1000)

	closing := events(t, sent.Bytes()).Array()
	closing = closing[len(closing)-4:]
	for place, path := range []string{"logprobs", "part.logprobs", "item.content.0.logprobs", "response.output.0.content.0.logprobs"} {
		assert.EqualValues(t, tokens, closing[place].Get(path+".#").Int(), path)
	}
}
