package chat

// A message with tools may have to go on from its end, where a parser like Llama 3's can swallow all the rest and send nothing.
// That is so after a first word, which has no overlap, and after one overlap of a long context. Such a call is hasty:
// the gate gives it up if it falls silent before any text, and the other tries follow.
type haste struct {
	hasty bool
	// emptyEvents have counted more tokens and brought no output. emptyTokens is the count at the last.
	emptyEvents, emptyTokens int
}

// readsSlowly reports whether the context is too long for the client to wait while it is read for each overlap.
func (a *Answer) readsSlowly() bool {
	const longContextTokens = 6000
	return a.PromptTokens()+a.at.Tokens > longContextTokens
}

// AwaitsText reports whether the present call must be given up if its events stop.
func (a *Answer) AwaitsText() bool { return a.hasty && !a.opened && !a.finished[0] && !a.LooksUp() }

// StopBufferTokens is how many tokens a sound call that AwaitsText may make with no event, as it holds text back for a stop string.
func (a *Answer) StopBufferTokens() int {
	// With the class's longest gap, this is more than the rest of an answer is likely to share with a stop string.
	const matchingTokens = 16
	switch {
	case a.emptyEvents > 1: // it sends events meanwhile; one alone may be its role
		return 0
	case a.settings.HoldsForStops:
		return a.request.LongestStop()
	}
	return min(a.request.LongestStop(), matchingTokens) // it holds back only text that the string begins with
}

// GiveUp ends a call that still AwaitsText, and reports whether it did. The caller then stops that call, and asks for the Next.
func (a *Answer) GiveUp() bool {
	if !a.AwaitsText() || a.failure != nil {
		return false
	}
	a.failure = errNoText
	return true
}
