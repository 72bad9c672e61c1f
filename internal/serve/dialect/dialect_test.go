package dialect_test

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

const (
	responsesRequest = `{"model":"m","instructions":"Be brief.","max_output_tokens":9,"store":true,"seed":18446744073709551615,
		"reasoning":{"effort":"low"},"text":{"format":{"type":"json_schema","name":"x","schema":{}}},
		"tools":[{"type":"function","name":"f","parameters":{}}],"tool_choice":{"type":"function","name":"f"},"input":[
		{"role":"user","content":[{"type":"input_text","text":"caf\u00e9"},{"type":"input_image","image_url":"data:image/png;base64,QQ=="}]},
		{"type":"item_reference","id":"rs_1"},{"type":"reasoning","summary":[],"content":[{"type":"reasoning_text","text":"hm"}]},
		{"type":"message","role":"assistant","content":[{"type":"output_text","text":"One "},{"type":"output_text","text":"moment."}]},
		{"type":"function_call","call_id":"c","name":"f","arguments":"{\"x\":1}"},
		{"type":"function_call_output","call_id":"c","output":"2"},{"role":"user","content":"and?"}]}`
	messagesRequest = `{"model":"m","system":[{"type":"text","text":"Be brief.","cache_control":{"type":"ephemeral"}}],"max_tokens":9,
		"seed":18446744073709551615,"output_config":{"effort":"low","format":{"type":"json_schema","schema":{}}},
		"tools":[{"name":"f","input_schema":{}}],"tool_choice":{"type":"tool","name":"f"},"messages":[
		{"role":"user","content":[{"type":"text","text":"caf\u00e9"},{"type":"image","source":{"type":"base64",
			"media_type":"image/png","data":"QQ=="}}]},
		{"role":"assistant","content":[{"type":"thinking","thinking":"hm"},{"type":"text","text":"One moment."},
			{"type":"tool_use","id":"c","name":"f","input":{"x":1}}]},
		{"role":"user","content":[{"type":"tool_result","tool_use_id":"c","content":[{"type":"text","text":"2"}]},{"type":"text",
			"text":"and?"}]}]}`
	chatRequest = `{"model":"m","max_tokens":9,"seed":18446744073709551615,"reasoning_effort":"low",
		"response_format":{"type":"json_schema","json_schema":{"name":"x","schema":{}}},
		"tools":[{"type":"function","function":{"name":"f","parameters":{}}}],"tool_choice":{"type":"function",
			"function":{"name":"f"}},"messages":[
		{"role":"system","content":"Be brief."},
		{"role":"user","content":[{"type":"text","text":"café"},{"type":"image_url","image_url":{"url":"data:image/png;base64,QQ=="}}]},
		{"role":"assistant","content":"One moment.","reasoning_content":"hm",
			"tool_calls":[{"id":"c","type":"function","function":{"name":"f","arguments":"{\"x\":1}"}}]},
		{"role":"tool","tool_call_id":"c","content":"2"},{"role":"user","content":"and?"}]}`
)

func TestAConversationBecomesChat(t *testing.T) {
	for path, body := range map[string]string{dialect.ResponsesPath: responsesRequest, dialect.MessagesPath: messagesRequest} {
		got, err := dialect.For(path).Request([]byte("\ufeff" + body))
		require.Nil(t, err)
		got, _ = sjson.DeleteBytes(got, "chat_template_kwargs") // Messages switches thinking off
		got, _ = sjson.DeleteBytes(got, chat.ImpliedSwitchField)
		assert.JSONEq(t, chatRequest, strings.Replace(string(got), `"name":"output"`, `"name":"x"`, 1), path)
		assert.Contains(t, string(got), "18446744073709551615")
	}
}

func TestMessagesSettings(t *testing.T) {
	got, err := dialect.For(dialect.MessagesPath).Request([]byte(`{"model":"m","max_tokens":9,"stream":true,"stop_sequences":["."],
		"thinking":{"type":"enabled","budget_tokens":5},"messages":[{"role":"user","content":"hi"},{"role":"assistant","content":"Well"}]}`))
	require.Nil(t, err)
	request, err := chat.Parse(got)
	require.Nil(t, err)
	assert.Equal(t, []any{chat.EffortOn, 5, true, true}, []any{request.Effort, request.ThinkingTokens, request.IncludeUsage,
		request.Continuable})
	assert.Equal(t, `[["."],true]`, gjson.GetBytes(got, "[stop,continue_final_message]").Raw)
}

func TestErrorsNameTheAPIsOwnField(t *testing.T) {
	const user = `"max_tokens":1,"messages":[{"role":"user","content":`
	for path, cases := range map[string]map[string]string{
		dialect.ResponsesPath: {
			`"input":[]`: "input", `"input":"a","background":true`: "background", `"input":"a","conversation":"c"`: "conversation",
			`"input":[{"id":"msg_1"}]`: "input[0].id", `"input":[{"role":"tool","content":""}]`: "input[0].role", `"input":"a","n":2`: "n",
			`"input":"a","tools":[{"type":"web_search"}]`: "tools[0].type", `"input":"a","max_output_tokens":0`: "max_output_tokens",
			`"input":[{"role":"user","content":[{"type":"input_file","file_id":"f"}]}]`: "input[0].content[0].file_id",
			`"input":[{"type":"function_call","name":"f","arguments":""}]`:              "input[0].call_id",
		},
		dialect.MessagesPath: {
			`"max_tokens":1`: "messages", user + `7}]`: "messages[0].content", user + `"a"}],"container":"c"`: "container",
			user + `[{"type":"image","source":{"type":"file"}}]}]`:                       "messages[0].content[0].source.type",
			user + `[{"type":"tool_result","tool_use_id":"c","content":[{"type":7}]}]}]`: "messages[0].content[0].content[0].type",
			user + `"a"}],"tools":[{"type":"web_search_20250305","name":"s"}]`:           "tools[0].type",
		},
	} {
		for members, param := range cases {
			_, err := dialect.For(path).Request([]byte(`{"model":"m",` + members + `}`))
			require.NotNil(t, err, members)
			assert.Equal(t, []any{http.StatusBadRequest, param}, []any{err.Status, err.Param})
			assert.True(t, strings.HasPrefix(err.Message, param+" "), err.Message)
		}
	}
}

