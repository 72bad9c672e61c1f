package chat

import (
	"bytes"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// Calls that callcheck.go doubts are still held back, so the model can write them again, unstreamed, from the reasoning and text before them.
// vLLM parses such a reply whole, with other code than its streams. Those calls then take the place of the streamed ones.

// rereadWay is one request for a choice's calls.
type rereadWay struct {
	kind callKind
	// inThought has the model close its reasoning again, for a parser that takes all output before that tag for reasoning.
	inThought bool
}

// reread tries each way that the request allows. A sampled model may go on with no call, so the best way has several tries.
func (a *Answer) reread(w *witness) {
	var ways []rereadWay
	r, thought := a.request, len(w.reasoning) > 0
	repeats := r.drawsAlike()
	switch {
	case r.ownPrompt, thought && a.settings.Tokenizer.Close.Text == "":
	case r.MediaTokens == 0:
		ways = []rereadWay{{kind: callParsed}}
		if thought && blank(string(w.text)) {
			ways = append(ways, rereadWay{kind: callParsed, inThought: true})
		}
		if !r.Constrained && !a.needsChat && a.loss != losesRule {
			ways = append(ways, rereadWay{kind: callIDs})
		}
	case !thought && !blank(string(w.text)) && a.settings.Seam.Text:
		ways = []rereadWay{{kind: callText}}
	}
	if !repeats && !w.mayHaveNone {
		ways = slices.Repeat(ways, 2)
	}
	// Only the client's own request keeps every field, but it must write all that came before the calls again.
	if afresh := (rereadWay{kind: callFresh}); !thought && len(w.text) == 0 || repeats && (a.loss > losesNothing || a.lags()) {
		ways = slices.Insert(ways, 0, afresh)
	} else {
		ways = append(ways, afresh)
	}
	a.tryRereads(w, ways)
}

func (r *Request) drawsAlike() bool { return r.greedy() || isSeed(r.field("seed")) }

func (a *Answer) tryRereads(w *witness, ways []rereadWay) {
	if len(ways) == 0 && w.mayHaveNone {
		a.settle(w, "")
		return
	} else if len(ways) == 0 {
		a.failure = errSpoiltCall()
		return
	}
	again := a.rereader(w, ways[0])
	take := func(reply gjson.Result) {
		if again.kind == callFresh {
			a.freshReply = &reply
		}
		calls, text := again.rereadCalls(w, reply, a.streamedCalls(w))
		switch {
		case len(calls) == 0:
			a.tryRereads(w, w.waysAfter(reply, ways[1:]))
		case w.mayHaveNone && !a.request.drawsAlike() && !again.isAsLongAs(w): // another draw's call does not show what the silent tokens were
			a.failure = errSpoiltCall()
		default:
			a.replaceCalls(w, calls, text)
		}
	}
	if again.kind == callFresh && a.freshReply != nil {
		take(*a.freshReply)
	} else {
		a.askAs(again, take)
	}
}

// waysAfter returns the ways that are worth a try after a reply with no calls. Once the same unreadable calls have come twice,
// only the client's own request can show the parser anything new.
func (w *witness) waysAfter(reply gjson.Result, ways []rereadWay) []rereadWay {
	raw := strings.TrimSpace(reply.Get("choices.0.message.content").Str + reply.Get("choices.0.text").Str)
	if !opensAsCall(raw) {
		return ways
	} else if raw != w.unread {
		w.unread = raw
		return ways
	}
	return slices.DeleteFunc(ways, func(way rereadWay) bool { return way.kind != callFresh })
}

// isAsLongAs reports whether a rereader's reply ended where the choice did.
func (a *Answer) isAsLongAs(w *witness) bool {
	const seamTokens = 1 // the tag that closes reasoning
	if a.kind == callFresh {
		return a.tokensHere/a.choices == w.madeTokens
	}
	return a.tokensHere == len(w.ids) || len(w.reasoning) > 0 && max(a.tokensHere-len(w.ids), len(w.ids)-a.tokensHere) <= seamTokens
}

func errSpoiltCall() error {
	return Failed("the engine's streaming parser may have changed a tool call, and the model did not write it again: send the request again, or without stream")
}

// rereader returns an answer that stands just before a choice's calls. It only writes requests.
func (a *Answer) rereader(w *witness, way rereadWay) *Answer {
	again := &Answer{
		request: a.request, settings: a.settings, origin: a.origin, prompted: a.prompted, carriage: a.carriage,
		unfinished: 1, rereads: true, thinking: way.inThought, sent: sent{reasoning: w.reasoning, text: w.text},
	}
	again.at = Position{Tokens: w.shownTokens, ReasoningBytes: len(w.reasoning)}
	if w.index == 0 {
		again.sampled, again.at.unshown = true, a.at.unshown
	}
	if w.index == 0 && a.kind != callFresh {
		again.at.Tokens, again.at.ReasoningTokens = a.tokensBefore+w.shownTokens, a.at.ReasoningTokens
	}
	if w.inThought && !way.inThought {
		again.at.Tokens++
	}
	again.begin(way.kind)
	if again.fromIDs() {
		again.lookups = append(again.promptLookups(), again.outputLookup(again.given))
	}
	if way.kind == callParsed {
		again.lookups = append(again.lookups, again.joinedLookup())
	}
	return again
}

// askAs makes another answer's lookups, and then its call.
func (a *Answer) askAs(other *Answer, then func(reply gjson.Result)) {
	a.question = &question{path: other.Path(), body: other.EngineBody(), then: then}
	if !other.LooksUp() {
		return
	}
	a.question.then = func(reply gjson.Result) {
		if other.lookups[0].take(reply) != nil {
			then(gjson.Result{})
			return
		}
		other.lookups, a.prompted = other.lookups[1:], other.prompted
		a.askAs(other, then)
	}
}

// rereadCalls returns the calls in the reply to a rereader, and any text before them that the client lacks. It returns none unless they follow the choice's text.
func (a *Answer) rereadCalls(w *witness, reply gjson.Result, streamed toolCalls) (calls toolCalls, text string) {
	choice := reply.Get("choices.0")
	if choices := reply.Get("choices").Array(); a.kind == callFresh && w.index < len(choices) {
		choice = choices[w.index]
	}
	a.replied, a.tokensHere, a.enginePrompt = true, tokenCount(reply.Get("usage.completion_tokens")), tokenCount(reply.Get("usage.prompt_tokens"))
	reason := choice.Get("finish_reason").Str
	if reason != "stop" && reason != "tool_calls" || a.atCap(0) || a.cutsCalls(choice.Get("stop_reason").Str) || a.fromIDs() && a.enginePrompt != a.inputTokens() {
		return nil, ""
	}
	for _, call := range choice.Get("message.tool_calls").Array() {
		calls.open(readToolCall(call))
	}
	text, thought := choice.Get("message.content").Str, strings.Join(slices.Compact(texts(choice.Get("message.[reasoning_content,reasoning]"))), "")
	same := func(some string, other []byte) bool {
		return strings.TrimSpace(some) == strings.TrimSpace(string(other))
	}
	if len(calls) == 0 && a.kind == callFresh && len(w.text) == 0 {
		calls, text = readRawCalls(text, len(streamed)), ""
	}
	switch {
	case len(calls) > 0 && slices.EqualFunc(calls, streamed, sameCall):
		return calls, ""
	case a.kind == callFresh && (same(text, w.text) && same(thought, w.reasoning) || a.request.greedy() && a.lags()):
		return calls, "" // a stream that lags has parts of tags in its text, and so cannot be compared
	case a.kind == callFresh, a.thinking && !blank(thought):
		return nil, ""
	case len(calls) == 0:
		// A completion has no parser, and chat's may have missed the calls. A stream that lags has sent the start of their tag as text.
		return readRawCalls(string(begunTag.Find(w.text))+thought+text+choice.Get("text").Str, len(streamed)), ""
	case blank(text):
		return calls, ""
	}
	return calls, text
}

// rawCallHead matches a tool's name and what parts it from its arguments, in the syntaxes that give those as JSON.
var rawCallHead = regexp.MustCompile(`([\w.-]+)("\s*,\s*"(arguments|parameters)"\s*:|<｜tool▁sep｜>|` + "\n```json" + `)\s*\{`)

func opensAsCall(raw string) bool { return raw != "" && strings.Contains(callOpeners, raw[:1]) }

// readRawCalls returns the calls in a model's output that opens with one. It returns none if any is not whole, or they are too few.
func readRawCalls(raw string, least int) (calls toolCalls) {
	if raw = strings.TrimSpace(raw); !opensAsCall(raw) {
		return nil
	}
	if listed := readPythonCalls(raw); least > 0 && len(listed) >= least { // prose can look like these, so the stream must have had one
		return listed
	}
	for head := rawCallHead.FindStringSubmatchIndex(raw); head != nil; head = rawCallHead.FindStringSubmatchIndex(raw) {
		var arguments json.RawMessage
		name, rest := raw[head[2]:head[3]], raw[head[1]-1:]
		if head[0] > callHeadBytes || json.NewDecoder(strings.NewReader(rest)).Decode(&arguments) != nil {
			return nil
		}
		calls.open(toolCall{name: name, arguments: arguments})
		raw = rest[len(arguments):]
	}
	if len(calls) < least || strings.Contains(raw, "{") { // one may have another form
		return nil
	}
	return calls
}

// sameCall ignores the layout of arguments.
func sameCall(some, other toolCall) bool {
	read := func(call toolCall) (arguments any) {
		decoder := json.NewDecoder(strings.NewReader(string(call.arguments)))
		if decoder.UseNumber(); !call.isWhole() || decoder.Decode(&arguments) != nil {
			return string(call.arguments)
		}
		return arguments
	}
	return some.name == other.name && reflect.DeepEqual(read(some), read(other))
}

func extendsCall(whole, start toolCall) bool {
	return whole.name == start.name && bytes.HasPrefix(whole.arguments, start.arguments)
}

// replaceCalls settles a choice with the calls that its model wrote.
func (a *Answer) replaceCalls(w *witness, calls toolCalls, text string) {
	streamed := a.streamedCalls(w)
	switch {
	case slices.EqualFunc(calls, streamed, sameCall):
		a.settle(w, "")
		return
	case slices.EqualFunc(calls, streamed, extendsCall):
		var ends []string
		for place, call := range calls {
			if end := call.arguments[len(streamed[place].arguments):]; len(end) > 0 {
				ends = append(ends, argumentsPiece(place, string(end)))
			}
		}
		a.settle(w, `"tool_calls":[`+strings.Join(ends, ",")+"]")
		return
	case a.streamsTail() && len(w.opens) > 0: // the client has the others
		a.failure = errSpoiltCall()
		return
	}
	void := []string{"delta.tool_calls"}
	if !a.request.greedy() && !w.cutOff { // these describe the tokens of the first draw
		void = append(void, "logprobs", "token_ids")
	}
	for place := a.released; place < len(a.tail); place++ {
		held := &a.tail[place].data
		if choice := view(*held).Get("choices.0"); int(choice.Get("index").Int()) == w.index && choice.Get("delta.tool_calls").Exists() {
			for _, member := range void {
				*held, _ = sjson.DeleteBytes(*held, "choices.0."+member) // the path is well formed
			}
		}
	}
	if a.toolCalls != nil {
		a.toolCalls[w.index] = nil
	}
	if w.mayHaveNone {
		w.finish = `"finish_reason":"tool_calls"`
	}
	members := ""
	if len(calls) > 0 {
		members = `"tool_calls":` + calls.list()
	}
	if text != "" {
		members = `"content":` + string(quote(text)) + "," + members
	}
	a.settle(w, members)
}
