package upstream_test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

func TestAStopStringIsFoundAndNamedForLlamaCpp(t *testing.T) {
	// Bars divide the events' texts. The prefill is "END".
	for made, want := range map[string]string{
		"a|bE|N|Dc|d": "a|||b END", "a|E|Nb|!": "a||ENb| !", "aE|N": "||aEN ",
		"a!END": "a !", "END": " END", "ENDa|b": "ENDa|b| ",
	} {
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
				return
			}
			body, _ := io.ReadAll(r.Body)
			assert.NotContains(t, string(body), "stop")
			w.Header().Set("Content-Type", "text/event-stream")
			for text := range strings.SplitSeq(made, "|") {
				fmt.Fprintf(w, "data: {\"choices\":[{\"finish_reason\":null,\"delta\":{\"content\":%q}}]}\n\n", text)
			}
			fmt.Fprint(w, "data: {\"choices\":[{\"finish_reason\":\"stop\",\"delta\":{}}]}\n\n")
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		body := `{"stream":true,"stop":["END","!"],"` + chat.NameStopField + `":true,"messages":[{"role":"assistant","content":"END"}]}`
		stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(body)})
		require.NoError(t, err)
		var texts []string
		var last gjson.Result
		for data, err := stream.Next(); err == nil; data, err = stream.Next() {
			last = gjson.GetBytes(data, "choices.0")
			texts = append(texts, last.Get("delta.content").Str)
		}
		stream.Close()
		assert.Equal(t, "stop", last.Get("finish_reason").Str, made)
		assert.Equal(t, want, strings.Join(texts, "|")+" "+last.Get("stop_reason").Str, made)
	}
}

// askWithStops returns the stop strings that llama.cpp is sent, and the last event of an answer that it ends at once.
func askWithStops(t *testing.T, stops string) (sent string, last gjson.Result) {
	t.Helper()
	bodies := make(chan []byte, 1)
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
			return
		}
		body, _ := io.ReadAll(r.Body)
		bodies <- body
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(w, "data: {\"choices\":[{\"finish_reason\":\"stop\",\"delta\":{}}]}\n\n")
	})
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(`{"stream":true,"stop":` + stops + `,"` + chat.NameStopField + `":true}`)})
	require.NoError(t, err)
	defer stream.Close()
	data, err := stream.Next()
	require.NoError(t, err)
	return gjson.GetBytes(<-bodies, "stop").Raw, gjson.Parse(string(data))
}

func TestLlamaCppKeepsTheStopStringsThatItsParserWouldHide(t *testing.T) {
	const tags = `"<tool_call>","\n</think>","[TOOL_CALLS]","<|channel|>","<function=","</arg_value>","think>","<"`
	sent, _ := askWithStops(t, `["END","</answer>","I think","<target>",`+tags+`]`)
	assert.JSONEq(t, `[`+tags+`]`, sent)
}

func TestAStopStringInMarkupIsNamed(t *testing.T) {
	_, last := askWithStops(t, `["</think>"]`)
	assert.Equal(t, "</think>", last.Get("choices.0.stop_reason").Str)
}

func TestAStopStringThatTheEngineWouldHideIsNamedByItsPlace(t *testing.T) {
	const thought, text, call = `"reasoning_content":"hm"`, `"content":"a</response>"`, `"tool_calls":[{"function":{"name":"f"}}]`
	for _, test := range []struct {
		stops       string
		deltas      []string
		kept, named string
	}{
		{`"<think>","</think>"`, []string{thought}, `["<think>","</think>"]`, "</think>"},
		{`"<think>"`, []string{thought}, `["<think>"]`, ""},
		{`"</think>"`, []string{text}, `["</think>"]`, ""},
		{`"</think>"`, nil, `["</think>"]`, ""}, // thinking is off
		{`"<tool_call>"`, []string{text, call}, "", "<tool_call>"},
		{`"<tool_call>"`, []string{text}, "", ""},
		{`"</tool_call>","<tool_response>","[TOOL_CALLS]"`, []string{call}, `["</tool_call>"]`, ""},
		{`"</response>"`, []string{text}, "", "</response>"},
		{`"</answer>","</plan>","◁/think▷","[BEGIN FINAL]","cot>"`, []string{thought}, `["</plan>","◁/think▷","[BEGIN FINAL]","cot>"]`, "◁/think▷"},
		{`"</description>"`, []string{`"content":"a</description>"`}, "", "</description>"},
		{`"</tools>","</function>"`, []string{`"content":"a</tools>"`}, `["</function>"]`, "</tools>"},
		{`"</reasoning>","</thinking>"`, []string{`"content":"a</thinking>"`}, "", "</thinking>"},
	} {
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}],"chat_template":"<tool_call></tool_call><tool_response></tool_response>`+
					`</plan>◁/think▷[BEGIN FINAL]</x:cot></description></tools></function>"}`)
				return
			}
			if r.URL.Path == "/apply-template" {
				fmt.Fprint(w, `{"prompt":"</plan>[BEGIN FINAL]</x:cot></function>"}`)
				return
			}
			body, _ := io.ReadAll(r.Body)
			assert.Equal(t, test.kept, strings.NewReplacer(`\u003c`, "<", `\u003e`, ">").Replace(gjson.GetBytes(body, "stop").Raw))
			w.Header().Set("Content-Type", "text/event-stream")
			for _, delta := range test.deltas {
				fmt.Fprintf(w, "data: {\"choices\":[{\"delta\":{%s}}]}\n\n", delta)
			}
			fmt.Fprint(w, "data: {\"choices\":[{\"finish_reason\":\"stop\",\"delta\":{}}]}\n\n")
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		body := `{"stream":true,"tools":[{}],"chat_template_kwargs":{"enable_thinking":false},"stop":[` + test.stops + `],"` + chat.NameStopField + `":true}`
		stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(body)})
		require.NoError(t, err)
		var last gjson.Result
		for data, err := stream.Next(); err == nil; data, err = stream.Next() {
			last = gjson.Parse(string(data))
		}
		stream.Close()
		assert.Equal(t, test.named, last.Get("choices.0.stop_reason").Str, test)
		assert.False(t, last.Get("choices.0.delta.tool_calls").Exists())
	}
}

