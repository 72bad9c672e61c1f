package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestARequestWithTheMostFieldsCanBeResumed(t *testing.T) {
	var fields strings.Builder
	for field := range chat.MaxFields - 2 {
		fmt.Fprintf(&fields, `,"f%d":1`, field)
	}
	var received chat.Received
	received.Add([]byte(delta(0, `"reasoning":"x","content":"a"`, "")))
	parse(t, string(received.Body([]byte(body(fields.String())))))
	_, err := chat.Parse(received.Body([]byte(body(fields.String() + `,"more":1`))))
	assert.ErrorContains(t, err, "more than 256 fields")
}
