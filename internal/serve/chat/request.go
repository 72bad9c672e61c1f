package chat

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/contain"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// The limits of a request.
const (
	MaxBodyBytes = 16 << 20
	MaxDepth     = 128
	MaxFields    = 256 // at the top level
	MaxChoices   = 128
)

// maxTranslatedFields leaves room for those that a translation to chat adds.
const maxTranslatedFields = MaxFields + 32

// lengthFields cap an answer, weakest first: vLLM prefers the second, llama.cpp the third.
var lengthFields = []string{"max_tokens", "max_completion_tokens", "n_predict"}

// guardedFields decide class, cost, framing or networking. Some JSON decoders ignore case,
// so a second spelling could show the engine a value that Ebbgate never checked.
var guardedFields = slices.Concat([]string{"model", "messages", "prompt", "input", "stream", "stream_options", "n", "vllm_xargs"}, lengthFields, transferFields)

// wholeOnlyFields ask for output that cannot be continued from its text. No engine would see a stop_regex that spans two runs.
var wholeOnlyFields = []string{"audio", "stop_regex"}

// ownPromptFields replace the prompt, its template or its end, so no proof shows that a continuation would reach the model.
var ownPromptFields = []string{"input_ids", "prompt_embeds", "chat_template", "truncation_side"}

// detailFields ask for a description of each token, which cannot be replayed from the text.
var detailFields = []string{"logprobs", "n_probs", "return_token_ids"}

// Request is a checked request.
type Request struct {
	Endpoint Endpoint
	// Body is the client's JSON, less what it says that it has received, and with its instructions where templates read them.
	Body []byte
	// Model is the name of the class.
	Model        string
	Stream       bool
	IncludeUsage bool
	// PromptTokens is an estimate: see BytesPerToken.
	PromptTokens int
	// Batch is whether that is the sum of several prompts or texts.
	Batch bool
	// MaxTokens caps each choice. It is 0 if the client set no cap.
	MaxTokens int
	Choices   int
	// Continuable is false if the answer's text must be held back.
	Continuable bool
	// MayPause is whether the stream may fall silent while the engine works: as it parses a tool call, compiles
	// a grammar, hides reasoning, gathers a stream_interval or finishes the last of several choices.
	MayPause bool
	Signals
	// Conversation is the same for every turn of one conversation.
	Conversation uint64
	// Turns has such a hash of the messages up to each of the user's first mostTurns, unless a session_id names the conversation.
	Turns []uint64
	// Returning is whether the prompt holds earlier turns, or a session_id names the conversation.
	Returning bool
	// Chain has the hashes of the prompt's prefixes.
	Chain prefix.Chain
	// Received is the reasoning and then the content that a resuming client has, for ParseProgress.
	Received string
	// Summary is nil unless the messages are long.
	Summary *Summary

	members                  []rawMember
	detailed, hidesReasoning bool
	scores                   scores
	// holdsText is whether a token's details can come apart from its text, as they do in a parser or before a stop string.
	// After a move some would then be missing or come twice.
	holdsText bool
	// samples is whether the client asked for tokens at random. With no temperature, only a repeat shows what the engine's default is.
	samples bool
	// wantsIDs is whether the client asked for token ids, and echoes whether it asked for its prompt back.
	wantsIDs, echoes bool
	// runningUsage is whether each chunk should have the counts so far.
	runningUsage bool
	// ownPrompt is whether the request has its prompt made or cut in its own way.
	ownPrompt bool
	// oneEngine is whether it has linked media, or any of the oneEngineFields.
	oneEngine bool
	// namesNoMedia is set if it is chat, and no part of its messages can name media.
	namesNoMedia bool
	// salted is whether it has any of the saltFields.
	salted bool
	// truncateTokens is where the engine is asked to cut the prompt, or 0.
	truncateTokens int
	// prefilled is whether the last message is the assistant's.
	prefilled bool
	// prompts share the Choices. readsOnly is set for a completion that asks for no token.
	prompts   int
	readsOnly bool
	// inputs counts the texts to be embedded.
	inputs int
	// toolNames is set if the request has Tools, and reads them only once.
	toolNames func() toolNames
}

