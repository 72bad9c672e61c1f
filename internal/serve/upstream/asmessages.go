package upstream

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// bareTemplate renders a conversation as its one message's text, so that the model gets the tokens that it would get for an input.
const bareTemplate = "{{ messages[0]['content'] }}"

// mostInputsAtOnce bounds the connections of one batch.
const mostInputsAtOnce = 32

// embedAsMessages makes one call for each of a request's inputs. The stream is the first input's, and gives one reply for them all.
func (e *Engine) embedAsMessages(ctx context.Context, call Call) (*Stream, error) {
	input := gjson.GetBytes(call.Body, "input")
	if !input.Exists() { // the client sent messages
		return e.start(ctx, call)
	}
	inputs := input.Array()
	if input.Get("0").Type == gjson.Number && input.IsArray() { // one input of token ids
		inputs = []gjson.Result{input}
	}
	settings := chat.WithoutField(chat.WithoutField(call.Body, "input"), "chat_template")
	settings, _ = sjson.SetBytes(settings, "chat_template", bareTemplate) // the path is well formed

	var first *Stream
	later := &vectorReplies{replies: make([][]byte, max(len(inputs)-1, 0))}
	calls, untilFailure := errgroup.WithContext(ctx)
	calls.SetLimit(mostInputsAtOnce)
	for index, input := range inputs {
		calls.Go(func() (err error) {
			one := call
			if one.Body, err = e.asConversation(untilFailure, settings, input); err != nil {
				return err
			}
			if index == 0 {
				first, err = e.start(ctx, one)
				return err
			}
			return later.read(untilFailure, e, one, index-1)
		})
	}
	err := calls.Wait()
	switch {
	case err != nil && first != nil:
		first.Close()
		return nil, err
	case err != nil:
		return nil, err
	case first == nil:
		return nil, chat.Invalid("input", "input must not be empty")
	case len(inputs) > 1:
		first.laterVectors = later
	}
	return first, nil
}

// asConversation returns the request for one input, which is a text or a list of token ids.
func (e *Engine) asConversation(ctx context.Context, settings []byte, input gjson.Result) ([]byte, error) {
	addsSpecial := gjson.GetBytes(settings, "add_special_tokens").Type != gjson.False // the default for an input, but not for messages
	text := input.Raw
	if input.IsArray() {
		var err error
		if text, err = e.spell(ctx, gjson.GetBytes(settings, "model").Str, e.truncatedIDs(settings, input)); err != nil {
			return nil, err
		}
		addsSpecial = false
	}
	body, _ := sjson.SetBytes(settings, "add_special_tokens", addsSpecial) // the paths are well formed
	body, _ = sjson.SetRawBytes(body, "messages", []byte(`[{"role":"user","content":`+text+`}]`))
	return body, nil
}

// truncatedIDs returns those that vLLM would keep. It keeps the end of a list of ids, though it keeps the start of a text.
func (e *Engine) truncatedIDs(settings []byte, ids gjson.Result) gjson.Result {
	most := gjson.GetBytes(settings, "truncate_prompt_tokens").Int()
	if most < 0 {
		most = e.contextTokens.Load()
	}
	all := ids.Array()
	if most == 0 || int64(len(all)) <= most {
		return ids
	}
	kept := make([]string, most)
	for at, id := range all[int64(len(all))-most:] {
		kept[at] = id.Raw
	}
	return gjson.Parse("[" + strings.Join(kept, ",") + "]")
}

// spell returns, as JSON, a text of which the engine's tokenizer makes exactly the ids.
func (e *Engine) spell(ctx context.Context, model string, ids gjson.Result) (string, error) {
	spelt, err := e.post(ctx, "/detokenize", fields{"model": model, "tokens": json.RawMessage(ids.Raw)})
	if err != nil {
		return "", err
	}
	text := spelt.Get("prompt")
	again, err := e.post(ctx, chat.TokenizePath, fields{"model": model, "prompt": text.Str, "add_special_tokens": false})
	if err != nil {
		return "", err
	}
	if !slices.EqualFunc(ids.Array(), again.Get("tokens").Array(), func(a, b gjson.Result) bool { return a.Num == b.Num }) {
		return "", chat.Invalid("input", "this model's engine takes token ids only if they are its own tokenizer's for some text: send the text")
	}
	return text.Raw, nil
}

// vectorReplies are an engine's replies, each for one input.
type vectorReplies struct {
	replies [][]byte
	bytes   atomic.Int64
}

// size is 0 for a nil receiver.
func (v *vectorReplies) size() int {
	if v == nil {
		return 0
	}
	return int(v.bytes.Load())
}

func (v *vectorReplies) read(ctx context.Context, e *Engine, call Call, at int) error {
	stream, err := e.start(ctx, call)
	if err != nil {
		return err
	}
	defer stream.Close()
	reply, err := stream.Next()
	switch {
	case err != nil:
		return err
	case !gjson.GetBytes(reply, "data.0.embedding").Exists():
		return chat.ParseError(0, reply)
	case v.bytes.Add(int64(len(reply))) > int64(stream.maxBodyBytes):
		return chat.ReplyTooLarge(stream.maxBodyBytes)
	}
	v.replies[at] = reply
	return nil
}

// after returns the first input's reply with the later vectors and their tokens added. A reply that has no vector stays as it is.
func (v *vectorReplies) after(first []byte) []byte {
	own := gjson.GetBytes(first, "data.0")
	if !own.Exists() {
		return first
	}
	data := append(append(make([]byte, 0, len(first)+v.size()), '['), own.Raw...)
	tokens := gjson.GetBytes(first, "usage.prompt_tokens").Int()
	for at, reply := range v.replies {
		data = fmt.Appendf(data, `,{"index":%d,"object":"embedding","embedding":%s}`, at+1, gjson.GetBytes(reply, "data.0.embedding").Raw)
		tokens += gjson.GetBytes(reply, "usage.prompt_tokens").Int()
	}
	first, _ = sjson.SetBytes(first, "usage.prompt_tokens", tokens) // the paths are well formed
	first, _ = sjson.SetBytes(first, "usage.total_tokens", tokens)
	first, _ = sjson.SetRawBytes(first, "data", append(data, ']'))
	return first
}
