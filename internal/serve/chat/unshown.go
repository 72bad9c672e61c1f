package chat

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// vLLM leaves special tokens out of a stream's text, and a sampled answer cannot be written again to find them. So each event's mark
// lists the tokens that came with no text. The next engine's tokenizer spells them, and those that are tags go back into its prompt.

// mostUnshown keeps a mark short.
const mostUnshown = 16

// unshownToken lay so many bytes into the reasoning, whose part is 'r', or into the text.
type unshownToken struct {
	part      rune
	bytes, id int
}

// unshownList is the form that a mark has them in.
type unshownList string

const unshownFormat = "%c%d-%d"

func (l unshownList) with(token unshownToken) unshownList {
	if strings.Count(string(l), "_") >= mostUnshown {
		return l
	}
	return l + unshownList(fmt.Sprintf("_"+unshownFormat, token.part, token.bytes, token.id))
}

// tokens leaves out whatever a client has spoilt.
func (l unshownList) tokens() (tokens []unshownToken) {
	for item := range strings.SplitSeq(string(l), "_") {
		var t unshownToken
		if _, err := fmt.Sscanf(item, unshownFormat, &t.part, &t.bytes, &t.id); err == nil && min(t.bytes, t.id) >= 0 && len(tokens) < mostUnshown {
			tokens = append(tokens, t)
		}
	}
	return tokens
}

// noteUnshown takes each step of the first choice, as its engine sent it.
func (a *Answer) noteUnshown(first *item) {
	if first.produced() {
		if len(a.textless) > 0 && strings.ContainsFunc(first.reasoning+first.content, func(r rune) bool { return r >= utf8.RuneSelf }) { // they may have begun that character
			a.textless = a.textless[:max(len(a.textless)-(utf8.UTFMax-1), 0)]
		}
		return
	}
	if !a.settings.Tokenizer.Proved || !view(a.chunkIDs).IsArray() || a.inTail || a.onTrial || a.kind == callOthers || a.expected != "" || a.expectedReasoning != "" || a.lags() {
		return
	}
	tags := &a.settings.Tokenizer
	for _, id := range view(a.chunkIDs).ForEach {
		if isTag := tags.Close.Text != "" && (id.Int() == tags.Open.ID || id.Int() == tags.Close.ID); isTag || len(a.textless) >= mostUnshown {
			continue
		}
		token := unshownToken{'t', len(a.text) + len(a.steps.held), int(id.Int())}
		if token.bytes == 0 && a.madeIDs.thought == 0 && a.reasoningTokens() > 0 {
			token.part, token.bytes = 'r', len(a.reasoning)
		}
		a.textless = append(a.textless, token)
	}
}

// markUnshown adds to the client's position those tokens that its output has now passed.
func (a *Answer) markUnshown() {
	for len(a.textless) > 0 && (a.textless[0].part == 'r' || a.textless[0].bytes < len(a.text)) {
		a.at.unshown, a.textless = a.at.unshown.with(a.textless[0]), a.textless[1:]
	}
}

// unshownLookups ask for the text of those tokens. An answer with one right text is written afresh instead.
func (a *Answer) unshownLookups() (lookups []lookup) {
	if !a.sampled || !a.settings.Tokenizer.Proved {
		return nil
	}
	var asked []int
	for _, token := range a.at.unshown.tokens() {
		if _, known := a.unshownTexts[token.id]; known || slices.Contains(asked, token.id) {
			continue
		}
		asked = append(asked, token.id)
		body := func() []byte { return fmt.Appendf(a.openLookup(), `,"tokens":[%d]}`, token.id) }
		lookups = append(lookups, lookup{spells: true, body: body, take: func(reply gjson.Result) error {
			if a.unshownTexts == nil {
				a.unshownTexts = map[int]string{}
			}
			a.unshownTexts[token.id] = strings.Clone(reply.Get("prompt").Str)
			return nil
		}})
	}
	return lookups
}

// withUnshown puts the tags back into a start of the client's reasoning or text. A parser that only held one back has given it since.
func (a *Answer) withUnshown(part rune, start string, whole []byte) string {
	bytes := len(start)
	for _, token := range slices.Backward(a.at.unshown.tokens()) {
		tag := a.unshownTexts[token.id]
		if token.part == part && token.bytes <= bytes && specialTag.FindString(tag) == tag && !strings.HasPrefix(stringOf(whole[token.bytes:]), tag) {
			start, bytes = start[:token.bytes]+tag+start[token.bytes:], token.bytes
		}
	}
	return start
}
