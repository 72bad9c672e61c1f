package gatelink

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswerOfVeryManyEventsCanBePassedOn(t *testing.T) {
	const events = 150_000 // 16 choices of 9,000 tokens
	frame, err := encode(&KeptAnswer{Answer: &chat.Packed{Tail: make([]chat.PackedEvent, events)}})
	require.NoError(t, err)
	var got KeptAnswer
	require.NoError(t, decoding.Unmarshal(frame[headerBytes:], &got))
	assert.Len(t, got.Answer.Tail, events)
}
