package chat

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// A continuation is new output to the engine's tool parser. Llama 3's takes any output that opens with "{" for a call, and
// vLLM keeps the first token from any tool parser when it also has a reasoning parser. So a call that must be parsed
// goes on from a word earlier. That word is the overlap: the model must write it again, and it is left out.

// mostOverlaps is how often a model that samples may try for the same word.
const mostOverlaps = 3

// longWordBytes keeps the client's wait short, since it gets nothing while an overlap is written.
const longWordBytes = 32

// overlapFrom has the present call go on from a place in the client's text.
func (a *Answer) overlapFrom(cut int) {
	seen := a.echo
	a.given, a.echo, a.expected, a.opened = seen[:cut], seen[:cut], seen[cut:], true
	a.overlapBytes = len(a.expected)
}

// setOverlapTokens takes the least that the overlap can be out of the earlier counts, since it is made again.
func (a *Answer) setOverlapTokens(tokens int) {
	a.spentTokens = max(a.spentTokens-tokens, 0)
	a.discountOverlap(tokens)
}

// discountOverlap is told that the overlap has at least so many tokens.
func (a *Answer) discountOverlap(tokens int) {
	if tokens > a.overlapTokens {
		a.tokensBefore, a.overlapTokens = max(a.tokensBefore-(tokens-a.overlapTokens), 0), tokens
	}
}

// endsShortOfCap reports whether a chunk ends a continued message at its call's cap, which allowed too few tokens for the overlap.
func (a *Answer) endsShortOfCap(first *item) bool {
	atCallCap := a.kind == callText && a.overlapTokens > 1 && first.cutOff && a.tokensHere == a.callCapTokens()
	return atCallCap && !first.beyondText && !a.inTail && a.stoppedAt == "" && a.Tokens()+a.unsureBefore < a.capTokens()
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

func isSign(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit) }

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
