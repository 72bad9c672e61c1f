package chat

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// After a move the gate applies a presence penalty by turning draws down, as penalty.go says. It cannot do that inside a streamed tool
// call, whose parser hides its tokens. But calls are held back, so the model draws them again here, as completions of a few tokens
// each. The streamed calls then only show that calls follow.

const (
	// redrawTokens are asked for at a time. Those after one that is turned down are wasted.
	redrawTokens = 32
	// mostRedraws allows for a model that goes on with no call.
	mostRedraws = 3
)

func errUnpenalizedCall() error {
	return Failed("the instance that held the answer has failed, and no other can continue it, since its tool call would miss its presence penalty: send the request again")
}

// owesPresence reports whether a choice's calls were drawn with only part of that penalty. One that a limit has cut off is not to be run.
func (a *Answer) owesPresence(w *witness, calls toolCalls) bool {
	return a.firstMade != nil && w.index == 0 && len(calls) > 0 && (!w.cutOff || len(calls) > 1)
}

// redrawCalls settles a choice with calls that have the whole penalty. text comes before them.
func (a *Answer) redrawCalls(w *witness, streamed toolCalls, text string, tries int) {
	if tries == 0 {
		a.failure = errUnpenalizedCall()
		return
	}
	before := *w
	before.text = slices.Concat(w.text, []byte(text))
	again := a.rereader(&before, rereadWay{kind: callIDs})
	again.settings.CachesPrompts = true // The call before was cheap enough, or it would have had no firstMade.
	a.drawRest(again, nil, func(ids []int64, end drawEnd) {
		cut, said := end == cutEnd, ids
		if len(ids) == 0 || cut && !w.cutOff {
			a.redrawCalls(w, streamed, text, tries-1)
			return
		}
		if end == tokenEnd {
			said = ids[:len(ids)-1]
		}
		a.spell(said, func(raw string, sure bool) {
			for _, stop := range a.request.stops() {
				raw, _, _ = strings.Cut(raw, stop)
			}
			raw = string(begunTag.Find(before.text)) + raw
			if !opensAsCall(strings.TrimSpace(raw)) {
				a.redrawCalls(w, streamed, text, tries-1)
			} else if calls, _ := readRawCalls(raw, cut); sure && len(a.request.withoutBareNames(calls, streamed)) > 0 {
				a.takeCalls(w, a.request.withoutBareNames(calls, streamed), text)
			} else {
				a.parseDrawn(w, &before, text, ids)
			}
		})
	})
}

// parseDrawn is for a syntax that only the engine can read. Its parser reads nothing but its model's output, so the model is
// given no other tokens than those that it drew, and must pick them in the same order. Another try would only look for a likelier draw.
func (a *Answer) parseDrawn(w, before *witness, text string, ids []int64) {
	again, request := a.rereader(before, rereadWay{kind: callParsed}), *a.request
	replaced := append([]string{"temperature", "allowed_token_ids", "logit_bias"}, penaltyFields...)
	request.members = append(slices.DeleteFunc(slices.Clone(request.members), func(m rawMember) bool { return slices.Contains(replaced, m.name) }),
		rawMember{name: "temperature", key: `"temperature"`, value: "0"},
		rawMember{name: "allowed_token_ids", key: `"allowed_token_ids"`, value: idList(slices.Compact(slices.Sorted(slices.Values(ids))))})
	again.request, again.settings.CapTokens = &request, again.spentTokens+len(ids)+1
	a.askAs(again, func(reply gjson.Result) {
		same := slices.EqualFunc(reply.Get("choices.0.token_ids").Array(), ids, func(made gjson.Result, id int64) bool { return made.Int() == id })
		if rest, follows := again.readRest(before, reply, nil); same && follows && len(rest.calls) > 0 {
			a.takeCalls(w, rest.calls, text)
		} else {
			a.failure = errUnpenalizedCall()
		}
	})
}

func idList(ids []int64) string {
	words := make([]string, len(ids))
	for i, id := range ids {
		words[i] = strconv.FormatInt(id, 10)
	}
	return "[" + strings.Join(words, ",") + "]"
}

// drawEnd is what ended a draw: a token that has no text, a stop string, or a limit.
type drawEnd int

const (
	tokenEnd drawEnd = iota
	stringEnd
	cutEnd
)

// drawRest has a rereader's model write to its end, after the ids that it has drawn so far. then gets none if the engine will not.
func (a *Answer) drawRest(again *Answer, drawn []int64, then func([]int64, drawEnd)) {
	again.settings.CapTokens = again.spentTokens + redrawTokens
	if own := a.settings.CapTokens; own > 0 {
		again.settings.CapTokens = min(again.settings.CapTokens, own)
	}
	a.askAs(again, func(reply gjson.Result) {
		choice := reply.Get("choices.0")
		ids, finish := choice.Get("token_ids").Array(), choice.Get("finish_reason").Str
		if len(ids) == 0 || again.firstMade == nil || tokenCount(reply.Get("usage.prompt_tokens")) != again.inputTokens() || finish != "stop" && finish != "length" {
			then(nil, cutEnd)
			return
		}
		for place, id := range ids {
			if again.firstMade[id.Int()] > 0 && rand.Float64() >= a.request.presenceOdds() {
				finish = ""
				break
			}
			if _, made := again.firstMade[id.Int()]; !made {
				again.firstMade[id.Int()] = place + 1
			}
			drawn, again.givenIDs = append(drawn, id.Int()), strings.TrimPrefix(again.givenIDs+","+id.Raw, ",")
			again.givenTokens, again.spentTokens = again.givenTokens+1, again.spentTokens+1
		}
		for id := range again.firstMade { // The next bias has them all.
			again.firstMade[id] = 0
		}
		switch {
		case finish == "stop" && choice.Get("stop_reason").Str == "":
			then(drawn, tokenEnd)
		case finish == "stop":
			then(drawn, stringEnd)
		case finish == "length" && len(ids) < redrawTokens, a.capTokens() > 0 && again.spentTokens >= a.capTokens():
			then(drawn, cutEnd)
		default:
			a.drawRest(again, drawn, then)
		}
	})
}

// spell gives the text of some ids, and whether that is sure. Some tokenizers drop the space before a sign as they decode.
func (a *Answer) spell(ids []int64, then func(text string, sure bool)) {
	const spaced = "a , b ."
	idsOf := func(text string, then func([]int64)) {
		a.askForTokens(a.textLookupBody(text), func(tokens []renderedToken) {
			var ids []int64
			for _, token := range tokens {
				ids = append(ids, int64(token.id))
			}
			then(ids)
		})
	}
	a.askForText(idList(ids), func(text string) {
		idsOf(text, func(again []int64) {
			if slices.Equal(again, ids) {
				then(text, true)
				return
			}
			idsOf(spaced, func(probe []int64) {
				a.askForText(idList(probe), func(kept string) { then(text, strings.TrimSpace(kept) == spaced) })
			})
		})
	})
}
