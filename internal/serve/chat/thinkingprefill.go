package chat

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// If a prefill opens thinking, vLLM's qwen3 parser gives that thinking as text, and swallows its closing tag. An engine with no parser
// keeps the tag, and the gate cannot tell the two apart beforehand. So such an answer goes on as a chat request, whose parsers decide.
// Text that follows a swallowed tag is held back, since the client's text could not show another engine where the thinking ended.

// prefillThinks reports whether the client has begun the answer with thinking that is still open, on an engine that shows its tokens.
func (a *Answer) prefillThinks() bool {
	r, tags := a.request, &a.settings.Tokenizer
	if !r.Stream || !r.prefilled || tags.Close.Text == "" || !r.field("continue_final_message").Bool() {
		return false
	}
	prefill := r.field("messages").Get("@reverse|0.content").Str
	return strings.LastIndex(prefill, tags.Open.Text) > strings.LastIndex(prefill, tags.Close.Text)
}

// noteLostTag takes each step of the first choice, as its engine sent it.
func (a *Answer) noteLostTag(first *item) {
	if !a.thinksInText || a.at.thought() || first.reasoning != "" || a.streamsTail() && a.request.drawsAlike() { // a repeat can finish that last one
		return
	}
	closing := a.settings.Tokenizer.Close
	named := slices.ContainsFunc(view(a.chunkIDs).Array(), func(id gjson.Result) bool { return id.Int() == closing.ID })
	kept := strings.Contains(first.content, closing.Text)
	if named && a.lags() { // the tag's text comes after its id, but a step that a parser has swallowed has no content at all
		kept = gjson.Get(a.chunk.choices, strconv.Itoa(first.place)+".delta.content").Type == gjson.String
	}
	if a.swallowedTokens > 0 || named && !kept {
		a.lostTag = a.lostTag || !bytes.Contains(a.text, []byte(closing.Text))
	}
}

// voidHeldText drops what a failed call has held back after such a tag, since the next call writes that again. It reports whether it could.
func (a *Answer) voidHeldText() bool {
	if !a.lostTag || !a.inTail {
		return true
	}
	if a.released > 0 || a.unfinished < a.request.Choices {
		return false
	}
	a.tail, a.inTail = nil, false
	return true
}