// namedStop returns the stop string that is named for an answer with a tag in it, from an engine whose prompts end in opening.
func namedStop(t *testing.T, opening, before, tag, members string) (named string) {
	t.Helper()
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || r.URL.Path == "/apply-template" {
			fmt.Fprintf(w, `{"data":[{"id":"m","owned_by":"llamacpp"}],"chat_template":%q,"prompt":%q}`, tag, opening)
			return
		}
		body, _ := io.ReadAll(r.Body)
		content := before + tag + "b"
		if gjson.GetBytes(body, "stop.0").Exists() {
			content = before
		}
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprintf(w, "data: {\"choices\":[{\"delta\":{\"content\":%q}}]}\n\n", content)
		fmt.Fprint(w, "data: {\"choices\":[{\"finish_reason\":\"stop\",\"delta\":{}}]}\n\n")
	})
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	body := fmt.Sprintf(`{"stream":true,"stop":[%q],%q:true%s}`, tag, chat.NameStopField, members)
	stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(body)})
	require.NoError(t, err)
	defer stream.Close()
	for data, err := stream.Next(); err == nil; data, err = stream.Next() {
		named = cmp.Or(named, gjson.GetBytes(data, "choices.0.stop_reason").Str)
	}
	return named
}

func TestAStopAtTheTagOfAToolsResultIsNamed(t *testing.T) {
	for _, tag := range []string{"<tool_response>", "</tool_response>", "[TOOL_RESULTS]", "<function_results>"} {
		assert.Equal(t, tag, namedStop(t, tag, "a", tag, ""))
		assert.Equal(t, tag, namedStop(t, tag, "a", tag, `,"tools":[{}]`))
	}
}

func TestAStopAtTheTagOfACallIsNamedIfNoToolsAreOnOffer(t *testing.T) {
	for _, tag := range []string{"</tool_call>", "</function>", "</arg_value>"} {
		assert.Equal(t, tag, namedStop(t, tag, "a", tag, `,"tools":[{}],"tool_choice":"none"`))
		assert.Equal(t, tag, namedStop(t, tag, "a", tag, ""))
	}
}

func TestATagThatIsLeftToTheEngineIsNamedInPlainText(t *testing.T) {
	named := []string{namedStop(t, "", "a", "</tool_call>", `,"tools":[{}]`), namedStop(t, "", "a", "</think>", "")}
	knownbug.Expect(t, "X8108", func(t knownbug.T) { assert.Equal(t, []string{"</tool_call>", "</think>"}, named) })
}

func TestAThinkingTagInTheTextIsNamedIfThePromptHasEndedTheThinking(t *testing.T) {
	for _, tag := range []string{"</think>", "<think>"} {
		assert.Equal(t, tag, namedStop(t, "<think>\n\n</think>\n\n", "a", tag, ""))
	}
}

func TestAStopAtTheEndOfContinuedThinkingIsNamed(t *testing.T) {
	const continued = `,"chat_template_kwargs":{"enable_thinking":false},"messages":[{"role":"assistant","content":"","reasoning_content":"hm"}]`
	assert.Equal(t, "</think>", namedStop(t, "<think>", "", "</think>", continued), "some models think whatever the switch says")
}

func TestLlamaCppIsSentNoCompletionThatItWouldMisread(t *testing.T) {
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Method == http.MethodPost {
			assert.JSONEq(t, `["klm"]`, gjson.GetBytes(body, "stop").Raw)
		}
		fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
	})
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	for members, rejected := range map[string]string{
		`"echo":false,"suffix":"","best_of":1`: "", `"n":2,"best_of":2`: "", `"echo":true`: "echo", `"suffix":"x"`: "suffix", `"best_of":2`: "best_of",
	} {
		stream, err := engine.Start(t.Context(), upstream.Call{Endpoint: chat.Completions, Body: []byte(`{"stop":"klm",` + members + "}")})
		if rejected == "" {
			require.NoError(t, err)
			stream.Close()
			continue
		}
		var told *chat.Error
		require.ErrorAs(t, err, &told)
		assert.True(t, told.ClientFault())
		assert.Equal(t, rejected, told.Param)
	}
}

