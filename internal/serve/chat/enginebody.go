package chat

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/base/contain"
)

// ImpliedSwitchField says that a translation wrote chat_template_kwargs, and not the client. An engine that takes none is then sent none.
const ImpliedSwitchField = "ebbgate_implied_switch"

// TokenizePath is where vLLM gives a prompt's ids.
const TokenizePath = "/tokenize"

const detokenizePath = "/detokenize"

// Path is where the engine takes EngineBody.
func (a *Answer) Path() string {
	switch {
	case a.question != nil:
		return a.question.path
	case a.LooksUp():
		return TokenizePath
	case a.kind == callIDs:
		return Completions.Path()
	}
	return a.request.Endpoint.Path()
}

// EngineBody returns the next request to the engine. It returns nil if nothing is left to produce: call End at once.
func (a *Answer) EngineBody() []byte {
	defer contain.Panic(func() { _ = a.meetBug() }) // End returns it
	switch {
	case a.unfinished == 0:
		return nil
	case a.question != nil:
		return a.question.body
	case a.LooksUp():
		return a.lookups[0].body()
	case a.request.Endpoint == Embeddings:
		body := a.request.Body
		for _, member := range a.weights() {
			body, _ = sjson.SetBytes(body, member.Name, member.Value) // the path is well formed
		}
		return body
	}
	body := append(make([]byte, 0, len(a.request.Body)+len(a.from.Text)+256), '{')
	top := Fields{}
	for _, member := range a.request.members {
		if member.name != "prompt" { // which would be decoded for nothing
			top[member.name] = gjson.Parse(member.value)
		}
	}
	for _, member := range a.request.members {
		if a.passes(member.name, top) {
			body = appendMember(body, member.key, member.value)
		}
	}
	body = a.appendWeights(body)
	if a.request.Stream && !a.rereads {
		body = appendStreaming(body, top["stream_options"])
	}
	if a.trimsStops {
		body = appendMember(body, `"`+keepStopField+`"`, "true")
	}
	if a.asksForIDs() {
		body = appendMember(body, `"return_token_ids"`, "true")
	}
	body = append(a.appendLengths(a.appendPrompt(a.appendSampling(body, top), top)), '}')
	if a.bound {
		return a.withGrammar(body)
	}
	return body
}

func (a *Answer) weights() []Member {
	return a.settings.AdapterNaming.Members(a.settings.Model, a.settings.Adapter)
}

func (a *Answer) appendWeights(body []byte) []byte {
	for _, member := range a.weights() {
		body = appendMember(body, string(quote(member.Name)), string(quote(member.Value)))
	}
	return body
}

func (a *Answer) appendSampling(body []byte, top Fields) []byte {
	// One spelling that every engine reads, so that what was admitted is what runs.
	if a.request.Choices > 1 || top["n"].Exists() {
		body = appendMember(body, `"n"`, strconv.Itoa(a.choices/a.request.prompts))
	}
	if a.movesSeed(top) {
		body = appendMember(body, `"seed"`, strconv.FormatInt(top["seed"].Int()+1, 10))
	}
	if a.needsSeed(top) {
		body = appendMember(body, `"seed"`, strconv.Itoa(a.seed()))
	}
	if a.carriesPenalty() {
		body = appendMember(body, `"logit_bias"`, a.penaltyBias(top))
	}
	return body
}

// appendPrompt adds the prompt, unless that is the client's own.
func (a *Answer) appendPrompt(body []byte, top Fields) []byte {
	if a.endsThinking() {
		body = appendThinkingOff(body, top["chat_template_kwargs"])
	}
	switch {
	case a.fromIDs():
		return a.appendExactPrompt(body)
	case a.continues():
		return a.appendMessage(body, top)
	case a.needsUserTurn(top):
		return appendMember(body, `"messages"`, strings.TrimSuffix(top["messages"].Raw, "]")+","+emptyUserTurn+"]")
	}
	return body
}

func (a *Answer) appendLengths(body []byte) []byte {
	if a.request.readsOnly {
		body = appendMember(body, `"max_tokens"`, "0")
	} else if most := a.callCapTokens(); most > 0 {
		body = appendMember(body, `"max_tokens"`, strconv.Itoa(most))
	}
	if a.continues() && a.request.MinTokens > a.spentTokens {
		body = appendMember(body, `"min_tokens"`, strconv.Itoa(a.request.MinTokens-a.spentTokens))
	}
	return body
}

// capTokens is the lower of the client's cap and the engine's own, or 0 if there is neither.
func (a *Answer) capTokens() int {
	client, own := a.request.MaxTokens, a.settings.CapTokens
	return min(cmp.Or(client, own), cmp.Or(own, client))
}

// callCapTokens is the present call's max_tokens, or 0 for none. An engine would start its own cap again for a continuation,
// and rejects one that the context has no room for.
func (a *Answer) callCapTokens() int {
	const templateTokens = 64 // that a continued message may add
	most, contextTokens := a.capTokens(), cmp.Or(a.settings.ContextTokens, math.MaxInt32)
	switch {
	case !a.continues():
		return a.request.MaxTokens
	case a.fromIDs() && a.request.MaxTokens <= contextTokens-a.origin.PromptTokens:
		// A completion with no cap would get 16 tokens. The output may be more tokens when it is read again, and must not unfit a request that fitted.
		return max(min(cmp.Or(most, contextTokens)-a.spentTokens, contextTokens-a.inputTokens()), 1)
	case most == 0, a.request.MaxTokens == 0 && a.PromptTokens()+most+templateTokens > contextTokens:
		return 0
	}
	return max(most-a.spentTokens, 1)
}

