package chat_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

var toolCalls = []string{
	delta(0, `"tool_calls":[{"index":0,"id":"a","type":"function","function":{"name":"f","arguments":""}}]`, ""),
	delta(0, `"tool_calls":[{"index":1,"id":"b","type":"function","function":{"name":"g","arguments":"{\"y\""}}]`, ""),
	delta(0, `"tool_calls":[{"index":0,"function":{"arguments":"{\"x\":1}"}}]`, ""),
	delta(0, `"tool_calls":[{"index":1,"function":{"arguments":":2}"}}]`, "tool_calls"),
}

func TestUnknownFieldsPassBothWaysByteForByte(t *testing.T) {
	members := []string{`"seed":18446744073709551615`, `"temperature":1.0000000000000000001`, `"x":{"a":[{"b":"\u00e9<"}, null]}`}
	answer := start(t, parse(t, body(streamed+","+strings.Join(members, ","))), chat.Progress{})
	c := &client{t: t}
	c.feed(answer, `{"error":null,"choices":[{"delta":{"content":"a"},"stop_reason":7}],`+strings.Join(members, ",")+`}`)
	for _, member := range members {
		assert.Contains(t, string(answer.EngineBody()), member)
		assert.Contains(t, c.events[0], member)
	}
	assert.Contains(t, c.events[0], `"stop_reason":7`)
	assert.NotContains(t, c.events[0], "error", "openai-go fails on the key alone")
}

func TestUsageIsSentOnlyIfAsked(t *testing.T) {
	answer, c := start(t, parse(t, body(`,"stream":true`)), chat.Progress{}), &client{t: t}
	c.feed(answer, counted(role, 9, 0), counted(delta(0, `"content":"a"`, "stop"), 9, 1), counted(`{"choices":[]}`, 9, 1))
	c.take(answer.End())
	assert.Len(t, c.events, 3)
	assert.NotContains(t, strings.Join(c.events, ""), "usage")
}

func TestAContinuationIsOneAnswer(t *testing.T) {
	request := parse(t, body(streamed+`,"max_completion_tokens":10,"min_tokens":6`))
	first, c := start(t, request, chat.Progress{}), &client{t: t}
	c.feed(first, counted(role, 20, 0), counted(text(`a \"b\" `), 20, 3), counted(text(`\u00e9`), 20, 4))
	_, err := first.End()
	require.ErrorIs(t, err, chat.ErrIncomplete)

	appending := chat.Seam{Text: true, Appends: true}
	second := startOn(t, appending, request, c.progress())
	assert.JSONEq(t, `{"model":"org/model 8B","stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true},
		"max_tokens":6,"min_tokens":2,"continue_final_message":true,"add_generation_prompt":false,
		"messages":[{"role":"user","content":"hi"},{"role":"assistant","content":"a \"b\" é"}]}`, string(second.EngineBody()))
	// The second engine tokenizes the text so far in its own way, and sends its role with content.
	c.feed(second, counted(role, 27, 0), counted(delta(0, `"role":"assistant","content":" c"`, ""), 27, 1))

	third := startOn(t, appending, request, c.progress())
	c.feed(third, counted(role, 28, 0), counted(delta(0, `"content":" d"`, "stop"), 28, 2), counted(`{"choices":[]}`, 28, 2))
	c.take(third.End())
	c.requireText(`a "b" é c d`, 20, 7)
}

func TestAClientsOwnPrefillIsExtended(t *testing.T) {
	request := parse(t, `{"model":"m","stream":true,"continue_final_message":true,"add_generation_prompt":false,
		"messages":[{"role":"user","content":"hi"},{"role":"assistant","name":"n","content":"Well"}]}`)
	c := &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, text(", no"))
	assert.JSONEq(t, `[{"role":"user","content":"hi"},{"role":"assistant","name":"n","content":"Well, no"}]`,
		gjson.GetBytes(start(t, request, c.progress()).EngineBody(), "messages").Raw)
}

