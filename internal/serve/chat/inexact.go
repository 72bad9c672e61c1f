package chat

import (
	"errors"
	"strings"

	"github.com/tidwall/gjson"
)

// A continuation must give the model the first engine's prompt and the output so far, under the penalties which that output has earned.
// This file checks both for the calls that ids cannot prove. A call that fails either check is given up before the client has any of it.
// The model then has to write the client's text again, and the answer ends in an error if it does not.

// These say why no continuation would be the same answer.
var (
	errOtherPrompt = errors.New("its chat template would give the model another prompt than the one that began it")
	errLostPenalty = errors.New("its penalties would start again")
)

// mostFrameTokens covers the tags and line breaks that a template puts around reasoning.
const mostFrameTokens = 8

// planMessage has the output that a message goes on from tokenized, if its length or its frequency penalty will be needed.
func (a *Answer) planMessage() {
	s := &a.settings
	if a.kind != callText && a.kind != callReasoning || !s.Tokenizer.Proved && !s.Tokenizes || a.rereads {
		return
	}
	if !a.allowsOtherTokens() && !a.hasPenalty("frequency_penalty") {
		return
	}
	a.lookups = []lookup{{
		body: func() []byte { return a.textLookupBody(string(a.reasoning) + a.given) },
		take: func(reply gjson.Result) error {
			if a.givenIDs = idsIn(reply); a.givenIDs == "" || strings.Trim(a.givenIDs, "0123456789, \n") != "" {
				return errNoIDs
			}
			a.givenTokens = int(reply.Get("tokens.#").Int())
			return nil
		},
	}}
}

// lacksTokenizer reports whether that lookup has failed. Older releases of SGLang have no tokenizer to ask, and a proxy may hide one.
func (a *Answer) lacksTokenizer(told *Error) bool {
	asked := a.LooksUp() && !a.fromIDs() && !a.checksGiven
	return asked && (errors.Is(a.failure, errNoIDs) || told != nil && !told.Refusal())
}

// allowsOtherTokens reports whether a message may spell the output in other tokens than the model chose. An answer with one right text may not.
func (a *Answer) allowsOtherTokens() bool { return a.differed || !a.request.greedy() }

// checkMessageLength ends a call whose prompt is not as long as the first engine's and the output so far. A template has then dropped
// or added something, or the stream had left tokens out. Reasoning that a client has left out of its resume is left out knowingly, unless the answer is greedy.
func (a *Answer) checkMessageLength(c *chunk) error {
	if c.promptTokens == 0 || a.enginePrompt > 0 || a.origin.PromptTokens == 0 || a.onTrial || a.tokensHere > 0 {
		return nil
	}
	given := c.promptTokens - a.origin.PromptTokens
	switch {
	case given >= a.at.Tokens-a.overlapBytes && given <= a.at.Tokens+a.at.UnsureTokens:
		return nil
	case !a.allowsOtherTokens():
		return errNoIDs
	case a.rereads, a.at.thought() && !a.knowsReasoning(), a.isTokenizedAnew(given):
		return nil
	}
	return errOtherPrompt
}

// isTokenizedAnew reports whether so many tokens are the output as the engine's tokenizer spells it. A sampled model does not always spell it so.
func (a *Answer) isTokenizedAnew(given int) bool {
	const seamTokens = 1 // a text that is tokenized alone can gain or lose one at its start
	seam, least, most := &a.settings.Seam, a.givenTokens, a.givenTokens
	switch {
	case a.givenTokens == 0: // with no tokenizer to ask, the proof must do
		return seam.Appends && !seam.ThinkingOff && !a.at.thought()
	case a.spellsThought():
		least += strings.Count(seam.ThoughtOpen+seam.ThoughtClose, "<")
		most = least
	case a.knowsReasoning() && seam.Reasoning:
		most += mostFrameTokens
	case a.knowsReasoning():
		return false
	}
	return given >= least-seamTokens && given <= most+seamTokens
}

// checkPenalties is asked before each call is sent.
func (a *Answer) checkPenalties() error {
	if a.LooksUp() || !a.continues() || a.rereads {
		return nil
	}
	switch {
	case a.hasPenalty("frequency_penalty") && !a.carriesPenalty(), a.hasPenalty("presence_penalty") && a.firstMade == nil, a.hasPenalty("repetition_penalty"):
		return errLostPenalty
	}
	return nil
}

// afterInexact readies the last way to finish an answer that no continuation would keep.
// A grammar can hold the repeat to the client's text, but not to its reasoning.
func (a *Answer) afterInexact(reason error) {
	a.inexact = reason
	if a.at.thought() || a.loss == losesRule {
		a.loss, a.sampled = losesRule, false
		a.beginAfresh()
		return
	}
	a.begin(callRepeat)
}

// misfitError is the error of an answer whose last call has not written what its client has.
func (a *Answer) misfitError() *Error {
	if a.inexact != nil {
		return Failed("the instance that held the answer has failed, and no other can continue it, since %v: send the request again", a.inexact)
	}
	return Failed("%v", a.failure)
}
