package chat_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func thought(reasoning string) string { return delta(0, `"reasoning":"`+reasoning+`"`, "") }

var stop = delta(0, "", "stop")

func (c *client) restarts() int { return strings.Count(strings.Join(c.events, ""), chat.RestartField) }

func (c *client) finish(answer *chat.Answer, chunks ...string) {
	c.t.Helper()
	c.feed(answer, append(chunks, stop)...)
	c.take(answer.End())
}

// The engine dies after each event in turn, with and without the means to continue reasoning.
func TestReasoningStreamsAndSurvivesItsEngine(t *testing.T) {
	request := parse(t, body(streamed+`,"max_tokens":9`))
	script := []string{thought("x "), thought("y "), text("a "), text("b")}
	for _, seam := range []chat.Seam{{Text: true}, {Text: true, Reasoning: true}} {
		for had := range len(script) + 1 {
			c := &client{t: t}
			c.feed(start(t, request, chat.Progress{}), append([]string{role}, script[:had]...)...)
			require.Len(t, c.events, 1+had, "nothing is held back")

			rest, done, restarts := startOn(t, seam, request, c.progress()), had, 0
			if (had == 1 || had == 2) && !seam.Reasoning {
				done, restarts = 0, 1
			}
			sent := gjson.ParseBytes(rest.EngineBody())
			assert.EqualValues(t, 9-done, sent.Get("max_tokens").Int())
			assert.Equal(t, "x y "[:2*min(done, 2)], sent.Get("messages.1.reasoning_content").Str)
			c.finish(rest, append([]string{role}, script[done:]...)...)
			c.requireText("a b", 1, 4)
			assert.Equal(t, "x y ", c.reasoning())
			assert.Equal(t, restarts, c.restarts())

			for behind := range len(c.events) + 1 {
				lagging := c.upTo(behind)
				lagging.take(rest.Replay(lagging.progress()))
				lagging.requireText("a b", 1, 4)
				assert.Equal(t, "x y ", lagging.reasoning())
			}
		}
	}
}

func TestARoutersTextNeedsNoEditingAtARestart(t *testing.T) {
	request := parse(t, body(streamed))
	var from chat.Progress
	var kept []byte
	for restarts := 0; from.CheckContinuable() == nil; restarts++ {
		require.Less(t, restarts, 20, "a request that always fails must end")
		out, err := start(t, request, from).Feed([]byte(thought(fmt.Sprint("try ", restarts))))
		require.NoError(t, err)
		kept = append(kept, out.Text...)
		var problem *chat.Error
		from, problem = chat.ParseProgress(string(out.Mark), string(kept))
		require.Nil(t, problem)
		assert.Equal(t, fmt.Sprint("try ", restarts), from.Text)
	}
}

func TestAClientMayComeBackWithoutItsReasoning(t *testing.T) {
	request, c := parse(t, body(streamed)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, thought("x"), text("a"))
	for had, content := range map[int]string{2: "", 3: "a"} {
		back := c.upTo(had)
		from, err := chat.ParseProgress(back.ids[had-1], content)
		require.Nil(t, err)
		back.finish(startOn(t, chat.Seam{Text: true, Reasoning: true}, request, from), []string{thought("x"), text("a"), text("b")}[2*len(content):]...)
		back.requireText("ab", 1, 3)
		assert.Equal(t, 3-had, back.restarts())
	}
}

