package chat

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// A client that does not stream gets the reply that its engine gives to the same request. Engines parse tool calls and
// reasoning with other code when they stream, so a reply that is put together from a stream can differ from that one.

// PrefillBytesField is on a reply whose content begins with the client's own start of the answer, and gives the length of that.
const PrefillBytesField = "ebbgate_prefill_bytes"

// echoedPrefill returns the start of a reply's content that only repeats the request's last message. A template may have trimmed that.
func (a *Answer) echoedPrefill(c *chunk) string {
	r := a.request
	newTurn := r.field("add_generation_prompt").Bool() && !r.field("continue_final_message").Bool()
	if !r.prefilled || !a.settings.Seam.EchoesInReply || newTurn || !a.settings.Seam.Prefill && !r.field("continue_final_message").Bool() {
		return ""
	}
	prefill := strings.Join(texts(r.field("messages").Get("@reverse|0|[content,content.#.text]|@flatten")), "")
	content := gjson.Get(c.choices, "0.message.content").Str
	for _, echo := range []string{prefill, strings.TrimLeftFunc(prefill, unicode.IsSpace), trimEnd(prefill), strings.TrimSpace(prefill)} {
		if strings.HasPrefix(content, echo) {
			return echo
		}
	}
	return ""
}

// FeedOwned is Feed for data that nobody will write to again, and that the answer may therefore keep.
func (a *Answer) FeedOwned(data []byte) (Output, error) {
	a.ownsEvent = true
	defer func() { a.ownsEvent = false }()
	return a.Feed(data)
}

// isReply reports whether an event is the whole answer, and not a chunk of it.
func (a *Answer) isReply(c *chunk) bool {
	if a.request.Stream || a.request.Endpoint == Embeddings {
		return !a.request.Stream
	}
	if a.whole.isObject || len(c.items) == 0 { // chunks have come, or this one has only counts
		return false
	}
	open := slices.ContainsFunc(c.items, func(i item) bool { return !i.finishes })
	return c.items[0].message || c.items[0].bare && c.counted && !open && len(c.items) == a.choices
}

// takeReply ends the answer with the engine's body. checked is the same, but may have shortened vectors.
func (a *Answer) takeReply(c *chunk, data, checked []byte) error {
	a.replied = true
	a.out.Tokens = a.count(c)
	switch {
	case len(a.unjudged) > 0:
		a.heldReply, a.keptBytes, a.over = slices.Clone(data), a.keptBytes+len(data), true
		return nil
	case a.request.Endpoint != Embeddings:
		return a.endWithReply(c, len(data))
	}
	if err := a.request.checkDimensions(data); err != nil {
		return err
	}
	if a.ownsEvent && gjson.GetBytes(checked, "model").Str == a.settings.served() {
		a.body = data
	} else {
		a.body, _ = sjson.SetBytes(data, "model", a.settings.served()) // the path is well formed, and the result a copy
	}
	a.unfinished, a.chunk, a.over = 0, chunk{}, true
	return nil
}

// endWithReply makes the body from a reply that has choices, and about so many bytes.
func (a *Answer) endWithReply(c *chunk, replyBytes int) error {
	if err := a.mendToolCalls(c); err != nil {
		return err
	}
	head := bytes.Replace(a.head, []byte(`"chat.completion.chunk"`), []byte(`"chat.completion"`), 1)
	body := append(make([]byte, 0, replyBytes+len(head)), head...)
	body = append(appendMember(body, `"choices"`, c.choices), c.extra...)
	if echo := a.echoedPrefill(c); echo != "" {
		body = appendMember(body, `"`+PrefillBytesField+`"`, strconv.Itoa(len(echo)))
	}
	a.body = append(a.appendUsage(body), '}', '\n')
	a.unfinished, a.chunk, a.over = 0, chunk{}, true
	return nil
}
