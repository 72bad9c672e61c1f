package job

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// TransitS is the least that is allowed for the network, with the hops from the client and back to it.
	TransitS = 0.02
	// KeptShare of the time that a proposal had must be left for its reservation to be worth a commit.
	KeptShare = 0.75
	// unknownWaitS is what a client that comes from another router is taken to have waited there, unless it says.
	unknownWaitS = 1.6
	// believedShare is the most of a first token's fixed time that a new request can say it has spent at other routers. With less
	// time left, only an empty instance would take it, so a header could wake one for each request.
	believedShare = 0.3
	// A request that other routers have turned away for their load takes secondChanceFactor times the queue to refuse:
	// the trouble may be everyone's, and pass.
	secondChanceFactor = 2
)

// TokenlessS is how long the client will have gone without a token, if one is made now.
func (j *Job) TokenlessS() float64 {
	waitedS := j.NowS - j.ProgressS + j.NetworkS() + j.Site.Senses.DelayS()
	switch { // a client that nothing bears out must not be able to leave itself time for only an empty instance
	case j.Accepted() && j.FirstS == 0 && j.ClaimsEarlierTry():
		waitedS += cmp.Or(j.WaitedS, unknownWaitS)
	case j.Accepted():
	case j.InGap():
		waitedS += min(cmp.Or(j.WaitedS, unknownWaitS), max(fleet.RecoveryGapS-(1-believedShare)*j.Class.FirstS, unknownWaitS))
	case j.Resumed:
		waitedS += min(j.WaitedS, believedShare*j.Class.FirstS)
	case !j.Repeated:
		waitedS += j.WaitedS
	}
	return waitedS
}

// InGap reports whether the request's next token is due by the recovery gap. A resumed answer's is even before it is accepted,
// as when its client comes from a site that has lost power.
func (j *Job) InGap() bool { return j.Accepted() || j.Repeated && j.Resumed }

// FirstLeftS is the time until the first token is due, for a request that is not InGap.
func (j *Job) FirstLeftS() float64 {
	return j.Class.FirstTokenS(j.PromptTokens+j.Progress.Tokens) - j.TokenlessS()
}

// SentS is when the client sent a request that has just arrived.
func (j *Job) SentS() float64 {
	return j.NowS - j.WaitedS - j.UnreadS - j.Site.Reach.SiteS(j.queue())/2
}

// queue is the wait in the router's own network, on the way to the gates or to this client.
func (j *Job) queue() reach.Queue { return max(j.Site.Reach.Queue(), j.clientQueue()) }

func (j *Job) clientQueue() reach.Queue {
	if j.ClientQueue == nil {
		return 0
	}
	return j.ClientQueue()
}

// Congested draws whether that queue turns a new request away, so that accepted answers do not wait behind it.
func (j *Job) Congested() bool {
	queue := max(j.Site.Reach.RefusingQueue(), j.clientQueue())
	if j.WaitedS > 0 {
		queue /= secondChanceFactor
	}
	share := queue.RefusedShare()
	return share > 0 && j.Site.Random.Float64() < share
}

// NetworkS is what the network adds to a first token from the moment of a proposal: a round trip each for the proposal,
// a caller's key's claim, and the commit with its token, and the router's queue once more for the client's two hops.
func (j *Job) NetworkS() float64 {
	trips := 2.0
	if j.Key.Shared() {
		trips++
	}
	return max(TransitS, trips*j.Site.Reach.RoundTripS()+j.Site.Reach.SiteS(j.queue()))
}

// SlowPath reports whether the network takes so much of a first token's time that another router may find room where this one has not.
func (j *Job) SlowPath() bool { return j.queue().Advises() || j.Site.Reach.Far() }

// NeedOn is how much of the recovery gap the answer would need to move to another instance of a model.
func (j *Job) NeedOn(served wire.Model) gap.Need {
	need := gap.Need{ContextTokens: cmp.Or(j.Progress.PromptTokens, j.PromptTokens) + j.Progress.Tokens, SinceS: j.NowS - j.TokenlessS()}
	need.Profile, need.HandedOver = j.Site.Readers(served)
	return need
}

// ExcuseWithheld is for an answer whose link to a peer has failed. One that had paused well before that was withholding a tool call,
// so its gap counts only from the link's silence. With no time left, it would keep its next instance from reading anything else.
func (j *Job) ExcuseWithheld() {
	const pausedS = 0.5
	if silentFromS := j.NowS - wire.MostPeerSilenceS; j.Begun() && j.Traits.Tools && j.ProgressS < silentFromS-pausedS {
		j.ProgressS = silentFromS
	}
}

// Lasts reports whether answers of the request's kind have often been seen to go on for minutes.
func (j *Job) Lasts() bool {
	const oftenShare = 0.2
	curve := j.Foresee().Profile.Curve
	return curve.Seen > 0 && curve.Outlasts(j.Progress.Tokens, gap.LastingTokens, j.MaxTokens) > oftenShare
}

// SpareS is what is left of the recovery gap beyond that need.
func (j *Job) SpareS(served wire.Model) float64 {
	need := j.NeedOn(served)
	return fleet.RecoveryGapS - j.TokenlessS() - need.RestartS(need.ContextTokens)
}

// Pressed reports whether a moved answer has no time to look for a busy instance. One that is past the gap has no deadline left to miss.
func (j *Job) Pressed() bool {
	return j.Begun() && j.TokenlessS() < fleet.RecoveryGapS && j.SpareS(*j.Progress.Model) < 0
}

// Packs reports whether the answer is moving within a pool that saves instances.
func (j *Job) Packs() bool { return j.Begun() && j.Site.Placer.Packs(j.NowS, j.Progress.Model.Pool) }

// ReadingS is how long it takes to find an empty instance of this site, and have it read the prompt.
func (j *Job) ReadingS() float64 {
	return gap.Need{Profile: j.Site.PoolProfile(j.Pool())}.RestartS(j.PromptTokens)
}

// CouldComeBack reports whether this site could read the prompt within the recovery gap, if a peer that ran the request fell silent.
// A conversation that could not come back leaves last. Once it has run here, its later turns have a cache to come back to.
func (j *Job) CouldComeBack() bool { return wire.LeastPeerSilenceS+j.ReadingS() < fleet.RecoveryGapS }