// Parse is Chat.Parse.
func Parse(body []byte) (*Request, *Error) { return Chat.Parse(body) }

// Parse checks a request body, which the caller must not change afterwards.
func (e Endpoint) Parse(body []byte) (*Request, *Error) { return e.parse(body, MaxFields, nil, nil) }

// parse takes summarized, if that is set, in place of what the body's own messages say.
func (e Endpoint) parse(body []byte, mostFields int, summarized *prompt, known knownStrings) (_ *Request, rejection *Error) {
	defer contain.Panic(func() { rejection = Bug() })
	body = trimMark(body)
	o := newOutlineKnowing(body, known)
	defer o.release()
	top, err := o.fields(mostFields)
	if err != nil {
		return nil, err
	}
	rule := *e.Rule()
	rule.ExtraMembers = mostFields - MaxFields
	if err := Rejection(rule.Check(o.root())); err != nil {
		return nil, err
	}
	if e == Chat && needsRewriting(o) {
		body = withPlainMessages(body, top)
		o = newOutlineKnowing(body, known)
		defer o.release()
	}
	request := &Request{
		Endpoint:     e,
		prompts:      1,
		Body:         body,
		Model:        strings.Clone(top["model"].Str),
		Stream:       top["stream"].Bool(),
		IncludeUsage: top["stream_options"].Get("include_usage").Bool(),
		runningUsage: top["stream_options"].Get("continuous_usage_stats").Bool(),
		Received:     top[ReceivedReasoningField].Str + top[ReceivedField].Str,
	}
	if err := top.checkTypes(); err != nil {
		return nil, err
	}
	prompt, err := request.readInput(top, o)
	if err != nil {
		return nil, err
	}
	if summarized != nil {
		prompt = *summarized
	}
	request.PromptTokens = prompt.tokens()
	request.Conversation, request.Turns = prompt.conversation, prompt.turns
	request.Returning = prompt.returning
	request.Chain = prompt.chain
	request.Signals = readSignals(top, prompt)
	request.hidesReasoning, request.detailed = top["include_reasoning"].Type == gjson.False, request.detailed || top.asksFor(detailFields)
	request.MayPause = e == Embeddings || request.hidesReasoning || top["stream_reasoning"].Type == gjson.False ||
		request.Tools || request.Constrained || request.Choices > 1 || top["stream_interval"].Num > 1
	request.Continuable = !request.Constrained && !top.asksFor(wholeOnlyFields) && prompt.extendable
	request.holdsText = request.detailed && (request.Tools || filled(top["stop"]))
	request.oneEngine = prompt.linked || top.needsOneEngine()
	request.prefilled, request.namesNoMedia = prompt.prefilled, e == Chat && !prompt.namesMedia
	request.samples = top["temperature"].Num > 0 && top["top_k"].Num != 1 && !isSeed(top["seed"])
	request.wantsIDs, request.echoes = top["return_token_ids"].Bool(), top["echo"].Bool()
	request.ownPrompt, request.salted = top.asksFor(ownPromptFields), top.asksFor(saltFields)
	request.truncateTokens = int(min(max(top["truncate_prompt_tokens"].Num, 0), math.MaxInt32))
	request.scores = readScores(top, request.detailed)
	if top[ReceivedField].Exists() || top[ReceivedReasoningField].Exists() {
		request.Body = append(openWithoutReceived(body), '}')
		o = newOutline(request.Body)
		defer o.release()
	}
	request.members = o.members()
	if request.Tools {
		request.toolNames = sync.OnceValue(func() toolNames { return newToolNames(request.toolOffer().names) })
	}
	if e == Chat {
		request.Summary = summarize(o, prompt)
	}
	if len(request.Body) > MaxBodyBytes {
		return nil, tooLarge()
	}
	return request, nil
}

