package gate

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAcceptedAnswerIsNotCutShortWhenOthersFillItsGate(t *testing.T) {
	const tokens = 2000
	request, problem := chat.Parse([]byte(`{"model":"large","stream":true,"logprobs":true,"messages":[{"role":"user","content":"hi"}]}`))
	require.Nil(t, problem)
	g := &Gate{Options: Options{Log: slog.New(slog.DiscardHandler)}, memory: newMemory(512 << 20)}
	r := &run{in: &instance{gate: g}, body: g.memory.runs.Share("one")}
	r.answer, problem = chat.NewAnswer(request, chat.Settings{Model: "m"}, chat.Progress{})
	require.Nil(t, problem)
	event := []byte(`{"model":"m","choices":[{"index":0,"delta":{"content":"a"},"logprobs":{"content":["` + strings.Repeat("x", 1000) + `"]}}]}`)
	require.NoError(t, r.feed(event))

	others := g.memory.runs.Share("others")
	others.Set(runCopies * g.memory.runs.Limit())
	for k := 1; k < tokens; k++ {
		require.NoError(t, r.feed(event), "at token %d", k)
	}
}
