package chat

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// vLLM's streaming parsers can drop or repeat parts of a tool call and still give valid JSON, and release 0.10.2 shows nothing of the steps
// that they swallow. It does count those, and it names the tokens of all the others. So a choice's finish waits while the chat template
// writes its calls out again. If that gives as many tokens as the model made, with each named one in its place, they are what the model wrote.
// Otherwise reread.go asks for them in a way that needs no streaming parser.

// callCheck is the part of a call that checks its tool calls.
type callCheck struct {
	// witnesses are by choice.
	witnesses map[int]*witness
	// question is what the engine is being asked now that the stream has ended, if anything.
	question *question
	// stepShows is set if the engine gave the present chunk any output, even some that the client has had.
	stepShows bool
	// streamEnd is how the stream ended.
	streamEnd error
	// freshReply is that to the client's own request, unstreamed. It serves every choice.
	freshReply *gjson.Result
}

// witness is what a stream has shown of one choice.
type witness struct {
	index int
	// reasoning and text came before its first call, in shownTokens of its madeTokens. inThought is set if a closing tag has yet to be counted.
	reasoning, text         []byte
	shownTokens, madeTokens int
	inThought               bool
	// ids are those of the later tokens, or unnamedID. For each call, opens has the place among them of the chunk that opened it.
	ids   []int32
	opens []int
	// unread is the last output of a reread that looked like calls, and gave none.
	unread string
	// finish has the members by which the engine ended it, while those wait for the check.
	finish string
	cutOff bool
	// mayHaveNone is set if only its silent tokens suggest a call.
	mayHaveNone bool
}

const unnamedID = -1

// question is a request that is not streamed, and whose reply the client never sees. If the engine rejects it, then gets an empty reply.
type question struct {
	path        string
	body, reply []byte
	then        func(reply gjson.Result)
}

func (a *Answer) checksCalls() bool {
	return a.request.Tools && a.request.Stream && a.request.Endpoint == Chat && a.settings.Tokenizer.Proved && a.kind != callIDs
}

// witnessStep takes a choice's part of a chunk, once its calls have been read. It takes away a finish that must wait.
func (a *Answer) witnessStep(c *chunk, of *item) {
	ids := view(a.chunkIDs)
	if !a.checksCalls() || a.finished[of.index] || !ids.IsArray() || !c.counted {
		return
	}
	w, calls := a.witnessOf(of.index), 0
	if a.toolCalls != nil {
		calls = len(a.toolCalls[of.index])
	}
	if len(w.opens) == 0 {
		w.reasoning, w.text = append(w.reasoning, of.reasoning...), append(w.text, of.content...)
	}
	for range min(c.completionTokens-w.madeTokens-int(ids.Get("#").Int()), MaxAnswerBytes/maxBytesPerToken-len(w.ids)) {
		w.ids = append(w.ids, unnamedID)
	}
	for len(w.opens) < calls {
		w.opens = append(w.opens, len(w.ids))
	}
	closing, closes := a.settings.Tokenizer.Close, false
	for _, id := range ids.ForEach {
		w.ids, closes = append(w.ids, int32(id.Int())), closing.Text != "" && id.Int() == closing.ID
	}
	w.madeTokens = c.completionTokens
	if calls == 0 && (a.stepShows || closes) {
		w.ids, w.shownTokens, w.inThought = w.ids[:0], w.madeTokens, of.reasoning != "" && of.content == "" && !closes
	}
	if !of.finishes || a.request.field("tool_choice").Get("function").Exists() { // vLLM parses nothing for a named tool
		return
	}
	const closingTokens = 8 // fewer than any call has
	w.cutOff = of.cutOff || a.metLimit(c, of)
	w.mayHaveNone = calls == 0 && gjson.Get(c.choices, strconv.Itoa(of.place)+".finish_reason").Str != "tool_calls"
	if !w.mayHaveNone || !w.cutOff && len(w.ids) > closingTokens+a.request.LongestStop() {
		w.finish = strings.Clone(c.finishMembers(of))
		a.inTail = a.inTail || of.index == 0
		c.dropFinish(of)
	}
}

func (a *Answer) witnessOf(index int) *witness {
	if a.witnesses == nil {
		a.witnesses = map[int]*witness{}
	}
	w := a.witnesses[index]
	if w == nil {
		w = &witness{index: index}
		if index == 0 && a.kind != callFresh {
			w.reasoning, w.text = slices.Clip(a.reasoning), slices.Clip(a.text)
		}
		a.witnesses[index] = w
	}
	return w
}

