package chat

import "unicode/utf8"

// lag keeps a count in step with its text. vLLM holds back as many characters as could begin a stop string, but counts their
// tokens at once. If the answer moved, those would be made and counted again.
type lag struct {
	heldChars, shownChars int
	// shown is the end of the last step whose text had all come before the last chunk, and ahead are the ends of those after it.
	shown stepEnd
	ahead []stepEnd
	// heldTokens are counted, and their text has not all come. inToken is set if some of the first one's has.
	heldTokens int
	inToken    bool
	// inStep is set if the tokens are described.
	inStep *inStep
}

type stepEnd struct{ chars, tokens int }

func (a *Answer) newLag() (l lag) {
	if a.settings.HoldsForStops && a.request.Stream && !a.request.keepsStop() {
		for _, stop := range a.request.stops() {
			l.heldChars = max(l.heldChars, utf8.RuneCountInString(stop)-1)
		}
	}
	if l.heldChars > 0 && a.request.detailed && a.request.Continuable {
		l.inStep = &inStep{unaligned: l}
	}
	return l
}

// shownTokens takes the first choice's part of a chunk with the engine's count, and returns how many of those tokens have come.
func (l *lag) shownTokens(first *item, made int) int {
	if l.heldChars == 0 || first.finishes || first.beyondText { // nothing after these is continued
		*l = lag{}
		return made
	}
	for len(l.ahead) > 0 && l.ahead[0].chars <= l.shownChars {
		l.shown, l.ahead = l.ahead[0], l.ahead[1:]
	}
	if chars := utf8.RuneCountInString(first.reasoning) + utf8.RuneCountInString(first.content); chars > 0 {
		l.shownChars += chars
		end := stepEnd{l.shownChars + l.heldChars, made}
		if l.inStep != nil {
			end = stepEnd{l.shownChars, l.inStep.given.tokens}
		}
		l.ahead = append(l.ahead, end)
	}
	var tokens int
	tokens, l.inToken = l.tokensTo(l.shownChars)
	l.heldTokens = made - tokens
	return tokens
}

// tokensTo counts the whole tokens up to a place in the last chunk. Those of one step are taken to be of one length.
func (l *lag) tokensTo(chars int) (tokens int, inToken bool) {
	from := l.shown
	for _, to := range l.ahead {
		if to.chars > chars {
			part, whole := (to.tokens-from.tokens)*max(chars-from.chars, 0), to.chars-from.chars
			return from.tokens + part/whole, part%whole > 0
		}
		from = to
	}
	return from.tokens, false
}
