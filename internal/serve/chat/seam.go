package chat

import "regexp"

// Seam is what a probe has proved of how an engine and its chat template continue a message. The zero value continues nothing.
type Seam struct {
	// Text and Reasoning say that the prompt ends in the unfinished text or reasoning, so the model goes on from there.
	Text, Reasoning bool
	// Appends says that the template adds nothing but the text to the prompt of the first engine.
	Appends bool
	// ThinkingOff says that text is continued with the template's thinking switched off.
	ThinkingOff bool
	// Trims says that the model will not see the whitespace at the end of the text.
	Trims bool
	// Prefill says that a last message from the assistant is continued unasked.
	Prefill bool
	// Mislabels says that the rest of the text comes labelled as reasoning, since a parser waits for a closing tag.
	Mislabels bool
	// Echoes says that the engine sends the text again before the rest, as some llama.cpp builds do.
	Echoes bool
	// EchoesInReply says the same of a reply that is not streamed, as llama.cpp's is.
	EchoesInReply bool
	// CallsAfterText says that its tool parser finds a call anywhere, and not only at the start of the output. No probe can show that: see Answer.CalledAfterText.
	CallsAfterText bool
	// Framed says that the template puts the text in a kind of message that the model would have chosen itself, as gpt-oss's
	// final channel is. The text may have been in another, after which a call can follow.
	Framed bool
	// FinalTokens, if set, is the length of a header that only such a message can have after reasoning.
	FinalTokens int
	// ThoughtClose, if set, says that the engine appends a message's text to its prompt as it is, and can be asked to run no reasoning parser.
	// Reasoning can then come in that text, between these tags. ThoughtOpen is empty if the prompt ends in it.
	ThoughtOpen, ThoughtClose string
	// NoSwitch says that it rejects a request with a switch for thinking, as vLLM does for a Mistral tokenizer.
	NoSwitch bool
}

// Seams are an engine's proofs with the template's thinking left as it is, switched on, and switched off.
type Seams struct {
	Default, On, Off Seam
	Tokenizer        Tokenizer
	// Ignored are fields that ask for a form of output, and that the engine accepts and does not heed.
	Ignored []string
}

// Continues reports whether the engine can go on from a plain answer's text in either way.
func (s Seams) Continues() bool { return s.Tokenizer.Proved || s.Default.Text }

// KeepsReasoning reports whether the engine has any way to be given the reasoning that came before an answer's text.
func (s Seams) KeepsReasoning() bool {
	keeps := func(seam Seam) bool { return seam.Reasoning || seam.ThoughtClose != "" }
	return s.Tokenizer.Proved && s.Tokenizer.Close.Text != "" || keeps(s.Default) || keeps(s.On)
}

// For returns the proof that holds for a request whose answer has come so far.
func (s Seams) For(request *Request, from Progress) Seam {
	asked := s.Default
	switch {
	case asked.NoSwitch:
		return asked
	case request.Effort > EffortNone:
		asked = s.On
	case request.Effort == EffortNone && s.Off.Text:
		return s.Off
	}
	if asked.ThoughtClose != "" && from.ReasoningBytes > 0 && len(from.reasoning()) == from.ReasoningBytes {
		return Seam{Text: true, Appends: true, ThoughtOpen: asked.ThoughtOpen, ThoughtClose: asked.ThoughtClose}
	}
	// Thinking that is over stays off. A parser might otherwise wait for a closing tag that the template has dropped.
	if from.thought() && !asked.Reasoning && s.Off.Text {
		return s.TextOnly()
	}
	return asked
}

// TextOnly is the proof for a request that did not switch thinking off itself. Its reasoning is not continued under another setting.
func (s Seams) TextOnly() Seam {
	s.Off.Reasoning = false
	return s.Off
}

var specialToken = regexp.MustCompile(`<[|｜][^\s<>]+>`)

// fitsFrame reports whether text can go on as a plain message. Its own markup, which no parser took out, shows that it was none.
func (s Seam) fitsFrame(request *Request, from Progress) bool {
	return !s.Framed || (!request.Tools || from.inFinal) && !specialToken.MatchString(from.content())
}

// mayTruncate reports whether a prompt with the answer so far could reach the request's limit. Text may be more tokens when it is read again.
func (r *Request) mayTruncate(from Progress) bool {
	const templateTokens = 64
	return r.truncateTokens > 0 && (from.PromptTokens == 0 || from.PromptTokens+from.Tokens*5/4+templateTokens > r.truncateTokens)
}

// Continuable reports whether another run could go on from the output so far, without thinking again.
func (a *Answer) Continuable() bool {
	seam, thinks := &a.settings.Seam, len(a.reasoning) > 0
	fromIDs := a.suitsIDs() && (!thinks || a.settings.Tokenizer.Close.Text != "")
	fromMessage := seam.Text && (!thinks || seam.Reasoning)
	return a.request.streamsText() && !a.needsRepeat() && (fromIDs || fromMessage) && (!thinks || a.steps.lagChars == 0)
}
