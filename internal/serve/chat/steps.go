package chat

import (
	"strings"
	"unicode/utf8"
)

// steps lets the first choice's text out a whole step of the engine at a time, so that the client's text always ends with
// a token and has a known count. Any other end could be continued only from inside a token, which would then count twice.
//
// With stop strings, vLLM keeps back as many characters as could begin one, and counts their tokens at once.
// So the step whose count is in a chunk ends that many characters after the chunk's text does.
type steps struct {
	lagChars int
	// held has come and has not been let out. ends are those of the steps that it does not yet cover, in characters from its start.
	held string
	ends []stepEnd
}

// stepEnd has the engine's count at the end of a step, how many tokens that step made, and the sums of all ids so far.
type stepEnd struct {
	chars, tokens, made, swallowed int
	ids                            idSums
}

// lags reports whether this engine's text trails its count.
func (a *Answer) lags() bool {
	return a.settings.HoldsForStops && a.request.LongestStop() > 1 && !a.request.keepsStop()
}

// lagChars is how far this engine's text trails its count, for a request whose text is streamed.
func (a *Answer) lagChars() (chars int) {
	if !a.lags() || !a.request.streamsText() {
		return 0
	}
	for _, stop := range a.request.stops() {
		chars = max(chars, utf8.RuneCountInString(stop)-1)
	}
	return chars
}

// add takes a chunk's text, and the engine's counts at that chunk.
func (s *steps) add(text string, end stepEnd) {
	if text != "" {
		s.held += strings.Clone(text) // it points into the event
		end.chars = utf8.RuneCountInString(s.held) + s.lagChars
		s.ends = append(s.ends, end)
	}
}

// take returns the whole steps within the first so many bytes of what is held, and the end of the last.
func (s *steps) take(mostBytes int) (text string, last stepEnd) {
	for most := utf8.RuneCountInString(s.held[:mostBytes]); len(s.ends) > 0 && s.ends[0].chars <= most; {
		last, s.ends = s.ends[0], s.ends[1:]
	}
	for at := range s.ends {
		s.ends[at].chars -= last.chars
	}
	bytes := 0
	for range last.chars {
		_, size := utf8.DecodeRuneInString(s.held[bytes:])
		bytes += size
	}
	text, s.held = s.held[:bytes], s.held[bytes:]
	return text, last
}

// wholeSteps takes the first choice's text in a chunk, and returns the text that may go on to the client.
func (a *Answer) wholeSteps(c *chunk, first *item, text string) (string, error) {
	s, raw := &a.steps, a.kind == callIDs
	if !raw && (s.lagChars == 0 && !a.watchesCalls() || !c.counted && s.held == "" || a.inTail) {
		return text, nil
	}
	s.add(text, stepEnd{tokens: a.firstHere, made: a.stepTokens, swallowed: a.swallowedTokens, ids: a.madeIDs})
	sure := len(s.held)
	if raw {
		sure = a.sureText(s.held, first.finishes)
	}
	if a.watchesCalls() && !first.beyondText {
		parsed, err := a.parsedText(s.held, first.finishes && !a.handsOver)
		if err != nil {
			return "", err
		}
		sure = min(sure, parsed)
	}
	if a.request.Tools && s.lagChars > 0 && !raw {
		sure = min(sure, beforeCallTag(s.held))
	}
	if (first.finishes || first.beyondText || a.lostTag) && !a.handsOver { // nothing after these is continued
		text, s.held, s.ends = s.held, "", nil
		return text, nil
	}
	text, last := s.take(sure)
	if text != "" {
		a.textTokens, a.stepTokens, a.swallowedTokens, a.textIDs = last.tokens, last.made, last.swallowed, last.ids
	}
	return text, nil
}
