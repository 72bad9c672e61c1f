package chat

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These end a call that has sent nothing wrong. The answer is then written afresh, and the client's part is left out.
var (
	errThoughtAgain = errors.New("the engine thought again instead of continuing the answer")
	errMissedCall   = errors.New("the engine took the rest of the answer for reasoning, and may have missed a tool call in it")
)

// errOtherText ends a call that had to write some of the client's text again, and did not.
var errOtherText = errors.New("the engine cannot continue an answer, and wrote another")

// joint fits a call's output to the text that the client already has.
type joint struct {
	// given is the text that the engine goes on from.
	given string
	// echo is the text that may come again at the start of the output.
	echo string
	// expected is what is left of the client's text while the model writes it again.
	expected string
	// unseen is whitespace that the client has, and that the model may still write again.
	unseen string
	// brokeLine is set once the model has written one of its line breaks again.
	brokeLine bool

	// mislabels is set once the rest of the text has come labelled as reasoning, and labels once it has come as content.
	mislabels, labels bool
	// unchecked is mislabelled text that may be thinking, or hold a tool call. relabelled is set once any has been passed on.
	unchecked  []byte
	relabelled bool

	// offsetShift is added to the engine's text offsets. It is set by the first of them.
	offsetShift *int64

	opening
	seamStops
}

func trimEnd(text string) string { return strings.TrimRightFunc(text, unicode.IsSpace) }

func blank(text string) bool { return strings.TrimSpace(text) == "" }

// newJoint is for a call that goes on from the end of the client's text.
func (a *Answer) newJoint() joint {
	text := string(a.text)
	j := joint{given: text, echo: text}
	j.opened = a.request.Endpoint == Completions
	j.seamStops = seamStops{stops: a.request.stops(), seamBytes: len(text)}
	if a.settings.Seam.Trims {
		j.echo = trimEnd(text)
		j.unseen = text[len(j.echo):]
	}
	return j
}

// join leaves in a chunk only what the client lacks, with text as text.
func (a *Answer) join(c *chunk) (err error) {
	a.takeLastDelta(c)
	first := &c.items[0]
	content := first.content
	switch a.kind {
	case callFresh, callReasoning:
		if a.unseen == "" || first.index > 0 {
			return nil
		}
	case callText:
		a.noteOutput(c)
		if content, err = a.relabel(c, first); err != nil {
			return err
		}
		content = a.dropEcho(content)
		a.shiftOffsets(c, first)
		if err = a.checkOpening(c, content); err != nil {
			return err
		}
		if first.finishes && a.lostEnd() {
			return errLostEnd
		}
	case callRepeat:
	default:
		return nil
	}
	rest, err := a.dropExpected(c, content)
	if err != nil {
		return err
	}
	rest = a.dropRepeatedSpace(rest)
	c.dropDetails(first, len(content)-len(rest), rest == "")
	rest = a.cutAtStop(rest)
	if rest != first.content {
		c.setContent(rest)
	}
	a.dropEarlyLength(c)
	return nil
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
	if holds && !answers && !first.finishes {
		if err := a.dropHeldOverlap(c); err != nil {
			return "", err
		}
	}
	capped := a.pastOverlapAtCap()
	switch {
	case answers && a.relabelled:
		failure := Failed("%v, so the end of the text is not part of it", errThoughtAgain)
		failure.Final = true
		return "", failure
	case answers, doubted && (first.content != "" || first.cutOff || capped || first.finishes && len(a.request.stops()) > 0):
		return "", errThoughtAgain
	case holds && !first.finishes && !capped:
		return "", nil
	}
	text := string(a.unchecked)
	a.unchecked = a.unchecked[:0]
	if a.namesATool(text) {
		return "", errMissedCall
	}
	a.relabelled = a.relabelled || text != ""
	return text, nil
}

// dropHeldOverlap matches the overlap in text that is held back. Another word, or the cap, must end the call as it comes.
func (a *Answer) dropHeldOverlap(c *chunk) error {
	if a.expected == "" || len(a.unchecked) == 0 {
		return nil
	}
	rest, err := a.dropExpected(c, a.dropEcho(string(a.unchecked)))
	a.unchecked = append(a.unchecked[:0], rest...)
	if rest == "" {
		c.dropAllDetails(&c.items[0])
	}
	return err
}

// namesATool is true of every tool call, whatever its model's syntax.
func (a *Answer) namesATool(text string) bool {
	return a.request.Tools && slices.ContainsFunc(a.request.toolOffer().names, func(name string) bool { return strings.Contains(text, name) })
}

// dropExpected removes what the model must write again, and any reasoning before that.
func (a *Answer) dropExpected(c *chunk, content string) (string, error) {
	if a.expected == "" {
		return content, nil
	}
	first := &c.items[0]
	c.dropReasoning(first)
	if len(a.expected) == a.overlapBytes && content != "" && !blank(content[:1]) { // a model may put its spaces after its words
		a.expected = strings.TrimLeft(a.expected, " ")
	}
	same := min(len(content), len(a.expected))
	if content[:same] != a.expected[:same] || same < len(a.expected) && (first.finishes || first.beyondText) {
		return "", errOtherText
	}
	a.expected = a.expected[same:]
	a.discountOverlap(same, content)
	if content == "" {
		c.dropAllDetails(first)
	}
	return content[same:], nil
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

// wouldBeMadeAgain reports whether a chunk is whitespace that the next engine would not see, and so would write too: the template
// trims it, or it only follows the reasoning. Until text follows, it must count toward neither that engine's cap nor the usage.
func (a *Answer) wouldBeMadeAgain(first *item) bool {
	if first.reasoning != "" || !blank(first.content) {
		return false
	}
	return a.settings.Seam.Trims || a.at.thought() && len(bytes.TrimSpace(a.text)) == 0
}
