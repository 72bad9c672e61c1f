package chat

import (
	"encoding/json"
	"net/http"
	"slices"
)

// Heartbeat keeps a quiet stream alive. It is a comment line with no blank line
// after it, so it joins the next event: on its own it would crash openai-python.
const Heartbeat = ":\n"

// SetStreamHeaders marks a response as an event stream that proxies must not buffer.
func SetStreamHeaders(header http.Header) {
	header.Set("Content-Type", "text/event-stream; charset=utf-8")
	header.Set("Cache-Control", "no-cache, no-transform")
	header.Set("X-Accel-Buffering", "no")
}

// Class is an entry of /v1/models.
type Class struct {
	Name string
	// ContextTokens is the longest context among its instances, or 0 if it has none.
	ContextTokens int
}

// WriteModels answers GET /v1/models, or GET /v1/models/{name} if name is not empty.
func WriteModels(w http.ResponseWriter, classes []Class, name string) {
	models := make([]map[string]any, len(classes))
	names := make([]string, len(classes))
	for i, class := range classes {
		names[i] = class.Name
		models[i] = map[string]any{"id": class.Name, "object": "model", "created": 0, "owned_by": "ebbgate"}
		if class.ContextTokens > 0 { // under the names of vLLM, OpenRouter and Anthropic
			for _, field := range []string{"max_model_len", "context_length", "max_input_tokens"} {
				models[i][field] = class.ContextTokens
			}
		}
	}
	reply := map[string]any{"object": "list", "data": models}
	if at := slices.Index(names, name); at >= 0 {
		reply = models[at]
	} else if name != "" {
		UnknownModel(name, names).Write(w)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // the client has gone
}
