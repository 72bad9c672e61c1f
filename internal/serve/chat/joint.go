package chat

import (
	"bytes"
	"errors"
	"strings"
	"unicode"
	"unicode/utf8"
)

// errOtherText ends a call that had to write some of the client's text again, and did not.
var errOtherText = errors.New("the engine cannot continue an answer, and wrote another")

// joint fits a call's output to the text that the client already has.
type joint struct {
	// given is the text that the engine goes on from.
	given string
	// echo is the text that may come again at the start of the output.
	echo string
	// expected is what is left of the client's text while the model writes it again, and expectedReasoning that of its reasoning.
	expected, expectedReasoning string
	// openingTag may begin that reasoning. vLLM leaves it in if it shares a chunk with other tokens, or if the text lags.
	openingTag optionalPrefix
	// unseen is whitespace that the client has, and that the model may still write again.
	unseen string
	// brokeLine is set once the model has written one of its line breaks again.
	brokeLine bool

	// overlapBytes is the length of the overlap, and overlapTokens the least that it is known to have.
	overlapBytes, overlapTokens int
	// shortOfCap is set if the overlap took tokens that the client is still owed.
	shortOfCap bool

	// offsetShift is added to the engine's text offsets. It is set by the first of them.
	offsetShift *int64

	opening
	seamStops
}

func trimEnd(text string) string { return strings.TrimRightFunc(text, unicode.IsSpace) }

func blank(text string) bool { return strings.TrimSpace(text) == "" }

// newJoint is for a call that goes on from the end of the client's output.
func (a *Answer) newJoint() joint {
	if a.kind == callReasoning {
		return joint{}
	}
	text := string(a.text)
	j := joint{given: text, echo: text}
	j.opened = a.request.Endpoint == Completions
	j.seamStops = seamStops{stops: a.request.stops(), seamBytes: len(text)}
	if a.kind == callText && a.settings.Seam.Trims {
		j.echo = trimEnd(text)
		j.unseen = text[len(j.echo):]
	}
	return j
}

// join leaves in the first choice's part of a chunk only what the client lacks, with text as text.
func (a *Answer) join(c *chunk, first *item) error {
	text, err := a.textOf(c, first)
	if err != nil {
		return err
	}
	if text, err = a.wholeSteps(c, first, text); err != nil {
		return err
	}
	text = a.withoutTornTag(c, first, text)
	if a.kind == callIDs && a.request.Endpoint == Chat {
		if text, err = a.checkRaw(first, text); err != nil {
			return err
		}
	}
	rest, err := a.dropExpected(c, first, text)
	if err != nil {
		return err
	}
	rest = a.dropRepeatedSpace(rest)
	c.dropDetails(first, len(text)-len(rest), rest == "")
	rest = a.cutAtStop(rest)
	a.shortOfCap = a.endsShortOfCap(first)
	if first.finishes && (a.handsOver || a.shortOfCap || a.stoppedAt != "") {
		c.dropFinish(first)
	}
	switch {
	case a.kind == callIDs && a.request.Endpoint == Chat:
		first.content = rest
		c.asChat(first)
	case rest != first.content:
		c.setContent(first, rest)
	}
	return nil
}

// textOf returns the answer's text in a chunk, however the engine has labelled it.
func (a *Answer) textOf(c *chunk, first *item) (text string, err error) {
	switch a.kind {
	case callIDs:
		a.shiftOffsets(c, first)
	case callRepeat:
		return first.content, a.dropExpectedReasoning(c, first)
	case callParsed:
		return a.unlabel(c, first)
	case callText:
		a.shiftOffsets(c, first)
		a.noteOutput(c, first)
		if text, err = a.relabel(c, first); err != nil {
			return "", err
		}
		text = a.dropEcho(text)
		if err = a.checkOpening(c, first, text); err == nil && first.finishes && a.lostEnd() {
			err = errLostEnd
		}
		return text, err
	default:
	}
	return first.content, nil
}

// dropExpected removes what the model must write again, and any reasoning before that.
func (a *Answer) dropExpected(c *chunk, first *item, text string) (string, error) {
	if a.expected == "" {
		return text, nil
	}
	c.dropReasoning(first)
	if a.kind == callText && len(a.expected) == a.overlapBytes && text != "" && !blank(text[:1]) { // a model may put its spaces after its words
		a.expected = strings.TrimLeft(a.expected, " ")
	}
	same := min(len(text), len(a.expected))
	// A completion has shown that a call comes next, and its parser may drop the text that shares a step with the call's tag.
	called := a.kind == callParsed && first.beyondText
	if text[:same] != a.expected[:same] || same < len(a.expected) && (first.finishes || first.beyondText) && !called {
		return "", errOtherText
	}
	a.expected = a.expected[same:]
	switch {
	case called:
		a.expected = ""
	case text == "":
		c.dropAllDetails(first)
	case a.overlapBytes == 0:
	case same == len(text):
		a.discountOverlap(a.textTokens)
	case a.kind == callText: // all but one of this chunk's tokens may be the overlap's
		a.unsureBefore += max(a.textTokens-1-a.overlapTokens, 0)
		a.discountOverlap(a.textTokens - 1)
	}
	return text[same:], nil
}

// dropEcho removes the text being continued from the first output. Where no echo is proved, the
// model may be repeating itself, unless the text is too long for the tokens that it has made.
func (a *Answer) dropEcho(content string) string {
	const mostTokenBytes = 32
	echo := a.echo
	if content == "" || echo == "" {
		return content
	}
	a.echo = ""
	if a.settings.Seam.Echoes || len(echo) > mostTokenBytes*max(a.tokensHere, 1) {
		return strings.TrimPrefix(content, echo)
	}
	return content
}

// dropRepeatedSpace removes the whitespace that a model writes in place of what its template hid from it.
// Anything beyond that is kept, and so is a line break where the client has none.
func (j *joint) dropRepeatedSpace(rest string) string {
	for j.unseen != "" && rest != "" {
		next, size := utf8.DecodeRuneInString(rest)
		j.brokeLine = j.brokeLine || next == '\n'
		switch {
		case strings.HasPrefix(j.unseen, rest[:size]):
			j.unseen, rest = j.unseen[size:], rest[size:]
		case j.brokeLine && next != '\n' && strings.Contains(j.unseen, "\n"): // indentation, which only the client's last line can have
			j.unseen = j.unseen[strings.LastIndex(j.unseen, "\n")+1:]
		case unicode.IsSpace(next) && next != '\n':
			rest = rest[size:]
		case next == '\n' && strings.Contains(j.unseen, "\n"):
			_, j.unseen, _ = strings.Cut(j.unseen, "\n")
			rest = rest[size:]
		default:
			j.unseen = ""
		}
	}
	return rest
}

// wouldBeMadeAgain reports whether a chunk is whitespace that an engine which continues a message would not see, and so would write too:
// its template trims that, or it only follows the reasoning. Until text follows, it must count toward neither the cap nor the usage.
func (a *Answer) wouldBeMadeAgain(first *item) bool {
	if first.reasoning != "" || !blank(first.content) || a.suitsIDs() {
		return false
	}
	return a.settings.Seam.Trims || a.at.thought() && a.sentNoText()
}

func (a *Answer) sentNoText() bool { return len(bytes.TrimSpace(a.text)) == 0 }
