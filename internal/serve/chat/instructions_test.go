package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestInstructionsGoWhereEveryTemplateReadsThem(t *testing.T) {
	const (
		user  = `{"role":"user","content":"u"}`
		later = `{"role":"system","content":"s"}`
		calls = `{"role":"assistant","tool_calls":[{"id":"a"},{"id":"b"}]}`
		tool  = `{"role":"tool","content":"t"}`
		image = `{"type":"image_url","image_url":{"url":"a"}}`
		shown = `<system>\n\ns\n\n</system>`
	)
	for messages, want := range map[string]string{
		`{"role":"developer","content":"d"},` + user: `{"role":"system","content":"d"},` + user,
		later + `,{"role":"system","name":"rules","content":[{"type":"text","text":"r"}]},` + user: `{"role":"system","content":"s\n\nrules:\n\nr"},` +
			user,
		user + "," + later + "," + user:                       `{"role":"user","content":"u\n\n` + shown + `\n\nu"}`,
		calls + "," + tool + "," + later + "," + tool:         calls + "," + tool + "," + tool + `,{"role":"user","content":"` + shown + `"}`,
		`{"role":"user","name":"ann","content":"u"},` + later: `{"role":"user","name":"ann","content":"u"},{"role":"user","content":"` + shown + `"}`,
		`{"role":"user","content":[` + image + `]},` + later: `{"role":"user","content":[` + image +
			`,{"type":"text","text":"<system>"},{"type":"text","text":"s"},{"type":"text","text":"</system>"}]}`,
		`{"role":"assistant","content":null,"refusal":"No."}`: `{"role":"assistant","content":"No.","refusal":"No."}`,
	} {
		request := parse(t, "\ufeff \n"+`{"seed":1, "messages" : [ `+messages+` ] ,"model":"m"}`)
		require.JSONEq(t, `{"seed":1,"model":"m","messages":[`+want+`]}`, string(request.Body))
		again := parse(t, string(request.Body))
		assert.Equal(t, request, again, "a gate reads what its router did")
	}
}

func TestOtherMessagesAreNotTouched(t *testing.T) {
	for _, messages := range []string{
		`{"content":[{"type":"text","text":"s"}], "role":"system"},{"role":"user","content":"\u00e9"},{"role":"ipython"}`,
		`{"role":"user","content":"u"},{"role":"system","tools":[]}`,
	} {
		assert.Equal(t, "["+messages+"]", gjson.GetBytes(parse(t, withMessages(messages)).Body, "messages").Raw)
	}
}

func TestWhatEnginesWouldIgnoreIsRejected(t *testing.T) {
	for text, param := range map[string]string{
		body(`,"functions":[{"name":"f"}]`): "functions", body(`,"web_search_options":{}`): "web_search_options",
		withMessages(`{"role":"function","name":"f"}`):          "messages[0].role",
		withMessages(`{"role":"assistant","audio":{"id":"a"}}`): "messages[0].audio",
	} {
		_, err := chat.Parse([]byte(text))
		require.NotNil(t, err, text)
		assert.Equal(t, param, err.Param)
	}
}
