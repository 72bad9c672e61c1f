package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// fields are the members of a request that the gate makes up.
type fields = map[string]any

// ping is the question of all such requests.
var ping = fields{"role": "user", "content": "ping"}

// sampleCallID has the nine characters that Mistral's templates want.
const sampleCallID = "call00001"

// sampleCall and sampleResult are the turns in which a tool is used.
var (
	sampleCall = fields{"role": "assistant", "content": "", "reasoning_content": word, "tool_calls": []fields{
		{"id": sampleCallID, "type": "function", "function": fields{"name": "f", "arguments": `{"a":"b"}`}},
	}}
	sampleResult = fields{"role": "tool", "tool_call_id": sampleCallID, "content": word}
)

// sample is what an engine made of one small request. The zero value is a rejection.
type sample struct {
	accepted bool
	// promptTokens is 0 if the engine gave no count.
	promptTokens int
	// output is all that the model made, and thinks is set if the engine labelled any of it as reasoning.
	output string
	thinks bool
	// early is set if any output came before the finish, and unshown if tokens were counted before any output.
	early, unshown bool
}

// sample sends a request down the path that serves clients. An error means that asking later may tell more.
func (e *Engine) sample(ctx context.Context, endpoint chat.Endpoint, request fields) (sample, error) {
	if endpoint == chat.Chat {
		request["stream"], request["stream_options"], request["temperature"] = true, fields{"include_usage": true, "continuous_usage_stats": true}, 0
	}
	body, _ := json.Marshal(request) // these types always can be
	return retryBroken(ctx, func() (sample, error) { return e.readSample(ctx, Call{Endpoint: endpoint, Body: body}) })
}

// retryBroken asks again after a broken connection. That says nothing of the engine, and until its gate's
// next proof, answers that move to it would start again and its adapters would get no work.
func retryBroken[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	const mostTries = 5
	for tries := 1; ; tries++ {
		got, err := ask()
		_, answered := errors.AsType[*chat.Error](err)
		if err == nil || answered || ctx.Err() != nil || tries == mostTries {
			return got, err
		}
	}
}

func (e *Engine) readSample(ctx context.Context, call Call) (sample, error) {
	stream, err := e.Start(ctx, call)
	if err != nil {
		return sample{}, unlessRejected(err)
	}
	defer stream.Close()
	got := sample{accepted: true}
	for {
		data, err := stream.Next()
		if errors.Is(err, io.EOF) {
			if call.Endpoint == chat.Chat {
				e.tookChat.Store(true)
			}
			return got, nil
		}
		if err != nil {
			return sample{}, err
		}
		event := gjson.ParseBytes(data)
		if isError(event) {
			return sample{}, unlessRejected(chat.ParseError(0, data))
		}
		thought := event.Get("choices.0.delta.reasoning").Str + event.Get("choices.0.delta.reasoning_content").Str
		output := thought + event.Get("choices.0.delta.content").Str + event.Get("data.0.embedding").Raw
		got.output += output
		got.early = got.early || output != "" && event.Get("choices.0.finish_reason").Str == ""
		got.unshown = got.unshown || got.output == "" && event.Get("usage.completion_tokens").Int() > 0
		got.thinks = got.thinks || thought != ""
		got.promptTokens = max(got.promptTokens, int(event.Get("usage.prompt_tokens").Int()))
	}
}

func isError(event gjson.Result) bool {
	return event.Get("error").IsObject() || event.Get("object").Str == "error"
}

// post returns nothing, and no error, if the engine will never answer the request.
func (e *Engine) post(ctx context.Context, path string, request fields) (gjson.Result, error) {
	body, _ := json.Marshal(request) // these types always can be
	header := http.Header{"Content-Type": {"application/json"}}
	reply, err := retryBroken(ctx, func() ([]byte, error) { return e.call(ctx, http.MethodPost, path, header, body) })
	return gjson.ParseBytes(reply), unlessRejected(err)
}

// unlessRejected returns nil for an error that the engine would give again.
func unlessRejected(err error) error {
	told, answered := errors.AsType[*chat.Error](err)
	if !answered {
		return err
	}
	status := told.Status
	switch {
	case status == http.StatusRequestTimeout, status == http.StatusTooManyRequests:
		return err
	case status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
		return err
	}
	return nil
}
