package retry

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// While there are instances, but full or slow, an accepted request looks for room for up to longestSearchS: it may be one that can never fit.
	longestSearchS = 600.0
	// The pause between its searches grows from firstPauseS to longestPauseS. It is stretched while more than
	// maxSearches of a class are pausing, so that the cost of waiting does not grow with the number that wait.
	// It stops at urgentPauseS while the answer can still make the recovery gap.
	firstPauseS   = 0.05
	urgentPauseS  = 0.1
	longestPauseS = 0.4
	maxSearches   = 32
)

// wait is an accepted request's wait for room.
type wait struct {
	// On the awake clock, beganS is when the wait began, or 0 if none ever has. hopeS is when there was last reason to expect room.
	beganS, hopeS float64
	pauseS        float64
	// yieldUntilS is when the answer has yielded to others for long enough.
	yieldUntilS float64
	// refusable is set while no engine has started the request. If the pool then proves dead, a refusal is still true.
	refusable bool
	// clientPresent is set once the client has been heard from since the last failure.
	clientPresent bool
}

// BeginWait starts the wait for room afresh. The first search comes after afterS.
func (h *History) BeginWait(afterS float64) {
	h.wait.beganS, h.wait.pauseS, h.lessons.FoundNoRoom = h.job.Site.Senses.AwakeS()+afterS, firstPauseS, false
	h.wait.hopeS = h.wait.beganS
}

// HasWaited reports whether any wait has begun.
func (h *History) HasWaited() bool { return h.wait.beganS != 0 }

// SearchFailed lets the next search ask the instances that this one left out.
func (h *History) SearchFailed() { h.lessons.Avoid, h.lessons.Full = nil, nil }

// Withdraws reports whether a request that has found no room should be refused after all, if its client has been sent nothing.
func (h *History) Withdraws(purpose job.Purpose, refusal fleet.Refusal) bool {
	unstarted := purpose == job.OtherEngine
	h.wait.refusable = unstarted || h.wait.refusable && h.job.Standing() < job.Worked
	return h.wait.refusable && refusal == fleet.RefusedDown || unstarted && h.overloads > 0
}

// Withdrawn returns the limit to name in that refusal. The request is not withdrawn twice for the same engines.
func (h *History) Withdrawn() fleet.Refusal {
	if h.wait.refusable = false; h.overloads > 0 {
		return fleet.RefusedBatch
	}
	return fleet.RefusedDown
}

// ClientPresent reports whether the client has been heard from since the last failure.
func (h *History) ClientPresent() bool { return h.wait.clientPresent }

// ClientChecked says whether it has. One that has not may be back when the network heals, so it is waited for as room is.
func (h *History) ClientChecked(present bool) {
	h.wait.clientPresent, h.wait.hopeS = present, h.job.Site.Senses.AwakeS()
}

// NoteHope keeps the wait going if the last refusal shows that room may come.
func (h *History) NoteHope(refusal fleet.Refusal) {
	if senses := h.job.Site.Senses; refusal.Overload() || senses.Strained() {
		h.wait.hopeS = senses.AwakeS()
	}
}

// Hopeless returns the End of a request for which there is no point in another search.
func (h *History) Hopeless() (end wire.End, hopeless bool) {
	j, awakeS := h.job, h.job.Site.Senses.AwakeS()
	if awakeS <= h.wait.hopeS+job.GiveUpS && !h.searchedTooLong(awakeS-h.wait.beganS) {
		// A client that names its tries goes on trying, here or at a fallback.
		justResumed := j.Resumed && j.Begun() && h.lessons.Recoveries == 0
		if justResumed && j.Try.Call != 0 && j.Site.RolledOut(*j.Progress.Model) {
			return wire.Interruption(wire.NoReplacement, wire.NoReplacementMessage+": this site runs another revision"), true
		}
		return end, false
	}
	if end, due := j.Interruption(); due {
		return end, true
	}
	if h.deadEngines > 1 { // a repeat would bring a small pool down again
		message := fmt.Sprintf("%d engines in a row died under the request, and no other could take it over", h.deadEngines)
		return wire.Failure(wire.BreaksInstances, message), true
	}
	return wire.Interruption(wire.NoReplacement, fmt.Sprintf("%s in %.0f s", wire.NoReplacementMessage, awakeS-h.wait.beganS)), true
}

// searchedTooLong never holds for an evicted answer. It has fitted before, and would have gone on at its engine in the end.
func (h *History) searchedTooLong(forS float64) bool {
	return forS > longestSearchS && !h.lessons.Evicted
}

// NextPauseS draws the pause before the next search. pausing counts the other requests of the class that are in such a pause.
func (h *History) NextPauseS(pausing int) float64 {
	pauseS := h.wait.pauseS * (0.5 + h.job.Site.Random.Float64()) * max(1, float64(pausing)/maxSearches)
	h.wait.pauseS, h.lessons.FoundNoRoom = min(2*h.wait.pauseS, longestPauseS), true
	if h.job.TokenlessS() < fleet.RecoveryGapS {
		h.wait.pauseS = min(h.wait.pauseS, urgentPauseS)
	}
	return pauseS
}
