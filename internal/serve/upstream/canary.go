package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Canary is a small request of the gate's own.
type Canary struct {
	// Adapter may be empty.
	Model, Adapter string
	Naming         chat.AdapterNaming
	// Strict asks a question that no sound model answers with nothing. Otherwise any one token will do, even one that ends the answer.
	Strict bool
	// Rank is as in a Call.
	Rank *int
}

func (c Canary) body(request fields) []byte {
	for _, member := range c.Naming.Members(c.Model, c.Adapter) {
		request[member.Name] = member.Value
	}
	body, _ := json.Marshal(request) // these types always can be
	return body
}

func (c Canary) checkModel(event []byte) error {
	_, err := chat.CheckModel(event, c.Model, c.Adapter, c.Naming.Members(c.Model, c.Adapter)[0].Value)
	return err
}

var errEmpty = errors.New("it ends its answer at once, with no text")

// Canary returns nil once the model has begun to answer, or has given a vector if it only embeds.
func (e *Engine) Canary(ctx context.Context, canary Canary) error {
	err := e.chatCanary(ctx, canary)
	if e.embedsInstead(ctx, canary, err) {
		return nil
	}
	return err
}

// TookChat reports whether the engine has accepted a chat request of the gate's own since ForgetChat.
func (e *Engine) TookChat() bool { return e.tookChat.Load() }

// ForgetChat is for an engine that may have restarted with another template.
func (e *Engine) ForgetChat() { e.tookChat.Store(false) }

// OnlyEmbeds reports whether a model turns down chat, and gives embeddings.
func (e *Engine) OnlyEmbeds(ctx context.Context, model string) bool {
	canary := Canary{Model: model}
	return e.embedsInstead(ctx, canary, e.chatCanary(ctx, canary))
}

func (e *Engine) chatCanary(ctx context.Context, canary Canary) error {
	request := fields{"messages": []fields{ping}, "max_tokens": 1, "stream": true}
	if canary.Strict { // at a cap of one token, vLLM says "length" even if that token ends the answer
		request["messages"], request["max_tokens"] = []fields{{"role": "user", "content": "Count from one to ten."}}, 2
	}
	stream, err := e.Start(ctx, Call{Body: canary.body(request), Rank: canary.Rank})
	if err != nil {
		return err
	}
	defer stream.Close()
	for { // the role can come from a server whose model has stopped
		data, err := stream.Next()
		if err != nil {
			return err
		}
		event := gjson.ParseBytes(data)
		if isError(event) {
			return chat.ParseError(0, data)
		}
		if err := canary.checkModel(data); err != nil {
			return err
		}
		switch reason := event.Get("choices.0.finish_reason").Str; {
		case Serves(data), reason == "stop" && !canary.Strict:
			return nil
		case reason == "stop":
			return errEmpty
		case reason != "":
			return fmt.Errorf("it ends its answer at once, with the reason %q", reason)
		}
	}
}

func (e *Engine) embedsInstead(ctx context.Context, canary Canary, chatErr error) bool {
	told, answered := errors.AsType[*chat.Error](chatErr)
	if !answered || told.Refusal() {
		return false
	}
	reply, err := e.call(ctx, http.MethodPost, chat.Embeddings.Path(), http.Header{"Content-Type": {"application/json"}}, canary.body(fields{"input": "ping"}))
	return err == nil && canary.checkModel(reply) == nil && gjson.GetBytes(reply, "data.0.embedding").Exists()
}

// Serves reports whether an event shows a model at work: it has output, or ends an answer that ran to its cap or to a call.
// A count of tokens shows nothing, since the token that ends an answer is counted too.
func Serves(event []byte) bool {
	for _, choice := range gjson.GetBytes(event, "choices").Array() {
		if reason := choice.Get("finish_reason").Str; reason != "" && reason != "stop" && reason != "abort" && reason != "error" {
			return true
		}
		if choice.Get("text").Str != "" || hasOutput(choice.Get("delta")) || hasOutput(choice.Get("message")) {
			return true
		}
	}
	return false
}

func hasOutput(message gjson.Result) bool {
	for name, value := range message.ForEach {
		if name.Str != "role" && (value.Str != "" || value.IsObject() || value.Get("0").Exists()) {
			return true
		}
	}
	return false
}
