//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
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
	chat.Chat.Path():     `"max_tokens":1,"messages":[{"role":"user","content":"hi"},{"role":"developer","content":"@@"}]`,
	dialect.MessagesPath: `"max_tokens":1,"system":"a","messages":[{"role":"user","content":"hi"},{"role":"system","content":"@@"}]`,
	dialect.ResponsesPath: `"max_output_tokens":1,"instructions":"a","input":[{"role":"developer","content":"@@"},
		{"role":"user","content":"hi"}]`,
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

// Its engine is asked for it whole, and so is silent for far longer than a stream may be.
// Beside it is a withheld call, which would explain all the tokens that the gate does not see.
func TestALongAnswerWithLogprobsRunsOnce(t *testing.T) {
	site := startTappedSite(t, func(options *local.Options) { options.Fleet.Small, options.ClockScale = 1, 2 })
	const tokens = 2400
	var neighbour sync.WaitGroup
	defer neighbour.Wait()
	neighbour.Go(func() {
		members := `%s,"user":"b","tools":[{"function":{"name":"f"}}],"sim_output_tokens":%d,"sim_tool_call_tokens":%[2]d`
		askAPI(t, site.Routers[0].URL, site.APIKey, chat.Chat.Path(), fmt.Sprintf(members, sayHi, tokens))
	})
	members := fmt.Sprintf(`%s,"logprobs":true,"sim_output_tokens":%d`, sayHi, tokens)
	status, reply := askAPI(t, site.Routers[0].URL, site.APIKey, chat.Chat.Path(), members)
	require.Equal(t, http.StatusOK, status, reply)
	assert.EqualValues(t, tokens, reply.Get("choices.0.logprobs.content.#").Int())
	assert.Len(t, site.tap.runs(""), 1)
}

