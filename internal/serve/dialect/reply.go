package dialect

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

type blockKind int

const (
	reasoningBlock blockKind = iota
	textBlock
	refusalBlock
	callBlock
)

// block is one part of an answer. Both APIs give an answer as a list of them.
type block struct {
	kind  blockKind
	index int
	// text is the reasoning, the text, or a call's arguments.
	text []byte
	// packs have the oldest logprobs, if they are many.
	packs    []pack
	logprobs logprobs
	callID   string
	// function is what the model calls the tool.
	function string
	tool     toolName
	// begun is set once a call's block has been opened, and sentBytes of its text have been written.
	begun     bool
	sentBytes int
	// torn is set if more of a call came after its block had been shut.
	torn bool
	// abandoned is set on reasoning that a failover started again, and followsRestart on the block after it.
	abandoned, followsRestart bool
	// head has the JSON members that all of its delta events share.
	head []byte
}

// reply is a chat answer so far.
type reply struct {
	// tools are the request's, by what the model calls them.
	tools map[string]toolName

	id, model string
	created   int64
	// heard is set by the first chunk, and begun once the stream's opening events have been written.
	heard, begun bool
	blocks       []*block
	opened       *block
	// calls wait for the end, unless streamsCalls is set. callAt finds one by its index in chat.
	streamsCalls bool
	calls        []*block
	callAt       map[int64]*block
	restarted    bool
	// pendingLogprobs are the scores of tokens whose text has not come yet.
	pendingLogprobs logprobs
	// space is whitespace after reasoning. It waits for other text, since until then a failover may make that reasoning void.
	space block
	// aside is the reasoning and refusal that wait for the end of a call.
	aside []*block

	// prefillBytes of a whole response's text are the client's own, which neither API returns.
	prefillBytes int

	finishReason, stopSequence string
	promptTokens               int64
	usage                      gjson.Result

	// scoreBytes is about the size of the logprobs that are held, and keptBytes that of all else.
	scoreBytes, keptBytes int
	// settledBytes is the part of scoreBytes that is packed, or is of earlier blocks. packs is set once they have passed packPastBytes.
	settledBytes, packPastBytes int
	packs                       bool
	out, scratch                []byte
	// spill, if set, may be given what is in out.
	spill func([]byte)
}

// output is what one chunk, or a whole response, says.
type output struct {
	reasoning, text, refusal string
	calls                    bool
	logprobs                 logprobs
}

// take reads a chunk or a whole response, whose output is in the named member. It reports whether that was an error.
func (r *reply) take(d dialect, chunk gjson.Result, member string) (failed bool) {
	var choice gjson.Result
	for key, value := range chunk.ForEach {
		switch key.Str {
		case "error":
			failed = value.IsObject()
		case "choices":
			choice = value.Get("0")
		case "usage":
			r.usage = value
			r.promptTokens = cmp.Or(value.Get("prompt_tokens").Int(), r.promptTokens)
		case chat.PromptTokensField:
			r.promptTokens = value.Int()
		case chat.PrefillBytesField:
			r.prefillBytes = max(int(value.Int()), 0)
		case chat.RestartField:
			r.restart(d)
		}
	}
	if failed {
		return true
	}
	if !r.heard {
		r.id = strings.Clone(strings.TrimPrefix(chunk.Get("id").Str, "chatcmpl-"))
		r.heard = true
		r.model = strings.Clone(chunk.Get("model").Str)
		r.created = chunk.Get("created").Int()
	}
	if scored := r.takeChoice(d, choice, member); scored {
		r.scoreBytes += ScoreBytes(len(chunk.Raw)) // they point into it
		r.packOldest()
	}
	return false
}

// begin writes the opening events, once. They wait for output, which on SGLang is the first to count the prompt.
func (r *reply) begin(d dialect) {
	if !r.begun {
		r.begun = true
		d.begin(r)
	}
}

