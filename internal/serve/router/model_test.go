package router_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

type object = map[string]any

// flavour is how an engine and its chat template behave, after their sources.
type flavour struct {
	reasoningField, stopField string
	// timings are llama.cpp's running counts. joinsFinish puts the finish reason in the last token's chunk, as vLLM does.
	timings, joinsFinish bool
	// These say what the template makes of a message that it continues.
	trims, keepsReasoning, newTurn bool
	// mislabels takes all output for reasoning until a closing tag, unless thinking is switched off.
	mislabels bool
	// alwaysThinks has no switch for that, and its template drops the thinking block from a message that it continues.
	alwaysThinks bool
	// opensThinking puts the text inside the thinking block that a request has asked for.
	opensThinking bool
	// judgesOpening takes output that begins with a brace for a tool call, and sends nothing that is not one.
	judgesOpening bool
	// echoes sends the text that it continues before the rest.
	echoes bool
}

var flavours = map[string]flavour{
	"vLLM":               {reasoningField: "reasoning", stopField: "stop_reason", joinsFinish: true, trims: true, mislabels: true},
	"gpt-oss on vLLM":    {reasoningField: "reasoning", stopField: "stop_reason", joinsFinish: true, newTurn: true},
	"SGLang":             {reasoningField: "reasoning_content", stopField: "matched_stop"},
	"llama.cpp":          {reasoningField: "reasoning_content", timings: true, keepsReasoning: true},
	"Llama 3 on vLLM":    {reasoningField: "reasoning", stopField: "stop_reason", joinsFinish: true, trims: true, judgesOpening: true},
	"DeepSeek on SGLang": {reasoningField: "reasoning_content", stopField: "matched_stop", opensThinking: true},
	"R1 on vLLM":         {reasoningField: "reasoning", stopField: "stop_reason", joinsFinish: true, mislabels: true, alwaysThinks: true},
	"older llama.cpp":    {reasoningField: "reasoning_content", timings: true, echoes: true},
}