func TestTranslationOnLlamaCpp(t *testing.T) {
	site, _ := startAgentSite(t, "notes__find", `{"input": "heron"}`)
	ask := func(t *testing.T, path, members string) (int, gjson.Result) {
		return askAPI(t, site.Routers[0].URL, site.APIKey, path, members)
	}
	t.Run("a template that takes one system message", func(t *testing.T) {
		status, reply := askAPI(t, "http://"+site.addresses[0], "", chat.Chat.Path(), laterInstructions[chat.Chat.Path()])
		require.NotEqual(t, http.StatusOK, status, "the engine itself must show the fault: %s", reply)
		for path, members := range laterInstructions {
			_, short := ask(t, path, members)
			_, long := ask(t, path, strings.Replace(members, "@@", "@@@@@", 1))
			const tokens = "usage.[prompt_tokens,input_tokens,cache_read_input_tokens]"
			sum := func(reply gjson.Result) (sum int64) {
				for _, count := range reply.Get(tokens).Array() {
					sum += count.Int()
				}
				return sum
			}
			assert.EqualValues(t, 3, sum(long)-sum(short), "the instruction is in the prompt: %s", long)
		}
	})
	t.Run("a custom tool in a namespace", func(t *testing.T) {
		const tools = `"tools":[{"type":"namespace","name":"notes","tools":[{"type":"custom","name":"find"}]}],`
		_, reply := ask(t, dialect.ResponsesPath, tools+`"input":"hi"`)
		call := reply.Get("output.1")
		require.Equal(t, `["custom_tool_call","notes","find","heron"]`, call.Get("[type,namespace,name,input]").Raw, reply)
		result := `{"type":"custom_tool_call_output","output":"none","call_id":` + call.Get("call_id").Raw + `}`
		_, reply = ask(t, dialect.ResponsesPath, tools+`"input":[{"role":"user","content":"hi"},`+call.Raw+","+result+`]`)
		assert.Equal(t, tinymodel.Report, strings.TrimSpace(reply.Get("output.0.content.0.text").Str))
	})
	t.Run("its grammars take every built-in tool", func(t *testing.T) {
		for path, members := range map[string]string{
			dialect.MessagesPath: `"max_tokens":1,` + sayHi + `,"tools":[{"type":"bash_20250124","name":"a"},{"type":"memory_20250818","name":"b"},
				{"type":"text_editor_20250728","name":"c"},{"type":"computer_20251124","name":"d"},{"type":"wait_20261101","name":"e"},
				{"type":"computer_toolset_20260801"},{"type":"browser_toolset_20260801"}]`,
			dialect.ResponsesPath: `"max_output_tokens":1,"input":"hi",
				"tools":[{"type":"local_shell"},{"type":"shell"},{"type":"apply_patch"},{"type":"computer"}]`,
		} {
			status, reply := ask(t, path, members)
			assert.Equal(t, http.StatusOK, status, reply)
		}
	})
	t.Run("a named tool that the model would not choose", func(t *testing.T) {
		const tools = `"tools":[{"name":"notes__find"},{"name":"stop"}],"tool_choice":{"type":"tool","name":"stop"}`
		status, reply := ask(t, dialect.MessagesPath, `"max_tokens":200,`+sayHi+","+tools)
		require.Equal(t, http.StatusOK, status, reply)
		assert.NotContains(t, reply.Get("content.#.name").Raw, "notes__find")
	})
	t.Run("a stop sequence", func(t *testing.T) {
		stop := string([]rune(tinymodel.Plan)[3:6])
		members := messageSaysHi + `,"stop_sequences":["never","` + stop + `"]`
		_, reply := ask(t, dialect.MessagesPath, members)
		assert.Equal(t, `["stop_sequence","`+stop+`"]`, reply.Get("[stop_reason,stop_sequence]").Raw, reply)
		assert.Equal(t, `["`+string([]rune(tinymodel.Plan)[:3])+`",6]`, reply.Get("[content.0.text,usage.output_tokens]").Raw)
		_, reply = ask(t, dialect.MessagesPath, members+`,"stream":true`)
		assert.Equal(t, `["stop_sequence","`+stop+`"]`, reply.Get(`#(type=="message_delta").delta.[stop_reason,stop_sequence]`).Raw, reply)
		_, reply = ask(t, dialect.MessagesPath, messageSaysHi+`,"stop_sequences":["never"]`)
		assert.Equal(t, "end_turn", reply.Get("stop_reason").Str, reply)
	})
	t.Run("a stop sequence at a call's tag", func(t *testing.T) {
		for _, tools := range []string{"", `,"tools":[{"name":"notes__find"}]`} {
			_, reply := ask(t, dialect.MessagesPath, messageSaysHi+`,"stop_sequences":["<tool_call>"]`+tools)
			assert.Equal(t, []string{"stop_sequence", "<tool_call>"}, []string{reply.Get("stop_reason").Str, reply.Get("stop_sequence").Str}, reply)
			assert.Equal(t, `["`+tinymodel.Plan+`"]`, reply.Get("content.#.text").Raw)
			assert.Equal(t, `["text"]`, reply.Get("content.#.type").Raw)
		}
	})
	t.Run("a last item from the assistant", func(t *testing.T) {
		last := string([]rune(tinymodel.Plan)[:5])
		_, reply := ask(t, dialect.ResponsesPath, `"max_output_tokens":5,"input":[{"role":"user","content":"hi"},
			{"role":"assistant","content":"`+last+`"}]`)
		assert.Equal(t, last, reply.Get("output.0.content.0.text").Str, "the model begins again: %s", reply)
	})
	t.Run("a call that the cap cuts short", func(t *testing.T) {
		tokens := len([]rune(tinymodel.Plan)) + 2 // up to the tool's name
		_, reply := ask(t, dialect.MessagesPath, fmt.Sprintf(`"max_tokens":%d,%s,"tools":[{"name":"notes__find"}]`, tokens, sayHi))
		assert.Equal(t, `["max_tokens",["text"]]`, reply.Get("[stop_reason,content.#.type]").Raw, reply)
	})
}
