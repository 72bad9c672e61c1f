//go:build long

package answers_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"
)

// This file puts one question in each of the four APIs, and reads their answers into one form.

type members = map[string]any

const (
	chatAPI        = "/v1/chat/completions"
	completionsAPI = "/v1/completions"
	messagesAPI    = "/v1/messages"
	responsesAPI   = "/v1/responses"
)

// question is a request, whatever its API.
type question struct {
	API, Script             string
	Stream, Tools, Logprobs bool
	// Sampling, if set, replaces the temperature of 0.
	Sampling members
	// Written is the arguments of the call in its script, if the test has noted them.
	Written string
	// Thinks is the template's switch.
	Thinks                             bool
	Stop                               []string
	Choices, MaxTokens, TruncateTokens int
}

// answer is what a caller uses of a reply.
type answer struct {
	Choices              []choice
	PromptTokens, Tokens int64
	Error                string
}

type choice struct {
	Reasoning, Text, Finish string
	Calls                   []toolCall
	// Logprobs are the tokens that came with one.
	Logprobs []string
	// PromptIDs has the length of each list of the prompt's ids that came with it.
	PromptIDs []int64
}

type toolCall struct{ Name, Arguments string }

func (q question) body(model string) members {
	schema := members{"type": "object", "properties": members{}}
	body := members{"model": model, "stream": q.Stream, "temperature": 0, "chat_template_kwargs": members{"enable_thinking": q.Thinks}}
	prompt, tool, names := any([]members{{"role": "user", "content": q.Script}}), members{}, [3]string{"messages", "max_tokens", "stop"}
	switch q.API {
	case messagesAPI:
		tool, names[2] = members{"name": "run", "input_schema": schema}, "stop_sequences"
	case responsesAPI:
		tool, names = members{"type": "function", "name": "run", "parameters": schema, "strict": false}, [3]string{"input", "max_output_tokens", "stop"}
	case completionsAPI:
		prompt, names[0] = q.Script, "prompt"
	default:
		tool = members{"type": "function", "function": members{"name": "run", "parameters": schema}}
	}
	body[names[0]] = prompt
	for _, optional := range []struct {
		asked bool
		members
	}{
		{q.Sampling != nil, q.Sampling},
		{q.MaxTokens > 0, members{names[1]: q.MaxTokens}},
		{q.TruncateTokens > 0, members{"truncate_prompt_tokens": q.TruncateTokens}},
		{len(q.Stop) > 0, members{names[2]: q.Stop}},
		{q.Tools && q.Sampling["tools"] == nil, members{"tools": []members{tool}}},
		{q.Choices > 1, members{"n": q.Choices, "temperature": 0.5, "seed": 7}},
		{q.Stream && !q.translated(), members{"stream_options": members{"include_usage": true}}},
		{q.Logprobs && q.API == chatAPI, members{"logprobs": true, "top_logprobs": 2}},
		{q.Logprobs && q.API == completionsAPI, members{"logprobs": 1}},
	} {
		if optional.asked {
			maps.Copy(body, optional.members)
		}
	}
	return body
}

func (q question) translated() bool { return q.API == messagesAPI || q.API == responsesAPI }

// ask never fails: whatever goes wrong is the answer's Error.
func (q question) ask(url, key, model, requestID string) answer {
	a := answer{Choices: make([]choice, max(q.Choices, 1))}
	body, _ := json.Marshal(q.body(model))
	request, _ := http.NewRequest(http.MethodPost, url+q.API, bytes.NewReader(body)) //nolint:noctx // the engines end with the test
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}, "X-Request-Id": {requestID}}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil || response.StatusCode != http.StatusOK {
		return answer{Error: fmt.Sprintf("%v: %s", err, body)}
	}
	for line := range strings.Lines(string(body)) {
		data, isData := strings.CutPrefix(line, "data: ")
		switch event := gjson.Parse(data); {
		case q.Stream && !isData:
		case event.Get("error").IsObject():
			return answer{Error: event.Get("error").Raw}
		case q.API == messagesAPI:
			a.takeMessage(event)
		case q.API == responsesAPI:
			a.takeResponse(event)
		default:
			a.takeChat(event)
		}
	}
	if q.Stream {
		a.compactCalls()
	}
	return a
}

// compactCalls is for a stream's calls, which may come from either of vLLM's kinds of parser. Those space their JSON differently.
func (a *answer) compactCalls() {
	for _, choice := range a.Choices {
		for place, call := range choice.Calls {
			if gjson.Valid(call.Arguments) {
				choice.Calls[place].Arguments = gjson.Get(call.Arguments, "@ugly").Raw
			}
		}
	}
}