func FuzzAnyRequestGivesValidJSON(f *testing.F) {
	f.Add(responsesRequest)
	f.Add(messagesRequest)
	f.Fuzz(func(t *testing.T, body string) {
		for _, path := range []string{dialect.ResponsesPath, dialect.MessagesPath} {
			if got, err := dialect.For(path).Request([]byte(body)); err == nil {
				require.True(t, json.Valid(got), "%s", got)
			}
		}
	})
}

func chunk(delta, more string) string {
	return `id: e1t` + "\n" + `data: {"id":"chatcmpl-7","object":"chat.completion.chunk","created":5,"model":"M",` +
		`"choices":[{"index":0,"delta":{` + delta + `}` + more + "}\n\n"
}

const open = `,"finish_reason":null}]`

var chatStream = chunk(`"role":"assistant"`, open) + chunk(`"reasoning":"lost"`, open) + chat.Heartbeat +
	chunk("", open+`,"ebbgate_restart":"reasoning"`) + chunk(`"reasoning_content":"hm"`, open) +
	chunk(`"content":"a\n"`, open) + chunk(`"content":"世"`, open) +
	chunk(`"tool_calls":[{"index":0,"id":"c","function":{"name":"f","arguments":"{\"x\""}},`+
		`{"index":1,"id":"d","function":{"name":"g","arguments":"{}"}}]`, open) +
	chunk(`"tool_calls":[{"index":0,"function":{"arguments":":1}"}}]`, `,"finish_reason":"tool_calls"}]`) +
	`data: {"choices":[],"usage":{"prompt_tokens":10,"completion_tokens":4,"total_tokens":14,"prompt_tokens_details":{"cached_tokens":8}}}` +
	"\n\ndata: [DONE]\n\n"

// translateStream writes a chat stream a line at a time, and returns the events that come out as one array.
func translateStream(t *testing.T, path, stream string) gjson.Result {
	translator := dialect.For(path)
	var out []byte
	for line := range strings.Lines(stream) {
		out = translator.Lines(out, []byte(line))
	}
	return events(t, out)
}

var heartbeats = regexp.MustCompile(`(?m)^:\n`)

// events returns those of a translated stream as one array.
func events(t *testing.T, out []byte) gjson.Result {
	var events []string
	for event := range strings.SplitSeq(strings.TrimSpace(heartbeats.ReplaceAllString(string(out), "")), "\n\n") {
		name, data, _ := strings.Cut(event, "\ndata: ")
		require.True(t, json.Valid([]byte(data)), event)
		require.Equal(t, "event: "+gjson.Get(data, "type").Str, name)
		events = append(events, data)
	}
	return gjson.Parse("[" + strings.Join(events, ",") + "]")
}

func TestAStreamBecomesResponses(t *testing.T) {
	events := translateStream(t, dialect.ResponsesPath, chatStream)
	for number, event := range events.Array() {
		assert.EqualValues(t, number, event.Get("sequence_number").Int())
	}
	for query, want := range map[string]string{
		`#(delta)#.[output_index,delta]`:  `[[0,"lost"],[1,"hm"],[2,"a\n"],[2,"世"],[3,"{\"x\":1}"],[4,"{}"]]`,
		`#(ebbgate_restart).output_index`: `1`,
		`#(type=="response.completed").response.[id,model,usage.input_tokens_details.cached_tokens]`: `["resp_7","M",8]`,
		`#(type=="response.completed").response.output.#.[status,content.0.text,call_id]`: `[["incomplete","lost"],["completed","hm"],
			["completed","a\n世"],["completed","c"],["completed","d"]]`,
	} {
		assert.JSONEq(t, want, events.Get(query).Raw, query)
	}
}

func TestAStreamBecomesMessages(t *testing.T) {
	events := translateStream(t, dialect.MessagesPath, chatStream)
	for query, want := range map[string]string{
		`#(content_block)#.content_block.[type,name]`: `[["thinking"],["thinking"],["text"],["tool_use","f"],["tool_use","g"]]`,
		`#(delta.partial_json)#.delta.partial_json`:   `["{\"x\":1}","{}"]`,
		`#(ebbgate_restart).index`:                    `1`,
		`#(usage).[delta.stop_reason,usage.input_tokens,usage.cache_read_input_tokens,usage.output_tokens]`: `["tool_use",2,8,4]`,
		`@reverse.0.type`: `"message_stop"`,
	} {
		assert.JSONEq(t, want, events.Get(query).Raw, query)
	}
}

func TestAFailedStreamEndsInAnErrorThatClientsRaise(t *testing.T) {
	for _, path := range []string{dialect.ResponsesPath, dialect.MessagesPath} {
		last := translateStream(t, path, chunk(`"content":"a"`, open)+string(chat.Failed("gone").Event())).Get(`#(type=="error")`)
		assert.Equal(t, `["error","gone","answer_failed"]`, last.Get("[type,error.message,error.code]").Raw)
	}
}
