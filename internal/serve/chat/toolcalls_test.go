package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestCallsStayApartHoweverAnEngineLabelsThem(t *testing.T) {
	// Each piece is its labels, its name and its arguments.
	for habit, pieces := range map[string][][3]string{
		"as it should": {{`"index":0,"id":"a",`, "f", "{"}, {`"index":1,"id":"b",`, "g", "{ "}, {`"index":0,`, "", "}"},
			{`"index":1,`, "", "}"}},
		"one index": {{`"index":0,"id":"a",`, "f", "{"}, {`"index":0,`, "", "}"}, {`"index":0,"id":"b",`, "g", "{ "},
			{`"index":0,`, "", "}"}},
		"no index":        {{`"id":"a",`, "f", "{}"}, {`"id":"b",`, "g", "{ }"}},
		"no labels":       {{"", "f", "{"}, {"", "", "}"}, {"", "g", ""}, {"", "", "{ }"}},
		"one id":          {{`"index":0,"id":"a",`, "f", "{}"}, {`"index":0,"id":"a",`, "g", "{ }"}},
		"only ids":        {{`"id":"a",`, "f", "{"}, {`"id":"b",`, "g", "{ "}, {`"id":"a",`, "", "}"}, {`"id":"b",`, "", "}"}},
		"an id each time": {{`"index":0,"id":"a",`, "f", "{"}, {`"index":0,"id":"b",`, "", "}"}, {`"index":1,"id":"c",`, "g", "{ }"}},
		"from 1":          {{`"index":1,"id":"a",`, "f", "{}"}, {`"index":2,"id":"b",`, "g", "{ }"}},
	} {
		var chunks []string
		for _, piece := range pieces {
			chunks = append(chunks, delta(0, fmt.Sprintf(`"tool_calls":[{%s"function":{"name":%q,"arguments":%q}}]`, piece[0], piece[1],
				piece[2]), ""))
		}
		chunks = append(chunks, delta(0, "", "tool_calls"))
		for _, form := range []string{streamed, ""} {
			answer, c := start(t, parse(t, body(form)), chat.Progress{}), &client{t: t}
			c.feed(answer, chunks...)
			out, err := answer.End()
			require.NoError(t, err)
			calls := gjson.GetBytes(out.Bytes, "choices.0.message.tool_calls")
			if form == streamed {
				c.take(out, err)
				whole, _ := c.read()
				var raw []string
				for _, call := range whole.Choices[0].Message.ToolCalls {
					raw = append(raw, fmt.Sprintf(`{"id":%q,"function":{"name":%q,"arguments":%q}}`, call.ID, call.Function.Name, call.Function.Arguments))
				}
				calls = gjson.Parse("[" + strings.Join(raw, ",") + "]")
			}
			assert.Equal(t, `[["f","{}"],["g","{ }"]]`, calls.Get("#.function.[name,arguments]").Raw, habit)
			assert.NotEqual(t, calls.Get("0.id").Str, calls.Get("1.id").Str, habit)
			assert.NotContains(t, calls.Get("#.id").Raw, `""`, habit)
		}
	}
}

func TestACallThatTheCapCutShortEndsInLength(t *testing.T) {
	for arguments, want := range map[string]string{`{"x`: "length", `{}`: "tool_calls"} {
		answer, c := start(t, parse(t, body(streamed+`,"max_tokens":4`)), chat.Progress{}), &client{t: t}
		call := fmt.Sprintf(`"tool_calls":[{"index":0,"id":"a","function":{"name":"f","arguments":%q}}]`, arguments)
		c.feed(answer, counted(delta(0, call, ""), 5, 4), delta(0, "", "tool_calls"))
		c.take(answer.End())
		whole, _ := c.read()
		assert.Equal(t, want, whole.Choices[0].FinishReason)
	}
}

func TestAStopThatNobodyAskedForIsAFailure(t *testing.T) {
	for _, test := range []struct {
		members, matched string
		fails            bool
	}{
		{"", `"NaN happened"`, true}, {`,"stop":["END"]`, `"NaN happened"`, true},
		{`,"stop":"END"`, `"END"`, false}, {`,"stop":["a","END"]`, `"END"`, false}, {`,"stop_regex":"a+"`, `"a+"`, false},
		{"", `"<|im_end|>"`, false}, {"", `151645`, false},
	} {
		answer := start(t, parse(t, body(streamed+test.members)), chat.Progress{})
		_, err := answer.Feed([]byte(`{"choices":[{"index":0,"delta":{},"finish_reason":"stop","matched_stop":` + test.matched + `}]}`))
		assert.Equal(t, test.fails, err != nil, test)
	}
}
