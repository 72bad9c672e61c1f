package gate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAReaderOfLogprobsCatchesUpInPartsThatNeedNoRoom(t *testing.T) {
	request, problem := chat.Parse([]byte(`{"model":"large","stream":true,"logprobs":true,"messages":[{"role":"user","content":"hi"}]}`))
	require.Nil(t, problem)
	g := &Gate{memory: newMemory(512 << 20)}
	r := &run{in: &instance{gate: g}, body: g.memory.runs.Share("one")}
	r.answer, problem = chat.NewAnswer(request, chat.Settings{Pool: fleet.Large, Model: "m", EventIDs: true}, chat.Progress{})
	require.Nil(t, problem)
	prompt, slow := r.addReader(nil, chat.Progress{}), r.addReader(nil, chat.Progress{})
	var resumed *reader
	events, texts := map[*reader][]byte{}, map[*reader][]byte{}
	read := func(rd *reader) (final bool) {
		require.LessOrEqual(t, r.replayBytes(rd), smallBytes, "it would be charged")
		part, failure := r.take(rd)
		require.Nil(t, failure)
		if part == nil {
			return false
		}
		require.Less(t, len(part.Bytes), 2*smallBytes)
		if part.WholeText {
			texts[rd] = nil
		}
		events[rd], texts[rd] = append(events[rd], part.Bytes...), append(texts[rd], part.Text...)
		return part.Final
	}
	for k := range 3000 {
		field, word := "content", fmt.Sprint(" w", k)
		if k < 1000 {
			field = "reasoning_content"
		}
		if k%5 > 2 {
			word = ""
		}
		require.NoError(t, r.feed(fmt.Appendf(nil, `{"model":"m","choices":[{"index":0,"delta":{%q:%q},"logprobs":{"content":[%q]}}]}`,
			field, word, strings.Repeat("x", 1000)), false))
		read(prompt)
		if k == 1500 {
			resumed = &reader{from: prompt.progress(), behind: true}
			events[resumed] = slices.Clone(events[prompt])
		}
		if k%300 == 0 {
			read(slow)
		}
	}
	require.NoError(t, r.feed([]byte(`{"model":"m","choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}`), false))
	out, err := r.answer.End()
	require.NoError(t, err)
	prompt.add(out)
	r.ended = true
	require.True(t, read(prompt))
	for name, rd := range map[string]*reader{"slow": slow, "resumed": resumed, "repeat": {behind: true}} {
		for parts := 0; !read(rd); parts++ {
			require.Less(t, parts, 100, name)
		}
		assert.True(t, slices.Equal(events[prompt], events[rd]), name)
		assert.Equal(t, string(texts[prompt]), string(texts[rd]), name)
	}
}