// The model's tokens have what goes wrong in JSON, SSE and templates. It says stopWord only as a whole token.
var vocabulary = []string{
	"The", " tide", " turns", ",", ".", " ", "\n", "\n\n", "  ", " é", "世", "😀", `"`, `\`, "data:", "<b>", " 1", "1", "{", "{", record, stopWord,
}

const stopWord, clientsOpening = "END", "Well"

// record is text that would pass for a call at the start of an answer.
const record = `{"name":"look_up"}`

// closingTag is a stop string of several tokens, which the model says if its request keeps the stop in the text.
var closingTag = []string{"</", "answer", ">"}

// piece is one token of an answer.
type piece struct {
	text                 string
	thought, mislabelled bool
	callFrom             int // 1 for the first call, and 0 outside any
}

// reciter is a model that always gives one conversation the same answer, and an engine that can fail once in it.
type reciter struct {
	flavour
	// failures maps a request's case to the failure that its next run meets.
	failures sync.Map
}

// failure comes in place of an answer's event number at, modulo their count.
type failure struct {
	at  int
	how step
}

var promptToken = regexp.MustCompile(`\w+|\W`)

// read splits a request into its conversation and the answer so far, as the template shows them to the model.
func (e *reciter) read(request gjson.Result) (conversation, thought, text string) {
	if prompt := request.Get("prompt"); prompt.Exists() {
		conversation, text, _ = strings.Cut(prompt.Str, "?")
		return conversation, "", text
	}
	messages := request.Get("messages").Array()
	if request.Get("continue_final_message").Bool() && !e.newTurn {
		last := messages[len(messages)-1]
		messages, text = messages[:len(messages)-1], last.Get("content").Str
		if e.keepsReasoning {
			thought = last.Get(e.reasoningField).Str
		}
	}
	if e.trims {
		text = strings.TrimRight(text, " \n")
	}
	for _, message := range messages {
		conversation += message.Get("role").Str + ": " + message.Get("[content,tool_calls]").Raw
	}
	return conversation + request.Get("tools").Raw, thought, text
}

func (e *reciter) render(request gjson.Result) []string {
	conversation, thought, text := e.read(request)
	if e.alwaysThinks && text == "" && !request.Get("prompt").Exists() {
		text = "<think>"
	}
	return promptToken.FindAllString(conversation+"."+thought+text, -1)
}

// thinks goes by the template's switch, or else by a field that stands for a setting which no gate knows.
func thinks(request gjson.Result) bool {
	if asked := request.Get("chat_template_kwargs.thinking"); asked.Exists() {
		return asked.Bool()
	}
	return request.Get("thinks").Bool()
}

// answer is all that the model says to a conversation, in one choice.
func answer(conversation string, request gjson.Result, choice int) (pieces []piece) {
	const mostClientSeed = 8 // a larger one is the gate's, which differs between the two requests that a test compares
	seed := request.Get("seed").Uint()
	if seed > mostClientSeed {
		seed = 0
	}
	dice := rand.New(rand.NewPCG(xxhash.Sum64String(conversation), seed+uint64(choice)))
	say := func(count int, like piece) {
		for range count {
			like.text = vocabulary[dice.IntN(len(vocabulary))]
			pieces = append(pieces, like)
		}
	}
	say(1+dice.IntN(6), piece{thought: true})
	if !thinks(request) {
		pieces = nil
	}
	if request.Get("include_stop_str_in_output").Bool() {
		say(dice.IntN(3), piece{})
		for _, text := range closingTag {
			pieces = append(pieces, piece{text: text})
		}
	}
	say(dice.IntN(14), piece{})
	for range request.Get("cells").Int() { // a row with no whitespace
		pieces = append(pieces, piece{text: []string{",alphabetical", ",bureaucratic"}[dice.IntN(2)]})
	}
	for call := range min(dice.IntN(3), 2*len(request.Get("tools").Array())) {
		for _, text := range []string{`{"n":`, fmt.Sprint(dice.IntN(100)), `}`} {
			pieces = append(pieces, piece{text: text, callFrom: call + 1})
		}
	}
	return pieces
}

// rest is what the model says after the part that its prompt ends in.
func (e *reciter) rest(request gjson.Result, choice int) []piece {
	conversation, thought, text := e.read(request)
	pieces := answer(conversation, request, choice)
	if e.judgesOpening && slices.ContainsFunc(pieces, func(p piece) bool { return p.callFrom > 0 }) { // no text comes before its calls
		pieces = slices.DeleteFunc(pieces, func(p piece) bool { return p.callFrom == 0 && !p.thought })
	}
	text = strings.TrimPrefix(text, clientsOpening)
	if text == "" && thought == "" {
		return pieces
	}
	if e.opensThinking && thinks(request) {
		return append([]piece{{text: "[second thoughts]", thought: true}}, pieces...)
	}
	given, mislabelled := text, false
	if text == "" {
		given = thought
	} else {
		pieces = slices.DeleteFunc(pieces, func(p piece) bool { return p.thought })
		mislabelled = e.mislabels && thinks(request) || e.alwaysThinks && !request.Get("prompt").Exists()
	}
	for given != "" {
		if len(pieces) == 0 || !strings.HasPrefix(given, pieces[0].text) {
			return []piece{{text: "[the model was given text that it never said]"}}
		}
		given, pieces = given[len(pieces[0].text):], pieces[1:]
	}
	for i := range pieces {
		pieces[i].thought, pieces[i].mislabelled = pieces[i].thought || mislabelled, mislabelled
		if mislabelled && pieces[i].callFrom > 0 { // no parser reads it
			pieces[i].text = "look_up" + pieces[i].text
		}
	}
	return pieces
}

// ending returns how many pieces a run sends, how many tokens it makes, and its last chunk's reasons.
func (e *reciter) ending(request gjson.Result, pieces []piece) (last, tokens int, end object) {
	last, tokens, end = len(pieces), len(pieces)+1, object{"finish_reason": "stop"} // the token that ends it has no text
	if slices.ContainsFunc(pieces, func(p piece) bool { return p.callFrom > 0 && !p.thought }) {
		end["finish_reason"] = "tool_calls"
	}
	var output strings.Builder
	for at, p := range pieces {
		output.WriteString(p.text)
		stop := request.Get("[stop]|@flatten|0").Str
		if stop != "" && strings.HasSuffix(output.String(), stop) {
			last, tokens, end = at, at+1, object{"finish_reason": "stop", e.stopField: stop}
			if request.Get("include_stop_str_in_output").Bool() {
				last++
			}
			break
		}
	}
	delete(end, "")
	if limit := int(request.Get("max_tokens").Int()); limit > 0 && tokens > limit {
		return limit, limit, object{"finish_reason": "length"}
	}
	return last, tokens, end
}

// choices returns the choice that each of a run's events carries, and the tokens made by then.
func (e *reciter) choices(request gjson.Result, index int) (choices []object, made []int) {
	pieces := e.rest(request, index)
	last, tokens, end := e.ending(request, pieces)
	add := func(delta object, tokens int) {
		choice := object{"index": index, "delta": delta}
		if request.Get("prompt").Exists() {
			text, _ := delta["content"].(string)
			choice = object{"index": index, "text": text}
		}
		if text, said := delta["content"].(string); said && tokens > 0 && request.Get("logprobs").Bool() {
			choice["logprobs"] = object{"content": []object{{"token": text}}}
		}
		choices, made = append(choices, choice), append(made, tokens)
	}
	add(object{"role": "assistant", "content": ""}, 0)
	if _, _, text := e.read(request); e.echoes && text != "" && !request.Get("prompt").Exists() {
		add(object{"content": text}, 0)
	}
	if e.judgesOpening && request.Get("tools").Exists() && last > 0 && !pieces[0].thought && pieces[0].callFrom == 0 && pieces[0].text[0] == '{' {
		if pieces[0].text == record {
			add(object{"tool_calls": []object{{"index": 0, "id": "call_1", "function": object{"name": "look_up", "arguments": "{}"}}}}, 1)
		}
		last = 0
	}
	for k, p := range pieces[:last] {
		switch call := (object{"index": p.callFrom - 1, "function": object{"arguments": p.text}}); {
		case p.mislabelled:
			add(object{e.reasoningField: p.text}, k+1)
			if request.Get("logprobs").Bool() {
				choices[len(choices)-1]["logprobs"] = object{"content": []object{{"token": p.text}}}
			}
		case p.thought:
			add(object{e.reasoningField: p.text}, k+1)
		case p.callFrom == 0:
			add(object{"content": p.text}, k+1)
		case k == 0 || pieces[k-1].callFrom != p.callFrom:
			call["id"], call["type"] = fmt.Sprint("call_", p.callFrom), "function"
			call["function"] = object{"name": "look_up", "arguments": p.text}
			fallthrough
		default:
			add(object{"tool_calls": []object{call}}, k+1)
		}
	}
	if !e.joinsFinish || tokens > last {
		add(object{}, tokens)
	}
	maps.Copy(choices[len(choices)-1], end)
	return choices, made
}

func (e *reciter) events(request gjson.Result) (events []object) {
	promptTokens, total := len(e.render(request)), 0
	usage := func(tokens int) object {
		return object{"prompt_tokens": promptTokens, "completion_tokens": tokens, "total_tokens": promptTokens + tokens}
	}
	for index := range max(int(request.Get("n").Int()), 1) {
		choices, made := e.choices(request, index)
		for k, choice := range choices {
			event := object{"choices": []object{choice}, "usage": usage(made[k])}
			if e.timings {
				event = object{"choices": []object{choice}, "timings": object{"cache_n": 0, "prompt_n": promptTokens, "predicted_n": made[k]}}
			}
			events = append(events, event)
		}
		total += made[len(made)-1]
	}
	closing := usage(total)
	if e.timings {
		closing["prompt_tokens_details"] = object{"cached_tokens": 0}
	}
	return append(events, object{"choices": []object{}, "usage": closing})
}

// overflows reports whether the text so far and the cap need more than the room that the request's prompt leaves in the context.
func (e *reciter) overflows(request gjson.Result) bool {
	conversation, _, text := e.read(request)
	tokens := request.Get("max_tokens").Int()
	for _, p := range answer(conversation, request, 0) {
		if rest, given := strings.CutPrefix(text, p.text); given && !p.thought {
			text, tokens = rest, tokens+1
		} else if !p.thought {
			break
		}
	}
	return request.Get("room").Exists() && tokens > request.Get("room").Int()
}

func (e *reciter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	raw, _ := io.ReadAll(r.Body)
	request := gjson.ParseBytes(raw)
	if r.URL.Path == "/tokenize" {
		_ = json.NewEncoder(w).Encode(object{"tokens": e.render(request)})
		return
	}
	if e.overflows(request) {
		http.Error(w, `{"error":{"message":"This model's maximum context length is less","code":400}}`, http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	events, met := e.events(request), failure{}
	if planned, found := e.failures.LoadAndDelete(request.Get("case").Int()); found {
		met = planned.(failure)
		events = events[:met.at%len(events)]
	}
	for _, event := range events {
		data, _ := json.Marshal(event)
		fmt.Fprintf(w, "data: %s\n\n", data)
	}
	w.(http.Flusher).Flush()
	switch met.how {
	case reset:
		panic(http.ErrAbortHandler)
	case errorEvent:
		fmt.Fprint(w, `data: {"error":{"message":"the engine died","code":500}}`+"\n\ndata: [DONE]\n\n")
	case emit:
		fmt.Fprint(w, "data: [DONE]\n\n")
	default:
	}
}
