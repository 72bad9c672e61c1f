package chat

import (
	"encoding/base64"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// Endpoint is one of the engines' own APIs. Completions and embeddings have no chat template, so they cannot be put as chat.
type Endpoint uint8

// The endpoints.
const (
	Chat Endpoint = iota
	Completions
	Embeddings
)

const (
	// defaultCompletionTokens is OpenAI's and vLLM's cap for a completion that states none.
	defaultCompletionTokens = 16
	// MaxInputs bounds the texts of one embeddings request.
	MaxInputs = 2048
	// openingBytes of a completion's prompt name its conversation.
	openingBytes = 1024
)

// Path is where routers and engines serve the endpoint.
func (e Endpoint) Path() string {
	switch e {
	case Completions:
		return "/v1/completions"
	case Embeddings:
		return "/v1/embeddings"
	default:
		return "/v1/chat/completions"
	}
}

// EndpointAt returns the endpoint that serves a path.
func EndpointAt(path string) (Endpoint, bool) {
	for endpoint := range Embeddings + 1 {
		if endpoint.Path() == path {
			return endpoint, true
		}
	}
	return Chat, false
}

func (r *Request) readCompletion(top Fields, o *outline) (prompt, *Error) {
	r.readsOnly = top["max_tokens"].Raw == "0"
	if r.readsOnly { // with echo, it scores the prompt
		delete(top, "max_tokens")
		r.MaxTokens = 1
	}
	if err := r.readCounts(top); err != nil {
		return prompt{}, err
	}
	read, prompts, err := readTexts(o, "prompt")
	if err != nil {
		return read, err
	}
	r.prompts, r.Choices = prompts, prompts*r.Choices
	if r.Choices > MaxChoices {
		return read, Invalid("prompt", "the number of prompts times n must be at most %d", MaxChoices)
	}
	if r.MaxTokens == 0 {
		r.MaxTokens = defaultCompletionTokens
	}
	r.Batch = prompts > 1
	if text := onlyPrompt(o.member("prompt")); prompts == 1 && text.Type == gjson.String {
		chain := newChainer(top)
		chain.text(o.text(text))
		read.chain, read.extendable = chain.chain, !top["echo"].Bool()
	}
	r.detailed = given(top["logprobs"]) // a number, and 0 asks for the chosen token's
	return read, nil
}

// onlyPrompt unwraps a list of one.
func onlyPrompt(value gjson.Result) gjson.Result {
	if value.IsArray() {
		return value.Get("0")
	}
	return value
}

func (r *Request) readEmbedding(top Fields, o *outline) (prompt, *Error) {
	read, inputs, err := readTexts(o, "input")
	format := top["encoding_format"]
	switch {
	case err != nil:
	case inputs > MaxInputs:
		err = Invalid("input", "input must hold at most %d texts", MaxInputs)
	case r.Stream:
		err = Invalid("stream", "embeddings cannot be streamed")
	case given(format) && format.Str != "float" && format.Str != "base64":
		err = Invalid("encoding_format", "encoding_format must be float or base64")
	}
	r.Choices, r.MaxTokens = 1, 1 // it is all prefill
	r.inputs, r.Batch = inputs, inputs > 1
	return read, err
}

// checkDimensions rejects a request whose engine has ignored its dimensions, as llama.cpp does.
// Cutting the vector here would be right only for a model that was trained for that.
func (r *Request) checkDimensions(reply []byte) error {
	const float32Bytes = 4
	asked := r.field("dimensions")
	if !given(asked) {
		return nil
	}
	vector := view(reply).Get("data.0.embedding")
	got := int(vector.Get("#").Int())
	if vector.Type == gjson.String && !given(r.field("embed_dtype")) { // vLLM's choice of a narrower number
		got = base64.RawStdEncoding.DecodedLen(len(strings.TrimRight(vector.Str, "="))) / float32Bytes
	}
	if got == 0 || float64(got) == asked.Float() {
		return nil
	}
	return Invalid("dimensions", "dimensions is %.20s, but this model gives %d: leave it out", asked.Raw, got)
}

// readTexts measures a string, an array of token ids, or an array of either, and counts the texts.
func readTexts(o *outline, name string) (read prompt, texts int, err *Error) {
	value := o.member(name)
	raw := o.raw(value)
	read.conversation = xxhash.Sum64String(raw[:min(len(raw), openingBytes)])
	items := []gjson.Result{value}
	if value.IsArray() && !strings.ContainsAny(strings.TrimSpace(value.Raw[1:])[:1], "0123456789") {
		items = items[:0]
		for _, item := range value.ForEach {
			items = append(items, item)
			if len(items) > MaxInputs {
				break
			}
		}
	}
	valid := len(items) > 0
	for _, item := range items {
		read.bytes += len(o.text(item))
		if item.Type == gjson.String {
			continue
		}
		valid = valid && item.IsArray() && item.Get("0").Exists()
		for _, id := range item.ForEach {
			valid, read.bytes = valid && id.Type == gjson.Number, read.bytes+BytesPerToken
		}
	}
	if !valid {
		err = Invalid(name, "%s is required, and must be a string, an array of token ids, or an array of either", name)
	}
	return read, len(items), err
}

// Prompts counts the prompts that share out the choices.
func (r *Request) Prompts() int { return max(r.prompts, 1) }
