package chat

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// vLLM 0.10.2 shows nothing of the steps that a parser swallows. It does count those, and it names the tokens of all the others.
// So the chat template writes a choice's calls out again, and must give as many tokens as the model made, with each named one in its place.

// renderedToken is one of the template's.
type renderedToken struct {
	id   int32
	text string
}

// printedID matches the member in which Mistral's templates write a call's id. The server makes that id, and the model need not write one.
var printedID = regexp.MustCompile(`,\s*"id":\s*"([^"]{9,})"`)

// printedBackwards matches the start of such a call. Those templates print its function as vLLM stores it, with the name last, where the model writes that first.
var printedBackwards = regexp.MustCompile(`\{("arguments": \{.*?\}), ("name": "[\w.-]+")(, "id": )`)

// proveCalls finds whether the template's tokens for some calls fit, without any ids that it prints.
func (a *Answer) proveCalls(calls toolCalls, fits func(rendered []renderedToken) bool, then func(proved bool)) {
	if len(calls) == 0 || slices.ContainsFunc(calls, func(c toolCall) bool { return c.name == "" || c.hasArguments() && !c.isWhole() }) {
		then(false)
		return
	}
	a.renderMessage(`"content":"y"`, func(plain []renderedToken) {
		a.renderMessage(a.messageOf(calls), func(called []renderedToken) {
			for len(plain) > 0 && len(called) > 0 && plain[0] == called[0] {
				plain, called = plain[1:], called[1:]
			}
			if len(plain) == 0 || len(called) == 0 {
				then(false)
				return
			}
			a.dropPrintedIDs(calls, called, func(bare []renderedToken) { then(fits(bare)) })
		})
	})
}

// dropPrintedIDs gives the tokens of rendered calls without their ids. It goes by way of text, since the tokens on each side may join.
func (a *Answer) dropPrintedIDs(calls toolCalls, rendered []renderedToken, then func(bare []renderedToken)) {
	var ids []string
	for _, token := range rendered {
		ids = append(ids, strconv.Itoa(int(token.id)))
	}
	a.askForText("["+strings.Join(ids, ",")+"]", func(text string) {
		bare := printedID.ReplaceAllStringFunc(printedBackwards.ReplaceAllString(text, "{$2, $1$3"), func(member string) string {
			id := printedID.FindStringSubmatch(member)[1]
			if slices.ContainsFunc(calls, func(c toolCall) bool { return strings.HasSuffix(c.sentID, id) }) {
				return ""
			}
			return member
		})
		if bare == text {
			then(rendered)
			return
		}
		a.askForTokens(a.textLookupBody(bare), then)
	})
}

// askForText has a JSON list of ids detokenized.
func (a *Answer) askForText(ids string, then func(text string)) {
	body := append(appendMember(a.openLookup(), `"tokens"`, ids), '}')
	a.question = &question{path: detokenizePath, body: body, then: func(reply gjson.Result) { then(reply.Get("prompt").Str) }}
}

// messageOf returns the members of a message with some calls. If tool_choice requires one, vLLM has the model write a list of its own design.
func (a *Answer) messageOf(calls toolCalls) string {
	if a.request.field("tool_choice").Str != "required" {
		return `"content":"","tool_calls":[` + strings.Join(calls.items(), ",") + "]"
	}
	var items []string
	for _, call := range calls {
		items = append(items, fmt.Sprintf(`{"name": %s, "parameters": %s}`, quote(call.name), call.arguments))
	}
	return `"content":` + string(quote("["+strings.Join(items, ", ")+"]"))
}

// renderMessage asks for the tokens of a short conversation, whose last message is the assistant's and has these members.
func (a *Answer) renderMessage(members string, then func([]renderedToken)) {
	body := appendMember(a.openLookup(), `"messages"`, `[{"role":"user","content":"x"},{"role":"assistant",`+members+`}]`)
	a.askForTokens(append(body, `,"add_generation_prompt":false,"return_token_strs":true}`...), then)
}

