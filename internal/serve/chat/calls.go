package chat

import (
	"errors"
	"net/http"
	"strings"
)

// callKind says what one request to the engine is for. Most answers take one call.
type callKind int

const (
	callFresh      callKind = iota // the whole answer, from its start
	callReasoning                  // the first choice, from the end of its reasoning
	callText                       // the first choice, from the end of its text
	callRepeat                     // the first choice from its start, on an engine that is not proved to continue it
	callOthers                     // the other choices, once the first has been continued
	callUnstreamed                 // the whole answer in one piece
)

// call is the request that the engine is working on.
type call struct {
	kind    callKind
	choices int
	// identified is set once the engine has named the model that it was asked for.
	identified bool
	// restarting is set until the client has been told that its reasoning is void.
	restarting bool
	joint
	// toolCalls are each choice's, once any has begun.
	toolCalls []toolCalls
	failure   error
}

func (a *Answer) beginFirstCall() {
	from := a.from
	thinking := from.ReasoningBytes > 0 && strings.TrimSpace(from.content()) == ""
	switch {
	case a.request.Endpoint == Embeddings:
		a.begin(callUnstreamed, 0)
	case a.request.detailed && !a.request.Stream: // a stream leaves out the details of tokens whose text was held back
		a.begin(callUnstreamed, 0)
	case from.Finished():
		a.tokensBefore, a.unfinished = from.Tokens, 0
		return
	case thinking && a.settings.Seam.Reasoning && from.reasoning() != "" && a.request.Continuable && !a.request.prefilled:
		a.begin(callReasoning, from.Tokens)
	case from.TextBytes > 0 && !thinking && !a.settings.Seam.Text:
		a.begin(callRepeat, 0)
	case from.TextBytes > 0 && !thinking:
		a.begin(callText, from.Tokens)
	default:
		a.begin(callFresh, 0)
	}
	if a.request.MaxTokens > 0 && a.tokensBefore >= a.request.MaxTokens {
		a.cutShort(1)
		a.begin(callOthers, a.tokensBefore)
	}
}

// begin readies a call that follows so many of the answer's tokens.
func (a *Answer) begin(kind callKind, tokensBefore int) {
	a.call, a.tally = call{kind: kind, choices: 1}, tally{tokensBefore: tokensBefore}
	switch kind {
	case callFresh, callUnstreamed:
		a.choices, a.restarting = a.request.Choices, a.at.ReasoningBytes > 0
		a.unseen = a.from.content() // whitespace after the reasoning, if anything
	case callOthers:
		a.choices = a.request.Choices - 1
	case callText:
		a.joint = newJoint(a.from.content(), a.settings.Seam)
	case callRepeat:
		a.expected = a.from.content()
	case callReasoning:
		a.unseen = a.from.content()
	}
}

// Next is told how the engine's call ended, which may be io.EOF. It returns the body of another call to the
// same engine, or else the cause to report if End fails. That is a ClientFault only if no work was done.
func (a *Answer) Next(cause error) ([]byte, error) {
	told, _ := errors.AsType[*Error](cause)
	rejected := told != nil && told.ClientFault()
	switch {
	case !rejected && a.failure == nil && a.finished[0] && a.unfinished > 0 && a.kind != callFresh && a.kind != callOthers:
		a.begin(callOthers, a.Tokens())
	case !rejected, told.Code == CodePastContext && a.tokensHere == 0: // a longer context may take it
		return nil, cause
	case told.Code == CodePastContext:
		a.failure = nil
		a.cutShort(a.request.Choices)
		return nil, cause
	case a.tokensHere > 0:
		return nil, Errorf(http.StatusBadGateway, told.Code, "%s", told.Message) // it counts as the engine's error, like a 500
	case a.kind == callReasoning:
		a.begin(callFresh, 0)
	case a.kind == callText:
		a.begin(callRepeat, 0)
	case a.from.Started():
		return nil, Failed("the engine would not take over the answer: %s", told.Message)
	case a.kind == callFresh && !a.request.Stream: // streaming was our idea, and engines do not stream everything
		a.begin(callUnstreamed, 0)
	default:
		return nil, cause
	}
	return a.EngineBody(), nil
}

// Unstreamed reports whether the engine's present call gives nothing until its end.
func (a *Answer) Unstreamed() bool { return a.kind == callUnstreamed }
