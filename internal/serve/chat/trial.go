package chat

import (
	"strings"
	"unicode"
)

// An answer that moves between its text and its call goes on with the call alone. Some parsers make a call of any output that opens like one,
// even of prose, so that counts only on an engine that is seen to find a call after text. A trial lets the model show this in any words.
//
// Such a parser also hides text, which then looks like a stop string that the engine kept back. A trial with no stop strings tells them apart.

const (
	mostTrials = 4
	// mostTrialBytes is how long a trial's text may go on with no call.
	mostTrialBytes = 1024
)

// trial is the state of a call whose output the client never sees.
type trial struct {
	onTrial    bool
	trialBytes int
	// seeksStop is set if the engine was given no stop strings. trialText is what it has written.
	seeksStop bool
	trialText string
}

// beginTrial has the present call go on from before the end of the text, or for the last trial from its start.
func (a *Answer) beginTrial() {
	cut := overlapStart(a.echo, 0)
	if cut == 0 {
		cut = lastCut(a.echo, 0, anywhere)
	}
	if a.trials++; a.trials == mostTrials || cut == 0 {
		a.begin(callFresh)
	} else {
		a.given = a.echo[:cut]
	}
	a.onTrial, a.spentTokens = true, 0 // its tokens are not the answer's
}

// watchTrial takes a trial's chunk, after noteCalls. It ends the call once no more can be learnt.
func (a *Answer) watchTrial(first *item) error {
	if first == nil {
		return nil
	}
	if a.trialBytes += len(first.reasoning) + len(first.content); first.beyondText || first.finishes || a.trialBytes > len(a.given)+mostTrialBytes {
		return errNoText
	}
	return nil
}

// watchStopTrial takes a chunk of a trial with no stop strings. If the model begins with one, the answer ends there.
func (a *Answer) watchStopTrial(first *item) error {
	if first == nil {
		return nil
	}
	a.trialText += a.dropEcho(first.content)
	for _, stop := range a.stops {
		if before, _, found := strings.Cut(a.trialText, stop); found && blank(before) {
			a.onTrial, a.opened, a.over = false, true, true
			a.endAtStop(stop)
			return nil
		}
	}
	if first.beyondText || first.finishes || len(strings.TrimLeftFunc(a.trialText, unicode.IsSpace)) >= a.request.LongestStop() {
		return errNoText
	}
	return nil
}
