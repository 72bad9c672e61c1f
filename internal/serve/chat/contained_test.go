package chat

import (
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/contain"
)

func TestAPanicFailsOnlyItsAnswerAndForGood(t *testing.T) {
	contain.ReportTo(slog.New(slog.DiscardHandler))
	defer contain.ReportTo(nil)
	for name, trip := range map[string]func(a *Answer){
		"in an event": func(a *Answer) {
			a.finished = nil
			_, err := a.Feed([]byte(`{"choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}`))
			assert.Equal(t, Bug(), err)
		},
		"in a request's body": func(a *Answer) {
			a.lookups = []lookup{{}}
			assert.Nil(t, a.EngineBody())
		},
		"between two calls": func(a *Answer) {
			a.finished = nil
			_, _ = a.Next(io.EOF)
		},
		"in the engine's stream": func(a *Answer) { _, _ = a.Next(Bug()) },
	} {
		request, _ := Parse([]byte(`{"model":"m","stream":true,"messages":[{"role":"user","content":"hi"}]}`))
		a, problem := NewAnswer(request, Settings{}, Progress{})
		require.Nil(t, problem)
		trip(a)
		next, err := a.Next(io.EOF)
		assert.Nil(t, next, name)
		assert.Equal(t, Bug(), err, name)
		_, err = a.End()
		assert.Equal(t, Bug(), err, name)
	}
	_, problem := NewAnswer(nil, Settings{}, Progress{})
	assert.Equal(t, Bug(), problem)
}
