package dialect_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// calling is a chat response with one call.
func calling(function, arguments, finishReason string) string {
	return `{"id":"chatcmpl-7","choices":[{"finish_reason":"` + finishReason + `","message":{"tool_calls":[{"id":"c","function":{"name":"` +
		function + `","arguments":` + strconv.Quote(arguments) + `}}]}}]}`
}

// asStream is a chat response as a stream of one chunk.
func asStream(response string) []byte {
	return []byte("data: " + strings.Replace(response, `"message"`, `"delta"`, 1) + "\n\ndata: [DONE]\n\n")
}

func whole(t *testing.T, translator *dialect.Translator, response string) gjson.Result {
	t.Helper()
	body, err := translator.Whole([]byte(response))
	require.Nil(t, err)
	return gjson.ParseBytes(body)
}

func TestEveryToolThatAMessagesClientRuns(t *testing.T) {
	for _, test := range []struct{ tool, function, parameter, want string }{
		{`{"type":"bash_20250124","name":"bash"}`, "bash", "command", `["bash"]`},
		{`{"type":"text_editor_20250124","name":"str_replace_editor"}`, "str_replace_editor", "new_str", `["str_replace_editor"]`},
		{`{"type":"text_editor_20990101","name":"edit"}`, "edit", "insert_text", `["edit"]`},
		{`{"type":"memory_20250818","name":"memory"}`, "memory", "old_path", `["memory"]`},
		{`{"type":"computer_20251124","name":"computer","enable_zoom":true}`, "computer", "region", `["computer"]`},
		{`{"type":"computer_toolset_20260801"}`, "computer__key", "repeat", `["key","computer"]`},
		{`{"type":"browser_toolset_20260801"}`, "browser__navigate", "url", `["navigate","browser"]`},
	} {
		tools := `"tools":[` + test.tool + `],`
		translator, request := ask(t, dialect.MessagesPath, tools+`"messages":[`+hello+`]`)
		offered := request.Get(`tools.#(function.name=="` + test.function + `").function`)
		assert.True(t, offered.Get("parameters.properties."+test.parameter).Exists(), test.tool)
		content := whole(t, translator, calling(test.function, `{"x":1}`, "tool_calls")).Get("content")
		assert.Equal(t, test.want, content.Get("0.[name,toolset_name]").Raw)

		_, request = ask(t, dialect.MessagesPath, tools+`"messages":[{"role":"assistant","content":`+content.Raw+`}]`)
		assert.JSONEq(t, `{"name":"`+test.function+`","arguments":"{\"x\":1}"}`, request.Get("messages.0.tool_calls.0.function").Raw)
	}
}

func TestWhichToolsTheModelIsOffered(t *testing.T) {
	const (
		deferred  = `"tools":[{"name":"f"},{"name":"g","defer_loading":true}`
		functions = `"tools":[{"type":"function","name":"f"},{"type":"function","name":"g","defer_loading":true}`
	)
	for _, test := range []struct{ path, members, want string }{
		{dialect.MessagesPath, deferred + `],"messages":[` + hello + `]`, `["f"]`},
		{dialect.MessagesPath, deferred + `,{"type":"tool_search_tool_regex_20251119"}],"messages":[` + hello + `]`, `["f","g"]`},
		{dialect.MessagesPath, deferred + `],"messages":[{"role":"user","content":[
			{"type":"tool_result","tool_use_id":"a","content":[{"type":"tool_reference","tool_name":"g"}]}]}]`, `["f","g"]`},
		{dialect.MessagesPath, deferred + `],"messages":[` + hello + `,{"role":"system","content":[
			{"type":"tool_addition","tool":{"type":"tool_reference","name":"g"}},
			{"type":"tool_removal","tool":{"type":"tool_reference","name":"f"}}]}]`, `["g"]`},
		{dialect.ResponsesPath, functions + `,{"type":"tool_search"}],"input":"hi"`, `["f","g"]`},
		{dialect.ResponsesPath, functions + `],"input":[
			{"type":"tool_search_output","call_id":"a","tools":[{"type":"function","name":"h","defer_loading":true}]}]`, `["f","h"]`},
		{dialect.ResponsesPath, functions + `],"input":"hi","tool_choice":{"type":"allowed_tools","tools":[{"type":"function",
			"name":"g"}]}`, `["g"]`},
	} {
		_, request := ask(t, test.path, test.members)
		assert.Equal(t, test.want, request.Get("tools.#.function.name").Raw, test.members)
	}
}

