package gatelink

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestOnlyTheTextThatWasLeftOutIsPutBack(t *testing.T) {
	body := []byte("one two three four")
	var omissions []Omission
	for _, span := range []chat.Span{{From: 0, To: 3}, {From: 8, To: 13}} {
		omissions = append(omissions, Omission{Span: span, Digest: DigestOf(body[span.From:span.To])})
	}
	f := Forward{Commit: Commit{Body: without(body, omissions), BodyBytes: len(body)}, Omitted: omissions}
	sentBytes, err := f.sentBytes()
	require.NoError(t, err)
	assert.Len(t, f.Commit.Body, sentBytes)

	assert.False(t, f.Restore(func(Omission) []byte { return nil }))
	assert.False(t, f.Restore(func(o Omission) []byte { return make([]byte, o.Bytes()) }), "another text of the same length")
	require.True(t, f.Restore(func(o Omission) []byte { return body[o.From:o.To] }))
	assert.Equal(t, body, f.Commit.Body)
}

func TestOmissionsMustLieInOrderWithinTheBody(t *testing.T) {
	for _, spans := range [][][2]int{{{-1, 2}}, {{2, 2}}, {{5, 11}}, {{0, 5}, {4, 6}}, {{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}}} {
		f := Forward{Commit: Commit{BodyBytes: 10}}
		for _, span := range spans {
			f.Omitted = append(f.Omitted, Omission{Span: chat.Span{From: span[0], To: span[1]}})
		}
		_, err := f.sentBytes()
		assert.ErrorIs(t, err, errMalformed, spans)
	}
}
