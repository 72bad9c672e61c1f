package chat

import (
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/contain"
)

// callKind says what one request to the engine is for. An answer that never moves takes one call, the client's own request.
type callKind int

const (
	callFresh     callKind = iota // the whole answer, from its start
	callIDs                       // the first choice from where it was, as a completion of token ids; see ids.go
	callParsed                    // the same as a chat request, so that the engine's parsers see it
	callText                      // the first choice from the end of its text, as an unfinished message; see message.go
	callReasoning                 // the same from the end of its reasoning
	callRepeat                    // the first choice from its start, with the text that the client has left out
	callOthers                    // the other choices, once the first has been continued
)

// call is the request that the engine is working on. Each new one starts from the zero value.
type call struct {
	kind    callKind
	choices int
	// lookups must be answered by the engine's tokenizer before the call can be made.
	lookups []lookup
	// spentTokens is the most of the answer's cap that earlier calls can have used.
	spentTokens int
	// identified is set once the engine has named the model that it was asked for.
	identified bool
	// restarting is set until a new start has been counted, and the client told that any reasoning is void.
	restarting bool
	// bound is set if a grammar holds a repeat to the client's text.
	bound bool
	// testsSampling is set if a repeat that writes other words only shows that the answer is sampled; see afresh.go.
	testsSampling bool
	exact
	joint
	trial
	haste
	channel
	callCheck
	stoppedCalls
	penalties
	hidden hiddenReasoning
	// textless are tags that wait for the output that follows them.
	textless []unshownToken
	steps    steps
	// torn has the end of each choice's text, while that may be the start of a call's tag.
	torn []string
	// toolCalls are each choice's, and tools the request's, once any call has begun.
	toolCalls []toolCalls
	tools     toolOffer
	// cutChoices are those whose finish reason was changed to length.
	cutChoices []int
	// proseChoices are those with text, if a call may be required and the engine names no stop string.
	proseChoices []int
	// wroteText is set once the first choice has more than whitespace.
	wroteText bool
	// lostTag is set once a parser may have swallowed the tag that closes such thinking as a prefill opened.
	lostTag bool
	// counts is set if the engine gives running counts, and owesCount while no count has followed a finish.
	counts, owesCount bool
	// replied is set once the engine has given the answer in one body.
	replied bool
	// over is set once the rest of the engine's output is not wanted.
	over    bool
	failure error
}

// begin readies a call. One that continues the first choice counts on from the client's last event.
func (a *Answer) begin(kind callKind) {
	var earlier tally
	soFar := tally{tokensBefore: a.Tokens(), reasoningBefore: a.reasoningTokens()}
	a.call, a.wordless = call{kind: kind, choices: 1}, nil
	switch kind {
	case callOthers:
		earlier, a.choices = soFar, a.request.Choices-1
	case callFresh:
		a.choices, a.restarting = a.request.Choices, a.at.ReasoningBytes > 0 || a.from.Started() && a.mayRepeat()
		a.unseen = string(a.text) // whitespace after the reasoning, if anything
	case callRepeat:
		a.expected = string(a.text)
	default:
		earlier = tally{tokensBefore: a.at.Tokens, unsureBefore: a.at.UnsureTokens, reasoningBefore: a.at.ReasoningTokens, madeIDs: a.at.ids}
		a.spentTokens, a.joint = a.at.Tokens+a.at.UnsureTokens, a.newJoint()
		a.planMessage()
	}
	a.tally = earlier
	if kind != callOthers {
		a.steps.lagChars = a.lagChars()
	}
}

// continues reports whether the present call goes on from output that the client has.
func (a *Answer) continues() bool {
	return a.fromIDs() || a.kind == callText || a.kind == callReasoning
}

func (a *Answer) fromIDs() bool { return a.kind == callIDs || a.kind == callParsed }

func (a *Answer) beginFirstCall() {
	if a.from.Finished() {
		a.tokensBefore, a.reasoningBefore, a.unfinished = a.from.Tokens, a.from.ReasoningTokens, 0
		return
	}
	a.beginContinuation()
	// The last engine may have failed between the answer's end and its finish reason.
	if stop := a.sentStop(); stop != "" {
		a.begin(callText) // for its counts
		a.endAtStop(stop)
		a.begin(callOthers)
	} else if a.continues() && (a.usedUpCap() || a.fillsContext(a.from.PromptTokens+a.spentTokens)) {
		a.begin(callText)
		a.cutShort(1)
		a.begin(callOthers)
	}
}

func (a *Answer) beginContinuation() {
	switch {
	case !a.sampled && (a.needsRepeat() || a.lacksTags() || a.sentCallHead()):
		a.beginAfresh()
	case a.canContinueFromIDs():
		a.beginFromIDs()
	default:
		a.beginFromMessage()
		a.checkMessage()
	}
}

func (a *Answer) usedUpCap() bool {
	return a.capTokens() > 0 && a.at.Tokens+a.at.UnsureTokens >= a.capTokens()
}