func TestASearchThatCannotRunIsReported(t *testing.T) {
	translator, request := ask(t, dialect.ResponsesPath, `"input":"hi","tools":[{"type":"function","name":"f"},{"type":"web_search"}]`)
	assert.Equal(t, `["f"]`, request.Get("tools.#.function.name").Raw)
	assert.Equal(t, `["web_search"]`, whole(t, translator, calling("f", "{}", "tool_calls")).Get(dialect.OmittedToolsField).Raw)
}

func TestAModelMayLeaveOutANamespaceIfNothingIsInDoubt(t *testing.T) {
	group := func(name string) string {
		return `{"type":"namespace","name":"` + name + `","tools":[{"type":"function","name":"add"}]}`
	}
	for tools, want := range map[string]string{group("a"): `["add","a"]`, group("a") + "," + group("b"): `["add"]`} {
		translator, _ := ask(t, dialect.ResponsesPath, `"input":"hi","tools":[`+tools+`]`)
		assert.Equal(t, want, whole(t, translator, calling("add", "{}", "tool_calls")).Get("output.0.[name,namespace]").Raw)
	}
}

func TestABrokenCallNeverLooksSound(t *testing.T) {
	requests := map[string]string{
		dialect.MessagesPath:  `"tools":[{"name":"f"}],"messages":[` + hello + `]`,
		dialect.ResponsesPath: `"tools":[{"type":"custom","name":"f"}],"input":"hi"`,
	}
	for path, members := range requests {
		for _, arguments := range []string{`{"input":"a","dry_run":True}`, `{"input":"a"`, `{"input":"a"}{}`, `["a"]`, `null`} {
			translator, _ := ask(t, path, members)
			_, err := translator.Whole([]byte(calling("f", arguments, "tool_calls")))
			require.NotNil(t, err, arguments)
			assert.Equal(t, chat.CodeFailed, err.Code)

			translator, _ = ask(t, path, members)
			stream := events(t, translator.Lines(nil, asStream(calling("f", arguments, "tool_calls"))))
			assert.Contains(t, stream.Get(`#(type=="error").error.message`).Str, `the tool "f"`)
			assert.Equal(t, "[]", stream.Get(`#(type%"*delta")#`).Raw)
		}
		for _, arguments := range []string{"", `{"input":"a`} {
			translator, _ := ask(t, path, members)
			cut := whole(t, translator, calling("f", arguments, "length"))
			assert.Contains(t, []string{`["max_tokens",[]]`, `["incomplete",[]]`}, cut.Get("[stop_reason,status,content,output]").Raw)
		}
	}
	// A function's arguments are text in Responses, so its client sees what is wrong.
	for _, arguments := range []string{"", `{"a`} {
		item := whole(t, dialect.For(dialect.ResponsesPath), calling("f", arguments, "length")).Get("output.0")
		assert.Equal(t, []string{"incomplete", arguments}, []string{item.Get("status").Str, item.Get("arguments").Str})
	}
}

func TestToolsHaveLimits(t *testing.T) {
	for members, want := range map[string]string{
		strings.Repeat(`{"type":"browser_toolset_20260801"},`, 200) + `{"name":"f"}`: "limit of 4096 tools",
		`{"name":"` + strings.Repeat("a", 513) + `"}`:                                "tools[0].name must have from 1 to 512 bytes",
		`{"name":"browser__find"},{"type":"browser_toolset_20260801"}`:               "tools[1] would be offered to the model as",
	} {
		_, err := dialect.For(dialect.MessagesPath).Request([]byte(`{"model":"m","max_tokens":1,"messages":[` + hello + `],
			"tools":[` + members + `]}`))
		require.NotNil(t, err)
		assert.Contains(t, err.Message, want)
	}
}
