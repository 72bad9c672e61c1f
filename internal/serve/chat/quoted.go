package chat

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/tidwall/gjson"
)

// Unstreamed, vLLM's llama3_json parser takes a call from anywhere in the output, and drops the rest. Its stream gives such output as text.
// So a reread's call that no stream vouches for is looked up in the reply's own tokens, and does not count if those only quote it.

// quoting is what a choice's rereads have shown of that.
type quoting struct {
	// quote is a raw draw that only quotes a call. It is the answer once takesQuotes shows that the parser could not read it better.
	quote       string
	takesQuotes bool
}

// onlyQuotesCall reports whether a model's output has a call's JSON after prose with no call's tag, or inside an object that is no call.
func onlyQuotesCall(raw string) bool {
	start := strings.IndexByte(raw, '{')
	if start < 0 || !quotedCall.MatchString(raw[start:]) {
		return false
	}
	lead := strings.TrimSpace(raw[:start])
	if callFrame.MatchString(lead) {
		var object json.RawMessage
		return json.NewDecoder(strings.NewReader(raw[start:])).Decode(&object) == nil && !view(object).Get("name").Exists()
	}
	const phi4Opening = "functools["
	return !callTag.MatchString(strings.ReplaceAll(lead, "```", "")) && !pythonCallsHead.MatchString(lead) && !strings.Contains(lead, phi4Opening)
}

// keepQuote takes a rereader's text that has no call. Raw text may show special tokens that chat would leave out.
func (a *Answer) keepQuote(w *witness, text string) {
	if a.kind == callIDs && !a.thinking && onlyQuotesCall(text) && a.findSpecial(text) == nil {
		w.quote = text
	}
}

// checkQuoted finds whether a parser has made a choice's calls of output that only quotes one. A parser that kept any text has not.
func (a *Answer) checkQuoted(choice gjson.Result, then func(quoted bool)) {
	ids, message := choice.Get("token_ids"), choice.Get("message")
	if !ids.IsArray() || !message.Get("tool_calls.0").Exists() || !blank(message.Get("content").Str) {
		then(false)
		return
	}
	a.askForText(ids.Raw, func(raw string) {
		thought := !blank(message.Get("reasoning_content").Str + message.Get("reasoning").Str)
		answer, closed := afterThinking(raw)
		then((closed || !thought) && onlyQuotesCall(answer)) // reasoning with no known end would pass for prose
	})
}

// afterThinking returns what follows the first tag that closes reasoning, or else all of a model's output.
func afterThinking(raw string) (answer string, closed bool) {
	for _, tag := range thinkingTag.FindAllStringIndex(raw, -1) {
		if raw[tag[0]+1] == '/' {
			return raw[tag[1]:], true
		}
	}
	return raw, false
}

// checkQuotedTag finds whether a parser has ended a call at a closing tag that an argument only quotes, as qwen3_coder's does.
// The output then has more such tags than its calls explain. Only a stream with one in its arguments gives cause to look.
func (a *Answer) checkQuotedTag(choice gjson.Result, streamed, parsed toolCalls, then func(cut bool)) {
	const tag = "</tool_call>"
	quotes := func(calls toolCalls) (count int) {
		for _, call := range calls {
			count += bytes.Count(call.arguments, []byte(tag))
		}
		return count
	}
	ids := choice.Get("token_ids")
	if quotes(streamed) == 0 || !ids.IsArray() || !choice.Get("message.tool_calls.0").Exists() {
		then(false)
		return
	}
	a.askForText(ids.Raw, func(raw string) {
		answer, _ := afterThinking(raw)
		then(strings.Count(answer, tag) > len(parsed)+quotes(parsed))
	})
}