func TestJSONModeGetsASchemaOnLlamaCppOnlyIfThatOverridesNothing(t *testing.T) {
	for members, added := range map[string]bool{
		``: true, `,"json_schema":{},"grammar":"","tools":[]`: true, `,"tools":[{}],"tool_choice":"none"`: true,
		`,"tools":[{}]`: false, `,"tools":[{}],"tool_choice":"required"`: false, `,"grammar":"root ::= [1]"`: false, `,"json_schema":{"const":1}`: false,
		`,"messages":[{"role":"assistant","content":"a"},{"role":"user","content":"b"}]`: true,
		`,"messages":[{"role":"user","content":"b"}],"continue_final_message":true`:      false,
		`,"messages":[{"role":"user","content":"b"}],"continue_final_message":false`:     true,
		`,"messages":[{"role":"assistant","content":"Here:"}]`:                           false,
		`,"messages":[{"role":"assistant","content":"{\"a\":\"<|im_end|>"}]`:             false,
	} {
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost {
				assert.Equal(t, added, gjson.GetBytes(body, "response_format.schema").Exists(), members)
			}
			fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(`{"response_format":{"type":"json_object"}` + members + "}")})
		require.NoError(t, err)
		stream.Close()
	}
}

// The real engine aborts on this request.
func TestLlamaCppGetsNoSchemaBesideAPrefillThatHasItsEndToken(t *testing.T) {
	var sent atomic.Bool
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		sent.Store(sent.Load() || gjson.GetBytes(body, "json_schema").Exists())
		fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}],"eos_token":"<|im_end|>"}`)
	})
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	const body = `{"messages":[{"role":"assistant","content":"<|im_end|>"}],"json_schema":{"type":"object"}}`
	if stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(body)}); err == nil {
		stream.Close()
	}
	knownbug.Expect(t, "X10012", func(t knownbug.T) { assert.False(t, sent.Load()) })
}

func TestLlamaCppsTextBeforeAStopStringComesOnlyWithItsEnd(t *testing.T) {
	const stop = `data: {"choices":[{"delta":{},"finish_reason":"stop"}]}` + "\n\n"
	for end, want := range map[string]string{"": "a", stop: "a", stop + "data: [DONE]\n\n": "abstop", stop + "data: {}\n\n": "abstop"} {
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
				return
			}
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(w, `data: {"choices":[{"delta":{"content":"a"}}],"timings":{"predicted_n":1}}`+"\n\n")
			fmt.Fprint(w, `data: {"choices":[{"delta":{"content":"b"}}],"timings":{"predicted_n":4}}`+"\n\n")
			fmt.Fprint(w, end)
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(`{"stream":true,"stop":"END"}`)})
		require.NoError(t, err)
		var text []byte
		for data, err := stream.Next(); err == nil; data, err = stream.Next() {
			text = append(text, gjson.GetBytes(data, "choices.0.delta.content").Str+gjson.GetBytes(data, "choices.0.finish_reason").Str...)
		}
		stream.Close()
		assert.Equal(t, want, string(text))
	}
}

func TestLlamaCppsCounterLagsOnceItOutgrowsItsDigitsAndNoSlotsShow(t *testing.T) {
	for steps, lags := range map[string]bool{"999999": false, "1.23457e+07": true} {
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/slots":
				w.WriteHeader(http.StatusNotImplemented)
			case "/metrics":
				fmt.Fprintf(w, "llamacpp:requests_processing 1\nllamacpp:n_decode_total %s\n", steps)
			default:
				fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
			}
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		gauges, err := engine.Gauges(t.Context())
		require.NoError(t, err)
		assert.Equal(t, lags, gauges.Lagging, steps)
	}
}

func TestAStopStringInACallEndsLlamaCppsAnswer(t *testing.T) {
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
			return
		}
		for _, arguments := range []string{`{"cmd":"a E`, `ND b"}`} {
			fmt.Fprintf(w, `data: {"choices":[{"delta":{"tool_calls":[{"function":{"arguments":%q}}]}}]}`+"\n\n", arguments)
		}
	})
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(`{"stream":true,"stop":["END"],"` + chat.NameStopField + `":true}`)})
	require.NoError(t, err)
	defer stream.Close()
	var got []string
	for data, err := stream.Next(); err == nil; data, err = stream.Next() {
		choice := gjson.GetBytes(data, "choices.0")
		got = append(got, choice.Get("delta.tool_calls.0.function.arguments").Str, choice.Get("stop_reason").Str)
	}
	assert.Equal(t, []string{`{"cmd":"a E`, "", "", "END"}, got)
}
