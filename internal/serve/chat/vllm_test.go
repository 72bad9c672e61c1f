package chat_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// vllm is a small model of vLLM 0.10.2's server, written from its source: the detokenizer's buffer for stop strings, the
// stream generators for chat and completions, and four of its parsers, with their faults. e2e/vllm runs the real one.
type vllm struct {
	// script is the tokens that the model writes. It goes on from any start of their text, and stops after any other prompt.
	script []string
	// reasoning is "", "qwen3" or "deepseek_r1", and tools is "", "hermes" or "llama3_json".
	reasoning, tools string
	// opening ends the prompt.
	opening string
	// perChunk tokens come in one chunk, as they do when the server falls behind its engine.
	perChunk int
	// chunkTokens, if set, gives that number anew for each chunk.
	chunkTokens func() int
	capTokens   int
	// tags are in the vocabulary, beside those of the script.
	tags []string
	// distrusts is set if a request may not bring a template, as in later releases.
	distrusts bool
	// awaits is text that the tool parser must have seen before it finds a call, as seed_oss's waits for the end of thinking.
	awaits string
	// drifts is set if an answer from the start has other words than the script.
	drifts bool
	// namesAll is set if a swallowed step has a chunk for its ids, as in later releases. namesNone gives no ids, as in earlier ones.
	namesAll, namesNone bool
	// unknownTags is set if the gate has found no tags for reasoning.
	unknownTags bool
	// hidden are more special tokens, beside specialToken.
	hidden []string
	// addsSpace is set if the tokenizer puts a space before a text, and printsEffort if the template prints its argument reasoning_effort.
	addsSpace, printsEffort bool
	// spoils is text that the streaming tool parser drops from arguments.
	spoils string
	// losesCalls is set if it swallows them whole.
	losesCalls bool
	// misreads is the list of calls that the unstreamed parser finds in any output, if it is set.
	misreads string
	// printsIDs is set if the template writes a call's arguments, its name and the end of its id, as Mistral's does.
	printsIDs bool
	// readsThought is set if the template finds reasoning in a message's text, as Qwen3's does.
	readsThought bool
	// prefillsThinking is set if the script's thinking begins in a prefill, so that a prompt must have all of it.
	prefillsThinking bool
	// opensByID is set if the tool parser passes no text on once it has seen the token that opens a call, as qwen3_coder's does.
	opensByID bool
	// callOpening comes before a call in the template, and endTag ends a message there.
	callOpening, endTag string
	// onRequest, if set, sees each request before it is served.
	onRequest func(gjson.Result)
	// replies counts the calls that were not streamed.
	replies int
	// prompts are those of the streams.
	prompts      [][]string
	grammarField string
	vocabulary   []string
}

const (
	openThink, closeThink = "<think>", "</think>"
	openCall, closeCall   = "<tool_call>", "</tool_call>"
	assistantTurn         = "<|assistant|>"
	specialToken          = "<|skipped|>"
	vllmContextTokens     = 500
)

var token = regexp.MustCompile(`(?s)<pad>|</?think>|</?tool_call>|<\|\w+\|>|\n+| ?[A-Za-z_]{1,6}|.`)

func tokenize(text string) []string { return token.FindAllString(text, -1) }

func (v *vllm) id(token string) int64 {
	if !slices.Contains(v.vocabulary, token) {
		v.vocabulary = append(v.vocabulary, token)
	}
	return int64(slices.Index(v.vocabulary, token))
}

func (v *vllm) ids(tokens []string) string {
	var ids []string
	for _, token := range tokens {
		ids = append(ids, fmt.Sprint(v.id(token)))
	}
	return "[" + strings.Join(ids, ",") + "]"
}