func (r *Request) readInput(top Fields, o *outline) (prompt, *Error) {
	switch r.Endpoint {
	case Completions:
		return r.readCompletion(top, o)
	case Embeddings:
		return r.readEmbedding(top, o)
	default:
		if err := r.readCounts(top); err != nil {
			return prompt{}, err
		}
		return readPrompt(top, o)
	}
}

// streamsText reports whether the client gets the first choice's text as it comes.
func (r *Request) streamsText() bool { return r.Stream && r.Continuable && !r.holdsText }

// trimMark drops a byte order mark.
func trimMark(body []byte) []byte { return bytes.TrimPrefix(body, []byte("\ufeff")) }

// Fields holds a request's top-level members by name.
type Fields map[string]gjson.Result

// fields checks that the text is a JSON object within the limits. The result points into the full text.
func (o *outline) fields(mostFields int) (Fields, *Error) {
	body := o.full
	if len(body) > maxRepeatBytes {
		return nil, tooLarge()
	}
	if !utf8.Valid(body) {
		return nil, Invalid("", "the request body is not valid UTF-8 JSON")
	}
	if checkJSON(o.short) != nil {
		return nil, Invalid("", "the request body cannot be read: %v", checkJSON(body))
	}
	if !o.root().IsObject() {
		return nil, Invalid("", "the request body must be a JSON object")
	}
	if err := checkItems(o.short); err != nil {
		return nil, err
	}
	top := Fields{}
	for key, value := range o.eachMember {
		name := o.expand(key).Str
		if top[name].Exists() {
			return nil, Invalid("", "the field %.80q appears twice", name)
		}
		for _, guarded := range guardedFields {
			if name != guarded && strings.EqualFold(name, guarded) {
				return nil, Invalid(guarded, "the field %q must be spelled %q", name, guarded)
			}
		}
		top[name] = o.expand(value)
		if name == ReceivedField || name == ReceivedReasoningField { // a repeat adds them
			mostFields++
		}
		if len(top) > mostFields {
			return nil, Invalid("", "the request has more than %d fields", MaxFields)
		}
	}
	return top, nil
}

func (f Fields) checkTypes() *Error {
	switch {
	case f["model"].Str == "":
		return Invalid("model", "model is required, and must be a string")
	case given(f["stream"]) && !f["stream"].IsBool():
		return Invalid("stream", "stream must be true or false")
	case given(f["stream_options"]) && !f["stream_options"].IsObject():
		return Invalid("stream_options", "stream_options must be an object")
	case given(f[ReceivedField]) && f[ReceivedField].Type != gjson.String:
		return Invalid(ReceivedField, "%s must be a string", ReceivedField)
	}
	return cmp.Or(f.checkAdapter(), f.checkToolLimits(), f.checkToolChoice())
}

func (r *Request) readCounts(top Fields) *Error {
	r.Choices = 1
	for _, name := range []string{"n", "n_cmpl"} { // the second is llama.cpp's own name
		choices, err := top.count(name, MaxChoices)
		if err != nil {
			return err
		}
		r.Choices = max(r.Choices, choices)
	}
	for _, name := range lengthFields {
		if name == "n_predict" && top[name].Num == -1 { // llama.cpp's "no cap"
			continue
		}
		tokens, err := top.count(name, math.MaxInt32)
		if err != nil {
			return err
		}
		if tokens > 0 {
			r.MaxTokens = tokens
		}
	}
	return nil
}

// count reads a positive whole number, or 0 if the field is absent.
func (f Fields) count(name string, most int) (int, *Error) {
	value := f[name]
	if !given(value) {
		return 0, nil
	}
	if value.Num < 1 || value.Num > float64(most) || value.Num != math.Trunc(value.Num) {
		return 0, Invalid(name, "%s must be a whole number from 1 to %d", name, most)
	}
	return int(value.Num), nil
}

// asksFor reports whether any of the named fields is switched on.
func (f Fields) asksFor(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return isAsked(f[name]) })
}

// AsksFor reports whether the request has a field, with a value that switches it on.
func (r *Request) AsksFor(name string) bool { return isAsked(r.field(name)) }

func isAsked(value gjson.Result) bool { return filled(value) && value.Raw != "0" }
