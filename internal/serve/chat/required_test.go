package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswerWithoutTheRequiredCallDoesNotLookSound(t *testing.T) {
	const named = `{"type":"function","function":{"name":"now"}}`
	allowed := func(mode string) string {
		return `{"type":"allowed_tools","allowed_tools":{"mode":"` + mode + `","tools":[` + named + `]}}`
	}
	atStop := strings.Replace(stop, `"logprobs"`, `"stop_reason":"END","logprobs"`, 1)
	// want is the finish reason, or nothing for a failure.
	for _, test := range []struct{ choice, end, want string }{
		{`"required"`, stop, ""},
		{`"required"`, delta(0, "", "tool_calls"), ""},
		{named, stop, ""},
		{allowed("required"), stop, ""},
		{allowed("auto"), stop, "stop"},
		{`"auto"`, stop, "stop"},
		{`"required"`, atStop, "stop"},
		{`"required"`, delta(0, "", "length"), "length"},
		{`"required"`, counted(delta(0, "", "tool_calls"), 5, 9), "length"},
	} {
		answer := start(t, parse(t, body(fourTools+`,"stop":"END","max_tokens":9,"tool_choice":`+test.choice)), chat.Progress{})
		_, _ = answer.Feed([]byte(text("No.")))
		_, _ = answer.Feed([]byte(test.end))
		out, err := answer.End()
		require.Equal(t, test.want == "", err != nil, test)
		assert.Equal(t, test.want, gjson.GetBytes(out.Bytes, "choices.0.finish_reason").Str, test)
	}
}

func TestAStopStringExcusesTheRequiredCallOnAnEngineThatNamesNone(t *testing.T) {
	settings := settings
	settings.NamesNoStop = true
	for members, whole := range map[string]bool{`,"stop":"END"`: true, "": false} {
		answer, _ := chat.NewAnswer(parse(t, body(fourTools+`,"tool_choice":"required"`+members)), settings, chat.Progress{})
		_, _ = answer.Feed([]byte(stop))
		_, err := answer.End()
		assert.Equal(t, whole, err == nil, members)
	}
}

func TestAStopStringThatNobodyNamesDoesNotExcuseProseInPlaceOfACall(t *testing.T) {
	settings := settings
	settings.NamesNoStop = true
	for _, test := range []struct {
		members string
		chunks  []string
		whole   bool
	}{
		{"", []string{thought("Hm"), text(`\n`), stop}, true},
		{"", []string{text("No."), stop}, false},
		{`,"n":2`, []string{delta(1, `"content":"No."`, ""), stop, delta(1, "", "stop")}, false},
		{`,"logprobs":true`, []string{`{"choices":[{"message":{"reasoning_content":"Hm"},"finish_reason":"stop"}]}`}, true},
		{`,"logprobs":true`, []string{`{"choices":[{"message":{"content":"No."},"finish_reason":"stop"}]}`}, false},
		{`,"` + chat.NameStopField + `":true`, []string{thought("Hm"), stop}, false},
	} {
		answer, _ := chat.NewAnswer(parse(t, body(fourTools+`,"tool_choice":"required","stop":"END"`+test.members)), settings, chat.Progress{})
		for _, chunk := range test.chunks {
			_, _ = answer.Feed([]byte(chunk))
		}
		_, err := answer.End()
		assert.Equal(t, test.whole, err == nil, test)
	}
}