// waitingWitness returns the first choice whose finish waits, or nil.
func (a *Answer) waitingWitness() *witness {
	for index := range a.request.Choices {
		if w := a.witnesses[index]; w != nil && w.finish != "" {
			return w
		}
	}
	return nil
}

// takeQuestionsReply is Feed for a question.
func (a *Answer) takeQuestionsReply(data []byte) error {
	if err := checkJSON(data); err != nil {
		return fmt.Errorf("the engine sent an unreadable reply: %w", err)
	}
	a.question.reply, a.identified = slices.Clone(data), false
	return a.checkModel(data)
}

// afterQuestion is Next for a question.
func (a *Answer) afterQuestion(told *Error, cause error) ([]byte, error) {
	asked := a.question
	if a.failure != nil || !errors.Is(cause, io.EOF) && (told == nil || told.Refusal()) {
		return nil, cause
	}
	a.question = nil
	asked.then(view(asked.reply))
	return a.checkCalls()
}

// checkCalls is Next while any finish waits, and once the last has been settled.
func (a *Answer) checkCalls() ([]byte, error) {
	for a.question == nil && a.failure == nil {
		w := a.waitingWitness()
		if w == nil {
			return a.afterEnd(a.streamEnd)
		}
		a.compareWithTemplate(w)
	}
	if a.failure != nil {
		return nil, a.failure
	}
	return a.EngineBody(), nil
}

func (a *Answer) streamedCalls(w *witness) toolCalls {
	if a.toolCalls == nil {
		return nil
	}
	return a.toolCalls[w.index]
}

// compareWithTemplate begins the check of one choice.
func (a *Answer) compareWithTemplate(w *witness) {
	calls := slices.Clone(a.streamedCalls(w))
	for place, call := range calls { // Parsers often drop just the last brace, and the comparison shows whether that was all.
		if call.arguments = append(slices.Clip(call.arguments), '}'); call.isWhole() && (!w.cutOff || place < len(calls)-1) {
			calls[place] = call
		}
	}
	if w.cutOff {
		a.keepProvedCalls(w, calls, min(len(calls), len(w.opens))-1)
		return
	}
	a.proveCalls(calls, w.wrote, func(proved bool) {
		if proved {
			a.replaceCalls(w, calls, "")
		} else {
			a.reread(w)
		}
	})
}

// keepProvedCalls settles a choice that was cut off, with as many of its first count calls as can be proved. A reread would be cut off too.
// Its last call is not to be run, and so needs no proof. That one stays if all the others do.
func (a *Answer) keepProvedCalls(w *witness, calls toolCalls, count int) {
	then := func(proved bool) {
		switch {
		case !proved:
			a.keepProvedCalls(w, calls, count-1)
		case count == len(calls)-1:
			a.replaceCalls(w, calls, "")
		default:
			w.finish = `"finish_reason":"length"`
			a.replaceCalls(w, calls[:max(count, 0)], "")
		}
	}
	if count <= 0 {
		then(true)
		return
	}
	withNext := slices.Clone(calls[:count+1])
	if !withNext[count].isWhole() {
		withNext[count].arguments = nil
	}
	a.proveCalls(withNext, func(rendered []int32) bool { return w.wroteUpTo(count, rendered) }, then)
}

// printedID matches the member in which Mistral's templates write a call's id. The server makes that id, and the model need not write one.
var printedID = regexp.MustCompile(`,\s*"id":\s*"([^"]{9,})"`)

// printedBackwards matches the start of such a call. Those templates print its function as vLLM stores it, with the name last, where the model writes that first.
var printedBackwards = regexp.MustCompile(`\{("arguments": \{.*?\}), ("name": "[\w.-]+")(, "id": )`)

// proveCalls finds whether the template's tokens for some calls fit, without any ids that it prints.
func (a *Answer) proveCalls(calls toolCalls, fits func(rendered []int32) bool, then func(proved bool)) {
	if len(calls) == 0 || slices.ContainsFunc(calls, func(c toolCall) bool { return c.name == "" || c.hasArguments() && !c.isWhole() }) {
		then(false)
		return
	}
	a.renderMessage(`"content":"y"`, func(plain []int32) {
		a.renderMessage(a.messageOf(calls), func(called []int32) {
			for len(plain) > 0 && len(called) > 0 && plain[0] == called[0] {
				plain, called = plain[1:], called[1:]
			}
			if len(plain) == 0 || len(called) == 0 {
				then(false)
				return
			}
			a.dropPrintedIDs(calls, called, func(bare []int32) { then(fits(bare)) })
		})
	})
}

