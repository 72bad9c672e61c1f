//go:build long

package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// API is the path under /v1 that a request is sent to.
type API string

// The APIs.
const (
	Chat        API = "chat/completions"
	Responses   API = "responses"
	Messages    API = "messages"
	Completions API = "completions"
	Embeddings  API = "embeddings"
)

// translated APIs have no event ids, so a plain client can only ask for the whole answer again.
func (a API) translated() bool { return a == Responses || a == Messages }

type object = map[string]any

func (q *Request) body() object {
	body := object{"model": q.Class, "sim_request_id": q.ID}
	if q.API == Embeddings {
		body["input"] = q.prompt()
		return body
	}
	body["stream"], body["sim_output_tokens"], body["sim_sampled"] = q.Stream, q.OutputTokens, q.Sampled
	if q.Stream && !q.API.translated() {
		body["stream_options"] = object{"include_usage": true}
	}
	schema := object{"type": "object", "properties": object{"text": object{"type": "string"}}}
	tool := object{"type": "function", "function": object{"name": "note"}}
	thinking := object{"reasoning_effort": "low"}
	room := q.ReasoningTokens + q.OutputTokens + 1 + q.ID%2*2000 // half of the limits are tight
	switch q.API {
	case Responses:
		body["input"] = q.prompt()
		tool = object{"type": "function", "name": "note", "parameters": schema}
		thinking = object{"reasoning": object{"effort": "low"}}
	case Messages:
		body["messages"], body["max_tokens"] = q.messages(), room
		tool = object{"name": "note", "input_schema": schema}
		thinking = object{"thinking": object{"type": "enabled", "budget_tokens": 1024}}
	case Completions:
		body["prompt"], body["max_tokens"] = q.prompt(), room
	default:
		body["messages"] = q.messages()
	}
	if q.CallTokens > 0 {
		body["tools"], body["sim_tool_call_tokens"] = []object{tool}, q.CallTokens
		if q.ID%3 == 0 { // which must change nothing for the client
			body["sim_quirk"] = "one_index"
		}
	}
	if q.ReasoningTokens > 0 {
		body["sim_reasoning_tokens"] = q.ReasoningTokens
		maps.Copy(body, thinking)
	}
	return body
}

func (q *Request) messages() []object {
	var content any = q.prompt()
	if q.Images > 0 {
		image := object{"type": "image_url", "image_url": object{"url": "data:image/png;base64,AAAA"}}
		content = append(slices.Repeat([]any{image}, q.Images), object{"type": "text", "text": q.prompt()})
	}
	return []object{{"role": "user", "content": content}}
}

// piece is what one event or whole response adds to an answer, whatever its API.
type piece struct {
	id, model                  string
	reasoning, text, arguments string
	roles, finishes, vectors   int
	restart                    bool
	// last marks the event that ends a stream which has no [DONE].
	last  bool
	usage *Usage
	err   *apiError
}

func (a API) decode(data []byte) (piece, error) {
	switch a {
	case Responses:
		return decodeResponses(data)
	case Messages:
		return decodeMessages(data)
	default:
		return decodeChat(data)
	}
}

// decodeChat also reads completions and embeddings, whose fields do not clash with chat's.
func decodeChat(data []byte) (piece, error) {
	type message struct {
		Role, Content, Reasoning string
		ToolCalls                []struct{ Function struct{ Arguments string } } `json:"tool_calls"`
	}
	var reply struct {
		ID, Model string
		Restart   string `json:"ebbgate_restart"`
		Choices   []struct {
			Delta, Message *message
			Text           string
			FinishReason   string `json:"finish_reason"`
		}
		Data  []struct{ Embedding []float64 }
		Usage *Usage
		Error *apiError
	}
	err := json.Unmarshal(data, &reply)
	p := piece{id: reply.ID, model: reply.Model, restart: reply.Restart != "", usage: reply.Usage, err: reply.Error}
	for _, choice := range reply.Choices {
		m := cmp.Or(choice.Delta, choice.Message, &message{})
		p.reasoning, p.text = p.reasoning+m.Reasoning, p.text+m.Content+choice.Text
		p.roles, p.finishes = p.roles+present(m.Role), p.finishes+present(choice.FinishReason)
		for _, call := range m.ToolCalls {
			p.arguments += call.Function.Arguments
		}
	}
	for _, vector := range reply.Data {
		p.vectors += min(len(vector.Embedding), 1)
	}
	return p, err
}

func present(value string) int { return min(len(value), 1) }

// translatedUsage is Usage as Responses and Messages spell it.
type translatedUsage struct {
	PromptTokens     int `json:"input_tokens"`
	CompletionTokens int `json:"output_tokens"`
}

func decodeResponses(data []byte) (piece, error) {
	type response struct {
		ID, Model, Status string
		Output            []struct {
			Type, Arguments string
			Content         []struct{ Text string }
		}
		Usage *translatedUsage
		Error *apiError
	}
	var event struct {
		response
		apiError
		Type, Delta string
		Restart     string `json:"ebbgate_restart"`
		Response    response
	}
	err := json.Unmarshal(data, &event)
	whole := event.Response
	if event.Type == "" {
		whole = event.response
	}
	p := piece{id: whole.ID, model: whole.Model, restart: event.Restart != "", err: cmp.Or(whole.Error, event.response.Error)}
	if whole.Status == "completed" {
		p.finishes, p.last, p.usage = 1, true, (*Usage)(whole.Usage)
	}
	switch event.Type {
	case "response.created":
		p.roles = 1
	case "response.reasoning_text.delta":
		p.reasoning = event.Delta
	case "response.output_text.delta":
		p.text = event.Delta
	case "response.function_call_arguments.delta":
		p.arguments = event.Delta
	case "response.incomplete":
		p.err = &apiError{"incomplete", fmt.Sprintf("%.200s", data)}
	case "error":
		p.err = cmp.Or(p.err, &event.apiError)
	case "":
		p.roles = 1
		for _, item := range whole.Output {
			p.arguments += item.Arguments
			for _, part := range item.Content {
				if item.Type == "reasoning" {
					p.reasoning += part.Text
				} else {
					p.text += part.Text
				}
			}
		}
	}
	return p, err
}

func decodeMessages(data []byte) (piece, error) {
	type block struct {
		Text, Thinking string
		Input          json.RawMessage
		PartialJSON    string `json:"partial_json"`
		StopReason     string `json:"stop_reason"`
	}
	type message struct {
		ID, Model, Role string
		Content         []block
		StopReason      string `json:"stop_reason"`
		Usage           *translatedUsage
	}
	var event struct {
		message
		Type    string
		Restart string `json:"ebbgate_restart"`
		Message message
		Delta   block
		Error   *apiError
	}
	err := json.Unmarshal(data, &event)
	p := piece{
		id: event.ID + event.Message.ID, model: event.Model + event.Message.Model, roles: present(event.Role + event.Message.Role),
		finishes: present(event.StopReason + event.Delta.StopReason), restart: event.Restart != "", last: event.Type == "message_stop",
		usage: (*Usage)(event.Usage), err: event.Error,
	}
	for _, b := range append(event.Content, event.Delta) {
		p.reasoning += b.Thinking
		p.text += b.Text
		p.arguments = p.arguments + string(b.Input) + b.PartialJSON
	}
	return p, err
}
