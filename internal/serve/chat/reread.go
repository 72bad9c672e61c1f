package chat

import (
	"bytes"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// Output that callcheck.go doubts is still held back, so the model can write it again, unstreamed, from the reasoning and text before it.
// vLLM parses such a reply whole, with other code than its streams. That reply then takes the output's place, as another engine's would
// after a failure. If the stream had a call, so must the reply: a sampled model that could choose twice would call less often.
// Those parsers have faults too, so their calls count only if they have the stream's names. Otherwise the gate reads the raw text itself.

// rereadWay is one request for a choice's calls.
type rereadWay struct {
	kind callKind
	// inThought has the model close its reasoning again, for a parser that takes all output before that tag for reasoning.
	inThought bool
	// spelt puts all the output so far, with its tags, into a message's text. No proof covers that, so the prompt must have the right length.
	spelt bool
}

// rereadWays are those that the request allows. A sampled model may go on with no call, so the best has several tries.
func (a *Answer) rereadWays(w *witness) (ways []rereadWay) {
	r, thought := a.request, len(w.reasoning) > 0
	repeats := r.drawsAlike()
	switch {
	case r.ownPrompt, w.index == 0 && a.changesTags(), thought && a.settings.Tokenizer.Close.Text == "":
	case r.MediaTokens == 0:
		ways = []rereadWay{{kind: callParsed}}
		if thought && blank(string(w.text)) {
			ways = append(ways, rereadWay{kind: callParsed, inThought: true})
		}
		if !r.Constrained && !a.hasUnknown && a.loss != losesRule { // no reread's logprobs are used
			ways = append(ways, rereadWay{kind: callIDs})
		}
	case !thought && !blank(string(w.text)) && a.settings.Seam.Text:
		ways = []rereadWay{{kind: callText}}
	}
	if len(ways) == 0 && !repeats && a.canSpell(w) {
		ways = []rereadWay{{kind: callText, spelt: true}}
	}
	if !repeats {
		ways = slices.Repeat(ways, 2)
	}
	// Only the client's own request keeps every field, but it must write all that came before the calls again.
	if afresh := (rereadWay{kind: callFresh}); !thought && len(w.text) == 0 || repeats && (a.loss > losesNothing || a.lags()) {
		ways = slices.Insert(ways, 0, afresh)
	} else {
		ways = append(ways, afresh)
	}
	// With no streamed names to hold a parser to, the gate's own reading comes first.
	if raw := (rereadWay{kind: callIDs}); len(a.streamedCalls(w)) == 0 && a.loss == losesNothing && slices.Contains(ways, raw) {
		ways = slices.Insert(ways, 0, raw)
	}
	return ways
}

// canSpell reports whether a choice has output before its calls, and the gate knows how its model wrote that.
func (a *Answer) canSpell(w *witness) bool {
	if a.request.prefilled || w.index == 0 && a.changesTags() {
		return false
	} else if len(w.reasoning) > 0 {
		return a.settings.Tokenizer.Close.Text != "" && !a.lags()
	}
	return !blank(string(w.text))
}

// spellOutput makes a rereader's reasoning part of its text. Templates that read it there want a line break after the opening tag.
func (a *Answer) spellOutput() {
	tags, text := &a.settings.Tokenizer, a.putBack('t', string(a.text), a.text)
	if thought := strings.TrimPrefix(a.putBack('r', string(a.reasoning), a.reasoning), tags.Open.Text); thought != "" {
		text = tags.Open.Text + "\n" + strings.TrimPrefix(thought, "\n") + tags.Close.Text + text
	}
	a.reasoning, a.text, a.at.ReasoningBytes, a.at.unshown, a.spelt = nil, []byte(text), 0, "", true
}

func (r *Request) drawsAlike() bool { return r.greedy() || isSeed(r.field("seed")) }

func (a *Answer) tryRereads(w *witness, ways []rereadWay) {
	if w.takesQuotes && w.quote != "" {
		a.replaceCalls(w, nil, w.quote)
		return
	}
	if len(ways) == 0 {
		a.failure = errSpoiltCall()
		return
	}
	again := a.rereader(w, ways[0])
	take := func(reply gjson.Result) {
		if again.kind == callFresh {
			a.freshReply = &reply
		}
		rest, follows := again.readRest(w, reply, a.streamedCalls(w))
		then := func(misread bool) {
			if follows && !misread {
				a.replaceCalls(w, rest.calls, rest.text)
			} else {
				a.tryRereads(w, w.waysAfter(reply, ways[1:]))
			}
		}
		switch choice := again.choiceIn(w, reply); {
		case !follows || a.request.RequiresCall():
			then(false)
		case len(a.streamedCalls(w)) > 0:
			a.checkQuotedTag(choice, a.streamedCalls(w), rest.calls, then)
		default:
			a.checkQuoted(choice, func(quoted bool) {
				w.takesQuotes = w.takesQuotes || quoted
				then(quoted)
			})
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
	if way.spelt {
		again.spellOutput()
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

// rest is what follows the reasoning and text that a choice's client has.
type rest struct {
	text  string
	calls toolCalls
}

func (a *Answer) choiceIn(w *witness, reply gjson.Result) gjson.Result {
	if choices := reply.Get("choices").Array(); a.kind == callFresh && w.index < len(choices) {
		return choices[w.index]
	}
	return reply.Get("choices.0")
}

// readRest reads the reply to a rereader, and reports whether that can take the place of the streamed calls.
func (a *Answer) readRest(w *witness, reply gjson.Result, streamed toolCalls) (rest, bool) {
	choice := a.choiceIn(w, reply)
	cut, ended := a.readEnd(w, reply, choice)
	if !ended || cut && !w.cutOff {
		return rest{}, false
	}
	got, parsed, follows := a.partRest(w, choice)
	whole := streamed
	if w.cutOff {
		whole = streamed[:max(len(streamed)-1, 0)]
	}
	if len(got.calls) > 0 && !a.request.RequiresCall() && !got.calls.agreeWith(whole) { // a required call is read by its schema
		return rest{}, false
	}
	if len(got.calls) == 0 && (follows || a.kind == callFresh && len(w.text) == 0) {
		// A completion has no parser, and chat's may have missed the calls. A stream that lags has sent the start of their tag as text.
		calls, around := readRawCalls(string(begunTag.Find(w.text))+got.text, cut)
		if calls = a.request.withoutBareNames(calls, streamed); a.request.drawsAlike() && len(calls) < len(whole) {
			calls = nil
		}
		if len(calls) > 0 && (len(streamed) > 0 || a.request.meansCall(calls[0], around)) {
			got = rest{calls: calls}
		}
	}
	if last := len(streamed) - 1; cut && a.request.drawsAlike() && last > 0 && len(got.calls) >= last {
		got.calls = append(got.calls[:last], streamed[last])
	}
	switch {
	case len(got.calls) == 0 && cut && opensWithCallTag(got.text): // the head of a call is no text
		return rest{}, follows && len(streamed) == 0
	case len(got.calls) == 0:
		if follows {
			a.keepQuote(w, got.text)
		}
		return got, follows && parsed && a.request.leavesText(streamed, got.text)
	case !follows:
		return rest{calls: got.calls}, slices.EqualFunc(got.calls, streamed, sameCall)
	case blank(got.text):
		got.text = ""
	}
	return got, true
}

// withoutBareNames keeps a raw call that is only a name if the stream had that tool in its place. Plain JSON can be just a name too,
// so one that is no tool's is left out if the stream vouches for the rest. Any other leaves all the calls in doubt.
func (r *Request) withoutBareNames(calls, streamed toolCalls) (kept toolCalls) {
	for _, call := range calls {
		place, offered := len(kept), slices.Contains(r.toolOffer().names, call.name)
		switch {
		case call.hasArguments(), offered && place < len(streamed) && streamed[place].name == call.name:
			kept = append(kept, call)
		case offered || len(streamed) == 0:
			return nil
		}
	}
	return kept
}

// leavesText reports whether a reread's text may take the place of what a stream gave. Llama 3's streaming parser opens a call for any JSON that has a name.
func (r *Request) leavesText(streamed toolCalls, text string) bool {
	mayBeCall := func(call toolCall) bool {
		return call.hasArguments() || slices.Contains(r.toolOffer().names, call.name)
	}
	return len(streamed) == 0 || !slices.ContainsFunc(streamed, mayBeCall) && gjson.Valid(text) && gjson.Get(text, "name").Exists()
}

// meansCall reports whether a raw call that no stream vouches for is one. Prose can quote a call, and plain JSON can look like one.
func (r *Request) meansCall(call toolCall, around string) bool {
	return callFrame.MatchString(around) && slices.Contains(r.toolOffer().names, call.name)
}

// readEnd reports whether a limit has cut a rereader's choice off, and whether it is the engine's sound answer to the right prompt.
func (a *Answer) readEnd(w *witness, reply, choice gjson.Result) (cut, ended bool) {
	a.replied, a.tokensHere, a.enginePrompt = true, tokenCount(reply.Get("usage.completion_tokens")), tokenCount(reply.Get("usage.prompt_tokens"))
	reason := choice.Get("finish_reason").Str
	cut = reason == "length" || a.atCap(0) || a.stoppedInCalls(w.index, choice.Get("stop_reason").Str)
	return cut, slices.Contains([]string{"stop", "tool_calls", "length"}, reason) && a.hadItsPrompt()
}

// hadItsPrompt judges a rereader's prompt by its length. Whitespace at the tags can change that a little, and tokens may join when they are read again.
func (a *Answer) hadItsPrompt() bool {
	const whitespaceTokens, tokensForEachJoin = 2, 50
	if off := a.enginePrompt - a.origin.PromptTokens - a.at.Tokens; a.spelt {
		return off <= whitespaceTokens && -off <= whitespaceTokens+a.at.Tokens/tokensForEachJoin
	}
	return !a.fromIDs() || a.enginePrompt == a.inputTokens()
}

// agreeWith reports whether a parser's first calls have the names that were streamed, where the stream gave one.
// A parser may take a call that is quoted in another's arguments, so such a call must have the stream's arguments too.
func (calls toolCalls) agreeWith(streamed toolCalls) bool {
	return len(calls) >= len(streamed) && slices.EqualFunc(calls[:len(streamed)], streamed, func(call, other toolCall) bool {
		return sameCall(call, other) || (call.name == other.name || other.name == "") && !quotedCall.Match(other.arguments)
	})
}

var quotedCall = regexp.MustCompile(`"(arguments|parameters)"\s*:\s*\{`)

// partRest returns what a reply's choice has beyond the client's text, whether the engine's tool parser has seen that, and whether it follows that text.
func (a *Answer) partRest(w *witness, choice gjson.Result) (got rest, parsed, follows bool) {
	for _, call := range choice.Get("message.tool_calls").Array() {
		got.calls.open(readToolCall(call))
	}
	got.text = choice.Get("message.content").Str + choice.Get("text").Str
	thought := strings.TrimSpace(strings.Join(slices.Compact(texts(choice.Get("message.[reasoning_content,reasoning]"))), ""))
	switch {
	case a.kind == callFresh:
		had := strings.TrimSpace(string(w.text))
		more, extends := strings.CutPrefix(strings.TrimLeftFunc(got.text, unicode.IsSpace), had)
		if !extends || thought != strings.TrimSpace(string(w.reasoning)) {
			torn := len(got.calls) > 0 && a.request.greedy() && a.lags() && w.laggedBehind(thought, a.settings.Tokenizer.Close.Text, got.text)
			if torn {
				got.text = ""
			}
			return got, true, torn
		}
		_, spaces, _ := strings.Cut(string(w.text), had)
		got.text = strings.TrimPrefix(more, spaces)
		return got, true, true
	case a.thinking && thought != "":
		return got, true, false
	case len(got.calls) == 0: // a parser that waits for the end of thinking labels it all so
		got.text = thought + got.text
	}
	return got, a.kind != callIDs && thought == "" || a.needsNoParser(w, got.text), true
}

// laggedBehind reports whether a stream that lags may have come from this reasoning and text. Its text may end in the start of a call's tag.
// Its parser also ends the reasoning too early, so the text may begin with the end of that and its closing tag.
func (w *witness) laggedBehind(thought, closing, text string) bool {
	squeeze := func(some string) string { return strings.Join(strings.Fields(some), "") }
	before := ""
	if thought != "" {
		before = strings.Replace(closing, "/", "", 1) + squeeze(thought) + closing
	}
	spilt, same := strings.CutSuffix(squeeze(begunTag.ReplaceAllString(string(w.text), "")), squeeze(text))
	return same && strings.HasSuffix(before, spilt) && strings.Contains(before, squeeze(string(w.reasoning)))
}

// needsNoParser reports whether the gate can read some output as well as any parser: plain JSON, or raw prose in which no call can open.
// A request that draws alike goes on to its parser even after prose, since a repeat may give the very output that was swallowed.
func (a *Answer) needsNoParser(w *witness, text string) bool {
	prose := a.kind == callIDs && !a.thinking && !a.request.drawsAlike() && !begunTag.Match(w.text) && !strings.ContainsAny(text, callOpeners)
	return prose || strings.HasPrefix(strings.TrimSpace(text), "{") && gjson.Valid(text)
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

// replaceCalls settles a choice with the calls that its model wrote, and any text before them.
func (a *Answer) replaceCalls(w *witness, calls toolCalls, text string) {
	if a.owesPresence(w, calls) {
		a.redrawCalls(w, calls, text, mostRedraws)
	} else {
		a.takeCalls(w, calls, text)
	}
}

// takeCalls is replaceCalls for calls that owe no penalty.
func (a *Answer) takeCalls(w *witness, calls toolCalls, text string) {
	streamed := a.streamedCalls(w)
	a.dropTagsBetweenCalls(w)
	if a.trimsStops && a.putBeforeCalls(w, text) {
		text = ""
	}
	switch {
	case w.cutOff:
		w.finish = strings.Replace(w.finish, `"tool_calls"`, `"length"`, 1)
	case len(calls) == 0:
		w.finish = strings.Replace(w.finish, `"tool_calls"`, `"stop"`, 1)
	case len(streamed) == 0:
		w.finish = `"finish_reason":"tool_calls"`
	}
	last, extends := len(streamed)-1, slices.EqualFunc(calls, streamed, extendsCall)
	switch {
	case last < 0: // there is nothing to take back
	case slices.EqualFunc(calls, streamed, sameCall):
		a.settle(w)
		return
	case extends && (a.streamsTail() || slices.EqualFunc(calls[:last], streamed[:last], sameCall)): // clients take a call for whole once the next begins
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
	a.voidCalls(w, !a.request.greedy() && !extends, a.spoilsLaterText(w, len(calls)-len(streamed)))
	if a.toolCalls != nil {
		a.toolCalls[w.index] = nil
	}
	var members []string
	if text != "" {
		members = append(members, `"content":`+string(quote(text)))
	}
	for _, call := range calls.items() {
		members = append(members, `"tool_calls":[`+call+"]")
	}
	a.settle(w, members...)
}

// putBeforeCalls adds text to the held event that opens a choice's calls, and reports whether it did. A parser may drop the text that shares a step with a call's tag.
// It does not if the choice has later text, which some parsers give in the same place.
func (a *Answer) putBeforeCalls(w *witness, text string) bool {
	const path = "choices.0.delta.content"
	events := a.heldOf(w)
	first := slices.IndexFunc(events, func(held *[]byte) bool { return view(*held).Get("choices.0.delta.tool_calls.0").Exists() })
	if text == "" || first < 0 || slices.ContainsFunc(events[first+1:], func(held *[]byte) bool { return !blank(view(*held).Get(path).Str) }) {
		return false
	}
	*events[first], _ = sjson.SetRawBytes(*events[first], path, quote(view(*events[first]).Get(path).Str+text)) // the path is well formed
	return true
}

// voidCalls takes a choice's calls out of the held events, with their details if those describe another draw.
// Text that came after the first call stays, since no reread gives it again, unless it is spoilt.
func (a *Answer) voidCalls(w *witness, redrawn, spoilt bool) {
	opened := false
	for _, held := range a.heldOf(w) {
		var void []string
		list := view(*held).Get("choices.0.delta.tool_calls")
		calls, opens := list.Exists(), list.Get("0").Exists()
		if calls {
			void = append(void, "delta.tool_calls")
		}
		if opened {
			void = append(void, "delta.content")
		}
		if redrawn && (calls || opened) {
			void = append(void, "logprobs", "token_ids")
		}
		for _, member := range void {
			*held, _ = sjson.DeleteBytes(*held, "choices.0."+member) // the path is well formed
		}
		opened = opened || opens && spoilt
	}
}

// spoilsLaterText reports whether a choice's text after its first call has a call's markup. vLLM's choices share a parser, which mixes their output.
// With a stop string, qwen3_coder also gives whole calls as text. missed is how many more calls the reread has than the stream.
func (a *Answer) spoilsLaterText(w *witness, missed int) bool {
	later, opened := "", false
	for _, held := range a.heldOf(w) {
		delta := view(*held).Get("choices.0.delta")
		if opened {
			later += delta.Get("content").Str
		}
		opened = opened || delta.Get("tool_calls.0").Exists()
	}
	if later = strings.TrimSpace(later); later == "" {
		return false
	}
	onlyMissedCalls := a.lags() && len(taggedCall.FindAllString(later, -1)) == missed && blank(taggedCall.ReplaceAllString(later, ""))
	return onlyMissedCalls || a.request.Choices > 1 && (callMarkupTag.MatchString(later) || strings.HasSuffix(closingCallTag, later))
}

const closingCallTag = "</tool_call>"

var taggedCall = regexp.MustCompile(`(?s)<tool_call>.*?` + closingCallTag)

// heldOf returns a choice's events that the client has not had.
func (a *Answer) heldOf(w *witness) (events []*[]byte) {
	for place := a.released; place < len(a.tail); place++ {
		if held := &a.tail[place].data; int(view(*held).Get("choices.0.index").Int()) == w.index {
			events = append(events, held)
		}
	}
	return events
}
