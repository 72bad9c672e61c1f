package chat

import (
	"errors"
	"regexp"
	"strings"
)

// A continuation is the first engine's answer only if the model gets all that it wrote, and the parsers read the rest as they
// would after that. This file checks both. Where either is in doubt, the model writes the answer again from its start.
//
// Only an answer that comes out the same each time has one right text. A sampled answer has many, so it goes on from what its
// client has, if that gives the model the tags that it made. The gate adds a seed only if it knows that a move would need a repeat,
// since one seeded request slows the sampling of vLLM's whole batch.

// These end a call before it has sent anything that the first engine might not have.
var (
	errUnshownTokens = errors.New("the engine made tokens that the client's text does not show")
	errUnparsed      = errors.New("the engine's parsers might have read this otherwise in the whole answer")
)

// beginAfresh has the model write the answer again. Until the answer is known to be sampled, the first word that differs ends the call.
func (a *Answer) beginAfresh() {
	a.thinking = false
	fromIDs := !a.sampled && a.canContinueFromIDs()
	if (len(a.text) == 0 || a.request.Endpoint == Chat && a.sentNoText()) && !fromIDs {
		a.begin(callFresh)
		return
	}
	a.begin(callRepeat)
	if a.testsSampling = !a.sampled; a.testsSampling && a.knowsReasoning() {
		a.openingTag = optionalPrefix{prefix: a.settings.Tokenizer.Open.Text}
		a.expectedReasoning = strings.TrimPrefix(string(a.reasoning), a.openingTag.prefix)
	}
}

// beginWithoutIDs follows a call from ids that could not be shown to keep the prompt. A message could not either, so a repeat comes first.
func (a *Answer) beginWithoutIDs() {
	switch {
	case a.request.Endpoint == Chat && a.sentNoText():
		a.thinking = false
		a.begin(callFresh)
	case a.differed:
		a.beginFromMessage()
	default:
		a.sampled = false
		a.beginAfresh()
	}
}

// dropExpectedReasoning removes the reasoning that such a call must write again. Text that follows other reasoning is another answer's.
func (a *Answer) dropExpectedReasoning(c *chunk, first *item) error {
	if !a.testsSampling || !a.knowsReasoning() {
		return nil
	}
	ends := first.content != "" || first.beyondText || first.finishes
	if reasoning := a.openingTag.drop(first.reasoning, ends); reasoning != first.reasoning {
		first.named = a.at.named
		c.setReasoning(first, reasoning)
	}
	same := min(len(first.reasoning), len(a.expectedReasoning))
	shorter := same < len(a.expectedReasoning) && ends
	longer := same < len(first.reasoning) && a.expected != ""
	if first.reasoning[:same] != a.expectedReasoning[:same] || shorter || longer {
		return errOtherText
	}
	if a.expectedReasoning = a.expectedReasoning[same:]; same > 0 {
		c.setReasoning(first, first.reasoning[same:])
	}
	return nil
}

// optionalPrefix takes a prefix off a text that comes in pieces, if the text has that prefix.
type optionalPrefix struct {
	// prefix is empty once the text has been seen to have it or to lack it. Until then, the text so far waits in held.
	prefix, held string
}

// drop takes the next piece, and returns what is now known to follow any prefix.
func (p *optionalPrefix) drop(piece string, last bool) string {
	text := p.held + piece
	if !last && len(text) < len(p.prefix) && strings.HasPrefix(p.prefix, text) {
		p.held = strings.Clone(text) // the piece points into an event
		return ""
	}
	text = strings.TrimPrefix(text, p.prefix)
	*p = optionalPrefix{}
	return text
}

// lostCharacters reports whether the client's output may lack some that the model wrote. Where text lags behind its tokens,
// a reasoning parser that swallows the step of a tag swallows other text in the tag's place.
func (a *Answer) lostCharacters() bool {
	tags := &a.settings.Tokenizer
	// Brief thinking can be over before any of it has come. Its rest then comes as text, which is whole only if it has the opening tag.
	thoughtAsText := a.at.ids.thought != 0 && !strings.HasPrefix(stringOf(a.text), tags.Open.Text)
	return a.lagChars() > 0 && tags.Close.Text != "" && (a.at.thought() || thoughtAsText)
}

// afterOtherWords readies the call that follows a repeat which has differed, and reports whether there is one.
// A grammar would let every field see the client's text, but it keeps the model from its added tokens for the rest of the answer.
func (a *Answer) afterOtherWords() bool {
	switch {
	case a.loss >= losesPenalty && a.request.Endpoint == Chat && a.sentNoText():
		a.begin(callFresh)
	case a.loss == losesRule:
		return false
	default: // A seed is worth nothing on an engine that does not repeat itself.
		a.sampled, a.differed, a.prompted = true, true, prompted{}
		a.tries, a.triedEnd, a.hurried = 0, false, false
		a.beginContinuation()
	}
	return true
}