func (r *reply) restart(d dialect) {
	r.restarted = true
	r.dropReasoningAside()
	if r.opened != nil && r.opened.kind == reasoningBlock {
		r.opened.abandoned = true
		r.shut(d)
	}
}

func (r *reply) takeChoice(d dialect, choice gjson.Result, member string) (scored bool) {
	var said output
	for key, value := range choice.ForEach {
		switch key.Str {
		case member:
			r.takeOutput(value, &said)
		case "finish_reason":
			r.finishReason = cmp.Or(value.Str, r.finishReason)
		case "stop_reason", "matched_stop": // vLLM's and SGLang's names
			r.stopSequence = cmp.Or(value.Str, r.stopSequence)
		case "logprobs":
			if given(value) {
				said.logprobs = readLogprobs(value.Get("content"))
			}
		}
	}
	scores := append(r.pendingLogprobs, said.logprobs...) //nolint:gocritic // it replaces pendingLogprobs below
	r.pendingLogprobs = nil
	switch {
	case said.reasoning != "" || said.calls: // the APIs have no place for the scores of those
		scores = scores.within(said.text)
	case said.text == "":
		r.pendingLogprobs = scores
	}
	r.add(d, reasoningBlock, said.reasoning, nil)
	r.add(d, textBlock, said.text, scores)
	r.add(d, refusalBlock, said.refusal, nil)
	if said.calls && r.streamsCalls && member == "delta" {
		r.sendCalls(d, false)
	}
	return len(said.logprobs) > 0
}

func (r *reply) takeOutput(from gjson.Result, said *output) {
	for key, value := range from.ForEach {
		switch key.Str {
		case "reasoning", "reasoning_content":
			said.reasoning = cmp.Or(said.reasoning, value.Str)
		case "content":
			said.text = value.Str[min(r.prefillBytes, len(value.Str)):]
		case "refusal":
			said.refusal = value.Str
		case "tool_calls":
			for place, call := range value.Array() {
				said.calls = true
				r.takeCall(int64(place), call)
			}
		}
	}
}

// takeCall joins the pieces of a call, which its gate has labelled and judged.
func (r *reply) takeCall(index int64, piece gjson.Result) {
	if given := piece.Get("index"); given.Exists() {
		index = given.Int()
	}
	if r.callAt == nil {
		r.callAt = map[int64]*block{}
	}
	call := r.callAt[index]
	if call == nil {
		call = &block{kind: callBlock}
		r.callAt[index], r.calls = call, append(r.calls, call)
	}
	arguments := piece.Get("function.arguments")
	call.callID = cmp.Or(call.callID, piece.Get("id").Str)
	call.function += piece.Get("function.name").Str
	call.tool = cmp.Or(r.tools[call.function], toolName{name: call.function})
	call.text = append(call.text, arguments.Str...)
	r.keptBytes += len(arguments.Raw)
}

func (r *reply) add(d dialect, kind blockKind, text string, scores logprobs) {
	if text == "" {
		return
	}
	thinking := r.opened != nil && r.opened.kind == reasoningBlock
	if kind == textBlock && (thinking && strings.TrimSpace(text) == "" || r.inCall()) {
		r.space.text = append(r.space.text, text...)
		r.space.logprobs = append(r.space.logprobs, scores...)
		return
	}
	if r.setAside(kind, text) {
		return
	}
	r.releaseAside(d)
	if kind != reasoningBlock {
		r.releaseSpace(d)
	}
	if r.opened == nil || r.opened.kind != kind {
		r.open(d, &block{kind: kind})
	}
	r.extend(d, text, scores)
}

func (r *reply) releaseSpace(d dialect) {
	r.releaseAside(d)
	if len(r.space.text) > 0 {
		r.open(d, &block{kind: textBlock})
		r.extend(d, string(r.space.text), r.space.logprobs)
		r.space = block{}
	}
}

