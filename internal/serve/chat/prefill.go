package chat

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
)

// With separate prefill, a worker reads a call's prompt and holds its KV blocks, and a decoder fetches them.
// vLLM is told of both steps in TransferField. This file writes those bodies, and reads the worker's reply.

// TransferField is vLLM's name for the directions. No client may set or see it.
const TransferField = "kv_transfer_params"

const saltField = "cache_salt"

// ErrNoConnector reports a worker that has read a prompt, and did not say where to fetch it.
var ErrNoConnector = errors.New("its reply has no " + TransferField)

// Handover is what a worker says of a prompt that it has read.
type Handover struct {
	// Params is the JSON with which a decoder fetches the context.
	Params       []byte
	PromptTokens int
	// PromptDigest is that of the ids which its tokenizer gave, and ReadDigest that of the ids in its reply. Either may be 0.
	PromptDigest, ReadDigest uint64 `cbor:",omitempty"`
	// CachedTokens is nil if the worker did not say how much it had cached.
	CachedTokens *int `cbor:",omitempty"`
}

// NamesContext reports whether the parameters say anything of where a context is. Those of an engine with a real connector do.
func (h *Handover) NamesContext() bool {
	for _, value := range view(h.Params).ForEach {
		if value.Str != "" || value.Num != 0 || value.IsArray() || value.IsObject() {
			return true
		}
	}
	return false
}

// CanHandOver reports whether one engine can read the request's prompt for another. A decoder would not score a prompt that it
// has not read, and vLLM names only one context in a reply.
func (r *Request) CanHandOver() bool {
	return r.Endpoint != Embeddings && !r.Batch && !r.readsOnly && r.scores.prompt == 0 && !r.oneEngine
}

// oneEngineFields make an engine run sequences that are not the request's choices, or may give two engines different prompts,
// as a linked image may. A vLLM decoder exits if its prompt has more blocks than its worker's.
// With echo, vLLM scores a chat's prompt even if no logprobs are asked for, and exits if it has not read that prompt itself.
var oneEngineFields = append([]string{"best_of", "truncate_prompt_tokens", "echo"}, ownPromptFields...)

// needsOneEngine reports whether a request has any of the oneEngineFields. vLLM 0.10 also takes a template from among its arguments.
func (f Fields) needsOneEngine() bool {
	return f.asksFor(oneEngineFields) || f["chat_template_kwargs"].Get("chat_template").Exists()
}

// outputFields say only how an answer is to be made or sent, so a call for its prompt alone leaves them out.
var outputFields = append([]string{
	"stream", "stream_options", "n", "min_tokens", "ignore_eos", "stop", "stop_token_ids", "echo", "return_token_ids", TransferField,
}, lengthFields...)

// PromptOnly returns a body with the same prompt as an EngineBody, for one token that nobody reads.
// If the body ForcesCall, that holds only on an engine whose prompt such a choice does not change.
// vLLM 0.10 holds no blocks for a request that ends for any reason but its length.
func PromptOnly(body []byte) []byte {
	forced := ForcesCall(body) // One token is never a whole call, and vLLM's error for that names no blocks.
	kept := appendMembers(openObject(len(body)), view(body), func(name string) bool {
		return !slices.Contains(outputFields, name) && (name != "tool_choice" || !forced)
	})
	return append(kept, `,"max_tokens":1,"ignore_eos":true}`...)
}

// BlamesPromptOnly reports whether a rejection names a field that PromptOnly changes, and so may be no fault of the client's.
func (e *Error) BlamesPromptOnly() bool {
	words := strings.FieldsFunc(e.Message, func(r rune) bool { return r != '_' && !unicode.IsLetter(r) })
	return e.ClientFault() && e.Code != CodePastContext && slices.ContainsFunc(words, func(word string) bool { return slices.Contains(outputFields, word) })
}

// IsError reports whether an engine's event is an error.
func IsError(event []byte) bool { return given(view(event).Get("error")) }

// PrefillBody is what a worker is sent for an EngineBody.
func PrefillBody(body []byte) []byte {
	open := bytes.TrimSuffix(PromptOnly(body), []byte("}"))
	return append(open, `,"`+TransferField+`":{"do_remote_decode":true,"do_remote_prefill":false}}`...)
}

