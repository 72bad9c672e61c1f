package chat

import (
	"errors"
	"io"
	"net/http"
	"slices"
)

// callKind says what one request to the engine is for. Most answers take one call.
type callKind int

const (
	callFresh       callKind = iota // the whole answer, from its start
	callReasoning                   // the first choice, from the end of its reasoning
	callText                        // the first choice, from the end of its text
	callRepeat                      // the first choice from its start, on an engine that is not proved to continue it
	callParserTrial                 // to see whether the parser finds a call after text
	callStopTrial                   // to see whether a stop string follows the text
	callOthers                      // the other choices, once the first has been continued
)

// call is the request that the engine is working on.
type call struct {
	kind    callKind
	choices int
	// identified is set once the engine has named the model that it was asked for.
	identified bool
	// restarting is set until a new start has been counted, and the client told that any reasoning is void.
	restarting bool
	joint
	channel
	lag lag
	// bound is set if a grammar holds a repeat to the client's text.
	bound bool
	// tried is the text of a trial.
	tried string
	// toolCalls are each choice's, and tools the request's, once any call has begun.
	toolCalls []toolCalls
	tools     toolOffer
	// cutChoices are those whose finish reason was changed to length.
	cutChoices []int
	// proseChoices are those with text, if a call may be required and the engine names no stop string.
	proseChoices []int
	// wroteText is set once the first choice has more than whitespace.
	wroteText bool
	// counts is set if the engine gives running counts, and owesCount while no count has followed a finish.
	counts, owesCount bool
	// replied is set once the engine has given the answer in one body.
	replied bool
	// over is set once the rest of the engine's output is not wanted.
	over    bool
	failure error
}

func (a *Answer) beginFirstCall() {
	from := a.from
	// Whitespace alone is not continued. Nothing would show whether the reasoning that follows it is text.
	thinking := a.request.Endpoint != Completions && blank(from.content())
	switch {
	case from.Finished():
		a.tokensBefore, a.reasoningBefore, a.unfinished = from.Tokens, from.ReasoningTokens, 0
		return
	case thinking && a.settings.Seam.Reasoning && from.reasoning() != "" && a.request.Continuable && !a.request.prefilled:
		a.begin(callReasoning, from.Tokens, from.ReasoningTokens)
	case from.TextBytes > 0 && !thinking && !a.settings.Seam.Text:
		a.begin(callRepeat, 0, 0)
	case from.TextBytes > 0 && !thinking:
		a.continueText()
	default:
		a.begin(callFresh, 0, 0)
	}
	if stop := a.sentStop(); stop != "" {
		a.beginText() // for its counts
		a.endAtStop(stop)
		a.beginOthers()
	} else if a.request.MaxTokens > 0 && a.tokensBefore >= a.request.MaxTokens || a.fillsContext(from.PromptTokens+a.tokensBefore) {
		a.cutShort(1)
		a.beginOthers()
	}
}

// fillsContext reports whether an answer has just reached this engine's context, so that only its finish can have been lost.
// One that is past it came from an engine with a longer one.
func (a *Answer) fillsContext(tokens int) bool {
	return a.Tokens() > 0 && tokens == a.settings.ContextTokens
}

// owesText reports whether the present call has yet to show that it continues the client's text.
func (a *Answer) owesText() bool {
	return a.expected != "" || a.onTrial() || a.swallowed() || len(a.unchecked) > 0
}

func (a *Answer) beginText() { a.begin(callText, a.at.Tokens, a.at.ReasoningTokens) }

// beginRepeat gives up continuing on this engine.
func (a *Answer) beginRepeat() {
	a.overlaps = 0
	a.begin(callRepeat, 0, 0)
}

func (a *Answer) beginOthers() { a.begin(callOthers, a.Tokens(), a.reasoningTokens()) }

// begin readies a call that follows so many of the answer's tokens, of which so many were reasoning.
func (a *Answer) begin(kind callKind, tokensBefore, reasoningBefore int) {
	a.call, a.wordless = call{kind: kind, choices: 1}, nil
	if kind != callOthers {
		a.lag = a.newLag()
	}
	a.tally = tally{tokensBefore: tokensBefore, reasoningBefore: reasoningBefore}
	switch kind {
	case callFresh:
		a.choices, a.restarting = a.request.Choices, a.at.ReasoningBytes > 0 || a.from.Started() && a.mayRepeat()
		a.unseen = string(a.text) // whitespace after the reasoning, if anything
	case callOthers:
		a.choices = a.request.Choices - 1
	case callText, callParserTrial, callStopTrial:
		a.joint = a.newJoint()
	case callRepeat:
		a.expected = string(a.text)
	case callReasoning:
		a.unseen = string(a.text)
	}
}