func TestAnAnswerAtItsCapNeedsNoEngine(t *testing.T) {
	request, c := parse(t, body(streamed+`,"max_tokens":2`)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), role, text("a"), text("b"))
	rest := start(t, request, c.progress())
	require.Nil(t, rest.EngineBody())
	c.take(rest.End())
	c.requireText("ab", 1, 2)
	assert.Contains(t, c.events[3], `"length"`)
}

func TestLlamaCppTimingsCountTokensThatMadeNoChunk(t *testing.T) {
	answer := start(t, parse(t, body(streamed)), chat.Progress{})
	out, err := answer.Feed([]byte(`{"choices":[{"index":0,"delta":{"content":"世"}}],"timings":{"cache_n":4,"prompt_n":6,"predicted_n":3}}`))
	require.NoError(t, err)
	assert.Equal(t, 3, out.Tokens)
	assert.Equal(t, 10, answer.PromptTokens())
}

func TestEngineFailuresAreNeverWholeAnswers(t *testing.T) {
	for event, clientFault := range map[string]bool{
		`{"error":{"message":"boom","code":500}}`:            false,
		`{"error":"boom"}`:                                   false,
		`{"error":{"message":"too long","code":400}}`:        true,
		`{"object":"error","message":"too long","code":400}`: true,
		delta(0, "", "abort"):                                false,
		delta(1, `"content":"a"`, ""):                        false,
		`{"choices":[{"index":0,"delta":{"content":"a`:       false,
		`null`: false,
	} {
		answer := start(t, parse(t, body(streamed)), chat.Progress{})
		(&client{t: t}).feed(answer, role, delta(0, `"content":"a"`, "stop"))
		_, err := answer.Feed([]byte(event))
		require.Error(t, err, event)
		failure, _ := errors.AsType[*chat.Error](err)
		assert.Equal(t, clientFault, failure != nil && failure.ClientFault(), event)
		_, err = answer.End()
		assert.Error(t, err, "an error event spoils even a finished answer")
	}
}

func TestOutputThatCannotBeContinuedRunsAgainUnseen(t *testing.T) {
	for name, test := range map[string]struct {
		more   string
		chunks []string
	}{
		"tool calls": {`,"tools":[{}]`, append([]string{role}, toolCalls...)},
		"schema":     {`,"response_format":{"type":"json_object"}`, []string{role, text("{"), text("}"), delta(0, "", "stop")}},
		"n=2":        {`,"n":2`, []string{role, delta(1, `"role":"assistant"`, ""), delta(1, `"content":"b"`, "stop"), delta(0, `"content":"a"`, "stop")}},
	} {
		t.Run(name, func(t *testing.T) {
			request := parse(t, body(streamed+test.more))
			for death := range test.chunks {
				c, first := &client{t: t}, start(t, request, chat.Progress{})
				c.feed(first, test.chunks[:death]...)
				_, err := first.End()
				require.ErrorIs(t, err, chat.ErrIncomplete)

				second := start(t, request, c.progress())
				assert.NotContains(t, string(second.EngineBody()), "continue_final_message")
				c.feed(second, test.chunks...)
				c.take(second.End())
				require.Len(t, c.events, len(test.chunks)+2)
				for i, chunk := range test.chunks {
					assert.Equal(t, gjson.Get(chunk, "choices").Raw, gjson.Get(c.events[i], "choices").Raw)
				}
				_, roles := c.read()
				assert.Equal(t, request.Choices, roles)
			}
		})
	}
}

func TestTextBeforeAToolCallStreamsAndIsContinued(t *testing.T) {
	request, c := parse(t, body(streamed+`,"tools":[{}]`)), &client{t: t}
	first := start(t, request, chat.Progress{})
	c.feed(first, role, text("Let me look."), toolCalls[0], toolCalls[1])
	assert.Equal(t, "Let me look.", c.progress().Text)
	assert.Equal(t, 1, c.progress().Tokens, "held tokens were never sent")
}