// replacedFields are left out of a call from ids, whose prompt is whole.
var replacedFields = append([]string{
	"prompt", "chat_template_kwargs", "documents", "truncate_prompt_tokens", "reasoning_effort",
}, slices.DeleteFunc(slices.Clone(templateFields), func(name string) bool { return name == "tools" })...)

// chatFields are left out of a completion that continues a chat answer. Some mean another thing there.
var chatFields = []string{"tools", "tool_choice", "parallel_tool_calls", "response_format", "logprobs", "top_logprobs", "suffix"}

// passes reports whether a field of the request goes to the engine as it came.
func (a *Answer) passes(name string, top Fields) bool {
	switch {
	case a.fromIDs() && slices.Contains(replacedFields, name):
		return false
	case a.kind == callIDs && a.request.Endpoint == Chat:
		if slices.Contains(chatFields, name) || name == "skip_special_tokens" && a.request.Tools {
			return false
		}
	}
	switch name {
	case "model", "lora_path", "stream", "stream_options", "n", "n_cmpl", ImpliedSwitchField:
		return false
	case "include_reasoning": // hidden here, so that the engine's progress shows
		return !a.request.Stream
	case NameStopField:
		return a.settings.NamesNoStop
	case "return_token_ids":
		return !a.asksForIDs()
	case "stop":
		return !a.seeksStop
	case keepStopField:
		return !a.trimsStops
	case "logit_bias":
		return !a.carriesPenalty()
	case "presence_penalty":
		return a.firstMade == nil
	case separateField:
		return !a.spellsThought()
	case "seed":
		return !a.movesSeed(top) && !a.needsSeed(top)
	case "chat_template_kwargs":
		return !a.endsThinking() && (!a.settings.Seam.NoSwitch || !top[ImpliedSwitchField].Bool())
	case "prompt":
		return !a.continues() || a.request.Endpoint != Completions
	case "messages":
		return !a.continues() && !a.needsUserTurn(top)
	case "continue_final_message", "add_generation_prompt", "min_tokens", "echo":
		return !a.continues()
	}
	return !slices.Contains(lengthFields, name)
}

// appendThinkingOff adds the template's arguments, with the switch under both of the names that templates have for it.
func appendThinkingOff(body []byte, arguments gjson.Result) []byte {
	body = appendMember(body, `"chat_template_kwargs"`, `{"enable_thinking":false,"thinking":false`)
	body = appendMembers(body, arguments, func(name string) bool { return name != "enable_thinking" && name != "thinking" })
	return append(body, '}')
}

const emptyUserTurn = `{"role":"user","content":""}`

// needsUserTurn reports whether the client asks for a new turn after the assistant's, which this engine would continue whatever it is told.
func (a *Answer) needsUserTurn(top Fields) bool {
	return a.request.prefilled && a.settings.Seam.Prefill &&
		top["add_generation_prompt"].Bool() && !top["continue_final_message"].Bool()
}

// movesSeed reports whether the call needs the next seed. Engines add a choice's index to it, so the second would copy the first.
func (a *Answer) movesSeed(top Fields) bool {
	seed := top["seed"]
	return a.kind == callOthers && seed.Type == gjson.Number && seed.Int() >= 0 && seed.Int() < math.MaxInt64
}

// mayRepeat reports whether a stream may have to be written afresh if it moves.
func (a *Answer) mayRepeat() bool {
	return (!a.settings.Seam.Text || a.settings.Seam.Framed) && a.request.streamsText() && !a.suitsIDs()
}

// needsSeed reports whether such a stream has no seed of its own. vLLM gets none if a grammar can hold its repeat,
// since a seed and a long prompt end its process on a CPU.
func (a *Answer) needsSeed(top Fields) bool {
	spared := a.settings.GrammarField == VLLMRegexField && a.takesGrammar()
	return a.mayRepeat() && !spared && a.kind != callOthers && !isSeed(top["seed"])
}

// isSeed is false for -1, which engines take for none.
func isSeed(seed gjson.Result) bool { return given(seed) && seed.Num != -1 }

// seed has a repeat draw the tokens of the run that wrote the client's text. A new start draws others, since the last may have been turned down.
func (a *Answer) seed() int {
	restarts := a.at.Restarts
	if a.restarting {
		restarts++
	}
	return int(checksum(uint32(restarts), []byte(a.origin.ID)) >> 1)
}

// endsThinking reports whether the engine must be told that thinking is over.
// A grammar would otherwise put the client's text inside the thinking.
func (a *Answer) endsThinking() bool {
	return a.kind == callText && a.settings.Seam.ThinkingOff || a.bound && !a.settings.Seam.NoSwitch
}

// appendStreaming asks for running token counts, because a chunk is not always one token.
func appendStreaming(body []byte, options gjson.Result) []byte {
	body = appendMember(body, `"stream"`, "true")
	body = appendMember(body, `"stream_options"`, `{"include_usage":true,"continuous_usage_stats":true`)
	body = appendMembers(body, options, func(name string) bool {
		return name != "include_usage" && name != "continuous_usage_stats"
	})
	return append(body, '}')
}
