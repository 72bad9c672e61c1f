package dialect_test

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func TestSealedReasoningComesBackWholeOrIsRejected(t *testing.T) {
	translate := func(reasoning string) ([]byte, *chat.Error) {
		return dialect.For(dialect.MessagesPath).Request([]byte(`{"model":"m","max_tokens":9,"messages":[{"role":"assistant","content":[` +
			`{"type":"thinking","thinking":"","signature":"ebbgate1:` + base64.StdEncoding.EncodeToString([]byte(reasoning)) + `"}]}]}`))
	}
	for _, reasoning := range []string{strings.Repeat("é語😀\n\"", 9000), strings.Repeat("\n", 90_000), strings.Repeat("\x1b", 900)} {
		body, err := translate(reasoning)
		require.Nil(t, err)
		assert.Equal(t, reasoning, gjson.GetBytes(body, "messages.0.reasoning_content").Str)
	}
	_, err := translate(strings.Repeat("\x01", 90_000))
	require.NotNil(t, err)
	assert.Contains(t, err.Message, "reasoning")
}