func (r *reply) extend(d dialect, text string, scores logprobs) {
	b := r.opened
	b.text = append(b.text, text...)
	b.logprobs = append(b.logprobs, scores...)
	r.keptBytes += len(text)
	d.add(r, b, text, scores)
}

func (r *reply) open(d dialect, b *block) {
	r.begin(d)
	r.shut(d)
	b.index, b.followsRestart = len(r.blocks), r.restarted
	r.blocks = append(r.blocks, b)
	r.opened, r.restarted, r.settledBytes = b, false, r.scoreBytes
	d.open(r, b)
}

func (r *reply) shut(d dialect) {
	if r.opened != nil {
		d.shut(r, r.opened)
		r.opened = nil
	}
}

// finish ends the answer, or returns why the API cannot give it.
func (r *reply) finish(d dialect) *chat.Error {
	if err := r.checkCalls(d); err != nil {
		return err
	}
	r.begin(d)
	if !r.inCall() {
		r.releaseSpace(d)
	}
	if len(r.pendingLogprobs) > 0 && r.opened != nil && r.opened.kind == textBlock {
		r.extend(d, "", r.pendingLogprobs)
	}
	r.sendCalls(d, true)
	r.releaseSpace(d)
	r.shut(d)
	d.end(r)
	return nil
}

// checkCalls finds the calls that this API has no form for. If the answer was cut off, its stop reason says so, and they are left out.
func (r *reply) checkCalls(d dialect) *chat.Error {
	unfit := func(call *block) bool { return call.tool.name == "" || call.torn || !d.fits(call) }
	place := slices.IndexFunc(r.calls, unfit)
	if r.cutOff() {
		place = slices.IndexFunc(r.calls, func(call *block) bool { return call.torn }) // its client took it for whole
	}
	if place >= 0 {
		call := r.calls[place]
		return chat.Failed("the model called the tool %.80q with arguments that cannot be read: %.200q", call.tool.name, call.text)
	}
	r.calls = slices.DeleteFunc(r.calls, unfit)
	return nil
}

func (r *reply) cutOff() bool { return chat.CutOff(r.finishReason) }

// isLast reports whether a block ends an answer that has finished.
func (r *reply) isLast(b *block) bool {
	if len(r.calls) > 0 {
		return b == r.calls[len(r.calls)-1]
	}
	return b.index == len(r.blocks)-1
}

// counts are an answer's tokens. The prompt includes those read from a cache and those written to one, and the output its reasoning.
type counts struct{ prompt, cacheRead, cacheWritten, output, reasoning int64 }

func (r *reply) counts() counts {
	details := r.usage.Get("prompt_tokens_details")
	return counts{
		prompt: r.promptTokens, cacheRead: details.Get("cached_tokens").Int(),
		cacheWritten: max(details.Get("cache_write_tokens").Int(), details.Get("created_cache_tokens").Int()), // OpenAI's name and vLLM's
		output:       r.usage.Get("completion_tokens").Int(), reasoning: int64(chat.ReasoningTokens(r.usage)),
	}
}

// emit writes an event, named by its type.
func (r *reply) emit(kind string, fields object) {
	fields["type"] = kind
	r.makeRoom()
	r.out = appendAll(r.out, "event: ", kind, "\ndata: ")
	r.write(fields)
	r.out = append(r.out, "\n\n"...)
}

// emitText writes an event that holds a piece of text, from its members before and after that. There is one
// for each token, and building it from a map would take most of a stream's time.
func (r *reply) emitText(kind string, before []byte, text, after string) {
	r.makeRoom()
	r.out = appendAll(r.out, "event: ", kind, "\ndata: {\"type\":\"", kind, `",`)
	r.out = gjson.AppendJSONString(append(r.out, before...), text)
	r.out = appendAll(r.out, after, "}\n\n")
}

// markRestart adds chat's marker to the event that opens the block after abandoned reasoning.
func markRestart(b *block, event object) object {
	if b.followsRestart {
		event[chat.RestartField] = "reasoning"
	}
	return event
}
