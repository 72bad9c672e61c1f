package chat

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// ImpliedSwitchField says that a translation wrote chat_template_kwargs, and not the client. An engine that takes none is then sent none.
const ImpliedSwitchField = "ebbgate_implied_switch"

// EngineBody returns the request that makes an engine produce the rest of the
// answer. It returns nil if nothing is left to produce: call End at once.
func (a *Answer) EngineBody() []byte {
	if a.unfinished == 0 {
		return nil
	}
	weights := a.settings.AdapterNaming.Members(a.settings.Model, a.settings.Adapter)
	if a.request.Endpoint == Embeddings {
		body := a.request.Body
		for _, member := range weights {
			body, _ = sjson.SetBytes(body, member.Name, member.Value) // the path is well formed
		}
		return body
	}
	root, continuing := view(a.request.Body), a.continues()
	body := append(make([]byte, 0, len(a.request.Body)+len(a.from.Text)+256), '{')
	// Each lookup in root would walk through the whole prompt again.
	top, keys := Fields{}, []gjson.Result{}
	for key, value := range root.ForEach {
		top[key.Str], keys = value, append(keys, key)
	}
	for _, key := range keys {
		if a.passes(key.Str, top) {
			body = appendMember(body, key.Raw, top[key.Str].Raw)
		}
	}
	for _, member := range weights {
		body = appendMember(body, string(quote(member.Name)), string(quote(member.Value)))
	}
	if a.request.Stream {
		body = appendStreaming(body, top["stream_options"])
	}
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
	if a.endsThinking() {
		body = appendThinkingOff(body, top["chat_template_kwargs"])
	}
	spent := 0
	if continuing {
		body, spent = a.appendContinuation(body, top), a.tokensBefore
	} else if a.needsUserTurn(top) {
		body = appendMember(body, `"messages"`, strings.TrimSuffix(top["messages"].Raw, "]")+","+emptyUserTurn+"]")
	}
	if a.request.readsOnly {
		body = appendMember(body, `"max_tokens"`, "0")
	} else if a.request.MaxTokens > 0 {
		body = appendMember(body, `"max_tokens"`, strconv.Itoa(min(a.request.MaxTokens-spent+a.spareTokens, math.MaxInt32)))
	}
	if continuing && a.request.MinTokens > spent {
		body = appendMember(body, `"min_tokens"`, strconv.Itoa(a.request.MinTokens-spent))
	}
	if a.bound {
		return a.withGrammar(append(body, '}'))
	}
	return append(body, '}')
}

// passes reports whether a field of the request goes to the engine as it came.
func (a *Answer) passes(name string, top Fields) bool {
	switch name {
	case "model", "lora_path", "stream", "stream_options", "n", "n_cmpl", ImpliedSwitchField:
		return false
	case "include_reasoning": // hidden here, so that the engine's progress shows
		return !a.request.Stream
	case "stop":
		return a.kind != callStopTrial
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

func (a *Answer) continues() bool { return a.continuesText() || a.kind == callReasoning }

func (a *Answer) continuesText() bool { return a.kind == callText || a.onTrial() && a.given != "" }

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
	return (!a.settings.Seam.Text || a.settings.Seam.Framed) && a.request.Stream && a.request.Continuable
}

// needsSeed reports whether such a stream has no seed of its own. Engines take -1 for none.
func (a *Answer) needsSeed(top Fields) bool {
	return a.mayRepeat() && a.kind != callOthers && (!given(top["seed"]) || top["seed"].Num == -1)
}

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
	return a.continuesText() && a.settings.Seam.ThinkingOff || a.bound && !a.settings.Seam.NoSwitch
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

func (a *Answer) appendContinuation(body []byte, top Fields) []byte {
	if a.request.Endpoint == Completions {
		return appendMember(body, `"prompt"`, string(quote(onlyPrompt(top["prompt"]).Str+a.given)))
	}
	messages := top["messages"].Array()
	partial, text := []byte(`{"role":"assistant"`), a.given
	prefilled := a.request.prefilled
	if a.needsUserTurn(top) {
		messages, prefilled = append(messages, gjson.Parse(emptyUserTurn)), false
	}
	if prefilled && (a.settings.Seam.Prefill || top["continue_final_message"].Bool()) { // the client began the answer itself
		last := messages[len(messages)-1]
		messages = messages[:len(messages)-1]
		if !a.settings.Seam.Echoes { // or the text has it already
			text = last.Get("content").Str + text
		}
		partial = appendMembers([]byte("{"), last, func(name string) bool { return name != "content" })
	} else if reasoning := a.from.reasoning(); reasoning != "" && !a.settings.Seam.Echoes {
		for _, name := range reasoningFields {
			partial = appendMember(partial, string(quote(name)), string(quote(reasoning)))
		}
	}
	var list strings.Builder
	for _, message := range messages {
		list.WriteString(message.Raw)
		list.WriteByte(',')
	}
	list.Write(appendMember(partial, `"content"`, string(quote(text))))
	body = appendMember(body, `"messages"`, "["+list.String()+"}]")
	body = appendMember(body, `"continue_final_message"`, "true")
	return appendMember(body, `"add_generation_prompt"`, "false")
}
