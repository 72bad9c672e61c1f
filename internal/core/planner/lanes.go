package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

var tune = struct {
	FastShare, Fast, Slow, WindowS, FillS, CohortK float64
}{FastShare: 0.58, Fast: 1.085, Slow: 1.33, WindowS: 2, FillS: 0.25, CohortK: 1}

// lanes is what a pool has learned about its prepared layout.
type lanes struct {
	Prepared bool
	// The flow to instances that take one request at a time.
	SoloPerS, SoloPromptTokensPerS float64
	Anchors                        int

	solos, soloPromptTokens float64 // since the last step
}

func (l *lanes) started(d duty, started report.Started) {
	if d == resting && !started.Overflow {
		l.solos++
		l.soloPromptTokens += float64(started.PromptTokens)
	}
}

func (l *lanes) finished(report.Finished) {}

// shape is the size of each lane.
type shape struct {
	perS             float64
	anchors, filling int
	// busy is how many instances spreading would keep busy. Preparing never wakes more.
	busy        int
	closeAt     float64
	cohortShare float64
}

// shape sizes the lanes for the traffic, and reports whether they would do better than spreading.
func (p *pool) shape(elapsedS float64, awake int, t model.Traffic) (shape, bool) {
	l := &p.Lanes
	if elapsedS > 0 {
		approach(&l.SoloPerS, l.solos/elapsedS, elapsedS, 4)
		approach(&l.SoloPromptTokensPerS, l.soloPromptTokens/elapsedS, elapsedS, 4)
		l.solos, l.soloPromptTokens = 0, 0
	}
	wasPrepared := l.Prepared
	l.Prepared = false
	if awake < 4 || t.PerS <= 0 || !p.answers.Learned {
		return shape{}, false
	}
	even := p.profile.Settle(t.Over(float64(awake)))
	slowS := min(tune.Slow*even.TokenS, 0.7*p.perTokenS)
	emptiesAnyway := math.Pow(1-p.answers.RunsOn(6/even.TokenS), max(even.Running, 1))
	leastGain, mostEmptying := 1.15, 0.75
	if wasPrepared {
		leastGain, mostEmptying = 1.1, 0.85
	}
	if !(slowS > leastGain*even.TokenS) || emptiesAnyway > mostEmptying {
		return shape{}, false
	}

	soloShare := min(l.SoloPerS/t.PerS, 1)
	s := shape{perS: t.PerS, busy: int(math.Round(even.BusyShare * float64(awake))), cohortShare: max(tune.FastShare-soloShare, 0)}
	cohorts := model.Traffic{PerS: s.cohortShare * t.PerS, PromptTokens: p.Prompts.MeanBetween(0, s.cohortShare), OutputTokens: t.OutputTokens}
	anchored := model.Traffic{PerS: max(t.PerS-cohorts.PerS-l.SoloPerS, 1e-6), OutputTokens: t.OutputTokens}
	anchored.PromptTokens = max(t.PerS*t.PromptTokens-cohorts.PerS*cohorts.PromptTokens-l.SoloPromptTokensPerS, 0) / anchored.PerS
	needed := p.profile.InstancesFor(anchored, slowS, packedFill, anchored.PromptTokens+float64(p.reserveTokens()))
	// A new anchor takes a whole answer's time to empty again, so the count follows only real changes.
	if anchors := float64(l.Anchors); needed > anchors || needed < 0.95*anchors-1 || !wasPrepared {
		l.Anchors = int(math.Ceil(needed))
	}
	s.anchors = max(l.Anchors, 1)

	memberS := 0.8*p.profile.PerRequestMs/1000 + p.profile.PrefillS(cohorts.PromptTokens)/t.OutputTokens*0.8
	size := tune.CohortK * (tune.Fast*even.TokenS - p.profile.DecodeS(0)) / memberS
	size = min(size, packedFill*float64(p.profile.MaxRunning), packedFill*float64(p.profile.KVTokens)/(cohorts.PromptTokens+float64(p.reserveTokens())))
	windowS := max(tune.WindowS, 2.5*size*p.profile.PrefillS(cohorts.PromptTokens))
	s.filling = int(math.Ceil(cohorts.PerS * windowS / size))
	s.closeAt = max(size-0.3*cohorts.PerS/float64(max(s.filling, 1)), 1)
	l.Prepared = s.anchors+2*s.filling < awake
	return s, l.Prepared
}
