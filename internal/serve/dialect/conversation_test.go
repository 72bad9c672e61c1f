package dialect_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// ask returns a translator that has taken a request with these members, and the body that a gate would get.
func ask(t *testing.T, path, members string) (*dialect.Translator, gjson.Result) {
	t.Helper()
	if path == dialect.MessagesPath {
		members += `,"max_tokens":9`
	}
	translator := dialect.For(path)
	body, err := translator.Request([]byte(`{"model":"m",` + members + `}`))
	require.Nil(t, err)
	request, err := chat.Parse(body)
	require.Nil(t, err)
	return translator, gjson.ParseBytes(request.Body)
}

const (
	hello    = `{"role":"user","content":"hi"}`
	twoCalls = `{"role":"assistant","content":[{"type":"tool_use","id":"a","name":"f","input":{}},{"type":"tool_use","id":"b",
		"name":"f","input":{}}]}`
	picture = `{"type":"image","source":{"type":"url","url":"http://example.com/a.png"}}`
)

func TestWhatAConversationSaysReachesTheModel(t *testing.T) {
	const said = "messages.#.[role,content]"
	for name, test := range map[string]struct{ path, members, query, want string }{
		"a failed result": {
			dialect.MessagesPath, `"messages":[` + twoCalls + `,{"role":"user","content":[
				{"type":"tool_result","tool_use_id":"a","is_error":true},{"type":"tool_result","tool_use_id":"b","is_error":false,"content":"7"}]}]`,
			"messages.#.content", `["","Error: the tool call failed.","7"]`,
		},
		"an image in a result waits for the other results": {
			dialect.MessagesPath, `"messages":[` + twoCalls + `,{"role":"user","content":[
				{"type":"tool_result","tool_use_id":"a","content":[` + picture + `]},{"type":"tool_result","tool_use_id":"b"},
					{"type":"text","text":"so?"}]}]`,
			"[messages.#.role,messages.3.content.#.type]", `[["assistant","tool","tool","user"],["text","image_url","text"]]`,
		},
		"a second result of one call": {
			dialect.MessagesPath, `"messages":[` + twoCalls + `,{"role":"user","content":[{"type":"tool_result","tool_use_id":"a",
				"status":"running"}]},
				{"role":"assistant","content":"Wait."},{"role":"user","content":[{"type":"tool_result","tool_use_id":"a","content":"7"}]}]`,
			"[messages.3,continue_final_message]", `[{"role":"user","content":"A later result of tool call a:\n\n7"}]`,
		},
		"a document's title and context": {
			dialect.MessagesPath, `"messages":[{"role":"user","content":[
				{"type":"document","title":"Lease","context":"Void since May","source":{"type":"text","media_type":"text/plain","data":"Pay 5."}}]}]`,
			"messages.0.content", `"<document>\n<title>Lease</title>\n<context>Void since May</context>\n\nPay 5.\n\n</document>"`,
		},
		"two assistant messages": {
			dialect.MessagesPath, `"messages":[` + hello + `,{"role":"assistant","content":"1"},{"role":"assistant","content":"2"},` + hello + `]`,
			said, `[["user","hi"],["assistant","1\n\n2"],["user","hi"]]`,
		},
		"two assistant items": {
			dialect.ResponsesPath, `"input":[{"role":"assistant","content":"1"},{"role":"assistant","content":[{"type":"output_text","text":"2"}]}]`,
			said, `[["assistant","1\n\n2"]]`,
		},
		"text blocks are paragraphs, unless a citation split them": {
			dialect.MessagesPath, `"messages":[{"role":"assistant","content":[{"type":"text","text":"1"},{"type":"text","text":"It is "},
				{"type":"text","text":"green","citations":[{}]},{"type":"text","text":"."}]},` + hello + `]`,
			"messages.0.content", `"1\n\nIt is green."`,
		},
		"thinking on both sides of text": {
			dialect.MessagesPath, `"messages":[{"role":"assistant","content":[
				{"type":"thinking","thinking":"1"},{"type":"text","text":"a"},{"type":"thinking","thinking":"2"}]},` + hello + `]`,
			"messages.0.reasoning_content", `"1\n\n2"`,
		},
		"a later system message": {
			dialect.MessagesPath, `"system":"1","messages":[` + hello + `,{"role":"system","content":"2"}]`,
			said, `[["system","1"],["user","hi\n\n<system>\n\n2\n\n</system>"]]`,
		},
		"developer messages": {
			dialect.ResponsesPath, `"instructions":"1","input":[{"role":"developer","content":"2"},` + hello + `,` + hello + `]`,
			said, `[["system","1\n\n2"],["user","hi\n\nhi"]]`,
		},
		"the billing line": {
			dialect.MessagesPath, `"system":"x-anthropic-billing-header: cc_version=1;\nBe brief.","messages":[` + hello + `]`,
			said, `[["system","Be brief."],["user","hi"]]`,
		},
		"an earlier call whose arguments were broken": {
			dialect.ResponsesPath, `"input":[{"type":"function_call","call_id":"a","name":"f","arguments":"{x"}]`,
			"messages.0.tool_calls.0.function.arguments|@fromstr", `{"invalid_arguments":"{x"}`,
		},
		"thinking is off unless it is asked for": {
			dialect.MessagesPath, `"output_config":{"effort":"low"},"chat_template_kwargs":{"x":1},"messages":[` + hello + `]`,
			"chat_template_kwargs", `{"enable_thinking":false,"thinking":false,"x":1}`,
		},
		"the client's own switch stands": {
			dialect.MessagesPath, `"chat_template_kwargs":{"thinking":true},"messages":[` + hello + `]`, "chat_template_kwargs", `{"thinking":true}`,
		},
	} {
		_, request := ask(t, test.path, test.members)
		assert.JSONEq(t, test.want, request.Get(test.query).Raw, name)
	}
}

