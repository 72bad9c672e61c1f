package acquire

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// A request may spend part of its first token's time on pauses between searches, if that is likely to find it a better place.

const (
	// A prompt waits for slack in pauses of slackPauseS, for up to slackShare of the time that its length earns it.
	slackPauseS, slackShare = 0.15, 0.35
	// It waits for the instance that caches it for only homeShare of that time, so that it can still be read afresh elsewhere.
	// A short context earns too little for that. It may wait for all that its cached part earns, up to shortHomeShare of the fixed time.
	homeShare, shortHomeShare = 0.35, 0.5
	// While a gate says that room is about to come, a request asks again each awaitedPauseS, for at most awaitedShare of its first token's time.
	awaitedPauseS, awaitedShare = 0.08, 0.8
	// A long prompt pauses for awaitedPauseShare of the time that it has left, if that is more. So the nearest to its deadline asks most often.
	awaitedPauseShare = 0.025
)

// mayLinger reports whether the request has a first token's time to spend.
func (s *Search) mayLinger() bool { return s.wants.Purpose == job.FirstRun && !s.job.InGap() }

// mayPause reports whether a new request can pause once more, and have waited for less than mostS in all.
// Its client's wait at other routers counts, since a repeat's first token is due no later for its router's death.
func (s *Search) mayPause(mostS float64) bool {
	j := s.job
	return s.mayLinger() && j.WaitedS+j.NowS-j.ProgressS+slackPauseS < mostS
}

// earnedS is what so many prompt tokens add to the time for a first token.
func (s *Search) earnedS(tokens int) float64 {
	return s.job.Class.FirstTokenS(tokens) - s.job.Class.FirstS
}

// spareS is how long the request could search, and still have its first token on time from an empty instance.
func (s *Search) spareS() float64 {
	// An empty instance needs emptyS, and readingShare of the time that the prompt's length earns.
	const emptyS, readingShare = 0.15, 0.7
	return s.nextTokenLeftS() - emptyS - readingShare*s.earnedS(s.job.PromptTokens)
}

// ComesTooLate reports whether busy routers have kept a new request so long that not even an empty instance would serve it on time.
// All of its client's wait counts here, though gates are told of only a part.
func (s *Search) ComesTooLate() bool {
	j := s.job
	turnedAway := j.WaitedS > 0 && !j.Accepted() && !j.ClaimsEarlierTry() && !j.IsGuest()
	return turnedAway && s.spareS() < j.UnreadS
}

// patient reports whether a new request has the time to search again shortly. A long prompt needs an
// instance whose answers can wait for it, which comes and goes within a second.
func (s *Search) patient() bool { return s.mayPause(slackShare * s.earnedS(s.job.PromptTokens)) }

// homeWaitS is how long a turn may wait for the instance that has its context.
func (s *Search) homeWaitS() float64 {
	j := s.job
	return max(homeShare*s.earnedS(j.PromptTokens), min(s.earnedS(j.Cached.Tokens), shortHomeShare*j.Class.FirstS))
}

// needsItsCache reports whether a moved answer can be on time only at the instance that caches it, and has time to ask that again.
func (s *Search) needsItsCache() bool {
	const cachedS = 0.5 // to read the turns that it lacks
	j := s.job
	return j.Begun() && j.ReadingS() > gap.HopelessS && j.TokenlessS()+slackPauseS+cachedS < fleet.RecoveryGapS
}

// awaitsSlack reports whether to search again after a pass in which no instance had the time to read the prompt.
func (s *Search) awaitsSlack() bool {
	return s.pass.waitsForHome && s.candidate.Home || s.patient() && !s.candidate.Overloaded
}

// awaitsKeptRoom reports whether to search again for room that a gate keeps for the request.
// A request from a queue goes back there instead, since the queue paces the tries of all that wait together.
func (s *Search) awaitsKeptRoom() bool {
	j := s.job
	return s.mayLinger() && !s.wants.FromQueue && j.TokenlessS() < awaitedShare*j.Class.FirstTokenS(j.PromptTokens)
}
