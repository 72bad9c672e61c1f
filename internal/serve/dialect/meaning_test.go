package dialect_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func functionCall(id string) string {
	return `{"type":"function_call","call_id":"` + id + `","name":"f","arguments":"{}"}`
}

func functionOutput(id, members string) string {
	return `{"type":"function_call_output","call_id":"` + id + `",` + members + `}`
}

func TestResultsStandInTheOrderOfTheirCalls(t *testing.T) {
	_, request := ask(t, dialect.MessagesPath, `"messages":[`+twoCalls+`,{"role":"user","content":[
		{"type":"tool_result","tool_use_id":"b","content":[`+picture+`]},{"type":"tool_result","tool_use_id":"a","content":"1"}]}]`)
	assert.Equal(t, `["a","b"]`, request.Get("messages.#.tool_call_id").Raw)
	assert.Contains(t, request.Get("messages.2.content").Str, "tool call b", "the model can tell whose attachment it is")

	_, request = ask(t, dialect.ResponsesPath, `"input":[`+strings.Join([]string{
		functionCall("a"), functionCall("a"), functionCall("b"),
		functionOutput("b", `"output":"3"`), functionOutput("a", `"output":"1"`), functionOutput("a", `"output":"2"`),
	}, ",")+`]`)
	assert.Equal(t, `["","1","2","3"]`, request.Get("messages.#.content").Raw)
}

func TestTheModelIsToldOfAnUnfinishedResult(t *testing.T) {
	for status, note := range map[string]string{"in_progress": "still running", "incomplete": "did not finish", "failed": "failed"} {
		_, request := ask(t, dialect.ResponsesPath, `"input":[`+functionCall("a")+`,`+functionOutput("a", `"output":"7","status":"`+status+`"`)+`]`)
		assert.Contains(t, request.Get("messages.1.content").Str, note)
	}
}

func TestReasoningIsVoidEvenAfterItsBlankLine(t *testing.T) {
	thinks := func(plan string) string { return chunk(`"reasoning":"`+plan+`"`, open) }
	stream := thinks("first") + chunk(`"content":"\n\n"`, open) + chunk("", open+`,"`+chat.RestartField+`":"reasoning"`) +
		thinks("second") + chunk(`"content":"a"`, `,"finish_reason":"stop"}]`) + "data: [DONE]\n\n"

	output := translateStream(t, dialect.ResponsesPath, stream).Get("@reverse.0.response.output")
	assert.Equal(t, `[["reasoning","incomplete"],["reasoning","completed"],["message","completed"]]`, output.Get("#.[type,status]").Raw)
	_, request := ask(t, dialect.ResponsesPath, `"input":`+output.Raw)
	assert.Equal(t, `["second","\n\na"]`, request.Get("messages.0.[reasoning_content,content]").Raw)

	signatures := translateStream(t, dialect.MessagesPath, stream).Get("#(delta.signature)#.delta.signature")
	assert.Equal(t, `["ebbgate1:","unsigned"]`, signatures.Raw)
}

func TestOnlyALastAnswerThatSaysSomethingIsContinued(t *testing.T) {
	for last, want := range map[string]string{
		`{"role":"assistant","content":"a"}`:                              `[["user","assistant"],true]`,
		`{"role":"assistant","content":"a"},{"role":"user","content":[]}`: `[["user","assistant","user"]]`,
		`{"role":"assistant","content":[]}`:                               `[["user"]]`,
		`{"role":"assistant","content":""}`:                               `[["user"]]`,
	} {
		_, request := ask(t, dialect.MessagesPath, `"messages":[`+hello+`,`+last+`]`)
		assert.Equal(t, want, request.Get("[messages.#.role,continue_final_message]").Raw, last)
	}
}

func TestTwoToolsOfOneNameAreRejected(t *testing.T) {
	for path, members := range map[string]string{
		dialect.MessagesPath:  `"max_tokens":1,"messages":[` + hello + `],"tools":[{"name":"f","description":"1"},{"name":"f","description":"2"}]`,
		dialect.ResponsesPath: `"input":"hi","tools":[{"type":"function","name":"f","description":"1"},{"type":"function","name":"f"}]`,
	} {
		_, err := dialect.For(path).Request([]byte(`{"model":"m",` + members + `}`))
		require.NotNil(t, err, path)
		assert.Equal(t, "tools[1].name", err.Param)
	}
}

func TestAnEmptyTurnDoesNotPartAResultFromItsCall(t *testing.T) {
	for content, want := range map[string]string{
		`[]`: `["assistant","tool"]`, `""`: `["assistant","tool"]`, `[` + picture + `]`: `["assistant","user","tool"]`,
	} {
		_, request := ask(t, dialect.MessagesPath, `"messages":[
			{"role":"assistant","content":[{"type":"tool_use","id":"a","name":"f","input":{}}]},{"role":"user","content":`+content+`},
			{"role":"user","content":[{"type":"tool_result","tool_use_id":"a","content":"7"}]}]`)
		assert.Equal(t, want, request.Get("messages.#.role").Raw, content)
	}
}

func TestAResultMayHaveAStatusOfItsClientsOwn(t *testing.T) {
	for status, want := range map[string]string{
		"": "7", "success": "7", "OK": "7", "error": "Error: the tool call failed.\n\n7",
		`timed \"out\"`: "The status of the tool call is: timed \"out\"\n\n7",
	} {
		_, request := ask(t, dialect.ResponsesPath, `"input":[`+functionCall("a")+`,`+functionOutput("a", `"output":"7","status":"`+status+`"`)+`]`)
		assert.Equal(t, want, request.Get("messages.1.content").Str, status)
	}
}
