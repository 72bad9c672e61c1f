package chat

import (
	"errors"
	"regexp"
	"strings"
)

// A continuation is the first engine's answer only if the model gets all that it wrote, and the parsers read the rest as they
// would after that. This file checks both. Where either is in doubt the answer is written afresh, which gives the client's
// text again or fails.

// These end a call before it has sent anything that the first engine might not have.
var (
	errUnshownTokens = errors.New("the engine made tokens that the client's text does not show")
	errUnparsed      = errors.New("the engine's parsers might have read this otherwise in the whole answer")
)

// beginAfresh has the model write all of the answer again, with no grammar, since that would rule out the tokens in doubt.
func (a *Answer) beginAfresh() {
	a.thinking = false
	if a.request.Endpoint == Chat && a.sentNoText() {
		a.begin(callFresh)
		return
	}
	a.begin(callRepeat)
	a.unbindable = true
}

// lacksTags reports whether the engine has taken marks out of the answer, around its reasoning, that neither the gate nor the template can put back.
func (a *Answer) lacksTags() bool {
	return a.suitsIDs() && a.knowsReasoning() && a.settings.Tokenizer.Close.Text == "" && !a.settings.Seam.Reasoning
}

// checkGiven compares the ids of the output so far with the first engine's count. Fewer ids may only mean that the model
// spelt a word in more tokens than the tokenizer would. That is certain if every token but the known tags came with text of its own.
func (a *Answer) checkGiven() error {
	made, silent := a.at.Tokens, a.at.SilentTokens
	if a.at.thought() && !a.closesThinking {
		if !a.opensThinking {
			silent--
		}
		if !a.thinking {
			silent--
		}
	}
	if !a.knowsReasoning() { // it is left out knowingly
		made -= a.at.ReasoningTokens
	}
	if a.at.ReasoningBytes == 0 {
		silent -= a.at.ReasoningTokens
	}
	if silent > 0 && a.givenTokens < made {
		return errUnshownTokens
	}
	a.owesTag = silent > 0 && a.givenTokens < made+a.at.UnsureTokens
	return nil
}

// checkMessage has the same check made of text that goes on as a message, where there is a tokenizer and no reasoning for a template to drop.
func (a *Answer) checkMessage() {
	if a.kind == callText && a.settings.Tokenizer.Proved && a.at.SilentTokens > 0 && !a.at.thought() {
		a.lookups, a.checksGiven = []lookup{a.outputLookup(string(a.text))}, true
	}
}

// checkRaw takes each chunk of a completion that continues a chat answer, with the text that is ready for the client.
// If the ids were short only by what may have been a tag at their end, the model must begin with that tag.
func (a *Answer) checkRaw(first *item, text string) error {
	if a.owesTag && (first.reasoning != "" || text != "" || first.finishes && !a.handsOver) {
		return errUnshownTokens
	}
	// A reasoning parser may drop its tags wherever they come. There is none if the thinking came as text.
	tags := &a.settings.Tokenizer
	hasTag := func(s string) bool {
		return strings.Contains(s, tags.Open.Text) || strings.Contains(s, tags.Close.Text)
	}
	if tags.Close.Text != "" && (hasTag(first.reasoning) || hasTag(text)) && (a.at.thought() || !a.opensThinking && !hasTag(string(a.text))) {
		return errUnparsed
	}
	return nil
}

// callHeadBytes is how far from its opening a call is taken to have named its tool.
const callHeadBytes = 128

// callOpening matches where a call may open after other text.
var callOpening = regexp.MustCompile(callTag.String() + `|think>\s*[\[{]`)

// watchesCalls reports whether the present call's text may hold a tool call that its parser has missed, for want of the text before it.
func (a *Answer) watchesCalls() bool {
	return a.request.Tools && a.settings.Tokenizer.Proved && (a.fromIDs() || a.kind == callText)
}

// parsedText returns how much of the held text is no head of a call. A head waits for the parser to give a call.
// If none comes and the head names a tool, only a parser that has seen the whole answer can say that it is text.
func (a *Answer) parsedText(held string, ends bool) (bytes int, err error) {
	overlap := min(len(a.expected), len(held))
	before := a.text[:max(len(a.text)-len(a.expected), 0)]
	before = before[max(len(before)-callHeadBytes, 0):]
	text := string(before) + held
	sure := len(text)
	if begun := begunTag.FindStringIndex(text); begun != nil {
		sure = begun[0]
	}
	for _, opening := range callOpening.FindAllStringIndex(text, -1) {
		head := text[opening[0]:]
		if len(head) < callHeadBytes && !ends {
			sure = min(sure, opening[0])
		} else if a.headNamesTool(head) {
			return 0, errUnparsed
		}
	}
	return max(sure-len(before), overlap), nil
}

// sentCallHead reports whether the client's text has the head of a call, as some parsers send it before they know it for one.
func (a *Answer) sentCallHead() bool {
	if !a.request.Tools || !a.settings.Tokenizer.Proved {
		return false
	}
	text := string(a.text)
	for _, opening := range callOpening.FindAllStringIndex(text, -1) {
		if a.headNamesTool(text[opening[0]:]) {
			return true
		}
	}
	return false
}

// headNamesTool reports whether an offered tool's name comes as in every syntax for calls: after a sign or at the start of a line.
func (a *Answer) headNamesTool(head string) bool {
	head = head[:min(len(head), callHeadBytes)]
	for _, name := range a.request.toolOffer().names {
		parts := strings.Split(head, name)
		for i := 1; i < len(parts); i++ {
			if strings.TrimRight(parts[i-1], "\"'=>[.:\n") != parts[i-1] {
				return true
			}
		}
	}
	return false
}
