package chat

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// Without token ids, a moved answer goes on as an unfinished message from the assistant. The engine's template and parsers
// then see it, and its Seam says what they were found to do. This file chooses that call, and catches output that was lost or mislabelled.

// These end a call that has sent nothing wrong, so that another can be tried.
var (
	errNoText       = errors.New("the engine kept the rest of the answer's text to itself")
	errLostEnd      = errors.New("the engine kept the end of the answer to itself")
	errDoubtedCall  = fmt.Errorf("%w, as a call that may be text which quotes one", errNoText)
	errThoughtAgain = errors.New("the engine thought again instead of continuing the answer")
	errMissedCall   = errors.New("the engine took the rest of the answer for reasoning, and may have missed a tool call in it")
)

// closingTags end a message in common templates. Hugging Face's renderer cuts a continued prompt after the last place
// at which the message's text occurs, and a text of a few characters can occur in those.
const closingTags = "<|im_end|><|eot_id|><end_of_turn></s><|end|><|endoftext|><｜end▁of▁sentence｜>"

// opening is what is known of how a continued message begins and ends.
type opening struct {
	// opened is set once it is known that the engine's parsers read it as they would the whole answer.
	opened bool
	// shownTokens is the call's count at its last whitespace, and outputTokens that at its last output of any kind, or 0.
	shownTokens, outputTokens int
	// cutOff is set once the engine has given a limit as its reason.
	cutOff bool
	// mislabels is set once the rest of the text has come labelled as reasoning, and labels once it has come as content.
	mislabels, labels bool
	// unchecked is mislabelled text that may be thinking, or hold a tool call. relabelled is set once any has been passed on.
	unchecked  []byte
	relabelled bool
}

func (a *Answer) beginFromMessage() {
	seam, text := &a.settings.Seam, string(a.text)
	a.tries, a.thinking = 0, false
	// Whitespace alone is not continued. Nothing would show whether the reasoning that follows it is text.
	thinking := text == "" || a.request.Endpoint == Chat && blank(text)
	switch {
	case thinking && seam.Reasoning && a.knowsReasoning() && a.request.Continuable && !a.request.prefilled && a.lagChars() == 0:
		a.begin(callReasoning)
		a.unseen = text
	case thinking:
		a.begin(callFresh)
	case !seam.Text, a.settings.CutsAtLastMatch && a.request.Endpoint == Chat && strings.Contains(closingTags, strings.TrimSpace(text)):
		a.begin(callRepeat)
	default:
		a.beginText()
	}
}

// beginText readies the next try of continuing the text: with an overlap, from its end, with trials if that gave no text, and last of all afresh.
// Overlaps come first if the tool parser may go by the start of its output, since it could then swallow all the rest unseen.
func (a *Answer) beginText() {
	a.begin(callText)
	cut, doubted := overlapStart(a.echo, a.tries), a.request.Tools && !a.findsCallsAnywhere()
	switch {
	case doubted && !a.hurried && (cut == 0 || a.tries > 0 && a.readsSlowly()):
		a.hasty, a.hurried, a.triedEnd = true, true, cut == 0
	case cut > 0 && a.tries < mostOverlaps && (doubted || a.triedEnd):
		a.tries++
		a.overlapFrom(cut)
		a.setOverlapTokens(1)
	case !a.triedEnd:
		a.triedEnd = true
	case a.doubtsCall && a.findsCallsAnywhere():
		a.doubtsCall = false
	case a.doubtsCall && a.trials < mostTrials:
		a.beginTrial()
	case doubted && !a.triedStop && len(a.stops) > 0 && !a.request.keepsStop():
		a.onTrial, a.seeksStop, a.triedStop = true, true, true
	default:
		a.begin(callRepeat)
	}
}

