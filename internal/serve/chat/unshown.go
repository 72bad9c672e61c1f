package chat

import (
	"fmt"
	"slices"
	"strings"
)

// vLLM leaves special tokens out of a stream's text, and a sampled answer cannot be written again to find them. So each event's mark
// lists those whose place is known, and they go back into the next prompt. It also has a checksum of all the tags that were made,
// and the answer goes on only if that prompt has just those.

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

// noteUnshown takes each step of the first choice, as its engine sent it. A tag's place is known if it lies at either end of that step's text.
func (a *Answer) noteUnshown(first *item) {
	tags := a.settings.Tokenizer.Tags
	if len(tags) == 0 || a.inTail || a.onTrial || a.kind == callOthers || a.expected != "" || a.expectedReasoning != "" {
		return
	}
	text, place := first.reasoning+first.content, 0
	for _, id := range view(a.chunkIDs).ForEach {
		place++
		tag, isTag := tags[id.Int()]
		opensAnswer := a.Tokens() == a.stepTokens && place == 1
		if !isTag || strings.Contains(text, tag) || a.lags() && !opensAnswer || first.reasoning != "" && first.content != "" || len(a.textless) >= mostUnshown {
			continue
		}
		token := unshownToken{'t', len(a.text) + len(a.steps.held), int(id.Int())}
		if token.bytes == 0 && a.madeIDs.thought == 0 && (first.reasoning != "" || a.reasoningTokens() > 0) {
			token.part, token.bytes = 'r', len(a.reasoning)+len(a.hidden.text)
		}
		switch {
		case place == 1, text == "":
		case place == int(view(a.chunkIDs).Get("#").Int()):
			token.bytes += len(text)
		default:
			continue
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

// withUnshown puts the tags back into a start of a sampled answer's reasoning or text. An answer with one right text is written afresh instead.
func (a *Answer) withUnshown(part rune, start string, whole []byte) string {
	if !a.sampled {
		return start
	}
	return a.putBack(part, start, whole)
}

// putBack leaves out a tag that a parser only held back, and has given since.
func (a *Answer) putBack(part rune, start string, whole []byte) string {
	bytes := len(start)
	for _, token := range slices.Backward(a.at.unshown.tokens()) {
		tag := a.settings.Tokenizer.Tags[int64(token.id)]
		if token.part == part && token.bytes <= bytes && !strings.HasPrefix(stringOf(whole[token.bytes:]), tag) {
			start, bytes = start[:token.bytes]+tag+start[token.bytes:], token.bytes
		}
	}
	return start
}

// changesTags reports whether the client's output would give the model other tags than it made. One may have had no known place,
// or the model may have spelt one out, which a tokenizer reads as the tag itself.
func (a *Answer) changesTags() bool {
	tokenizer := &a.settings.Tokenizer
	unread := a.at.thought() && (!a.knowsReasoning() || tokenizer.Close.Text == "") // hidden, or between tags that only its parser knows
	if a.at.ids.tags == 0 || len(tokenizer.Tags) == 0 || unread {
		return false
	}
	ids := map[string]int64{}
	for id, tag := range tokenizer.Tags {
		ids[tag] = id
	}
	var sums idSums
	output, end := a.putBack('r', string(a.reasoning), a.reasoning)+a.putBack('t', string(a.text), a.text), 0
	for _, found := range specialTag.FindAllStringIndex(output, -1) {
		if id, isTag := ids[output[found[0]:found[1]]]; isTag {
			if found[0] > end {
				sums = sums.withTag(unnamedID, tokenizer)
			}
			sums, end = sums.withTag(id, tokenizer), found[1]
		}
	}
	if end < len(output) {
		sums = sums.withTag(unnamedID, tokenizer)
	}
	return max(sums.tags, 1) != a.at.ids.tags
}
