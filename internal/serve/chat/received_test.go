package chat_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestReceivedTextHasRoomOfItsOwn(t *testing.T) {
	sized := func(bytes int) []byte {
		const frame = `{"model":"large","messages":[{"role":"user","content":"%s"}]}`
		return fmt.Appendf(nil, frame, strings.Repeat("x", bytes-len(frame)+len("%s")))
	}
	received := func(bytes int) *chat.Received {
		text := chat.ReceivedIn(fmt.Appendf(nil, `{%q:%q}`, chat.ReceivedField, strings.Repeat("y", bytes)))
		return &text
	}
	for textBytes, returnedBytes := range map[int]int{1e6: 1e6, 2e6: 0} {
		repeat, err := chat.Parse(received(textBytes).Body(sized(chat.MaxBodyBytes)))
		require.Nil(t, err)
		assert.Len(t, repeat.Received, returnedBytes)
	}
	_, err := chat.Parse(received(1).Body(sized(chat.MaxBodyBytes + 1)))
	require.NotNil(t, err, "the request itself gets none of that room")
	assert.Equal(t, http.StatusRequestEntityTooLarge, err.Status)
}