// Next is told how the engine's call ended, which may be io.EOF. It returns the body of another call to the
// same engine, or else the cause to report if End fails. That is a ClientFault only if no work was done.
func (a *Answer) Next(cause error) ([]byte, error) {
	if told, _ := errors.AsType[*Error](cause); told != nil && told.ClientFault() {
		return a.afterRejection(told, cause)
	}
	allSent := a.request.Stream && a.request.Choices == 1 && (a.finished[0] || !a.inTail && a.at.Tokens == a.Tokens()) && !a.owesText()
	switch {
	case a.failure != nil:
	case allSent && a.enginePrompt > 0 && a.fillsContext(a.enginePrompt+a.tokensHere): // no engine of this length would take it over
		a.cutShort(1)
		a.shortOfCap = false
	case a.lostCount(cause):
		a.failure = cause
	}
	switch {
	case a.failure == nil && a.shortOfCap, errors.Is(a.failure, errPastCap):
		a.overlaps = maxOverlaps
		a.beginText()
	case a.failure == nil && a.finished[0] && a.unfinished > 0 && a.kind != callFresh && a.kind != callOthers:
		a.beginOthers()
	case errors.Is(a.failure, errThoughtAgain), errors.Is(a.failure, errMissedCall), errors.Is(a.failure, errLostEnd):
		a.beginRepeat()
	case errors.Is(a.failure, errNoText) && (a.overlaps == 0 || a.hasty), errors.Is(a.failure, errOtherText) && a.overlaps > 0:
		a.beginOverlap()
	default:
		return a.afterDoubt(cause)
	}
	return a.EngineBody(), nil
}

// afterDoubt is Next once overlaps and a plain repeat are of no more use.
func (a *Answer) afterDoubt(cause error) ([]byte, error) {
	tried := errors.Is(a.failure, errTried)
	doubted := errors.Is(a.failure, errDoubtedCall) || tried && a.kind == callParserTrial && !a.calledAfterText
	switch {
	case doubted && a.trials < maxTrials:
		a.beginParserTrial()
	case doubted:
		return nil, Failed("%v", errDoubtedCall)
	case tried:
		a.beginText()
	case errors.Is(a.failure, errNoText) && a.mayHaveStopped() && a.trials < maxTrials:
		a.beginStopTrial()
	case errors.Is(a.failure, errOtherText) && a.mayBind():
		a.beginRepeat()
		a.bound = true
	case errors.Is(a.failure, errNoText), errors.Is(a.failure, errOtherText):
		return nil, Failed("%v", a.failure)
	default:
		return nil, cause
	}
	return a.EngineBody(), nil
}

// noteCount takes each chunk of a call.
func (a *Answer) noteCount(c *chunk) {
	if c.counted {
		a.counts, a.owesCount = true, false
	} else if slices.ContainsFunc(c.items, func(i item) bool { return i.finishes }) {
		a.owesCount = true
	}
}

// lostCount reports whether the stream ended just before a count that the client is to get. llama.cpp sends
// that after the finish, which is still held back and so can be made again.
func (a *Answer) lostCount(cause error) bool {
	told := a.request.IncludeUsage || !a.request.Stream
	broke := !errors.Is(cause, io.EOF) || (a.counts || a.settings.GivesUsage) && errors.Is(cause, ErrNoDone)
	return a.owesCount && !a.over && told && broke
}

// afterRejection is Next for an engine that has blamed the request.
func (a *Answer) afterRejection(told *Error, cause error) ([]byte, error) {
	worked := a.tokensHere+a.lag.heldTokens > 0
	switch {
	case told.Code == CodePastContext && !worked && a.spareTokens > 0 && a.request.MaxTokens > 0: // the client's own cap may fit
		a.spareTokens, a.failure = 0, nil
	case told.Code == CodePastContext && !worked: // a longer context may take it
		return nil, cause
	case told.Code == CodePastContext:
		if a.owesText() {
			return nil, Failed("the engine's context was full before it had continued the answer")
		}
		a.failure = nil
		a.cutShort(a.request.Choices)
		return nil, cause
	case worked:
		return nil, Errorf(http.StatusBadGateway, told.Code, "%s", told.Message) // it counts as the engine's error, like a 500
	case a.kind == callReasoning:
		a.begin(callFresh, 0, 0)
	case a.kind == callText:
		a.beginRepeat()
	case a.from.Started():
		return nil, Failed("the engine would not take over the answer: %s", told.Message)
	default:
		return nil, cause
	}
	return a.EngineBody(), nil
}
