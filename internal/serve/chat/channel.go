package chat

import "strings"

// llama.cpp sends gpt-oss's final message just as it sends a preamble, after which a call can follow. But it counts the header
// that it takes out between the reasoning and the text, and a preamble's is longer. Whatever is in doubt is taken for a preamble.

// channel finds which of them a call's text is.
type channel struct {
	// countedTokens is the engine's count at its last event. reasonedTokens is that at the reasoning's last token, if it is known.
	countedTokens, reasonedTokens int
	// final is set if the text is known to be a final message.
	final bool
}

// noteChannel takes each chunk of a call, as its engine sent it.
func (a *Answer) noteChannel(c *chunk) {
	first := c.first()
	if a.settings.Seam.FinalTokens == 0 || a.kind != callFresh || first == nil || !c.counted {
		return
	}
	switch {
	case first.content != "" && first.reasoning == "" && len(a.text) == 0 && a.reasonedTokens > 0:
		a.final = c.completionTokens == a.reasonedTokens+a.settings.Seam.FinalTokens+1 && a.request.LongestStop() == 0
		a.reasonedTokens = 0
	case first.produced():
		// Text that was held back, as the start of a tag or a stop string is, comes with a later token's count.
		a.reasonedTokens = 0
		if first.content == "" && !first.beyondText && c.completionTokens == a.countedTokens+1 && !strings.Contains(first.reasoning, "<") {
			a.reasonedTokens = c.completionTokens
		}
	}
	a.countedTokens = c.completionTokens
}
