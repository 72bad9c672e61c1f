package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestTextOffsetsGoOnAcrossASeam(t *testing.T) {
	request, err := chat.Completions.Parse([]byte(`{"model":"m","prompt":"four","logprobs":0,"stream":true}`))
	require.Nil(t, err)
	token := func(text string, offset int) string {
		return fmt.Sprintf(`{"choices":[{"text":%q,"logprobs":{"tokens":[%[1]q],"text_offset":[%d]}}]}`, text, offset)
	}
	// vLLM counts characters from the start of its output, and OpenAI from the start of the prompt.
	for want, offsets := range map[string][3]int{"[0,2,3]": {0, 0, 1}, "[4,6,7]": {4, 6, 7}} {
		c := &client{t: t}
		c.feed(start(t, request, chat.Progress{}), token("a世", offsets[0]))
		from, err := chat.ParseProgress(c.ids[0], "a世")
		require.Nil(t, err)
		c.feed(start(t, request, from), token("b", offsets[1]), token("c", offsets[2]))
		got := gjson.Get("["+strings.Join(c.events, ",")+"]", "#.choices.0.logprobs.text_offset|@flatten").Raw
		assert.Equal(t, want, got)
	}
}
