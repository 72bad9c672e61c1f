package router_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

var failoverCases = flag.Int("failover-cases", max(longtest.Seeds(300), 50), "random conversations for each kind of engine")

// outcome is what a client makes of a response. The first four have an entry for each choice.
type outcome struct {
	Text, Logprobs, Calls, Stop [2]string
	Usage, Error                string
}

// speaker is a client of one API.
type speaker struct {
	path    string
	request func(d draw) object
	// take adds an event, or a whole response, to the outcome.
	take func(o *outcome, data gjson.Result)
}

// draw is a random conversation, with its settings.
type draw struct {
	*rand.Rand
	tools, stops, calledBefore, streams bool
	// namesStops is set if the engine can keep a stop string in the text, and says which it met.
	namesStops bool
	// turns alternate, from the user's to the user's.
	system    string
	turns     []string
	maxTokens int
}

func newDraw(dice *rand.Rand, kind flavour) draw {
	d := draw{Rand: dice, tools: dice.IntN(2) == 0, stops: dice.IntN(4) == 0, maxTokens: 1 + dice.IntN(50)}
	d.streams, d.namesStops = dice.IntN(4) > 0, kind.stopField != ""
	d.calledBefore = d.tools && dice.IntN(2) == 0
	d.system = fmt.Sprint("Rule ", dice.Int())
	for range 1 + 2*dice.IntN(3) {
		d.turns = append(d.turns, fmt.Sprint(vocabulary[dice.IntN(len(vocabulary))], dice.Int()))
	}
	return d
}

func (d draw) messages() (messages []object) {
	for n, turn := range d.turns {
		messages = append(messages, object{"role": []string{"user", "assistant"}[n%2], "content": turn})
	}
	return messages
}

func (d draw) keepStop(request object) {
	if d.namesStops {
		request["stop"], request["include_stop_str_in_output"] = strings.Join(closingTag, ""), true
	}
}

// strain gives some requests a long row of text, and some a cap that just fits the context.
func (d draw) strain(request object) {
	if d.IntN(3) == 0 {
		request["cells"] = d.IntN(30)
	}
	if d.IntN(3) == 0 {
		request["room"] = d.maxTokens
	}
}

var lookUp = object{"type": "object", "properties": object{"n": object{"type": "integer"}}}

func chatRequest(d draw) object {
	messages := append([]object{{"role": "system", "content": d.system}}, d.messages()...)
	request := object{"max_tokens": d.maxTokens, "stream_options": object{"include_usage": true}, "thinks": d.IntN(2) == 0}
	if d.IntN(3) == 0 {
		request["chat_template_kwargs"] = object{"thinking": true}
	}
	if d.tools {
		request["tools"] = []object{{"type": "function", "function": object{"name": "look_up", "parameters": lookUp}}}
	}
	if d.calledBefore {
		call := object{"id": "c", "type": "function", "function": object{"name": "look_up", "arguments": "{}"}}
		messages = append(messages,
			object{"role": "assistant", "tool_calls": []object{call}}, object{"role": "tool", "tool_call_id": "c", "content": "7"})
	}
	if d.stops {
		request["stop"] = []string{stopWord}
	}
	request["include_reasoning"], request["logprobs"] = d.IntN(3) > 0, d.streams && d.IntN(3) == 0
	switch d.IntN(8) {
	case 0:
		request["n"], request["seed"] = 2, 7
	case 1:
		request["response_format"] = object{"type": "json_object"}
	case 2:
		d.keepStop(request)
	case 3:
		messages = append(messages, object{"role": "assistant", "content": clientsOpening})
		request["continue_final_message"], request["add_generation_prompt"], request["thinks"] = true, false, false
		delete(request, "chat_template_kwargs")
	}
	request["messages"] = messages
	return request
}

func completionRequest(d draw) object {
	request := object{"prompt": d.system + "?", "max_tokens": d.maxTokens, "stream_options": object{"include_usage": true}}
	request["n"], request["seed"] = 1+d.IntN(4)/3, 7
	if d.stops {
		request["stop"] = stopWord
	} else if d.IntN(3) == 0 {
		d.keepStop(request)
	}
	return request
}

func messagesRequest(d draw) object {
	messages, request := d.messages(), object{"system": d.system, "max_tokens": d.maxTokens}
	if d.tools {
		request["tools"] = []object{{"name": "look_up", "input_schema": lookUp}}
	}
	if d.calledBefore {
		messages = append(messages,
			object{"role": "assistant", "content": []object{{"type": "tool_use", "id": "c", "name": "look_up", "input": object{}}}},
			object{"role": "user", "content": []object{{"type": "tool_result", "tool_use_id": "c", "content": "7"}}})
	}
	if d.stops {
		request["stop_sequences"] = []string{stopWord}
	}
	switch d.IntN(4) {
	case 0, 1:
		request["thinks"], request["thinking"] = true, object{"type": "adaptive"}
	case 2:
		messages = append(messages, object{"role": "assistant", "content": clientsOpening})
	}
	request["messages"] = messages
	return request
}

