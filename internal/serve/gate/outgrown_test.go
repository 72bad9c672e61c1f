package gate

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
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
	require.NoError(t, r.feed(event, false))

	others := g.memory.runs.Share("others")
	others.Set(runCopies * g.memory.runs.Limit())
	for k := 1; k < tokens; k++ {
		require.NoError(t, r.feed(event, false), "at token %d", k)
	}
}

func TestAnAnswerThatIsBeingReadStaysOnAFullGate(t *testing.T) {
	const tokens = 8000
	request, problem := chat.Parse([]byte(`{"model":"large","stream":true,"logprobs":true,"messages":[{"role":"user","content":"hi"}]}`))
	require.Nil(t, problem)
	g := &Gate{memory: newMemory(512 << 20)}
	r := &run{in: &instance{gate: g}, body: g.memory.runs.Share("one")}
	r.body.Set(4 << 20)
	for _, others := range []budget.Share{g.memory.runs.Share("others"), g.memory.owed.Share("others")} {
		others.Set(g.memory.runs.Limit())
	}
	r.answer, problem = chat.NewAnswer(request, chat.Settings{Pool: fleet.Large, Model: "m"}, chat.Progress{})
	require.Nil(t, problem)
	rd := r.addReader(nil, chat.Progress{})
	event := []byte(`{"model":"m","choices":[{"index":0,"delta":{"content":"a"},"logprobs":{"content":["` + strings.Repeat("x", 1000) + `"]}}]}`)
	for k := range tokens {
		require.NoError(t, r.feed(event, false), "at token %d", k)
		require.False(t, r.withholds(), "at token %d", k)
		rd.reached(rd.pending.Mark)
		rd.pending = gatelink.Events{}
	}
	assert.LessOrEqual(t, r.keptBytes, 2<<20)

	replay := func(answer *chat.Answer, from chat.Progress) (text string, scored int) {
		out, err := answer.Replay(from)
		require.NoError(t, err)
		for line := range strings.Lines(string(out.Bytes)) {
			text += gjson.Get(strings.TrimPrefix(line, "data: "), "choices.0.delta.content").Str
		}
		return text, strings.Count(string(out.Bytes), `"logprobs"`)
	}
	unpacked, err := r.answer.Pack().Unpack()
	require.NoError(t, err)
	for _, answer := range []*chat.Answer{r.answer, unpacked} {
		text, _ := replay(answer, chat.Progress{})
		assert.Equal(t, strings.Repeat("a", tokens), text, "a repeat gets all the text")
	}

	unread := 0
	for err == nil {
		err = r.feed(event, false)
		unread++
	}
	require.ErrorIs(t, err, errOutgrown)
	_, scored := replay(r.answer, rd.progress())
	assert.Equal(t, unread, scored, "a reader that has fallen behind loses no logprobs")
}
