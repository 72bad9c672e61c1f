package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestResultsWithLongIDsThatBeginAlikeStandInTheOrderOfTheirCalls(t *testing.T) {
	const body = `{"model":"m","messages":[{"role":"assistant","content":"","tool_calls":[{"id":"@a"},{"id":"@b"}]},
		{"role":"tool","tool_call_id":"@b","content":"second"},{"role":"tool","tool_call_id":"@a","content":"first"}]}`
	firstResult := func(sharedBytes int) string {
		request, err := chat.Parse([]byte(strings.ReplaceAll(body, "@", strings.Repeat("x", sharedBytes))))
		require.Nil(t, err)
		return gjson.GetBytes(request.Body, "messages.1.content").Str
	}
	require.Equal(t, "first", firstResult(100))
	assert.Equal(t, "first", firstResult(1000))
}
