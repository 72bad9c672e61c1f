package dialect

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/contain"
)

type panicking struct{ dialect }

func (panicking) add(*reply, *block, string, logprobs) { panic("a bug") }

// A link's reader translates most events, and no HTTP handler would catch its panic.
func TestAPanicInATranslationEndsOnlyItsStream(t *testing.T) {
	contain.ReportTo(slog.New(slog.DiscardHandler))
	defer contain.ReportTo(nil)
	const lines = `data: {"choices":[{"index":0,"delta":{"content":"a"},"finish_reason":"stop"}]}` + "\n\ndata: [DONE]\n\n"
	for _, path := range []string{MessagesPath, ResponsesPath} {
		translator := For(path)
		translator.dialect = panicking{translator.dialect}
		out := string(translator.Lines(nil, []byte(lines)))
		assert.Equal(t, 1, strings.Count(out, "event: error"), out)
		assert.NotRegexp(t, "message_stop|response.completed", out)
	}
}