func (a *Answer) askForTokens(body []byte, then func([]renderedToken)) {
	a.question = &question{path: TokenizePath, body: body, then: func(reply gjson.Result) {
		var tokens []renderedToken
		names := reply.Get("token_strs").Array()
		for place, id := range reply.Get("tokens").Array() {
			if tokens = append(tokens, renderedToken{id: int32(id.Int())}); place < len(names) {
				tokens[place].text = spellPiece(spellBytes(names[place].Str))
			}
		}
		then(tokens)
	}}
}

// wrote reports whether the choice's tokens were those of its rendered calls, which end with the template's end of a message.
func (w *witness) wrote(rendered []renderedToken) bool {
	const endTokens = 3 // a tag, and whitespace around it
	last := len(w.ids) - 1
	return last > 0 && slices.ContainsFunc(w.firstPlaces(rendered), func(from int) bool {
		end := from + last
		if end < max(len(rendered)-endTokens, 0) || end > len(rendered) {
			return false
		}
		// A model may end a call with another tag than its template does. The token before that must then show where the end lies.
		placed := end < len(rendered) && rendered[end].id == w.ids[last] || w.ids[last-1] != unnamedID
		return placed && agrees(w.ids[:last], rendered, from)
	})
}

// wroteUpTo is wrote for the calls before one. The token that opened that call shows that they have lost nothing at their end.
func (w *witness) wroteUpTo(call int, rendered []renderedToken) bool {
	opener := w.opens[call]
	if opener >= len(w.ids) || w.ids[opener] == unnamedID {
		return false
	}
	return slices.ContainsFunc(w.firstPlaces(rendered), func(from int) bool { return agrees(w.ids[:opener+1], rendered, from) })
}

// firstPlaces are where the first of ids may stand in rendered calls. Those lack the tag that closes reasoning, and may begin with a line break.
func (w *witness) firstPlaces(rendered []renderedToken) []int {
	first := 0
	if w.inThought {
		first = -1
	}
	switch {
	case len(rendered) == 0 || !blank(rendered[0].text):
		return []int{first}
	case w.doubtsBreak && !blank(stringOf(w.text)):
		return []int{first + 1}
	}
	return []int{first, first + 1}
}

// agrees reports whether each named id has its place in rendered, if the first has the place from, and the others can hide no digit.
func agrees(ids []int32, rendered []renderedToken, from int) bool {
	for place, id := range ids {
		if at := from + place; id != unnamedID && (at < 0 || at >= len(rendered) || rendered[at].id != id) {
			return false
		}
	}
	start, end := max(from, 0), min(from+len(ids), len(rendered))
	return start >= end || !mayHideDigits(ids[start-from:end-from], rendered[start:end])
}

// number matches one that is a value, in JSON or Python.
var number = regexp.MustCompile(`[:,=\[]\s*(-?\d[\d.eE+-]*)`)

// mayHideDigits reports whether a number meets a row of unnamed tokens that has a space. A model may leave that space out, so the count
// cannot tell {"a": 10} from {"a":100}, which hermes streams as that. ids has the model's own token for each that was rendered.
func mayHideDigits(ids []int32, rendered []renderedToken) bool {
	var text []byte
	starts := []int{0}
	for _, token := range rendered {
		text = append(text, token.text...)
		starts = append(starts, len(text))
	}
	atNumber := make([]bool, len(text)+1)
	for _, found := range number.FindAllSubmatchIndex(text, -1) {
		for place := found[2] - 1; place <= found[3]; place++ {
			atNumber[place] = true
		}
	}
	var spaced, meets bool
	for place, token := range rendered {
		unnamed := ids[place] == unnamedID
		spaced = unnamed && (spaced || strings.Contains(token.text, " "))
		meets = unnamed && (meets || slices.Contains(atNumber[starts[place]:starts[place+1]], true))
		if spaced && meets {
			return true
		}
	}
	return false
}