// An agent's cache depends on it.
func TestALaterTurnLeavesEarlierMessagesAsTheyWere(t *testing.T) {
	turns := []string{
		hello + `,{"role":"system","content":"1"}`,
		twoCalls + `,{"role":"user","content":[{"type":"tool_result","tool_use_id":"a"},{"type":"tool_result","tool_use_id":"b"}]},
			{"role":"system","content":"2"}`,
		`{"role":"assistant","content":"Done."},{"role":"system","content":"3"},` + hello,
	}
	list, earlier := "", "[]"
	for _, turn := range turns {
		_, request := ask(t, dialect.MessagesPath, `"system":"0","messages":[`+list+turn+`]`)
		messages := request.Get("messages").Raw
		assert.Equal(t, earlier[:len(earlier)-1], messages[:len(earlier)-1])
		list, earlier = list+turn+",", messages
	}
	assert.Equal(t, `["system","user","assistant","tool","tool","user","assistant","user"]`, gjson.Get(earlier, "#.role").Raw)
}

// pieces are what a client may put in a conversation. Each @ is a word of its own, and # is a call's id.
var pieces = map[string][]string{
	dialect.MessagesPath: {
		`{"role":"user","content":"@"}`, `{"role":"system","content":"@"}`, `{"role":"assistant","content":"@"}`,
		`{"role":"user","content":[{"type":"text","text":"@"},{"type":"image","source":{"type":"url","url":"@"}},{"type":"text","text":"@"}]}`,
		`{"role":"user","content":[{"type":"search_result","source":"@","title":"@","content":[{"type":"text","text":"@"}]}]}`,
		`{"role":"assistant","content":[{"type":"thinking","thinking":"@"},{"type":"text","text":"@"},{"type":"text","text":"@"}]}`,
		`{"role":"assistant","content":[{"type":"tool_use","id":"#","name":"f","input":{"a":"@"}},{"type":"text","text":"@"}]},
			{"role":"user","content":[{"type":"text","text":"@"},{"type":"tool_result","tool_use_id":"#","content":[{"type":"text","text":"@"},
			{"type":"document","title":"@","source":{"type":"base64","media_type":"application/pdf","data":"@"}}]}]}`,
	},
	dialect.ResponsesPath: {
		`{"role":"user","content":"@"}`, `{"role":"developer","content":"@"}`, `{"role":"system","content":"@"}`,
		`{"role":"user","content":[{"type":"input_text","text":"@"},{"type":"input_image","image_url":"@"}]}`,
		`{"role":"assistant","content":[{"type":"output_text","text":"@"},{"type":"refusal","refusal":"@"}]}`,
		`{"type":"reasoning","summary":[{"type":"summary_text","text":"@"},{"type":"summary_text","text":"@"}]}`,
		`{"type":"custom_tool_call","call_id":"#","name":"f","input":"@"},{"role":"developer","content":"@"},
			{"type":"custom_tool_call_output","call_id":"#","output":[{"type":"input_image","image_url":"@"},{"type":"input_text","text":"@"}]}`,
	},
}

func TestAnyConversationKeepsEveryWordInAFormThatTemplatesTake(t *testing.T) {
	word := regexp.MustCompile(`(?:^|\\n|\W)(w\d+)\b`)
	// After any system message, the user's turns alternate with the assistant's, and results follow their calls.
	strict := regexp.MustCompile(`^s?u?(a(t*)u?)*$`)
	for path, list := range map[string]string{dialect.MessagesPath: "messages", dialect.ResponsesPath: "input"} {
		for seed := range uint64(300) {
			dice, words := rand.New(rand.NewPCG(seed, 0)), []string{}
			var items []string
			for place := range 1 + dice.IntN(8) {
				item := strings.ReplaceAll(pieces[path][dice.IntN(len(pieces[path]))], "#", fmt.Sprint("c", place))
				for strings.Contains(item, "@") {
					words = append(words, fmt.Sprint("w", len(words)))
					item = strings.Replace(item, "@", words[len(words)-1], 1)
				}
				items = append(items, item)
			}
			_, request := ask(t, path, `"`+list+`":[`+strings.Join(items, ",")+`]`)
			var found []string
			for _, match := range word.FindAllStringSubmatch(request.Get("messages").Raw, -1) {
				found = append(found, match[1])
			}
			require.ElementsMatch(t, words, found, "%s", request)
			var roles []byte
			for _, role := range request.Get("messages.#.role").Array() {
				roles = append(roles, role.Str[0])
			}
			require.Regexp(t, strict, string(roles), "%s", request)
		}
	}
}

func TestCallsWhoseIDsBeginAlikeLabelTheirAttachmentsApart(t *testing.T) {
	start := strings.Repeat("x", 64)
	result := func(end string) string {
		return `{"type":"function_call_output","call_id":"` + start + end + `","output":[{"type":"input_image","image_url":"u"}]}`
	}
	body, err := dialect.For(dialect.ResponsesPath).Request([]byte(`{"model":"m","input":[` + result("a") + "," + result("b") + `]}`))
	require.Nil(t, err)
	for _, label := range []string{start + "...", start + "... (2)"} {
		assert.Equal(t, 1, strings.Count(string(body), label+","), label)
		assert.Equal(t, 1, strings.Count(string(body), label+":"), label)
	}
}
