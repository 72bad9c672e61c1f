package chat_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswerIsNotWholeIfItsStreamBreaksBeforeItsLastCount(t *testing.T) {
	running, closing := counted(text("a"), 5, 1), counted(`{"choices":[]}`, 5, 4)
	for name, test := range map[string]struct {
		members string
		chunks  []string
		cause   error
		whole   bool
	}{
		"the count is lost":   {streamed, []string{running, stop}, io.ErrUnexpectedEOF, false},
		"not streamed":        {"", []string{running, stop}, io.ErrUnexpectedEOF, false},
		"the count came":      {streamed, []string{running, stop, closing}, io.ErrUnexpectedEOF, true},
		"the finish had it":   {streamed, []string{running, counted(stop, 5, 4)}, io.ErrUnexpectedEOF, true},
		"the engine has none": {streamed, []string{running, stop}, io.EOF, true},
		"nobody asked":        {`,"stream":true`, []string{running, stop}, io.ErrUnexpectedEOF, true},
	} {
		answer := start(t, parse(t, body(test.members)), chat.Progress{})
		(&client{t: t}).feed(answer, test.chunks...)
		next, _ := answer.Next(test.cause)
		assert.Nil(t, next, name)
		_, err := answer.End()
		assert.Equal(t, test.whole, err == nil, name)
	}
}
