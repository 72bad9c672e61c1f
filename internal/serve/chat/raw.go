package chat

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
)

// A completion gives the model's output raw. This file makes chat's chunks of it, up to where a tool call may begin.
// These patterns only decide when the engine's parser is asked. It then decides what the output is, so a false alarm costs one more call.

// callOpeners begin a call for the parsers that go by the start of the text, such as Llama 3's and the pythonic ones.
const callOpeners = "{[<`"

var (
	// callTag matches what the other parsers look for anywhere: a tag that speaks of calls, a special token, or a block of JSON.
	callTag = regexp.MustCompile(`(?i)[<\[][^\s<>\[\]]{0,24}(tool|function|call|action|invoke)|<[|｜]|` + "```(json|\n\\[)")
	// specialTag matches what may be a special token. Only the engine knows if it is one, which its chat would leave out.
	specialTag = regexp.MustCompile(`<[^\s<>\[\]]{1,32}>|\[/?[A-Z_]{3,31}\]`)
	// begunTag matches an end of the text that may yet become one.
	begunTag = regexp.MustCompile(`[<\[][^\s<>\[\]]{0,32}$|` + "(`{1,3}|```(j|js|jso|\n))$")
)

// splitRaw parts a completion's text into reasoning and content.
func (a *Answer) splitRaw(c *chunk) error {
	first, closing := c.first(), a.settings.Tokenizer.Close
	if first == nil || !a.thinking {
		return nil
	}
	reasoning, content, closed := strings.Cut(first.content, closing.Text)
	if !closed && a.settings.Tokenizer.SpecialTags {
		ids := view(a.chunkIDs).Array()
		at := slices.IndexFunc(ids, func(id gjson.Result) bool { return id.Int() == closing.ID })
		switch closed = at >= 0; {
		case at == 0:
			reasoning, content = "", reasoning
		case len(ids) == 0, closed && at < len(ids)-1: // nothing shows where in the text the tag lay
			return errNoIDs
		}
	}
	first.reasoning, first.content, first.named, a.thinking = reasoning, content, a.at.named, !closed
	return nil
}

// findSpecial returns the place of the first tag in some raw text that may be a special token, or nil.
func (a *Answer) findSpecial(text string) []int {
	tags := &a.settings.Tokenizer
	for _, found := range specialTag.FindAllStringIndex(text, -1) {
		if tag := text[found[0]:found[1]]; tags.SpecialTags || tag != tags.Open.Text && tag != tags.Close.Text {
			return found
		}
	}
	return nil
}

// sureText returns how much of some raw text, which follows the client's, is no part of a tool call. It sets handsOver if one may follow.
func (a *Answer) sureText(text string, ends bool) (bytes int) {
	if !a.request.Tools {
		return len(text)
	}
	const tagBytes = 40 // a tag may have begun in the client's text
	tail := string(a.text[max(len(a.text)-tagBytes, 0):])
	if start := begunTag.FindStringIndex(tail); start != nil {
		tail = tail[start[0]:]
	} else {
		tail = ""
	}
	if opening := strings.TrimLeftFunc(text, unicode.IsSpace); opening != "" && a.sentNoText() && strings.Contains(callOpeners, opening[:1]) {
		a.handsOver = true
		return len(text) - len(opening)
	}
	found := callTag.FindStringIndex(tail + text)
	if special := a.findSpecial(tail + text); special != nil && (found == nil || special[0] < found[0]) {
		found = special
	}
	if a.handsOver = found != nil; !a.handsOver && !ends {
		found = begunTag.FindStringIndex(tail + text)
	}
	if found == nil {
		return len(text)
	}
	return max(found[0]-len(tail), 0)
}

// asChat rewrites a completion's chunk as chat's.
func (c *chunk) asChat(first *item) {
	delta := []byte("{")
	if first.reasoning != "" {
		for _, name := range reasoningNames(first.named) {
			delta = appendMember(delta, string(quote(name)), string(quote(first.reasoning)))
		}
	}
	if first.content != "" || first.reasoning == "" {
		delta = appendMember(delta, `"content"`, string(quote(first.content)))
	}
	choice := appendMember([]byte(`[{"index":0`), `"delta"`, string(delta)+`},"logprobs":null`)
	if first.finishes {
		choice = appendMembers(choice, gjson.Get(c.choices, "0"), func(name string) bool { return name == "finish_reason" || name == "stop_reason" })
	} else {
		choice = appendMember(choice, `"finish_reason"`, "null")
	}
	c.choices, first.bare = string(choice)+"}]", false
}

// unlabel returns the text in a chunk of a parsed call. The reasoning has ended in its prompt, but a parser that waits for the closing
// tag does not know that. vLLM keeps what it labels so from its tool parser, so that must be text which the client has.
func (a *Answer) unlabel(c *chunk, first *item) (string, error) {
	text := first.reasoning + first.content
	if a.request.Tools && !blank(first.reasoning) && len(first.reasoning) > len(a.expected) {
		return "", errOtherText
	}
	// With no overlap, a parser that goes by the start of its output may swallow what was prose after the client's text.
	a.opened = a.opened || first.produced() || a.sentNoText()
	if !a.opened && first.finishes && !first.cutOff && a.tokensHere > 1 && c.stopString(first) == "" {
		return "", errNoText
	}
	c.dropReasoning(first)
	return text, nil
}
