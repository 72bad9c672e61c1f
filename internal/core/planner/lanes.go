package planner

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// A prepared pool spends a little latency to keep the fewest instances tied up
// for long. Its allowance is set against plain spreading: most requests may be
// a little slower, and the rest somewhat more.
const (
	// medianPace is the median time a token, as a multiple of spreading's.
	medianPace = 1.089
	// anchorPace is the mean time a token on anchors, as a multiple of spreading's.
	anchorPace = 1.475
	// anchorTargetShare is the most of the per-token target that anchors use.
	anchorTargetShare = 0.62
	// quickShare of requests go to cohorts or run alone, so that the median is among them.
	quickShare = 0.68
	// cohortWindowS is the least time over which a cohort is collected. Any
	// shorter, and one plan's delay changes its size too much.
	cohortWindowS = 1.5
	// cohortPrefillShare is the most of that time that its prompts may take.
	cohortPrefillShare = 0.55
	// closingS is the time from a report to the end of admissions that it leads to.
	closingS = 0.3
	// quickDrainS: where spread instances empty this soon anyway, preparing gains nothing.
	quickDrainS = 6.0
	// When cohorts have shrunk by hopelessTrim and the median is still too slow, the pool spreads for retryS.
	hopelessTrim, retryS = -1.0, 900.0
	// mostStallShare: where one prompt takes more of an answer's time than this, crowding prompts costs too much.
	mostStallShare = 0.05
	// homeboundFactor: anchors that get this much more than their share are the homes of conversations.
	homeboundFactor = 1.25
	// homeSlack is how much of anchorPace's slowing they start with, before any cache hit has shown.
	homeSlack = 0.7
)

// lanes is what a pool has learned about its prepared layout.
type lanes struct {
	Prepared bool
	// PreparedS is for how long.
	PreparedS float64
	// The flow to instances that take one request at a time.
	SoloPerS, SoloPromptTokensPerS float64
	// Homebound is set while conversations bring the anchors well over their share.
	Homebound bool
	// The flow to anchors.
	AnchorPerS, AnchorPromptTokensPerS float64
	Anchors                            int
	// VacantShare is the share of awake instances that wait for a request to run alone.
	VacantShare float64
	// AnchorSlowdown is their mean step time over the pool's.
	AnchorSlowdown float64
	// SizeTrim corrects the cohort size that the model gives, as a logarithm, from the median that results.
	SizeTrim float64
	// RestS is how much longer the pool spreads, because no size met the median.
	RestS float64

	medianS float64
	// Since the last step:
	solos, soloPromptTokens        float64
	anchored, anchoredPromptTokens float64
	quick, slow                    float64
}

func (l *lanes) started(d duty, started report.Started) {
	if d == resting && !started.Overflow {
		l.solos++
		l.soloPromptTokens += float64(started.PromptTokens)
	} else if d == anchor {
		l.anchored++
		l.anchoredPromptTokens += float64(started.PromptTokens)
	}
}

func (l *lanes) finished(finished report.Finished) {
	if float64(finished.PerTokenS) <= l.medianS {
		l.quick++
	} else {
		l.slow++
	}
}

// vacancies is how many of the awake instances stand empty at a time, waiting for a plan to refill them.
func (l *lanes) vacancies(awake int) float64 {
	if !l.Prepared {
		return 0
	}
	return l.VacantShare * float64(awake)
}

// follow folds in what happened since the last step. answerS is how long an answer runs.
func (l *lanes) follow(elapsedS, perS, answerS float64) {
	if elapsedS <= 0 {
		return
	}
	approach(&l.SoloPerS, l.solos/elapsedS, elapsedS, 4)
	approach(&l.SoloPromptTokensPerS, l.soloPromptTokens/elapsedS, elapsedS, 4)
	approach(&l.AnchorPerS, l.anchored/elapsedS, elapsedS, 10)
	approach(&l.AnchorPromptTokensPerS, l.anchoredPromptTokens/elapsedS, elapsedS, 10)
	l.anchored, l.anchoredPromptTokens = 0, 0
	l.PreparedS += elapsedS
	// A size shows in finished answers only an answer's time later, so the trim moves slower than that.
	if l.Prepared && l.PreparedS > 2*answerS {
		l.SizeTrim += (l.quick - l.slow) / 2 / max(perS*answerS, 200)
		l.SizeTrim = min(l.SizeTrim, 0.4)
	}
	l.RestS = max(l.RestS-elapsedS, 0)
	if l.SizeTrim < hopelessTrim {
		l.SizeTrim, l.RestS = hopelessTrim/2, retryS
	}
	l.solos, l.soloPromptTokens, l.quick, l.slow = 0, 0, 0, 0
}

// shape is the size of each lane.
type shape struct {
	perS             float64
	anchors, filling int
	// busy is how many instances spreading would keep busy. Preparing never wakes more.
	busy        int
	cohortShare float64
	// size is a cohort's on an instance of the pool's mean speed, and lateSize how many still arrive once it is closed.
	size, lateSize float64
	// emptyPace is an empty instance's step time as a share of the median allowed.
	emptyPace float64
}

// closeAt is the batch at which an instance stops collecting its cohort. A faster one has room for more.
func (s shape) closeAt(slowdown float64) float64 {
	return max(s.size*min((1/slowdown-s.emptyPace)/(1-s.emptyPace), 1.5)-s.lateSize, 1)
}