// dropPrintedIDs gives the tokens of rendered calls without their ids. It goes by way of text, since the tokens on each side may join.
func (a *Answer) dropPrintedIDs(calls toolCalls, rendered []int32, then func(bare []int32)) {
	body := appendMember(a.openLookup(), `"tokens"`, strings.ReplaceAll(fmt.Sprint(rendered), " ", ","))
	a.question = &question{path: detokenizePath, body: append(body, '}'), then: func(reply gjson.Result) {
		text := reply.Get("prompt").Str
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
		a.askForIDs(append(appendMember(a.openLookup(), `"prompt"`, string(quote(bare))), `,"add_special_tokens":false}`...), then)
	}}
}

// messageOf returns the members of a message with some calls. If tool_choice requires one, vLLM has the model write a list of its own design.
func (a *Answer) messageOf(calls toolCalls) string {
	if a.request.field("tool_choice").Str != "required" {
		return `"content":"","tool_calls":` + calls.list()
	}
	var items []string
	for _, call := range calls {
		items = append(items, fmt.Sprintf(`{"name": %s, "parameters": %s}`, quote(call.name), call.arguments))
	}
	return `"content":` + string(quote("["+strings.Join(items, ", ")+"]"))
}

// renderMessage asks for the ids of a short conversation, whose last message is the assistant's and has these members.
func (a *Answer) renderMessage(members string, then func(ids []int32)) {
	body := appendMember(a.openLookup(), `"messages"`, `[{"role":"user","content":"x"},{"role":"assistant",`+members+`}]`)
	a.askForIDs(append(body, `,"add_generation_prompt":false}`...), then)
}

func (a *Answer) askForIDs(body []byte, then func(ids []int32)) {
	a.question = &question{path: TokenizePath, body: body, then: func(reply gjson.Result) {
		var ids []int32
		for _, id := range reply.Get("tokens").ForEach {
			ids = append(ids, int32(id.Int()))
		}
		then(ids)
	}}
}

// wrote reports whether the choice's tokens were those of its rendered calls, which end with the template's end of a message.
func (w *witness) wrote(rendered []int32) bool {
	const endTokens = 3 // a tag, and whitespace around it
	first, last := w.firstPlace(), len(w.ids)-1
	for end := max(len(rendered)-endTokens, last+first); last > 0 && end <= len(rendered); end++ {
		// A model may end a call with another tag than its template does. The token before that must then show where the end lies.
		placed := end < len(rendered) && rendered[end] == w.ids[last] || w.ids[last-1] != unnamedID
		if placed && agrees(w.ids[:last], rendered, end-last) {
			return true
		}
	}
	return false
}

// wroteUpTo is wrote for the calls before one. The token that opened that call shows that they have lost nothing at their end.
func (w *witness) wroteUpTo(call int, rendered []int32) bool {
	opener := w.opens[call]
	if opener >= len(w.ids) || w.ids[opener] == unnamedID {
		return false
	}
	ids := w.ids[:opener+1]
	return agrees(ids, rendered, w.firstPlace()) || agrees(ids, rendered, w.firstPlace()+1) // a template may begin with a line break
}

// firstPlace is where the first of ids stands in rendered calls, which lack the tag that closes reasoning.
func (w *witness) firstPlace() int {
	if w.inThought {
		return -1
	}
	return 0
}

// agrees reports whether each named id has its place in rendered, if the first has the place from.
func agrees(ids, rendered []int32, from int) bool {
	for place, id := range ids {
		if at := from + place; id != unnamedID && (at < 0 || at >= len(rendered) || rendered[at] != id) {
			return false
		}
	}
	return true
}

// settle gives a choice its finish, with any members of a last delta.
func (a *Answer) settle(w *witness, members string) {
	var c chunk
	event := fmt.Appendf(nil, `{"choices":[{"index":%d,"delta":{%s},%s}]}`, w.index, members, w.finish)
	w.finish, w.ids = "", nil
	if a.failure = c.parse(event, a.request.Choices); a.failure == nil {
		a.failure = a.mendToolCalls(&c)
	}
	if a.failure == nil {
		a.pass(&c)
	}
}

// list returns the calls as JSON that suits a message and a delta.
func (calls toolCalls) list() string {
	var items []string
	for place, call := range calls {
		arguments := "{}"
		if call.hasArguments() {
			arguments = string(call.arguments)
		}
		items = append(items, fmt.Sprintf(`{"index":%d,"id":%s,"type":"function","function":{"name":%s,"arguments":%s}}`,
			place, quote(call.sentID), quote(call.name), quote(arguments)))
	}
	return "[" + strings.Join(items, ",") + "]"
}
