package dialect_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func TestAnEffortThatTheEngineLacksIsRejectedByTheClientsNameForIt(t *testing.T) {
	fromVLLM := chat.ParseError(http.StatusBadRequest, []byte(`{"error":{"code":400,"message":`+
		`"[{'type': 'literal_error', 'loc': ('body', 'reasoning_effort'), 'msg': \"Input should be 'low', 'medium' or 'high'\"}]"}}`))
	for path, field := range map[string]string{dialect.ResponsesPath: "reasoning.effort", dialect.MessagesPath: "output_config.effort"} {
		told := string(dialect.For(path).ErrorBody(fromVLLM))
		assert.Contains(t, told, field)
		assert.NotContains(t, told, "literal_error")
	}
}