// shape sizes the lanes for awake instances, and reports whether they would do
// better than spreading. settled is how many will be awake once a cut has settled.
func (p *pool) shape(elapsedS float64, awake, settled int, t model.Traffic) (shape, bool) {
	l := &p.Lanes
	l.follow(elapsedS, t.PerS, p.answers.RunningMeanTokens*p.profile.DecodeS(crowded))
	var s shape
	// While a cut is still biting, the few instances awake have no latency to spare.
	worthwhile := l.RestS == 0 && awake >= max(4, settled*3/4) && t.PerS > 0 && p.answers.Learned && p.gains(t.Over(float64(settled)))
	if worthwhile {
		each := t.Over(float64(awake))
		even := p.profile.Settle(each)
		l.medianS = medianPace * p.profile.MedianTokenS(each, p.answers.Quantile(0.5))
		s = p.size(awake, t, p.anchorS(even))
		s.busy = int(math.Round(even.BusyShare * float64(awake)))
		worthwhile = s.anchors+2*s.filling < awake
	}
	if l.Prepared = worthwhile; !worthwhile {
		l.PreparedS = 0
	}
	return s, worthwhile
}

// anchorS is the time a token on anchors, where spreading would settle at even.
func (p *pool) anchorS(even model.Steady) float64 {
	return min(anchorPace*even.TokenS, anchorTargetShare*p.perTokenS)
}

// gains reports whether there is latency to spend, and a slow drain to spend it
// on. It leans toward the present layout, since a change takes an answer's time to settle.
func (p *pool) gains(each model.Traffic) bool {
	leastPace, mostEmptying, mostStall := 1.15, 0.75, mostStallShare
	if p.Lanes.Prepared {
		leastPace, mostEmptying, mostStall = 1.1, 0.85, 1.3*mostStallShare
	}
	even := p.profile.Settle(each)
	emptying := math.Pow(1-p.answers.RunsOn(quickDrainS/even.TokenS), max(even.Running, 1))
	return p.anchorS(even) > leastPace*even.TokenS && emptying < mostEmptying && p.stallShare(each) < mostStall
}

func (p *pool) size(awake int, t model.Traffic, anchorS float64) shape {
	l := &p.Lanes
	s := shape{perS: t.PerS, cohortShare: max(quickShare-l.SoloPerS/t.PerS, 0), emptyPace: p.profile.DecodeS(0) / l.medianS}
	cohorts, anchored := t, t
	cohorts.PerS, cohorts.PromptTokens = s.cohortShare*t.PerS, p.Prompts.MeanBetween(0, s.cohortShare)
	anchored.PerS = max(t.PerS-cohorts.PerS-l.SoloPerS, 1e-6)
	anchored.PromptTokens = max(t.PerS*t.PromptTokens-cohorts.PerS*cohorts.PromptTokens-l.SoloPromptTokensPerS, 0) / anchored.PerS
	if awake == len(p.usable) { // a cut upsets the shares for reasons of its own
		l.Homebound = l.AnchorPerS > homeboundFactor*anchored.PerS
	}
	if l.Homebound && l.AnchorPerS > anchored.PerS {
		anchored.PerS, anchored.PromptTokens = l.AnchorPerS, l.AnchorPromptTokensPerS/l.AnchorPerS
		cohorts.PerS = max(t.PerS-l.AnchorPerS-l.SoloPerS, 0)
		cohorts.PromptTokens = p.Prompts.MeanBetween(0, cohorts.PerS/t.PerS)
		// The median is then on the anchors, so its trim sets their pace: cache hits buy a smaller set.
		evenS := anchorS / anchorPace
		anchorS = min(evenS+(anchorS-evenS)*homeSlack*math.Exp(l.SizeTrim), anchorTargetShare*p.perTokenS)
	}

	anchor := p.profile.Slowed(cmp.Or(l.AnchorSlowdown, 1))
	needed := p.Headroom * anchor.InstancesFor(anchored, anchorS, packedFill, anchored.PromptTokens+float64(p.reserveTokens()))
	// A former anchor takes a whole answer's time to empty, so the count ignores noise.
	if anchors := float64(l.Anchors); needed > 1.015*anchors || needed < 0.98*anchors-1 || !l.Prepared {
		l.Anchors = int(math.Ceil(min(needed, float64(len(p.usable)))))
	}
	s.anchors = max(l.Anchors, 1)

	// The median falls on a cohort's early, shortish answers. Each other member
	// costs them most of its decode time, and its prefill spread over their length.
	const decodeSeen, prefillSeen, shortish = 0.79, 0.61, 0.35
	memberPrefillS := p.profile.PrefillS(cohorts.PromptTokens)
	memberS := decodeSeen*p.profile.PerRequestMs/1000 + prefillSeen*memberPrefillS/max(p.answers.Quantile(shortish), 1)
	fitting := packedFill * min(float64(p.profile.MaxRunning), float64(p.profile.KVTokens)/(cohorts.PromptTokens+float64(p.reserveTokens())))
	s.size = max(min(math.Exp(l.SizeTrim)*(l.medianS-p.profile.DecodeS(0))/memberS, fitting), 1)
	windowS := max(cohortWindowS, s.size*memberPrefillS/cohortPrefillShare)
	s.filling = int(math.Ceil(cohorts.PerS * windowS / s.size))
	s.lateSize = closingS * cohorts.PerS / float64(max(s.filling, 1))
	return s
}