// relabel returns the text in a chunk. A parser that takes all output for reasoning until a closing tag labels the
// rest of the text so, since the tag came in an earlier run. Unless that is proved, only the model's own end shows that it is text.
func (a *Answer) relabel(c *chunk, first *item) (string, error) {
	a.labels = a.labels || !a.mislabels && first.reasoning == "" && first.produced()
	if a.labels {
		return first.content, nil
	}
	a.mislabels = a.mislabels || first.reasoning != ""
	a.unchecked = append(a.unchecked, first.reasoning...)
	c.dropReasoning(first)
	doubted := a.mislabels && !a.settings.Seam.Mislabels
	answers := !blank(first.content) || first.beyondText
	holds := doubted || a.request.Tools // a call would be in it as raw text
	switch {
	case answers && a.relabelled:
		failure := Failed("%v, so the end of the text is not part of it", errThoughtAgain)
		failure.Final = true
		return "", failure
	case answers, doubted && (first.content != "" || first.cutOff || first.finishes && len(a.request.stops()) > 0):
		return "", errThoughtAgain
	case holds && !first.finishes:
		return "", a.dropHeldOverlap(c, first)
	}
	text := string(a.unchecked)
	a.unchecked = a.unchecked[:0]
	if a.namesATool(text) {
		return "", errMissedCall
	}
	a.relabelled = a.relabelled || text != ""
	return text, nil
}

// dropHeldOverlap matches the overlap in text that is held back, since another word must end the call as it comes.
func (a *Answer) dropHeldOverlap(c *chunk, first *item) error {
	if a.expected == "" || len(a.unchecked) == 0 {
		return nil
	}
	rest, err := a.dropExpected(c, first, a.dropEcho(string(a.unchecked)))
	a.unchecked = append(a.unchecked[:0], rest...)
	return err
}

// namesATool is true of every tool call, whatever its model's syntax.
func (a *Answer) namesATool(text string) bool {
	return a.request.Tools && slices.ContainsFunc(a.request.toolOffer().names, func(name string) bool { return strings.Contains(text, name) })
}

// noteOutput takes each chunk of a continued message, as its engine sent it.
func (a *Answer) noteOutput(c *chunk, first *item) {
	a.cutOff = a.cutOff || first.cutOff
	if c.counted && !first.produced() && a.tokensHere > a.emptyTokens {
		a.emptyEvents, a.emptyTokens = a.emptyEvents+1, a.tokensHere
	}
	if first.produced() {
		a.outputTokens = c.completionTokens
	}
}

// checkOpening takes those chunks again, each with its text.
func (a *Answer) checkOpening(c *chunk, first *item, text string) error {
	a.opened = a.opened || a.mislabels || !blank(text)
	if a.opened {
		return nil
	}
	if text != "" {
		a.shownTokens = a.tokensHere
	}
	lastTry := a.tries > 0 && !a.hasty
	switch {
	case first.beyondText: // it may have made a call of prose that quotes one
		offered := slices.Contains(a.request.toolOffer().names, gjson.Get(c.choices, "0.delta.tool_calls.0.function.name").Str)
		if a.opened = !a.request.Tools || offered && a.findsCallsAnywhere(); !a.opened && offered {
			return errDoubtedCall
		} else if !a.opened {
			return errNoText
		}
	case !first.finishes:
	case first.cutOff && a.tokensHere-a.shownTokens < utf8.UTFMax && (lastTry || !a.request.Tools): // the cap fell inside a character
		a.opened = true
	case a.swallowed(), first.cutOff && a.tokensHere > a.shownTokens:
		return errNoText
	case !c.counted && a.request.Tools && !lastTry && !a.findsCallsAnywhere(): // the closing count would come too late
		return errNoText
	}
	return nil
}

// checkClosing takes a count that follows the finish. It may be the first to show that text was swallowed.
func (a *Answer) checkClosing() error {
	err := errLostEnd
	switch {
	case !a.finished[0] || !a.swallowed() && !a.lostEnd():
		return nil
	case a.released > 0:
		return Failed("%v", errNoText)
	case a.swallowed():
		err = errNoText
	}
	a.tail, a.inTail = nil, false
	a.finished[0], a.unfinished = false, a.unfinished+1
	return err
}