func responsesRequest(d draw) object {
	input, request := d.messages(), object{"instructions": d.system, "max_output_tokens": d.maxTokens, "thinks": d.IntN(2) == 0}
	if d.tools {
		request["tools"] = []object{{"type": "function", "name": "look_up", "parameters": lookUp}}
	}
	if d.calledBefore {
		input = append(input,
			object{"type": "function_call", "call_id": "c", "name": "look_up", "arguments": "{}"},
			object{"type": "function_call_output", "call_id": "c", "output": "7"})
	}
	request["input"] = input
	return request
}

func joined(list gjson.Result) (text string) {
	for _, item := range list.Get("@flatten:{\"deep\":true}").Array() {
		text += item.String()
	}
	return text
}

func takeChat(o *outcome, data gjson.Result) {
	for _, choice := range data.Get("choices").Array() {
		index := choice.Get("index").Int()
		o.Text[index] += joined(choice.Get("[text,delta.content,message.content]"))
		o.Logprobs[index] += joined(choice.Get("logprobs.content.#.token"))
		o.Calls[index] += joined(choice.Get("[delta,message].#.tool_calls.#.function.[name,arguments]"))
		o.Stop[index] += joined(choice.Get("[finish_reason,stop_reason,matched_stop]"))
	}
	if data.Get("usage").Exists() { // how much was cached is a fact about the last engine, and may differ
		o.Usage += data.Get("usage.[prompt_tokens,completion_tokens,total_tokens,completion_tokens_details]").Raw
	}
}

func takeMessages(o *outcome, data gjson.Result) {
	o.Text[0] += joined(data.Get("[delta.text,content.#.text]"))
	o.Calls[0] += joined(data.Get(`[content_block.name,delta.partial_json,content.#(type=="tool_use")#.[name,input]]`))
	o.Stop[0] += joined(data.Get("[delta.stop_reason,delta.stop_sequence,stop_reason,stop_sequence]"))
	if data.Get("usage").Exists() {
		o.Usage = data.Get("usage.[input_tokens,output_tokens]").Raw
	}
}

// takeResponses keeps a stream's deltas as if they were a second choice, since its last event repeats the whole.
func takeResponses(o *outcome, data gjson.Result) {
	switch data.Get("type").Str {
	case "response.output_text.delta":
		o.Text[1] += data.Get("delta").Str
	case "response.function_call_arguments.delta":
		o.Calls[1] += data.Get("delta").Str
	case "response.completed", "response.incomplete":
		data = data.Get("response")
	}
	if data.Get("output").Exists() {
		o.Text[0] = joined(data.Get(`output.#(type=="message")#.content.#.text`))
		o.Calls[0] = joined(data.Get(`output.#(type=="function_call")#.[name,arguments]`))
		o.Stop[0], o.Usage = data.Get("[status,incomplete_details]").Raw, data.Get("usage").Raw
	}
}

var speakers = []speaker{
	{"/v1/chat/completions", chatRequest, takeChat},
	{"/v1/completions", completionRequest, takeChat},
	{"/v1/messages", messagesRequest, takeMessages},
	{"/v1/responses", responsesRequest, takeResponses},
}

func (s *site) converse(t *testing.T, with speaker, body []byte) (o outcome) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+with.path, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+s.secrets[0])
	response, err := s.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	defer func() { <-s.routers[0].rows }() // or a long run would fill the log
	take := func(data []byte) {
		o.Error += gjson.GetBytes(data, "error.message").Str
		with.take(&o, gjson.ParseBytes(data))
	}
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		whole, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		take(whole)
		return o
	}
	for events := sse.NewReader(response.Body); ; {
		event, err := events.Next()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return o
		}
		take(event.Data)
	}
}

func TestAFailoverAtAnyTokenChangesNothingThatTheClientGets(t *testing.T) {
	for name, kind := range flavours {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			model := &reciter{flavour: kind}
			s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) { m.large.serves.Store(model) }})
			var withText, withCalls int
			for seed := range *failoverCases {
				dice, with := rand.New(rand.NewPCG(uint64(seed), 0)), speakers[seed%len(speakers)]
				drawn := newDraw(dice, kind)
				request := with.request(drawn)
				request["model"], request["case"], request["stream"] = "large", seed, drawn.streams
				drawn.strain(request)
				body, err := json.Marshal(request)
				require.NoError(t, err)
				want := s.converse(t, with, body)
				require.Empty(t, want.Error, "%s", body)
				require.NotEmpty(t, want.Stop[0], "%s", body)
				require.NotEmpty(t, want.Usage, "%s", body)

				planned := failure{at: dice.IntN(1000), how: []step{reset, closeClean, errorEvent}[dice.IntN(3)]}
				model.failures.Store(int64(seed), planned)
				assert.Equal(t, want, s.converse(t, with, body), "seed %d: %s %s", seed, with.path, body)
				_, pending := model.failures.Load(int64(seed))
				require.False(t, pending, "the fault never fired")
				withText, withCalls = withText+min(len(want.Text[0]), 1), withCalls+min(len(want.Calls[0]), 1)
			}
			assert.Greater(t, withText, *failoverCases/2)
			assert.Greater(t, withCalls, *failoverCases/10)
		})
	}
}