// fillsContext reports whether an answer has just reached this engine's context, so that only its finish can have been lost.
// One that is past it came from an engine with a longer one.
func (a *Answer) fillsContext(tokens int) bool {
	return a.Tokens() > 0 && tokens == a.settings.ContextTokens
}

// Next is told how the engine's call ended, which may be io.EOF. It returns the body of another call to the
// same engine, or else the cause to report if End fails. That is a ClientFault only if no work was done.
func (a *Answer) Next(cause error) (_ []byte, err error) {
	defer contain.Panic(func() { err = a.meetBug() })
	if told, _ := errors.AsType[*Error](cause); told != nil && told.Final {
		a.failure = told
	}
	if final := a.FinalError(); final != nil {
		return nil, final
	}
	body, cause := a.chooseNext(cause)
	if lost := a.checkPenalties(); lost != nil && body != nil {
		a.afterInexact(lost)
		body = a.EngineBody()
	}
	return body, cause
}

func (a *Answer) chooseNext(cause error) ([]byte, error) {
	told, _ := errors.AsType[*Error](cause)
	switch {
	case a.question != nil:
		return a.afterQuestion(told, cause)
	case a.failure != nil && !a.voidHeldText():
		return nil, cause
	case errors.Is(a.failure, errUnshownTokens), errors.Is(a.failure, errUnparsed):
		a.afterDoubt()
	case errors.Is(a.failure, errOtherPrompt):
		a.afterInexact(a.failure)
	case errors.Is(a.failure, errRedraw):
		a.tries, a.headStart = 0, nil
		a.beginContinuation()
	case a.lacksTokenizer(told):
		a.lookups, a.givenIDs, a.failure, a.over = nil, "", nil, false
	case a.refusedBias(told):
		a.afterInexact(errLostPenalty)
	case a.lacksIDs(told):
		a.beginWithoutIDs()
	case a.LooksUp() && !a.over:
		return nil, cause
	case a.LooksUp():
		a.lookups, a.over = a.lookups[1:], false
	case told != nil && told.ClientFault():
		return a.afterRejection(told, cause)
	case a.failure != nil:
		return a.afterFailure(cause)
	default:
		return a.afterEnd(cause)
	}
	return a.EngineBody(), nil
}

// afterEnd is Next for a call whose output was all taken.
func (a *Answer) afterEnd(cause error) ([]byte, error) {
	allSent := a.request.Stream && a.request.Choices == 1 && !a.owesText() &&
		(a.finished[0] || !a.inTail && a.at.Tokens+a.at.UnsureTokens >= a.Tokens())
	switch {
	case a.heldReply != nil:
		a.streamEnd = cause
		a.judgeHeldReply()
		return a.checkCalls()
	case a.waitingWitness() != nil:
		a.streamEnd = cause
		return a.checkCalls()
	case a.handsOver:
		a.beginParsed()
		return a.EngineBody(), nil
	case a.shortOfCap:
		a.begin(callText)
		return a.EngineBody(), nil
	case allSent && a.enginePrompt > 0 && a.fillsContext(a.enginePrompt+a.tokensHere): // no engine of this length would take it over
		a.cutShort(1)
	case a.lostCount(cause):
		a.failure = cause
	case a.finished[0] && a.unfinished > 0 && a.kind != callFresh && a.kind != callOthers:
		a.begin(callOthers)
		return a.EngineBody(), nil
	}
	return nil, cause
}

// afterFailure is Next for a call whose output did not fit the answer. The client has had none of the part that did not.
func (a *Answer) afterFailure(cause error) ([]byte, error) {
	misfit := errors.Is(a.failure, errNoText) || errors.Is(a.failure, errOtherText)
	a.doubtsCall = a.doubtsCall || errors.Is(a.failure, errDoubtedCall)
	switch {
	case misfit && a.testsSampling:
		if !a.afterOtherWords() {
			return nil, a.misfitError()
		}
	case misfit && a.kind == callParsed:
		a.beginParsed()
	case misfit && (a.kind == callText || a.onTrial):
		a.beginText()
	case misfit && a.mayBind():
		a.begin(callRepeat)
		a.bound = true
	case misfit:
		return nil, a.misfitError()
	case errors.Is(a.failure, errThoughtAgain), errors.Is(a.failure, errMissedCall), errors.Is(a.failure, errLostEnd):
		a.begin(callRepeat)
	default:
		return nil, cause
	}
	return a.EngineBody(), nil
}

// afterRejection is Next for an engine that has blamed the request.
func (a *Answer) afterRejection(told *Error, cause error) ([]byte, error) {
	worked := a.tokensHere > 0
	switch {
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
		a.begin(callFresh)
	case a.kind == callText:
		a.begin(callRepeat)
	case a.from.Started():
		return nil, Failed("the engine would not take over the answer: %s", told.Message)
	default:
		return nil, cause
	}
	return a.EngineBody(), nil
}

// owesText reports whether the present call has yet to show that it continues the client's text.
func (a *Answer) owesText() bool {
	return a.expected != "" || a.expectedReasoning != "" || a.onTrial || a.swallowed() || len(a.unchecked) > 0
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
