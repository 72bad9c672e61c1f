package dialect_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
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

// scoredTokens has 20 alternatives for each, with words and scores as varied as a model's.
func scoredTokens(count int) string {
	random := rand.New(rand.NewPCG(1, 2))
	var stream strings.Builder
	entry := func() string {
		word := strconv.FormatUint(random.Uint64N(50_000)*7919, 36)
		return fmt.Sprintf(`{"token":%q,"logprob":%v,"bytes":%s`, word, float64(-20*random.Float32()), strings.ReplaceAll(fmt.Sprintf("%d", []byte(word)), " ", ","))
	}
	for range count {
		others := make([]string, 20)
		for i := range others {
			others[i] = entry() + "}"
		}
		stream.WriteString(chunk(`"content":"a"`, `,"logprobs":{"content":[`+entry()+`,"top_logprobs":[`+strings.Join(others, ",")+`]}]}`+open))
	}
	return stream.String()
}

func TestLogprobsThatOutgrowTheirRoomArePackedAndComeBackWhole(t *testing.T) {
	// The thinking parts the text into two blocks.
	stream := scoredTokens(900) + chunk(`"reasoning":"hm"`, open) + scoredTokens(900) + chunk("", `,"finish_reason":"stop"}]`) + "data: [DONE]\n\n"
	translate := func(roomBytes int) (closing []string, peakBytes int) {
		translator := dialect.For(dialect.ResponsesPath)
		_, err := translator.Request([]byte(`{"model":"large","input":"hi","stream":true,"top_logprobs":20}`))
		require.Nil(t, err)
		translator.PackPast(roomBytes)
		var sent bytes.Buffer
		send := func(part []byte) {
			assert.Less(t, len(part), 256<<10)
			sent.Write(part)
		}
		send(translator.SpillLines(nil, []byte(stream), send))
		assert.True(t, translator.Large())
		for _, event := range events(t, sent.Bytes()).Array() {
			closing = append(closing, event.Get("[logprobs,part.logprobs,item.content.0.logprobs,response.output.#.content.0.logprobs]").Raw)
		}
		return closing, translator.PeakBytes()
	}
	want, looseBytes := translate(math.MaxInt)
	got, packedBytes := translate(1 << 20)
	assert.True(t, slices.Equal(want, got))
	assert.Less(t, packedBytes, looseBytes/3)
}
