package e2e_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// askAPI posts a request for the small class with these members. A stream's events come back as one array.
func askAPI(t *testing.T, url, key, path, members string) (int, gjson.Result) {
	t.Helper()
	status, reply := call(t, http.MethodPost, url+path, key, `{"model":"small",`+members+`}`)
	if strings.HasPrefix(reply, "{") {
		return status, gjson.Parse(reply)
	}
	var events []string
	for line := range strings.Lines(reply) {
		if strings.HasPrefix(line, "data: {") {
			events = append(events, strings.TrimPrefix(line, "data: "))
		}
	}
	return status, gjson.Parse("[" + strings.Join(events, ",") + "]")
}

const (
	sayHi         = `"messages":[{"role":"user","content":"hi"}]`
	messageSaysHi = `"max_tokens":900,` + sayHi
)

// laterInstructions has a request in each API with an instruction that is not its first message.
var laterInstructions = map[string]string{
	chat.Chat.Path():      `"max_tokens":1,"messages":[{"role":"user","content":"hi"},{"role":"developer","content":"@@"}]`,
	dialect.MessagesPath:  `"max_tokens":1,"system":"a","messages":[{"role":"user","content":"hi"},{"role":"system","content":"@@"}]`,
	dialect.ResponsesPath: `"max_output_tokens":1,"instructions":"a","input":[{"role":"developer","content":"@@"},{"role":"user","content":"hi"}]`,
}

func TestEnginesQuirksReachNoClientUnnoticed(t *testing.T) {
	site := startTappedSite(t, laxTargets)
	const twoCalls = `,"tools":[{"name":"f"},{"name":"g"}],"sim_tool_calls":2,"sim_output_tokens":8`
	for route, url := range map[string]string{"router": site.Routers[0].URL, "connect": startConnect(t, site.Routers...)} {
		ask := func(t *testing.T, path, members string) (int, gjson.Result) {
			return askAPI(t, url, site.APIKey, path, members)
		}

		t.Run("calls with one index, by "+route, func(t *testing.T) {
			_, reply := ask(t, dialect.MessagesPath, messageSaysHi+twoCalls+`,"sim_quirk":"one_index"`)
			assert.Equal(t, `["f","g"]`, reply.Get("content.#.name").Raw, reply)
			_, reply = ask(t, dialect.MessagesPath, messageSaysHi+twoCalls+`,"sim_quirk":"one_index","stream":true`)
			assert.Equal(t, `["f","g"]`, reply.Get("#.content_block.name").Raw, reply)
		})
		t.Run("broken arguments, by "+route, func(t *testing.T) {
			status, reply := ask(t, dialect.MessagesPath, messageSaysHi+twoCalls+`,"sim_quirk":"broken_arguments"`)
			assert.Equal(t, http.StatusBadGateway, status)
			assert.Contains(t, reply.Get("error.message").Str, "True")
			_, reply = ask(t, dialect.MessagesPath, messageSaysHi+twoCalls+`,"sim_quirk":"broken_arguments","stream":true`)
			assert.Equal(t, `["error"]`, reply.Get(`#(type!="message_start")#.type`).Raw)
		})
		t.Run("a loop that the engine ends, by "+route, func(t *testing.T) {
			_, reply := ask(t, dialect.ResponsesPath, `"input":"hi","sim_output_tokens":8,"sim_quirk":"repetition"`)
			assert.Equal(t, `["incomplete","repetition"]`, reply.Get("[status,incomplete_details.reason]").Raw)
		})
		t.Run("a bad token is got past, by "+route, func(t *testing.T) {
			site.tap.script("")
			_, reply := ask(t, dialect.ResponsesPath,
				`"input":"hi","stream":true,"sim_reasoning_tokens":3,"sim_output_tokens":40,"sim_quirk":"nan_stop"`)
			last := reply.Get("@reverse.0.response")
			assert.Equal(t, simText("S", "hi", 40), last.Get("output.1.content.0.text").Str)
			assert.Equal(t, `["completed",43,3]`, last.Get("[status,usage.output_tokens,usage.output_tokens_details.reasoning_tokens]").Raw)
			assert.Len(t, site.tap.runs(""), 2)
		})
		t.Run("logprobs that a stream would lose, by "+route, func(t *testing.T) {
			_, reply := ask(t, chat.Chat.Path(), sayHi+`,"logprobs":true,"sim_output_tokens":9,"stream_interval":4`)
			assert.EqualValues(t, 9, reply.Get("choices.0.logprobs.content.#").Int())
		})
		t.Run("a template that takes one system message, by "+route, func(t *testing.T) {
			for path, members := range laterInstructions {
				site.tap.script("")
				status, reply := ask(t, path, members)
				require.Equal(t, http.StatusOK, status, reply)
				assert.Contains(t, site.tap.runs("")[0], "@@")
			}
		})
		t.Run("counts of the prompt, by "+route, func(t *testing.T) {
			site.tap.script("")
			_, reply := ask(t, dialect.CountPath, `"system":"`+strings.Repeat("a", 398)+`",`+sayHi)
			assert.JSONEq(t, `{"input_tokens":100}`, reply.Raw)
			assert.Empty(t, site.tap.runs(""))
			_, reply = ask(t, dialect.MessagesPath, messageSaysHi+`,"stream":true,"sim_output_tokens":1,"sim_prompt_tokens":4321`)
			assert.EqualValues(t, 4321, reply.Get("0.message.usage.input_tokens").Int())
		})
	}
}
