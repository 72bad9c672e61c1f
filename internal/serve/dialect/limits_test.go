package dialect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func TestTheFieldsThatATranslationAddsDoNotCountAgainstItsClient(t *testing.T) {
	var body strings.Builder
	body.WriteString(`{"model":"m","max_tokens":5,"stream":true,"cache_salt":"s","messages":[{"role":"user","content":"hi"}]`)
	for field := range chat.MaxFields - 5 {
		fmt.Fprintf(&body, `,"f%d":1`, field)
	}
	translated, original, err := dialect.For(dialect.MessagesPath).Translate([]byte(body.String() + "}"))
	require.Nil(t, err)
	request, err := chat.Chat.ParseTranslation(translated, original)
	require.Nil(t, err)
	_, err = chat.Chat.ParseAgain(request.Body, request.Summary)
	require.Nil(t, err)

	_, err = dialect.For(dialect.MessagesPath).Request([]byte(body.String() + `,"more":1}`))
	require.ErrorContains(t, err, "more than 256 fields")
	_, err = chat.Chat.ParseTranslation([]byte(body.String()+`,"more":1}`), chat.Document{})
	assert.ErrorContains(t, err, "more than 256 fields")
}
