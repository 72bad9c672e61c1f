package chat

import (
	"bytes"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/sjson"
)

// Seam is what a probe has proved of how an engine and its chat template continue a message. The zero value continues nothing.
type Seam struct {
	// Text and Reasoning say that the prompt ends in the unfinished text or reasoning, so the model goes on from there.
	Text, Reasoning bool
	// ThinkingOff says that text is continued only with the template's thinking switched off.
	ThinkingOff bool
	// Trims says that the model will not see the whitespace at the end of the text.
	Trims bool
	// Prefill says that a last message from the assistant is continued unasked.
	Prefill bool
}

// joint fits a call's output to the text that the client already has.
type joint struct {
	// unseen is whitespace that the client has, and that the model may still write again.
	unseen string
	// brokeLine is set once the model has written one of its line breaks again.
	brokeLine bool

	// mislabels is set once the rest of the text has come labelled as reasoning, and labels once it has come as content.
	mislabels, labels bool
	// unchecked is mislabelled text that may hold a tool call.
	unchecked []byte
	// expected is what is left of the client's text while the model writes it again.
	expected string
}

func newJoint(text string, seam Seam) joint {
	trimmed := strings.TrimRightFunc(text, unicode.IsSpace)
	j := joint{labels: trimmed == ""}
	if seam.Trims {
		j.unseen = text[len(trimmed):]
	}
	return j
}

// join leaves in a chunk only what the client lacks, with text as text.
func (a *Answer) join(c *chunk) error {
	var content string
	var err error
	first := &c.items[0]
	switch a.kind {
	case callFresh, callReasoning:
		if a.unseen == "" || first.index > 0 {
			return nil
		}
		content = a.dropRepeatedSpace(first.content)
	case callText:
		content, err = a.relabel(c, first)
		content = a.dropRepeatedSpace(a.dropEcho(content))
	case callRepeat:
		content, err = a.dropExpected(c, first)
	default:
		return nil
	}
	if err == nil && content != first.content {
		c.setContent(content)
	}
	return err
}

// relabel returns the text in a chunk. A parser that takes all output for reasoning until
// a closing tag labels the rest of the text so, since the tag came in an earlier run.
func (a *Answer) relabel(c *chunk, first *item) (string, error) {
	a.labels = a.labels || !a.mislabels && first.reasoning == "" && first.produced()
	if a.labels {
		return first.content, nil
	}
	a.mislabels = a.mislabels || first.reasoning != ""
	a.unchecked = append(a.unchecked, first.reasoning...)
	c.dropReasoning(first)
	if strings.TrimSpace(first.content) != "" || first.beyondText {
		return "", Failed("the engine thought again instead of continuing the answer")
	}
	if a.request.Tools && !first.finishes { // a call would be in it as raw text, so it is checked whole
		return "", nil
	}
	text := string(a.unchecked)
	a.unchecked = a.unchecked[:0]
	if a.namesATool(text) {
		return "", Failed("the engine took the rest of the answer for reasoning, and may have missed a tool call in it")
	}
	return text, nil
}

// namesATool is true of every tool call, whatever its model's syntax.
func (a *Answer) namesATool(text string) bool {
	if !a.request.Tools {
		return false
	}
	for _, name := range view(a.request.Body).Get("[tools.#.function.name,functions.#.name]|@flatten").ForEach {
		if strings.Contains(text, name.Str) {
			return true
		}
	}
	return false
}

// dropExpected removes from a fresh run all that the client has: its reasoning, its text, and the details of those tokens.
func (a *Answer) dropExpected(c *chunk, first *item) (string, error) {
	if a.expected == "" {
		return first.content, nil
	}
	c.dropReasoning(first)
	if rest, passed := strings.CutPrefix(first.content, a.expected); passed && rest != "" {
		a.expected = ""
		return rest, nil
	}
	rest, within := strings.CutPrefix(a.expected, first.content)
	if !within || rest != "" && (first.finishes || first.beyondText) {
		return "", Failed("the engine cannot continue an answer, and wrote another")
	}
	a.expected = rest
	c.dropDetails(first)
	return "", nil
}

// dropEcho removes the text being continued from an engine that sends it again, as some
// llama.cpp builds do. A model that repeats itself needs as many tokens as the first time.
func (a *Answer) dropEcho(content string) string {
	if len(a.text) > a.from.TextBytes || a.inTail || a.textTokensBefore() <= 2*max(a.tokensHere, 1) {
		return content
	}
	return strings.TrimPrefix(content, a.from.content())
}

// textTokensBefore shares the earlier tokens between reasoning and text by their bytes.
func (a *Answer) textTokensBefore() int {
	return a.tokensBefore * a.from.TextBytes / (a.from.TextBytes + a.from.ReasoningBytes)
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
	if first.reasoning != "" || strings.TrimSpace(first.content) != "" {
		return false
	}
	return a.settings.Seam.Trims || a.at.ReasoningBytes > 0 && len(bytes.TrimSpace(a.text)) == 0
}

// Continuable reports whether another run could go on from the output so far, without thinking again.
func (a *Answer) Continuable() bool {
	return a.request.Continuable && a.settings.Seam.Text && (a.settings.Seam.Reasoning || len(a.reasoning) == 0)
}

func (c *chunk) dropDetails(from *item) {
	if !from.detailed {
		return
	}
	for _, member := range []string{"logprobs", "token_ids"} {
		c.choices, _ = sjson.Delete(c.choices, strconv.Itoa(from.place)+"."+member) // the path is well formed
	}
	from.detailed = false
}