func TestAKeyMayStreamItsTailAtItsOwnRisk(t *testing.T) {
	unsafe := settings
	unsafe.StreamUnsafe = true
	request, c := parse(t, body(streamed)), &client{t: t}
	answer, _ := chat.NewAnswer(request, unsafe, chat.Progress{})
	c.feed(answer, role, toolCalls[0], toolCalls[1])
	require.Len(t, c.events, 3)
	_, err := chat.NewAnswer(request, unsafe, c.progress())
	assert.Equal(t, chat.CodeFailed, err.Code)

	lagging := c.upTo(2)
	lagging.take(answer.Replay(lagging.progress()))
	assert.Equal(t, c.events, lagging.events)
}

func TestAResponseThatIsNotStreamedIsAssembled(t *testing.T) {
	answer, c := start(t, parse(t, body(`,"n":2`)), chat.Progress{}), &client{t: t}
	c.feed(answer, delta(1, `"role":"assistant","reasoning":"h"`, ""), role, delta(1, `"reasoning":"m","content":"a\n"`, ""))
	c.feed(answer, toolCalls...)
	c.feed(answer,
		`{"system_fingerprint":"f","choices":[{"index":1,"delta":{"content":"b"},"logprobs":{"content":[{"token":"b"}]}}]}`,
		`{"system_fingerprint":"f","choices":[{"index":1,"delta":{},"logprobs":{"content":[{"token":"c"}]},"finish_reason":"stop"}]}`,
		`{"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":9,"total_tokens":14,"prompt_tokens_details":{"cached_tokens":4}}}`)
	require.Empty(t, c.events)
	out, err := answer.End()
	require.NoError(t, err)
	assert.JSONEq(t, `{"id":`+gjson.GetBytes(out.Bytes, "id").Raw+`,"object":"chat.completion","created":1700000000,"model":"org/model 8B",
		"system_fingerprint":"f","choices":[
		{"index":0,"logprobs":null,"finish_reason":"tool_calls","message":{"role":"assistant","content":null,"tool_calls":[
			{"id":"a","type":"function","function":{"name":"f","arguments":"{\"x\":1}"}},
			{"id":"b","type":"function","function":{"name":"g","arguments":"{\"y\":2}"}}]}},
		{"index":1,"logprobs":{"content":[{"token":"b"},{"token":"c"}]},"finish_reason":"stop",
			"message":{"role":"assistant","reasoning":"hm","content":"a\nb"}}],
		"usage":{"completion_tokens_details":{"reasoning_tokens":2},
			"prompt_tokens":5,"completion_tokens":9,"total_tokens":14,"prompt_tokens_details":{"cached_tokens":4}}}`, string(out.Bytes))
	again, err := answer.Replay(chat.Progress{})
	require.NoError(t, err)
	assert.Equal(t, out.Bytes, again.Bytes)
}

func FuzzAnyEngineEventGivesValidJSON(f *testing.F) {
	f.Add(counted(text("a"), 1, 1), toolCalls[3])
	f.Add(role, `{"choices":[1,{"delta":"x","finish_reason":"stop"}],"usage":[2]}`)
	f.Fuzz(func(t *testing.T, first, second string) {
		for _, more := range []string{"", streamed} {
			answer, c := start(t, parse(t, body(more)), chat.Progress{}), &client{t: t}
			for _, event := range []string{first, second, delta(0, "", "stop")} {
				out, err := answer.Feed([]byte(event))
				if err != nil {
					return
				}
				c.take(out, nil)
			}
			out, err := answer.End()
			if more == "" {
				require.True(t, json.Valid(out.Bytes), "%s", out.Bytes)
				continue
			}
			c.take(out, err)
			for _, event := range c.events[:len(c.events)-1] {
				require.True(t, json.Valid([]byte(event)), event)
			}
		}
	})
}

