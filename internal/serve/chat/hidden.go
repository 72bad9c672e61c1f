package chat

import "errors"

// A client may ask not to be sent the reasoning, but the model that continues its answer must have it. So it goes to the router
// with the first text that follows it, in an Output's Text and in none of its events. Until there is text, a move starts afresh.

var errLostReasoning = errors.New("its reasoning, which the request hid, was lost with its router")

// hiddenReasoning is what a call has made of it since its last text.
type hiddenReasoning struct {
	text  []byte
	named [2]bool
	// counted has the counts that the client's position would have, had it been sent.
	counted Position
}

// hide takes the reasoning out of a chunk, and reports whether nothing is left.
func (a *Answer) hide(c *chunk) (emptied bool) {
	if first := c.first(); first != nil && first.reasoning != "" && a.request.Stream && !a.inTail {
		at := a.at
		a.countSent(first)
		a.hidden = hiddenReasoning{append(a.hidden.text, first.reasoning...), first.named, a.at}
		a.at, a.keptBytes = at, a.keptBytes+len(first.reasoning)
	}
	return c.hideReasoning()
}

// passHidden is called before any text is sent.
func (a *Answer) passHidden() {
	if h := a.hidden; len(h.text) > 0 {
		a.addReasoning(string(h.text), h.named)
		a.at.Tokens, a.at.UnsureTokens, a.at.ids, a.hidden = h.counted.Tokens, h.counted.UnsureTokens, h.counted.ids, hiddenReasoning{}
	}
}

// lostHiddenReasoning reports whether the client has text that followed reasoning which nobody has any more.
func (a *Answer) lostHiddenReasoning() bool {
	return a.request.hidesReasoning && a.at.thought() && !a.knowsReasoning() && !a.sentNoText()
}