// lacksTags reports whether the engine has taken marks out of the answer, around its reasoning, that neither the gate nor the template can put back.
func (a *Answer) lacksTags() bool {
	return a.suitsIDs() && a.knowsReasoning() && a.settings.Tokenizer.Close.Text == "" && !a.settings.Seam.Reasoning
}

// checkGiven compares the ids of the client's output with those that the engine made. Reasoning that a client has left
// out of its resume is left out knowingly, unless the client has asked for a greedy answer.
func (a *Answer) checkGiven(given idSums) error {
	if a.at.thought() && !a.knowsReasoning() && !a.request.greedy() {
		given.thought = a.at.ids.thought
	}
	if given.thought != a.at.ids.thought || given.rest != a.at.ids.rest {
		return errUnshownTokens
	}
	return nil
}

// checkMessage has the same check made of text that goes on as a message, where there is a tokenizer and no reasoning for a template to drop.
func (a *Answer) checkMessage() {
	if a.kind == callText && a.settings.Tokenizer.Proved && !a.at.thought() && !a.sampled {
		a.lookups, a.checksGiven = []lookup{a.outputLookup(string(a.text))}, true
	}
}

// checkRaw takes each chunk of a completion that continues a chat answer, with the text that is ready, and returns what the client gets of it.
func (a *Answer) checkRaw(first *item, text string) (string, error) {
	// A reasoning parser may drop its tags wherever they come. There is none if the thinking came as text.
	tags := &a.settings.Tokenizer
	hasTag := func(s string) bool {
		return strings.Contains(s, tags.Open.Text) || strings.Contains(s, tags.Close.Text)
	}
	switch {
	case a.request.Tools && a.findSpecial(first.reasoning) != nil:
		return "", errUnparsed
	case tags.Close.Text == "" || !hasTag(first.reasoning) && !hasTag(text):
	case a.request.Tools && !hasTag(first.reasoning) && (a.at.thought() || a.closesThinking): // with tools, vLLM has stopped that parser
	case a.at.thought() && a.sampled:
		untag := strings.NewReplacer(tags.Open.Text, "", tags.Close.Text, "")
		first.reasoning, text = untag.Replace(first.reasoning), untag.Replace(text)
	case a.at.thought(), !a.opensThinking && !hasTag(string(a.text)):
		return "", errUnparsed
	}
	return text, nil
}

// callHeadBytes is how far from its opening a call is taken to have named its tool.
const callHeadBytes = 128

// callOpening matches where a call may open after other text.
var callOpening = regexp.MustCompile(callTag.String() + `|think>\s*[\[{]`)

// callMarkup matches those openings that a parser is known to have. The others are far more often code, such as list[Callable].
var callMarkup = regexp.MustCompile(`(?i)^([<\[][^\s<>\[\]]{0,24}(tool|function)[_▁]call|<[|｜]|think>|` + "```)")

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
		switch parserSawIt := a.kind != callIDs && opening[0] >= len(before)-a.parsedBytes(); {
		case parserSawIt && head[0] == '`': // a parser that takes a block of JSON for a call needs nothing before that block
		case len(head) < callHeadBytes && !ends:
			sure = min(sure, opening[0])
		case a.sampled && !callMarkup.MatchString(head): // a parser has passed it, and no repeat could say more
		case a.request.toolNames().inHead(head):
			return 0, errUnparsed
		}
	}
	return max(sure-len(before), overlap), nil
}

// parsedBytes is how much of the client's text the present call has written.
func (a *Answer) parsedBytes() int { return len(a.text) - len(a.expected) - len(a.given) }

// afterDoubt readies the call that follows errUnshownTokens or errUnparsed. A sampled answer is unlikely to come out the same,
// so if a call may have opened in the client's text, the model first writes only that much again for the parser.
func (a *Answer) afterDoubt() {
	from := max(len(a.text)-callHeadBytes, 0)
	if opening := callOpening.FindIndex(a.text[from:]); opening != nil && a.sampled && a.fromIDs() && a.headStart == nil {
		a.headStart, a.tries = new(from+opening[0]), 0
		a.beginParsed()
		return
	}
	a.beginAfresh()
}

// sentCallHead reports whether the client's text has the head of a call, as some parsers send it before they know it for one.
func (a *Answer) sentCallHead() bool {
	return a.request.Tools && a.settings.Tokenizer.Proved && a.request.toolNames().inAnyHead(stringOf(a.text))
}