// swallowed reports whether a continued message has no text to show for more tokens than it takes to end an answer:
// the model's last token, or a stop string. A parser that goes by the opening could hide as much text as such a string.
func (a *Answer) swallowed() bool {
	if a.kind != callText || a.opened {
		return false
	}
	endingTokens := max(a.request.LongestStop(), 1)
	if a.request.Tools && !a.findsCallsAnywhere() {
		endingTokens = 1
	}
	return a.tokensHere-a.shownTokens > endingTokens
}

// lostEnd reports whether a continued message made far more tokens after its last output than it takes to end an answer.
func (a *Answer) lostEnd() bool {
	const closingTokens = 8 // of markup and whitespace
	plain := a.kind == callText && a.request.Endpoint == Chat && a.toolCalls == nil && !a.cutOff
	return plain && a.outputTokens > 0 && a.tokensHere-a.outputTokens > closingTokens+a.request.LongestStop()
}

// CalledAfterText reports whether the engine's parser has found a call after text.
func (a *Answer) CalledAfterText() bool { return a.calledAfterText }

func (a *Answer) findsCallsAnywhere() bool {
	return a.calledAfterText || a.settings.Seam.CallsAfterText
}

// noteCalls takes each chunk of a call, as its engine sent it.
func (a *Answer) noteCalls(c *chunk) {
	first := c.first()
	if a.kind == callOthers || first == nil || a.calledAfterText {
		return
	}
	if first.beyondText && (a.toolCalls == nil || len(a.toolCalls[0]) == 0) && a.wroteText {
		a.calledAfterText = gjson.Get(c.choices, a.callsPath(first)).IsArray()
	}
	a.wroteText = a.wroteText || !blank(first.content)
}

// separateField switches SGLang's reasoning parser on or off.
const separateField = "separate_reasoning"

// spellsThought reports whether the present call's message has the reasoning in its text.
func (a *Answer) spellsThought() bool {
	return a.kind == callText && a.settings.Seam.ThoughtClose != "" && a.knowsReasoning() && !a.request.prefilled
}

// appendMessage adds the prompt of a call that goes on from text.
func (a *Answer) appendMessage(body []byte, top Fields) []byte {
	if a.request.Endpoint == Completions {
		return appendMember(body, `"prompt"`, string(quote(onlyPrompt(a.request.field("prompt")).Str+a.given)))
	}
	messages := top["messages"].Array()
	partial, text := []byte(`{"role":"assistant"`), a.withUnshown('t', a.given, a.text)
	prefilled := a.request.prefilled
	if a.needsUserTurn(top) {
		messages, prefilled = append(messages, gjson.Parse(emptyUserTurn)), false
	}
	if prefilled && (a.settings.Seam.Prefill || top["continue_final_message"].Bool()) { // the client began the answer itself
		last := messages[len(messages)-1]
		messages = messages[:len(messages)-1]
		if !a.settings.Seam.Echoes { // or the text has it already
			text = last.Get("content").Str + text
		}
		partial = appendMembers([]byte("{"), last, func(name string) bool { return name != "content" })
	} else if seam := &a.settings.Seam; a.spellsThought() {
		text = seam.ThoughtOpen + strings.TrimPrefix(string(a.reasoning), seam.ThoughtOpen) + seam.ThoughtClose + text
		body = appendMember(body, `"`+separateField+`"`, "false")
	} else if a.knowsReasoning() && !seam.Echoes {
		for _, name := range reasoningFields {
			partial = appendMember(partial, string(quote(name)), string(quote(string(a.reasoning))))
		}
	}
	var list strings.Builder
	for _, message := range messages {
		list.WriteString(message.Raw)
		list.WriteByte(',')
	}
	list.Write(appendMember(partial, `"content"`, string(quote(text))))
	body = appendMember(body, `"messages"`, "["+list.String()+"}]")
	body = appendMember(body, `"continue_final_message"`, "true")
	return appendMember(body, `"add_generation_prompt"`, "false")
}