func (a *answer) takeChat(event gjson.Result) {
	if event.Get("ebbgate_restart").Exists() {
		a.Choices[0].Reasoning, a.Choices[0].Logprobs = "", nil
	}
	if usage := event.Get("usage"); usage.IsObject() {
		a.PromptTokens, a.Tokens = usage.Get("prompt_tokens").Int(), usage.Get("completion_tokens").Int()
	}
	for _, part := range event.Get("choices").Array() {
		c, output := &a.Choices[part.Get("index").Int()], part.Get("[delta,message]|0")
		c.Reasoning += output.Get("reasoning_content").Str
		c.Text += output.Get("content").Str + part.Get("text").Str
		c.Finish = cmp.Or(part.Get("finish_reason").Str, c.Finish)
		for _, scored := range part.Get("[logprobs.content,logprobs.tokens]|@flatten").Array() {
			c.Logprobs = append(c.Logprobs, cmp.Or(scored.Get("token").Str, scored.Str))
		}
		if ids := part.Get("prompt_token_ids.#").Int(); ids > 0 {
			c.PromptIDs = append(c.PromptIDs, ids)
		}
		for place, piece := range output.Get("tool_calls").Array() {
			if piece.Get("index").Exists() {
				place = int(piece.Get("index").Int())
			}
			c.Calls = append(c.Calls, make([]toolCall, max(place+1-len(c.Calls), 0))...)
			c.Calls[place].Name += piece.Get("function.name").Str
			c.Calls[place].Arguments += piece.Get("function.arguments").Str
		}
	}
}

func (a *answer) takeMessage(event gjson.Result) {
	c := &a.Choices[0]
	if event.Get("ebbgate_restart").Exists() {
		c.Reasoning = ""
	}
	for _, block := range event.Get("[content,content_block,delta]|@flatten").Array() {
		c.Reasoning, c.Text = c.Reasoning+block.Get("thinking").Str, c.Text+block.Get("text").Str
		switch block.Get("type").Str {
		case "tool_use":
			c.Calls = append(c.Calls, toolCall{Name: block.Get("name").Str})
			if event.Get("content").Exists() {
				c.Calls[len(c.Calls)-1].Arguments = block.Get("input").Raw
			}
		case "input_json_delta":
			c.Calls[len(c.Calls)-1].Arguments += block.Get("partial_json").Str
		}
	}
	reasons := map[string]string{"end_turn": "stop", "stop_sequence": "stop", "max_tokens": "length", "tool_use": "tool_calls"}
	if reason := event.Get("[stop_reason,delta.stop_reason]|0").Str; reason != "" {
		c.Finish, a.Tokens = reasons[reason], event.Get("usage.output_tokens").Int()
	}
}

// takeResponse reads only the last event of a stream, which repeats the whole response.
func (a *answer) takeResponse(event gjson.Result) {
	response, c := event.Get("[response,@this]|0"), &a.Choices[0]
	if c.Finish = map[string]string{"completed": "stop", "incomplete": "length"}[response.Get("status").Str]; c.Finish == "" {
		return
	}
	a.Tokens = response.Get("usage.output_tokens").Int()
	for _, item := range response.Get("output").Array() {
		switch item.Get("type").Str {
		case "reasoning": // one that was started again comes before the one that counts
			c.Reasoning = item.Get("content.0.text").Str
		case "message":
			c.Text += item.Get("content.0.text").Str
		case "function_call":
			c.Calls = append(c.Calls, toolCall{item.Get("name").Str, item.Get("arguments").Str})
			c.Finish = strings.Replace(c.Finish, "stop", "tool_calls", 1)
		}
	}
}

const unreadable = "not JSON"

// asTranslated leaves out what Messages and Responses do not carry over: blocks of only whitespace, and the layout of arguments.
func (a answer) asTranslated() answer {
	if a.Error != "" {
		return a
	}
	c := a.Choices[0]
	c.Reasoning, c.Text, c.Calls = strings.TrimSpace(c.Reasoning), strings.TrimSpace(c.Text), nil
	for _, call := range a.Choices[0].Calls {
		var arguments any
		if json.Unmarshal([]byte(call.Arguments), &arguments) != nil {
			arguments = unreadable
		}
		c.Calls = append(c.Calls, toolCall{call.Name, fmt.Sprint(arguments)})
	}
	return answer{Choices: []choice{c}, Tokens: a.Tokens}
}