func (v *vllm) settings() chat.Settings {
	with := settings
	with.HoldsForStops, with.ContextTokens, with.CapTokens = true, vllmContextTokens, cmp.Or(v.capTokens, vllmContextTokens-4)
	with.Seam.Mislabels = v.reasoning == "deepseek_r1"
	with.Tokenizer = chat.Tokenizer{
		Proved: true, Open: chat.Token{ID: v.id(openThink), Text: openThink}, Close: chat.Token{ID: v.id(closeThink), Text: closeThink},
	}
	with.Tokenizer.SpecialTags = slices.Contains(v.hidden, closeThink)
	if v.unknownTags {
		with.Tokenizer = chat.Tokenizer{Proved: true}
	}
	with.Tokenizer.Tags = map[int64]string{}
	for _, tag := range chat.FindTags(strings.Join(slices.Concat(v.script, v.tags), "")) {
		if len(tokenize(tag)) == 1 {
			with.Tokenizer.Tags[v.id(tag)] = tag
		}
	}
	with.GrammarField = cmp.Or(v.grammarField, with.GrammarField)
	return with
}

func (v *vllm) prompt(request gjson.Result) (tokens []string) {
	switch ids := request.Get("[prompt,tokens]|0"); {
	case ids.IsArray():
		for _, id := range ids.Array() {
			tokens = append(tokens, v.vocabulary[id.Int()])
		}
		return tokens
	case ids.Exists() && v.addsSpace:
		return tokenize(" " + ids.Str)
	case ids.Exists():
		return tokenize(ids.Str)
	case request.Get("chat_template").Exists():
		return tokenize(request.Get("chat_template_kwargs.ebbgate_prompt").Str)
	}
	prompt := "<|user|>" + request.Get("messages.0.content").Str + assistantTurn
	if v.printsEffort {
		prompt = cmp.Or(request.Get("chat_template_kwargs.reasoning_effort").Str, "medium") + prompt
	}
	if last := request.Get("messages.1"); request.Get("add_generation_prompt").Type == gjson.False && !request.Get("continue_final_message").Bool() {
		prompt += last.Get("content").Str
		for _, call := range last.Get("tool_calls").Array() {
			members := fmt.Sprintf(`"name":%s,"arguments":%s`, call.Get("function.name").Raw, call.Get("function.arguments").Str)
			if id := call.Get("id").Str; v.printsIDs {
				members = fmt.Sprintf(`"arguments": %s, "name": %s, "id": %q`, call.Get("function.arguments").Str, call.Get("function.name").Raw, id[len(id)-9:])
			}
			prompt += v.callOpening + openCall + "{" + members + "}" + closeCall
		}
		return append(tokenize(prompt), v.endTag)
	}
	if !request.Get("continue_final_message").Bool() {
		return tokenize(prompt + v.opening)
	}
	if v.reasoning != "" && (!v.readsThought || !strings.Contains(request.Get("messages.1.content").Str, closeThink)) { // the message's reasoning never reaches the template
		prompt += openThink + "\n\n" + closeThink
	}
	return tokenize(prompt + request.Get("messages.1.content").Str)
}

// serve returns the events of a stream, or one body.
func (v *vllm) serve(path string, request gjson.Result) ([]string, error) {
	if v.onRequest != nil {
		v.onRequest(request)
	}
	prompt := v.prompt(request)
	var reply any
	switch {
	case path == "/tokenize":
		var names []string
		for _, token := range prompt {
			if request.Get("return_token_strs").Bool() {
				names = append(names, strings.NewReplacer(" ", "Ġ", "\n", "Ċ").Replace(token))
			}
		}
		reply = map[string]any{"tokens": json.RawMessage(v.ids(prompt)), "token_strs": names}
	case path == "/detokenize": // as with clean_up_tokenization_spaces
		reply = map[string]any{"prompt": strings.ReplaceAll(strings.Join(prompt, ""), " .", ".")}
	case v.distrusts && request.Get("chat_template").Exists():
		return nil, chat.Errorf(http.StatusBadRequest, "engine_error", "--trust-request-chat-template is not set")
	case !request.Get("stream").Bool():
		v.replies++
		reply = v.reply(path == chat.Chat.Path(), prompt, request)
	default:
		v.prompts = append(v.prompts, prompt)
		return v.stream(path == chat.Chat.Path(), prompt, request), nil
	}
	body, err := json.Marshal(reply)
	return []string{string(body)}, err
}

