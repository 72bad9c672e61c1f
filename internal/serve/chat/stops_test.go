package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// The overlap has raised the engine's cap, so the engine's finish would come too late to bring that text.
func TestTextThatIsHeldForAStopStringIsSentAtTheCapOfAMovedAnswer(t *testing.T) {
	holding := func(held string, tokens int) string {
		event, err := sjson.Set(counted(text(""), 6, tokens), "choices.0."+chat.LastDeltaField+".content", held)
		require.NoError(t, err)
		return event
	}
	answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"max_tokens":4,"stop":[".!?"]`, text("I"), text(" look"))
	next, _ := c.play(answer, counted(text(" look"), 6, 1), holding(".", 2), holding(".!", 3))
	require.False(t, next.Exists())
	c.take(answer.End())
	c.requireText("I look.!", 5, 4)
	assert.NotContains(t, strings.Join(c.events, ""), chat.LastDeltaField)
}
