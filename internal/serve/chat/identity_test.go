package chat_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestNothingIsTakenFromAnEngineThatNamesAnotherModel(t *testing.T) {
	for _, test := range []struct {
		adapter, served string
		taken           bool
	}{
		{"", settings.Model, true},
		{"", "tiny-1b.gguf", false},
		{"", "sql", false},
		{"sql", "sql", true},
		{"sql", settings.Model + ":sql", true},
		{"sql", settings.Model, true},
		{"sql", "legal", false},
	} {
		for _, more := range []string{"", streamed, `,"logprobs":true`} {
			asked := settings
			asked.Adapter, asked.AdapterNaming = test.adapter, chat.AdapterAfterModel
			answer, problem := chat.NewAnswer(parse(t, body(more)), asked, chat.Progress{})
			require.Nil(t, problem)
			(&client{t: t}).feed(answer, `{"choices":[]}`)
			out, err := answer.Feed(fmt.Appendf(nil, `{"model":%q,"choices":[{"delta":{"content":"a"},"finish_reason":"stop"}]}`, test.served))
			assert.Equal(t, test.taken, err == nil, "%v: %v", test, err)
			assert.Empty(t, out.Bytes)
			_, err = answer.End()
			assert.Equal(t, test.taken, err == nil, test)
		}
	}
}