// rest is what the model writes after a prompt. An empty token is its end.
func (v *vllm) rest(prompt string) (tokens []string) {
	_, said, _ := strings.Cut(prompt, assistantTurn)
	if v.drifts && said == v.opening {
		return []string{"Other", ""}
	}
	script := slices.Concat([]string{v.opening}, v.script)
	if _, answer, closed := strings.Cut(said, closeThink); closed && !v.prefillsThinking { // it does not mind what became of the reasoning
		said, script = answer, v.script[slices.Index(v.script, closeThink)+1:]
	}
	if !strings.HasPrefix(strings.Join(script, ""), said) {
		return []string{""}
	}
	for _, token := range script {
		had := min(len(said), len(token))
		if said = said[had:]; had < len(token) {
			tokens = append(tokens, token[had:])
		}
	}
	return append(tokens, "")
}

// output is what the engine hands its server for one chunk.
type output struct {
	text, finish, stop string
	tokens             []string
}

// generate keeps back as much text as could begin the stop string.
func (v *vllm) generate(prompt []string, request gjson.Result) (outputs []output) {
	stop, text, sent := request.Get("stop.0").Str, "", 0
	most := min(cmp.Or(int(request.Get("max_tokens").Int()), vllmContextTokens), cmp.Or(v.capTokens, vllmContextTokens))
	kept, lag := "", max(len(stop)-1, 0)
	if request.Get("include_stop_str_in_output").Bool() {
		kept, lag = stop, 0
	}
	var next output
	perChunk := v.perChunk
	for k, token := range v.rest(strings.Join(prompt, "")) {
		special := token == specialToken || slices.Contains(v.hidden, token)
		if next.tokens = append(next.tokens, token); !special || request.Get("skip_special_tokens").Type == gjson.False {
			text += token
		}
		switch before, _, found := strings.Cut(text, stop); {
		case found && stop != "":
			text, next.finish, next.stop = before+kept, "stop", stop
		case token == "":
			next.finish = "stop"
		case k+1 == most:
			next.finish = "length"
		}
		if next.finish != "" {
			break
		}
		if v.chunkTokens != nil && len(next.tokens) == 1 {
			perChunk = v.chunkTokens()
		}
		if len(next.tokens) >= perChunk {
			chars := []rune(text)
			end := max(len(string(chars[:max(len(chars)-lag, 0)])), sent)
			next.text, sent = text[sent:end], end
			outputs, next = append(outputs, next), output{}
		}
	}
	next.text = text[sent:]
	return append(outputs, next)
}

func (v *vllm) reply(isChat bool, prompt []string, request gjson.Result) map[string]any {
	type object = map[string]any
	var whole output
	for _, out := range v.generate(prompt, request) {
		whole = output{whole.text + out.text, out.finish, out.stop, append(whole.tokens, out.tokens...)}
	}
	choice := object{"finish_reason": whole.finish, "stop_reason": whole.stop}
	if request.Get("return_token_ids").Bool() && !v.namesNone {
		choice["token_ids"] = json.RawMessage(v.ids(whole.tokens))
	}
	if isChat {
		reasoning, text, closed := strings.Cut(strings.TrimPrefix(whole.text, openThink), closeThink)
		if v.reasoning == "" || v.reasoning == "qwen3" && !closed {
			reasoning, text = "", whole.text
		}
		before, call, _ := strings.Cut(strings.TrimSuffix(text, closeCall), openCall)
		if v.tools == "llama3_json" {
			before, call = "", text
		}
		message := object{"reasoning_content": reasoning, "content": text}
		if gjson.Valid(call) && gjson.Get(call, "name").Exists() {
			function := object{"name": gjson.Get(call, "name").Str, "arguments": gjson.Get(call, "arguments").Raw}
			message["content"], message["tool_calls"] = before, []object{{"id": "b", "function": function}}
		}
		if v.misreads != "" {
			message["content"], message["tool_calls"] = nil, json.RawMessage(v.misreads)
		}
		choice["message"] = message
	} else {
		choice["text"] = whole.text
	}
	return object{"choices": []object{choice}, "usage": object{"prompt_tokens": len(prompt), "completion_tokens": len(whole.tokens)}}
}