func TestThinkingIsNeverAnAnswer(t *testing.T) {
	proved := chat.Seam{Text: true, Mislabels: true}
	long := func(then ...string) []string { return append(slices.Repeat([]string{thought("c")}, 40), then...) }
	for name, test := range map[string]struct {
		seam          chat.Seam
		chunks        []string
		rest, failure string
	}{
		"the rest of the text, mislabelled": {seam: proved, chunks: []string{thought("c"), thought("d")}, rest: "cd"},
		"written inside a block":            {seam: proved, chunks: []string{thought("c"), text("Another answer")}, failure: "thought again"},
		"a new turn with the same text":     {chunks: []string{thought("Hm "), text("a"), text("bc")}, rest: "c"},
		"a new turn with other text":        {chunks: []string{thought("Hm "), text("a"), text("c")}, failure: "wrote another"},
		"a long rest, mislabelled":          {seam: proved, chunks: long(), rest: strings.Repeat("c", 40)},
		"long thinking, then the same text": {chunks: long(text("a"), text("bc")), rest: "c"},
		"long thinking, then other text":    {chunks: long(text("a"), text("c")), failure: "wrote another"},
		"long thinking and nothing else":    {chunks: long(stop), failure: "wrote another"},
		"a new turn that only thinks":       {chunks: []string{thought("Hm "), stop}, failure: "wrote another"},
	} {
		t.Run(name, func(t *testing.T) {
			request, c := parse(t, body(streamed)), &client{t: t}
			c.feed(start(t, request, chat.Progress{}), role, thought("Okay so"), text("ab"))
			rest, last := startOn(t, test.seam, request, c.progress()), len(test.chunks)-1
			c.feed(rest, append([]string{role}, test.chunks[:last]...)...)
			out, err := rest.Feed([]byte(test.chunks[last]))
			if test.failure != "" {
				require.ErrorContains(t, err, test.failure)
				return
			}
			c.take(out, err)
			assert.Equal(t, "Okay soab"+test.rest, c.progress().Text, "the text comes as it is made")
			c.finish(rest)
			assert.Equal(t, "Okay so", c.reasoning())
		})
	}
}

func TestTextThatIsWrittenAgainHasItsLogprobsOnce(t *testing.T) {
	token := func(content string) string {
		return fmt.Sprintf(`{"choices":[{"index":0,"delta":{"content":%q},"logprobs":{"content":[{"token":%[1]q}]}}]}`, content)
	}
	request, c := parse(t, body(streamed+`,"logprobs":true`)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, token("a"), token("b"))
	c.finish(startOn(t, chat.Seam{}, request, c.progress()), role, token("a"), token("b"), token("c"))
	assert.Equal(t, `["a","b","c"]`, gjson.Get("["+strings.Join(c.events[:len(c.events)-1], ",")+"]", "#.choices.0.logprobs.content.0.token").Raw)
}

func TestReasoningStreamsBeforeConstrainedOutput(t *testing.T) {
	request, c := parse(t, body(streamed+`,"response_format":{"type":"json_object"}`)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, thought("x"), text("{"))
	require.Len(t, c.events, 2)
	c.finish(startOn(t, chat.Seam{Text: true, Reasoning: true}, request, c.progress()), role, thought("y"), text("{}"))
	c.requireText("{}", 1, 2)
	assert.Equal(t, "y", c.reasoning())
}

func TestHiddenReasoningIsHiddenAtTheGate(t *testing.T) {
	answer, c := start(t, parse(t, body(streamed+`,"include_reasoning":false`)), chat.Progress{}), &client{t: t}
	assert.NotContains(t, string(answer.EngineBody()), "include_reasoning")
	c.feed(answer, role, thought("secret"), delta(0, `"reasoning":"secret","content":"a"`, ""))
	assert.Equal(t, "a", c.progress().Text)
	assert.NotContains(t, strings.Join(c.events, ""), "secret")
}

func TestTheFirstOfSeveralChoicesStreams(t *testing.T) {
	request, c := parse(t, body(streamed+`,"n":3,"max_tokens":5`)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, delta(1, `"content":"lost"`, ""), text("a"), delta(2, `"content":"lost"`, "stop"))
	require.Len(t, c.events, 2)

	rest := start(t, request, c.progress())
	assert.Equal(t, "[1,4]", gjson.GetBytes(rest.EngineBody(), "[n,max_tokens]").Raw)
	c.feed(rest, role, text("b"), stop)
	others, err := rest.Next(io.EOF)
	require.NoError(t, err)
	assert.Equal(t, "[2,5,1]", gjson.GetBytes(others, "[n,max_tokens,messages.#]").Raw)
	c.finish(rest, delta(1, `"content":"d"`, "stop"), role, text("c"))
	whole, _ := c.read()
	for index, want := range []string{"ab", "c", "d"} {
		assert.Equal(t, want, whole.Choices[index].Message.Content)
	}
	assert.EqualValues(t, 4, whole.Usage.CompletionTokens)
}