// DecodeBody returns a body that fetches a context by params, unless they are nil. The decoder caches its prompt under salt alone.
func DecodeBody(body, params []byte, salt string) []byte {
	open := appendMembers(openObject(len(body)+len(params)), view(body), func(name string) bool { return name != TransferField && name != saltField })
	if params != nil {
		open = appendMember(open, `"`+TransferField+`"`, stringOf(params))
	}
	// The salt comes last, since an engine's error may quote the end of the body.
	return append(appendMember(open, `"`+saltField+`"`, string(quote(salt))), '}')
}

// openObject has room for about so many bytes.
func openObject(bytes int) []byte { return append(make([]byte, 0, bytes+512), '{') }

// ReleaseBodies returns the least requests that make a decoder fetch a context, which is the only way to have a worker free one.
// Each has a prompt of one block. That block gets another prompt's contents, so salt must be used for nothing else.
//
// They are tried in order. Truncation comes last, for an engine that takes no template: it is a setting of vLLM's one tokenizer,
// and a change of it can fail another client's request.
func (e Endpoint) ReleaseBodies(model string, params []byte, salt string) (bodies [][]byte) {
	const messages = `"messages":[{"role":"user","content":"x"}],`
	prompts := []string{messages + `"chat_template":"x x"`, messages + `"truncate_prompt_tokens":2`}
	if e == Completions {
		prompts = []string{`"prompt":"x x"`}
	}
	for _, prompt := range prompts {
		bodies = append(bodies, DecodeBody([]byte(`{"model":`+string(quote(model))+`,`+prompt+`,"max_tokens":1}`), params, salt))
	}
	return bodies
}

// ConnectorTestBody is the least PrefillBody, for Completions. An engine with a connector keeps its one block until vLLM's timeout.
func ConnectorTestBody(model string) []byte {
	return PrefillBody([]byte(`{"model":` + string(quote(model)) + `,"prompt":"x x"}`))
}

// ReadHandover reads a worker's reply to a PrefillBody.
func ReadHandover(reply []byte) (Handover, error) {
	if err := checkJSON(reply); err != nil {
		return Handover{}, err
	}
	root := view(reply)
	params := root.Get(TransferField)
	switch {
	case given(root.Get("error")):
		return Handover{}, ParseError(0, reply)
	case !params.IsObject() && root.Get("choices.0.finish_reason").Str == "abort":
		return Handover{}, errors.New("the engine aborted the request")
	case !params.IsObject() || !filled(params):
		return Handover{}, ErrNoConnector
	}
	handover := Handover{Params: []byte(params.Raw), PromptTokens: tokenCount(root.Get("usage.prompt_tokens")), ReadDigest: readDigest(root)}
	if cached := root.Get("usage.prompt_tokens_details.cached_tokens"); given(cached) {
		handover.CachedTokens = new(tokenCount(cached))
	}
	return handover, nil
}

// ErrOtherPrompt reports a decoder that has made another prompt of a request than its worker did. vLLM would use the context anyway.
var ErrOtherPrompt = errors.New("the prefill worker and the decoder count different prompts")

// CheckFetch judges the first event of the call that fetched the context.
func (h *Handover) CheckFetch(event []byte) error {
	var first chunk
	if err := first.parse(event, 1); err != nil {
		return err
	}
	if first.promptTokens != h.PromptTokens || h.ReadDigest != 0 && h.ReadDigest != readDigest(view(event)) {
		return ErrOtherPrompt
	}
	return nil
}

// HandedOver says that a worker has read the prompt. A decoder counts all that it fetches as cached, so the client gets the worker's count.
func (a *Answer) HandedOver(h *Handover) { a.handover = &Handover{CachedTokens: h.CachedTokens} }

// cachedTokens gives the worker's count. vLLM leaves out a count of 0, so that is what a silent worker had if its decoder counts.
func (h *Handover) cachedTokens(atDecoder gjson.Result) (tokens int, known bool) {
	if h.CachedTokens == nil {
		return 0, given(atDecoder)
	}
	return *h.CachedTokens, true
}

// HideTransfer cuts an engine's message short where it begins to quote the TransferField of its request.
func (e *Error) HideTransfer() { e.Message, _, _ = strings.Cut(e.Message, TransferField) }
