package chat_test

import (
	"encoding/json"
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
	for _, test := range []struct {
		arguments             string
		prompt, before, total int
		want                  string
	}{
		{`{"x`, 5, 8, 8, "length"},
		{`{}`, 5, 4, 7, "tool_calls"},
		{`{}`, 5, 4, 8, "length"},      // the next call had begun
		{`{"x":1}`, 5, 8, 8, "length"}, // the engine may have closed it
		{``, 96, 4, 4, "length"},       // the context is full
		{``, 90, 4, 4, "tool_calls"},
	} {
		settings := settings
		settings.ContextTokens = 100
		answer, problem := chat.NewAnswer(parse(t, body(streamed+`,"max_tokens":8`)), settings, chat.Progress{})
		require.Nil(t, problem)
		c, call := &client{t: t}, piece(0, fmt.Sprintf(`"name":"f","arguments":%q`, test.arguments))
		c.feed(answer, counted(call, test.prompt, test.before), counted(delta(0, "", "tool_calls"), test.prompt, test.total))
		c.take(answer.End())
		whole, _ := c.read()
		assert.Equal(t, test.want, whole.Choices[0].FinishReason, test)
	}
}

// piece is a chunk with one piece of a call that has no id. Its members are its function's.
func piece(choice int, members string) string {
	return delta(choice, `"tool_calls":[{"index":0,"function":{`+members+`}}]`, "")
}

const fourTools = `,"tools":[{"function":{"name":"now"}},{"function":{"name":"get"}},{"function":{"name":"get_all"}},` +
	`{"function":{"name":"delete","parameters":{"required":["path"]}}}]`

// callsAndReasons returns each choice's calls and finish reason, which must be the same for a client that streams and one that does not.
func callsAndReasons(t *testing.T, members string, chunks ...string) string {
	t.Helper()
	answer, c := start(t, parse(t, body(members)), chat.Progress{}), &client{t: t}
	c.feed(answer, chunks...)
	out, err := answer.End()
	require.NoError(t, err)
	const path = "choices.#.[message.tool_calls.#.[type,function.name,function.arguments],finish_reason]"
	got := gjson.GetBytes(out.Bytes, path).Raw

	answer = start(t, parse(t, body(streamed+members)), chat.Progress{})
	c.feed(answer, chunks...)
	c.take(answer.End())
	whole, _ := c.read()
	joined, err := json.Marshal(whole)
	require.NoError(t, err)
	assert.JSONEq(t, got, gjson.GetBytes(joined, path).Raw)
	return strings.NewReplacer(`"function",`, "", `\"`, "'", `"`, "").Replace(got)
}

func TestNoCallIsInventedMergedOrPassedOffAsWhole(t *testing.T) {
	for _, test := range []struct {
		pieces []string
		want   string
	}{
		{[]string{`"name":"get","arguments":"{\"a\":"`, `"name":"get","arguments":"1}"`, `"name":"get","arguments":""`}, "[[get,{'a':1}]],tool_calls"},
		{[]string{`"name":"get","arguments":"{}"`, `"name":"get"`, `"arguments":"{ }"`}, "[[get,{}],[get,{ }]],tool_calls"},
		{[]string{`"name":"now","arguments":""`, `"name":"delete","arguments":"{\"path\":1 }"`}, "[[now,{}],[delete,{'path':1 }]],tool_calls"},
		{[]string{`"name":"get"`, `"name":"get_all"`}, "[[get,{}],[get_all,{}]],tool_calls"},
		{[]string{`"name":"get"`, `"name":"_all"`}, "[[get_all,{}]],tool_calls"},
		{[]string{`"name":"de"`, `"name":"delete"`, `"arguments":"{\"path\":1}"`}, "[[delete,{'path':1}]],tool_calls"},
		{[]string{`"name":"get","arguments":{"a":1}`}, "[[get,{'a':1}]],tool_calls"},
		{[]string{`"name":"get","arguments":"{\"a\":\"b"`}, "[[get,{'a':'b]],length"},
		{[]string{`"name":"delete"`}, "[[delete,]],length"},
		{[]string{`"name":"get","arguments":"{a}"`}, "[[get,{a}]],tool_calls"},
	} {
		var chunks []string
		for _, members := range test.pieces {
			chunks = append(chunks, piece(0, members))
		}
		assert.Equal(t, "[["+test.want+"]]", callsAndReasons(t, fourTools, append(chunks, delta(0, "", "tool_calls"))...))
	}
}