func TestTheFirstChoicesLastTextDoesNotWaitForTheOthers(t *testing.T) {
	request, c := parse(t, body(streamed+`,"n":2,"max_tokens":2`)), &client{t: t}
	answer := start(t, request, chat.Progress{})
	last := strings.Replace(delta(0, `"content":"b"`, "length"), `"logprobs"`, `"stop_reason":7,"logprobs"`, 1)
	c.feed(answer, role, text("a"), delta(1, `"content":"c"`, ""), last)
	require.Len(t, c.events, 3)
	assert.Contains(t, c.events[2], `"content":"b"`)
	assert.NotContains(t, c.events[2], "length", "the answer is not whole yet")

	moved := c.upTo(3)
	moved.finish(start(t, request, moved.progress()), text("cd"))
	c.feed(answer, delta(1, `"content":"d"`, "stop"))
	c.take(answer.End())
	assert.Contains(t, strings.Join(c.events, ""), `"finish_reason":"length","stop_reason":7`)
	for _, reader := range []*client{c, moved} {
		whole, _ := reader.read()
		require.Len(t, whole.Choices, 2)
		assert.Equal(t, "ab", whole.Choices[0].Message.Content)
		assert.Equal(t, "length", whole.Choices[0].FinishReason)
		assert.Equal(t, "cd", whole.Choices[1].Message.Content)
	}
}

func TestLogprobsStreamAndComeOnce(t *testing.T) {
	token := func(content string, count int) string {
		return counted(fmt.Sprintf(`{"choices":[{"index":0,"delta":{"content":%q},"logprobs":{"content":[{"token":"%d"}]}}]}`, content, count), 1, count)
	}
	request, c := parse(t, body(streamed+`,"logprobs":true`)), &client{t: t}
	answer := start(t, request, chat.Progress{})
	c.feed(answer, role, token("a", 1), token("", 2), token("世", 3), token("", 4))
	require.Len(t, c.events, 4, "a token without text may belong to a tool call")
	c.finish(answer)
	for behind := range len(c.events) {
		lagging := c.upTo(behind)
		lagging.take(answer.Replay(lagging.progress()))
		assert.Equal(t, c.events, lagging.events)
	}
}

func TestALastMessageFromTheAssistantMeansWhatTheEngineTakesItFor(t *testing.T) {
	request := parse(t, `{"model":"m","stream":true,"messages":[{"role":"user","content":"hi"},{"role":"assistant","content":"Well"}]}`)
	c := &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, text(", no"))
	for prefill, want := range map[bool]string{true: `["hi","Well, no"]`, false: `["hi","Well",", no"]`} {
		assert.Equal(t, want, gjson.GetBytes(startOn(t, chat.Seam{Text: true, Prefill: prefill}, request, c.progress()).EngineBody(), "messages.#.content").Raw)
	}
}

func TestAToolCallIsNeverPassedOffAsText(t *testing.T) {
	request := parse(t, body(streamed+`,"tools":[{"function":{"name":"look_up"}}],"chat_template_kwargs":{"thinking":true,"x":1}`))
	c := &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, thought("x"), text("a"))
	seam := chat.Seams{On: chat.Seam{Text: true}, Off: chat.Seam{Text: true, ThinkingOff: true}}.For(request, c.progress())
	called, said := startOn(t, seam, request, c.progress()), startOn(t, seam, request, c.progress())
	assert.JSONEq(t, `{"enable_thinking":false,"thinking":false,"x":1}`, gjson.GetBytes(said.EngineBody(), "chat_template_kwargs").Raw)

	// These engines ignore the switch.
	c.feed(called, thought("<call>look"), thought("_up</call>"))
	_, err := called.Feed([]byte(stop))
	require.ErrorContains(t, err, "tool call")
	c.finish(said, thought("b"))
	c.requireText("ab", int64(request.PromptTokens), 3)
}

func TestAClientThatJoinsAMovedAnswerGetsItsReasoningOnceUnderItsOwnName(t *testing.T) {
	for _, name := range []string{"reasoning", "reasoning_content"} {
		request, c := parse(t, body(streamed)), &client{t: t}
		c.feed(start(t, request, chat.Progress{}), role, delta(0, `"`+name+`":"Okay so"`, ""), text("ab"))
		moved := startOn(t, chat.Seam{Text: true}, request, c.progress())
		out, err := moved.Replay(chat.Progress{})
		require.NoError(t, err)
		assert.Equal(t, 1, strings.Count(string(out.Bytes), "Okay so"), name)
		assert.Contains(t, string(out.Bytes), `"`+name+`":"Okay so"`)
	}
}
