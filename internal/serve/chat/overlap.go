package chat

import (
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// Some tool parsers go by how the output begins, and a continuation is new output to them. vLLM's for Llama 3 takes all that follows
// an opening "{" for a call, and sends nothing else. So where an engine may have such a parser, or a continuation does not open
// with text, the answer goes on from a word earlier. That word is the overlap: the model must write it again, and it is left out.

// errNoText ends a continuation that opened with a call, or whose tokens gave nothing.
var errNoText = errors.New("the engine kept the rest of the answer's text to itself")

// errPastCap ends a call whose spare tokens let a chunk pass the cap. Another call, with no overlap, makes just the tokens that are left.
var errPastCap = errors.New("the engine's chunk passed the answer's cap")

// errLostEnd ends a continuation whose last tokens gave nothing. The answer is then written afresh.
var errLostEnd = errors.New("the engine kept the end of the answer to itself")

// maxOverlaps is how often a model that samples may try for the same word.
const maxOverlaps = 3

// longContextTokens take too long to read for each of those tries. After the first, such an answer goes on from its end in haste:
// if that call falls silent before any text, the other tries follow.
const longContextTokens = 6000

// longWordBytes keeps the client's wait short, since it gets nothing while an overlap is written.
const longWordBytes = 32

// callOpeners are the characters that such parsers look for.
const callOpeners = "{[<`"

// opening is what is known of how a continuation begins.
type opening struct {
	// opened is set once it is known that the engine's parsers read it as they would the whole answer.
	opened bool
	// hasty is set if the call is given up if it falls silent before any text.
	hasty bool
	// emptyEvents have counted more tokens and brought no output. emptyTokens is the count at the last.
	emptyEvents, emptyTokens int
	// shownTokens is the call's count at its last whitespace.
	shownTokens int
	// outputTokens is the engine's running count at its last output, or 0. cutOff is set once it has given a limit as its reason.
	outputTokens int
	cutOff       bool
	// overlapBytes is the length of the overlap, and overlapTokens what has been made of it so far.
	overlapBytes, overlapTokens int
	// spareTokens is what the engine's cap is raised by for the overlap, whose tokens are not yet known.
	spareTokens int
	// shortOfCap is set if the overlap took tokens that the client is still owed.
	shortOfCap bool
}

// checkOpening takes a continuation's chunks, each with its text.
func (a *Answer) checkOpening(c *chunk, content string) error {
	first := &c.items[0]
	a.opened = a.opened || a.mislabels || !blank(content)
	if a.opened {
		return nil
	}
	if content != "" {
		a.shownTokens = a.tokensAtOutput(c)
	}
	lastTry := a.overlaps > 0 && !a.hasty
	switch {
	case first.beyondText:
		offered := slices.Contains(a.request.toolOffer().names, gjson.Get(c.choices, "0.delta.tool_calls.0.function.name").Str)
		a.opened = !a.request.Tools || offered && a.findsCallsAnywhere()
		if !a.opened && offered && lastTry {
			return errDoubtedCall
		}
		if !a.opened {
			return errNoText
		}
	case !first.finishes:
	case lastTry && first.cutOff && a.tokensHere-a.shownTokens < utf8.UTFMax: // the cap fell inside a character
		a.opened = true
	case a.swallowed(), first.cutOff && a.tokensHere > a.shownTokens:
		return errNoText
	case !c.counted && a.request.Tools && !lastTry && !a.findsCallsAnywhere(): // the closing count would come too late
		return errNoText
	}
	return nil
}

// noteOutput takes each chunk of a continuation, as its engine sent it.
func (a *Answer) noteOutput(c *chunk) {
	first := &c.items[0]
	a.cutOff = a.cutOff || first.cutOff
	if made := a.tokensHere + a.lag.heldTokens; c.counted && !first.produced() && made > a.emptyTokens {
		a.emptyEvents, a.emptyTokens = a.emptyEvents+1, made
	}
	if first.produced() && c.counted {
		a.outputTokens = a.tokensAtOutput(c)
		if a.settings.HoldsForStops { // that may be only part of the first token
			a.outputTokens = max(a.outputTokens, 1)
		}
	} else if first.produced() {
		a.outputTokens = 0
	}
}

// lostEnd reports whether a continuation that has finished made far more tokens after its last output than it takes to end an answer.
func (a *Answer) lostEnd() bool {
	const closingTokens = 8 // of markup and whitespace
	plain := a.kind == callText && a.request.Endpoint == Chat && a.toolCalls == nil && !a.cutOff
	return plain && a.outputTokens > 0 && a.tokensHere-a.outputTokens > closingTokens+a.request.LongestStop()
}

// checkClosing takes a count that follows the finish. It may be the first to show that text was swallowed, or that the tail passed the cap.
func (a *Answer) checkClosing() (err error) {
	switch {
	case !a.finished[0]:
		return nil
	case (a.swallowed() || a.lostEnd()) && a.released > 0:
		return Failed("%v", errNoText)
	case a.swallowed():
		err = errNoText
	case a.lostEnd():
		err = errLostEnd
	case a.overshootsCap() && a.released == 0:
		err = errPastCap
	default:
		return nil
	}
	a.tail, a.inTail = nil, false
	a.finished[0], a.unfinished = false, a.unfinished+1
	return err
}

// swallowed reports whether a continuation has no text to show for more tokens than it takes to end an answer.
func (a *Answer) swallowed() bool {
	return a.kind == callText && !a.opened && a.tokensHere-a.shownTokens > a.endingTokens()
}

// endingTokens is the most that may end an answer unseen: the model's last token, or a stop string.
// A parser that goes by the opening could hide as much text, so where there may be one, no stop string is allowed for.
func (a *Answer) endingTokens() int {
	if a.request.Tools && !a.findsCallsAnywhere() {
		return 1
	}
	return max(a.request.LongestStop(), 1)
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

// continueText readies the first call that goes on from the client's text.
func (a *Answer) continueText() {
	a.beginText()
	switch {
	case !a.request.Tools || a.settings.Seam.CallsAfterText:
	case overlapStart(a.echo, 0) == 0: // writing it afresh would mean thinking again
		a.hasty = true
	default:
		a.beginOverlap()
		a.mayHasten = a.PromptTokens()+a.at.Tokens > longContextTokens
	}
}

// beginOverlap readies the next call of a continuation whose opening is in doubt.
func (a *Answer) beginOverlap() {
	a.beginText()
	if a.hasty, a.mayHasten = a.mayHasten, false; a.hasty || a.overlaps == maxOverlaps {
		return
	}
	seen := a.echo
	cut := overlapStart(seen, a.overlaps)
	a.overlaps++
	if cut == 0 { // once only, since the model also thinks again
		a.overlaps = maxOverlaps
		a.begin(callRepeat, 0, 0)
		return
	}
	a.given, a.echo, a.expected = seen[:cut], seen[:cut], seen[cut:]
	a.opened, a.overlapBytes, a.spareTokens = true, len(a.expected), len(a.expected)
}

// AwaitsText reports whether the present call must be given up if its events stop, as they do when a parser swallows its output.
func (a *Answer) AwaitsText() bool { return a.hasty && !a.opened && !a.finished[0] }

// SilentTokens is how many a sound call that AwaitsText may make with no event, as it holds text back for a stop string.
func (a *Answer) SilentTokens() int {
	// With the class's longest gap, this is more than the rest of an answer is likely to share with a stop string.
	const matchingTokens = 16
	switch {
	case a.emptyEvents > 1: // it sends events meanwhile; one alone may be its role
		return 0
	case a.settings.HoldsForStops:
		return a.request.LongestStop()
	default: // it holds back only text that the string begins with
		return min(a.request.LongestStop(), matchingTokens)
	}
}

// GiveUp ends a call that still AwaitsText, and reports whether it did. The caller then stops that call, and asks for the Next.
func (a *Answer) GiveUp() bool {
	if !a.AwaitsText() || a.failure != nil {
		return false
	}
	a.failure = errNoText
	return true
}

// overlapStart returns where an overlap begins: at the last word that opens no call, or inside one that is too long to write again.
// That may split a token, so each try that has failed doubles the length.
func overlapStart(text string, failed int) int {
	end := len(trimEnd(text))
	from := max(end-longWordBytes<<failed, 0)
	if cut := lastCut(text, from, beforeWord); cut > 0 || end <= longWordBytes {
		return cut
	}
	if cut := lastCut(text, from, beforeSign); cut > 0 {
		return cut
	}
	return lastCut(text, 0, anywhere)
}

func anywhere(_, _ rune) bool { return true }

// beforeWord and beforeSign say whether a place between two characters is one that tokens seldom span. The first is the safer.
func beforeWord(_, next rune) bool {
	return unicode.IsSpace(next) || unicode.In(next, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai) // these have no spaces
}

func beforeSign(last, next rune) bool {
	return unicode.IsLetter(last) && !unicode.In(next, unicode.Letter, unicode.Mark) || unicode.IsDigit(last) && !unicode.IsDigit(next)
}

// lastCut returns the last place after from that suits, or 0. No whitespace comes before it, and what follows opens no call.
func lastCut(text string, from int, suits func(last, next rune) bool) int {
	for at := len(trimEnd(text)); at > from; {
		last, size := utf8.DecodeLastRuneInString(text[:at])
		next, _ := utf8.DecodeRuneInString(text[at:])
		if !unicode.IsSpace(last) && suits(last, next) {
			rest := strings.TrimLeftFunc(text[at:], unicode.IsSpace)
			if rest != "" && !strings.Contains(callOpeners, rest[:1]) {
				return at
			}
		}
		at -= size
	}
	return 0
}

// discountOverlap takes the overlap's tokens out of the earlier count, as they are made again. So many of a chunk's bytes were part of it.
func (a *Answer) discountOverlap(bytes int, content string) {
	if a.overlapBytes == 0 || bytes == 0 {
		return
	}
	tokens := ((a.tokensHere-a.overlapTokens)*bytes + len(content)/2) / len(content) // a chunk of several tokens is shared by its bytes
	if a.lag.heldChars > 0 {
		whole, _ := a.lag.tokensTo(a.lag.shownChars - utf8.RuneCountInString(content[bytes:]))
		tokens = whole - a.overlapTokens
	}
	a.overlapTokens += tokens
	a.tokensBefore = max(a.tokensBefore-tokens, 0)
}

// pastOverlapAtCap reports whether the call has used up the cap. Its engine was allowed more, since the overlap's tokens were not known.
func (a *Answer) pastOverlapAtCap() bool {
	return a.overlapBytes > 0 && a.expected == "" && a.request.MaxTokens > 0 && a.Tokens() >= a.request.MaxTokens
}

// overshootsCap reports whether the last chunk had more tokens than were left. Where they part in it is not known.
func (a *Answer) overshootsCap() bool {
	past := a.Tokens() > a.request.MaxTokens || a.lag.inToken
	return a.spareTokens > 0 && a.pastOverlapAtCap() && past && a.at.Tokens < a.request.MaxTokens
}

// dropPastCap leaves out such a chunk. Another call makes just the tokens that are left, unless those would show no
// text, since they belong to a tool call or its hidden opening: the answer ends here.
func (a *Answer) dropPastCap(first *item) error {
	hidden := (first.beyondText || first.finishes) && blank(first.content) && first.reasoning == ""
	if !a.inTail && !hidden {
		return errPastCap
	}
	a.tokensHere = a.request.MaxTokens - a.tokensBefore
	a.endEarly()
	return nil
}

// dropEarlyLength takes away the finish of a call that had no spare tokens, and so met its engine's cap before the client's.
func (a *Answer) dropEarlyLength(c *chunk) {
	first := &c.items[0]
	unspared := a.overlapBytes > 0 && a.spareTokens == 0
	if unspared && first.cutOff && !first.beyondText && !a.inTail && a.stoppedAt == "" && a.Tokens() < a.request.MaxTokens {
		c.dropFinish(first)
		a.shortOfCap = true
	}
}

// texts returns the strings of a list that are not empty.
func texts(list gjson.Result) (found []string) {
	for _, value := range list.Array() {
		if value.Str != "" {
			found = append(found, value.Str)
		}
	}
	return found
}