func TestLlamaCppGivesUsageForEachChoice(t *testing.T) {
	answer, c := start(t, parse(t, body(streamed+`,"n":2`)), chat.Progress{}), &client{t: t}
	c.feed(answer, delta(1, `"content":"a"`, "length"), counted(`{"choices":[]}`, 21, 3),
		delta(0, `"content":"a"`, "length"), counted(`{"choices":[]}`, 21, 4))
	c.take(answer.End())
	whole, _ := c.read()
	assert.EqualValues(t, 21+7, whole.Usage.TotalTokens)
}

func TestWhatVLLMSaysOnlyBesideItsUsageIsKept(t *testing.T) {
	for _, more := range []string{"", streamed} {
		answer := start(t, parse(t, body(more)), chat.Progress{})
		(&client{t: t}).feed(answer, delta(0, `"content":"a"`, "stop"), counted(`{"choices":[],"system_fingerprint":"fp"}`, 1, 1))
		out, err := answer.End()
		require.NoError(t, err)
		assert.Equal(t, 1, strings.Count(string(out.Bytes), `"system_fingerprint":"fp"`))
	}
}

func TestAnEchoedPrefixIsDroppedButARepeatIsNot(t *testing.T) {
	long := strings.Repeat("ha ", 20)
	for _, test := range []struct {
		echoes     bool
		sent, want string
		tokens     int
	}{
		{true, "ha ha ha", "ha ha ha!", 1},
		{false, "ha ha ha", "ha ha haha ha ha!", 4},
		{false, "--", "----!", 1},
		{false, long, long + "!", 1},
		{false, long, long + long + "!", 21},
	} {
		request, c := parse(t, body(streamed)), &client{t: t}
		c.feed(start(t, request, chat.Progress{}), counted(role, 5, 0), counted(text(test.sent), 5, 3))
		rest := startOn(t, chat.Seam{Text: true, Echoes: test.echoes}, request, c.progress())
		c.finish(rest, role, counted(text(test.sent+"!"), 8, test.tokens))
		c.requireText(test.want, 5, int64(3+test.tokens))
	}
}

func TestWhitespaceThatATemplateHidIsNotRepeated(t *testing.T) {
	for _, c := range []struct {
		trims      bool
		sent, want string
		next       []string
	}{
		{true, `one `, "one two", []string{` two`}},
		{true, `one\n\n`, "one\n\ntwo", []string{`\n`, `\n`, `two`}},
		{true, `one\n`, "one\n\ntwo", []string{`\n\n`, `two`}},
		{true, `if x:\n   `, "if x:\n    y z", []string{`\n`, `   `, ` y`, ` z`}},
		{true, `y\n\n`, "y\n\n    z", []string{`\n`, `   `, ` z`}},
		{true, `y\n\n  `, "y\n\n    z", []string{`\n    z`}},
		{true, `y\n  \n`, "y\n  \nz", []string{`\n`, `  \n`, `z`}},
		{true, `one \n`, "one \ntwo", []string{`\n`, `two`}},
		{true, `one\n`, "one\ntwo", []string{` two`}},
		{true, `one `, "one \ntwo", []string{`\ntwo`}},
		{true, `one`, "one two", []string{` two`}},
		{false, `one\n`, "one\n\ntwo", []string{`\n`, `two`}},
	} {
		request, reader := parse(t, body(streamed)), &client{t: t}
		reader.feed(start(t, request, chat.Progress{}), counted(role, 5, 0), counted(text(c.sent), 5, 1))
		second := settings
		second.Seam.Trims = c.trims
		rest, err := chat.NewAnswer(request, second, reader.progress())
		require.Nil(t, err)
		for _, content := range c.next {
			reader.feed(rest, text(content))
		}
		reader.feed(rest, delta(0, "", "stop"))
		reader.take(rest.End())
		reader.requireText(c.want, 5, int64(1+len(c.next)))
	}
}
