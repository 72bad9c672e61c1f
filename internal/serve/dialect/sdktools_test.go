//go:build long

package dialect_test

import (
	"encoding/json"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3/responses"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// Each type of tool is offered as a function. Its call comes back as the SDK's own item,
// and goes to the model again as the call that it made.
func TestEveryToolThatAResponsesClientRuns(t *testing.T) {
	for _, test := range []struct {
		tool, function, arguments string
		item                      any
		want                      string
	}{
		{`{"type":"function","name":"f"}`, "f", `{"x":1}`, responses.ResponseFunctionToolCall{}, `{"name":"f","arguments":"{\"x\":1}"}`},
		{
			`{"type":"namespace","name":"notes","tools":[{"type":"function","name":"add"}]}`, "notes__add", `{}`,
			responses.ResponseFunctionToolCall{}, `{"name":"add","namespace":"notes"}`,
		},
		{`{"type":"custom","name":"sql"}`, "sql", `{"input":"SELECT \"a\""}`, responses.ResponseCustomToolCall{}, `{"input":"SELECT \"a\""}`},
		{
			`{"type":"local_shell"}`, "local_shell", `{"command":["ls"],"env":{},"type":"exec"}`,
			responses.ResponseOutputItemLocalShellCall{}, `{"action":{"command":["ls"],"env":{},"type":"exec"}}`,
		},
		{`{"type":"shell"}`, "shell", `{"commands":["ls"]}`, responses.ResponseFunctionShellToolCall{}, `{"action":{"commands":["ls"]}}`},
		{
			`{"type":"apply_patch"}`, "apply_patch", `{"type":"delete_file","path":"a"}`,
			responses.ResponseApplyPatchToolCall{}, `{"operation":{"type":"delete_file","path":"a"}}`,
		},
		{`{"type":"computer"}`, "computer", `{"actions":[{"type":"wait"}]}`, responses.ResponseComputerToolCall{},
			`{"actions":[{"type":"wait"}]}`},
		{`{"type":"computer_use_preview"}`, "computer", `{"type":"wait"}`, responses.ResponseComputerToolCall{}, `{"action":{"type":"wait"}}`},
		{`{"type":"tool_search","execution":"client"}`, "tool_search", `{"q":"a"}`, responses.ResponseToolSearchCall{},
			`{"arguments":{"q":"a"}}`},
	} {
		tools := `"tools":[` + test.tool + `],`
		translator, request := ask(t, dialect.ResponsesPath, tools+`"input":"hi"`)
		assert.Equal(t, test.function, request.Get("tools.0.function.name").Str)
		item := whole(t, translator, calling(test.function, test.arguments, "tool_calls")).Get("output.0")
		for name, want := range gjson.Parse(test.want).Map() {
			assert.JSONEq(t, want.Raw, item.Get(name).Raw, test.tool)
		}
		var decoded responses.ResponseOutputItemUnion
		require.NoError(t, json.Unmarshal([]byte(item.Raw), &decoded))
		assert.IsType(t, test.item, decoded.AsAny())
		for field := range reflect.TypeOf(test.item).Fields() {
			assert.True(t, field.Tag.Get("api") != "required" || item.Get(field.Tag.Get("json")).Exists(), "%s lacks %s", item, field.Name)
		}

		translator, _ = ask(t, dialect.ResponsesPath, tools+`"input":"hi"`)
		streamed := events(t, translator.Lines(nil, asStream(calling(test.function, test.arguments, "tool_calls"))))
		assert.JSONEq(t, item.Raw, streamed.Get(`#(type=="response.output_item.done").item`).Raw)

		_, request = ask(t, dialect.ResponsesPath, tools+`"input":[`+item.Raw+`]`)
		again := request.Get("messages.0.tool_calls.0.function")
		assert.Equal(t, test.function, again.Get("name").Str)
		assert.JSONEq(t, test.arguments, again.Get("arguments").Str)
	}
}

// The SDK declares the input of each member of a toolset.
func TestToolsetsTakeWhatAnthropicsSDKDeclares(t *testing.T) {
	sdk := readDeclarations(t, "beta/messages/messages.d.ts")
	for group, prefix := range map[string]string{"computer": "BetaComputer", "browser": "BetaBrowser"} {
		members, _ := sdkMembers(sdk.resolve(prefix + "ToolsetConfigs"))
		for name := range members {
			tool := `{"type":"` + group + `_toolset_20260801","configs":{"` + name + `":{"enabled":true}}}`
			_, request := ask(t, dialect.MessagesPath, `"tools":[`+tool+`],"messages":[`+hello+`]`)
			typeName := prefix + regexp.MustCompile(`(^|_).`).ReplaceAllStringFunc(name, func(start string) string {
				return strings.ToUpper(strings.TrimPrefix(start, "_"))
			})
			inputs, _ := sdkMembers(sdk.resolve(typeName + "Input"))
			offered := request.Get(`tools.#(function.name=="` + group + "__" + name + `").function.parameters.properties`).Map()
			assert.ElementsMatch(t, slices.Collect(maps.Keys(inputs)), slices.Collect(maps.Keys(offered)), typeName)
		}
	}
}
