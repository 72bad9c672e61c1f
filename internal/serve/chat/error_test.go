package chat_test

import (
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestALongErrorIsCutAtACharacter(t *testing.T) {
	for pad := range 3 {
		message := strings.Repeat("x", pad) + strings.Repeat("漢", 1000)
		told := chat.ParseError(http.StatusBadRequest, []byte(`{"error":{"message":"`+message+`"}}`))
		assert.True(t, utf8.ValidString(told.Message) && strings.HasPrefix(message, told.Message))
		assert.InDelta(t, 1999, len(told.Message), 1)
	}
}