func TestANameThatGrowsIsOneCall(t *testing.T) {
	const tools = `,"tools":[{"function":{"name":"read"%s}},{"function":{"name":"read_file"}}]`
	for id, parameters := range map[string]string{"": `,"parameters":{"required":["path"]}`, "a": ""} {
		named := func(name string) string {
			return delta(0, fmt.Sprintf(`"tool_calls":[{"index":0,"id":%q,"function":{"name":%q}}]`, id, name), "")
		}
		got := callsAndReasons(t, fmt.Sprintf(tools, parameters),
			named("read"), named("read_file"), piece(0, `"arguments":"{ }"`), delta(0, "", "tool_calls"))
		assert.Equal(t, "[[[[read_file,{ }]],tool_calls]]", got)
	}
}

func TestAToolThatNeedsArgumentsIsNeverGivenEmptyOnes(t *testing.T) {
	answer := start(t, parse(t, body(fourTools)), chat.Progress{})
	(&client{t: t}).feed(answer, piece(0, `"name":"delete"`), piece(0, `"name":"now","arguments":"{}"`))
	_, err := answer.Feed([]byte(delta(0, "", "tool_calls")))
	assert.ErrorContains(t, err, "without the arguments")
}

func TestARepeatedFinishReasonChangesNothing(t *testing.T) {
	end := delta(0, "", "tool_calls")
	assert.Equal(t, "[[[[now,{}]],tool_calls]]", callsAndReasons(t, fourTools, piece(0, `"name":"now"`), end, end))
	assert.Equal(t, "[[[[delete,]],length]]", callsAndReasons(t, fourTools, piece(0, `"name":"delete"`), end, end))
}

func TestEachChoicesCallsAreJudgedByItsOwnCount(t *testing.T) {
	got := callsAndReasons(t, fourTools+`,"n":2,"max_tokens":4`,
		counted(piece(0, `"name":"now"`), 5, 3), counted(piece(1, `"name":"now"`), 5, 4), delta(0, "", "tool_calls"), delta(1, "", "tool_calls"))
	assert.Equal(t, "[[[[now,{}]],tool_calls],[[[now,]],length]]", got)
}

func TestCallsInAReplyThatWasNotStreamedAreMendedToo(t *testing.T) {
	answer := start(t, parse(t, body(fourTools+`,"logprobs":true`)), chat.Progress{})
	_, err := answer.Feed([]byte(`{"choices":[{"finish_reason":"tool_calls","message":{"tool_calls":[
		{"id":"a","function":{"name":"now"}},{"id":"a","function":{"name":"get","arguments":"{\"a"}}]}}]}`))
	require.NoError(t, err)
	out, err := answer.End()
	require.NoError(t, err)
	choice := gjson.GetBytes(out.Bytes, "choices.0")
	assert.JSONEq(t, `["length",["{}","{\"a"]]`, choice.Get("[finish_reason,message.tool_calls.#.function.arguments]").Raw)
	assert.NotEqual(t, "a", choice.Get("message.tool_calls.1.id").Str)
}

func TestOnlyAChosenToolIsCalled(t *testing.T) {
	const named = `{"type":"function","function":{"name":"get_all"}}`
	for choice, mode := range map[string]string{
		named: "required", `{"type":"allowed_tools","allowed_tools":{"mode":"auto","tools":[` + named + `]}}`: "auto",
	} {
		request := parse(t, body(fourTools+`,"tool_choice":`+choice))
		for name, allowed := range map[string]bool{"get_all": true, "get": false, "now": false} {
			answer := start(t, request, chat.Progress{})
			_, _ = answer.Feed([]byte(callOf(name)))
			_, _ = answer.Feed([]byte(stop))
			_, err := answer.End()
			assert.Equal(t, allowed, err == nil, name)
		}
		plain := gjson.GetBytes(chat.WithPlainToolChoice(request.Body), "[tools.#.function.name,tool_choice]")
		assert.JSONEq(t, `[["get_all"],"`+mode+`"]`, plain.Raw)

		_, problem := chat.Parse([]byte(body(offersTool + `,"tool_choice":` + choice)))
		require.NotNil(t, problem)
		assert.Equal(t, "tool_choice", problem.Param)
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
