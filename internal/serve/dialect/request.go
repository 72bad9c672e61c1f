package dialect

import (
	"maps"
	"math"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// chatOnly are chat's fields whose effect the other APIs' answers have no place for. Chat's other fields reach the engine.
var chatOnly = fields.Each(fields.Reject("is not part of this API"),
	"n", "n_cmpl", "messages", "logprobs", "top_logprobs", "prompt_logprobs", "n_probs", "return_token_ids", "echo", "audio", "modalities",
	chat.ReceivedField, chat.ReceivedReasoningField)

// Reasons that a field cannot change an answer.
var (
	cacheHint = fields.Ignore("engines cache every prefix unasked")
	billing   = fields.Ignore("it only labels or prices a request")
	// madeBySDK are members that the official clients add to an answer, and that come back with it.
	madeBySDK = fields.Each(fields.Ignore("it repeats what the text says"), "parsed", "parsed_arguments", "parsed_output")
)

// request is a chat request, built from another API's once that has passed its rule.
type request struct {
	conversation
	toolbox
	// from is the API's own request, and settings are the chat fields, as JSON, that it has been translated to.
	from     chat.Document
	settings map[string]string
	// sealRoom is what is left of the body's unsealedRoom.
	sealRoom int
}

func newRequest(from chat.Document, bodyBytes int) *request {
	r := &request{from: from, sealRoom: unsealedRoom(bodyBytes), settings: map[string]string{}}
	r.copy("model", "stream", "temperature", "top_p")
	if from.Fields["stream"].Bool() {
		r.set("stream_options", `{"include_usage":true}`)
	}
	return r
}

// set writes a field, unless value is empty or null.
func (r *request) set(name, value string) {
	if value != "" && value != "null" {
		r.settings[name] = value
	}
}

// copy carries the fields that have the same name in chat.
func (r *request) copy(names ...string) {
	for _, name := range names {
		r.set(name, r.from.Fields[name].Raw)
	}
}

// setCap carries the named field as the cap on the answer.
func (r *request) setCap(name string) *fields.Problem {
	tokens := r.from.Fields[name]
	if given(tokens) && (tokens.Num < 1 || tokens.Num > math.MaxInt32 || tokens.Num != math.Trunc(tokens.Num)) {
		return fields.Problemf(name, "must be a whole number from 1 to %d", math.MaxInt32)
	}
	r.set("max_tokens", tokens.Raw)
	return nil
}

// setSchema binds the answer to a format's JSON schema.
func (r *request) setSchema(name string, format gjson.Result) {
	schema := members("name", name, "description", format.Get("description").Raw,
		"schema", format.Get("schema").Raw, "strict", format.Get("strict").Raw)
	r.set("response_format", members("type", `"json_schema"`, "json_schema", schema))
}

// finish writes the request, with the fields that its API's rule does not have as they came.
func (r *request) finish(rule *fields.Rule, bytes int) ([]byte, *fields.Problem) {
	if problem := r.setTools(); problem != nil {
		return nil, problem
	}
	for _, name := range slices.Sorted(maps.Keys(r.from.Fields)) {
		value := r.from.Fields[name]
		if _, known := rule.Members[name]; known || !given(value) {
			continue
		}
		if translated, taken := r.settings[name]; taken && translated != value.Raw {
			return nil, fields.Problemf(name, "is not part of this API, and would undo what the request's other fields ask for")
		}
		r.settings[name] = value.Raw
	}
	body := r.appendJSON(append(make([]byte, 0, bytes+256), `{"messages":`...))
	for _, name := range slices.Sorted(maps.Keys(r.settings)) {
		body = appendAll(body, ",", quote(name), ":", r.settings[name])
	}
	return append(body, '}'), nil
}

func (r *request) setTools() *fields.Problem {
	offered := r.offered()
	switch {
	case r.choice.tool != nil && !slices.Contains(offered, r.choice.tool):
		return fields.Problemf("tool_choice", "names a tool that the model is not offered")
	case len(offered) == 0 && r.choice.mode == "required":
		return fields.Problemf("tool_choice", "requires a call, and the model is offered no tool")
	case len(offered) == 0: // engines reject a choice among no tools
		return nil
	}
	list := []byte("[")
	for _, tool := range offered {
		list = appendAll(list, tool.definition(), ",")
	}
	list[len(list)-1] = ']'
	r.set("tools", string(list))
	if r.choice.tool != nil {
		r.set("tool_choice", members("type", `"function"`, "function", members("name", quote(r.choice.tool.function()))))
	} else if r.choice.mode != "" {
		r.set("tool_choice", quote(r.choice.mode))
	}
	return nil
}
