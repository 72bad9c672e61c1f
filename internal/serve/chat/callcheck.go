package chat

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// vLLM's streaming parsers can drop or repeat parts of a tool call and still give valid JSON, or swallow output whole. So a choice's
// finish waits, and what followed its text reaches the client only if callproof.go shows that the model wrote just that.
// Otherwise it is void, and reread.go has the model write it again in a way that needs no streaming parser.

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
	// doubtsBreak is set if a token that a parser swallowed after the text is not to be taken for the template's line break. It may have been more text.
	doubtsBreak bool
	// unread is the last output of a reread that looked like calls, and gave none.
	unread string
	quoting
	// finish has the members by which the engine ended it, while those wait for the check.
	finish string
	// cutOff is set if a limit may have cut its calls, and stopped while that is only a stop string which may have followed them.
	cutOff, stopped bool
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
	if calls == 0 && a.trimsStops && c.stopString(of) != "" { // the stop string's own tokens are no lost output
		w.ids = slices.DeleteFunc(w.ids, func(id int32) bool { return id != unnamedID })
	}
	w.cutOff = of.cutOff || a.metLimit(c, of)
	w.stopped = w.cutOff && !of.cutOff && !a.atCap(of.index) && calls > 0 && !a.streamsTail()
	if calls > 0 || gjson.Get(c.choices, strconv.Itoa(of.place)+".finish_reason").Str == "tool_calls" || !of.cutOff && w.lacksOutput(a.lags() && c.stopString(of) == "") {
		w.finish = strings.Clone(c.finishMembers(of))
		a.inTail = a.inTail || of.index == 0
		c.dropFinish(of)
	}
}

// lacksOutput reports whether a choice has made more tokens since its last output than markup and whitespace explain.
// flushes says that its last chunk must have had text, which the engine had kept back for a stop string.
func (w *witness) lacksOutput(flushes bool) bool {
	const fewerThanACall, closingTokens = 3, 7
	if len(bytes.TrimSpace(w.text)) == 0 {
		return len(w.ids) > fewerThanACall
	}
	swallowed := 0
	for _, id := range w.ids {
		if id == unnamedID {
			swallowed++
		}
	}
	return swallowed > closingTokens || flushes && len(w.ids) > 0
}

func (a *Answer) witnessOf(index int) *witness {
	if a.witnesses == nil {
		a.witnesses = map[int]*witness{}
	}
	w := a.witnesses[index]
	if w == nil {
		w = &witness{index: index, doubtsBreak: a.trimsStops}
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
		if w.stopped {
			a.rereadStopped(w)
		} else {
			a.compareWithTemplate(w)
		}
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

// compareWithTemplate begins the check of one choice. If that was cut off, its last call is not to be run, and so needs no proof.
func (a *Answer) compareWithTemplate(w *witness) {
	calls := slices.Clone(a.streamedCalls(w))
	for place, call := range calls { // Parsers often drop just the last brace, and the comparison shows whether that was all.
		if call.arguments = append(slices.Clip(call.arguments), '}'); call.isWhole() && (!w.cutOff || place < len(calls)-1) {
			calls[place] = call
		}
	}
	then := func(proved bool) {
		if proved {
			a.replaceCalls(w, calls, "")
		} else {
			a.tryRereads(w, a.rereadWays(w))
		}
	}
	switch last := len(calls) - 1; {
	case !w.cutOff:
		a.proveCalls(calls, w.wrote, then)
	case last <= 0 || last >= len(w.opens):
		then(last == 0)
	default:
		rendered := slices.Clone(calls)
		if !rendered[last].isWhole() {
			rendered[last].arguments = nil
		}
		a.proveCalls(rendered, func(tokens []renderedToken) bool { return w.wroteUpTo(last, tokens) }, then)
	}
}

// settle gives a choice the members of its last deltas, and then its finish. openai-python takes no call for done that begins in the last chunk.
func (a *Answer) settle(w *witness, deltas ...string) {
	finish := w.finish
	w.finish, w.ids = "", nil
	send := func(members, finish string) {
		var c chunk
		if a.failure == nil {
			a.failure = c.parse(fmt.Appendf(nil, `{"choices":[{"index":%d,"delta":{%s},%s}]}`, w.index, members, finish), a.request.Choices)
		}
		if a.failure == nil {
			a.failure = a.mendToolCalls(&c)
		}
		if a.failure == nil {
			a.pass(&c)
		}
	}
	for _, members := range deltas {
		send(members, `"finish_reason":null`)
	}
	send("", finish)
}

// items returns each call as JSON that suits a message and a delta.
func (calls toolCalls) items() (items []string) {
	for place, call := range calls {
		arguments := "{}"
		if call.hasArguments() {
			arguments = string(call.arguments)
		}
		items = append(items, fmt.Sprintf(`{"index":%d,"id":%s,"type":"function","function":{"name":%s,"arguments":%s}}`,
			place, quote(call.sentID), quote(call.name), quote(arguments)))
	}
	return items
}
