package chat

import (
	"errors"
	"strings"
	"unicode"
)

// A trial is a call whose output is only looked at. It settles how a continuation opened, once no overlap has come out the same.

// errDoubtedCall ends a continuation that opened with a call of a tool on offer. Its parser may have made that of prose.
var errDoubtedCall = errors.New("the rest of the answer may be a tool call, or text that quotes one")

// errTried ends a trial.
var errTried = errors.New("the engine's trial is over")

const (
	maxTrials = 4
	// trialTextBytes is how long a trial's text may go on with no call.
	trialTextBytes = 1024
)

func (a *Answer) onTrial() bool { return a.kind == callParserTrial || a.kind == callStopTrial }

// beginParserTrial has the model end the text in any words. If it then calls, the parser is seen to find a call after text.
func (a *Answer) beginParserTrial() {
	a.trials++
	a.begin(callParserTrial, a.at.Tokens, a.at.ReasoningTokens)
	cut := overlapStart(a.echo, 0)
	if cut == 0 {
		cut = lastCut(a.echo, 0, anywhere)
	}
	if a.trials == maxTrials { // the whole answer afresh
		cut = 0
	}
	a.given, a.echo, a.spareTokens = a.echo[:cut], a.echo[:cut], trialTextBytes
}

// mayHaveStopped reports whether the tokens that gave no text may have been a stop string.
func (a *Answer) mayHaveStopped() bool { return len(a.request.stops()) > 0 && !a.request.keepsStop() }

// beginStopTrial goes on from the end with no stop strings, so that one would come as text.
func (a *Answer) beginStopTrial() {
	a.trials++
	a.begin(callStopTrial, a.at.Tokens, a.at.ReasoningTokens)
}

// try takes a chunk of a trial.
func (a *Answer) try(first *item) error {
	a.tried += a.dropEcho(first.content)
	undecided := !a.calledAfterText && len(a.tried) < trialTextBytes
	if a.kind == callStopTrial {
		undecided = false
		for _, stop := range a.stops {
			if at := strings.Index(a.tried, stop); at >= 0 && blank(a.tried[:at]) {
				a.stoppedAt = stop
				a.endEarly()
				return nil
			}
			undecided = undecided || len(strings.TrimLeftFunc(a.tried, unicode.IsSpace)) < len(stop)
		}
	}
	if undecided && !first.finishes && !first.beyondText {
		return nil
	}
	return errTried
}
