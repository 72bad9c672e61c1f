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
	perChunk  int
	capTokens int
	// distrusts is set if a request may not bring a template, as in later releases.
	distrusts  bool
	vocabulary []string
}

const (
	openThink, closeThink = "<think>", "</think>"
	openCall, closeCall   = "<tool_call>", "</tool_call>"
	assistantTurn         = "<|assistant|>"
	vllmContextTokens     = 500
)

var token = regexp.MustCompile(`(?s)</?think>|</?tool_call>|<\|\w+\|>|\n+| ?[A-Za-z_]{1,6}|.`)

func tokenize(text string) []string { return token.FindAllString(text, -1) }

func (v *vllm) id(token string) int64 {
	if !slices.Contains(v.vocabulary, token) {
		v.vocabulary = append(v.vocabulary, token)
	}
	return int64(slices.Index(v.vocabulary, token))
}

func (v *vllm) settings() chat.Settings {
	with := settings
	with.HoldsForStops, with.ContextTokens, with.CapTokens = true, vllmContextTokens, cmp.Or(v.capTokens, vllmContextTokens-4)
	with.Seam.Mislabels = v.reasoning == "deepseek_r1"
	with.Tokenizer = chat.Tokenizer{
		Proved: true, Open: chat.Token{ID: v.id(openThink), Text: openThink}, Close: chat.Token{ID: v.id(closeThink), Text: closeThink},
	}
	return with
}

func (v *vllm) prompt(request gjson.Result) (tokens []string) {
	switch ids := request.Get("[prompt,tokens]|0"); {
	case ids.IsArray():
		for _, id := range ids.Array() {
			tokens = append(tokens, v.vocabulary[id.Int()])
		}
		return tokens
	case ids.Exists():
		return tokenize(ids.Str)
	case request.Get("chat_template").Exists():
		return tokenize(request.Get("chat_template_kwargs.ebbgate_prompt").Str)
	}
	prompt := "<|user|>" + request.Get("messages.0.content").Str + assistantTurn
	if !request.Get("continue_final_message").Bool() {
		return tokenize(prompt + v.opening)
	}
	if v.reasoning != "" { // the message's reasoning never reaches the template
		prompt += openThink + "\n\n" + closeThink
	}
	return tokenize(prompt + request.Get("messages.1.content").Str)
}

// serve returns the events of a stream, or one body.
func (v *vllm) serve(path string, request gjson.Result) ([]string, error) {
	prompt := v.prompt(request)
	var reply any
	switch {
	case path == "/tokenize":
		ids := []int64{}
		for _, token := range prompt {
			ids = append(ids, v.id(token))
		}
		reply = map[string]any{"tokens": ids}
	case path == "/detokenize":
		reply = map[string]any{"prompt": strings.Join(prompt, "")}
	case v.distrusts && request.Get("chat_template").Exists():
		return nil, chat.Errorf(http.StatusBadRequest, "engine_error", "--trust-request-chat-template is not set")
	default:
		return v.stream(path == chat.Chat.Path(), prompt, request), nil
	}
	body, err := json.Marshal(reply)
	return []string{string(body)}, err
}

// rest is what the model writes after a prompt. An empty token is its end.
func (v *vllm) rest(prompt string) (tokens []string) {
	_, said, _ := strings.Cut(prompt, assistantTurn)
	script := slices.Concat([]string{v.opening}, v.script)
	if _, answer, closed := strings.Cut(said, closeThink); closed { // it does not mind what became of the reasoning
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

func (v *vllm) stream(isChat bool, prompt []string, request gjson.Result) (events []string) {
	rest, stop := v.rest(strings.Join(prompt, "")), request.Get("stop.0").Str
	most := min(cmp.Or(int(request.Get("max_tokens").Int()), vllmContextTokens), cmp.Or(v.capTokens, vllmContextTokens))
	p := parsers{vllm: v, offered: request.Get("tools").Exists() && v.tools != "", closedInPrompt: slices.Contains(prompt, closeThink)}
	if isChat {
		events = append(events, counted(role, len(prompt), 0))
	}
	for made, text, sent, finish := 0, "", 0, ""; finish == ""; {
		from, reason := made, ""
		for finish == "" && made < from+max(v.perChunk, 1) {
			text, made = text+rest[made], made+1
			if before, _, found := strings.Cut(text, stop); found && stop != "" {
				text, finish, reason = before, "stop", fmt.Sprintf(`,"stop_reason":%q`, stop)
			} else if rest[made-1] == "" {
				finish = "stop"
			} else if made == most {
				finish = "length"
			}
		}
		end, ending := max(len(text)-max(len(stop)-1, 0), sent), "null"
		if finish != "" {
			end = len(text)
		}
		output := fmt.Sprintf(`"text":%q`, text[sent:end])
		if isChat {
			members, given := p.parse(text[sent:end], rest[from:made])
			if p.called && finish != "" {
				finish = "tool_calls"
			}
			if output = `"delta":{` + members + "}"; !given && finish == "" {
				sent = end
				continue
			}
			if request.Get("logprobs").Bool() {
				output += fmt.Sprintf(`,"logprobs":{"content":[{"token":%q}]}`, strings.Join(rest[from:made], ""))
			}
		}
		if sent = end; finish != "" {
			ending = `"` + finish + `"`
		}
		events = append(events, counted(fmt.Sprintf(`{"choices":[{"index":0,%s,"finish_reason":%s%s}]}`, output, ending, reason), len(prompt), made))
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
}

// parse returns the members of a step's delta, and whether it gives a chunk.
func (p *parsers) parse(text string, tokens []string) (members string, given bool) {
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
	if !p.offered || !calls {
		return fmt.Sprintf(`"content":%q`, text), true
	}
	call, _, _ = strings.Cut(call, closeCall)
	if p.called || !gjson.Valid(call) {
		return "", false
	}
	p.called = true
	return fmt.Sprintf(`"tool_calls":[{"index":0,"id":"a","function":{"name":%s,"arguments":%q}}]`,
		gjson.Get(call, "name").Raw, gjson.Get(call, "arguments").Raw), true
}
