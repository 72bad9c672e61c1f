package chat

import (
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// vLLM's parsers close the JSON of a call that a stop string has cut, so its reply is that of a whole call which the string followed.
// The reply's tokens tell the two apart. A stream does not name them all, so its calls are asked for again.

// stoppedCalls is the part of a call that finds which choices met a stop string only after their calls.
type stoppedCalls struct {
	// closedChoices are those.
	closedChoices []int
	// heldReply waits until each of unjudged, which are its choices as the engine sent them, has been looked up.
	heldReply []byte
	unjudged  []gjson.Result
}

// callEnd matches output that ends in the tag which closes a call.
var callEnd = regexp.MustCompile(`(?i)(</(\w+:)?(tool_?calls?|function_calls?)>|<[|｜][^<>]*call[^<>]*end[|｜]>)$`)

// argumentTag matches the start of a tag around an argument, in the syntaxes that have no JSON.
var argumentTag = regexp.MustCompile(`</?(parameter|arg_value)\b`)

// endsAfterCalls reports whether a model's output ends just after a whole call.
func endsAfterCalls(raw string) bool {
	raw = strings.TrimSpace(raw)
	if tags := argumentTag.FindAllString(raw, -1); len(tags) > 0 && tags[len(tags)-1][1] != '/' { // an open argument only quotes what it ends in
		return false
	}
	calls, around := readRawCalls(raw, false)
	return callEnd.MatchString(raw) || len(calls) > 0 && callFrame.MatchString(around) && strings.ContainsAny(raw[len(raw)-1:], "}]")
}

// mayStopInCalls reports whether the request's stop strings could cut a call, on an engine whose tokens can show that.
func (a *Answer) mayStopInCalls() bool {
	return a.request.Tools && a.settings.Tokenizer.Proved && slices.ContainsFunc(a.request.stops(), a.cutsCalls)
}

// checkClosed finds whether a reply's choice met a stop string just after its calls.
func (a *Answer) checkClosed(choice gjson.Result, then func(closed bool)) {
	ids, stop := choice.Get("token_ids"), choice.Get("stop_reason").Str
	if !ids.IsArray() || !a.cutsCalls(stop) {
		then(false)
		return
	}
	a.askForText(ids.Raw, func(raw string) {
		before, _, met := strings.Cut(raw, stop)
		answer, _ := afterThinking(before)
		then(met && strings.Count(raw, stop) == 1 && endsAfterCalls(answer))
	})
}

// noteStoppedCalls takes a reply that is not streamed, while it still has its ids.
func (a *Answer) noteStoppedCalls(reply []byte) {
	if a.unjudged = nil; !a.mayStopInCalls() {
		return
	}
	for _, choice := range view(reply).Get("choices").ForEach {
		if choice.Get("message.tool_calls.0").Exists() && choice.Get("token_ids").IsArray() && a.cutsCalls(choice.Get("stop_reason").Str) {
			a.unjudged = append(a.unjudged, gjson.Parse(strings.Clone(choice.Get("{index,token_ids,stop_reason}").Raw)))
		}
	}
}

// judgeHeldReply looks up its next choice, or else ends the answer with it.
func (a *Answer) judgeHeldReply() {
	if len(a.unjudged) > 0 {
		choice := a.unjudged[0]
		a.unjudged = a.unjudged[1:]
		a.checkClosed(choice, func(closed bool) {
			if closed {
				a.closedChoices = append(a.closedChoices, int(choice.Get("index").Int()))
			}
			a.judgeHeldReply()
		})
		return
	}
	var c chunk
	reply := a.heldReply
	a.heldReply, a.keptBytes = nil, a.keptBytes-len(reply)
	if a.failure = c.parse(reply, a.choices); a.failure == nil {
		a.failure = a.endWithReply(&c, len(reply))
	}
}

// rereadStopped asks once for the calls of a stream that a stop string has ended. Unless those come whole, the stream counts as cut off.
func (a *Answer) rereadStopped(w *witness) {
	w.stopped = false
	again := a.rereader(w, a.rereadWays(w)[0])
	a.askAs(again, func(reply gjson.Result) {
		a.checkClosed(again.choiceIn(w, reply), func(closed bool) {
			if !closed {
				return
			}
			again.closedChoices = []int{w.index}
			w.cutOff = false
			rest, follows := again.readRest(w, reply, a.streamedCalls(w))
			if w.cutOff = !follows; follows {
				a.closedChoices = append(a.closedChoices, w.index)
				a.replaceCalls(w, rest.calls, rest.text)
			}
		})
	})
}