func (v *vllm) stream(isChat bool, prompt []string, request gjson.Result) (events []string) {
	p := parsers{vllm: v, offered: request.Get("tools").Exists() && v.tools != "", closedInPrompt: slices.Contains(prompt, closeThink)}
	names, promptIDs := request.Get("return_token_ids").Bool() && !v.namesNone, ""
	if names {
		promptIDs = `"prompt_token_ids":` + v.ids(prompt) + ","
	}
	if isChat {
		events = append(events, counted("{"+promptIDs+role[1:], len(prompt), 0))
	}
	made := 0
	for _, out := range v.generate(prompt, request) {
		made += len(out.tokens)
		choice := fmt.Sprintf(`%s"text":%q`, promptIDs, out.text)
		promptIDs = ""
		if isChat {
			members, given := p.parse(out.text, out.tokens)
			if !given && out.finish == "" {
				if members = ""; !names || !v.namesAll {
					continue
				}
			}
			choice = `"delta":{` + members + "}"
		}
		if names {
			choice += `,"token_ids":` + v.ids(out.tokens)
		}
		if request.Get("logprobs").Bool() {
			choice += fmt.Sprintf(`,"logprobs":{"content":[{"token":%q}]}`, strings.Join(out.tokens, ""))
		}
		if out.finish != "" && p.called {
			out.finish = "tool_calls"
		}
		if out.finish != "" {
			choice += fmt.Sprintf(`,"finish_reason":%q,"stop_reason":%q`, out.finish, out.stop)
		}
		events = append(events, counted(`{"choices":[{"index":0,`+choice+`}]}`, len(prompt), made))
	}
	return events
}

// parsers is the state of one stream's parsers.
type parsers struct {
	*vllm
	offered, closedInPrompt bool
	// opened and closed say which tags of reasoning the output has had, and thought that the tool parser has taken over.
	opened, closed, thought bool
	// stashed waits for the tool parser's first step, and text is all that this has had.
	stashed, text string
	called        bool
	// opensCall is set once a step has had the token that opens a call.
	opensCall bool
}

// parse returns the members of a step's delta, and whether it gives a chunk.
func (p *parsers) parse(text string, tokens []string) (members string, given bool) {
	p.opensCall = p.opensCall || slices.Contains(tokens, openCall)
	if p.reasoning == "" || p.thought {
		text, p.stashed = p.stashed+text, ""
		return p.parseCall(text)
	}
	opens, closes, reasoning := slices.Contains(tokens, openThink), slices.Contains(tokens, closeThink), ""
	swallowed := len(tokens) == 1 && (opens || closes)
	switch p.opened = p.opened || opens; {
	case swallowed:
		text = ""
	case p.closed || !p.opened && p.reasoning == "qwen3":
	default:
		reasoning, text, _ = strings.Cut(text, closeThink)
	}
	p.closed = p.closed || closes
	if p.offered && (closes || p.closedInPrompt) {
		p.thought, p.stashed, text = true, text, ""
	}
	return fmt.Sprintf(`"reasoning_content":%q,"content":%q`, reasoning, text), !swallowed
}

func (p *parsers) parseCall(text string) (members string, given bool) {
	p.text += text
	_, call, calls := strings.Cut(p.text, openCall)
	if p.tools == "llama3_json" {
		call, calls = p.text, strings.HasPrefix(p.text, "{")
	}
	if p.opensByID && p.opensCall && !calls {
		return "", false
	}
	if !p.offered || !calls || !strings.Contains(p.text, p.awaits) {
		return fmt.Sprintf(`"content":%q`, text), true
	}
	call, _, _ = strings.Cut(call, closeCall)
	if p.called || !gjson.Valid(call) || p.losesCalls {
		return "", false
	}
	p.called = true
	return fmt.Sprintf(`"tool_calls":[{"index":0,"id":"a","function":{"name":%s,"arguments":%q}}]`,
		gjson.Get(call, "name").Raw, strings.Replace(gjson.Get(call, "arguments").Raw, p.spoils, "", 1)), true
}
